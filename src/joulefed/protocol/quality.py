"""The operator API's view of the model's quality."""

from enum import StrEnum

import msgspec

from joulefed.protocol.models import Comparison
from joulefed.protocol.training import ValidationFigures

MAX_LISTED_OUTLIER_COUNT = 20


class OutlierCause(StrEnum):
    LOSS = "loss"  # As the gateway reports it.
    UPDATES = "updates"  # The norm of their mean, as the coordinator measures it.


class Outlier(msgspec.Struct, frozen=True):
    farm_id: str
    gateway_id: str
    cause: OutlierCause
    value: float
    typical_value: float
    model_name: str | None = None  # Of the updates, if the cluster has several models.

    def describe_cause(self) -> str:
        measure = (
            "loss on its newest observations"
            if self.cause is OutlierCause.LOSS
            else "norm of its mean update" + (f" of {self.model_name!r}" if self.model_name else "")
        )
        return (
            f"Farm {self.farm_id!r} stands out at gateway {self.gateway_id!r}: "
            f"the {measure} is {self.value:.3g}, against {self.typical_value:.3g}."
        )


class Quality(msgspec.Struct, frozen=True, kw_only=True):
    """Means over the observations that gateways scored before training on them; None without any."""

    observation_count: int = 0
    loss: float | None = None
    loss_standard_error: float | None = None
    untrained_loss: float | None = None
    outlier_count: int = 0
    outliers: tuple[Outlier, ...] = ()  # The most extreme ones of each cause.


class GatewayFigures(msgspec.Struct, frozen=True):
    """What a partition's owner tells the leader about its active gateways."""

    names: list[tuple[str, str]]  # (farm_id, gateway_id)
    rows: bytes  # One `coordinator.state.quality.FIGURES_DTYPE` per name.
    has_randomized_labels: bool = False  # At any gateway with scores.
    # By model name, or "" for the only one: a `coordinator.state.quality.SIZES_DTYPE` per name.
    update_sizes: dict[str, bytes] = {}
    validations: dict[int, ValidationFigures] = {}  # By model id, for the models that hold out labels.
    comparisons: dict[int, list[list[Comparison]]] = {}  # By candidate's id, then by farm, then by gateway.
