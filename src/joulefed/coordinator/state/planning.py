"""The owner's use of the selector, from which no defect may stop the partition or break a promise.

Only an owner calls the planning methods. A standby keeps just the estimates of the last checkpoint, and
starts a selector from them when it takes over.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np

from joulefed.coordinator.log.records import Control
from joulefed.coordinator.state.catalog import compute_model_bits
from joulefed.coordinator.state.registry import Registry
from joulefed.planner.ledger.guard import check_plan
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.repeats import repeat_jobs
from joulefed.planner.selector import Selector
from joulefed.planner.types import DECISION_DTYPE, PartitionForecast, Plan, Reports
from joulefed.protocol.models import MAX_MODEL_COUNT, get_model_index
from joulefed.protocol.outcomes import DecisionReason


class GuardedPlanner:
    def __init__(self, ledger: Ledger, seed: int) -> None:
        self._ledger, self._seed = ledger, seed
        self._estimates = b""
        self._selector: Selector | None = None
        self._planned_forecast: PartitionForecast | None = None
        self._learned_round_id = 0
        self._catalog_revision = 0  # Of the ledger's `model_bits`.
        self._error: Exception | None = None
        self.pending_gateways: Sequence[int] = ()  # Each has a batch that waits for admission or a reply.
        self.is_overloaded = False  # With those batches.

    def update_gateway_models(self, registry: Registry, control: Control) -> None:
        """Tell the ledger which models each gateway may serve. It depends on `control`, so no log has it."""
        if not control.added_models:
            return
        ledger = self._ledger
        model_bits = ledger.get_model_bits()
        if missing_count := len(model_bits) - len(ledger.model_job_cpu_s):
            ledger.model_job_cpu_s = np.vstack(
                (ledger.model_job_cpu_s, np.zeros((missing_count, MAX_MODEL_COUNT)))
            )
        for gateway in registry.pop_changed_gateways(control.catalog_revision != self._catalog_revision):
            model_bits[gateway.index] = compute_model_bits(control, gateway.entry)
            ledger.model_job_cpu_s[gateway.index] = 0.0
            for model in gateway.entry.models:
                if model.model_id in control.active_models:
                    ledger.model_job_cpu_s[gateway.index, get_model_index(model.model_id)] = model.job_cpu_s
        self._catalog_revision = control.catalog_revision

    def build_plan(
        self, reports: Reports, now_s: float, peers: Sequence[PartitionForecast], is_open: bool
    ) -> tuple[Plan, str | None]:
        """Return a plan that keeps the budget promise, and why the selector's own was rejected, if it was."""
        with self._trap_errors():
            self._get_selector().record_pending_gateways(self.pending_gateways, now_s, self.is_overloaded)
            plan = self._get_selector().build_plan(reports, now_s, peers, is_open=is_open)
            check_plan(self._ledger, plan, now_s)
            self._planned_forecast = self._get_selector().get_partition_forecast(now_s)
            return plan, None
        sensors = reports.rows["sensor"]
        decisions = np.zeros(len(sensors), DECISION_DTYPE)
        decisions["sensor"], decisions["budget_j"] = sensors, self._ledger.get_budgets(sensors, now_s)
        decisions["reason"], decisions["gateway"], decisions["wake_at_s"] = (
            DecisionReason.NOT_NEEDED,
            -1,
            np.inf,
        )
        repeat_jobs(self._ledger, decisions, now_s)
        return Plan(decisions[:0], decisions), repr(self._error)

    def get_partition_forecast(self, now_s: float) -> PartitionForecast:
        with self._trap_errors():
            self._get_selector().record_pending_gateways(self.pending_gateways, now_s, self.is_overloaded)
            # Until a plan's segment is applied, the ledger lacks reports that the selector has seen.
            return self._planned_forecast or self._get_selector().get_partition_forecast(now_s)
        return PartitionForecast(farm_count=self._ledger.farm_count)

    def record_commit(self) -> None:
        self._planned_forecast = None

    def learn_round(self, is_published: bool, closed_at_s: float) -> None:
        """Learn from the ledger's round, once, before the segment that ends it is committed."""
        if self._learned_round_id != self._ledger.round_id:
            self._learned_round_id = self._ledger.round_id
            with self._trap_errors():
                self._get_selector().learn_round(is_published, closed_at_s)

    def export_estimates(self) -> bytes:
        with self._trap_errors():
            self._estimates = self._get_selector().export_estimates()
        return self._estimates

    def adopt_estimates(self, estimates: bytes) -> None:
        """Continue from the `estimates` of a committed checkpoint, which another owner may have written."""
        if estimates != self._estimates:
            self._estimates, self._selector = estimates, None

    def pop_error(self) -> Exception | None:
        """Return the newest error since the last call."""
        error, self._error = self._error, None
        return error

    def _get_selector(self) -> Selector:
        if self._selector is None:
            self._selector = Selector(self._ledger, self._seed, self._estimates, self._record_error)
        return self._selector

    def _record_error(self, error: Exception) -> None:
        self._error = error

    @contextmanager
    def _trap_errors(self) -> Iterator[None]:
        """Record an exception of the block, and discard the estimates that may have caused it."""
        try:
            yield
        except Exception as error:
            self._error, self._estimates, self._selector = error, b"", None
