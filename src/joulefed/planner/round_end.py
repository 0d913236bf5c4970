"""What a partition learns from a round that has ended."""

import numpy as np

from joulefed.planner.arrivals import HISTORY_ROUND_COUNT
from joulefed.planner.forecast.next_round import store_next_round_forecast
from joulefed.planner.forecast.progress import estimate_progress, store_latencies, store_success_rates
from joulefed.planner.history import CYCLE_ROUND_COUNT, DEFAULT_SUCCESS_RATE
from joulefed.planner.ledger.energy import Measurements
from joulefed.planner.liveness import cancel_expectations
from joulefed.planner.round_state import RoundState
from joulefed.planner.schedule import JobPhase
from joulefed.planner.tally import Tally
from joulefed.protocol.outcomes import DecisionReason

# A quorum that past losses put out of reach is tried once in this many rounds, in case they have ended.
PROBE_ROUND_COUNT = 16
# Several, because the first estimate of an income is a fraction of the real one.
HORIZON_CYCLE_COUNT = 4


def learn_from_round(tally: Tally, is_published: bool, allows_offload: bool) -> None:
    state, statistics, settings = tally.state, tally.state.statistics, tally.state.spec.settings
    history, jobs = state.history, state.jobs
    _learn_energy(state)
    is_probe_due = not jobs.row_count and statistics.round_number % PROBE_ROUND_COUNT == 0
    statistics.success_rate = 1.0 if is_probe_due else tally.success_rate
    # Energy is short once more sensors lack it than the round left to spare.
    is_low = state.sensors.has_arrived & (history.reason == DecisionReason.LOW_ENERGY.value)
    spare_count = is_published * (len(tally.waiting.sensors) + len(tally.missing_sensors))
    if np.count_nonzero(is_low) > spare_count or _is_fleet_running_out(state):
        statistics.scarce_round_number = statistics.round_number
    if is_published:
        statistics.close_delay_s = float(state.get_elapsed_time(tally.batch.now_s))
        is_applied = jobs.status == JobPhase.ACCEPTED.value
        served = jobs.decisions["sensor"][is_applied]
        history.served_round_number[served] = statistics.round_number
        history.served_observation_tag[served] = jobs.observation_tag[is_applied]
    for reason in (DecisionReason.STANDBY, DecisionReason.AWAITING_PLAN):
        history.reason[history.reason == reason.value] = DecisionReason.NOT_NEEDED.value

    statistics.reachable_count, statistics.sustainable_count = None, 0.0
    cancel_expectations(state.fleet.gateways, tally.batch.evidence_at_s)
    with state.forecast_errors:
        progress = estimate_progress(tally)
        store_success_rates(tally, progress)
        if not is_published:  # A rate that failed must not give every sensor a job in the next round.
            statistics.offload_success_rate = statistics.local_success_rate = DEFAULT_SUCCESS_RATE
        store_latencies(tally)
        if settings.lowest_quorum < settings.quorum:
            store_next_round_forecast(state, allows_offload)


def _is_fleet_running_out(state: RoundState) -> bool:
    """Return whether most stores with a known income would be empty within a few cycles."""
    energy, cycle_s = state.ledger.energy, CYCLE_ROUND_COUNT * state.spec.settings.period_s
    sensors = (state.sensors.has_arrived & (energy.income_w != 0)).nonzero()[0]
    remaining_j = (
        energy.energy_j[sensors] + np.float64(HORIZON_CYCLE_COUNT * cycle_s) * energy.income_w[sensors]
    )
    return bool(2 * np.count_nonzero(remaining_j < 0) > len(sensors))


def _learn_energy(state: RoundState) -> None:
    reports, sensors, jobs = state.ledger.reports, state.fleet.sensors, state.jobs.decisions
    assigned_j = np.zeros(sensors.row_count)
    assigned_j[jobs["sensor"]] = jobs["estimated_j"]
    measurements = Measurements(
        reports.energy_j,
        reports.measured_at_s,
        reports.boot_count,
        reports.pending_j,
        assigned_j,
        sensors.storage_j,
        sensors.idle_power_w,
    )
    rates = state.ledger.energy.learn_round(
        measurements, state.spec.opened_at_s, state.spec.settings.period_s
    )
    if rates is not None:
        state.statistics.drain_rates = [*state.statistics.drain_rates, rates.tolist()][-HISTORY_ROUND_COUNT:]
