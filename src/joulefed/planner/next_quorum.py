"""The choice of the next round's quorum, from each partition's forecast of what that round can reach."""

import math

import numpy as np

from joulefed.planner.estimates.arrivals import KNOWN_ROUND_COUNT
from joulefed.planner.estimates.history import DEFAULT_ATTENDANCE
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.ledger import Balances
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.models import MARGIN_SIGMA_COUNT
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.schedule import Schedule
from joulefed.planner.types import Indexes

# While the forecast falls, a lowered quorum is less than it by this many times the fall, which spreads the
# remaining energy over more rounds.
DECLINE_ROUND_COUNT = 4.0
MIN_SUSTAINABLE_FRACTION = 0.5  # But the quorum keeps this fraction of the forecast.


def forecast_next_round(state: RoundState) -> None:
    """Store the update count that the ledger shows, corrected by the error of that figure in this round.

    Every known sensor counts, and a silent farm counts as before, so one silent round changes nothing.
    """
    statistics, spec, ledger = state.statistics, state.spec, state.ledger
    reports, farms = ledger.reports, ledger.sensors.farm
    state.reset_availability()
    is_farm_heard = np.isin(farms, farms[reports.seen_round_number == ledger.round_number])
    is_known = reports.seen_round_number > ledger.round_number - KNOWN_ROUND_COUNT
    # The round may have closed before the other sensors of a farm that was heard had woken.
    is_known |= state.arrivals.table.is_known & is_farm_heard
    sensors = (is_known & (reports.relay >= 0)).nonzero()[0]
    state.sensors.is_in_next_forecast[sensors] = True
    balances = ledger.get_balances(sensors, spec.opened_at_s + spec.settings.period_s)
    ledger_count, _ = _count_jobs(state, balances)
    job_j = ledger.jobs.charge_j[sensors] * (ledger.jobs.phase[sensors] > JobPhase.OFFERED.value)
    budget_j = ledger.get_budgets(sensors, spec.opened_at_s) + np.minimum(job_j, reports.pending_j[sensors])
    budget_j = np.where(is_farm_heard[sensors], budget_j, reports.energy_j[sensors])
    actual_count, attendance = _count_jobs(state, balances._replace(budget_j=budget_j))
    # A sensor that fell silent for lack of energy stays a part of the fleet of which a fraction has jobs.
    silent_j = ledger.get_budgets((~is_known).nonzero()[0], spec.opened_at_s)
    fleet_size = len(sensors) + int(np.count_nonzero(silent_j < 0))
    fraction, previous_error = statistics.ledger_fraction, statistics.ledger_error
    statistics.ledger_error = 0.0 if fraction is None else actual_count - fraction * fleet_size
    # The ledger already shows this round's shortfall, so one counts again only if it has recurred.
    error = max(statistics.ledger_error, min(previous_error, 0.0))
    job_count = min(ledger_count + error, max(ledger_count, actual_count))
    sustainable_count = job_count - DECLINE_ROUND_COUNT * max(actual_count - job_count, 0)
    # The jobs that the decline leaves out can replace lost ones, so the margin is not subtracted on top.
    update_count = _estimate_updates(state, attendance * job_count, 0.0)
    safe_count = _estimate_updates(state, attendance * job_count, MARGIN_SIGMA_COUNT)
    sustainable_count = max(
        _estimate_updates(state, attendance * sustainable_count, MARGIN_SIGMA_COUNT),
        min(MIN_SUSTAINABLE_FRACTION * update_count, safe_count),
    )
    statistics.ledger_fraction = ledger_count / fleet_size if len(sensors) else None
    # Whatever the estimated rates are, a fleet that is as able as before can repeat this round's updates.
    repeatable_count = ledger.accepted_count * min(job_count / max(actual_count, 1), 1.0)
    statistics.reachable_count = max(update_count, min(repeatable_count, job_count))
    statistics.sustainable_count, statistics.known_count = sustainable_count, len(sensors)


def add_returning_sensors(state: RoundState, sensors: Indexes, now_s: float) -> None:
    """Add those of `sensors`, which check in after the round's end, that the forecast left out as silent."""
    statistics, sensors = state.statistics, sensors[~state.sensors.is_in_next_forecast[sensors]]
    if statistics.reachable_count is not None and len(sensors):
        state.sensors.is_in_next_forecast[sensors] = True
        state.reset_availability()
        job_count, attendance = _count_jobs(state, state.ledger.get_balances(sensors, now_s))
        update_count = _estimate_updates(state, attendance * job_count, 0.0)
        statistics.reachable_count += update_count
        statistics.sustainable_count += update_count
        statistics.known_count += len(sensors)


def _estimate_updates(state: RoundState, job_count: float, sigma_count: float) -> float:
    rate = min(state.statistics.offload_success_rate, state.statistics.local_success_rate)
    update_count = max(job_count, 0) * rate
    return max(update_count - sigma_count * math.sqrt(update_count * max(1 - rate, 0)), 0.0)


def _count_jobs(state: RoundState, balances: Balances) -> tuple[float, float]:
    """Return the jobs that the sensors could get in an empty round, and the fraction that absences leave."""
    state.ledger.merge_mqtt_reports(balances)
    options = Options(state, balances, state.opened_at_s)
    queues = Queues(state.ledger.gateways, state.job_cpu_s, state.history.gateways.latency_s)
    job_counts = Schedule(state, queues, options, options.is_feasible, state.opened_at_s).job_counts
    sensor_counts = np.bincount(options.farms, options.is_feasible, len(job_counts))
    attendance = state.statistics.attendance_rate / DEFAULT_ATTENDANCE
    job_count = float(job_counts.sum())
    return job_count, float(
        np.minimum(job_counts, attendance * sensor_counts).sum()
    ) / job_count if job_count else 1.0
