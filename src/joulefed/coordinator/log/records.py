"""Values of the metadata store, and the view that one snapshot of them gives.

Times that end in `at_s` are on the cluster clock (see `cluster_clock`).
"""

import math
from collections.abc import Mapping
from functools import cache, cached_property, reduce
from operator import sub
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.catalog import ModelEntry, ModelState, ModelUse, Retention
from joulefed.errors import JoulefedError
from joulefed.planner.types import ModelQuota, PartitionForecast, RoundSpec
from joulefed.protocol.compatibility import decode_tolerantly
from joulefed.protocol.membership import Membership
from joulefed.protocol.messages import Cohort
from joulefed.protocol.models import DEFAULT_MODEL_ID, DEFAULT_MODEL_NAME
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.protocol.speed import SlowReplica
from joulefed.protocol.training import TrainingState
from joulefed.storage.metadata import Snapshot, list_epoch_keys, parse_membership
from joulefed.storage.refs import LOG_TIERS, BlobRef
from joulefed.storage.slow_replicas import parse_slow_states

ROUND_KEY = "round"
CONTROL_KEY = "control"
COMMANDS_KEY = "commands"


def get_head_key(partition: int) -> str:
    return f"partition/{partition}"


GatewaySerials = dict[str, dict[str, str]]  # By farm and gateway: the certificate that it last used.


class Stored(msgspec.Struct, frozen=True, kw_only=True):
    """Base of every stored value: a MessagePack map with a format version.

    Readers ignore unknown fields. A type overrides the default of `format_version` when a reader that ignored
    a change would get a wrong result.
    """

    format_version: int = 1


StoredT = TypeVar("StoredT", bound=Stored)
encode_stored = msgspec.msgpack.Encoder().encode


def decode_stored(data: bytes, stored_type: type[StoredT]) -> StoredT:
    version, newest = msgspec.msgpack.decode(data, type=Stored).format_version, _get_version(stored_type)
    if version > newest:
        raise JoulefedError(
            f"stored {stored_type.__name__} has format_version={version}; this release reads up to {newest}"
        )
    return decode_tolerantly(data, stored_type)


@cache
def _get_version(stored_type: Any) -> int:
    return int(msgspec.structs.fields(stored_type)[0].default)


class RoundEntry(Stored, frozen=True, kw_only=True, dict=True):
    """The value of `round`. `quorum`, `version`, `model`, `training` and `trained_at_s` are model 0's."""

    round_id: int
    phase: RoundPhase
    quorum: int
    settings: RoundSettings
    opened_at_s: float
    opened_unix_s: float
    closed_at_s: float
    next_open_at_s: float
    version: int
    model: BlobRef
    record: BlobRef  # The record of the newest ended round.
    # The writer's two clocks at the time of writing.
    written_at_s: float = 0.0
    written_unix_s: float = 0.0
    # Gateways of release 0.1.0 that trained since the last cleanup; None in the data of that release.
    outdated_gateway_count: int | None = None
    cleanup_round_id: int = 0  # Versions of earlier rounds may have plot and farm blocks.
    cohort: Cohort | None = None
    training: TrainingState = TrainingState()
    trained_at_s: float = -math.inf
    added_models: tuple[ModelState, ...] = ()
    candidate_ids: frozenset[int] = frozenset()  # Due models that yield to serving ones of equal priority.
    is_skipping: bool = False  # No model was due at the last scheduled opening.

    @cached_property
    def models(self) -> Mapping[int, ModelState]:
        """By model id, including the retired ones."""
        first = ModelState(
            model_id=DEFAULT_MODEL_ID,
            version=self.version,
            blob=self.model,
            settings=self.settings,
            quorum=self.quorum,
            training=self.training,
            trained_at_s=self.trained_at_s,
        )
        return {state.model_id: state for state in (first, *self.added_models)}

    @cached_property
    def due_models(self) -> Mapping[int, ModelState]:
        return {model_id: state for model_id, state in self.models.items() if state.is_due}

    @property
    def total_quorum(self) -> int:
        return sum(state.quorum for state in self.models.values())

    def clear_quorums(self) -> "RoundEntry":
        return self.replace_models(*(replace(state, quorum=0) for state in self.models.values()))

    def replace_models(self, *states: ModelState) -> "RoundEntry":
        """Return this entry with `states` replaced or added."""
        first, *added = {**self.models, **{state.model_id: state for state in states}}.values()
        return replace(
            self,
            version=first.version,
            model=first.blob,
            settings=first.settings,
            quorum=first.quorum,
            training=first.training,
            trained_at_s=first.trained_at_s,
            added_models=tuple(added),
        )

    @property
    def has_ended(self) -> bool:
        return self.phase.has_ended

    @property
    def close_by_s(self) -> float:
        return self.opened_at_s + self.settings.close_after_s

    def build_spec(self) -> RoundSpec:
        quotas = tuple(
            ModelQuota(
                state.model_id,
                state.quorum,
                state.settings.priority,
                state.parameter_count,
                state.settings.lowest_quorum < state.settings.quorum,
                state.model_id in self.candidate_ids,
            )
            for state in self.due_models.values()
        )
        models = quotas if self.added_models else ()
        return RoundSpec(
            self.round_id, self.opened_at_s, self.total_quorum, self.settings, self.cohort, models
        )


class LogMark(msgspec.Struct, frozen=True, array_like=True):
    """The end of every partition's log at one instant."""

    round_id: int
    sequences: tuple[int, ...]  # By partition.

    def precedes_segment(self, partition: int, round_id: int, sequence: int) -> bool:
        return (
            round_id > self.round_id
            or partition >= len(self.sequences)
            or sequence > self.sequences[partition]
        )


class Exclusion(msgspec.Struct, frozen=True, array_like=True):
    """The part of the logs in which `serials` were certainly revoked, or `farm_id` was in quarantine."""

    start: LogMark
    serials: frozenset[str] = frozenset()
    farm_id: str | None = None
    end: LogMark | None = None


class ControlPage(Stored, frozen=True, kw_only=True, dict=True):
    """Entries of `Control` that are stored in a blob (see `control_pages`)."""

    exclusions: tuple[Exclusion, ...] = ()  # Of revoked gateways.
    unknown_key_farm_ids: frozenset[str] = frozenset()

    @cached_property
    def serials(self) -> frozenset[str]:
        return frozenset[str]().union(*(item.serials for item in self.exclusions))

    @property
    def entry_count(self) -> int:
        return len(self.serials) + len(self.unknown_key_farm_ids)


class Control(Stored, frozen=True, kw_only=True, dict=True):
    """The value of `control`, which the operator sets. `model`, `use` and `oldest_version` are model 0's."""

    partition_count: int
    model: ModelSettings
    settings: RoundSettings
    is_paused: bool
    revoked_serials: frozenset[str] = frozenset()
    replica_expiries_unix_s: frozenset[int] = frozenset()  # At each, etcd's connections are closed.
    pruned_round_id: int = 0  # Model 0's blobs of earlier rounds are deleted.
    oldest_version: int = 0  # Earlier ones are pruned, although this one may need their steps.
    restored_round_id: int = 0  # A restore may have dropped receipts of earlier rounds.
    restored_at_s: float = -math.inf  # An earlier measurement may omit jobs that the restore has dropped.
    restore_record: BlobRef | None = None  # The record of round `restored_round_id`.
    awaits_revocations: bool = False  # After a restore, whose backup may predate a revocation.
    backup_command_count: int = 0  # `CommandLog.count` in the backup of the last restore.
    # Enrolled before a restore whose backup has no label key of theirs. They may have had one since.
    unknown_key_farm_ids: frozenset[str] = frozenset()
    quarantined_farm_ids: frozenset[str] = frozenset()
    exclusions: tuple[Exclusion, ...] = ()
    former_partition_counts: tuple[int, ...] = ()  # Before each `cluster grow`.
    former_farm_count: int = 0  # Before the last one.
    renewals: tuple[BlobRef, ...] = ()  # The gateways' renewed certificates.
    hold: tuple[int, float] | None = None  # The newest round's id, and the time, at the last `hold_round`.
    use: ModelUse = ModelUse()
    added_models: tuple[ModelEntry, ...] = ()
    catalog_revision: int = 0
    pages: tuple[BlobRef, ...] = ()
    paged: ControlPage = ControlPage()  # Only in a view: their content, which the fields above include.

    @cached_property
    def models(self) -> Mapping[int, ModelEntry]:
        """By model id, including the retired ones."""
        first = ModelEntry(
            model_id=DEFAULT_MODEL_ID,
            name=DEFAULT_MODEL_NAME,
            specification=self.model,
            settings=self.settings,
            use=self.use,
            pruned_round_id=self.pruned_round_id,
            oldest_version=self.oldest_version,
        )
        return {model.model_id: model for model in (first, *self.added_models)}

    @cached_property
    def active_models(self) -> Mapping[int, ModelEntry]:
        """The unretired ones. There is always one."""
        return {model_id: model for model_id, model in self.models.items() if not model.is_retired}

    def find_serving_model(self, label_kind: str) -> ModelEntry | None:
        models = self.active_models.values()
        return next((model for model in models if model.is_serving and model.label_kind == label_kind), None)

    def get_retention(self, model_id: int) -> Retention:
        model = self.models[model_id]
        return Retention(model.pruned_round_id, model.oldest_version)

    def replace_retention(self, model_id: int, retention: Retention) -> "Control":
        round_id, version = retention
        return self.replace_models(
            replace(self.models[model_id], pruned_round_id=round_id, oldest_version=version)
        )

    def replace_models(self, *models: ModelEntry) -> "Control":
        """Return this value with `models` replaced or added."""
        first, *added = {**self.models, **{model.model_id: model for model in models}}.values()
        return replace(
            self,
            settings=first.settings,
            use=first.use,
            pruned_round_id=first.pruned_round_id,
            oldest_version=first.oldest_version,
            added_models=tuple(added),
        )


class CommandLog(Stored, frozen=True, kw_only=True):
    """The value of `commands`. Each command writes it, even one that leaves `control` as it is."""

    count: int = 0  # A restore raises it to the restored round's id, so it never falls.
    recent_ids: tuple[str, ...] = ()


class Counts(msgspec.Struct, frozen=True, array_like=True):
    """Totals of one round."""

    check_in_count: int = 0  # Distinct sensors.
    assigned_count: int = 0
    offload_count: int = 0
    update_count: int = 0

    def __add__(self, other: "Counts") -> "Counts":
        pairs = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return Counts(*(left + right for left, right in pairs))

    def __sub__(self, other: "Counts") -> "Counts":
        return self + Counts(*(-count for count in msgspec.structs.astuple(other)))


class LogPosition(msgspec.Struct, frozen=True, array_like=True):
    """The end of a partition's log."""

    sequence: int = 0
    newest: BlobRef | None = None  # A segment or a checkpoint.
    round_id: int = 0  # The last round that the partition opened.
    counts: Counts = Counts()
    update_segment: BlobRef | None = None  # The round's last segment with updates.
    retained_round_id: int = 0  # The floor of the receipts, and so of every tier; see `Floors`.
    split_count: int = 0  # How many of `Control.former_partition_counts` the partition has split for.
    added_counts: dict[int, Counts] | None = None  # The part of `counts` of each model besides model 0.

    def get_counts(self, model_id: int | None) -> Counts:
        """Return the counts of one model, with the check-ins of all, or else the totals."""
        added_counts = self.added_counts or {}
        if model_id is None:
            return self.counts
        if model_id == DEFAULT_MODEL_ID:
            return reduce(sub, added_counts.values(), self.counts)
        return replace(added_counts.get(model_id, Counts()), check_in_count=self.counts.check_in_count)

    def is_split_due(self, control: Control) -> bool:
        return self.split_count < len(control.former_partition_counts)


class Floors(NamedTuple):
    """For each of `LOG_TIERS`: the blobs of earlier rounds are deleted. Each is at least the next."""

    payloads: int = 0
    decisions: int = 0
    receipts: int = 0


class StallTotals(msgspec.Struct, frozen=True, array_like=True):
    """See `state/stalls.py`."""

    round_id: int = 0
    writer: str | None = None  # Of the head, at `written_at_s`. A takeover alone changes neither.
    written_at_s: float = -math.inf
    durations_s: dict[str, float] = {}  # By replica.


class Head(Stored, frozen=True, kw_only=True):
    """The value of `partition/<p>`."""

    owner: str | None = None
    position: LogPosition = LogPosition()
    forecast: PartitionForecast = msgspec.field(default_factory=PartitionForecast, name="outlook")
    sensor_count: int = 0
    gateway_count: int = 0
    log_size_bytes: int = 0  # Of the retained rounds.
    # Until release 0.4.0, every tier had the floor in `position`.
    payload_round_id: int = 0
    decision_round_id: int = 0
    stalls: StallTotals = StallTotals()

    def get_floors(self) -> Floors:
        decision_round_id = max(self.decision_round_id, self.position.retained_round_id)
        payload_round_id = max(self.payload_round_id, decision_round_id)
        return Floors(payload_round_id, decision_round_id, self.position.retained_round_id)


class View(Stored, frozen=True, kw_only=True):
    """Every metadata value at one instant."""

    format_version: int = 2  # An earlier release would back up, or restore, only the model `default`.
    revisions: dict[str, int]
    round: RoundEntry
    control: Control
    heads: list[Head]
    membership: Membership | None = None
    commands: CommandLog = CommandLog()
    slow_replicas: dict[str, SlowReplica] = msgspec.field(default_factory=dict)  # By name.

    @property
    def status_revision(self) -> int:
        offset = self.membership.revision_offset if self.membership else 0
        return offset + max(self.revisions[ROUND_KEY], self.revisions[CONTROL_KEY])

    @property
    def is_suspended(self) -> bool:
        """Whether no further round is announced. Sensors keep to the schedule meanwhile."""
        states = self.round.models
        return self.control.is_paused or all(
            states[key].training.is_resting for key in self.control.active_models
        )

    def select_revisions(self, *keys: str) -> Mapping[str, int]:
        return {key: self.revisions.get(key, 0) for key in keys}

    def select_epochs(self, partition: int) -> Mapping[str, int]:
        return self.select_revisions(*list_epoch_keys(self.membership, partition))

    def select_fence(self, partition: int = 0) -> Mapping[str, int]:
        """Return the revisions that a swap compares if it commits a decision that was made on this view.

        The swap may refer to new blobs of `partition`.
        """
        return {**self.select_revisions(ROUND_KEY, CONTROL_KEY), **self.select_epochs(partition)}

    def is_expired(self, ref: BlobRef) -> bool:
        """Return whether the replicas may have deleted `ref`. Any other blob that they lack is lost."""
        for kinds, floor in zip(LOG_TIERS, self.heads[ref.partition].get_floors(), strict=True):
            if ref.kind in kinds:
                return ref.round_id < floor
        return any(
            ref.round_id < model.retention_floors.get(ref.kind, 0) for model in self.control.models.values()
        )

    def sum_counts(self, model_id: int | None = None) -> Counts:
        """Return the newest round's counts over all partitions: of one model, or else of all."""
        return sum((position.get_counts(model_id) for position in self._list_positions()), Counts())

    def count_missing_updates(self) -> dict[int, int]:
        """Return how many updates each due model lacks. Every owner calls this whenever a head changes."""
        missing_counts = {model_id: state.quorum for model_id, state in self.round.models.items()}
        for position in self._list_positions():
            missing_counts[DEFAULT_MODEL_ID] -= position.counts.update_count
            for model_id, counts in (position.added_counts or {}).items():
                missing_counts[model_id] -= counts.update_count
                missing_counts[DEFAULT_MODEL_ID] += counts.update_count
        return {model_id: max(missing_counts[model_id], 0) for model_id in self.round.due_models}

    def get_update_segments(self, model_id: int | None = None) -> list[BlobRef]:
        """Return the newest round's last segment with updates, of each partition with any of the model."""
        return [
            position.update_segment
            for position in self._list_positions()
            if position.update_segment is not None and position.get_counts(model_id).update_count
        ]

    def _list_positions(self) -> list[LogPosition]:
        return [head.position for head in self.heads if head.position.round_id == self.round.round_id]


class BackupView(View, frozen=True, kw_only=True):
    """A view, and the only state of the partitions that a restore keeps."""

    label_key_ids: dict[str, int] = msgspec.field(default_factory=dict)  # By farm.
    gateway_serials: GatewaySerials = msgspec.field(default_factory=dict)
    authority_digest: str | None = None  # Of the cluster's root certificates. Release 0.3.0 wrote none.


def parse_view(snapshot: Snapshot, previous: View | None = None, control: Control | None = None) -> View:
    """Return the view of `snapshot`. It reuses the values that `previous` has at the same revision.

    `control` is the snapshot's, from a `ControlReader`. Without it, the view lacks the entries of its pages.
    """
    revisions = {key: entry.revision for key, entry in snapshot.items()}
    known: dict[str, Any] = {}
    if previous is not None:
        values: dict[str, Any] = {get_head_key(index): head for index, head in enumerate(previous.heads)}
        values |= {ROUND_KEY: previous.round, CONTROL_KEY: previous.control, COMMANDS_KEY: previous.commands}
        known = {
            key: value for key, value in values.items() if revisions.get(key) == previous.revisions.get(key)
        }

    def parse_value(key: str, stored_type: type[StoredT]) -> StoredT:
        return known.get(key) or decode_stored(snapshot[key].value, stored_type)

    control = control or parse_value(CONTROL_KEY, Control)
    head_keys = map(get_head_key, range(control.partition_count))
    membership = parse_membership(snapshot)
    removed_names = membership.removed_names if membership else ()
    slow_states = parse_slow_states(snapshot).items()
    return View(
        revisions=revisions,
        round=parse_value(ROUND_KEY, RoundEntry),
        control=control,
        heads=[parse_value(key, Head) if key in snapshot else Head() for key in head_keys],
        membership=membership,
        slow_replicas={name: state for name, state in slow_states if state and name not in removed_names},
        commands=parse_value(COMMANDS_KEY, CommandLog) if COMMANDS_KEY in snapshot else CommandLog(),
    )
