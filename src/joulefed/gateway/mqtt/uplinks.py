"""Decoded LoRaWAN uplinks, in the JSON of ChirpStack 4 or of The Things Stack. No I/O."""

from datetime import datetime
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from joulefed.errors import InputError
from joulefed.learning.series import MAX_TIME_S

MAX_MESSAGE_BYTES = 2**16

_Timestamp = Annotated[datetime, Meta(tz=True)]


class Uplink(NamedTuple):
    dev_eui: str
    device_name: str
    device_type: str  # ChirpStack's device profile, or The Things Stack's model. It may be empty.
    time_s: int  # When the network server received it, so a repeated or late message keeps its time.
    fields: dict[str, Any]


class _DeviceInfo(msgspec.Struct, rename="camel"):
    dev_eui: str
    device_name: str = ""
    device_profile_name: str = ""


class _Reception(msgspec.Struct, rename="camel"):
    ns_time: _Timestamp | None = None


class _EndDeviceIds(msgspec.Struct):
    device_id: str
    dev_eui: str = ""


class _VersionIds(msgspec.Struct, frozen=True):
    model_id: str = ""


class _UplinkMessage(msgspec.Struct):
    version_ids: _VersionIds = _VersionIds()
    received_at: _Timestamp | None = None
    decoded_payload: dict[str, Any] | None = None


class _Event(msgspec.Struct):
    # ChirpStack's UplinkEvent.
    device_info: _DeviceInfo | None = msgspec.field(default=None, name="deviceInfo")
    time: _Timestamp | None = None  # From the radio gateway's clock, if it reports one.
    receptions: tuple[_Reception, ...] = msgspec.field(default=(), name="rxInfo")
    decoded_object: dict[str, Any] | None = msgspec.field(default=None, name="object")
    # The Things Stack's ApplicationUp.
    end_device_ids: _EndDeviceIds | None = None
    received_at: _Timestamp | None = None
    uplink_message: _UplinkMessage | None = None
    simulated: bool = False


_decode_event = msgspec.json.Decoder(_Event).decode


def parse_uplink(payload: bytes) -> Uplink:
    """Decode a message of either format, or raise InputError."""
    if len(payload) > MAX_MESSAGE_BYTES:
        raise InputError(f"the message exceeds the limit of {MAX_MESSAGE_BYTES} bytes")
    try:
        event = _decode_event(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the message is not an uplink in JSON: {error}") from error
    if event.simulated:
        raise InputError("the uplink is simulated")
    if device := event.device_info:
        names, fields = (device.dev_eui, device.device_name, device.device_profile_name), event.decoded_object
        received_at = min((item.ns_time for item in event.receptions if item.ns_time), default=event.time)
    elif (ids := event.end_device_ids) and (message := event.uplink_message):
        names, fields = (ids.dev_eui, ids.device_id, message.version_ids.model_id), message.decoded_payload
        received_at = message.received_at or event.received_at
    else:
        raise InputError("the message has neither deviceInfo, nor end_device_ids and uplink_message")
    if received_at is None:
        raise InputError("the uplink has no time or received_at")
    if not 0 <= received_at.timestamp() <= MAX_TIME_S:
        raise InputError("the uplink's time is before 1970 or after 2106")
    return Uplink(*names, int(received_at.timestamp()), fields or {})
