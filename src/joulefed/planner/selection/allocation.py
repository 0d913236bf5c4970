"""The forecast's division of the candidates among the models (journal/several-models-plan.md).

1. The target moves to when the model with the slowest eligible sensors has its updates too.
2. Each model *chooses* its cheapest timely candidates, those with the fewest eligible sensors first.
3. The chosen jobs are divided again, farm by farm, because a dense batch costs the same with one update as
   with thirty. A model takes the farms that have not trained it for longest. A farm that would supply much of
   a quorum is split among the models instead.

The other candidates get the model of their farm, as spares. One that would pass the terms although no model
needs it is *surplus*, and gets no offer.
"""

import math

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval, rank_within_groups
from joulefed.planner.estimates.round_state import NO_MODEL, SPLIT, SURPLUS
from joulefed.planner.models import MARGIN_SIGMA_COUNT, PREDICTION_ERROR
from joulefed.planner.selection.demand import MAX_WHOLE_FARM_FRACTION, Demand
from joulefed.planner.selection.ranking import FinishTimes
from joulefed.planner.selection.tally import Tally
from joulefed.planner.selection.target import ROUNDING_COUNT, Target, TimeGrid, compute_margin
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.models import MAX_MODEL_COUNT

# Models whose eligible sensors differ in number by less than this factor count as equally constrained.
SUPPLY_STEP = 1.25
# A round waits for its unluckiest model, and a wider margin is a small part of a large quorum.
SIGMA_COUNT_PER_DECADE = 0.4
RESERVE_FRACTION = 2 * PREDICTION_ERROR  # Of the quotas of the models that only offload.


class Allocation:
    """Arrays are by candidate, or by model in the order of `demand.models`."""

    def __init__(
        self,
        tally: Tally,
        demand: Demand,
        times: FinishTimes,
        excess: Indexes,
        grid: TimeGrid,
        target: Target,
    ) -> None:
        """The candidates in `excess` are beyond their farms' limits."""
        self._state = tally.state
        self._demand = demand
        self._times = times
        self._known_count = tally.candidates.known_count
        self._options = options = tally.candidates.options
        progress = tally.progress
        weights = tally.candidates.probabilities.copy()
        weights[excess] = 0.0
        self._offload_bits = options.find_offload_bits()
        offload_prices = options.select_home(options.offload_prices)
        self._is_local = times.choose_modes(options.local_prices < offload_prices, target.earliest_end_at_s)
        # Each has two rows: for a model that only offloads, and for the one that also trains locally.
        self._finish_at_s = np.array(
            (times.offload_at_s, np.where(self._is_local, times.local_at_s, times.offload_at_s))
        )
        self._prices = np.array(
            (offload_prices, np.where(self._is_local, options.local_prices, offload_prices))
        )
        self._yields = weights * np.array(
            (np.full(len(weights), progress.offload_rate), progress.estimate_yields(self._is_local))
        )
        self._is_eligible = [
            (self._offload_bits & model.bit != 0) | (self._is_local & model.is_local)
            for model in demand.models
        ]

        self._grid = grid
        self._now_s = tally.now_s
        # By model and time: the expected updates of this partition's jobs so far.
        self._committed_curves = np.array(
            [
                np.count_nonzero(progress.is_accepted & is_own)
                + grid.accumulate_curve(progress.finish_at_s, progress.yields * is_own, tally.now_s)
                for is_own in (progress.models == model.index for model in demand.models)
            ]
        )
        self._rate = min(progress.offload_rate, progress.local_rate)
        self._shares = demand.compute_shares(target.share)
        self._count_needs(tally.is_energy_scarce)
        self._select_time(target.limit_at_s)
        self._levels = [
            math.floor(math.log(1 + float(weights @ is_eligible), SUPPLY_STEP))
            for is_eligible in self._is_eligible
        ]
        # The local model has more options than its count of sensors shows.
        self._order = sorted(
            demand.is_served.nonzero()[0].tolist(),
            key=lambda position: (self._levels[position], demand.models[position].is_local),
        )
        self._reserve_offloads()

    def _count_needs(self, is_energy_scarce: bool) -> None:
        """Set, by model and time, the updates that this partition should add, without and with margins."""
        demand = self._demand
        quorums = np.array([model.quorum for model in demand.models])
        missing_counts = (quorums - demand.peer_counts)[:, None] - self._committed_curves
        sigma_counts = MARGIN_SIGMA_COUNT + SIGMA_COUNT_PER_DECADE * np.log10(quorums)
        if is_energy_scarce:  # As in `Target`.
            sigma_counts = np.minimum(MARGIN_SIGMA_COUNT, np.log10(quorums))
        margins = [
            compute_margin(counts[-1], variance, 1 - self._rate, sigma_count)
            for counts, variance, sigma_count in zip(
                missing_counts, demand.variances, sigma_counts, strict=True
            )
        ]
        shares = (self._shares * demand.is_served)[:, None]
        self._need_curves = shares * missing_counts.clip(0)
        self._quota_curves = shares * (missing_counts + np.array(margins)[:, None]).clip(0)

    def _select_time(self, limit_at_s: float) -> None:
        index = self._grid.find_last_index(limit_at_s)
        self._committed_counts = self._committed_curves[:, index]
        self._needs = self._need_curves[:, index]
        self._quotas = self._quota_curves[:, index]

    def _reserve_offloads(self) -> None:
        """Keep the last offloads from the model that can train locally, in case the others lose more jobs.

        A slot is spent for the whole round, and the other models have no alternative to it.
        """
        offloading = [position for position in self._order if not self._demand.models[position].is_local]
        if len(offloading) in (0, len(self._order)):
            return
        is_eligible = np.any([self._is_eligible[position] for position in offloading], axis=0)
        rows = (is_eligible & (self._finish_at_s[0] < np.inf) & (self._yields[0] > 0)).nonzero()[0]
        quota = self._quotas[offloading].sum()
        can_run = self._finish_at_s.min(axis=0) < np.inf
        spare_count = min(self._yields[0, rows].sum() - quota, self._yields[1] @ can_run - self._quotas.sum())
        rows = rows[(-self._finish_at_s[0, rows]).argsort()]
        reserve_count = min(RESERVE_FRACTION * quota + math.sqrt(quota), spare_count)
        rows = rows[: _count_prefix(self._yields[0, rows], reserve_count)]
        self._finish_at_s[0, rows] = np.inf
        self._finish_at_s[1, rows] = self._times.local_at_s[rows]
        self._prices[1, rows] = self._options.local_prices[rows]
        self._is_local[rows] = True

    def postpone_target(self, target: Target) -> None:
        """Make `target` late enough for this partition's part of every model's quorum, and of its margin."""
        grid, curves = self._grid, np.array((self._need_curves - ROUNDING_COUNT, self._quota_curves))
        # By margin and time: the most updates that a model lacks, or the most constrained ones together.
        shortfalls = np.zeros((2, len(grid.times_s)))
        joint_needs = np.zeros_like(shortfalls)
        joint_at_s = np.full(len(self._is_local), np.inf)
        for position in self._order:
            mode = int(self._demand.models[position].is_local)
            own_at_s = np.where(self._is_eligible[position], self._finish_at_s[mode], np.inf)
            if self._demand.farm_limits.may_bind:
                rows = ((own_at_s < np.inf) & (self._yields[mode] > 0)).nonzero()[0]
                rows = rows[own_at_s[rows].argsort()]
                own_at_s[rows[~self._find_allowed_rows(position, rows)]] = np.inf
            joint_at_s = np.minimum(joint_at_s, own_at_s)
            joint_needs += curves[:, position].clip(0)
            for finish_at_s, needs in ((own_at_s, curves[:, position]), (joint_at_s, joint_needs)):
                lacking = needs - grid.accumulate_curve(finish_at_s, self._yields[mode], self._now_s)
                # What no time can supply is no reason to wait.
                shortfalls = np.maximum(shortfalls, lacking - lacking[:, -1:].clip(0))
        end_at_s, limit_at_s = grid.times_s[(shortfalls <= 1e-6).argmax(axis=1)].tolist()
        excess_s = self._estimate_excess_cpu_time()
        target.postpone_times(end_at_s, min(limit_at_s + excess_s, self._state.limit_at_s))
        self._select_time(target.limit_at_s)

    def _estimate_excess_cpu_time(self) -> float:
        """Return by how much the slowest model's jobs exceed the mean CPU time, which the ranking uses."""
        state = self._state
        is_split = np.append(state.farms.model, NO_MODEL)[state.ledger.gateways.farm] == SPLIT
        gateways = is_split.nonzero()[0]
        if not len(gateways):
            return 0.0
        indexes = np.array([self._demand.models[position].index for position in self._order])
        excess_s = state.get_job_cpu_times(gateways[:, None], indexes).max(axis=1) - state.job_cpu_s[gateways]
        return max(float(excess_s.mean()), 0.0)

    def allocate_candidates(self, target: Target) -> tuple[FinishTimes, Floats]:
        """Record each sensor's model. Return the allowed jobs' finish times, and each farm's price limit."""
        state, demand, options = self._state, self._demand, self._options
        chosen, max_prices = self._choose_candidates(target)
        indexes = self._distribute_candidates(chosen)
        farm_prices = np.zeros(state.ledger.farms.row_count + 1)  # The last is for undeclared gateways.
        for position in self._order:
            is_eligible = np.bincount(options.farms[self._is_eligible[position]], None, len(farm_prices)) > 0
            farm_prices[is_eligible] = np.maximum(farm_prices[is_eligible], max_prices[position])
        # A farm without known candidates may get unknown ones.
        farm_prices[np.bincount(options.farms, None, len(farm_prices)) == 0] = max_prices.max()

        can_train = state.local_bits >> indexes.clip(0) & 1 != 0
        times = FinishTimes(np.where(can_train, self._times.local_at_s, np.inf), self._times.offload_at_s)
        is_surplus = np.zeros(len(indexes), bool)
        for finish_at_s, prices in zip(times, (options.local_prices, self._prices[0]), strict=True):
            is_surplus |= (finish_at_s <= target.limit_at_s) & (prices < farm_prices[options.farms])
        is_surplus &= chosen < 0
        indexes[is_surplus] = SURPLUS
        state.sensors.model[options.sensors[: self._known_count]] = indexes[: self._known_count]
        demand.shares, demand.quotas = self._shares, self._quotas
        demand.committed_counts = self._committed_counts
        target.quota = float(self._quotas.sum())
        return FinishTimes(*np.where(is_surplus, np.inf, times)), farm_prices

    def _choose_candidates(self, target: Target) -> tuple[Indexes, Floats]:
        """Return the position of each candidate's model, or -1, and each model's price limit."""
        models = self._demand.models
        orders = []
        for finish_at_s, prices, yields in zip(self._finish_at_s, self._prices, self._yields, strict=True):
            rows = ((finish_at_s <= target.limit_at_s) & (yields > 0)).nonzero()[0]
            lateness_s = finish_at_s[rows] - target.end_at_s
            orders.append(rows[np.where(lateness_s <= 0, -1 / (prices[rows] + 1e-9), lateness_s).argsort()])
        chosen = np.full(len(self._is_local), -1)
        counts = np.zeros(len(models))
        # If the candidates are too few, every model gets its quorum before any gets its whole margin.
        needs = np.minimum(self._needs, self._quotas)
        for limits in (self._rate * needs, needs, (needs + self._quotas) / 2, self._quotas):
            for position in self._order:
                mode = int(models[position].is_local)
                rows = orders[mode]
                rows = rows[self._is_eligible[position][rows] & (chosen[rows] < 0)]
                if self._demand.farm_limits.may_bind:
                    own = (chosen == position).nonzero()[0]
                    rows = rows[self._find_allowed_rows(position, np.append(own, rows))[len(own) :]]
                rows = rows[: _count_prefix(self._yields[mode, rows], limits[position] - counts[position])]
                chosen[rows] = position
                counts[position] += self._yields[mode, rows].sum()
        max_prices = np.zeros(len(models))
        for position in self._order:
            mode = int(models[position].is_local)
            rows = (chosen == position).nonzero()[0]
            is_short = counts[position] < self._quotas[position] - 1
            is_short |= (self._finish_at_s[mode, rows] > target.end_at_s).any()
            max_prices[position] = (
                np.inf if is_short else self._prices[mode, rows].max(initial=0) * (1 + 1e-5)
            )
        return chosen, max_prices

    def _find_allowed_rows(self, position: int, rows: Indexes) -> Mask:
        """Return which of `rows`, in order, are within their farms' limits for the model at `position`."""
        farms = self._options.farms[rows]
        allowances = self._demand.farm_limits.compute_allowances()[position]
        return np.asarray(rank_within_groups(farms, np.zeros(len(rows))) < allowances[farms])

    def _distribute_candidates(self, chosen: Indexes) -> Indexes:
        """Return each candidate's model index. Every model keeps the expected updates that it has chosen."""
        state, models, farms = self._state, self._demand.models, self._options.farms
        is_chosen = chosen >= 0
        modes = np.array([model.is_local for model in models], np.int64)[chosen]
        yields = self._yields[modes, np.arange(len(chosen))] * is_chosen
        counts = np.bincount(chosen + 1, yields, len(models) + 1)[1:]
        is_trained_locally = is_chosen & (modes == 1) & self._is_local
        farm_counts = np.bincount(farms, yields, state.ledger.farms.row_count).astype(np.float64)
        # The position of each candidate among its farm's, evenly spread from 0 to 1.
        groups = 2 * farms + is_chosen
        ranks = rank_within_groups(groups, hash_to_unit_interval(self._options.sensors, state.salt + 9))
        fractions = (ranks + hash_to_unit_interval(farms, state.salt + 10)) / np.bincount(groups)[groups]

        indexes = np.full(len(chosen), NO_MODEL, np.int64)
        is_split = state.farms.model == SPLIT
        order = sorted(self._order, key=lambda position: (self._levels[position], models[position].quorum))
        for position in order:
            model = models[position]
            if model.is_local:
                indexes[is_trained_locally] = model.index
                counts[position] -= yields[is_trained_locally].sum()
            rows = (self._is_eligible[position] & (indexes == NO_MODEL) & ~is_trained_locally).nonzero()[0]
            is_large = farm_counts > MAX_WHOLE_FARM_FRACTION * model.quorum
            is_large |= state.farms.model == SPLIT
            if len(order) > 1:
                is_split[farms[rows]] |= is_large[farms[rows]]
            if position != order[-1]:
                keys = self._rank_farms(model.index, farm_counts * ~is_large)[farms[rows]]
                keys = np.where(is_large[farms[rows]], fractions[rows], keys)
                rows = rows[keys.argsort(kind="stable")]
                rows = rows[: _count_prefix(yields[rows], counts[position])]
            indexes[rows] = model.index
        for position in order:
            indexes[self._is_eligible[position] & (indexes == NO_MODEL)] = models[position].index

        self._record_farm_models(indexes, yields, is_split)
        return indexes

    def _record_farm_models(self, indexes: Indexes, yields: Floats, is_split: Mask) -> None:
        """Give each farm that has an allocated candidate the model with most of its `yields`."""
        rows = (indexes >= 0).nonzero()[0]
        cells = self._options.farms[rows] * MAX_MODEL_COUNT + indexes[rows]
        counts = np.bincount(cells, yields[rows] + 1e-6, len(is_split) * MAX_MODEL_COUNT)
        counts = counts.reshape(-1, MAX_MODEL_COUNT)
        farms = np.flatnonzero(counts.any(axis=1))
        self._state.farms.model[farms] = np.where(is_split, SPLIT, counts.argmax(axis=1))[farms]

    def _rank_farms(self, index: int, farm_counts: Floats) -> Floats:
        """Return, by farm, the fraction of `farm_counts` that model `index` takes before that farm."""
        state = self._state
        farms = np.arange(len(farm_counts))
        keys = state.history.farms.served_round_numbers[:, index] + hash_to_unit_interval(
            farms, state.salt + 11 + index
        )
        # A farm keeps its model within the round, since a second model would cost it another batch.
        current = state.farms.model
        keys += 2.0**32 * np.where(current == index, -1, current >= 0)
        order = keys.argsort()
        fractions = np.empty(len(farms))
        counts = farm_counts[order] + 1e-6
        fractions[order] = (counts.cumsum() - counts / 2) / counts.sum()
        return fractions


def _count_prefix(yields: Floats, count: float) -> int:
    """Return how many of the first `yields` come closest to a sum of `count`."""
    return int((yields.cumsum() - yields / 2).searchsorted(count)) if count > 0 else 0
