"""The Gaussian mechanism that hides a farm's readings in its batches (docs/reference/privacy.md).

What a batch reveals depends only on its *signal ratio*: the bound on the norm of the farm's mean update,
divided by the noise's standard deviation. The squared ratios of all batches add up, whether they belong
to different rounds, to one round, or repeat an update. So each batch spends a part of one budget.

The noise is as large as the model tolerates, and the clip norm follows from the budget. A farm with little
budget therefore sends less signal, and also less noise, which would undo what the model has learned.
Neither number depends on a reading.
"""

import math
from collections.abc import Callable, Collection
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from joulefed.learning.block_sums import BlockSums
from joulefed.learning.blocks import Floats
from joulefed.learning.series import Times
from joulefed.learning.tensors import Mask, TensorTable
from joulefed.protocol.settings import ModelLayout, compute_max_noise_std
from joulefed.protocol.tensors import STATISTIC_KINDS, TensorKind

# journal/update-noise.md has the measurements behind these constants.
DEFAULT_SIGNAL_RATIO = 1.1  # Of all batches of BUDGET_ROUND_COUNT rounds together.
MIN_SIGNAL_RATIO = 0.1
FULL_DAY_COUNT = 32
DAY_EXPONENT = 1 / 3  # Updates of n days get (n / FULL_DAY_COUNT) ** DAY_EXPONENT of that ratio.
MIN_DAY_COUNT = 3  # With fewer, a job's signal is not worth its energy and its noise.
BUDGET_ROUND_COUNT = 672
REFILL_INTERVAL_S = 900.0  # A pause refills the budget like one round per interval.
MAX_BALANCE = 0.75  # Of the budget. The rounds refill the rest.
REFILL_FRACTION = (1 - MAX_BALANCE) / BUDGET_ROUND_COUNT  # Of the budget, per round.
SPENT_FRACTION = 1 / 16  # Of the balance, per batch.
FULL_NOISE_BALANCE = 0.5  # Below it, a batch's noise and clip norm shrink in proportion to the balance.
LOW_BALANCE = 0.1  # Below it they shrink no further, and the model may rest. 32 batches reach it.
STATISTIC_FRACTION = 0.1  # Of a batch's squared signal ratio, if the model has running statistics.
MAX_STATISTIC_NOISE_STD = 0.1  # In the statistic's unit. The coordinator allows a change of ten times that.
VERSION_NOISE_SCALE = 0.28  # Of parameter_count ** -0.25, which is about the size of a network's weights.
FULL_NOISE_BATCH_COUNT = 40  # Per round. Fewer batches have too little signal to correct that much noise.
_DAY_S = 86400
_CHUNK_VALUE_COUNT = 2**16

SignalRatio = Annotated[float, msgspec.Meta(ge=MIN_SIGNAL_RATIO)]  # Infinity turns the noise off.
RandomBytes = Callable[[int], bytes]


class WeightedDays(NamedTuple):
    """What the noise needs to know about one member of a batch."""

    weight: float
    day_count: int  # The distinct days that the update was trained on, or a lower bound.


class NoiseBudget(msgspec.Struct, frozen=True):
    """A token bucket: R rounds within R refill intervals spend at most 0.75 + 0.25 * R / 672 of it."""

    balance: float = MAX_BALANCE
    round_id: int = 0  # Of the last batch.
    unix_time_s: float = 0.0  # It never decreases, or the correction of a slow clock would count as a pause.

    @property
    def noise_fraction(self) -> float:
        """Of `compute_noise_std`, for the batch that left this balance."""
        return min(max(self.balance, LOW_BALANCE) / FULL_NOISE_BALANCE, 1.0)

    def refill_balance(self, unix_time_s: float, round_id: int = 0) -> "NoiseBudget":
        refill_count = max((unix_time_s - self.unix_time_s) / REFILL_INTERVAL_S, round_id > self.round_id)
        balance = min(self.balance + refill_count * REFILL_FRACTION, MAX_BALANCE)
        return NoiseBudget(balance, round_id, max(unix_time_s, self.unix_time_s))

    def spend_on_batch(
        self, round_id: int, unix_time_s: float, members: Collection[WeightedDays], total_ratio: float
    ) -> tuple[float, "NoiseBudget"]:
        """Return the signal ratio of the next batch, and the budget that it leaves of `total_ratio` ** 2."""
        budget = self.refill_balance(unix_time_s, round_id)
        spent = SPENT_FRACTION * budget.balance
        total_weight = sum(member.weight for member in members)
        day_count = total_weight / sum(member.weight / member.day_count for member in members)
        signal_ratio = scale_signal_ratio(total_ratio, day_count) * math.sqrt(spent)
        return signal_ratio, msgspec.structs.replace(budget, balance=budget.balance - spent)


def scale_signal_ratio(total_ratio: float, day_count: float) -> float:
    """Return the ratio for figures of `day_count` days. Fewer days hide each other less."""
    return float(total_ratio * min(day_count / FULL_DAY_COUNT, 1.0) ** DAY_EXPONENT)


def count_days(times_s: Times, example_count: float = math.inf) -> int:
    """Return the fewest distinct UTC days that `example_count` of the observations at `times_s` can have."""
    _, counts = np.unique(times_s // _DAY_S, return_counts=True)
    covered_counts = np.sort(counts)[::-1].cumsum()
    return min(int(covered_counts.searchsorted(example_count)) + 1, len(counts))


def compute_noise_std(layout: ModelLayout, update_fraction: float, version_noise_std: float | None) -> float:
    """Return the noise per value of the mean of a batch that has `update_fraction` of its round's quorum.

    The mean of the round's batches then has `version_noise_std`, however its updates are divided among them.
    """
    default_std = VERSION_NOISE_SCALE * (layout.block_count * layout.block_size) ** -0.25
    default_std /= math.sqrt(max(FULL_NOISE_BATCH_COUNT * min(update_fraction, 1.0), 1.0))
    noise_std = (version_noise_std or default_std) / math.sqrt(min(update_fraction, 1.0))
    return float(min(noise_std, compute_max_noise_std(version_noise_std)))


def add_noise(
    block_sums: BlockSums,
    total_weight: float,
    table: TensorTable,
    noise_std: float,
    signal_ratio: float,
    random_bytes: RandomBytes,
    is_trained: Mask | None = None,
) -> BlockSums:
    """Return `block_sums` with a mean that is clipped to `signal_ratio * noise_std`, plus Gaussian noise.

    Gradients and running statistics are clipped separately. Every other value, and any that the bool
    (k, block_size) `is_trained` excludes, becomes 0. A gateway passes `os.urandom` as `random_bytes`.
    """
    blocks, weights, sums = block_sums
    # In this unit, a weighted mean of updates is no longer than the longest, whichever blocks each has.
    units = np.sqrt(weights * total_weight)[:, None]
    values = sums / units
    is_gradient = table.get_mask(blocks, TensorKind.GRADIENT)
    is_statistic = table.get_mask(blocks, *STATISTIC_KINDS)
    statistic_fraction = STATISTIC_FRACTION if is_statistic.any() else 0.0
    statistic_std = min(noise_std, MAX_STATISTIC_NOISE_STD)
    _clip_values(values, is_gradient, noise_std * signal_ratio * math.sqrt(1 - statistic_fraction))
    _clip_values(values, is_statistic, statistic_std * signal_ratio * math.sqrt(statistic_fraction))
    for start in range(0, values.size, _CHUNK_VALUE_COUNT):
        chunk = slice(start, start + _CHUNK_VALUE_COUNT)
        stds = np.where(is_statistic.reshape(-1)[chunk], statistic_std, noise_std)
        values.reshape(-1)[chunk] += stds * draw_normals(len(stds), random_bytes)
    is_sent = is_gradient | is_statistic
    if is_trained is not None:
        is_sent &= is_trained
    values *= units
    values[~is_sent] = 0.0
    # Rounding the float64 result to float32 hides the gaps between the values that the sampler can produce.
    return BlockSums(blocks, weights, values.astype(np.float32))


def _clip_values(values: Floats, mask: Mask, clip_norm: float) -> None:
    norm = math.sqrt(np.einsum("ij,ij,ij->", values, values, mask))
    if norm > clip_norm:
        np.multiply(values, clip_norm / norm, out=values, where=mask)


def draw_normals(count: int, random_bytes: RandomBytes) -> Floats:
    """Apply the Box-Muller transform. The state of NumPy's generators can be computed from their output."""
    integers = np.frombuffer(random_bytes(16 * ((count + 1) // 2)), np.uint64) >> np.uint64(11)
    first, second = ((integers + 1) * 2.0**-53).reshape(2, -1)
    radii = np.sqrt(-2 * np.log(first))
    angles = 2 * np.pi * second
    normals: Floats = np.concatenate((radii * np.cos(angles), radii * np.sin(angles)))
    return normals[:count]
