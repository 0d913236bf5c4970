"""Learns each gateway's latency and backhaul rate from when its updates arrive."""

import numpy as np

from joulefed.planner.fleet import DEFAULT_LATENCY_S
from joulefed.planner.round_state import RoundState
from joulefed.planner.schedule import JobPhase, Schedule

LATENCY_GAIN = 0.5
DECAY = 0.1  # Per round without evidence, so that a gateway that was slow is tried again.
# Updates queue on the backhaul if their lateness grows by this fraction of the time between them.
MIN_QUEUEING_FRACTION = 0.25


def store_backhaul_estimates(state: RoundState, schedule: Schedule) -> None:
    table, jobs = state.fleet.gateways, state.jobs
    rows = ((jobs.status == JobPhase.ACCEPTED.value) & ~schedule.is_local).nonzero()[0]
    rows = rows[np.lexsort((jobs.ended_at_s[rows], schedule.gateways[rows]))]
    gateways, first, counts = np.unique(schedule.gateways[rows], return_index=True, return_counts=True)
    last = first + counts - 1
    ended_at_s = jobs.ended_at_s[rows]
    errors_s = ended_at_s - schedule.finish_at_s[rows]

    # A gateway's first update has queued behind no other, so its error is the error of the latency.
    steps_s = DECAY * (DEFAULT_LATENCY_S - table.latency_s)
    steps_s[gateways] = errors_s[first] * np.where(errors_s[first] < -DEFAULT_LATENCY_S, 1.0, LATENCY_GAIN)
    table.latency_s[:] = np.maximum(table.latency_s + steps_s, 0.0)

    span_s, growth_s = ended_at_s[last] - ended_at_s[first], errors_s[last] - errors_s[first]
    was_bound = table.observed_send_s[gateways] * table.send_s[gateways] > 0
    is_bound = growth_s > MIN_QUEUEING_FRACTION * np.where(was_bound, -span_s, span_s + DEFAULT_LATENCY_S)
    observed_s = (1 - DECAY) * table.observed_send_s
    has_span = counts > 1
    observed_s[gateways[has_span]] = (span_s * is_bound)[has_span] / (counts[has_span] - 1)
    # One slow round is not enough, and sending one update is part of the latency.
    table.send_s[:] = np.minimum(np.minimum(observed_s, table.observed_send_s), table.latency_s)
    table.observed_send_s[:] = observed_s
