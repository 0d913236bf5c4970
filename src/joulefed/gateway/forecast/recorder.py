"""Computes the forecasts periodically, for the history, the metrics and the farm's broker."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import structlog
from msgspec.structs import replace
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from joulefed.clock import Clock
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import RELOAD_INTERVAL_S
from joulefed.gateway.forecast.forecaster import FarmForecaster
from joulefed.gateway.forecast.risk import Forecast
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.risk_history import INTERVAL_S, RETENTION_S, RiskHistory, RiskRow
from joulefed.protocol.models import DEFAULT_MODEL_NAME

RECORD_INTERVAL_S = 300.0
TREND_S = 7 * 86400

Trends = dict[tuple[str, str], list[RiskRow]]  # By kind of label and plot id, oldest first.

logger = structlog.get_logger()


class ForecastRecorder(Collector):
    def __init__(self, config: GatewayConfig, forecaster: FarmForecaster) -> None:
        self.history = RiskHistory(config.data_directory)
        self.trends: Trends = {}  # The history of the last TREND_S.
        self.on_forecasts: Callable[[Sequence[Forecast]], None] = lambda _: None
        self._forecaster = forecaster
        self._clock = Clock(config.time_scale)
        self._forecasts: list[Forecast] = []

    async def record_forecasts(self) -> None:
        """Record at every interval, and whenever another model serves, forever."""
        recorded_models = None
        due_s = -math.inf
        while True:
            models = self._forecaster.list_ready_models()
            delay_s = RECORD_INTERVAL_S if self._forecaster.must_wait() else 0.0
            if models != recorded_models or self._clock.get_time() >= due_s + delay_s:
                recorded_models = models
                due_s = self._clock.get_time() + RECORD_INTERVAL_S
                self._forecasts = list(
                    map(_remove_untrained_risks, await self._forecaster.compute_forecasts())
                )
                self.on_forecasts(self._forecasts)
                try:
                    await asyncio.to_thread(self._store_forecasts, self._forecasts)
                except StorageError as error:
                    logger.warning("risk_history_not_stored", error=str(error))
            await asyncio.sleep(RELOAD_INTERVAL_S)

    def collect(self) -> Iterator[GaugeMetricFamily]:
        risks = GaugeMetricFamily(
            "joulefed_gateway_plot_risk",
            "The forecast, unless it is stale.",
            labels=["label_kind", "plot_id"],
        )
        for row in _list_rows(self._forecasts):
            risks.add_metric([row.label_kind, row.plot_id], row.risk)
        yield risks

    def _store_forecasts(self, forecasts: Sequence[Forecast]) -> None:
        now_s = forecasts[0].unix_time_s
        # A clock that is not confirmed may be years ahead.
        expired_before_s = 0 if forecasts[0].clock_offset_s is None else now_s - RETENTION_S
        if self.history.add_rows(_list_rows(forecasts), expired_before_s) > 0 or not self.trends:
            trends: Trends = defaultdict(list)
            for row in self.history.read_rows(now_s - TREND_S):
                trends[row.label_kind, row.plot_id].append(row)
            self.trends = dict(trends)


def _remove_untrained_risks(forecast: Forecast) -> Forecast:
    """The page says that an added model is untrained. An automation would act on the bare number."""
    if forecast.model_version != 0 or forecast.model_name == DEFAULT_MODEL_NAME:
        return forecast
    return replace(forecast, plots=[replace(plot, risk=None) for plot in forecast.plots])


def _list_rows(forecasts: Sequence[Forecast]) -> list[RiskRow]:
    return [
        RiskRow(
            forecast.unix_time_s // INTERVAL_S * INTERVAL_S,
            forecast.label_kind,
            plot.plot_id,
            plot.risk,
            forecast.number or 0,
        )
        for forecast in forecasts
        for plot in forecast.plots
        if plot.risk is not None and not plot.is_stale
    ]
