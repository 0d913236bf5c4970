"""Each farm's limit for each of several models, so that no single farm steers any of them.

The rule is that of tally.py, for a model's own quorum and the farms that can train it.
"""

import math
from collections.abc import Sequence

import numpy as np

from joulefed.planner.arrays import rank_within_groups
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.quorum import compute_farm_limit
from joulefed.planner.selection.supply import Supply
from joulefed.planner.types import Floats, Indexes, Mask, ModelForecast, PartitionForecast


class FarmLimits:
    """Arrays are by model, in the order of `state.models`, and then by farm."""

    def __init__(
        self, state: RoundState, progress: Progress, peers: Sequence[PartitionForecast], now_s: float
    ) -> None:
        ledger, table = state.ledger, state.ledger.gateways
        self._state = state
        self._late_fraction = state.get_late_fraction(now_s)
        self._bits = np.array([model.bit for model in state.models])
        farm_bits = np.zeros(ledger.farms.row_count + 1, np.int64)  # The last is for undeclared gateways.
        np.bitwise_or.at(farm_bits, table.farm, ledger.get_model_bits())
        self._is_able = farm_bits[:-1] & self._bits[:, None] != 0
        self.farm_counts: Indexes = self._is_able.sum(axis=1)
        total_counts = self.farm_counts.copy()
        for peer in peers:
            is_current = peer.round_id == state.spec.round_id and peer.models
            total_counts += [model.farm_count for model in peer.models] if is_current else peer.farm_count
        quorums = [model.quorum for model in state.models]
        self._limits = np.array(list(map(compute_farm_limit, quorums, total_counts.tolist())), np.float64)
        max_offload_count = min(np.bincount(table.farm + 1, table.capacity).max(), state.max_farm_size)
        max_counts = np.where(self._bits == state.local_bits, state.max_farm_size, max_offload_count)
        self.may_bind = bool((self._limits < max_counts).any())
        self._job_counts = self._count_by_farm(table.farm[progress.gateways], 1 << progress.models)
        self._capped_farm_counts = np.ones(len(quorums))
        self._rooms = np.full(self._is_able.shape, np.inf)

    def count_capped_jobs(self, position: int, supply: Supply) -> float:
        """Return the further jobs that the model at `position` can get within the limit."""
        if (counts := supply.count_farm_jobs(int(self._bits[position]))) is None:
            return math.inf
        rooms = (self._limits[position] - self._job_counts[position]).clip(0)
        self._capped_farm_counts[position] = max(int(np.count_nonzero(counts > rooms)), 1)
        # Late in the round, a sensor without a job may never poll again.
        return (1 - self._late_fraction) * float(np.minimum(counts, rooms).sum())

    def raise_limits(self, totals: Sequence[ModelForecast]) -> None:
        """Add the jobs that each quorum, and a margin for losses, lacks within the limit."""
        for position, (model, total) in enumerate(zip(self._state.models, totals, strict=True)):
            job_count = total.pending_count + total.capped_count
            missing_count = max(model.quorum - total.accepted_count, 0)
            lacking_count = missing_count / DEFAULT_SUCCESS_RATE - job_count
            if (count := max(lacking_count, lacking_count + math.sqrt(missing_count) - 1)) > 0:
                # Late in the round, a single farm may have to supply what is lacking.
                part = max(1 / self._capped_farm_counts[position], self._late_fraction)
                excess_count = (self._job_counts[position] - self._limits[position]).max(initial=0.0)
                self._limits[position] += math.ceil(part * count) + excess_count

    def compute_allowances(self) -> Floats:
        """Return how many more jobs each farm may have."""
        return np.where(self._is_able, (self._limits[:, None] - self._job_counts).clip(0), 0.0)

    def count_rooms(self) -> Floats:
        """Start a plan. Return the allowances after every job and offer whose update could be accepted."""
        if self.may_bind:
            ledger = self._state.ledger
            sensors = ledger.jobs.model_bits.nonzero()[0]
            counts = self._count_by_farm(ledger.sensors.farm[sensors], ledger.jobs.model_bits[sensors])
            self._rooms = np.where(self._is_able, (self._limits[:, None] - counts).clip(0), 0.0)
        return self._rooms

    def find_open_bits(self, sensors: Indexes) -> Indexes:
        """Return the models for which each of `sensors` could get a job in this plan."""
        ledger = self._state.ledger
        if not self.may_bind:
            return np.full(len(sensors), self._bits.sum())
        bits: Indexes = (self._bits @ (self._rooms >= 1))[ledger.sensors.farm[sensors]]
        return bits | ledger.jobs.model_bits[sensors]

    def take_rooms(self, position: int, sensors: Indexes, max_count: float = math.inf) -> Mask:
        """Return which of `sensors`, the first and at most `max_count`, get a job of that model."""
        ledger = self._state.ledger
        is_taken = np.ones(len(sensors), bool)
        farms = ledger.sensors.farm[sensors]
        is_new = ledger.jobs.model_bits[sensors] & self._bits[position] == 0
        if self.may_bind:
            ranks = rank_within_groups(farms, np.where(is_new, 0.0, 1.0))
            is_taken = ~is_new | (ranks < self._rooms[position, farms])
        is_taken &= is_taken.cumsum() <= max_count
        np.subtract.at(self._rooms[position], farms[is_taken & is_new], 1.0)
        return is_taken

    def _count_by_farm(self, farms: Indexes, bits: Indexes) -> Floats:
        return np.array([np.bincount(farms, bits & bit != 0, self._is_able.shape[1]) for bit in self._bits])
