"""Randomized response: the labels from which everything that leaves a farm is computed.

Every draw is a keyed function of an observation's plot and time, so each job, round and gateway sees the same
label. No draw depends on the value, so a corrected value reveals that it changed, but not in which direction.
"""

import math
from collections.abc import Mapping
from typing import Annotated, Any, NamedTuple

import numpy as np
from blake3 import blake3
from msgspec import Meta

from joulefed.learning.blocks import Floats, Values
from joulefed.learning.series import Observations, Times, encode_rows
from joulefed.learning.trainer import Evaluation, Trainer
from joulefed.protocol.fields import Counter
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.settings import Settings

LABEL_KEY_BYTES = 32
DEFAULT_LABEL_EPSILON = 2.0
MIN_LABEL_EPSILON = 0.1
LabelEpsilon = Annotated[float, Meta(ge=MIN_LABEL_EPSILON)]  # Infinity selects the true labels.
POLICY_FIXES = {
    LabelPolicy.UNSUPPORTED_TRAINER: (
        "set label_epsilon = inf in gateway.toml to train on the true labels, "
        "or accepts_randomized_labels = True in the trainer"
    ),
    LabelPolicy.MISSING_KEY: (
        "on the farm, repeat `joulefed gateway observations import` with FARM.labels.key beside the file; "
        "add --new-label-key if no file and no gateway has that key"
    ),
    LabelPolicy.NO_OBSERVATIONS: "on the farm, run `joulefed gateway observations import` for this gateway",
    LabelPolicy.TOO_FEW_DAYS: (
        "import more days of observations, or set update_signal_ratio = inf in gateway.toml to send no noise"
    ),
    LabelPolicy.BUDGET_SPENT: "raise update_epsilon in gateway.toml, if the farm agrees",
}

# One rounds the label, and the others are the gaps between arrivals. At MIN_LABEL_EPSILON, more arrivals than
# that have a probability of 1e-10.
_DRAW_COUNT = 16
MIN_BIT_PROBABILITY = 0.01  # Bounds the loss of a label that was not randomized.


class LabelKey(Settings, frozen=True):
    """The key that all gateways of one farm share. Whoever has `secret` can undo the randomization."""

    secret: Annotated[bytes, Meta(min_length=LABEL_KEY_BYTES, max_length=LABEL_KEY_BYTES)]
    # The successor of a lost key names it, and skips the observations that it may have randomized.
    replaced_key_id: Counter | None = None
    start_unix_s: Counter = 0

    @property
    def key_id(self) -> int:
        """48 bits that tell keys apart. They reveal no draw, whose input starts with a number."""
        return int.from_bytes(blake3(b"key id", key=self.secret).digest(6), "little")

    def derive_secret(self, kind: str) -> bytes:
        """Return the key of the draws of `kind`. With shared draws, a known label would reveal the others."""
        if kind == DEFAULT_LABEL_KIND:
            return self.secret
        return blake3(f"kind\0{kind}".encode(), key=self.secret).digest()


class LabelBits(NamedTuple):
    """Labels as the outcomes of randomized response. Both arrays are float32 (m,)."""

    bits: Values  # 1 for the high end of the range and 0 for the low end. A true label may lie between.
    flip_probabilities: Values  # 0 for a true label.


def accepts_randomized_labels(trainer: Trainer) -> bool:
    return bool(getattr(trainer, "accepts_randomized_labels", False))


def choose_label_policy(trainer: Trainer, epsilon: float) -> LabelPolicy:
    if math.isinf(epsilon):
        return LabelPolicy.OPTED_OUT
    return LabelPolicy.RANDOMIZED if accepts_randomized_labels(trainer) else LabelPolicy.UNSUPPORTED_TRAINER


def randomize_labels(
    observations: Observations,
    plot_id: str,
    key: bytes,
    epsilons: Floats | float,
    value_range: tuple[float, float],
) -> Observations:
    """Return labels whose mean over all keys is the true value. An infinite epsilon keeps its label.

    A label is rounded at random to an end of `value_range`, flipped with probability 1 / (1 + e^epsilon), and
    then debiased, which puts it outside the range. It flips once per arrival of a Poisson process, which runs
    longer for a lower epsilon. So the labels of several epsilons reveal no more than that of the highest.
    """
    low, high = value_range
    draws = _draw_uniforms(key, plot_id, observations.times_s)
    is_high = low + draws[:, 0] * (high - low) < observations.values
    correlations = np.tanh(np.divide(epsilons, 2))  # 1 - 2 * flip probability.
    arrival_times = -np.log(draws[:, 1:]).cumsum(axis=1)
    flip_counts = (-np.log(correlations) / 2 > arrival_times.T).sum(axis=0)
    signs = np.where(is_high ^ (flip_counts % 2 == 1), 1.0, -1.0)
    debiased = (low + high) / 2 + signs * (high - low) / 2 / correlations
    values = np.where(np.isinf(epsilons), observations.values, debiased)
    return Observations(observations.times_s, values.astype(np.float32))


def compute_label_tag(histories: Mapping[str, Observations], key: bytes) -> int:
    """Return a 32-bit digest of `histories`. An unkeyed one would reveal each day's new labels."""
    hasher = blake3(b"label tag", key=key)
    for _, history in sorted(histories.items()):
        hasher.update(encode_rows(history.times_s, history.values[:, None]))
    return int.from_bytes(hasher.digest(4), "little")


def decode_label_bits(labels: Values, value_range: tuple[float, float] = (0.0, 1.0)) -> LabelBits:
    """Undo the debiasing of `randomize_labels`. `value_range` is the trainer's `observation_range`.

    A label's side of the range is its bit, and its distance from the range gives its flip probability.
    """
    low, high = value_range
    fractions = (labels - np.float32(low)) / np.float32(high - low)
    inverse_correlations = np.maximum(np.abs(2 * fractions - 1), 1)
    return LabelBits(fractions.clip(0, 1), (1 - 1 / inverse_correlations) / 2)


def compute_bit_probabilities(risks: Any, flip_probabilities: Any) -> Any:
    """Return the probability of a bit of 1, if the true label is 1 with the probability `risks`.

    Its cross-entropy with the bits is their negative log likelihood. The arguments are both NumPy arrays,
    or both tensors of a library such as PyTorch, which can then differentiate the result.
    """
    return flip_probabilities + (1 - 2 * flip_probabilities) * risks


def compute_bit_losses(risks: Floats, labels: LabelBits) -> Floats:
    """Return the negative log likelihood of each bit, from 0 to -log(MIN_BIT_PROBABILITY)."""
    probabilities = compute_bit_probabilities(risks.clip(0, 1), labels.flip_probabilities)
    probabilities = probabilities.clip(MIN_BIT_PROBABILITY, 1 - MIN_BIT_PROBABILITY)
    losses: Floats = -labels.bits * np.log(probabilities) - (1 - labels.bits) * np.log1p(-probabilities)
    return losses


def evaluate_risks(risks: Floats, labels: Values) -> Evaluation:
    """Return the result of `evaluate_slice` for labels in (0, 1). A risk of NaN is left out."""
    is_covered = np.isfinite(risks)
    losses = compute_bit_losses(risks[is_covered], decode_label_bits(labels[is_covered]))
    return Evaluation(float(losses.sum()), len(losses))


def _draw_uniforms(key: bytes, plot_id: str, times_s: Times) -> Floats:
    """Return float64 (len(times_s), _DRAW_COUNT) in (0, 1). Changing this would randomize labels twice."""
    digests = b"".join(
        blake3(f"{time_s}\0{plot_id}".encode(), key=key).digest(4 * _DRAW_COUNT)
        for time_s in times_s.tolist()
    )
    uniforms: Floats = (np.frombuffer(digests, "<u4") + 0.5) / 2**32
    return uniforms.reshape(-1, _DRAW_COUNT)
