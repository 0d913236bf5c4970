"""The risk of each plot, from the gateway's cached model and its sensors' recent readings."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import fmean
from typing import NamedTuple

import msgspec
import numpy as np

from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.gateway.store.model_cache import CachedModel
from joulefed.learning.blocks import BLOCK_DTYPE
from joulefed.learning.series import Readings
from joulefed.learning.trainer import Trainer

STALE_AGE_S = 3 * 3600


class PlotForecast(msgspec.Struct, frozen=True):
    """`risk` and `age_s` are None if no sensor of the plot has a prediction."""

    plot_id: str
    risk: float | None = None  # The mean prediction of `sensor_count` sensors, each at its newest reading.
    age_s: int | None = None  # Of the oldest of those readings.
    sensor_count: int = 0


class Forecast(msgspec.Struct, frozen=True):
    unix_time_s: int
    model_version: int | None  # None until the gateway has fetched a model.
    plots: list[PlotForecast]  # The highest risk first.


class _Prediction(NamedTuple):
    value: float
    age_s: int


def compute_forecast(
    trainer: Trainer,
    model: CachedModel | None,
    sensors: Iterable[SensorRecord],
    readings: Mapping[str, Readings],
    now_s: int,
) -> Forecast:
    """Return the forecast of every plot of `sensors`. `readings` are keyed by sensor id and not empty."""
    by_plot: dict[str, list[_Prediction]] = defaultdict(list)
    for sensor in sensors:
        predictions = by_plot[sensor.plot_id]
        model_slice = model.find_slice(np.frombuffer(sensor.blocks, BLOCK_DTYPE)) if model else None
        if model_slice is None or (rows := readings.get(sensor.sensor_id)) is None:
            continue
        value = float(trainer.predict_values(model_slice, rows, rows.times_s[-1:])[0])
        if math.isfinite(value):
            predictions.append(_Prediction(value, max(now_s - int(rows.times_s[-1]), 0)))
    plots = [_combine_predictions(plot_id, predictions) for plot_id, predictions in by_plot.items()]
    plots.sort(key=lambda plot: (math.inf if plot.risk is None else -plot.risk, plot.plot_id))
    return Forecast(now_s, model.version if model else None, plots)


def _combine_predictions(plot_id: str, predictions: list[_Prediction]) -> PlotForecast:
    """Average `predictions`, except those that are more than STALE_AGE_S older than the newest."""
    if not predictions:
        return PlotForecast(plot_id)
    max_age_s = min(prediction.age_s for prediction in predictions) + STALE_AGE_S
    values, ages_s = zip(
        *(prediction for prediction in predictions if prediction.age_s <= max_age_s), strict=True
    )
    return PlotForecast(plot_id, fmean(values), max(ages_s), len(values))
