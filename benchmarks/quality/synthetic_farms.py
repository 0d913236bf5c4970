"""Synthetic farms for dense networks: a season of real weather, and one synthetic label per plot and day.

Each farm's season starts on another day of one TMY3 year. A label is drawn from Broome's botrytis risk.
"""

from typing import NamedTuple

import numpy as np

from joulefed.gateway.forecast.evidence import SensorEvidence
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.learning.blocks import Blocks, Floats
from joulefed.learning.labels import DEFAULT_LABEL_EPSILON, LABEL_KEY_BYTES, randomize_labels
from joulefed.learning.logistic import compute_sigmoid
from joulefed.learning.series import Observations, Readings
from joulefed.learning.wetness import compute_wetness
from joulefed.simulation.dataset import DAY_S, HOUR_S, YEAR_START_UNIX_S, compute_broome_index
from joulefed.simulation.weather import load_weather

HISTORY_DAY_COUNT = 90  # Of labels that exist before the first round.
TEST_DAYS = slice(HISTORY_DAY_COUNT + 7, None)  # After a week of new labels.
DAY_COUNT = HISTORY_DAY_COUNT + 7 + 20
LEAD_DAY_COUNT = 3  # Of readings before the first label.
SCOUTING_HOUR = 17
FIRST_SEASON_DAY = 90
SEASON_START_COUNT = 110
# Pairs are in (°C, percent of relative humidity).
FARM_OFFSET_MEANS = (0.0, 4.0)
FARM_OFFSET_SIGMAS = (2.0, 3.0)
PLOT_OFFSET_SIGMAS = (1.0, 4.0)
READING_SIGMAS = (0.3, 1.5)
PLOT_EFFECT_SIGMA = 0.4  # Of the logit.


class Plot(NamedTuple):
    """A plot with one sensor. Every array but the readings has one entry per day."""

    plot_id: str
    readings: Readings  # Hourly temperature and humidity.
    risks: Floats  # The probability from which each true label was drawn.
    true_labels: Observations
    labels: Observations  # As jobs get them.


class Farm(NamedTuple):
    farm_id: str
    plots: list[Plot]
    first_day: int  # Of the year of weather.


def generate_farms(
    farm_count: int, seed: int, plot_count: int = 10, label_epsilon: float = DEFAULT_LABEL_EPSILON
) -> list[Farm]:
    generator = np.random.default_rng(seed)
    weather = load_weather()
    year = np.column_stack((weather.temperature_c, weather.humidity_percent))
    hours = np.arange(24 * (LEAD_DAY_COUNT + DAY_COUNT))
    season_offsets = (np.arange(farm_count) + generator.random()) * SEASON_START_COUNT / farm_count
    farms = []
    for index, season_offset in enumerate(season_offsets.astype(int)):
        farm_id = f"farm-{seed}-{index}"
        label_key = generator.bytes(LABEL_KEY_BYTES)
        first_day = FIRST_SEASON_DAY + season_offset
        channels = year[24 * first_day + hours]
        channels = channels + generator.normal(FARM_OFFSET_MEANS, FARM_OFFSET_SIGMAS)
        plots = [
            _generate_plot(f"{farm_id}-{plot_index}", channels, label_key, label_epsilon, generator)
            for plot_index in range(plot_count)
        ]
        farms.append(Farm(farm_id, plots, first_day))
    return farms


def list_evidence(farm: Farm, blocks: Blocks, days: slice) -> list[SensorEvidence]:
    """Return what the farm's forecast learns from: each plot's true labels of `days`."""
    return [
        SensorEvidence(
            SensorRecord(
                sensor_id=plot.plot_id, plot_id=plot.plot_id, blocks=blocks.tobytes(), master_secret=b""
            ),
            plot.readings,
            Observations(plot.true_labels.times_s[days], plot.true_labels.values[days]),
        )
        for plot in farm.plots
    ]


def _generate_plot(
    plot_id: str, channels: Floats, label_key: bytes, label_epsilon: float, generator: np.random.Generator
) -> Plot:
    values = channels + generator.normal(0, PLOT_OFFSET_SIGMAS)
    values += generator.normal(0, READING_SIGMAS, channels.shape)
    values[:, 1] = values[:, 1].clip(0, 100)
    reading_times_s = YEAR_START_UNIX_S + HOUR_S * np.arange(len(values))
    readings = Readings(reading_times_s, values.round(1).astype(np.float32))
    times_s = YEAR_START_UNIX_S + DAY_S * (LEAD_DAY_COUNT + np.arange(DAY_COUNT)) + SCOUTING_HOUR * HOUR_S
    wetness = compute_wetness(readings, times_s)
    logits = compute_broome_index(wetness.wet_hours, wetness.temperature_c)
    risks = compute_sigmoid(logits + generator.normal(0, PLOT_EFFECT_SIGMA))
    true_labels = Observations(times_s, (generator.random(DAY_COUNT) < risks).astype(np.float32))
    labels = randomize_labels(true_labels, plot_id, label_key, label_epsilon, (0.0, 1.0))
    return Plot(plot_id, readings, risks, true_labels, labels)
