"""Jobs for sensors whose battery will not recover, once the round would be lost without them."""

import math

import numpy as np

from joulefed.planner.budget import Balances
from joulefed.planner.decisions import concatenate_decisions, keep_best_jobs
from joulefed.planner.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.policies.base import Selection
from joulefed.planner.repair import repair_jobs
from joulefed.planner.standby import schedule_polls
from joulefed.planner.tally import Tally
from joulefed.protocol.outcomes import DecisionReason, Mode


def add_last_resorts(
    tally: Tally, balances: Balances, selection: Selection, allows_offload: bool
) -> Selection:
    """Return `selection` with a job or a poll time for each last resort in `tally.batch`."""
    state, batch, now_s = tally.state, tally.batch, tally.batch.now_s
    is_withheld = batch.options.reasons == DecisionReason.LAST_RESORT.value
    if not len(rows := (is_withheld & (state.sensors.job_index[balances.sensors] < 0)).nonzero()[0]):
        return selection
    released = balances._replace(is_last_resort=np.zeros(len(is_withheld), bool))
    options = state.build_options(released, batch.liveness, now_s).select_rows(rows)
    if not allows_offload:
        options.offload_airtime_s[:] = np.inf
    job_count, elapsed_s = _count_missing_jobs(tally), state.get_elapsed_time(now_s)
    due_s = batch.arrivals.window_s if job_count > -len(tally.missing_sensors) else state.forecast_only_s
    wait_s = np.full(len(rows), abs(due_s - elapsed_s))
    selection.poll_at_s[rows] = schedule_polls(state, options, wait_s, np.inf, now_s)
    if job_count <= 0 or batch.expects_unknown_sensors:
        return selection
    peer_counts = [peer.tallied_counts for peer in tally.current_peers]
    if not tally.is_quorum_reachable(tally.lossless_count + len(tally.missing_sensors), peer_counts):
        return selection
    queues, offloads = state.get_queues(), selection.jobs["mode"] == Mode.OFFLOAD.value
    taken_counts = np.bincount(selection.jobs["gateway"][offloads], minlength=len(queues.free_slot_counts))
    queues = queues.copy()
    queues.free_slot_counts[:] -= taken_counts
    jobs, _ = repair_jobs(
        options, options.local_j < options.offload_j.min(axis=1), queues, now_s, state.limit_at_s
    )
    jobs = keep_best_jobs(jobs, jobs["estimated_j"] / (jobs["budget_j"] + 1e-9), job_count)
    jobs["reason"] = DecisionReason.LAST_RESORT.value
    return selection._replace(jobs=concatenate_decisions((selection.jobs, jobs)), queues=None)


def _count_missing_jobs(tally: Tally) -> int:
    """Return how many jobs the quorum lacks if every other sensor gets one."""
    state = tally.state
    if len(tally.current_peers) < len(tally.peers) and not tally.batch.has_window_ended:
        return 0
    job_count = tally.pending_count + state.fleet.count_possible_jobs(*tally.waiting[:2]).sum()
    job_count += np.count_nonzero(~state.ledger.find_last_resorts(tally.missing_sensors))
    peer_count = sum(peer.tallied_counts[0] - peer.accepted_count for peer in tally.current_peers)
    if tally.peers and not tally.batch.has_window_ended:
        peer_count = sum(peer.reachable_count - peer.accepted_count for peer in tally.current_peers)
    return math.ceil(float((tally.missing_update_count - peer_count) / DEFAULT_SUCCESS_RATE - job_count))
