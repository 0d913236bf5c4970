"""The sensors that may still get a job: those that wait, and a prediction of those still to check in."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import MIN_INTERVAL_S, TIE_BREAK_FRACTION, RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.options import Availability, Options, build_options
from joulefed.planner.types import Floats, Indexes, Mask, PartitionForecast
from joulefed.protocol.outcomes import Mode

# A fleet without history has this multiple of the quorum, or of the sensors seen so far if that is more. Too
# high an estimate is corrected by polls, whereas too low an estimate fills the channels with slow uploads.
FLEET_PER_QUORUM = 4.0
FLEET_PER_ARRIVAL = 1.3
MAX_SAMPLES_PER_ARRIVAL = 200
GATEWAY_PRIOR_COUNT = (
    2.0  # The weight, in check-ins, of the guess that all gateways have equally many sensors.
)


class Candidates(NamedTuple):
    """One row per sensor without a job, beginning with those that have checked in."""

    options: Options
    arrived_count: int


def measure_availability(
    state: RoundState, is_live: Mask, allows_offload: bool, now_s: float
) -> Availability:
    table, jobs = state.ledger.gateways, state.ledger.jobs
    is_offered = (jobs.phase == JobPhase.OFFERED.value) & (jobs.mode == Mode.OFFLOAD.value)
    offer_counts = np.bincount(jobs.gateway[is_offered.nonzero()], minlength=table.row_count)
    slot_counts = np.maximum(table.capacity - table.job_count + offer_counts, 0) * allows_offload
    return build_availability(state, is_live, slot_counts, now_s)


def build_availability(state: RoundState, is_live: Mask, slot_counts: Indexes, now_s: float) -> Availability:
    """A farm whose gateways are all down has one back by the time that its sensors are heard."""
    farms = state.ledger.gateways.farm + 1
    is_live = is_live | (np.bincount(farms, is_live)[farms] == 0)
    return Availability(is_live, slot_counts, state.limit_at_s - max(now_s, state.spec.opened_at_s))


def gather_candidates(
    state: RoundState, sensors: Mask, availability: Availability, now_s: float
) -> Candidates:
    """Return the candidates among `sensors`. A missing one has its predicted link and budget."""
    ledger, has_arrived = state.ledger, state.arrivals.table.wake_s < np.inf
    sensors = sensors & (ledger.jobs.phase <= JobPhase.OFFERED.value) & (ledger.reports.relay >= 0)
    arrived, missing = (sensors & has_arrived).nonzero()[0], (sensors & ~has_arrived).nonzero()[0]
    balances = ledger.get_balances(np.concatenate((arrived, missing)), now_s)
    state.predictor.predict_balances(balances, len(arrived), now_s)
    options = build_options(state, balances, availability)
    return Candidates(options, len(arrived))


def predict_polls(state: RoundState, sensors: Indexes, heard_at_s: Floats, now_s: float) -> Floats:
    """Return the next request at which each of the arrived `sensors` could be given a job."""
    reports = state.ledger.reports
    poll_at_s, second_at_s = reports.poll_at_s[sensors], state.sensors.second_poll_at_s[sensors]
    # An offer that the gateway holds may have been handed over since its last report.
    has_offer = state.ledger.jobs.phase[sensors] == JobPhase.OFFERED.value
    earliest_at_s = np.where(has_offer, heard_at_s[reports.relay[sensors]], now_s)
    poll_at_s = np.where(poll_at_s < earliest_at_s, np.maximum(second_at_s, poll_at_s), poll_at_s)
    # A poll that is overdue is expected to stay away as long again.
    return earliest_at_s + np.abs(poll_at_s - earliest_at_s)


def sample_unknown_sensors(
    state: RoundState,
    progress: Progress,
    availability: Availability,
    peers: Sequence[PartitionForecast],
    now_s: float,
) -> tuple[Options, Floats] | None:
    """Return copies of check-ins, and their times, for the sensors to come that have no report."""
    ledger, arrivals, elapsed_s = state.ledger, state.arrivals, state.get_elapsed_time(now_s)
    heard_s = state.get_elapsed_time(state.contacts.get_heard_time(now_s))
    if not arrivals.arrived_count or arrivals.has_window_ended(heard_s):
        return None
    count = int(np.count_nonzero(arrivals.table.is_known & (ledger.reports.relay < 0)))
    remaining_s = elapsed_s * count / arrivals.arrived_count
    if arrivals.expects_unknown_sensors(heard_s):
        ratio = _estimate_unknown_ratio(state, peers, heard_s)
        count, remaining_s = count + round(ratio * arrivals.unknown_count), ratio * elapsed_s
    if not count:
        return None
    random, arrived = np.random.default_rng(abs(state.salt)), (arrivals.table.wake_s < np.inf).nonzero()[0]
    sensors = np.sort(random.choice(arrived, count))
    options = build_options(state, ledger.get_balances(sensors, now_s), availability)
    # A few check-ins say little about where the other sensors are.
    if len(gateways := (progress.is_live & (ledger.gateways.farm >= 0)).nonzero()[0]):
        prior_count = GATEWAY_PRIOR_COUNT * len(gateways)
        rows = (random.random(len(sensors)) < prior_count / (prior_count + len(arrived))).nonzero()[0]
        options.gateways[rows] = random.choice(gateways, (len(rows), 1))
    options.priority_scales[:] *= 1 + TIE_BREAK_FRACTION * random.random(len(sensors))
    return options, now_s + remaining_s * random.random(len(sensors))


def _estimate_unknown_ratio(state: RoundState, peers: Sequence[PartitionForecast], heard_s: float) -> float:
    """Return the sensors to come per sensor seen, for a fleet whose size is not known yet."""
    arrivals, sample_s = state.arrivals, heard_s - state.arrivals.first_arrival_s
    if arrivals.unknown_count < (known_count := arrivals.known_count - arrivals.missing_count):
        return arrivals.missing_count / known_count
    is_measured = sample_s > MIN_INTERVAL_S
    counts = [peer.arrived_count if peer.round_id == state.spec.round_id else 0 for peer in peers]
    total_count = arrivals.arrived_count + sum(
        count if count or is_measured else arrivals.arrived_count for count in counts
    )
    growth = max(FLEET_PER_QUORUM * state.spec.quorum / total_count, FLEET_PER_ARRIVAL)
    if is_measured and sample_s < arrivals.window_s:
        growth = min(growth, arrivals.window_s / sample_s)
    return min(growth - 1, MAX_SAMPLES_PER_ARRIVAL)
