"""Parameters and results of the operator API, which speaks JSON."""

from collections.abc import Sequence
from enum import StrEnum
from itertools import zip_longest
from operator import attrgetter
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from joulefed.protocol.codec import compute_partition
from joulefed.protocol.fields import Count, Counter, Name, NonNegative
from joulefed.protocol.hyperparameters import Hyperparameters
from joulefed.protocol.membership import (
    MAX_PORT,
    REPLICA_NAME_PATTERN,
    MemberState,
    Move,
    PartitionCount,
    ReplicaAddress,
)
from joulefed.protocol.models import (
    DEFAULT_LABEL_KIND,
    DEFAULT_MODEL_ID,
    DEFAULT_MODEL_NAME,
    LabelKind,
    ModelFault,
    ModelName,
    ModelRole,
    Trial,
)
from joulefed.protocol.outcomes import LabelPolicy, RoundPhase
from joulefed.protocol.packages import SignedPackage
from joulefed.protocol.quality import Quality
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.protocol.speed import SlowReplica
from joulefed.protocol.training import TrainingState, VersionScore

MAX_ROUNDS_PER_PAGE = 1000
MAX_LISTED_BATTERY_COUNT = 50_000
MAX_RENEWALS_PER_PAGE = 400
MAX_REPLACED_SERIALS = 32
MAX_PAGED_SERIAL_COUNT = 10_000  # Two such lists fit in a request.
MAX_RECENT_COMMAND_COUNT = 64  # The cluster recognizes the retry of so many.
MAX_GATEWAY_SILENCE_S = 43_200.0  # A gateway without sensors only declares its health, up to 9 hours apart.
ENERGY_BIN_EDGES_J = (0.0, 1.0, 2.0, 3.0, 4.0, 6.0, 8.0, 10.0, 12.0, 15.0, 18.0, 25.0, 100.0, 1000.0)


class Parameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The query of a GET request, or the JSON body of a POST request."""


class Command(msgspec.Struct, frozen=True):
    """Every attempt of a command has one `command_id`. It applies only while no other command has."""

    command_id: Name
    expected_count: Counter  # `ClusterStatus.command_count`.


class FleetQuery(Parameters, frozen=True):
    partition: Counter | None = None  # Only the farms of this one.
    is_partial: bool = False  # Leave out each partition of a group whose owner does not answer.


class ComparisonQuery(Parameters, frozen=True):
    is_partial: bool = False  # As in `FleetQuery`.


class RoundsQuery(Parameters, frozen=True):
    limit: Annotated[int, Meta(ge=1, le=MAX_ROUNDS_PER_PAGE)] = 20
    before_round_id: Counter | None = None
    name: ModelName | None = None  # Lists only the rounds of this model, with its own figures.


class RoundQuery(Parameters, frozen=True):
    round_id: Counter | None = None  # Default: the newest training round that has ended.


class LedgerQuery(Parameters, frozen=True):
    round_id: Counter
    partition: Count
    # Selects that checkpoint of the round: the predecessor of the segments in an earlier reply.
    checkpoint_digest: Annotated[str, Meta(pattern="^([0-9a-f]{64})?$", max_length=64)] = ""


class ModelChoice(Parameters, frozen=True, kw_only=True):
    name: ModelName = DEFAULT_MODEL_NAME


class NamedModel(Parameters, frozen=True):
    name: ModelName


class TrialChoice(NamedModel, frozen=True):
    trial: Trial | None = None  # Default: every farm.


class NewModel(TrialChoice, frozen=True, kw_only=True):
    specification: ModelSettings
    weights: bytes  # Its first version: float32, little-endian.
    settings: dict[str, Any]  # Its own round settings, with at least `quorum`.
    label_kind: LabelKind = DEFAULT_LABEL_KIND
    # These two are the trainer's.
    channel_names: Annotated[tuple[Name, ...], Meta(max_length=256)] = ()
    hyperparameter_defaults: Hyperparameters | None = None
    # Without these two, each farm installs the trainer.
    package: SignedPackage | None = None
    wheel: bytes = b""


class NewSignature(NamedModel, frozen=True):
    package: SignedPackage


class ModelQuery(ModelChoice, frozen=True):
    version: Counter | None = None  # Default: the newest.


class SensorQuery(Parameters, frozen=True):
    sensor_id: Name | None = None
    farm_id: Name | None = None
    limit: Annotated[int, Meta(ge=1, le=5000)] = 1000
    offset: Count = 0  # Skips the first sensors of `farm_id`.
    is_partial: bool = False  # As in `FleetQuery`.

    def __post_init__(self) -> None:
        if self.sensor_id is None and self.farm_id is None:
            raise ValueError("sensor_id or farm_id is required")
        if self.offset and self.farm_id is None:
            raise ValueError(f"offset={self.offset} requires farm_id")


class BatteryQuery(Parameters, frozen=True):
    farm_id: Name | None = None
    limit: Annotated[int, Meta(ge=1, le=MAX_LISTED_BATTERY_COUNT)] = 100
    is_partial: bool = False  # As in `FleetQuery`.


class BlobQuery(Parameters, frozen=True):
    partition: Counter
    kind: Name
    round_id: Counter
    digest: Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]
    # The reply is then a MessagePack array: this segment, and some of those before it in its round.
    has_predecessors: bool = False


class Resumption(Parameters, frozen=True):
    open_after_s: NonNegative | None = None  # Default: when the sensors next wake.


class SettingsChange(ModelChoice, frozen=True):
    changes: dict[str, Any]


class VersionChoice(ModelChoice, frozen=True):
    version: Counter


class Rollback(VersionChoice, frozen=True):
    newest_version: Counter  # The version to replace, which makes a retry or a delayed copy harmless.
    is_pinned: bool = False  # Forecasts then stay on the republished version.


class Revocation(Parameters, frozen=True):
    serials: Annotated[list[Annotated[str, Meta(pattern="^[0-9a-fA-F]{1,40}$")]], Meta(max_length=1000)]
    is_complete: bool = False  # With this request, the cluster has every revocation of the authority.
    min_round_id: Counter = 0  # With `is_complete`, a restored round with a lower id is first renumbered.
    # After a restore: enrolled farms whose label key the backup lacks.
    unknown_key_farm_ids: Annotated[tuple[Name, ...], Meta(max_length=1000)] = ()
    # Of the replicas' certificates, including those that a renewal has replaced.
    replica_expiries_unix_s: Annotated[tuple[Counter, ...], Meta(max_length=1000)] = ()


Serial = Annotated[str, Meta(pattern="^[1-9a-f][0-9a-f]{0,39}$")]


class ControlPaging(Parameters, frozen=True):
    """Only the authority knows the roles and the expiries of certificates, so it signs both lists."""

    gateway_serials: Annotated[list[Serial], Meta(max_length=MAX_PAGED_SERIAL_COUNT)]
    expired_serials: Annotated[list[Serial], Meta(max_length=MAX_PAGED_SERIAL_COUNT)]  # These are forgotten.
    signature: str = ""  # Of `build_statement`, in hexadecimal.

    def build_statement(self) -> bytes:
        return b"joulefed paging " + msgspec.json.encode([self.gateway_serials, self.expired_serials])


class Renewal(Parameters, frozen=True):
    serial: Serial
    certificate: Annotated[bytes, Meta(min_length=1, max_length=2048)]  # DER.
    replaced_serials: Annotated[list[Serial], Meta(max_length=MAX_REPLACED_SERIALS)]  # Of the same key.


class Renewals(Parameters, frozen=True):
    renewals: Annotated[list[Renewal], Meta(max_length=MAX_RENEWALS_PER_PAGE)]
    is_first_page: bool = False  # Discards the earlier pages.


class Growth(Parameters, frozen=True):
    partition_count: PartitionCount  # It is rounded up to a multiple of the current one.


class FarmChoice(Parameters, frozen=True):
    farm_id: Name
    force: bool = False  # Accept a farm that has not connected since the cluster's creation or restore.


class ReplicaChoice(Parameters, frozen=True):
    name: Name


ReplicaSerial = Annotated[str, Meta(pattern=r"^[1-9a-f][0-9a-f]{0,39}\Z")]
# The name and the serial number of each certificate of the replicas that may leave.
ReplicaCertificates = Annotated[tuple[tuple[Name, ReplicaSerial], ...], Meta(max_length=300)]


class ReplicaRemoval(ReplicaChoice, frozen=True):
    # Of its certificates, which are refused once it has left.
    serials: Annotated[tuple[ReplicaSerial, ...], Meta(max_length=100)] = ()


class NewReplica(Parameters, frozen=True, omit_defaults=True):
    name: Annotated[str, Meta(pattern=REPLICA_NAME_PATTERN)]
    host: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:-]{1,253}\Z")]
    port: Annotated[int, Meta(ge=1, le=MAX_PORT)]
    zone: Annotated[str, Meta(pattern=REPLICA_NAME_PATTERN)] | None = None  # For the choice of the voters.

    @property
    def address(self) -> ReplicaAddress:
        return ReplicaAddress(self.name, self.host, self.port)


class NewGroup(Parameters, frozen=True):
    replicas: tuple[NewReplica, ...]


class GroupDrain(Parameters, frozen=True):
    name: Name
    certificates: ReplicaCertificates = ()
    lost_name: Name | None = None  # A replica of the group that need not answer.


class ReplicaReplacement(ReplicaChoice, frozen=True):
    successor: NewReplica
    certificates: ReplicaCertificates = ()


class Result(msgspec.Struct, frozen=True):
    """Base of the JSON results."""


class RoundKind(StrEnum):
    INITIAL = "initial"
    TRAINING = "training"
    ROLLBACK = "rollback"
    REVERT = "revert"  # The leader's return to the best validated weights.
    RESTORE = "restore"
    CLEANUP = "cleanup"  # Removes the plot and farm blocks of release 0.1.0.


class AbandonReason(StrEnum):
    NO_CHECK_INS = "no_check_ins"
    TOO_FEW_ELIGIBLE = "too_few_eligible"  # Fewer jobs than the quorum could be assigned.
    TOO_MANY_LOST = "too_many_lost"  # Enough jobs were assigned, but too few updates arrived in time.
    UPDATES_UNAVAILABLE = "updates_unavailable"  # It had its quorum, but a group with updates was lost.


class Stall(Result, frozen=True, kw_only=True):
    """For how long, in all, a replica was late in serving a partition that it owned."""

    partition: int
    replica: str
    duration_s: float


class ModelOutcome(Result, frozen=True, kw_only=True):
    """One model's part in an ended round. The fields after `name` mean the same as in `RoundSummary`."""

    model_id: int
    name: str
    version: int
    phase: RoundPhase | None = None  # None if the round neither trained nor republished the model.
    quorum: int = 0
    is_quorum_lowered: bool = False
    assigned_count: int = 0
    offload_count: int = 0
    update_count: int = 0
    abandon_reason: AbandonReason | None = None
    source_version: int | None = None
    validation: VersionScore | None = None


_OUTCOME_FIELDS = ModelOutcome.__struct_fields__[2:]


class RoundSummary(Result, frozen=True, kw_only=True):
    """An ended round. Delays count from its opening.

    With several models, it is published if any of them is, counts are totals, and versions are model 0's.
    """

    round_id: int
    kind: RoundKind
    phase: RoundPhase
    version: int  # The newest version once the round had ended.
    opened_unix_s: float
    quorum: int = 0
    is_quorum_lowered: bool = False
    check_in_count: int = 0
    assigned_count: int = 0
    offload_count: int = 0
    update_count: int = 0
    close_delay_s: float = 0.0
    publish_delay_s: float | None = None
    is_deadline_missed: bool = False
    abandon_reason: AbandonReason | None = None
    source_version: int | None = None  # The version that a rollback, a revert or a restore republished.
    has_cleared_blocks: bool = False  # Only block 0 of `source_version` was republished.
    farm_count: int = 0  # The farms that had connected, which sets each one's largest share of the weight.
    quality: Quality | None = None  # As known when the round opened.
    stalls: tuple[Stall, ...] = ()  # Until the close.
    owners: tuple[str | None, ...] = ()  # By partition, at the end of a training round.
    validation: VersionScore | None = None  # Of a published `version`. Later records store it.
    models: tuple[ModelOutcome, ...] = ()  # Every model. Empty while model 0 is the only one.

    def get_outcomes(self) -> dict[int, ModelOutcome]:
        """Return every model's outcome, by model id."""
        if self.models:
            return {outcome.model_id: outcome for outcome in self.models}
        fields = {name: getattr(self, name) for name in _OUTCOME_FIELDS}
        return {DEFAULT_MODEL_ID: ModelOutcome(model_id=DEFAULT_MODEL_ID, name=DEFAULT_MODEL_NAME, **fields)}

    def select_model(self, model_id: int) -> "RoundSummary | None":
        """Return the summary as if the model were the only one, or None if it had no part in the round."""
        outcome = self.get_outcomes().get(model_id)
        if outcome is None or outcome.phase is None:
            return None
        is_published = outcome.phase is RoundPhase.PUBLISHED
        return msgspec.structs.replace(
            self,
            **{name: getattr(outcome, name) for name in _OUTCOME_FIELDS},
            publish_delay_s=self.publish_delay_s if is_published else None,
            is_deadline_missed=self.is_deadline_missed or not is_published,
            quality=self.quality if model_id == DEFAULT_MODEL_ID else None,
            models=(),
        )

    slow_replicas: tuple[SlowReplica, ...] = ()  # At the end of a training round.


class RoundHistory(Result, frozen=True):
    rounds: list[RoundSummary]  # Newest first.


class ArchivedRound(Result, frozen=True):
    summary: RoundSummary
    settings: RoundSettings
    model: ModelSettings
    partition_count: int
    revocation_round_ids: dict[str, int] = msgspec.field(default_factory=dict)  # By serial number.


class RoundLimit(StrEnum):
    """What kept a sensor's update out of a round, or delayed it."""

    COORDINATOR = "coordinator"
    SILENT = "silent"
    BACKHAUL = "backhaul"
    ENERGY = "energy"
    AIRTIME = "airtime"
    LOSSES = "losses"
    LABELS = "labels"
    EXCLUDED = "excluded"
    CAPACITY = "capacity"
    CORES = "cores"
    TRAINING = "training"


class Participation(Result, frozen=True, kw_only=True):
    """What the sensors of a farm or a gateway did in a round."""

    limit: RoundLimit | None  # The one that affected the most sensors, unless they are few,
    limited_count: int  # and their number.
    check_in_count: int
    usual_check_in_count: int  # The sensors that reported within a day of the farm's last report.
    job_count: int
    offload_count: int
    update_count: int
    lost_count: int  # Jobs that a gateway reported as lost.
    late_count: int  # The other jobs whose update had not arrived by the close.
    sit_out_counts: dict[str, int]  # By reason.


class GatewayRound(Participation, frozen=True):
    gateway_id: str
    capacity: int


class FarmRound(Participation, frozen=True):
    farm_id: str
    gateways: list[GatewayRound]


class RoundExplanation(Result, frozen=True, kw_only=True):
    summary: str  # One sentence.
    round: RoundSummary
    usual_delay_s: float | None = None  # The median `close_delay_s` of the published rounds before it.
    limit: RoundLimit | None = None  # The first cause in `summary`,
    limiting_farm_ids: tuple[str, ...] = ()  # and its farms, the most affected first.
    farms: tuple[FarmRound, ...] = ()
    is_final: bool = True  # False until the round's checkpoints are written: late reports still count.
    missing_partitions: tuple[int, ...] = ()  # Of lost groups, whose farms it omits.


class ReplicaStatus(Result, frozen=True):
    name: str
    is_ready: bool
    state: str  # The start gate's state, or "unreachable".
    detail: str = ""
    partitions: tuple[int, ...] = ()  # The partitions that it owns.
    member_state: MemberState = MemberState.ACTIVE
    group: str | None = None
    is_voter: bool = True  # Whether it runs an etcd member.
    zone: str | None = None


class ModelStatus(Result, frozen=True, kw_only=True):
    model_id: int
    name: str
    role: ModelRole
    label_kind: str
    trial: Trial | None  # The farms that train it; None for all.
    version: int  # The newest.
    oldest_version: int
    quorum: int  # In the newest round; 0 if that does not train it.
    update_count: int
    training: TrainingState
    settings: RoundSettings  # Of the next round.
    specification: ModelSettings
    channel_names: tuple[str, ...]  # Empty for model 0.
    package: SignedPackage | None = None  # Of a trainer that the cluster delivers.
    untrained_version: int = 0  # It has the initial weights. Only a restored cluster has one above 0.


class ModelComparison(Result, frozen=True, kw_only=True):
    """A candidate against the serving model of its kind. Each farm scored both on the same labels."""

    name: str
    serving_name: str
    version: int  # The highest that a farm has scored.
    loss: float
    loss_change: float  # Negative if the candidate is better.
    standard_error: float | None  # Of `loss_change`, between the farms. None for one farm.
    label_count: int
    farm_count: int


class ModelComparisons(Result, frozen=True):
    comparisons: list[ModelComparison]


class ClusterStatus(Result, frozen=True, kw_only=True):
    """`quorum` and the counts are totals over the models. Other fields outside `models` are model 0's."""

    leader: str | None
    round_id: int
    model_version: int
    phase: RoundPhase
    quorum: int
    check_in_count: int
    assigned_count: int
    offload_count: int
    update_count: int
    elapsed_s: float
    deadline_s: float
    next_round_after_s: float
    is_paused: bool
    sensor_count: int
    gateway_count: int
    owners: list[str | None]  # By partition.
    settings: RoundSettings  # Of the next round.
    model: ModelSettings
    replicas: tuple[ReplicaStatus, ...] = ()  # Filled by the client, which asks each replica.
    tolerated_failure_count: int | None = None  # Likewise: how many more of them can fail.
    critical_zones: tuple[str, ...] = ()  # Likewise: the loss of one takes a further majority.
    moves: tuple[Move, ...] = ()  # Likewise. The first is in progress.
    planned_voters: tuple[str, ...] = ()  # Likewise, while the voters are yet to change.
    awaits_revocations: bool = False  # After a restore: only the status is served until they are resent.
    quarantined_farm_ids: tuple[str, ...] = ()
    warning: str | None = None  # Why the open round is likely to be abandoned.
    command_count: int = 0  # What the next command states in `COMMAND_COUNT_HEADER`.
    rollback_version: int | None = None  # Only in the reply to a rollback: the version that it published.
    training: TrainingState = TrainingState()
    needs_validation: bool = False  # True for a custom model, which is unvalidated without a best version.
    models: tuple[ModelStatus, ...] = ()  # Including the retired ones. Empty before release 0.5.0.

    def list_models(self) -> tuple[ModelStatus, ...]:
        return self.models or (self._describe_only_model(),)

    def list_active_models(self) -> list[ModelStatus]:
        return [model for model in self.list_models() if model.role is not ModelRole.RETIRED]

    def get_model(self, name: str) -> ModelStatus:
        return {model.name: model for model in self.list_models()}[name]

    def _describe_only_model(self) -> ModelStatus:
        return ModelStatus(
            model_id=DEFAULT_MODEL_ID,
            name=DEFAULT_MODEL_NAME,
            role=ModelRole.SERVING,
            label_kind=DEFAULT_LABEL_KIND,
            trial=None,
            version=self.model_version,
            oldest_version=0,
            quorum=self.quorum,
            update_count=self.update_count,
            training=self.training,
            settings=self.settings,
            specification=self.model,
            channel_names=(),
        )

    slow_replicas: tuple[SlowReplica, ...] = ()  # The others own their partitions.


class Health(Result, frozen=True):
    is_ready: bool
    replica: str
    partition: int
    is_owner: bool
    unix_time_s: float
    model: ModelSettings | None = None


class GatewayModel(Result, frozen=True):
    """Whether a gateway trains one of the models that its farm takes part in."""

    name: str
    can_train: bool
    # Why it cannot. Without either, it has not declared the model: it is silent, or its release is too old.
    fault: ModelFault | None = None
    label_policy: LabelPolicy | None = None


class GatewayLoad(Result, frozen=True, gc=False):
    gateway_id: str
    capacity: int
    job_count: int  # Offloaded jobs of the current or last round.
    label_policy: LabelPolicy | None = None
    is_outdated: bool = False  # It last connected with a release before 0.4.0, which is refused.
    last_contact_s: float | None = None  # Time since its last check-in or declaration.
    # The certificate with which it last declared itself.
    certificate_serial: str | None = None
    certificate_expiry_unix_s: int | None = None
    is_revoked: bool = False
    # `GatewayHealth`, which is None before release 0.3.0.
    release: str | None = None
    clock_offset_s: float | None = None
    free_disk_bytes: int | None = None
    cpu_load: float | None = None
    broker_fault: str | None = None
    replica_names: tuple[str, ...] = ()
    backhaul_bps: float | None = None
    backhaul_rtt_s: float | None = None
    member_generation: int | None = None
    signal_ratio: float | None = None
    is_clipping: bool = False
    protocol_version: int | None = None  # Of its newest `Connect`.
    models: tuple[GatewayModel, ...] = ()  # Empty while model 0 is the only one.


class GatewayGenerations(Result, frozen=True):
    farms: dict[str, dict[str, int]]  # By farm id, then gateway id.


class FarmStatus(Result, frozen=True, gc=False):
    farm_id: str
    sensor_count: int
    update_count: int  # Of the current or last round.
    silent_s: float | None  # Time since the last check-in; None if there has been none.
    is_silent: bool  # No check-in for two periods, although it has an unrevoked gateway.
    gateways: list[GatewayLoad]
    label_key_id: int | None = None  # A digest of the key that randomizes its labels.


class Fleet(Result, frozen=True):
    farms: list[FarmStatus]
    energy_counts: list[int]  # Sensors per budget bin; bin i starts at energy_bin_edges_j[i].
    energy_bin_edges_j: tuple[float, ...] = ENERGY_BIN_EDGES_J
    is_restored: bool = False  # If so, `farms` has only the gateways that have connected since the restore.
    restored_round_id: int = 0
    partition_count: int = 0  # Stated only with `missing_partitions`.
    missing_partitions: tuple[int, ...] = ()  # See `FleetQuery.is_partial`.

    @classmethod
    def merge_pages(cls, pages: Sequence["Fleet"], partition_count: int) -> "Fleet":
        """Each of the one or more `pages` has other partitions."""
        missing = tuple(sorted(partition for page in pages for partition in page.missing_partitions))
        energy_counts = (page.energy_counts for page in pages)
        return msgspec.structs.replace(
            pages[0],
            farms=sorted((farm for page in pages for farm in page.farms), key=attrgetter("farm_id")),
            energy_counts=list(map(sum, zip_longest(*energy_counts, fillvalue=0))),
            partition_count=partition_count if missing else 0,
            missing_partitions=missing,
        )

    def is_missing(self, farm_id: str) -> bool:
        return (
            bool(self.missing_partitions)
            and compute_partition(farm_id, self.partition_count) in self.missing_partitions
        )


class BatteryState(StrEnum):
    LAST_RESORT = "last_resort"  # It gets a job only if the round would otherwise be lost.
    NO_SURPLUS = "no_surplus"  # A cell that needs all of its charge for its service life.
    BUDGETED = "budgeted"  # A cell that trains on its allowance.
    FALLING = "falling"
    STEADY = "steady"


class BatteryStatus(Result, frozen=True, gc=False):
    sensor_id: str
    farm_id: str
    charge_percent: float
    charge_j: float
    capacity_j: float
    daily_loss_j: float  # Net of harvest.
    days_left: float | None  # None if the charge is not falling.
    service_days_left: float | None  # None without a declared service life.
    state: BatteryState
    is_silent: bool = False  # No check-in in the last two rounds, so the other values are outdated.


class BatteryList(Result, frozen=True):
    batteries: list[BatteryStatus]  # By `days_left`, `is_silent` and `charge_percent`.
    sensor_count: int  # Including those beyond the query's limit.
    missing_partitions: tuple[int, ...] = ()  # See `FleetQuery.is_partial`.


class SensorExplanation(Result, frozen=True, kw_only=True):
    sensor_id: str
    farm_id: str
    round_id: int
    reported_j: float | None
    report_age_s: float | None
    budget_j: float | None
    reserve_j: float
    local_j: float | None
    offload_j: float | None
    mode: str
    reason: str
    gateway_id: str | None
    has_saved_update: bool  # In the current or last round.
    cost_scale: float = 1.0  # Learned over declared cost. `local_j` and `offload_j` include it.
    is_silent: bool = False  # No check-in in the last two rounds, so `mode` and `reason` are outdated.
    summary: str = ""  # The sensor's state, in sentences.
    notes: tuple[str, ...] = ()  # Its earlier decision and its learned cost, in sentences.
    battery: BatteryStatus | None = None
    model_name: str | None = None  # Of its job, if the cluster has several models.


class SensorList(Result, frozen=True):
    sensors: list[SensorExplanation]
    missing_partitions: tuple[int, ...] = ()  # See `FleetQuery.is_partial`.


class ErrorBody(Result, frozen=True):
    error: str
