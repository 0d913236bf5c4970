"""The target: the time by which all partitions together expect the quorum, and this partition's part of it.

This one time is all that couples the farms. Each partition sums its expected updates into a curve over a grid
of times, and sends the others a few hundred bytes of it. The target is where the total reaches the quorum,
with a margin for chance losses.
"""

import math

import numpy as np

from joulefed.planner.models import MARGIN_SIGMA_COUNT
from joulefed.planner.selection.ranking import compute_tolerance
from joulefed.planner.selection.tally import Tally
from joulefed.planner.types import Floats

GRID_POINT_COUNT = 768
GRID_SCALE_S = 2.0  # Steps are proportional to the elapsed time plus this: 0.7% at a 600 s deadline.
POINT_DTYPE = np.dtype([("index", "<u2"), ("count", "<f4")])
# An encoded curve has these points, and those at the given offsets from the sender's target.
COARSE_INDEXES = np.linspace(0, GRID_POINT_COUNT - 1, 32).astype(np.int64)
FINE_OFFSETS = np.array([sign * step for step in (0, 1, 2, 3, 4, 6, 8, 11, 15, 20, 27) for sign in (-1, 1)])
ROUNDING_COUNT = 0.3  # Updates are whole, so an expectation this much lower usually reaches the quorum.
# Fewer spares ask in time than the forecast expects. In a large fleet that exceeds chance, and each repair
# takes several slow commits (journal/late-dense-rounds.md). One repair makes up for a small shortfall.
BIAS_FRACTION = 0.006
MAX_REPAIRED_COUNT = 150
PREDICTION_ERROR = 0.5  # The part of the tolerance that is kept for errors about missing sensors.
# While energy is short or drains recur, a round may outlast the wake window by this fraction of it, or by
# this multiple of a job if that is less. It then chooses among all sensors.
SAVING_WINDOW_FRACTION, SAVING_JOB_COUNT = 0.5, 3.5


class TimeGrid:
    def __init__(self, opened_at_s: float, limit_at_s: float) -> None:
        self._step = np.log1p((limit_at_s - opened_at_s) / GRID_SCALE_S) / (GRID_POINT_COUNT - 1) + 1e-300
        self.times_s: Floats = opened_at_s + GRID_SCALE_S * np.expm1(self._step * np.arange(GRID_POINT_COUNT))

    def accumulate_curve(self, times_s: Floats, weights: Floats, now_s: float) -> Floats:
        """Return, for each grid point from `now_s` on, the sum of the `weights` whose time is no later."""
        elapsed_s = np.fmin(times_s - self.times_s[0], 1e30).clip(max(now_s - self.times_s[0], 0.0))
        indexes = np.ceil(np.log(1 + elapsed_s / GRID_SCALE_S) / self._step).clip(0, GRID_POINT_COUNT)
        return np.bincount(indexes.astype(int), weights, GRID_POINT_COUNT + 1)[:-1].cumsum(dtype=np.float64)

    def find_last_index(self, time_s: float) -> int:
        return int(self.times_s.searchsorted(time_s, "right")) - 1


def encode_curve(curve: Floats, target_index: int) -> bytes:
    indexes = np.union1d(COARSE_INDEXES, np.clip(target_index + FINE_OFFSETS, 0, GRID_POINT_COUNT - 1))
    return np.rec.fromarrays((indexes, curve[indexes]), POINT_DTYPE).tobytes()


def decode_curve(data: bytes) -> Floats:
    points = np.frombuffer(data, POINT_DTYPE)
    return np.asarray(np.interp(np.arange(GRID_POINT_COUNT), points["index"], points["count"]))


class Target:
    def __init__(
        self, tally: Tally, grid: TimeGrid, curve: Floats, assigned: Floats, variance: Floats
    ) -> None:
        """`curve` has this partition's expected updates by each time, if every candidate gets a job.

        `assigned` is the part of it from the jobs so far, and `variance` is the variance of that part.
        """
        state, progress, times_s = tally.state, tally.progress, grid.times_s
        # Of several models, one's surplus makes this time too early. The allocation then postpones it.
        quorum = tally.pursued_quorum
        # The margin is a large part of a small quorum, which a fleet that is short of energy cannot afford.
        sigma_count = min(MARGIN_SIGMA_COUNT, math.log10(quorum) if tally.is_energy_scarce else math.inf)
        loss_rate = 1 - min(progress.offload_rate, progress.local_rate)
        peers = _list_peer_curves(tally, grid, curve, assigned[-1])
        total = sum((updates for updates, _ in peers), curve)
        committed = sum((np.minimum(updates, count) for updates, count in peers), assigned)
        variances = variance.clip(0) + sum(peer.variance for peer in tally.current_peers)
        margins = sigma_count * np.sqrt(variances + loss_rate * (total - committed).clip(0))
        bias_count = 0.0 if tally.is_energy_scarce else max(BIAS_FRACTION * quorum - MAX_REPAIRED_COUNT, 0.0)
        quorum_index = int(total.searchsorted(min(quorum - ROUNDING_COUNT, total[-1]) - 1e-9))

        # The assigned jobs have used their part of the tolerance.
        delay_s, window_s = state.get_elapsed_time(times_s[quorum_index]), state.arrivals.window_s
        used_fraction = (
            assigned[-1] / max(curve[quorum_index], 1e-9) + PREDICTION_ERROR * tally.missing_fraction
        )
        tolerance_s = compute_tolerance(delay_s) * (1 - used_fraction)
        if tally.is_energy_scarce or state.has_drains:
            saving_s = min(
                SAVING_WINDOW_FRACTION * window_s, SAVING_JOB_COUNT * progress.queues.tail_s.mean()
            )
            tolerance_s = max(tolerance_s, window_s + saving_s - delay_s)
        tolerance_s = max(min(tolerance_s, state.floor_start_s - delay_s), 0.0)
        end_index = grid.find_last_index(times_s[quorum_index] + tolerance_s)
        has_margin = total >= quorum + margins + bias_count - 1e-9
        index = max(int(np.append(has_margin[:-1], True).argmax()), end_index)
        missing_count = float(quorum - committed[index])
        margin_count = compute_margin(missing_count + bias_count, variances[index], loss_rate, sigma_count)
        margin_count += bias_count

        # Partitions share what is missing in proportion to their candidates. The peers' curves are older, so
        # until a new job could have ended, each partition would see only the others' candidates.
        jobs_s = progress.queues.tail_s[state.contacts.table.is_active & (state.ledger.gateways.farm >= 0)]
        job_s = jobs_s.mean() if len(jobs_s) else 0.0
        soon_s = tally.now_s + job_s + 2 * state.compute_min_interval(tally.now_s)
        share_index = max(index, grid.find_last_index(soon_s)) if peers else index
        own_count = curve[share_index] - assigned[index] + 1e-9
        share = own_count / sum((max(updates[share_index] - count, 0) for updates, count in peers), own_count)
        quota = share * (missing_count + margin_count)
        index = min(max(index, int(curve.searchsorted(assigned[index] + quota - 1e-6))), share_index)

        self.limit_at_s = float(times_s[index])  # A job must finish by then, when the margin is reached.
        self.end_at_s = float(times_s[min(end_index, index)])  # The expected quorum, plus the tolerance.
        # If fewer jobs are lost than expected: without the tolerance, and with it.
        earliest_index = min(int(total.searchsorted(quorum - margins[quorum_index])), quorum_index)
        self.earliest_quorum_at_s = float(times_s[earliest_index])
        self.earliest_end_at_s: float = min(self.earliest_quorum_at_s + tolerance_s, self.end_at_s)
        # No job that this partition knows of ends later.
        self.last_job_at_s = float(times_s[curve.searchsorted(curve[-1] - 1e-9)])
        self.share = float(share)  # This partition's, of the further jobs.
        self.quota = float(quota)  # Expected updates that this partition should add.
        self.margin_count = float(share * margin_count)  # The part of it that only covers chance losses.
        self.committed_count, self.variance = float(assigned[index]), max(float(variance[index]), 0.0)
        has_curve = (curve[-1] or state.arrivals.arrived_count) and tally.candidates.is_complete
        self.encoded_curve = encode_curve(curve, index) if has_curve else b""

    def postpone_times(self, end_at_s: float, limit_at_s: float) -> None:
        """Make `self.end_at_s` and `self.limit_at_s` at least as late as the arguments."""
        delay_s = max(end_at_s - self.end_at_s, 0.0)
        self.end_at_s += delay_s
        self.earliest_end_at_s += delay_s
        self.earliest_quorum_at_s += delay_s
        self.limit_at_s = max(self.limit_at_s, self.end_at_s, limit_at_s)


def compute_margin(missing_count: float, variance: float, loss_rate: float, sigma_count: float) -> float:
    """Solve margin = sigma_count * sqrt(variance + loss_rate * max(missing_count + margin, 0))."""
    if missing_count + (margin := sigma_count * math.sqrt(variance)) <= 0:
        return margin
    offset = sigma_count**2 * loss_rate / 2
    return offset + sigma_count * math.sqrt(max(variance + loss_rate * (missing_count + offset / 2), 0))


def _list_peer_curves(
    tally: Tally, grid: TimeGrid, own: Floats, own_count: float
) -> list[tuple[Floats, float]]:
    """Return each peer's curve of expected updates, and the count from its assigned jobs."""
    state, curves = tally.state, []
    for peer in tally.peers:
        if peer.round_id == state.spec.round_id and peer.supply_curve:
            stall_s = max(tally.now_s - max(peer.created_at_s, state.opened_at_s) - tally.peer_timeout_s, 0)
            # A stall is expected to last as long again.
            curve = np.interp(grid.times_s - 2 * stall_s, grid.times_s, decode_curve(peer.supply_curve))
            curves.append((curve, peer.committed_count))
        elif tally.has_unknown_peers(tally.now_s):
            ratio = peer.sensor_count / max(state.sensors.row_count, 1) or (not state.arrivals.known_count)
            if tally.declared_supply_count:
                ratio = peer.supply_count / tally.declared_supply_count
            curves.append((ratio * own, ratio * own_count))
    return curves
