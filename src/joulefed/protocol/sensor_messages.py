"""Messages between a sensor and a gateway: CBOR arrays in CoAP POST requests to /v1/<resource>.

docs/reference/sensor-protocol.cddl describes the same messages for firmware authors.
"""

import io
import zlib
from enum import IntEnum
from typing import Annotated, TypeVar

import cbor2
import msgspec
from msgspec import Meta

from joulefed.protocol.compatibility import convert_tolerantly, omit_trailing_defaults
from joulefed.protocol.fields import Count, Counter, Name, NonNegative, PositiveCount
from joulefed.protocol.hyperparameters import Hyperparameters
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM, Decision, Row, SensorProfile
from joulefed.protocol.sensor_energy import EnergyUnit
from joulefed.protocol.sensor_readings import StoredReadings

PROTOCOL_VERSION = "v1"
CBOR_CONTENT_FORMAT = 60
MAX_RECENT_READINGS_BYTES = 512
MAX_SMALL_REQUEST_BYTES = 8192  # Every request, not counting an upload's readings, blocks and delta.
MAX_ITEM_COUNT = 100  # The largest check-in has 60 CBOR items.

RowT = TypeVar("RowT", bound=Row)


class JobState(IntEnum):
    """What a gateway knows of a sensor's job. Sensors receive the numbers, so they never change."""

    UNKNOWN = 0
    RECEIVED = 1  # Held by the gateway only, so it can still be lost or refused.
    SAVED = 2  # Acknowledged by the coordinator.
    DUPLICATE = 3
    LATE = 4
    NOT_ASSIGNED = 5
    STALE_MODEL = 6
    INVALID_UPDATE = 7
    EXPIRED = 8
    NO_CAPACITY = 9
    NO_LABELS = 10
    MISSING_READINGS = 11  # `ReadingsUpload.stored` differs, or the upload is empty.


class Transfer(IntEnum):
    READINGS = 0
    SLICE = 1
    UPDATE = 2


class CheckInRequest(Row, frozen=True):
    min_length = 11

    boot_count: Count
    sequence: Count
    layout: tuple[PositiveCount, PositiveCount]  # (block_count, block_size)
    energy_level: NonNegative
    energy_unit: EnergyUnit
    age_s: NonNegative
    last_job_round_id: Counter
    goodput_bps: Annotated[dict[Name, NonNegative], Meta(max_length=MAX_GATEWAYS_PER_FARM)]
    profile: SensorProfile | None = None
    recent_readings: Annotated[bytes, Meta(max_length=MAX_RECENT_READINGS_BYTES)] = b""
    oldest_reading_unix_s: Counter = 0  # Of the readings that a job would use; 0 if unknown.
    # The size of an upload to this gateway if it holds `stored`; 0 if not incremental.
    missing_bytes: Count = 0
    stored: StoredReadings | None = None
    trainer_id: Annotated[int, Meta(ge=0, lt=2**32)] | None = None  # See `compute_trainer_id`.


class JobStatus(Row, frozen=True):
    min_length = 3

    round_id: int
    state: JobState
    detail: str = ""


class CheckInReply(Row, frozen=True):
    round_id: int
    decision: Decision
    deadline_after_s: float
    next_round_after_s: float
    unix_time_s: int
    last_job: JobStatus  # The sensor's newest upload to this gateway; round 0 if there is none.
    is_stored: bool = False  # Whether the gateway holds the request's `stored`.


class AirtimeRequest(Row, frozen=True):
    round_id: Counter
    transfer: Transfer
    airtime_s: NonNegative


class AirtimeReply(Row, frozen=True):
    wait_s: float  # Until the reserved interval starts.


class SliceRequest(Row, frozen=True):
    round_id: Counter
    min_version: Counter


class SliceReply(Row, frozen=True):
    version: int
    blocks: bytes  # uint32 (k,)
    values: bytes  # float32 (k, block_size)
    observations: bytes
    hyperparameters: Hyperparameters | None = None  # The operator's changes to a custom trainer's defaults.


class ReadingsUpload(Row, frozen=True):
    round_id: Counter
    readings: bytes
    stored: StoredReadings | None = None  # The job's other readings.


class UpdateUpload(Row, frozen=True):
    round_id: Counter
    base_version: Counter
    weight: float
    blocks: bytes  # As in the SliceReply.
    delta: bytes  # float32 (k, block_size): the trained slice minus the served slice.


class StatusRequest(Row, frozen=True):
    round_id: Counter


class FarmRequest(Row, frozen=True):
    """An empty array."""


class FarmReply(Row, frozen=True):
    farm_id: str


class WithdrawalRequest(Row, frozen=True):
    """Values that the sensor has sent in error. NaN marks the other channels of their rows."""

    readings: Annotated[bytes, Meta(max_length=MAX_RECENT_READINGS_BYTES)]


class WithdrawalReply(Row, frozen=True):
    is_pending: bool  # The gateway still has such a value, and is about to delete it.


class KeyGenerationHint(Row, frozen=True):
    """The unauthenticated payload of the 4.00 response to a request that the gateway cannot decrypt."""

    key_generation: Count


SensorRequest = (
    CheckInRequest
    | AirtimeRequest
    | SliceRequest
    | ReadingsUpload
    | UpdateUpload
    | StatusRequest
    | FarmRequest
    | WithdrawalRequest
)
RESOURCE_NAMES: dict[type[SensorRequest], str] = {
    CheckInRequest: "check-in",
    AirtimeRequest: "airtime",
    SliceRequest: "slice",
    ReadingsUpload: "readings",
    UpdateUpload: "update",
    StatusRequest: "status",
    FarmRequest: "farm",
    WithdrawalRequest: "withdrawal",
}


class MalformedPayloadError(ValueError):
    """A payload is not the CBOR encoding of the expected message."""


class JobRefusedError(Exception):
    """The gateway refused a step of a job. It is sent as 4.09 Conflict, with `status` as the payload."""

    def __init__(self, round_id: int, state: JobState, detail: str) -> None:
        super().__init__(f"{state.name.lower()}: {detail}")
        self.status = JobStatus(round_id, state, detail)


def compute_trainer_id(trainer_name: str) -> int:
    """Return the CRC-32 of the setting `model.trainer`."""
    return zlib.crc32(trainer_name.encode())


def encode_payload(message: Row) -> bytes:
    """Return the canonical CBOR encoding of `message`, with the shortest exact form of each float."""
    items = msgspec.to_builtins(omit_trailing_defaults(message), builtin_types=(bytes,))
    return cbor2.dumps(items, canonical=True)


def decode_payload(payload: bytes, message_type: type[RowT]) -> RowT:
    """Decode and validate `payload`, or raise MalformedPayloadError. A reply may have extra elements."""
    _check_item_heads(payload)
    stream = io.BytesIO(payload)
    try:
        value = cbor2.load(stream)
    except (cbor2.CBORDecodeError, UnicodeDecodeError) as error:
        raise MalformedPayloadError(f"payload is not valid CBOR: {error}") from error
    if stream.tell() < len(payload):
        raise MalformedPayloadError(f"payload has {len(payload) - stream.tell()} bytes after its CBOR item")
    try:
        if message_type in RESOURCE_NAMES:
            return msgspec.convert(value, message_type, builtin_types=(bytes,))
        return convert_tolerantly(value, message_type)
    except (msgspec.ValidationError, OverflowError) as error:
        fields = ", ".join(message_type.__struct_fields__)
        raise MalformedPayloadError(f"{error}; the fields are [{fields}]") from error


def _check_item_heads(payload: bytes) -> None:
    """Refuse tags and long sequences of items. cbor2 decodes both without a bound on time or memory."""
    offset = 0
    for _ in range(MAX_ITEM_COUNT + 1):
        if offset > len(payload):
            raise MalformedPayloadError("payload is not valid CBOR: an item is truncated")
        if offset == len(payload):
            return
        major_type, argument = divmod(payload[offset], 32)
        offset += 1
        if major_type == 6:
            raise MalformedPayloadError(f"payload has a CBOR tag at byte {offset - 1}; tags are not allowed")
        if argument >= 28:  # An indefinite length, or its end: the content has heads of its own.
            continue
        if argument >= 24:
            end = offset + 2 ** (argument - 24)
            argument, offset = int.from_bytes(payload[offset:end]), end
        if major_type in (2, 3):  # A byte string or a text string.
            offset += argument
    raise MalformedPayloadError(f"payload has more than {MAX_ITEM_COUNT} CBOR items")
