"""The risk of each plot, from the gateway's cached model and its sensors' recent readings."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import fmean
from typing import NamedTuple

import msgspec
import numpy as np

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.evidence import find_forecast_slice
from joulefed.gateway.jobs.plot_failures import PlotFailures
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.learning.corrections import UNSCOUTED_PLOT_ID, Corrections, apply_correction
from joulefed.learning.plausibility import (
    compute_saturation_span,
    compute_screening_span,
    find_newest_complete_time,
    screen_readings,
)
from joulefed.learning.series import MAX_TIME_S, Readings
from joulefed.learning.trainer import Trainer
from joulefed.protocol.models import DEFAULT_LABEL_KIND, DEFAULT_MODEL_NAME
from joulefed.protocol.ordering import compute_natural_key

STALE_AGE_S = 3 * 3600
# As many rounds take 28 years. A restore skips as many versions for each second of the cluster's age, so it
# overtakes all promotions that its backup lacks.
VERSIONS_PER_PROMOTION = 10**6


class SensorFault(msgspec.Struct, frozen=True):
    sensor_id: str
    fault: str
    is_excluded: bool  # If False, its few faulty values count as missing.


class PlotForecast(msgspec.Struct, frozen=True):
    """`risk` and `age_s` are None if no sensor of the plot has a prediction."""

    plot_id: str
    # The mean prediction of `sensor_count` sensors, each at its newest complete reading.
    risk: float | None = None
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
    newest_version: int | None = None  # If above `model_version`, see `describe_held_version`.
    clock_offset_s: float | None = None  # `WallClock.get_offset`, which `unix_time_s` already corrects.
    version_error: str | None = None  # Why the newest version is not used, unless its loss is the reason.
    is_selected: bool = False  # Whether the cluster has validated or pinned the version.
    model_name: str | None = DEFAULT_MODEL_NAME  # None if no model serves `label_kind`.
    label_kind: str = DEFAULT_LABEL_KIND
    is_probability: bool = True  # Whether the model's observations range from 0 to 1.
    promotion_number: int = 0
    restored_round_id: int = 0  # That of the catalog.
    successor_error: str | None = None  # Why the model that the cluster has promoted is not used yet.

    @property
    def number(self) -> int | None:
        return self.compute_number(self.model_version)

    def compute_number(self, version: int | None) -> int | None:
        """Return the forecast number of `version`, which also rises when another model takes over."""
        if version is None:
            return None
        promotion_count = max(self.promotion_number - self.restored_round_id, 0)
        return max(version, self.restored_round_id) + VERSIONS_PER_PROMOTION * promotion_count

    def describe_fields(self) -> dict[str, object]:
        """Return the keys of a JSON object."""
        fields = msgspec.structs.asdict(self)
        del fields["promotion_number"], fields["restored_round_id"]
        return fields

    def describe_held_version(self) -> str:
        """Return a sentence if the forecast avoids the newest version, or else an empty string."""
        if self.model_version is None:
            return f"There is no forecast: {self.version_error}." if self.version_error else ""
        if (self.newest_version or 0) <= self.model_version:
            return ""
        if self.version_error:
            return f"The forecast does not use the newer version {self.newest_version}: {self.version_error}."
        if self.is_selected:
            return (
                f"The forecast uses the farms' best validated version or a pinned one, not the newer version "
                f"{self.newest_version}."
            )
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
    correction_errors: Mapping[str, str] | None = None,
) -> Forecast:
    """Return the forecast of every plot of `sensors`. `readings` are keyed by sensor id and not empty."""
    by_plot: dict[str, list[SensorRecord]] = defaultdict(list)
    for sensor in sensors:
        by_plot[sensor.plot_id].append(sensor)
    failures = PlotFailures()
    failures.errors.update(correction_errors or {})
    if farm_error := failures.errors.get(UNSCOUTED_PLOT_ID):
        failures.errors = dict.fromkeys(by_plot, farm_error)
    plots = [
        failures.run_call(
            plot_id, _forecast_plot, trainer, model, corrections or {}, records, readings, now_s
        )
        or PlotForecast(plot_id, error=failures.errors[plot_id])
        for plot_id, records in by_plot.items()
    ]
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
        newest_s = int(readings[sensor.sensor_id].times_s[-1])
        after_s = (
            newest_s - compute_screening_span(trainer) - 1
        )  # A file has more rows than the server reads.
        stored = readings[sensor.sensor_id]
        further_s = compute_saturation_span(trainer, stored.select_range(after_s, MAX_TIME_S))
        rows, fault, is_usable = screen_readings(
            trainer, stored.select_range(after_s - further_s, MAX_TIME_S)
        )
        rows = rows.select_range(after_s, MAX_TIME_S)
        complete_s = find_newest_complete_time(rows)
        if fault is None and newest_s - complete_s > STALE_AGE_S:
            later_values = rows.select_range(complete_s, MAX_TIME_S).values
            fault = f"{trainer.channel_names[np.isnan(later_values).sum(axis=0).argmax()]} has no value"
        if fault is not None:
            faults.append(SensorFault(sensor.sensor_id, fault, is_excluded=not is_usable))
        model_slice = find_forecast_slice(trainer, model, sensor) if model else None
        is_window_truncated = complete_s - trainer.history_s < after_s
        if model_slice is None or not is_usable or is_window_truncated:
            continue
        corrected = apply_correction(model_slice, corrections, sensor.plot_id)
        rows = rows.select_range(-1, complete_s)
        value = float(trainer.predict_values(corrected, rows, rows.times_s[-1:])[0])
        if math.isfinite(value):
            predictions.append(_Prediction(value, max(now_s - complete_s, 0)))
        elif (
            fault is None
            and newest_s - rows.times_s[0] > STALE_AGE_S
            and (is_absent := np.isnan(rows.values).all(axis=0)).any()
        ):
            fault = f"{trainer.channel_names[is_absent.argmax()]} has no value"
            faults.append(SensorFault(sensor.sensor_id, fault, is_excluded=False))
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
