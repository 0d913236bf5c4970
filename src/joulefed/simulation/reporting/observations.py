"""How many rounds each new observation waits for an applied update of its sensor."""

from collections import Counter

import numpy as np

from joulefed.planner.types import Floats, Indexes
from joulefed.simulation.world.model import World


class ObservationDelays:
    """A delay counts from the round in whose period the observation arrives."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._applied_counts = np.zeros(len(world.all_sensors), dtype=np.int64)
        self._histogram: Counter[int] = Counter()

    def record_updates(self, sensors: Indexes, reported_s: Floats, round_index: int) -> None:
        """Record applied updates. Each uses the observations that had arrived at its sensor's check-in."""
        counts = self._world.count_observations(sensors, reported_s)
        self._histogram += self._count_delays(sensors, counts, round_index)
        self._applied_counts[sensors] = counts

    def compute_percentile(self, percent: float, round_count: int) -> float | None:
        """Return the percentile after `round_count` rounds. A waiting observation counts with its age."""
        world = self._world
        counts = world.count_observations(world.all_sensors, round_count * world.period_s)
        if not (histogram := self._histogram + self._count_delays(world.all_sensors, counts, round_count)):
            return None
        return float(
            np.percentile(list(histogram), percent, weights=list(histogram.values()), method="inverted_cdf")
        )

    def _count_delays(self, sensors: Indexes, end_counts: Indexes, round_index: int) -> Counter[int]:
        """Count by age the unapplied observations among each sensor's first `end_counts`."""
        world, counts = self._world, self._applied_counts[sensors]
        histogram: Counter[int] = Counter()
        while (is_waiting := counts < end_counts).any():
            sensors, counts, end_counts = sensors[is_waiting], counts[is_waiting], end_counts[is_waiting]
            arrival_rounds = (world.get_observation_times(sensors, counts) // world.period_s).astype(np.int64)
            period_end_s = (arrival_rounds.astype(np.float64) + 1) * world.period_s
            next_counts = np.clip(world.count_observations(sensors, period_end_s), counts + 1, end_counts)
            totals = np.bincount(np.maximum(round_index - arrival_rounds, 0), next_counts - counts)
            histogram.update({delay: int(totals[delay]) for delay in np.flatnonzero(totals).tolist()})
            counts = next_counts
        return histogram
