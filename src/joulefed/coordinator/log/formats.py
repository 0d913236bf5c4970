"""Contents of the blobs: log segments, checkpoints, receipts, models and round records."""

from collections.abc import Awaitable, Callable
from functools import cache
from itertools import chain, repeat
from typing import TypeVar

import msgspec
import numpy as np
import zstandard
from numpy.lib.recfunctions import require_fields
from numpy.typing import NDArray

from joulefed.coordinator.log.catalog import ModelState
from joulefed.coordinator.log.records import Counts, GatewaySerials, LogPosition, Stored
from joulefed.planner.types import (
    DECISION_DTYPE,
    HAND_OVER_DTYPE,
    OFFER_DTYPE,
    REPORT_DTYPE,
    TERMS_DTYPE,
    Plan,
    Records,
    Reports,
    RoundSpec,
)
from joulefed.protocol.messages import (
    MIN_PROTOCOL_VERSION,
    Batch,
    GatewayHealth,
    GatewayProfile,
    ModelDeclaration,
    Receipt,
    Row,
    Scores,
    SensorProfile,
    Step,
)
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import RoundSummary
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.settings import ModelLayout, RoundSettings
from joulefed.protocol.training import TrainingState, Validation, VersionScore
from joulefed.storage.refs import BlobRef

StructT = TypeVar("StructT", bound=msgspec.Struct)
BlobReader = Callable[[BlobRef], Awaitable[bytes]]

_HOLD_COLUMNS = "gateway:i8 hold_until_s:f8"
_COMPRESSOR = zstandard.ZstdCompressor(level=1)
_DECOMPRESSOR = zstandard.ZstdDecompressor()


@cache
def _format_columns(dtype: np.dtype[np.void]) -> str:
    return " ".join(f"{name}:{dtype[name].str[1:]}" for name in dtype.names or ())


@cache
def _parse_columns(columns: str) -> np.dtype[np.void]:
    return np.dtype([tuple(column.replace(":", ":<").split(":")) for column in columns.split()])


class GatewayEntry(Row, frozen=True):
    farm_id: str
    gateway_id: str
    connection_number: int
    sequence: int  # Of the connection's newest declaration; -1 before its first.
    profile: GatewayProfile | None
    protocol_version: int = 1  # Of the newest `Connect`.
    label_policy: LabelPolicy | None = None
    scores: Scores | None = None
    serial: str = ""  # Of the certificate of the newest `Connect` or `Declare`.
    replaced_gateway_id: str | None = None  # The gateway whose index and slot a new gateway takes.
    # The farm's key at this declaration. The entry with the highest generation has the current one.
    label_key_id: int | None = None
    label_key_generation: int = 0
    certificate_expiry_unix_s: int = 0
    health: GatewayHealth | None = None
    declared_at_s: float | None = None
    validation: Validation | None = None
    models: tuple[ModelDeclaration, ...] = ()  # Besides model 0.

    def find_model(self, model_id: int) -> ModelDeclaration | None:
        if model_id == DEFAULT_MODEL_ID:
            return ModelDeclaration(model_id, self.label_policy, validation=self.validation)
        return next((item for item in self.models if item.model_id == model_id), None)

    def can_train_model(self, model_id: int) -> bool:
        """A job gets its labels from the gateway that serves it, whichever relayed the check-in."""
        declaration = self.find_model(model_id)
        if self.profile is None or declaration is None or declaration.fault is not None:
            return False
        if declaration.label_policy is None:
            # Release 0.1.0 trains on true labels.
            return model_id == DEFAULT_MODEL_ID and self.protocol_version > 1
        return declaration.label_policy.has_labels

    @property
    def is_outdated(self) -> bool:
        """Whether the gateway is refused until its upgrade. Replay must not depend on this."""
        return self.protocol_version < MIN_PROTOCOL_VERSION

    @property
    def can_serve_jobs(self) -> bool:
        return self.can_train_model(DEFAULT_MODEL_ID) or any(
            self.can_train_model(item.model_id) for item in self.models
        )


class SensorEntry(Row, frozen=True):
    farm_id: str
    sensor_id: str
    report_order: int  # Of the check-in that carried the profile.
    profile: SensorProfile


class StoredBatch(Row, frozen=True):
    receipt: Receipt
    gateway: int
    sensors: list[int]
    batch: Batch | None  # None if the payload holds it, or else the blob with the receipt's digest.
    farm: int = -1  # Unknown in a log of release 0.1.0.
    serial: str = ""  # Of the sender's certificate; unknown until release 0.2.0.
    payload_index: int = -1  # Of `Payload.batches`.
    model_id: int = DEFAULT_MODEL_ID

    def get_inline_batch(self) -> Batch | None:
        """Release 0.1.0 stored a staged batch with empty sums."""
        return self.batch if self.batch and self.batch.sums else None


class AcceptedBatch(StoredBatch, frozen=True):
    batch: Batch


class Payload(Stored, frozen=True, kw_only=True):
    """The batches of one commit."""

    batches: tuple[Batch, ...]


class RoundEnd(Row, frozen=True):
    is_published: bool
    closed_at_s: float


class RoundArchive(Row, frozen=True):
    """What a replay cannot derive after a round. A large partition commits it instead of a checkpoint."""

    receipts: BlobRef | None
    retained_round_id: int
    estimates: bytes  # A Zstandard frame, as in `Checkpoint`.

    @classmethod
    def compress_estimates(
        cls, receipts: BlobRef | None, retained_round_id: int, estimates: bytes
    ) -> "RoundArchive":
        return cls(receipts, retained_round_id, _COMPRESSOR.compress(estimates))

    def decompress_estimates(self) -> bytes:
        return _DECOMPRESSOR.decompress(self.estimates)


class PlanEntry(Row, frozen=True):
    """The bytes of one commit's reports and of their plan. `planner.types` defines the dtypes."""

    # Earlier releases used these five fields if they stored no `frame`.
    reports: bytes
    goodput_bps: bytes
    assignments: bytes
    decisions: bytes
    is_compressed: bool = False
    # The stored dtypes. The defaults are those of release 0.1.0, which stored none.
    report_columns: str = (
        "sensor:i8 gateway:i8 boot_count:i8 sequence:i8 energy_j:f8 age_s:f8 "
        "last_job_round_id:i8 has_labels:i8"
    )
    decision_columns: str = (
        "sensor:i8 mode:i4 reason:i4 gateway:i8 estimated_j:f8 budget_j:f8 wake_at_s:f8 finish_at_s:f8"
    )
    frame: bytes = b""  # All arrays in one Zstandard frame, as they share many values.
    offer_columns: str = ""  # Empty until release 0.2.0, whose frames have only the first four arrays.
    hand_over_columns: str = ""

    @classmethod
    def pack_arrays(cls, reports: Reports, plan: Plan) -> "PlanEntry":
        holds = plan.terms[["gateway", "hold_until_s"]].astype(_parse_columns(_HOLD_COLUMNS))
        arrays = (*reports[:2], plan.assignments, plan.decisions, plan.offers, *reports[2:], holds)
        frame = _COMPRESSOR.compress(msgspec.msgpack.encode([array.tobytes() for array in arrays]))
        dtypes = (reports.rows.dtype, plan.decisions.dtype, plan.offers.dtype, reports.hand_overs.dtype)
        rows, decisions, offers, hand_overs = map(_format_columns, dtypes)
        return cls(b"", b"", b"", b"", True, rows, decisions, frame, offers, hand_overs)

    def unpack_arrays(self) -> tuple[Reports, Plan]:
        fields = chain(self._decompress_fields(), repeat(b""))

        def unpack_records(columns: str, dtype: np.dtype[np.void]) -> Records:
            """A column that `columns` lacks is zero, and an unknown one is dropped."""
            records = np.frombuffer(next(fields), _parse_columns(columns) if columns else dtype)
            return records if records.dtype == dtype else require_fields(records, dtype)

        rows = unpack_records(self.report_columns, REPORT_DTYPE)
        goodput_bps = np.frombuffer(next(fields), "<f8")
        plan = Plan(
            assignments=unpack_records(self.decision_columns, DECISION_DTYPE),
            decisions=unpack_records(self.decision_columns, DECISION_DTYPE),
            offers=unpack_records(self.offer_columns, OFFER_DTYPE),
        )
        reports = Reports(
            rows,
            goodput_bps.reshape(len(rows), -1 if len(rows) else 0),
            senders=np.frombuffer(next(fields), "<i8"),
            takes_offers=np.frombuffer(next(fields), bool),
            hand_overs=unpack_records(self.hand_over_columns, HAND_OVER_DTYPE),
            releases=np.frombuffer(next(fields), "<i8"),
            report_numbers=np.frombuffer(next(fields), "<i8"),
        )
        return reports, plan._replace(terms=unpack_records(_HOLD_COLUMNS, TERMS_DTYPE))

    def _decompress_fields(self) -> list[bytes]:
        if self.frame:
            return msgspec.msgpack.decode(_DECOMPRESSOR.decompress(self.frame), type=list[bytes])
        fields = [self.reports, self.goodput_bps, self.assignments, self.decisions]
        return list(map(_DECOMPRESSOR.decompress, fields)) if self.is_compressed else fields


class LogEntry(Stored, frozen=True, kw_only=True):
    """The fields that link segments and checkpoints into a partition's log."""

    format_version: int = 4
    round_id: int
    previous: BlobRef | None


class StoredSegment(LogEntry, frozen=True, kw_only=True):
    """One group commit. `Partition.apply_segment` has the order in which its parts take effect."""

    now_s: float
    opened: RoundSpec | None = None
    plan: PlanEntry | None = None
    counts: Counts | None = None  # The round's totals after this segment, if it has a plan or batches.
    first_check_in_count: int = 0  # Earlier releases stored this increase instead of `counts`.
    batches: tuple[StoredBatch, ...] = ()
    payload: BlobRef | None = None
    lost_sensors: tuple[int, ...] = ()
    gateways: tuple[GatewayEntry, ...] = ()
    forgotten_sensors: tuple[int, ...] = ()
    sensors: tuple[SensorEntry, ...] = ()
    disputed_sensors: tuple[int, ...] = ()  # They must send their profile again.
    ended: RoundEnd | None = None
    archive: RoundArchive | None = None
    planner_error: str | None = None  # A defect that made `plan` a fallback.
    added_counts: dict[int, Counts] | None = None  # With `counts`: the part of each model besides model 0.
    # For the audit: those whose offers `plan` may replace. None without a plan, and until release 0.4.0.
    revoked_gateways: tuple[int, ...] | None = None


class Segment(StoredSegment, frozen=True, kw_only=True):
    """A segment with the content of all its batches."""

    batches: tuple[AcceptedBatch, ...] = ()

    @property
    def is_empty(self) -> bool:
        return self == Segment(round_id=self.round_id, previous=self.previous, now_s=self.now_s)


def convert_struct(source: msgspec.Struct, target_type: type[StructT], **changes: object) -> StructT:
    """Return a `target_type` with the fields of `source` and `changes`."""
    return target_type(**msgspec.structs.asdict(source) | changes)


class RetainedRound(Row, frozen=True):
    opened_at_s: float
    receipts: BlobRef | None
    checkpoint: BlobRef | None = None  # The first after the round's end. Release 0.2.0 recorded none.
    registry: BlobRef | None = None  # After a split: a `Checkpoint` with the sensor indexes of `receipts`.
    archive: BlobRef | None = None  # The segment with its `RoundArchive`, which precedes any checkpoint.

    @property
    def needs_replay(self) -> bool:
        """Whether its state follows only from an earlier round's checkpoint, and the segments since."""
        return self.archive is not None and self.checkpoint is None


class Checkpoint(LogEntry, frozen=True, kw_only=True):
    """A partition's whole state between two rounds."""

    position: LogPosition
    retained_rounds: dict[int, RetainedRound]
    ledger: memoryview | None = None  # A view of the blob, since a standby that is up to date never reads it.
    registry: bytes
    planner: bytes = b""  # The ledger, until format version 2.
    estimates: bytes = b""  # The selector's. A successor can do without them.
    is_compressed: bool = False  # The three fields above are then Zstandard frames.

    def compress_state(self) -> "Checkpoint":
        return self._convert_state(_COMPRESSOR.compress)

    def decompress_state(self) -> "Checkpoint":
        return self._convert_state(_DECOMPRESSOR.decompress) if self.is_compressed else self

    def decompress_estimates(self) -> bytes:
        return self.estimates and _DECOMPRESSOR.decompress(self.estimates)

    def _convert_state(self, convert_bytes: Callable[[bytes], bytes]) -> "Checkpoint":
        state = {
            name: convert_bytes(data)
            for name in ("registry", "planner", "estimates")
            if (data := getattr(self, name))
        }
        return msgspec.structs.replace(self, **state, is_compressed=not self.is_compressed)


class RoundSegments(LogEntry, frozen=True, kw_only=True):
    """The reply to a `LedgerQuery` for an archived round: its segments since an archive or a checkpoint."""

    segments: tuple[StoredSegment, ...] = ()  # Oldest first. Empty if the reply is a `Checkpoint`.


class RoundReceipts(Stored, frozen=True, kw_only=True):
    round_id: int
    batches: list[tuple[Receipt, list[int]]]  # With the indexes of each batch's sensors.


class StoredStep(Row, frozen=True):
    base: BlobRef  # The model of the preceding version.
    precision_bits: int
    data: bytes  # Every block, as `encode_rounded` returns them. Empty with `chunks`.
    chunks: tuple[Step, ...] = ()

    @classmethod
    def pack_parts(cls, base: BlobRef, parts: tuple[Step, ...]) -> "StoredStep":
        first = parts[0]
        if first.block_count:
            return cls(base, first.precision_bits, b"", parts)
        return cls(base, first.precision_bits, first.data)

    @property
    def parts(self) -> tuple[Step, ...]:
        """As `encode_step` returned them."""
        return self.chunks or (Step(self.precision_bits, self.data),)


class Model(Stored, frozen=True, kw_only=True):
    """A version: its `values`, its `step`, or both. `VersionReader` supplies absent `values`."""

    format_version: int = 2
    round_id: int
    version: int
    layout: ModelLayout
    values: bytes = b""
    step: StoredStep | None = None
    step_count: int = 0  # Since the last version that is stored with `values`.
    has_buffers: bool = False  # Its round told buffers from gradients, as none did before release 0.5.0.

    def get_weights(self) -> NDArray[np.float32]:
        """Return a read-only float32 array of shape (block_count, block_size)."""
        return np.frombuffer(self.values, "<f4").reshape(self.layout.block_count, self.layout.block_size)


class RoundRecord(Stored, frozen=True, kw_only=True):
    """An ended round. The records form a chain, with a second link for skipping."""

    summary: RoundSummary
    settings: RoundSettings
    model: BlobRef
    update_segments: tuple[BlobRef, ...] = ()
    index: int = 0  # Position in the chain.
    previous: BlobRef | None = None
    skip: BlobRef | None = None
    scores: tuple[VersionScore, ...] = ()  # `TrainingState.scores` when the round ended.
    has_fleet_limit: bool = False  # The rule of the version's weights; see `compute_farm_scales`.
    label_key_ids: dict[str, int] = msgspec.field(default_factory=dict)  # Of a restore: those of its backup.
    gateway_serials: GatewaySerials = msgspec.field(default_factory=dict)  # The same.
    added_models: tuple[ModelState, ...] = ()  # As in `round` when the round ended.

    @property
    def models(self) -> dict[int, ModelState]:
        """By model id. `summary.get_outcomes` has their quorums."""
        first = ModelState(
            model_id=DEFAULT_MODEL_ID,
            version=self.summary.version,
            blob=self.model,
            settings=self.settings,
            training=TrainingState(scores=self.scores),
        )
        return {state.model_id: state for state in (first, *self.added_models)}


def get_version_id(ref: BlobRef) -> int:
    """Return 52 bits of the blob's digest: unlike a version number, they differ between two clusters."""
    return int(ref.digest[:13], 16) or 1
