"""The model behind a gateway's forecast, kept current with its versions, observations and readings."""

import asyncio
import math
import time

import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import RELOAD_INTERVAL_S, Gateway
from joulefed.gateway.forecast.evidence import FittedModel, collect_evidence, fit_model
from joulefed.gateway.forecast.guard import choose_version, load_versions, save_versions
from joulefed.gateway.jobs.job_labels import Farm
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread

REFIT_INTERVAL_S = 300.0  # Real seconds: new readings can cover more observations.

logger = structlog.get_logger()


class ServedModel:
    """A version is stored before it is served, so the served version never decreases, even after a crash."""

    def __init__(self, config: GatewayConfig, gateway: Gateway) -> None:
        self._config = config
        self._gateway = gateway
        self._versions = load_versions(config.data_directory, config.model)
        self._fitted = FittedModel(self._versions.served, {}, None) if self._versions else None
        self._lock = asyncio.Lock()
        # The inputs of `_fitted`.
        self._newest: CachedModel | None = None
        self._farm: Farm | None = None
        self._fitted_at_s = -math.inf

    async def refresh_model(self) -> FittedModel | None:
        """Return the model to serve; None until the gateway has fetched one."""
        await self._gateway.is_listening.wait()
        async with self._lock:
            newest, farm, now_s = self._gateway.model, self._gateway.farm, time.monotonic()
            has_changed = newest is not self._newest or farm is not self._farm
            if newest is not None and (has_changed or now_s > self._fitted_at_s + REFIT_INTERVAL_S):
                try:
                    self._fitted = await run_in_trainer_thread(
                        DEFAULT_TIMEOUT_S, self._fit_model, newest, farm
                    )
                except StorageError as error:
                    logger.error("forecast_model_not_refreshed", error=str(error))
                self._newest, self._farm, self._fitted_at_s = newest, farm, now_s
            return self._fitted

    async def follow_versions(self) -> None:
        """Check each version as it arrives, forever, also while nobody reads the forecast."""
        while True:
            await self.refresh_model()
            await asyncio.sleep(RELOAD_INTERVAL_S)

    def _fit_model(self, newest: CachedModel, farm: Farm) -> FittedModel:
        trainer, directory, previous = self._gateway.trainer, self._config.data_directory, self._versions
        with FarmStore(directory) as store:
            evidence = collect_evidence(trainer, farm.sensors, store, self._gateway.readings, {})
        fitted, versions = choose_version(trainer, evidence, previous, newest)
        try:
            if [model.version for model in versions] != [model.version for model in previous or ()]:
                save_versions(directory, self._config.model, versions)
        except OSError as error:
            logger.error("forecast_model_not_stored", version=versions.served.version, error=str(error))
            if previous is not None:
                return fit_model(trainer, previous.served, evidence)
        self._versions = versions
        return fitted
