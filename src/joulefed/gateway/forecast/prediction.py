"""Applying a model to CSV files of readings and observations."""

import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from datetime import tzinfo
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from joulefed.client.versions import CachedModel
from joulefed.csv_files.observations import load_observations
from joulefed.csv_files.readings import load_readings
from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.config import GatewayConfig, ModelConfig
from joulefed.gateway.forecast.evidence import FittedModel, collect_evidence
from joulefed.gateway.forecast.fine_tuning import FineTuner
from joulefed.gateway.forecast.guard import choose_version, load_versions
from joulefed.gateway.forecast.risk import Forecast, compute_forecast
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord, assign_slices
from joulefed.gateway.store.kept_versions import Selection, load_selection
from joulefed.gateway.store.placements import find_current_placement
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.trainer import load_isolated_trainer
from joulefed.learning.blocks import BLOCK_DTYPE, ModelSlice
from joulefed.learning.corrections import apply_correction
from joulefed.learning.plausibility import screen_readings
from joulefed.learning.series import Observations, Readings
from joulefed.learning.trainer import Trainer
from joulefed.modelfile import create_initial_weights
from joulefed.protocol.settings import ModelSettings


class Score(msgspec.Struct, frozen=True):
    """Mean losses over `example_count` pairs of a sensor and an observation of its plot."""

    example_count: int
    loss: float
    untrained_loss: float  # Of `Trainer.initialize_weights`.
    plots_without_readings: list[str]  # Their observations are not scored; the id may be misspelled.


class LabelFile(NamedTuple):
    path: Path
    by_plot: dict[str, dict[int, float]]  # Then by time.


class Predictor:
    """A model and a file of readings. An unenrolled sensor is its own plot, with the smallest slice."""

    def __init__(
        self,
        settings: ModelSettings,
        model: CachedModel,
        enrolled: Iterable[SensorRecord],
        readings_path: Path,
        mappings: Sequence[str] = (),
        farm_id: str | None = None,
        time_zone: tzinfo | None = None,
        trainer: Trainer | None = None,
    ) -> None:
        """Without `trainer`, this process imports that of `settings`."""
        self._time_zone = time_zone
        self._settings = settings
        self._fitted = FittedModel(model, {}, {}, {}, {})
        self._newest_version = model.version
        self._selection = Selection()
        self._now_s = int(time.time())
        self._trainer = trainer or load_isolated_trainer(settings)
        self.notes: list[str] = []  # What was skipped or assumed in the files.
        records = {record.sensor_id: record for record in enrolled}
        self._readings = load_readings(
            readings_path,
            self._trainer,
            readings_path.stem,
            mappings,
            known_ids=records,
            farm_id=farm_id,
            notes=self.notes,
            time_zone=time_zone,
        )
        self.unenrolled_ids = sorted(self._readings.keys() - records.keys())
        for sensor_id in self.unenrolled_ids:
            attributes = {"sensor_id": sensor_id, "plot_id": sensor_id, "farm_id": ""}
            blocks = np.asarray(self._trainer.choose_blocks(attributes, 1), BLOCK_DTYPE).tobytes()
            records[sensor_id] = SensorRecord(
                sensor_id=sensor_id, plot_id=sensor_id, blocks=blocks, master_secret=b""
            )
        self._sensors = [records[sensor_id] for sensor_id in sorted(self._readings)]

    def adapt_to_farm(self, gateway: GatewayConfig, model: ModelConfig, may_keep_older: bool) -> None:
        """Fit the farm's corrections. With `may_keep_older`, choose and fine-tune as its forecast does."""
        directory = gateway.data_directory
        trainer = self._trainer
        channel_names = (trainer if model.is_default else load_isolated_trainer(gateway.model)).channel_names
        if not set(trainer.channel_names) <= set(channel_names):
            raise InputError(
                f"model {model.name!r} needs channels besides the gateway's {', '.join(channel_names)}"
            )
        stored_rows = {
            sensor_id: _add_channels(rows, trainer.channel_names, channel_names)
            for sensor_id, rows in self._readings.items()
        }
        with (
            FarmStore(directory) as farm_store,
            ReadingsStore(directory, channel_names, gateway.readings_quota_bytes) as readings_store,
        ):
            sensors = assign_slices(model, farm_store.list_sensors())
            evidence = collect_evidence(
                trainer, sensors, farm_store, readings_store, stored_rows, model.label_kind
            )
            retirements = farm_store.read_retirements()
        for sensor in sensors:
            if sensor.sensor_id in self._readings:
                placement = find_current_placement(sensor, retirements)
                if len((rows := placement.select_rows(self._readings.pop(sensor.sensor_id))).times_s):
                    self._readings[sensor.sensor_id] = rows
        self._now_s = int(readings_store.wall_clock.get_unix_time())
        previous = load_versions(model.directory, self._settings) if may_keep_older else None
        if may_keep_older:
            self._selection = load_selection(model)
        if previous is None and self._selection.is_pending:
            raise JoulefedError(f"the gateway has not yet fetched version {self._selection.served_version}")
        self._fitted, _ = choose_version(trainer, evidence, previous, self._fitted.model, self._selection)
        if may_keep_older:
            self._fitted = FineTuner(gateway, model).fine_tune_fit(trainer, self._fitted, evidence)

    def compute_forecast(self) -> Forecast:
        model, corrections, _, _, correction_errors, version_error = self._fitted
        forecast = compute_forecast(
            self._trainer, model, self._sensors, self._readings, self._now_s, corrections, correction_errors
        )
        return msgspec.structs.replace(
            forecast,
            newest_version=max(self._newest_version, model.version),
            version_error=version_error,
            is_selected=self._selection.explains_version(model.version),
        )

    def load_labels(self, observations_path: Path, farm_id: str | None) -> LabelFile:
        plot_ids = {sensor.plot_id for sensor in self._sensors}
        rows = load_observations(
            observations_path,
            farm_id,
            self._trainer.observation_range,
            self._now_s,
            plot_ids,
            self.notes,
            self._time_zone,
        )
        by_plot: dict[str, dict[int, float]] = defaultdict(dict)
        for plot_id, time_s, value, _ in sorted(rows):
            by_plot[plot_id][time_s] = value
        return LabelFile(observations_path, by_plot)

    def compute_score(self, label_file: LabelFile, model: CachedModel | None = None) -> Score:
        """Score `model`, by default the predictor's own."""
        observations_path, by_plot = label_file
        settings = msgspec.structs.replace(self._settings, initial_weights=None)
        untrained = create_initial_weights(settings, self._trainer)
        totals = np.zeros((2, 2))
        for sensor in self._sensors:
            if sensor.sensor_id in self._readings and (labels := by_plot.get(sensor.plot_id)):
                observations = Observations(
                    np.array(list(labels)), np.array(list(labels.values()), np.float32)
                )
                model_slice = (model or self._fitted.model).find_slice(
                    np.frombuffer(sensor.blocks, BLOCK_DTYPE)
                )
                if model_slice is None:
                    raise JoulefedError(
                        f"the gateway has not yet fetched the slice of sensor {sensor.sensor_id!r}"
                    )
                readings = screen_readings(self._trainer, self._readings[sensor.sensor_id]).readings
                totals += [
                    self._trainer.evaluate_slice(candidate, readings, observations)
                    for candidate in (
                        apply_correction(model_slice, self._fitted.corrections, sensor.plot_id),
                        ModelSlice(model_slice.blocks, untrained[model_slice.blocks]),
                    )
                ]
        (loss_sum, example_count), (untrained_loss_sum, _) = totals.tolist()
        if example_count == 0:
            raise InputError(f"{observations_path}: the readings cover the plot and time of no observation")
        unmatched_ids = sorted(by_plot.keys() - {sensor.plot_id for sensor in self._sensors})
        return Score(
            int(example_count), loss_sum / example_count, untrained_loss_sum / example_count, unmatched_ids
        )


def _add_channels(rows: Readings, names: Sequence[str], all_names: Sequence[str]) -> Readings:
    """Return `rows`, whose columns are `names`, with the columns `all_names`. The others are missing."""
    values = np.full((len(rows.times_s), len(all_names)), np.nan, np.float32)
    values[:, [all_names.index(name) for name in names]] = rows.values
    return Readings(rows.times_s, values)
