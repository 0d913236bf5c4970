"""The choice of the next round's quorum, from each partition's forecast of what that round can reach."""

import math

import numpy as np

from joulefed.planner.estimates.arrivals import KNOWN_ROUND_COUNT
from joulefed.planner.estimates.history import DEFAULT_ATTENDANCE
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.ledger import Balances
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.tally import count_possible_jobs
from joulefed.planner.selection.target import MARGIN_SIGMA_COUNT
from joulefed.planner.types import Indexes

# While the forecast falls, a lowered quorum is less than it by this many times the fall, which spreads the
# remaining energy over more rounds.
DECLINE_ROUND_COUNT = 4.0


def forecast_next_round(state: RoundState) -> None:
    """Store the update count that the ledger shows, corrected by the error of that figure in this round.

    Every known sensor counts, so one silent round changes nothing.
    """
    statistics, spec, ledger = state.statistics, state.spec, state.ledger
    state.reset_availability()
    is_known = ledger.reports.seen_round_number > ledger.round_number - KNOWN_ROUND_COUNT
    sensors = (is_known & (ledger.reports.relay >= 0)).nonzero()[0]
    state.sensors.is_in_next_forecast[sensors] = True
    balances = ledger.get_balances(sensors, spec.opened_at_s + spec.settings.period_s)
    ledger_count = _count_jobs(state, balances)
    job_j = ledger.jobs.charge_j[sensors] * (ledger.jobs.phase[sensors] > JobPhase.OFFERED.value)
    budget_j = ledger.get_budgets(sensors, spec.opened_at_s) + np.minimum(
        job_j, ledger.reports.pending_j[sensors]
    )
    actual_count = _count_jobs(state, balances._replace(budget_j=budget_j))
    # A sensor that fell silent for lack of energy stays a part of the fleet of which a fraction has jobs.
    silent_j = ledger.get_budgets((~is_known).nonzero()[0], spec.opened_at_s)
    fleet_size = len(sensors) + int(np.count_nonzero(silent_j < 0))
    fraction = statistics.ledger_fraction
    error = 0.0 if fraction is None else actual_count - fraction * fleet_size
    job_count = min(ledger_count + error, max(ledger_count, actual_count))
    sustainable_count = job_count - DECLINE_ROUND_COUNT * max(actual_count - job_count, 0)
    sustainable_count = _estimate_updates(state, sustainable_count, MARGIN_SIGMA_COUNT)
    statistics.ledger_fraction = ledger_count / fleet_size if len(sensors) else None
    statistics.reachable_count = _estimate_updates(state, job_count, 0.0)
    statistics.sustainable_count, statistics.known_count = sustainable_count, len(sensors)


def add_returning_sensors(state: RoundState, sensors: Indexes, now_s: float) -> None:
    """Add those of `sensors`, which check in after the round's end, that the forecast left out as silent."""
    statistics, sensors = state.statistics, sensors[~state.sensors.is_in_next_forecast[sensors]]
    if statistics.reachable_count is not None and len(sensors):
        state.sensors.is_in_next_forecast[sensors] = True
        state.reset_availability()
        update_count = _estimate_updates(
            state, _count_jobs(state, state.ledger.get_balances(sensors, now_s)), 0.0
        )
        statistics.reachable_count += update_count
        statistics.sustainable_count += update_count
        statistics.known_count += len(sensors)


def _estimate_updates(state: RoundState, job_count: float, sigma_count: float) -> float:
    rate = min(state.statistics.offload_success_rate, state.statistics.local_success_rate)
    update_count = max(job_count, 0) * rate
    return max(update_count - sigma_count * math.sqrt(update_count * max(1 - rate, 0)), 0.0)


def _count_jobs(state: RoundState, balances: Balances) -> float:
    """Count the jobs that the sensors of `balances` could get in an empty round."""
    attendance = np.full(len(balances.sensors), state.statistics.attendance_rate / DEFAULT_ATTENDANCE)
    return float(count_possible_jobs(state, Options(state, balances, state.opened_at_s), attendance).sum())
