"""The labels that no job trains on, and the bounded loss of a version on them."""

import math
from collections.abc import Mapping

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from joulefed.learning.blocks import Floats, Values
from joulefed.learning.labels import MIN_BIT_PROBABILITY, compute_bit_losses, decode_label_bits
from joulefed.learning.series import Observations, Times

DAY_S = 86400
DAYS_PER_HELD_OUT_DAY = 5
MIN_TRAINING_DAY_COUNT = 4


def find_held_out_rows(farm_id: str, times_s: Times) -> NDArray[np.bool_]:
    """Return the mask of one plot's held-out labels. Changing this would validate on trained labels.

    A farm's plots share its weather, so it holds out whole days: a pseudorandom one of every five, which no
    scouting schedule coincides with. A plot's first days always train, so that a small pilot can.
    """
    days = times_s // DAY_S
    windows, window_indexes = np.unique(days // DAYS_PER_HELD_OUT_DAY, return_inverse=True)
    digests = b"".join(blake3(f"{window}\0{farm_id}".encode()).digest(4) for window in windows.tolist())
    offsets = np.frombuffer(digests, "<u4") % DAYS_PER_HELD_OUT_DAY
    is_held_out: NDArray[np.bool_] = days % DAYS_PER_HELD_OUT_DAY == offsets[window_indexes]
    is_held_out &= np.unique(days, return_inverse=True)[1] >= MIN_TRAINING_DAY_COUNT
    return is_held_out


def split_history(farm_id: str, history: Observations) -> tuple[Observations, Observations]:
    """Return the training labels and the held-out labels of one plot."""
    is_held_out = find_held_out_rows(farm_id, history.times_s)
    training = Observations(history.times_s[~is_held_out], history.values[~is_held_out])
    return training, Observations(history.times_s[is_held_out], history.values[is_held_out])


def compute_validation_losses(
    predictions: Mapping[int, Floats], labels: Values, value_range: tuple[float, float]
) -> dict[int, float]:
    """Return each version's mean loss. `predictions` has one value per label, by version.

    The loss is the negative log likelihood of the randomized bit. A true label between the ends of
    `value_range` counts its divergence instead, which is 0 for an exact prediction. A missing prediction
    has the highest loss.
    """
    low, high = value_range
    label_bits = decode_label_bits(labels, value_range)
    is_fraction = (label_bits.bits > 0) & (label_bits.bits < 1)
    entropies = np.where(is_fraction, compute_bit_losses(label_bits.bits.astype(np.float64), label_bits), 0)
    mean_losses = {}
    for version, values in predictions.items():
        losses = compute_bit_losses((values - low) / (high - low), label_bits) - entropies
        losses[~np.isfinite(values)] = -math.log(MIN_BIT_PROBABILITY)
        mean_losses[version] = max(float(losses.mean()), 0.0)
    return mean_losses
