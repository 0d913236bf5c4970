"""Messages between a gateway and the coordinator.

No message has a field for readings or observations, or for the sender's farm or name, which come from
its certificate. A round's times are durations, so a gateway needs no synchronized clock. Array fields are
little-endian bytes in C order.

A message is extended by appending a field with a default, which is not encoded while it has that value.
"""

import struct
import zlib
from typing import Annotated, ClassVar

import msgspec
from msgspec import Meta

from joulefed.protocol.fields import MAX_QUANTITY, Count, Counter, Name, NonNegative, Positive, PositiveCount
from joulefed.protocol.hyperparameters import Hyperparameters
from joulefed.protocol.models import (
    DEFAULT_MODEL_ID,
    MAX_MODEL_COUNT,
    Comparison,
    LabelKind,
    ModelBits,
    ModelFault,
    ModelId,
    ModelName,
)
from joulefed.protocol.outcomes import (
    DecisionReason,
    ErrorCode,
    LabelPolicy,
    Mode,
    RefusalReason,
    RetryCause,
    RoundPhase,
    UploadAction,
)
from joulefed.protocol.packages import Digest, SignedPackage
from joulefed.protocol.settings import ModelLayout, PrecisionBits
from joulefed.protocol.tensors import Tensor
from joulefed.protocol.training import Validation

MIN_PROTOCOL_VERSION = 3  # Release 0.4.0.
PROTOCOL_VERSION = 4
MAX_GATEWAYS_PER_FARM = 16
MAX_SENSORS_PER_FARM = 100_000
MAX_ITEMS_PER_REQUEST = 4096
MAX_SCORED_COUNT = 1024
MAX_WATCH_TIMEOUT_S = 300.0
MIN_SUBSCRIPTION_TIMEOUT_S = 10.0
MAX_FETCH_BYTES = 2**20
NO_POLL_S = MAX_QUANTITY  # The `poll_after_s` of a sensor that will not ask again in its round.


class Row(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """Base of the items in a message, which are encoded as arrays."""

    min_length: ClassVar[int] = 0  # Fields that are encoded even if they have their default.


class Message(
    msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True, omit_defaults=True, gc=False
):
    """Base of requests and replies, which are encoded as maps with the class name under `type`."""


class GatewayProfile(Row, frozen=True):
    capacity: Count
    core_count: PositiveCount
    job_cpu_s: NonNegative
    max_readings_bytes: Count = 0  # Of an offload. 0 for no limit.
    # These two are 0 if unknown, as until release 0.4.0.
    sensor_count: Count = 0  # Of the enrolled sensors.
    slice_parameter_count: Count = 0  # Of their largest slice.


class GatewayHealth(Row, frozen=True):
    """For the operator. Only the plan's timing depends on it, through `backhaul_bps`."""

    release: Name
    clock_offset_s: Annotated[float, Meta(ge=-MAX_QUANTITY, le=MAX_QUANTITY)] | None  # Ahead of the cluster.
    free_disk_bytes: Counter
    cpu_load: NonNegative  # The load average of 15 minutes, per core.
    broker_fault: Name | None = None  # Why its MQTT broker delivers nothing.
    replica_names: Annotated[tuple[Name, ...], Meta(max_length=16)] = ()  # Those in its bundle.
    # As its reports and batches have shown them; None before the first batch.
    backhaul_bps: Positive | None = None
    backhaul_rtt_s: NonNegative | None = None
    member_generation: Counter | None = None  # Of the list in its bundle.
    signal_ratio: Positive | None = None  # Of all its batches together. None if it adds no noise.
    is_clipping: bool = False  # Most of its updates far exceed `clip_norm`.


class LossSums(Row, frozen=True):
    """Sums over observations, each scored with the shared model before any job trained on it.

    They use the labels that jobs get, so one observation's loss can be negative.
    """

    observation_count: Annotated[int, Meta(ge=1, le=MAX_SCORED_COUNT)]
    loss_sum: Annotated[float, Meta(ge=-MAX_QUANTITY, le=MAX_QUANTITY)]
    squared_loss_sum: Annotated[float, Meta(ge=0, le=MAX_QUANTITY**2)]
    untrained_loss_sum: Annotated[float, Meta(ge=-MAX_QUANTITY, le=MAX_QUANTITY)]


class Scores(Row, frozen=True):
    week: LossSums  # Of the last week in which the gateway scored observations.
    newest: LossSums  # Of the last few dozen observations, so that a change shows soon.


class SensorProfile(Row, frozen=True):
    """A sensor's nominal costs."""

    train_j: NonNegative
    train_s: NonNegative
    tx_power_w: NonNegative
    rx_power_w: NonNegative
    idle_power_w: NonNegative
    message_j: NonNegative
    storage_j: NonNegative
    raw_bytes: Count
    slice_bytes: Count

    def compute_tag(self) -> int:
        """Return the CRC-32 of the fields as little-endian float64, by which an offer names the profile."""
        values = msgspec.structs.astuple(self)
        return zlib.crc32(struct.pack(f"<{len(values)}d", *values))


class Battery(Row, frozen=True):
    """What the farm's inventory says about a sensor's battery."""

    capacity_j: NonNegative = 0.0  # 0 stands for the profile's `storage_j`.
    gauge_step_j: NonNegative = 0.0
    # 0 unless it is a primary cell. It is a date, so that only the cluster's clock releases its energy.
    service_end_unix_s: NonNegative = 0.0
    service_life_s: NonNegative = 0.0  # From the cell's installation until that date; 0 if unknown.


class CheckIn(Row, frozen=True):
    """A sensor's energy report. A poll is a check-in that may repeat an earlier report."""

    sensor_id: Name
    boot_count: Count
    sequence: Count
    energy_j: NonNegative
    age_s: NonNegative  # Age of the measurement when the gateway sent this message.
    last_job_round_id: Counter  # Round of the last job that ended before the measurement; 0 if none.
    goodput_bps: Annotated[dict[Name, NonNegative], Meta(max_length=MAX_GATEWAYS_PER_FARM)]  # By gateway.
    has_labels: bool = True
    profile: SensorProfile | None = None  # Required on first contact and after a change.
    # The size of an offload to the sending gateway, which holds the other readings. 0 stands for `raw_bytes`.
    missing_bytes: Count = 0
    observation_tag: Count = 0  # Changes when the plot gets an observation, whatever its value. 0 if unknown.
    battery: Battery | None = None  # None leaves the recorded declaration in force.
    waited_s: NonNegative = 0.0  # Since the sensor's request.
    poll_after_s: NonNegative = 0.0  # Until its next request. 0 if it is waiting for this message's reply.
    has_other_model: bool = False  # It states another layout or trainer, so `has_labels` is False too.
    # `has_labels` is about model 0. These are the other models for which it lacks labels or readings.
    excluded_model_bits: ModelBits = 0


class Decision(Row, frozen=True):
    """The answer to one check-in. A sensor gets at most one job per round; a retry repeats it."""

    min_length = 6

    mode: Mode
    reason: DecisionReason
    gateway_id: str | None = None  # The gateway that carries the job's transfers.
    estimated_j: float = 0.0
    budget_j: float = 0.0  # Before the reserve is subtracted.
    # With a job: the delay before its first transfer. Without: the delay before the next poll, or None
    # to sleep until the next round.
    wait_s: float | None = None
    # The bytes of readings that an offload's `estimated_j` covers. Set only in answer to `missing_bytes`.
    upload_limit_bytes: int = 0


class Offer(Row, frozen=True):
    """A committed job, which the gateway hands over if the sensor's next check-in affords it.

    In `Decisions.job_terms`, it states the same conditions for the job of a decision.
    """

    sensor_id: str
    mode: Mode
    reason: DecisionReason
    gateway_id: str  # The gateway that carries the job's transfers.
    limit_j: float  # The most that the job may cost on the links of that check-in.
    cost_scale: float  # Multiplies the profile's costs.
    priority_scale: float  # Multiplies the cost and the airtime that `OfferTerms` limits.
    headroom_j: float  # Must remain above the reserve after the job.
    profile_tag: int
    boot_count: int
    # A check-in with a lower `last_job_round_id` has an older measurement, which omits settled jobs.
    min_job_round_id: int
    pending_round_id: int  # Of the newest earlier job.
    pending_j: float  # Of all unsettled earlier jobs. It lowers a budget that was measured before that job.
    min_energy_j: float = 0.0  # With a lower `energy_j`, the sensor is a last resort.
    max_budget_j: float = (
        0.0  # Of a cell: its recorded allowance, since `energy_j` is its charge. Otherwise 0.
    )
    model_id: int = DEFAULT_MODEL_ID  # A job of any other model is an offload.


class OfferTerms(Row, frozen=True):
    """How a gateway uses its offers until the next reply. Durations count as in that reply's status."""

    finish_after_s: float  # A job that would finish later is not handed over.
    max_airtime_s: float  # Of an offload.
    max_price_j: float
    success_rate: float  # Of uploads.
    report_after_s: float  # Events wait until then for the next report.
    report_within_s: float  # The next report is due by then, even if it is empty.
    # A sensor without a job polls at a time that is interpolated from the airtime of its offload.
    poll_airtimes_s: tuple[float, ...]  # Increasing.
    poll_after_s: tuple[float, ...]

    def __post_init__(self) -> None:
        if not 0 < len(self.poll_airtimes_s) == len(self.poll_after_s):
            raise ValueError("poll_airtimes_s and poll_after_s must have the same nonzero length")


class Cohort(Row, frozen=True):
    """The arc of farms that take part in a round from its opening (protocol/cohorts.py)."""

    start: float
    fraction: Annotated[float, Meta(gt=0, lt=1)]
    # How long before the deadline the nearest and the farthest other farm join.
    first_join_lead_s: float
    last_join_lead_s: float


class RoundStatus(Row, frozen=True):
    """The newest round. `round_id` 0 is the initial model, published as `version` 0."""

    round_id: int
    phase: RoundPhase
    version: int  # The newest published version of model 0, which is the base of an open round.
    revision: int  # Changes with the round or its schedule. (round_id, revision) orders statuses.
    deadline_after_s: float
    next_round_after_s: float  # While the cluster is paused or the opening is overdue: a poll interval.
    batch_interval_s: float
    clip_norm: float
    max_weight: float
    is_paused: bool = False
    opening_after_s: float = 0.0  # Positive while an open round is only announced: no job starts sooner.
    cohort: Cohort | None = None  # Of an open round. Without one, every gateway takes part.


class Member(Row, frozen=True):
    """One sensor's update within a batch."""

    sensor_id: Name
    weight: float


class Receipt(Row, frozen=True):
    """Proof that a batch is in the segment with number `sequence` of the farm's partition."""

    round_id: int
    sequence: int
    batch_digest: bytes


class Refusal(Row, frozen=True):
    sensor_id: str
    reason: RefusalReason
    receipt: Receipt | None = None  # The original receipt of a duplicate.


class Connect(Message, frozen=True):
    """Obtain a connection number that is higher than every earlier one of this gateway."""

    layout: ModelLayout
    protocol_version: PositiveCount = 1  # The newest version whose replies the gateway can decode.
    trainer: Annotated[str, Meta(max_length=1024)] | None = None
    unix_time_s: Counter = 0  # Of the gateway's system clock at this attempt; 0 if it states none.


class Connected(Message, frozen=True):
    connection_number: int
    status: RoundStatus
    tensors: tuple[Tensor, ...] = ()  # In the model's order. Empty if it is one array of gradients.


class ModelDeclaration(Row, frozen=True):
    """A gateway's state for one model. It gets jobs only with labels and without a `fault`."""

    model_id: ModelId
    label_policy: LabelPolicy | None = None
    fault: ModelFault | None = None
    job_cpu_s: NonNegative = 0.0  # 0 stands for that of the gateway's profile.
    validation: Validation | None = None  # Without it, the gateway's previous one stays.
    comparison: Comparison | None = None  # Of a candidate.


class Declare(Message, frozen=True):
    """State the gateway's resources. The highest (connection_number, sequence) wins.

    A gateway is assigned no job before its first declaration.
    """

    connection_number: Counter
    sequence: Counter
    profile: GatewayProfile
    label_policy: LabelPolicy | None = None
    scores: Scores | None = None
    label_key_id: Counter | None = None  # A digest of the key that randomizes its labels.
    replaced_key_id: Counter | None = None  # That of the farm's previous key, if the farm has lost it.
    health: GatewayHealth | None = None
    is_label_key_new: bool = False  # The gateway has created the key, and no cluster has accepted it.
    validation: Validation | None = None  # Without it, the gateway's previous one stays.
    # The fields above are about model 0. A model that is not listed here gets no job on this gateway.
    models: Annotated[tuple[ModelDeclaration, ...], Meta(max_length=MAX_MODEL_COUNT)] = ()


class Declared(Message, frozen=True):
    status: RoundStatus
    label_key_id: Counter | None = None  # The farm's, in answer to a request that has one.
    unix_time_s: float | None = None  # When the replica sent this reply.


class LostJob(Row, frozen=True):
    """A job that the gateway knows will yield no update."""

    round_id: Counter
    sensor_id: Name


class HandOver(Row, frozen=True):
    """An offer that its sensor was told to run."""

    round_id: Counter
    sensor_id: Name
    mode: Mode
    gateway_id: Name
    estimated_j: NonNegative  # On the links of the sensor's check-in.
    start_after_s: Annotated[float, Meta(ge=-MAX_QUANTITY, le=MAX_QUANTITY)]
    upload_limit_bytes: Count = 0  # The readings that an offload's `estimated_j` covers.
    # From the start to the round's deadline. Unlike `start_after_s`, it still holds if the report is delayed.
    start_to_deadline_s: NonNegative = 0.0
    model_id: ModelId = DEFAULT_MODEL_ID  # The offer's, which a later offer may have replaced.


class Release(Row, frozen=True):
    """No offer for this sensor in an earlier reply on this connection was handed over, or ever will be."""

    round_id: Counter
    sensor_id: Name


class CheckIns(Message, frozen=True):
    """A gateway's report. With a `sequence`, it also asks for offers.

    Such reports go one at a time, and `sequence` advances when a reply has arrived. So a repeated `sequence`
    needs the offers of its first reply again, and `releases` cover only the offers of lower ones.
    """

    min_version: Counter  # The highest version that the sender has seen.
    check_ins: Annotated[list[CheckIn], Meta(max_length=MAX_ITEMS_PER_REQUEST)]
    lost_jobs: Annotated[tuple[LostJob, ...], Meta(max_length=MAX_ITEMS_PER_REQUEST)] = ()
    connection_number: Counter = 0
    sequence: Counter = 0
    hand_overs: Annotated[tuple[HandOver, ...], Meta(max_length=MAX_ITEMS_PER_REQUEST)] = ()
    releases: Annotated[tuple[Release, ...], Meta(max_length=MAX_ITEMS_PER_REQUEST)] = ()
    # The jobs of decisions whose round closed before their sensors heard of them.
    undelivered_jobs: Annotated[tuple[LostJob, ...], Meta(max_length=MAX_ITEMS_PER_REQUEST)] = ()
    # Sensors that have uploaded for a job whose model the gateway does not know, as after its restart.
    queried_sensor_ids: Annotated[tuple[Name, ...], Meta(max_length=MAX_ITEMS_PER_REQUEST)] = ()


class Decisions(Message, frozen=True):
    """One decision per check-in, in order, and changes to the offers, for the round `status.round_id`."""

    decisions: list[Decision]
    status: RoundStatus
    reserve_j: float | None = None  # The round's.
    hold_s: float | None = None  # With a job or `terms`: how long the round's updates may wait for others.
    terms: OfferTerms | None = None  # Without them, the gateway relays every check-in at once.
    offers: tuple[Offer, ...] = ()  # Each replaces the sensor's earlier one, unless that was handed over.
    cancelled_sensor_ids: tuple[str, ...] = ()  # The gateway releases the offers that it still holds.
    job_terms: tuple[Offer, ...] = ()  # One per decision with a job.
    # Positive if batches are large. The gateway then sends one when its jobs that end within `hold_s` have
    # ended, and each further one no sooner than this much later.
    batch_gap_s: float = 0.0
    is_called: bool = False  # The gateway takes part in the next round, whatever its cohort.
    # By sensor id, for those of `queried_sensor_ids` that have a job or an offer in the round.
    job_model_ids: dict[str, int] | None = None
    report_gap_s: float = 0.0  # The next report of this round follows this one no sooner.


class Batch(Message, frozen=True):
    """Per-block weighted sums of updates. An update is the trained slice minus that of `base_version`."""

    round_id: Counter
    base_version: Counter
    members: Annotated[list[Member], Meta(min_length=1, max_length=MAX_ITEMS_PER_REQUEST)]
    blocks: bytes  # uint32 (k,), strictly increasing.
    weights: bytes  # float64 (k,): total weight of the members that touch each block.
    sums: bytes  # float32 (k, block_size): sum of weight * update.
    precision_bits: PrecisionBits = 32  # Below 32, `sums` has all three arrays (learning/block_sums.py).
    noise_std: NonNegative = 0.0  # Of the Gaussian noise in each value of the mean (learning/noise.py).
    buffers: bytes = b""  # Below 32 bits: the sums of statistics and counters (learning/buffer_coding.py).
    model_id: ModelId = DEFAULT_MODEL_ID


class RequestUpload(Message, frozen=True):
    """Ask before each attempt at a large batch (protocol/uploads.py). The reply waits for room.

    Before the first attempt, the batch is not yet sealed: it has no digest, and its size is an estimate.
    """

    round_id: Counter
    size_bytes: PositiveCount
    update_count: Annotated[int, Meta(ge=1, le=MAX_ITEMS_PER_REQUEST)]
    first_sensor_id: Name | None = None
    digest: Annotated[bytes, Meta(max_length=32)] = b""


class Admission(Message, frozen=True):
    action: UploadAction


class Accepted(Message, frozen=True):
    """The acknowledgement: the batch is on a majority of replicas."""

    receipt: Receipt


class Refused(Message, frozen=True):
    """Nothing was stored for this request. Members that `refusals` does not name can be sealed again."""

    refusals: list[Refusal]


class Expired(Message, frozen=True):
    """The batch's round is past retention, so the outcome of an earlier attempt is unknown."""


class WatchRound(Message, frozen=True):
    """Wait until the status has a revision other than `revision`, or for `timeout_s` real seconds."""

    min_version: Counter
    revision: Counter = 0
    timeout_s: Annotated[float, Meta(ge=0, le=MAX_WATCH_TIMEOUT_S)] = 25.0
    protocol_version: PositiveCount = 1
    # On a stream, a further reply then follows each later change and each `timeout_s`, with the same id.
    is_subscription: bool = False

    def __post_init__(self) -> None:
        if self.is_subscription and self.timeout_s < MIN_SUBSCRIPTION_TIMEOUT_S:
            raise ValueError(
                f"timeout_s={self.timeout_s} of a subscription is below {MIN_SUBSCRIPTION_TIMEOUT_S}"
            )


class VersionCopy(Row, frozen=True):
    """The newest version has the weights of an older one, which a gateway may have kept."""

    version: int
    version_id: int
    source_version: int


class ModelTerms(Row, frozen=True, kw_only=True):
    """What a gateway must know about one model in a round. Every gateway gets it in every round."""

    model_id: int = DEFAULT_MODEL_ID
    version: int = 0  # The newest, which is the base of an open round. That of model 0 is in the status.
    is_due: bool = True  # Whether the round trains it.
    quorum: Count = 0  # Of a custom model. A batch's noise depends on its part of it.
    scoring_modulus: PositiveCount = 1  # A farm scores versions if this divides the CRC-32 of its id.
    # These three are those of `protocol.training.TrainingState`.
    best_version: int | None = None
    pinned_version: int | None = None
    rollback_version: int = 0
    copy: VersionCopy | None = None
    noise_std: float | None = None  # The model's setting `noise_std`.
    clip_norm: float | None = None  # If it differs from that of the status.
    hyperparameters: Hyperparameters | None = None


class RoundChanged(Message, frozen=True):
    status: RoundStatus
    precision_bits: PrecisionBits = 32  # Of the batches of `status.round_id`.
    # Every unretired model. Empty if model 0 is the only one, and has default terms.
    models: tuple[ModelTerms, ...] = ()
    catalog_revision: int = 0  # `Catalog.revision`.

    def get_models(self) -> dict[int, ModelTerms]:
        """Return the terms by model id, with every `version` and `clip_norm` filled in."""
        return {
            terms.model_id: msgspec.structs.replace(
                terms,
                version=self.status.version if terms.model_id == DEFAULT_MODEL_ID else terms.version,
                clip_norm=terms.clip_norm or self.status.clip_norm,
            )
            for terms in self.models or (ModelTerms(),)
        }


class FetchCatalog(Message, frozen=True):
    """Fetch the specifications of the models. A gateway does so only when their revision has changed."""

    min_revision: Counter


class CatalogEntry(msgspec.Struct, frozen=True, kw_only=True):
    """An unretired model. Only `is_selected` and the later fields ever change."""

    model_id: ModelId
    name: ModelName
    trainer: str
    layout: ModelLayout
    tensors: tuple[Tensor, ...] = ()  # As in `Connected`.
    label_kind: LabelKind
    channel_names: tuple[str, ...] = ()  # Its trainer's. Empty for model 0.
    is_selected: bool = True  # Whether the sender's farm trains it.
    # Set while it serves the forecast of its kind. Each promotion, demotion and restore gives a higher one.
    promotion_number: int | None = None
    package: SignedPackage | None = None  # Without one, the farm installs the trainer.
    is_small_trial: bool = (
        False  # A gateway that starts it takes part in the next round, whatever its cohort.
    )
    untrained_version: int = 0  # It has the initial weights. Only a restored cluster has one above 0.


class Catalog(Message, frozen=True):
    revision: int  # 0 while model 0 has always been the only one. It never falls, not even in a restore.
    models: tuple[CatalogEntry, ...]
    restored_round_id: int = 0  # Of the last restore. Later versions and promotion numbers are not below it.


class FetchPackage(Message, frozen=True):
    """Fetch a part of a trainer's wheel."""

    digest: Digest
    offset: Count
    size_bytes: Annotated[int, Meta(ge=1, le=MAX_FETCH_BYTES)]


class PackagePart(Message, frozen=True):
    data: bytes


class StepRequest(Row, frozen=True):
    """Asks for the step from `base_id` to the newest version, for the whole of another model."""

    model_id: ModelId
    base_id: Counter


class FetchModel(Message, frozen=True):
    """Fetch blocks of the newest version. Without `blocks` or `block_gaps`, fetch all."""

    min_version: Counter
    blocks: bytes | None = None  # uint32 (k,), strictly increasing.
    block_gaps: tuple[Count, ...] = ()  # The shorter form: how many blocks are skipped before each.
    # The `version_id` of the sender's values of these blocks; 0 if it has none. If set, the reply may have
    # steps, and covers only as many of the first blocks as fit about `max_bytes`.
    base_id: Counter | None = None
    max_bytes: Annotated[int, Meta(ge=1, le=MAX_FETCH_BYTES)] | None = None
    # Real seconds for which the reply may wait for the end of the open round whose base is `min_version`.
    hold_s: Annotated[float, Meta(ge=0, le=MAX_WATCH_TIMEOUT_S)] = 0.0
    accepts_chunks: bool = False  # Otherwise the reply has values instead of a `Step` with `block_count`.
    version: Counter | None = None  # The best or the pinned one, instead of the newest.
    model_id: ModelId = DEFAULT_MODEL_ID  # The fields above are about this model.
    # So that one held fetch per round serves all models.
    other_models: Annotated[tuple[StepRequest, ...], Meta(max_length=MAX_MODEL_COUNT)] = ()
    is_urgent: bool = False  # The sender takes part in an open round, so its jobs wait for the reply.
    accepts_packed_values: bool = False


class Step(Row, frozen=True):
    """What one version added to some blocks of its predecessor."""

    precision_bits: int
    data: bytes  # As `encode_rounded` returns them or, at 1 bit, `encode_dithered`.
    # A chunk covers these blocks of the model. Without `block_count`, a step covers the blocks of its reply.
    first_block: Count = 0
    block_count: Count = 0
    buffers: bytes = b""  # As `encode_buffers` returns them.


class ModelStep(Row, frozen=True):
    """The answer to a `StepRequest`: the newest version of the model is its `base_id` plus `steps`."""

    model_id: int
    version: int
    version_id: int
    steps: tuple[Step, ...]  # The parts of one step, for all blocks.


class ModelBlocks(Message, frozen=True):
    version: int
    values: bytes  # float32 (k, block_size). Empty if the version is the request's base plus `steps`.
    # The remaining fields answer a request with `base_id`.
    version_id: int = 0
    block_count: int = 0
    steps: tuple[Step, ...] = ()  # Oldest first.
    reached_id: int = 0  # With `accepts_chunks`: `steps` may end at this older version. 0 if they do not.
    # Those of the request's that are exactly one step behind. The gateway fetches the rest separately.
    other_models: tuple[ModelStep, ...] = ()
    packed_values: tuple[bytes, ...] = ()  # Instead of `values`; see learning/packed_values.py.


class Rejected(Message, frozen=True):
    """The request is invalid and changed nothing."""

    code: ErrorCode
    detail: str


class Retry(Message, frozen=True):
    cause: RetryCause
    retry_after_s: Positive  # Real seconds.
    owner: str | None = None  # The partition's owner in the replying worker's view.


Request = (
    Connect
    | Declare
    | CheckIns
    | Batch
    | RequestUpload
    | WatchRound
    | FetchModel
    | FetchCatalog
    | FetchPackage
)
BatchReply = Accepted | Refused | Expired
Reply = (
    Connected
    | Declared
    | Decisions
    | BatchReply
    | Admission
    | RoundChanged
    | ModelBlocks
    | Catalog
    | PackagePart
    | Rejected
    | Retry
)
