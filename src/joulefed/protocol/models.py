"""How the models of a cluster are identified, and what a gateway reports about each.

A model has a name and a *model id*, and neither is ever reused. Its *index*, the id modulo 16, differs from
that of every other unretired model, and selects its bit in a mask and its column in an array.

Messages and records keep the values of model 0, `default`, in the fields that they had before release 0.5.0.
Their accessors present all models alike.
"""

from enum import StrEnum
from functools import lru_cache
from typing import Annotated, Final

import msgspec
from blake3 import blake3
from msgspec import Meta

from joulefed.protocol.fields import Count, Counter, Name
from joulefed.protocol.training import MAX_HELD_OUT_COUNT, DeclaredLoss

MODEL_PROTOCOL_VERSION = 4  # Earlier gateways train only model 0.
MAX_MODEL_COUNT = 16  # Of unretired models.
MAX_TRIAL_FARM_COUNT = 100  # Of named farms. The metadata store holds them.
DEFAULT_MODEL_ID: Final = 0
DEFAULT_MODEL_NAME: Final = "default"
DEFAULT_LABEL_KIND: Final = "default"
MODEL_NAME_PATTERN = r"^[a-z][a-z0-9_-]{0,31}\Z"  # Safe as a directory name and as a level of an MQTT topic.

ModelId = Count
ModelName = Annotated[str, Meta(pattern=MODEL_NAME_PATTERN)]
LabelKind = Annotated[str, Meta(pattern=MODEL_NAME_PATTERN)]
ModelBits = Annotated[int, Meta(ge=0, lt=2**MAX_MODEL_COUNT)]


def get_model_index(model_id: int) -> int:
    return model_id % MAX_MODEL_COUNT


def get_model_bit(model_id: int) -> int:
    return 1 << get_model_index(model_id)


class ModelRole(StrEnum):
    SERVING = "serving"  # It gives the forecast of its kind of label.
    CANDIDATE = "candidate"  # It trains, and is compared with the serving model.
    RETIRED = "retired"  # Only its versions remain.


class Trial(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The farms that train a candidate: those in `farm_ids`, and a `fraction` of all."""

    farm_ids: Annotated[frozenset[Name], Meta(max_length=MAX_TRIAL_FARM_COUNT)] = frozenset()
    fraction: Annotated[float, Meta(ge=0, le=1)] = 0.0  # A larger one includes the farms of a smaller one.

    def __post_init__(self) -> None:
        if not self.farm_ids and not self.fraction:
            raise ValueError("a trial needs farm_ids or a positive fraction")

    def estimate_farm_count(self, total_count: int) -> float:
        """Return how many of `total_count` farms take part."""
        return min(len(self.farm_ids) + self.fraction * total_count, total_count)

    def is_small(self, total_count: int, min_cohort_size: int) -> bool:
        """Return whether all of its farms can join a round at no more than the smallest cohort's cost."""
        return self.estimate_farm_count(total_count) <= min_cohort_size

    def includes_farm(self, farm_id: str) -> bool:
        return farm_id in self.farm_ids or _compute_trial_position(farm_id) < self.fraction


@lru_cache(maxsize=2**16)
def _compute_trial_position(farm_id: str) -> float:
    """Return a number in [0, 1) that is independent of the farm's partition and of its cohort."""
    return int.from_bytes(blake3(farm_id.encode()).digest(16)[12:], "little") / 2**32


class ModelFault(StrEnum):
    """Why a gateway cannot run a model. A code cannot reveal any of the farm's data."""

    TRAINER_NOT_ALLOWED = "trainer_not_allowed"
    TRAINER_FAILED_TO_LOAD = "trainer_failed_to_load"
    MISSING_CHANNEL = "missing_channel"
    OTHER_LABEL_RANGE = "other_label_range"
    JOBS_FAILING = "jobs_failing"
    MISSING_DEPENDENCY = "missing_dependency"
    # The rest concerns a trainer that the cluster delivers.
    FETCHING_PACKAGE = "fetching_package"
    SIGNATURE_INVALID = "signature_invalid"
    SIGNATURE_OUTDATED = "signature_outdated"
    PACKAGE_INVALID = "package_invalid"
    PACKAGE_NOT_STORED = "package_not_stored"
    TRAINER_NOT_APPROVED = "trainer_not_approved"
    SANDBOX_UNAVAILABLE = "sandbox_unavailable"
    MEMORY_EXCEEDED = "memory_exceeded"


class Comparison(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The mean losses of a candidate and of the serving model of its kind, on the same held-out labels."""

    version: Counter
    serving_model_id: ModelId
    serving_version: Counter
    label_count: Annotated[int, Meta(ge=1, le=MAX_HELD_OUT_COUNT)]
    loss: DeclaredLoss
    serving_loss: DeclaredLoss
