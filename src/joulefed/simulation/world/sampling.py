"""Counter-based random numbers.

A value depends only on (seed, stream name, index), never on the order of the calls. So every policy
meets the same noise, and a process that hosts a few devices draws only their values.
"""

from dataclasses import dataclass

import numpy as np
from blake3 import blake3

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.simulation.world.scenario import Range, get_bounds

MAX_SIGMA_COUNT = 8.6  # Bounds `draw_normal`, because a uniform value has 53 bits.


@dataclass(frozen=True, slots=True)
class Sampler:
    """Draws one value per element of `indexes` from each named stream."""

    seed: int
    indexes: Indexes

    def select_rows(self, rows: Indexes) -> "Sampler":
        return Sampler(self.seed, self.indexes[rows])

    def draw_uniform(self, stream: str) -> Floats:
        """Return values in [0, 1): the outputs at `indexes` of a SplitMix64 generator."""
        origin = int.from_bytes(blake3(f"{self.seed}/{stream}".encode()).digest(8), "little")
        state = self.indexes.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        state += np.uint64(origin)
        for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
            state ^= state >> np.uint64(shift)
            state *= np.uint64(multiplier)
        state ^= state >> np.uint64(31)
        values: Floats = (state >> np.uint64(11)).view(np.int64) * np.float64(2.0**-53)
        return values

    def draw_mask(self, stream: str, probability: Floats | float) -> Mask:
        """Return values that are true with the given `probability`."""
        if not np.any(probability > 0):
            return np.zeros(self.indexes.shape, np.bool_)
        return self.draw_uniform(stream) < probability

    def draw_range(self, stream: str, value: Range) -> Floats:
        low, high = get_bounds(value)
        if low == high:
            return np.full(self.indexes.shape, float(low))
        return low + (high - low) * self.draw_uniform(stream)

    def draw_integers(self, stream: str, value: Range) -> Indexes:
        """Return integers in the range `value`, both bounds included."""
        low, high = get_bounds(value)
        return int(low) + ((high - low + 1) * self.draw_uniform(stream)).astype(np.int64)

    def draw_normal(self, stream: str, sigma: float) -> Floats:
        """Return normal values with mean 0, by the Box-Muller transform."""
        radius = np.sqrt(-2 * np.log1p(-self.draw_uniform(f"{stream}/radius")))
        values: Floats = sigma * radius * np.cos(2 * np.pi * self.draw_uniform(f"{stream}/angle"))
        return values

    def draw_log_normal(self, stream: str, sigma: float) -> Floats:
        """Return log-normal values with median 1."""
        return np.exp(self.draw_normal(stream, sigma))
