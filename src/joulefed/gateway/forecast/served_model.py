"""The model behind a gateway's forecast, kept current with its versions, observations and readings."""

import asyncio
import math
import time
from contextlib import suppress

import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.forecast.evidence import FittedModel, collect_evidence, fit_model
from joulefed.gateway.forecast.fine_tuning import FineTuner
from joulefed.gateway.forecast.fit_cache import FitCache
from joulefed.gateway.forecast.guard import IDENTITY_FILE_NAME, choose_version, load_versions, save_versions
from joulefed.gateway.jobs.job_labels import Farm
from joulefed.gateway.jobs.model_runner import ModelRunner
from joulefed.gateway.jobs.screening import WindowCache
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.kept_versions import Selection
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, get_private_trainer, run_in_trainer_thread
from joulefed.runtime.file_identity import is_file_copy, renew_identity_file

REFIT_INTERVAL_S = 300.0  # Real seconds: new readings can cover more observations.
STORAGE_RETRY_INTERVAL_S = 10.0

logger = structlog.get_logger()


class ServedModel:
    """A version is stored before it is served, so the served version never decreases, even after a crash."""

    def __init__(self, config: GatewayConfig, gateway: Gateway, runner: ModelRunner | None = None) -> None:
        self._config = config
        self._gateway = gateway
        self._runner = runner or gateway.models.default
        self._directory = self._runner.config.directory
        self._versions = load_versions(self._directory, self._runner.config.settings)
        self._fitted: FittedModel | None = None
        self.error: str | None = None  # Why `refresh_model` has returned None, unless there is no model yet.
        self._identity_path = self._directory / IDENTITY_FILE_NAME
        self._identity_version: int | None = None  # The served version when that file was last renewed.
        # The original of a copied directory may have served any version up to the cluster's. None if unknown.
        self._min_version: int | None = None
        with suppress(OSError):
            self._min_version = None if is_file_copy(self._identity_path) else 0
        self._lock = asyncio.Lock()
        self._fits = FitCache()
        self._tuner = FineTuner(config, self._runner.config)
        self._windows = WindowCache()
        # The inputs of `_fitted`.
        self._newest: CachedModel | None = None
        self._farm: Farm | None = None
        self._selection = self._runner.versions.selection
        self._refit_at_s = -math.inf

    async def refresh_model(self) -> FittedModel | None:
        """Return the model to serve, if there is one."""
        await self._gateway.is_listening.wait()
        async with self._lock:
            runner = self._runner
            newest = runner.cache.model
            farm = runner.labels.farm
            now_s = time.monotonic()
            if self._min_version is None and self._gateway.models.catalog.is_current:
                self._min_version = runner.view.min_version
                self._refit_at_s = now_s
            selection = runner.versions.selection
            if self._versions is None and selection.is_pending:  # A later version would rule it out.
                return None
            is_due = newest is not self._newest or farm is not self._farm or now_s >= self._refit_at_s
            is_due = is_due or selection is not self._selection
            if is_due and (model := newest or (self._versions.served if self._versions else None)):
                self._newest, self._farm, self._refit_at_s = newest, farm, -math.inf
                self._selection = selection
                try:
                    self._fitted = await run_in_trainer_thread(
                        DEFAULT_TIMEOUT_S, self._fit_model, model, farm, selection, trainer=runner.trainer
                    )
                    self._refit_at_s = time.monotonic() + REFIT_INTERVAL_S
                except StorageError as error:
                    logger.error("forecast_model_not_refreshed", error=str(error))
                    self.error = f"the observations cannot be read: {error}"
                    self._fitted = self._fitted._replace(version_error=self.error) if self._fitted else None
                    self._refit_at_s = time.monotonic() + STORAGE_RETRY_INTERVAL_S
            if self._fitted and not self._may_serve(self._fitted.model):
                self.error = (
                    "the gateway's data is a copy, and a newer version may have been shown, "
                    "so it waits for a current one from the cluster that passes its check"
                )
                return None
            return self._fitted

    def _fit_model(self, newest: CachedModel, farm: Farm, selection: Selection) -> FittedModel:
        trainer = get_private_trainer(self._runner.trainer)
        config = self._runner.config
        previous = self._versions
        with FarmStore(self._config.data_directory) as store:
            evidence = collect_evidence(
                trainer, farm.sensors, store, self._gateway.readings, {}, config.label_kind, self._windows
            )
        fitted, versions = choose_version(trainer, evidence, previous, newest, selection, self._fits)
        try:
            if [model.version for model in versions] != [model.version for model in previous or ()]:
                save_versions(self._directory, config.settings, versions)
        except OSError as error:
            logger.error("forecast_model_not_stored", version=versions.served.version, error=str(error))
            if previous is not None:
                cause = f"the gateway cannot write it to its disk ({error.strerror or error})"
                fitted = fit_model(trainer, previous.served, evidence)._replace(version_error=cause)
                return self._tuner.fine_tune_fit(trainer, fitted, evidence)
        self._versions = versions
        if self._may_serve(versions.served) and versions.served.version != self._identity_version:
            with suppress(OSError):  # The next fit tries again.
                renew_identity_file(self._identity_path)
                self._identity_version = versions.served.version
        return self._tuner.fine_tune_fit(trainer, fitted, evidence)

    def _may_serve(self, model: CachedModel) -> bool:
        return self._min_version is not None and model.version >= self._min_version
