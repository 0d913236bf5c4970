"""What the owner last computed over the whole partition, and when that is too old to decide by."""

import math
from collections.abc import Sequence

import numpy as np

from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.tally import Tally
from joulefed.planner.selection.terms import Terms
from joulefed.planner.types import PartitionForecast

# A snapshot serves for this fraction of the elapsed time, or of the time until the target if that is less,
# and until this fraction of the sensors has been reported.
REFRESH_FRACTION, MAX_REPORTED_FRACTION = 0.5, 1 / 12
MIN_DEFERRING_FRACTION = 0.8  # While so many gateways defer their check-ins, the others show too little.
# Once the floor applies, it serves this long per sensor, so a small partition always counts anew.
TALLY_INTERVAL_S = 1e-4
# A snapshot costs about 1e-6 s per candidate. Until many reports have arrived, it serves this long for each.
MIN_LIFETIME_S = 3e-5
MIN_BURST_FRACTION = 0.1  # Of the gateways. Fewer reports at their due time are only the start of a burst.


class Snapshot(Tally):
    """A tally, a forecast if the policy has one, and the jobs that plans have added since."""

    def __init__(self, state: RoundState, peers: Sequence[PartitionForecast], now_s: float) -> None:
        super().__init__(state, peers, now_s)
        self.forecast: Forecast | None = None
        self.terms: Terms | None = None
        self.queues = self.progress.queues.copy(state.slot_counts)
        self.added_job_count = self.reported_count = 0
        self.added_update_count = self.added_last_resort_count = 0.0
        self._conditions = self._get_conditions()
        self._evidence = self._get_evidence(now_s)

    def add_forecast(self, previous: Terms | None) -> None:
        forecast = Forecast(self, previous.forecast.target if previous else None)
        self.forecast, self.terms = forecast, Terms(forecast, previous.report_at_s if previous else 0.0)

    def is_current(self, now_s: float) -> bool:
        state, sensor_count = self.state, self.state.sensors.row_count
        elapsed_s, lifetime_s = state.get_elapsed_time(self.now_s), state.compute_min_interval(self.now_s)
        end_at_s = self.forecast.target.end_at_s if self.forecast else -np.inf
        if state.contacts.get_evidence_time(self.now_s) == self.now_s:
            lifetime_s = max(lifetime_s, REFRESH_FRACTION * min(end_at_s - self.now_s, elapsed_s))
        max_count = MAX_REPORTED_FRACTION * max(sensor_count, len(self.candidates.ready_at_s))
        is_deferring = state.contacts.get_deferring_fraction() > MIN_DEFERRING_FRACTION
        if is_deferring and now_s < end_at_s and self.reported_count < max_count / 4:
            lifetime_s = np.inf
        if not self.forecast or state.get_elapsed_time(now_s) > state.floor_start_s:
            lifetime_s = min(lifetime_s, TALLY_INTERVAL_S * sensor_count)
        age_s = abs(state.get_elapsed_time(now_s) - elapsed_s)
        min_lifetime_s = MIN_LIFETIME_S * len(self.candidates.ready_at_s)
        is_costly = min_lifetime_s > state.step_s and self.reported_count < max_count / 4
        is_fresh = age_s <= lifetime_s and self._evidence == self._get_evidence(now_s)
        return (
            (is_fresh or (is_costly and age_s < min_lifetime_s))
            and not self._are_terms_due(now_s, is_costly)
            and self.reported_count <= max_count
            and self._conditions == self._get_conditions()
        )

    def _are_terms_due(self, now_s: float, is_costly: bool) -> bool:
        """Return whether a reply needs the next time to report. A few gateways can report twice instead."""
        contacts, margin_s = self.state.contacts, self.state.step_s / 2
        if self.terms is None or now_s < self.terms.report_at_s - margin_s:
            return False
        if not is_costly or now_s >= self.terms.report_at_s + margin_s:
            return True
        has_reported = contacts.table.reported_at_s >= self.terms.report_at_s - margin_s
        return contacts.compute_active_fraction(has_reported) >= MIN_BURST_FRACTION

    def awaits_reports(self, now_s: float) -> bool:
        """Return whether gateways defer their check-ins, so that a new snapshot would show little more."""
        state, report_at_s = self.state, self.terms.report_at_s if self.terms else np.inf
        return now_s < report_at_s + state.step_s < state.opened_at_s + state.floor_start_s

    def count_expected_messages(self, since_s: float, now_s: float) -> float:
        """Return how many results, reports and relayed check-ins should have come between the two times."""
        state, progress, table = self.state, self.progress, self.state.contacts.table
        if now_s - since_s < 1.0:
            return 0.0
        due_at_s = table.report_by_s + 2 + state.history.gateways.latency_s
        due_at_s = np.append(progress.overdue_at_s[progress.is_running], due_at_s)
        count = np.count_nonzero((since_s < due_at_s) & (due_at_s < now_s))
        count += self.added_job_count * (now_s - since_s > 6)
        rate = state.arrivals.arrived_count / max(state.get_elapsed_time(since_s), 1.0)
        rate *= (1 - state.contacts.get_deferring_fraction()) * (not self.has_window_ended)
        return float(count + rate * min(now_s - since_s, 3.0) / 4)

    def build_partition_forecast(self, now_s: float) -> PartitionForecast:
        state, ledger, target = self.state, self.state.ledger, self.forecast and self.forecast.target
        lossless_count, min_count = (self.forecast or self).lossless_count, 0
        if target and (self.expects_unknown_sensors or not (target.encoded_curve or self.has_window_ended)):
            min_count = math.ceil(state.quorum)
        tallied_count = self.lossless_count + self.missing_count
        new_count = self.added_job_count - (ledger.accepted_count - self.accepted_count)
        return PartitionForecast(
            round_id=ledger.round_id,
            accepted_count=ledger.accepted_count,
            reachable_count=max(self.estimate_updates(lossless_count), min_count),
            created_at_s=now_s,
            arrived_count=state.arrivals.arrived_count,
            lossless_count=max(lossless_count, min_count),
            variance=target.variance if target else 0.0,
            supply_curve=target.encoded_curve if target else b"",
            sensor_count=state.sensors.row_count,
            farm_count=ledger.farm_count,
            committed_count=target.committed_count + self.added_update_count if target else 0.0,
            pending_count=max(self.pending_count + new_count, 0.0),
            capped_update_count=self.capped_update_count,
            raised_update_counts=self.raised_update_counts,
            tallied_counts=(self.estimate_updates(tallied_count), tallied_count),
            healthy_update_count=self.healthy_update_count,
            last_resort_count=self.last_resort_count,
            wake_window_s=state.arrivals.window_s,
            models=self.demand.build_forecasts() if self.demand else (),
        )

    def _get_evidence(self, now_s: float) -> tuple[object, ...]:
        """Return values whose change allows a better forecast, such as the magnitude of the check-ins."""
        state = self.state
        return (
            state.arrivals.has_window_ended(state.get_heard_time(now_s)),
            (state.arrivals.arrived_count.bit_length() + 2) // 3,
            self.has_unknown_peers(now_s),
            [peer.round_id == state.spec.round_id and 1 + bool(peer.supply_curve) for peer in self.peers],
        )

    def _get_conditions(self) -> tuple[object, ...]:
        """Return values whose change invalidates a snapshot."""
        state, table = self.state, self.state.ledger.gateways
        return (
            state.contacts.restart_end_at_s,
            state.ledger.farms.gateways.shape,
            np.concatenate((table.capacity, table.core_count, table.job_cpu_s, table.is_disabled)).tobytes(),
            state.ledger.get_model_bits().tobytes(),
            self.demand and self.demand.count_complete_models(self.peers),
        )
