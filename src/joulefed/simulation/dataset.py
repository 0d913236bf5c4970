"""The stand-in's readings and labels: real weather varied per farm, and synthetic scouting results.

Everything is a function of the seed, the sensor and the day, so every process and policy sees the same
data. `time_s` counts scenario seconds from the opening of round 0.
"""

import math
from collections.abc import Callable, Iterable
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from joulefed.learning.aggregation import Accumulator, clip_update, sum_updates
from joulefed.learning.blocks import Blocks, Floats, ModelSlice, Values
from joulefed.learning.history_sample import choose_sample
from joulefed.learning.labels import (
    DEFAULT_LABEL_EPSILON,
    LABEL_KEY_BYTES,
    accepts_randomized_labels,
    randomize_labels,
)
from joulefed.learning.logistic import compute_sigmoid
from joulefed.learning.series import Observations, Readings, encode_readings
from joulefed.learning.trainer import Trainer, compute_update
from joulefed.learning.wetness import MIN_SPAN_S, compute_wetness
from joulefed.protocol.settings import ModelLayout
from joulefed.simulation.weather import load_weather

Days = NDArray[np.int64]  # Increasing; 0 is January 1.

HOUR_S = 3600
DAY_S = 24 * HOUR_S
YEAR_START_UNIX_S = 1_735_689_600  # 2025-01-01, an arbitrary year of 365 days.
HELD_OUT_INTERVAL_DAYS = 4  # Every fourth day is never scouted for training.
HISTORY_DAYS = 43  # Before round 0, which gives each plot a full job of observations.
HELD_OUT_SENSOR_COUNT = 256
BLOCK_EFFECT_SIGMA = 1.0  # Of the logit, over all blocks of a slice.

_RANDOM_STREAM = 723170  # Keeps these draws independent of the world's, which has the same seed.
_NOISE_DAY_COUNT = 4099
_LABEL_DRAW_COUNT = 262_147
_HOUR_OFFSETS_S = HOUR_S * np.arange(1, 25)
_DAY_READINGS_BYTES = len(encode_readings(Readings(_HOUR_OFFSETS_S, np.zeros((24, 2), np.float32))))


def compute_broome_index(wet_hours: Floats, temperature_c: Floats) -> Floats:
    """Return the logit of botrytis infection. `temperature_c` is clipped to the fitted 12 to 30 °C."""
    clipped_c = temperature_c.clip(12.0, 30.0)
    logits: Floats = -2.647866 + wet_hours * (-0.374927 + 0.061601 * clipped_c - 0.001511 * clipped_c**2)
    return logits


def choose_epsilon(trainer: Trainer, label_epsilon: float = DEFAULT_LABEL_EPSILON) -> float:
    """Return the setting of a simulated farm, which opts out if `trainer` requires that."""
    return label_epsilon if accepts_randomized_labels(trainer) else math.inf


class Dataset:
    """The data of a fleet in which each sensor has its own plot."""

    def __init__(
        self,
        seed: int,
        layout: ModelLayout,
        sensor_farms: NDArray[np.integer],
        get_blocks: Callable[[int], Blocks],
        start_day: int = 152,
    ) -> None:
        """`sensor_farms` holds each sensor's farm index; `start_day` is 1 for January 1."""
        self._layout = layout
        self._get_blocks = get_blocks
        self._first_day = start_day - 1
        weather = load_weather()
        channels = np.stack((weather.temperature_c, weather.humidity_percent), axis=1, dtype=np.float32)
        self._weather = channels.reshape(-1, 24, 2)

        random = np.random.default_rng((seed, _RANDOM_STREAM))
        sensor_count, farm_count = len(sensor_farms), int(sensor_farms.max()) + 1
        # Pairs are in (°C, percent of relative humidity).
        farm_offsets = random.normal((0.0, 2.0), (2.0, 5.0), (farm_count, 2))
        sensor_offsets = random.normal(0.0, (0.5, 2.0), (sensor_count, 2))
        self._offsets = (farm_offsets[sensor_farms] + sensor_offsets).astype(np.float32)
        self._weather_shifts = random.integers(-10, 11, farm_count)[sensor_farms]
        self._noise = random.normal(0.0, (0.3, 1.5), (_NOISE_DAY_COUNT, 24, 2)).astype(np.float32)
        self._label_draws = random.random(_LABEL_DRAW_COUNT, np.float32)
        self._draw_starts = random.integers(0, 2**31, sensor_count)
        self._label_delays = random.integers(2, 6, sensor_count)
        self._block_effects = random.normal(0.0, BLOCK_EFFECT_SIGMA, layout.block_count)
        self._held_out_sensors: list[int] = random.permutation(sensor_count)[:HELD_OUT_SENSOR_COUNT].tolist()
        self.label_key = random.bytes(LABEL_KEY_BYTES)  # Of every farm: no two have a plot id in common.

    def get_unix_time(self, time_s: float = 0.0) -> int:
        return YEAR_START_UNIX_S + self._first_day * DAY_S + int(time_s)

    def get_observations(self, sensor: int, time_s: float = 0.0) -> Observations:
        """Return the true scouting results of the sensor's plot that have arrived by `time_s`."""
        return self.generate_examples(sensor, self._list_scouted_days(sensor, time_s))[1]

    def encode_readings(self, sensor: int, time_s: float, raw_bytes: int) -> bytes:
        """Return the hourly readings up to the newest scouted day, truncated or padded to `raw_bytes`."""
        days = self._list_scouted_days(sensor, time_s)
        readings = self._generate_readings(sensor, np.arange(days[0], days[-1] + 1))
        if raw_bytes < _DAY_READINGS_BYTES:
            is_kept = readings.times_s % MIN_SPAN_S == 0
            readings = Readings(readings.times_s[is_kept], readings.values[is_kept])
        return encode_readings(readings, raw_bytes).ljust(raw_bytes, b"\0")

    def encode_recent_readings(self, sensor: int, time_s: float = 0.0) -> bytes:
        """Return the readings of the 24 hours up to `time_s`."""
        today, now_s = self._get_day(time_s), self.get_unix_time(time_s)
        readings = self._generate_readings(sensor, np.array((today - 1, today)))
        return encode_readings(readings.select_range(now_s - DAY_S, now_s))

    def train_version(
        self,
        trainer: Trainer,
        weights: Values,
        sensors: Iterable[int],
        time_s: float,
        clip_norm: float,
        max_weight: float,
        label_epsilon: float = DEFAULT_LABEL_EPSILON,
    ) -> Values:
        """Return the version that one update from each of `sensors` makes of `weights`."""
        accumulator = Accumulator(self._layout)
        epsilon = choose_epsilon(trainer, label_epsilon)
        for sensor in sensors:
            days = self._list_scouted_days(sensor, time_s)
            sampled_days = days[choose_sample(len(days), str(sensor), int(time_s))]
            readings, observations = self.generate_examples(sensor, sampled_days)
            labels = randomize_labels(
                observations, str(sensor), self.label_key, epsilon, trainer.observation_range
            )
            update = compute_update(trainer, self._select_slice(sensor, weights), readings, labels)
            accumulator.add_sums(sum_updates([clip_update(update, clip_norm, max_weight)]))
        return accumulator.compute_version(weights)

    def compute_held_out_loss(self, trainer: Trainer, weights: Values) -> float:
        """Return the mean loss of a fixed uniform sample of sensors on days that no job trains on."""
        evaluations = [
            trainer.evaluate_slice(self._select_slice(sensor, weights), *examples)
            for sensor, examples in self._held_out_examples.items()
        ]
        loss_sum, example_count = np.sum(evaluations, axis=0)
        return float(loss_sum / example_count)

    @cached_property
    def _held_out_examples(self) -> dict[int, tuple[Readings, Observations]]:
        days = np.arange(self._first_day - 64, self._first_day + 32)
        days = days[days % HELD_OUT_INTERVAL_DAYS == 0]
        return {sensor: self.generate_examples(sensor, days) for sensor in self._held_out_sensors}

    def _select_slice(self, sensor: int, weights: Values) -> ModelSlice:
        blocks = self._get_blocks(sensor)
        return ModelSlice(blocks, weights[blocks])

    def _get_day(self, time_s: float) -> int:
        return self._first_day + int(time_s // DAY_S)

    def _list_scouted_days(self, sensor: int, time_s: float) -> Days:
        days = np.arange(self._first_day - HISTORY_DAYS, self._get_day(time_s)) - self._label_delays[sensor]
        scouted_days: Days = days[days % HELD_OUT_INTERVAL_DAYS != 0]
        return scouted_days

    def _generate_readings(self, sensor: int, days: Days) -> Readings:
        values = self._weather[(days + self._weather_shifts[sensor]) % len(self._weather)]
        values += self._noise[(days + self._draw_starts[sensor]) % _NOISE_DAY_COUNT]
        values = values.reshape(-1, 2)
        values[:, 0] += self._offsets[sensor, 0]
        values[:, 1] = (values[:, 1] + self._offsets[sensor, 1]).clip(0.0, 100.0)
        return Readings(((YEAR_START_UNIX_S + days * DAY_S)[:, None] + _HOUR_OFFSETS_S).ravel(), values)

    def generate_examples(self, sensor: int, days: Days) -> tuple[Readings, Observations]:
        """Return the readings of `days`, and one label at the end of each."""
        readings = self._generate_readings(sensor, days)
        times_s = YEAR_START_UNIX_S + (days + 1) * DAY_S
        wetness = compute_wetness(readings, times_s)
        effects = self._block_effects[self._get_blocks(sensor)[1:]]
        logits = compute_broome_index(wetness.wet_hours, wetness.temperature_c)
        risks = compute_sigmoid(logits + effects.sum() / max(len(effects), 1) ** 0.5)
        draws = self._label_draws[(days + self._draw_starts[sensor]) % _LABEL_DRAW_COUNT]
        return readings, Observations(times_s, (draws < risks).astype(np.float32))
