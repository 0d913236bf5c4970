"""The coordinator of the virtual-time runner. It is the planner's only source of information."""

import math

import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.catalog import ModelEntry, ModelState, ModelUse
from joulefed.coordinator.log.records import Control, Head, RoundEntry, View
from joulefed.coordinator.state import rounds
from joulefed.planner.models import is_round_complete
from joulefed.planner.types import Floats, Indexes, Records
from joulefed.protocol.models import MAX_MODEL_COUNT
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.uploads import compute_link_count
from joulefed.simulation.virtual.check_ins import Repair
from joulefed.simulation.virtual.hand_overs import Offers
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.queues import DueQueue
from joulefed.simulation.virtual.report_forwarder import ReportBatch
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario
from joulefed.storage.refs import BlobKind, BlobRef

_NO_BLOB = BlobRef(0, BlobKind.MODEL, 0, "")
FORECAST_INTERVAL_S = (
    2.0  # How often a round that has some of its quorums checks whether to wait for the rest.
)


def build_control(scenario: Scenario, policy: PolicyName | None) -> Control:
    settings = scenario.list_model_settings(policy)
    added_models = tuple(
        ModelEntry(
            model_id=model_id,
            name=model.name,
            specification=model.specification,
            settings=settings[model_id],
            use=ModelUse(trial=model.trial),
        )
        for model_id, model in enumerate(scenario.added_model, 1)
    )
    return Control(
        partition_count=1,
        model=scenario.model,
        settings=settings[0],
        is_paused=False,
        added_models=added_models,
    )


class SensorRegistry:
    """Maps the world's sensors to the planner's, which a real cluster numbers in order of first check-in."""

    def __init__(self, profiles: Records) -> None:
        self._profiles = profiles
        self._declared_count = 0
        self.planner_indexes: Indexes = np.full(len(profiles), -1)
        self.world_indexes: Indexes = np.full(len(profiles), -1)

    def declare_sensors(self, planner: VirtualPartition, sensors: Indexes) -> None:
        """Declare to `planner` the world's `sensors`, which it does not know."""
        profiles = self._profiles.take(sensors)
        profiles["sensor"] = indexes = self._declared_count + np.arange(len(sensors))
        self._declared_count += len(sensors)
        self.planner_indexes[sensors] = indexes
        self.world_indexes[indexes] = sensors
        planner.declare_sensors(profiles)


class VirtualRound:
    """One round of the cluster's state machine, with one partition and no storage."""

    def __init__(
        self,
        planner: VirtualPartition,
        registry: SensorRegistry,
        index: int,
        control: Control,
        world: World,
        previous: "VirtualRound | None",
    ) -> None:
        scenario = world.scenario
        settings = control.settings
        self._events = world.events
        self._planner = planner
        self._registry = registry
        self._latencies = scenario.coordinator
        self._updates = DueQueue()
        self.opened_s = index * settings.period_s
        ended = replace(rounds.build_initial_round(settings, _NO_BLOB, _NO_BLOB, 0.0), round_id=index)
        self._trained_at_s: dict[int, float] = dict.fromkeys(control.models, -math.inf)
        if previous:
            ended = replace(
                ended, cohort=previous.entry.cohort, closed_at_s=previous.closed_s - previous.opened_s
            )
            self._trained_at_s = previous._trained_at_s | dict.fromkeys(
                previous.published_ids, previous.opened_s
            )
        states = (
            ModelState(
                model_id=model_id,
                version=0,
                blob=_NO_BLOB,
                settings=model.settings,
                trained_at_s=self._trained_at_s[model_id],
                parameter_count=model.specification.parameter_count if model_id else 0,
            )
            for model_id, model in control.models.items()
        )
        ended = ended.replace_models(*states)
        heads = [Head(forecast=planner.get_partition_forecast(self.opened_s))]
        view = View(revisions={}, round=ended, control=control, heads=heads)
        self.entry: RoundEntry = rounds.open_round(view, self.opened_s, 0.0)
        self.spec = replace(
            self.entry.build_spec(), link_count=compute_link_count(self._latencies.replica_count)
        )
        self._models = self.spec.list_models()
        self._close_by_s = self.entry.close_by_s
        self.closed_s: float = math.inf
        self.published_s: float | None = None
        self.has_ended = False
        self.is_accepted = np.zeros(len(registry.planner_indexes), dtype=np.bool_)  # By sensor.
        self.published_ids: list[int] = []
        self._update_models = np.zeros(len(registry.planner_indexes), np.int64)  # By sensor.
        self._accepted_counts = np.zeros(MAX_MODEL_COUNT, np.int64)
        self._check_at_s = math.inf
        planner.open_round(self.spec)

    def get_model_outcomes(self) -> dict[int, bool]:
        return {model.model_id: model.model_id in self.published_ids for model in self._models}

    def receive_updates(self, sensors: Indexes, models: Indexes, arrival_s: Floats) -> None:
        self._update_models[sensors] = models
        self._updates.push_events(sensors, arrival_s + self._latencies.commit_s)

    def get_next_time(self) -> float:
        if self.closed_s == math.inf:
            return min(self._updates.next_due_s, self._close_by_s, self._check_at_s)
        return math.inf if self.has_ended else self._find_end_time()

    def advance_time(self, now_s: float, is_period_over: bool) -> None:
        """Commit what has arrived by `now_s`, and close or end the round if that is due."""
        if self.closed_s == math.inf:
            self._commit_results(min(now_s, self._close_by_s))
        ended_s = self._find_end_time()
        if not self.has_ended and (ended_s <= now_s or is_period_over):
            self.has_ended = True
            self.published_ids = self._list_complete_models()
            if self.published_ids:
                self.published_s = min(ended_s, now_s)
            self._planner.end_round(self.published_s is not None, self.closed_s)

    def answer_reports(self, batch: ReportBatch, last_job_round_ids: Indexes, now_s: float) -> Repair:
        """Commit `batch`. `last_job_round_ids` is by sensor, and only sums the offers' charges."""
        planner, registry, reports = self._planner, self._registry, batch.reports
        committed_s = batch.arrival_s + self._latencies.commit_s
        new = batch.check_ins.filter_rows(registry.planner_indexes[batch.check_ins.sensors] < 0)
        if len(new.sensors):
            registry.declare_sensors(planner, new.sensors)
            # A profile takes a commit of its own.
            committed_s[reports.senders.searchsorted(new.gateways)] += self._latencies.commit_s
        reports.rows["sensor"] = registry.planner_indexes[batch.check_ins.sensors]
        reports.hand_overs["sensor"] = registry.planner_indexes[reports.hand_overs["sensor"]]
        reports = reports._replace(releases=registry.planner_indexes[reports.releases])
        is_open = now_s < self.closed_s
        lost_sensors = registry.planner_indexes[batch.lost_sensors if is_open else slice(0)]
        plan = planner.commit_reports(reports, now_s, lost_sensors=lost_sensors, is_open=is_open)
        offers = self._complete_offers(plan.offers, last_job_round_ids)
        plan.decisions["sensor"] = batch.check_ins.sensors
        for records in (plan.assignments, plan.offers):
            records["sensor"] = registry.world_indexes[records["sensor"]]
        return Repair(
            plan._replace(cancelled=registry.world_indexes[plan.cancelled]), offers, now_s, committed_s
        )

    def _complete_offers(self, rows: Records, last_job_round_ids: Indexes) -> Offers:
        ledger, sensors = self._planner.ledger, rows["sensor"].copy()
        reported_ids = last_job_round_ids[self._registry.world_indexes[sensors]]
        min_round_ids, round_ids, pending_j = ledger.get_earlier_charges(sensors)
        pending_j *= round_ids > reported_ids
        pending_j[min_round_ids > reported_ids] = np.inf
        min_energy_j = ledger.batteries.compute_last_resort_levels(sensors, ledger.sensors.idle_power_w)
        boot_counts = ledger.reports.boot_count[sensors]
        return Offers(rows, ledger.get_cost_scales(sensors), boot_counts, pending_j, min_energy_j)

    def _find_end_time(self) -> float:
        publish_s = self._latencies.publish_s
        return float(self._events.find_coordinator_time(self.closed_s, publish_s)) + publish_s

    def _list_complete_models(self) -> list[int]:
        return [
            model.model_id for model in self._models if self._accepted_counts[model.index] >= model.quorum
        ]

    def _commit_results(self, now_s: float) -> None:
        """Commit the updates until `now_s`, or until the first time at which the round is complete."""
        if self._updates.next_due_s <= now_s:
            sensors, committed_s = self._updates.pop_due(now_s)
            models = self._update_models[sensors]
            quorum_times_s = [now_s]
            for model in self._models:
                times_s = committed_s[models == model.index]
                if 0 < (missing_count := model.quorum - self._accepted_counts[model.index]) <= len(times_s):
                    quorum_times_s.append(float(np.sort(times_s)[missing_count - 1]))
            start_s = -math.inf
            for end_s in sorted(set(quorum_times_s)):
                self._record_updates(sensors[(start_s < committed_s) & (committed_s <= end_s)], end_s)
                if self._is_complete(end_s):
                    self.closed_s = end_s
                    return
                start_s = end_s
        if now_s >= self._close_by_s or (now_s >= self._check_at_s and self._is_complete(now_s)):
            self.closed_s = now_s

    def _record_updates(self, sensors: Indexes, now_s: float) -> None:
        models = self._update_models[sensors]
        self.is_accepted[sensors] = True
        self._accepted_counts += np.bincount(models, minlength=MAX_MODEL_COUNT)
        self._planner.record_updates(self._registry.planner_indexes[sensors], now_s, models)

    def _is_complete(self, now_s: float) -> bool:
        forecasts = []
        if 0 < len(self._list_complete_models()) < len(self._models):
            forecasts = self._planner.list_forecasts(now_s)
            self._check_at_s = now_s + FORECAST_INTERVAL_S
        counts = [self._accepted_counts.item(model.index) for model in self._models]
        return is_round_complete(self.spec.round_id, self._models, counts, forecasts)
