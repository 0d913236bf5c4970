"""The forecast of each serving model. It does not depend on the backhaul."""

import asyncio
from collections.abc import Mapping

import structlog
from msgspec.structs import replace

from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import RELOAD_INTERVAL_S, Gateway
from joulefed.gateway.forecast.risk import Forecast, PlotForecast, compute_forecast
from joulefed.gateway.forecast.served_model import ServedModel
from joulefed.gateway.jobs.model_runner import ModelRunner
from joulefed.gateway.jobs.screening import read_newest_rows
from joulefed.gateway.store.placements import find_current_placement
from joulefed.gateway.store.shown_models import ShownModels
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, get_private_trainer, run_in_trainer_thread
from joulefed.learning.series import Readings
from joulefed.protocol.messages import CatalogEntry
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.ordering import compute_natural_key
from joulefed.runtime.tasks import BackgroundTasks

SLOW_MODEL_TIMEOUT_S = 5.0  # Real seconds for which the forecasts that are ready wait for the others.

logger = structlog.get_logger()


class ModelForecaster:
    def __init__(self, config: GatewayConfig, gateway: Gateway, runner: ModelRunner) -> None:
        self.served_model = ServedModel(config, gateway, runner)
        self.newest_forecast: Forecast | None = None  # The newest that has a version.
        self.runner = runner
        self._readings = gateway.readings
        self._lock = asyncio.Lock()  # Leaves the default executor's other threads to the outbox.
        self._start_count = 0  # Of the computations.
        self._newest_start_count = 0  # `_start_count` before the computation of `newest_forecast`.

    async def compute_forecast(self) -> Forecast:
        """Return a forecast that began after this call. Waiting calls share one, as a trainer can be slow."""
        arrival_count = self._start_count
        async with self._lock:
            if self.newest_forecast and self._newest_start_count >= arrival_count:
                return self.newest_forecast
            start_count = self._start_count
            self._start_count += 1
            forecast = await self._compute_new_forecast()
            if forecast.model_version is not None:
                self.newest_forecast = forecast
                self._newest_start_count = start_count
            return forecast

    async def _compute_new_forecast(self) -> Forecast:
        runner = self.runner
        wall_clock = self._readings.wall_clock
        newest = runner.cache.model  # Read first: a later version may not have been checked yet.
        fitted = await self.served_model.refresh_model()
        model, corrections, correction_errors = (
            (fitted.model, fitted.corrections, fitted.correction_errors) if fitted else (None, None, None)
        )
        readings = await asyncio.to_thread(self._read_newest_readings)
        now_s = int(wall_clock.get_unix_time())
        trainer = get_private_trainer(runner.trainer)  # The corrections are fitted to true labels.
        arguments = (trainer, model, runner.labels.farm.sensors, readings, now_s, corrections)
        forecast = await run_in_trainer_thread(
            DEFAULT_TIMEOUT_S, compute_forecast, *arguments, correction_errors, trainer=trainer
        )
        if errors := {plot.plot_id: plot.error for plot in forecast.plots if plot.error}:
            logger.warning("forecast_failed", model=runner.config.name, errors=errors)
        versions = [item.version for item in (model, newest) if item]
        return replace(
            forecast,
            newest_version=max(versions, default=None),
            clock_offset_s=wall_clock.get_offset(),
            version_error=fitted.version_error if fitted else self.served_model.error,
            is_selected=runner.versions.selection.explains_version(fitted.model.version if fitted else None),
            is_probability=tuple(runner.trainer.observation_range) == (0, 1),
        )

    def _read_newest_readings(self) -> dict[str, Readings]:
        farm = self.runner.labels.farm
        readings = {}
        for sensor in farm.sensors:
            placement = find_current_placement(sensor, farm.retirements)
            rows = placement.select_rows(
                read_newest_rows(self.runner.trainer, self._readings, sensor.sensor_id)
            )
            if len(rows.times_s):
                readings[sensor.sensor_id] = rows
        return readings


class FarmForecaster:
    def __init__(self, config: GatewayConfig, gateway: Gateway) -> None:
        self._config = config
        self._gateway = gateway
        self._forecasters: dict[int, ModelForecaster] = {}  # By model id.
        self._shown = ShownModels(config.data_directory)
        self._tasks = BackgroundTasks()

    async def compute_forecasts(self, min_numbers: Mapping[str, int] | None = None) -> list[Forecast]:
        """Return one forecast per kind of label, the default kind's first, even if it has no model.

        `min_numbers` has, by kind, the highest forecast number that the client has seen.
        """
        await self._gateway.is_listening.wait()
        while True:
            catalog = self._gateway.models.catalog.catalog
            forecasts = await self._compute_serving_forecasts()
            if self._gateway.models.catalog.catalog is catalog:  # Or another request may have a later one.
                return [
                    self._check_number(item, (min_numbers or {}).get(item.label_kind, 0))
                    for item in forecasts
                ]

    def list_ready_models(self) -> list[tuple[str, int | None]]:
        """Return the name and the promotion number of each model that may be shown and has a version."""
        return [
            (entry.name, entry.promotion_number)
            for entry, forecaster in self._list_forecasters()
            if forecaster and forecaster.runner.cache.model
        ]

    def must_wait(self) -> bool:
        """Return whether a computation that nobody has requested would take the CPU from a round."""
        return self._gateway.is_short_of_cpu()

    async def follow_versions(self) -> None:
        """Check each version as it arrives, forever, also while nobody reads the forecast."""
        refreshes: dict[ModelForecaster, asyncio.Task[object]] = {}
        try:
            while True:
                refreshes = {key: task for key, task in refreshes.items() if not task.done()}
                for _, forecaster in self._list_forecasters():
                    if forecaster and forecaster not in refreshes and not self.must_wait():
                        refreshes[forecaster] = self._tasks.start_task(
                            forecaster.served_model.refresh_model()
                        )
                await asyncio.sleep(RELOAD_INTERVAL_S)
        finally:
            for task in refreshes.values():
                task.cancel()

    def _list_forecasters(self) -> list[tuple[CatalogEntry, ModelForecaster | None]]:
        """Return the serving models, and the predecessors that may still be shown.

        A demoted model keeps its forecaster, so that no two of them write its files.
        """
        models = self._gateway.models
        self._forecasters = {
            model_id: forecaster
            for model_id, forecaster in self._forecasters.items()
            if forecaster.runner is models.find_runner(model_id)
        }
        entries = models.catalog.list_serving_entries()
        predecessors = [self._shown.find_predecessor(models.catalog.catalog, entry) for entry in entries]
        entries += filter(None, predecessors)
        for entry in entries:
            runner = models.find_runner(entry.model_id)
            if runner and runner.config.name == entry.name and entry.model_id not in self._forecasters:
                self._forecasters[entry.model_id] = ModelForecaster(self._config, self._gateway, runner)
        return [(entry, self._forecasters.get(entry.model_id)) for entry in entries]

    async def _compute_serving_forecasts(self) -> list[Forecast]:
        models = self._gateway.models.catalog
        catalog = models.catalog
        serving_entries = models.list_serving_entries()
        forecasters = self._list_forecasters()
        tasks = {item: self._tasks.start_task(item.compute_forecast()) for _, item in forecasters if item}
        if tasks:  # A computation that is too slow goes on, for later requests.
            await asyncio.wait(tasks.values(), return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait(tasks.values(), timeout=SLOW_MODEL_TIMEOUT_S)
        by_name = {
            entry.name: replace(
                _renumber_untrained_version(self._choose_result(forecaster, tasks[forecaster]), entry)
                if forecaster
                else self._explain_absence(entry),
                model_name=entry.name,
                label_kind=entry.label_kind,
                promotion_number=entry.promotion_number or 0,
                restored_round_id=catalog.restored_round_id,
            )
            for entry, forecaster in forecasters
        }
        for entry in serving_entries:
            if models.catalog is catalog and by_name[entry.name].model_version is not None:
                await self._shown.record_model(entry)
        forecasts = []
        if all(entry.label_kind != DEFAULT_LABEL_KIND for entry in serving_entries):
            forecasts.append(
                replace(self._build_empty_forecast("no model serves it"), model_name=None, plots=[])
            )
        for entry in serving_entries:
            forecast = by_name[entry.name]
            # Looked up again, since a concurrent request may have shown the successor.
            predecessor = self._shown.find_predecessor(catalog, entry)
            earlier = by_name.get(predecessor.name) if predecessor else None
            if earlier and earlier.model_version is not None:
                cause = forecast.version_error or "the gateway has not fetched it yet"
                forecast = replace(earlier, successor_error=f"{entry.name} has no forecast, because {cause}")
            forecasts.append(forecast)
        return forecasts

    def _explain_absence(self, entry: CatalogEntry) -> Forecast:
        error = self._gateway.models.errors.get(entry.name)
        return self._build_empty_forecast(
            f"the gateway cannot run the model ({error.fault})" if error else "the model is starting"
        )

    def _choose_result(self, forecaster: ModelForecaster, task: asyncio.Task[Forecast]) -> Forecast:
        if task.done() and not task.exception():
            return task.result()
        earlier = forecaster.newest_forecast
        if earlier is None or task.done():
            return self._build_empty_forecast("the model has failed" if task.done() else "the model is slow")
        elapsed_s = max(int(self._gateway.readings.wall_clock.get_unix_time()) - earlier.unix_time_s, 0)
        plots = [
            plot if plot.age_s is None else replace(plot, age_s=plot.age_s + elapsed_s)
            for plot in earlier.plots
        ]
        return replace(earlier, unix_time_s=earlier.unix_time_s + elapsed_s, plots=plots)

    def _check_number(self, forecast: Forecast, min_number: int) -> Forecast:
        number = forecast.number
        if number is None or number >= min_number:
            return forecast
        error = f"version {number} is below the request's min_version={min_number}"
        return replace(forecast, model_version=None, plots=self._list_empty_plots(), version_error=error)

    def _build_empty_forecast(self, cause: str) -> Forecast:
        wall_clock = self._gateway.readings.wall_clock
        return Forecast(
            int(wall_clock.get_unix_time()),
            None,
            self._list_empty_plots(),
            clock_offset_s=wall_clock.get_offset(),
            version_error=cause,
        )

    def _list_empty_plots(self) -> list[PlotForecast]:
        plot_ids = {sensor.plot_id for sensor in self._gateway.farm.sensors}
        return [PlotForecast(plot_id) for plot_id in sorted(plot_ids, key=compute_natural_key)]


def _renumber_untrained_version(forecast: Forecast, entry: CatalogEntry) -> Forecast:
    """Version 0 marks the initial weights for every reader. `Forecast.number` stays the same."""
    if forecast.model_version != entry.untrained_version:
        return forecast
    newest_version = forecast.newest_version
    if newest_version == entry.untrained_version:
        newest_version = 0
    return replace(forecast, model_version=0, newest_version=newest_version)
