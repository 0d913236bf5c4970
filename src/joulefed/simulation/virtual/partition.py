"""A partition's planner without a log: each call commits at once."""

from collections.abc import Sequence

import structlog

from joulefed.planner.ledger.guard import check_plan
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.selector import Selector
from joulefed.planner.types import Indexes, PartitionForecast, Plan, Records, Reports, RoundSpec
from joulefed.protocol.outcomes import PolicyName


def log_forecast_error(error: Exception) -> None:
    structlog.get_logger().error("forecast_failed", exc_info=error)


class VirtualPartition:
    def __init__(self, seed: int = 0) -> None:
        self.ledger = Ledger()
        self.selector = Selector(self.ledger, seed, on_error=log_forecast_error)

    def declare_gateways(self, gateways: Records) -> None:
        self.ledger.declare_gateways(gateways)

    def declare_sensors(self, sensors: Records) -> None:
        self.ledger.declare_sensors(sensors)

    def open_round(self, spec: RoundSpec) -> None:
        self.ledger.open_round(spec)
        self.selector.follow_ledger(spec.opened_at_s)

    def commit_reports(
        self,
        reports: Reports,
        now_s: float,
        peers: Sequence[PartitionForecast] = (),
        *,
        lost_sensors: Indexes | None = None,
        is_open: bool = True,
    ) -> Plan:
        self.ledger.record_reports(reports, now_s)
        if lost_sensors is not None and len(lost_sensors):
            self.record_lost_jobs(lost_sensors, now_s)
        plan = self.selector.build_plan(reports, now_s, peers, is_open=is_open)
        if not self.ledger.spec or self.ledger.spec.settings.policy is not PolicyName.GREEDY:
            check_plan(self.ledger, plan, now_s)
        self.ledger.record_plan(plan, now_s)
        return plan

    def record_updates(self, sensors: Indexes, now_s: float, model_indexes: Indexes | None = None) -> None:
        self.ledger.record_updates(sensors, now_s, model_indexes=model_indexes)

    def record_lost_jobs(self, sensors: Indexes, now_s: float) -> None:
        self.ledger.record_lost_jobs(sensors, now_s)

    def end_round(self, is_published: bool, now_s: float) -> None:
        self.selector.learn_round(is_published, now_s)
        self.ledger.end_round(is_published)

    def get_partition_forecast(self, now_s: float) -> PartitionForecast:
        return self.selector.get_partition_forecast(now_s)

    def list_forecasts(self, now_s: float) -> list[PartitionForecast]:
        """Return the forecast of each of the cluster's partitions."""
        return [self.get_partition_forecast(now_s)]
