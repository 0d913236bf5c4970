"""The plain rule that fills the quorum, whatever the forecast says or raises."""

import copy

import numpy as np

from joulefed.planner.decisions import NO_JOBS, concatenate_decisions
from joulefed.planner.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.options import Options
from joulefed.planner.queues import Queues
from joulefed.planner.repair import repair_jobs
from joulefed.planner.round_state import FORECAST_FRACTION
from joulefed.planner.stalls import RECOVERY_S
from joulefed.planner.standby import compute_horizons
from joulefed.planner.tally import PEER_TIMEOUT_S, Tally
from joulefed.planner.types import Floats, Mask, Records


def compute_urgencies(tally: Tally, options: Options) -> Floats:
    """Return the fraction of the quorum that jobs must cover before each sensor may be left without one.

    It is 0 after a third of the time that the sensor has to start a job, and 1 after two thirds.
    """
    state, window_s = tally.state, tally.batch.arrivals.window_s
    # A slow sensor gets no job merely because the faster ones have not woken yet.
    min_horizon_s = min(window_s / FORECAST_FRACTION, state.spec.settings.close_after_s) + 1e-9
    horizons_s = np.maximum(compute_horizons(state, options), min_horizon_s)
    return np.minimum(state.get_elapsed_time(tally.batch.now_s) / FORECAST_FRACTION / horizons_s - 1, 1.0)


def compute_coverage(tally: Tally) -> float:
    """Return the fraction of the quorum that the updates and running jobs of all partitions cover."""
    state, now_s = tally.state, tally.batch.now_s
    pending_count = tally.pending_count + sum(
        peer.pending_count for peer in tally.current_peers if now_s - peer.created_at_s < PEER_TIMEOUT_S
    )
    # In the last third of the round no top-up may follow, so the margin for losses grows.
    margin = max(state.forecast_only_s / max(state.limit_at_s - now_s, 1e-9), 1)
    return (
        1 - (margin * tally.missing_update_count - DEFAULT_SUCCESS_RATE * pending_count) / state.spec.quorum
    )


def fill_quorum(tally: Tally, options: Options, urgencies: Floats, jobs: Records, queues: Queues) -> Records:
    """Return `jobs`, which `queues` contain, and those that `urgencies` require for the rest of `options`."""
    state, now_s, peers = tally.state, tally.batch.now_s, tally.current_peers
    update_counts = (urgencies - compute_coverage(tally)) * state.spec.quorum
    update_counts -= DEFAULT_SUCCESS_RATE * len(jobs)
    if not len(rows := ((update_counts > 0) & ~np.isin(options.sensors, jobs["sensor"])).nonzero()[0]):
        return jobs
    # The jobs of sensors that wake late could not make up for those withheld until then.
    is_fleet_counted = len(peers) == len(tally.peers) and not tally.batch.expects_unknown_sensors
    # After an outage of the whole wake window, the silence of the other sensors and partitions means nothing.
    arrivals, elapsed_s = tally.batch.arrivals, state.get_elapsed_time(now_s)
    if arrivals.first_arrival_s > max(arrivals.window_s, elapsed_s - arrivals.window_s - RECOVERY_S):
        is_fleet_counted = False
    lossless_count = tally.lossless_count + len(tally.missing_sensors)
    if is_fleet_counted and not tally.is_quorum_reachable(
        lossless_count, [peer.tallied_counts for peer in peers]
    ):
        return jobs

    added = NO_JOBS
    # The latencies are only learned, so a job that they alone make late is the last resort.
    latency_s, queues = queues.gateways.latency_s, queues.copy()
    queues.gateways = copy.copy(queues.gateways)
    for ignored_s in (np.zeros_like(latency_s), latency_s):
        queues.gateways.latency_s = latency_s - ignored_s
        jobless = options.select_rows(rows[~np.isin(options.sensors[rows], added["sensor"])])
        prefers_local = jobless.local_airtime_s + jobless.train_s <= jobless.duration_s
        repaired, queues = repair_jobs(jobless, prefers_local, queues, now_s, state.limit_at_s)
        repaired["finish_at_s"] += ignored_s[repaired["gateway"]]
        added = concatenate_decisions((added, repaired))
    all_jobs = concatenate_decisions((jobs, added.take(added["finish_at_s"].argsort(kind="stable"))))
    farms = state.fleet.gateways.farm[all_jobs["gateway"]]
    rows = np.arange(len(farms))
    if len(excess := tally.find_excess_jobs(farms, rows.astype(float))) and tally.has_binding_shares:
        rows = np.delete(rows, excess)
    rates = np.minimum(tally.farm_success_rates, DEFAULT_SUCCESS_RATE)[farms[rows]] * (rows >= len(jobs))
    is_needed: Mask = rates.cumsum() - rates < update_counts.max()
    return all_jobs.take(rows[is_needed])
