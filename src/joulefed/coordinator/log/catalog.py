"""What `control` and `round` store about each model."""

import math
from typing import NamedTuple

import msgspec

from joulefed.protocol.hyperparameters import Hyperparameters
from joulefed.protocol.models import DEFAULT_LABEL_KIND, ModelRole, Trial
from joulefed.protocol.packages import SignedPackage
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.protocol.training import TrainingState
from joulefed.storage.refs import BlobKind, BlobRef, get_model_kind, get_package_kind

DELETED_ROUND_ID = 2**62  # The `pruned_round_id` of a retired model whose versions are all pruned.


class Retention(NamedTuple):
    """Which versions of one model can be read."""

    round_id: int  # They need no blob of an earlier round.
    oldest_version: int


class ModelUse(msgspec.Struct, frozen=True, kw_only=True):
    """What the operator's commands change, besides the settings. The defaults are those of a new cluster."""

    role: ModelRole = ModelRole.SERVING
    trial: Trial | None = None  # It limits the farms that train a candidate.
    trial_quorum: int | None = None  # While a promotion has raised the quorum: its value before that.
    promotion_number: int = 0  # Of a serving model: the catalog's revision when it began to serve.
    predecessor_id: int | None = None  # The model that served before it, and does again after a demotion.
    retired_serial: int | None = None  # Of its package's signature at its last retirement.


class ModelEntry(msgspec.Struct, frozen=True, kw_only=True):
    """A model in `control`."""

    model_id: int
    name: str
    specification: ModelSettings
    settings: RoundSettings
    use: ModelUse = ModelUse()
    pruned_round_id: int = 0  # Its blobs of earlier rounds are deleted.
    oldest_version: int = 0  # Earlier ones are pruned, or never existed.
    label_kind: str = DEFAULT_LABEL_KIND
    # The rest is recorded only for an added model, whose trainer the replicas never import.
    channel_names: tuple[str, ...] = ()
    hyperparameter_defaults: Hyperparameters | None = None
    first_version: int = 0  # After a restore, it is above every version that a gateway may have seen.
    first_blob: BlobRef | None = None  # Of `first_version`, which no round has published.
    untrained_version: int = 0  # `first_version`, or its number after a restore that preceded any training.
    package: SignedPackage | None = None
    package_blob: BlobRef | None = None  # Its wheel, which is deleted with its last version.

    @property
    def retention_floors(self) -> dict[BlobKind, int]:
        """Its blobs of earlier rounds are deleted."""
        floors = {get_model_kind(self.model_id): self.pruned_round_id}
        if self.package_blob is not None and self.is_deleted:
            floors[get_package_kind(self.model_id)] = DELETED_ROUND_ID
        return floors

    @property
    def is_retired(self) -> bool:
        return self.use.role is ModelRole.RETIRED

    @property
    def is_serving(self) -> bool:
        return self.use.role is ModelRole.SERVING

    @property
    def is_deleted(self) -> bool:
        return self.pruned_round_id == DELETED_ROUND_ID

    @property
    def trial(self) -> Trial | None:
        """A promotion suspends the trial, and a demotion resumes it."""
        return None if self.is_serving else self.use.trial


class ModelState(msgspec.Struct, frozen=True, kw_only=True):
    """A model in `round`."""

    model_id: int
    version: int  # The newest.
    blob: BlobRef
    settings: RoundSettings  # As fixed for the round.
    quorum: int = 0  # 0 unless the round trains the model.
    training: TrainingState = TrainingState()
    trained_at_s: float = -math.inf  # When the last round opened that published a version from updates.
    parameter_count: int = 0  # Of an added model, whose batches are dense.

    @property
    def is_due(self) -> bool:
        return self.quorum > 0
