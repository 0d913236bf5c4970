"""What the owner last computed over the whole partition, and when that is too old to decide by."""

from collections.abc import Callable, Sequence
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from joulefed.planner.estimates.progress import estimate_progress
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.candidates import gather_candidates, measure_availability
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.ranking import compute_tolerance
from joulefed.planner.selection.tally import Tally
from joulefed.planner.selection.target import has_unknown_peers
from joulefed.planner.selection.terms import TermsBuilder
from joulefed.planner.types import Floats, PartitionForecast

# A snapshot serves for this fraction of the elapsed time, or of the time until the target if that is less,
# and until this fraction of the sensors has been reported.
REFRESH_FRACTION, MAX_REPORTED_FRACTION = 0.5, 1 / 12
# Once the floor applies, it serves this long per sensor, so a small partition always counts anew.
TALLY_INTERVAL_S = 1e-4
# Reports start at the first of these intervals, which grows with the elapsed time. It is then the second
# times the time until the target, and at least the third times the whole round.
FIRST_REPORT_S, REPORT_FRACTION, MIN_REPORT_FRACTION = 4.5, 0.4, 0.12
REPORT_GROWTH = 3.0
# Gateways hold updates for this part of the expected round, if a reply could not shorten the hold in time.
HOLD_FRACTION = 0.8
HOLD_MARGIN_S = 0.5


class Snapshot:
    def __init__(
        self,
        state: RoundState,
        peers: Sequence[PartitionForecast],
        allows_offload: bool,
        peer_wait_s: float,
        now_s: float,
    ) -> None:
        self._state, arrivals = state, state.arrivals.table
        state.predictor.measure_changes()
        self.progress = estimate_progress(state, now_s)
        self.availability = measure_availability(state, self.progress.is_live, allows_offload, now_s)
        self.candidates = gather_candidates(
            state, arrivals.is_known | (arrivals.wake_s < np.inf), self.availability, now_s
        )
        self.tally = Tally(
            state, self.progress, self.availability, self.candidates, peers, peer_wait_s, now_s
        )
        self.forecast: Forecast | None = None
        self.queues = self.progress.queues.copy()  # These three include the jobs since the snapshot.
        self.added_job_count = 0
        self.added_update_count = self.added_last_resort_count = 0.0
        self.reported_count = 0
        self.next_report_at_s = np.inf
        self._lifetime_s = state.compute_min_interval(now_s)
        self._conditions = self._get_conditions(now_s)

    def add_forecast(
        self, previous: "Snapshot | None", on_error: Callable[[Exception], object] | None
    ) -> None:
        """If the forecast raises, the floor fills the quorum without it."""
        state, now_s = self._state, max(self.tally.now_s, self._state.spec.opened_at_s)
        old = previous.forecast if previous else None
        previous_end_at_s = old.target.end_at_s if old else None
        try:
            forecast = Forecast(
                self.tally, self.progress, self.availability, self.candidates, previous_end_at_s
            )
        except Exception as error:
            if on_error is None:
                raise
            on_error(error)
            return
        finally:
            del self.candidates
        self.forecast, end_at_s, elapsed_s = forecast, forecast.target.end_at_s, state.get_elapsed_time(now_s)
        delay_s, window_s = state.get_elapsed_time(end_at_s), state.arrivals.window_s
        interval_s = max(REPORT_FRACTION * (end_at_s - now_s), MIN_REPORT_FRACTION * delay_s)
        interval_s = min(interval_s, FIRST_REPORT_S + REPORT_GROWTH * elapsed_s)
        if now_s + interval_s > end_at_s - forecast.ranking.offload_tail_s.min():  # No job could follow.
            interval_s = max(interval_s, end_at_s + state.step_s - now_s)
        lifetime_s = REFRESH_FRACTION * min(end_at_s - now_s, elapsed_s)
        if elapsed_s < window_s and not forecast.is_reachable:
            lifetime_s = min(lifetime_s, window_s - elapsed_s)
        if elapsed_s < window_s:  # Once it ends, the offers of absent sensors can go to others.
            interval_s = min(
                interval_s, window_s + state.step_s / 2 - elapsed_s, max(window_s / 2, state.step_s)
            )
        old = old or forecast
        has_moved = abs(end_at_s - old.target.end_at_s) > 2 * compute_tolerance(delay_s)
        if forecast.is_reachable != old.is_reachable or (has_moved and forecast.is_reachable):
            interval_s = min(interval_s, 2 * state.compute_min_interval(now_s))  # It may not have settled.
        if state.contacts.get_evidence_time(self.tally.now_s) == self.tally.now_s:
            self._lifetime_s = max(self._lifetime_s, lifetime_s)
        self.next_report_at_s = float(state.round_to_steps(np.array(now_s + max(interval_s, state.step_s))))
        # The replies to one burst of reports must all name the same time.
        if previous and previous.next_report_at_s > now_s + state.step_s / 2:
            is_close = self.next_report_at_s - now_s > (previous.next_report_at_s - now_s) / 2
            self.next_report_at_s = previous.next_report_at_s if is_close else self.next_report_at_s

    @cached_property
    def terms_builder(self) -> TermsBuilder | None:
        if self.forecast is None:
            return None
        return TermsBuilder(self.forecast, self.next_report_at_s, self.compute_holds(can_shorten=True))

    def is_current(self, peers: Sequence[PartitionForecast], now_s: float) -> bool:
        state, self.tally.peers = self._state, peers
        age_s = abs(state.get_elapsed_time(now_s) - state.get_elapsed_time(self.tally.now_s))
        sensor_count = max(state.sensors.row_count, len(self.forecast.pool.gateways) if self.forecast else 0)
        has_floor = self.forecast is None or state.get_elapsed_time(now_s) > state.floor_start_s
        return (
            age_s < self._lifetime_s
            and now_s < self.next_report_at_s - state.step_s / 2
            and not (has_floor and age_s > TALLY_INTERVAL_S * state.sensors.row_count)
            and self.reported_count <= MAX_REPORTED_FRACTION * sensor_count
            and self._conditions == self._get_conditions(now_s)
        )

    def awaits_reports(self, now_s: float) -> bool:
        """Return whether gateways defer their check-ins, so that a new snapshot would show little more."""
        state = self._state
        return now_s < self.next_report_at_s + state.step_s < state.spec.opened_at_s + state.floor_start_s

    def count_expected_messages(self, since_s: float, now_s: float) -> float:
        """Return how many results, reports and relayed check-ins should have come between the two times."""
        state, progress, table = self._state, self.progress, self._state.contacts.table
        if now_s - since_s < 1.0:
            return 0.0
        overdue_at_s = progress.overdue_at_s[progress.phases == JobPhase.RUNNING.value]
        latency_s = progress.queues.latency_s  # It lacks the gateways that were declared since.
        times_s = np.concatenate((overdue_at_s, table.report_by_s[: len(latency_s)] + 2 + latency_s))
        count = float(
            np.count_nonzero((since_s < times_s) & (times_s < now_s))
            + self.added_job_count * (now_s - since_s > 6)
        )
        if not self.tally.has_window_ended:
            rate = state.arrivals.arrived_count / max(state.get_elapsed_time(since_s), 1.0)
            count += rate * min(now_s - since_s, 3.0) * np.mean(table.report_at_s <= table.reported_at_s) / 4
        return count

    def compute_holds(self, can_shorten: bool) -> Floats:
        """Return until when each gateway may hold updates without delaying the quorum."""
        state, opened_at_s, latency_s = self._state, self._state.spec.opened_at_s, self.queues.latency_s
        if self.forecast is None:
            return np.zeros(len(latency_s))
        delay_s = state.get_elapsed_time(self.forecast.target.earliest_quorum_at_s)
        previous_s = state.statistics.close_delay_s
        if can_shorten and previous_s and not self.progress.is_local.any():
            delay_s = min(delay_s, 1.1 * previous_s) - HOLD_MARGIN_S
        else:  # Only an update shows whether a local job has succeeded.
            delay_s = HOLD_FRACTION * min(delay_s, previous_s or HOLD_FRACTION * delay_s)
        # A sum of updates takes longer to send than one.
        return opened_at_s + min(delay_s, state.floor_start_s) - 2 * latency_s

    def build_partition_forecast(self, now_s: float) -> PartitionForecast:
        state, tally, forecast = self._state, self.tally, self.forecast
        accepted_count = state.ledger.accepted_count
        result = replace(
            tally.build_partition_forecast(),
            created_at_s=now_s,
            accepted_count=accepted_count,
            arrived_count=state.arrivals.arrived_count,
            pending_count=max(
                tally.pending_count + self.added_job_count - accepted_count + tally.accepted_count, 0.0
            ),
        )
        if forecast is None:
            return result
        is_known = not tally.expects_unknown_sensors and (forecast.encoded_curve or tally.has_window_ended)
        min_count = 0 if is_known else state.spec.quorum
        return replace(
            result,
            reachable_count=max(tally.estimate_reachable_count(forecast.lossless_count), min_count),
            lossless_count=max(forecast.lossless_count, min_count),
            committed_count=forecast.committed_count + self.added_update_count,
            variance=forecast.variance,
            supply_curve=forecast.encoded_curve,
        )

    def _get_conditions(self, now_s: float) -> tuple[object, ...]:
        """Return values whose change outdates a snapshot, such as the magnitude of the check-in count."""
        state, table = self._state, self._state.ledger.gateways
        return (
            state.arrivals.has_window_ended(state.get_elapsed_time(state.contacts.get_heard_time(now_s))),
            (state.arrivals.arrived_count.bit_length() + 2) // 3,
            has_unknown_peers(self.tally, now_s),
            [bool(peer.supply_curve) for peer in self.tally.current_peers],
            len(self.tally.peers),
            state.ledger.farms.gateways.shape,
            *(
                column.tobytes()
                for column in (table.capacity, table.core_count, table.job_cpu_s, table.is_disabled)
            ),
        )
