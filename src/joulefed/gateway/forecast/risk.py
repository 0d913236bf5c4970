"""The risk of each plot, from the gateway's cached model and its sensors' recent readings."""

import math
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import fmean
from typing import NamedTuple

import msgspec
import numpy as np

from joulefed.client.versions import CachedModel
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.learning.blocks import BLOCK_DTYPE
from joulefed.learning.corrections import Corrections, apply_correction
from joulefed.learning.plausibility import screen_readings
from joulefed.learning.series import Readings
from joulefed.learning.trainer import Trainer, TrainerError
from joulefed.protocol.ordering import compute_natural_key

STALE_AGE_S = 3 * 3600
# Real seconds per forecast, so that a trainer that always hangs cannot stop it.
MAX_FAILURE_DURATION_S = 60.0


class SensorFault(msgspec.Struct, frozen=True):
    sensor_id: str
    fault: str
    is_excluded: bool  # If False, its few faulty values count as missing.


class PlotForecast(msgspec.Struct, frozen=True):
    """`risk` and `age_s` are None if no sensor of the plot has a prediction."""

    plot_id: str
    risk: float | None = None  # The mean prediction of `sensor_count` sensors, each at its newest reading.
    age_s: int | None = None  # Of the oldest of those readings.
    sensor_count: int = 0
    faulty_sensors: tuple[SensorFault, ...] = ()
    error: str | None = None  # Why the trainer gave no prediction.

    @property
    def is_stale(self) -> bool:
        return (self.age_s or 0) > STALE_AGE_S

    def describe_faults(self) -> list[str]:
        """Return one sentence for `error` and for each faulty sensor."""
        sentences = [f"The model failed: {self.error}."] if self.error else []
        for sensor in self.faulty_sensors:
            state = "is faulty and excluded" if sensor.is_excluded else "has values that count as missing"
            sentences.append(f"Sensor {sensor.sensor_id} {state}: {sensor.fault}.")
        return sentences


class Forecast(msgspec.Struct, frozen=True):
    unix_time_s: int
    model_version: int | None  # None until the gateway has fetched a model.
    plots: list[PlotForecast]  # Current risks, then stale ones, each with the highest first.
    newest_version: int | None = None  # Above `model_version` while it is clearly worse on this farm.
    clock_offset_s: float | None = None  # `WallClock.get_offset`, which `unix_time_s` already corrects.

    def describe_held_version(self) -> str:
        """Return a sentence if the forecast avoids the newest version, or else an empty string."""
        if (self.newest_version or 0) <= (self.model_version or 0):
            return ""
        return (
            f"The newer version {self.newest_version} is clearly worse on this farm's own observations, "
            f"so the forecast stays on version {self.model_version} until a good one arrives."
        )


class _Prediction(NamedTuple):
    value: float
    age_s: int


def compute_forecast(
    trainer: Trainer,
    model: CachedModel | None,
    sensors: Iterable[SensorRecord],
    readings: Mapping[str, Readings],
    now_s: int,
    corrections: Corrections | None = None,
) -> Forecast:
    """Return the forecast of every plot of `sensors`. `readings` are keyed by sensor id and not empty."""
    by_plot: dict[str, list[SensorRecord]] = defaultdict(list)
    for sensor in sensors:
        by_plot[sensor.plot_id].append(sensor)
    plots, failure_duration_s = [], 0.0
    for plot_id, plot_sensors in by_plot.items():
        start_s = time.monotonic()
        try:
            if failure_duration_s > MAX_FAILURE_DURATION_S:
                raise TrainerError(f"skipped after {failure_duration_s:.0f} s of failures on other plots")
            plots.append(_forecast_plot(trainer, model, corrections or {}, plot_sensors, readings, now_s))
        except Exception as error:  # A fault in the user's trainer costs one plot's forecast.
            failure_duration_s += time.monotonic() - start_s
            cause = str(error) if isinstance(error, TrainerError) else f"the trainer failed: {error!r}"
            plots.append(PlotForecast(plot_id, error=cause))
    return Forecast(now_s, model.version if model else None, sorted(plots, key=_rank_plot))


def _rank_plot(plot: PlotForecast) -> tuple[object, ...]:
    return plot.risk is None, plot.is_stale, -(plot.risk or 0.0), compute_natural_key(plot.plot_id)


def _forecast_plot(
    trainer: Trainer,
    model: CachedModel | None,
    corrections: Corrections,
    sensors: list[SensorRecord],
    readings: Mapping[str, Readings],
    now_s: int,
) -> PlotForecast:
    predictions, faults = [], []
    for sensor in sensors:
        if sensor.sensor_id not in readings:
            continue
        rows, fault, is_usable = screen_readings(trainer, readings[sensor.sensor_id])
        if fault is not None:
            faults.append(SensorFault(sensor.sensor_id, fault, is_excluded=not is_usable))
        model_slice = model.find_slice(np.frombuffer(sensor.blocks, BLOCK_DTYPE)) if model else None
        if model_slice is None or not is_usable:
            continue
        corrected = apply_correction(model_slice, corrections, sensor.plot_id)
        value = float(trainer.predict_values(corrected, rows, rows.times_s[-1:])[0])
        if math.isfinite(value):
            predictions.append(_Prediction(value, max(now_s - int(rows.times_s[-1]), 0)))
    plot = _combine_predictions(sensors[0].plot_id, predictions)
    return msgspec.structs.replace(plot, faulty_sensors=tuple(faults))


def _combine_predictions(plot_id: str, predictions: list[_Prediction]) -> PlotForecast:
    """Average `predictions`, except those that are more than STALE_AGE_S older than the newest."""
    if not predictions:
        return PlotForecast(plot_id)
    max_age_s = min(prediction.age_s for prediction in predictions) + STALE_AGE_S
    values, ages_s = zip(
        *(prediction for prediction in predictions if prediction.age_s <= max_age_s), strict=True
    )
    return PlotForecast(plot_id, fmean(values), max(ages_s), len(values))
