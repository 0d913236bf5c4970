"""Decoded LoRaWAN uplinks, in the JSON of ChirpStack 4 or of The Things Stack. No I/O."""

import re
from contextlib import suppress
from datetime import datetime
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from joulefed.errors import InputError
from joulefed.learning.series import MAX_TIME_S

MAX_MESSAGE_BYTES = 2**16

_DEVICE_IN_TOPIC = re.compile(r"/devices?/([^/]+)/")
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_Timestamp = Annotated[datetime, Meta(tz=True)]


class Uplink(NamedTuple):
    dev_eui: str
    device_name: str
    device_type: str  # ChirpStack's device profile, or The Things Stack's model. It may be empty.
    time_s: int  # When the network server received it, so a repeated or late message keeps its time.
    fields: dict[str, Any]
    frame_counter: Any = None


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
    f_cnt: Any = None


class _Sender(msgspec.Struct):
    device_info: _DeviceInfo | None = msgspec.field(default=None, name="deviceInfo")  # ChirpStack.
    end_device_ids: _EndDeviceIds | None = None  # The Things Stack.


class _Event(_Sender):
    # ChirpStack's UplinkEvent.
    frame_counter: Any = msgspec.field(default=None, name="fCnt")
    time: _Timestamp | None = None  # From the radio gateway's clock, if it reports one.
    receptions: tuple[_Reception, ...] = msgspec.field(default=(), name="rxInfo")
    decoded_object: dict[str, Any] | None = msgspec.field(default=None, name="object")
    # The Things Stack's ApplicationUp.
    received_at: _Timestamp | None = None
    uplink_message: _UplinkMessage | None = None
    simulated: bool = False


_decode_event = msgspec.json.Decoder(_Event).decode
_decode_sender = msgspec.json.Decoder(_Sender).decode


def identify_device(topic: str, payload: bytes) -> tuple[str, str]:
    """Return the DevEUI and the name, each possibly empty, also of a message that `parse_uplink` refuses."""
    with suppress(*_DECODE_ERRORS):
        sender = _decode_sender(payload)
        if sender.device_info:
            return sender.device_info.dev_eui, sender.device_info.device_name
        if sender.end_device_ids:
            return sender.end_device_ids.dev_eui, sender.end_device_ids.device_id
    return "", match[1] if (match := _DEVICE_IN_TOPIC.search(topic)) else ""


def parse_uplink(payload: bytes) -> Uplink:
    """Decode a message of either format, or raise InputError."""
    if len(payload) > MAX_MESSAGE_BYTES:
        raise InputError(f"the message exceeds the limit of {MAX_MESSAGE_BYTES} bytes")
    try:
        event = _decode_event(payload)
    except _DECODE_ERRORS as error:
        raise InputError(f"the message is not an uplink in JSON: {error}") from error
    if event.simulated:
        raise InputError("the uplink is simulated")
    if device := event.device_info:
        names, fields = (device.dev_eui, device.device_name, device.device_profile_name), event.decoded_object
        received_at = min((item.ns_time for item in event.receptions if item.ns_time), default=event.time)
        frame_counter = event.frame_counter
    elif (ids := event.end_device_ids) and (message := event.uplink_message):
        names, fields = (ids.dev_eui, ids.device_id, message.version_ids.model_id), message.decoded_payload
        received_at = message.received_at or event.received_at
        frame_counter = message.f_cnt
    else:
        raise InputError("the message has neither deviceInfo, nor end_device_ids and uplink_message")
    if received_at is None:
        raise InputError("the uplink has no time or received_at")
    if not 0 <= received_at.timestamp() <= MAX_TIME_S:
        raise InputError("the uplink's time is before 1970 or after 2106")
    return Uplink(*names, int(received_at.timestamp()), fields or {}, frame_counter)
