"""Validation of one model: what gateways report, and what the leader concludes (journal/validation.md)."""

from typing import Annotated

import msgspec
from msgspec import Meta

from joulefed.protocol.fields import MAX_QUANTITY, Counter

MAX_VALIDATION_LOSS = 4.61  # Per label: that of a bit whose probability was 1%.
MAX_HELD_OUT_COUNT = 2048  # Per gateway.
RECENT_VERSION_COUNT = 4  # A gateway scores these and the best one, since a decision can lag short rounds.
MAX_METRIC_COUNT = 4
METRIC_NAME_PATTERN = r"^[a-z][a-z0-9_]{0,31}\Z"

MetricName = Annotated[str, Meta(pattern=METRIC_NAME_PATTERN)]
MetricValue = Annotated[float, Meta(ge=-MAX_QUANTITY, le=MAX_QUANTITY)]
Metrics = Annotated[dict[MetricName, MetricValue], Meta(max_length=MAX_METRIC_COUNT)]
DeclaredLoss = Annotated[float, Meta(ge=-MAX_VALIDATION_LOSS, le=MAX_VALIDATION_LOSS)]  # Negative by noise.


class VersionLoss(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: Counter
    loss: DeclaredLoss  # The mean over the held-out labels.
    metrics: Metrics | None = None  # The trainer's own.


class Validation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A gateway's scores. All of `losses` are on the same labels, which no job gets."""

    label_tag: Counter  # Changes with any of the gateway's labels, held out or not.
    label_count: Annotated[int, Meta(ge=0, le=MAX_HELD_OUT_COUNT)] = 0
    losses: Annotated[tuple[VersionLoss, ...], Meta(max_length=RECENT_VERSION_COUNT + 1)] = ()
    # Of each loss; 0 for exact ones. Most of the noise is common to all of `losses`.
    noise_std: Annotated[float, Meta(ge=0, le=MAX_VALIDATION_LOSS)] = 0.0
    has_budget: bool = False  # Whether the gateway's batches have noise, and much of its budget is left.


class ValidationFigures(msgspec.Struct, frozen=True):
    """What the owners of one or more partitions know about their unexcluded gateways."""

    farms: tuple[tuple[Validation, ...], ...] = ()  # By farm: its active gateways that have losses.
    unscored_farm_count: int = 0  # Those with labels whose gateways have declared no `Validation`.
    label_digest: int = 0  # The sum of all label tags.


class VersionScore(msgspec.Struct, frozen=True, kw_only=True):
    """The fleet's result for one version, on held-out labels."""

    version: int
    loss: float
    loss_change: float | None = None  # Against the best version until then, on the same labels.
    is_best: bool  # Whether it replaced that version.
    label_count: int
    farm_count: int
    metrics: dict[str, float] = msgspec.field(default_factory=dict)  # The median over the farms.
    noise_std: float = 0.0  # That of the farms in `loss`. `loss_change` has less.
    has_budget: bool = False  # At most of the farms.


class TrainingState(msgspec.Struct, frozen=True, kw_only=True):
    """Which version of a model the forecasts use, and whether it trains."""

    best_version: int | None = None  # None while the model is unvalidated.
    pinned_version: int | None = None
    rollback_version: int = 0  # The newest one that an operator has republished.
    last_copy: tuple[int, int] | None = None  # The newest republished version, and its source.
    is_resting: bool = False
    input_digest: int = 0  # Of the labels and the settings, when `best_version` last changed.
    scores: tuple[VersionScore, ...] = ()  # Of the last scored versions, oldest first.

    @property
    def served_version(self) -> int | None:
        """The version of the forecasts, or None if each gateway chooses its own."""
        return self.best_version if self.pinned_version is None else self.pinned_version

    @property
    def kept_versions(self) -> set[int]:
        """The versions besides the newest that gateways can fetch."""
        return {version for version in (self.best_version, self.pinned_version) if version is not None}
