"""Round and model settings."""

from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta

from joulefed.protocol.fields import MAX_QUANTITY, Count, NonNegative, Positive, PositiveCount
from joulefed.protocol.hyperparameters import Hyperparameters
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.tensors import TensorKind

MAX_PARAMETER_COUNT = 2**22
CLOSE_FRACTION = 0.95  # Of the deadline.
DEFAULT_MAX_NOISE_STD = 0.1
MAX_NOISE_FACTOR = 20  # A batch's noise over its version's. Beyond 400 batches, a version has less noise.
PrecisionBits = Literal[32, 8, 4, 1]
DITHERED_BITS: Final = (
    1  # Applies to dense arrays. A round at this precision rounds the others to SLICED_BITS.
)
SLICED_BITS: Final = 4
DITHERED_STEP_BITS = 0.63
PER_MODEL_SETTING_NAMES = frozenset(
    {
        "quorum",
        "min_quorum",
        "clip_norm",
        "noise_std",
        "rest_after_versions",
        "force_rounds",
        "hyperparameters",
        "priority",
        "training_period_s",
    }
)
RoundDuration = Annotated[float, Meta(ge=0.001, le=MAX_QUANTITY)]  # The planner divides by it.
# A rate in Gbit/s or Mbit/s by mistake would reserve the link for hours, also after its correction.
LinkRate = Annotated[float, Meta(ge=1e6, le=MAX_QUANTITY)]
NoiseStd = Annotated[float, Meta(ge=1e-12, le=MAX_QUANTITY)]  # A gateway divides by a fraction of it.


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Base of every settings table: immutable, and an unknown key is an error."""


class RoundSettings(Settings, frozen=True, kw_only=True):
    """Settings that the coordinator fixes for a round when it opens the round.

    Each model has its own values of `PER_MODEL_SETTING_NAMES`. The others are the same for all models.
    """

    quorum: PositiveCount
    # Lets a round open with a lower quorum while energy is short. Off by default, because such a version
    # averages fewer updates. Set it for a solar fleet that loses rounds at night (journal/planner.md).
    min_quorum: PositiveCount | None = None
    period_s: RoundDuration = 900.0
    deadline_s: RoundDuration = 600.0
    reserve_j: NonNegative = 2.0
    policy: PolicyName = PolicyName.INCREMENTAL
    batch_interval_s: Positive = 0.25  # How long a gateway holds an urgent update or check-in.
    clip_norm: Positive = 10.0  # Upper bound on the L2 norm of one sensor's update.
    max_weight: Positive = 1000.0  # Upper bound on the weight of one sensor's update.
    precision_bits: PrecisionBits = DITHERED_BITS  # Per parameter, of a batch's sums and of a version's step.
    # Per parameter of a version, from all farms together. Default: derived from the model's size.
    noise_std: NoiseStd | None = None
    min_cohort_size: PositiveCount = 1000  # At least so many gateways take part from a round's opening.
    link_bps: LinkRate = 1e9  # Of each replica's network link. Large batches are spread out to fit it.
    # Of a custom model: after this many versions without a lower validation loss, it returns to the best.
    rest_after_versions: PositiveCount = 6
    # Trains from the newest version in every period, whatever its validation. Off by default, because that
    # spends energy on a model that overfits. Set it if a program needs every version (journal/validation.md).
    force_rounds: bool = False
    hyperparameters: Hyperparameters = msgspec.field(default_factory=dict)  # For a custom trainer.
    priority: Annotated[int, Meta(ge=-100, le=100)] = 0  # The model with the highest gets scarce energy.
    training_period_s: RoundDuration | None = None  # Between two versions of the model. Default: `period_s`.

    def __post_init__(self) -> None:
        if self.lowest_quorum > self.quorum:
            raise ValueError(f"round.min_quorum={self.min_quorum} exceeds round.quorum={self.quorum}")
        if self.deadline_s > self.period_s:
            raise ValueError(f"round.deadline_s={self.deadline_s:g} exceeds round.period_s={self.period_s:g}")

    @property
    def lowest_quorum(self) -> int:
        return self.min_quorum or self.quorum

    @property
    def max_noise_std(self) -> float:
        return compute_max_noise_std(self.noise_std)

    @property
    def bits_per_parameter(self) -> float:
        """The expected size of a batch or a step of slices, per parameter that it covers."""
        return max(self.precision_bits, SLICED_BITS)

    @property
    def dense_batch_bits(self) -> float:
        """The same for a batch in which every update has the whole model."""
        return self.precision_bits

    @property
    def dense_step_bits(self) -> float:
        return DITHERED_STEP_BITS if self.precision_bits == DITHERED_BITS else self.precision_bits

    @property
    def close_after_s(self) -> float:
        """When a round short of quorum closes. The rest of the deadline is reserved for publishing."""
        return CLOSE_FRACTION * self.deadline_s


def compute_max_noise_std(version_noise_std: float | None) -> float:
    """Return the most noise per value of one batch's mean. It bounds what a lying farm can add."""
    return DEFAULT_MAX_NOISE_STD if version_noise_std is None else MAX_NOISE_FACTOR * version_noise_std


def check_cluster_policy(settings: RoundSettings) -> None:
    """Raise ValueError for a policy that exists only for comparison in the simulator."""
    if settings.policy not in (PolicyName.INCREMENTAL, PolicyName.BATCH):
        raise ValueError(f"round.policy={settings.policy} is for the simulator; use incremental or batch")


class ModelLayout(msgspec.Struct, frozen=True):
    """A model is a float32 array of shape (block_count, block_size)."""

    block_count: PositiveCount
    block_size: PositiveCount


class ModelSettings(Settings, frozen=True, kw_only=True):
    """The trainer and the model's size. They are fixed for the lifetime of the model."""

    trainer: str = "joulefed.learning.disease:create_trainer"
    parameter_count: Annotated[int, Meta(ge=1, le=MAX_PARAMETER_COUNT)] = 524288
    block_size: PositiveCount = 256
    initial_weights: str | None = None  # Path of a .safetensors or .npz file.
    # The named tensors of that file, for `model export`. The coordinator records them with version 0.
    tensor_shapes: dict[str, tuple[Count, ...]] | None = None
    # In a file, overrides of the inferred kinds. The coordinator records those of all tensors but gradients.
    tensor_kinds: dict[str, TensorKind] | None = None

    def __post_init__(self) -> None:
        if self.parameter_count % self.block_size:
            raise ValueError(
                f"model.parameter_count={self.parameter_count} is not a multiple of "
                f"model.block_size={self.block_size}"
            )

    def list_differences(self, expected: "ModelSettings") -> list[str]:
        """Describe each setting that gives the weights another meaning than `expected` gives them."""
        return [
            f"model.{name}={getattr(self, name)} differs from {getattr(expected, name)}"
            for name in ("trainer", "parameter_count", "block_size")
            if getattr(self, name) != getattr(expected, name)
        ]

    @property
    def is_validated(self) -> bool:
        """Whether farms hold out labels. The built-in model is too small to overfit, so it trains on all."""
        return self.trainer != ModelSettings().trainer

    @property
    def layout(self) -> ModelLayout:
        return ModelLayout(self.parameter_count // self.block_size, self.block_size)
