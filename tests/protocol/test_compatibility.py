import cbor2
import msgspec
import pytest

from joulefed.coordinator.log.records import Control, decode_stored, encode_stored
from joulefed.errors import JoulefedError
from joulefed.protocol import messages
from joulefed.protocol.codec import decode_reply, decode_request, encode_message
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.protocol.sensor_messages import (
    JobState,
    JobStatus,
    MalformedPayloadError,
    StatusRequest,
    decode_payload,
)
from joulefed.protocol.settings import ModelSettings, RoundSettings

STATUS = messages.RoundStatus(3, RoundPhase.OPEN, 2, 9, 600.0, 900.0, 0.25, 10.0, 1000.0)
CONTROL = Control(partition_count=1, model=ModelSettings(), settings=RoundSettings(quorum=5), is_paused=False)


def convert_to_builtins(value):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(value))


def test_reply_with_added_fields_is_decoded():
    reply = messages.Decisions([messages.Decision(Mode.LOCAL, DecisionReason.FASTEST)], STATUS)
    fields = convert_to_builtins(reply) | {"added": 1}
    fields["status"].append("added")
    fields["decisions"][0].append("added")
    assert decode_reply(msgspec.msgpack.encode(fields)) == reply


def test_request_with_added_row_element_is_refused():
    fields = convert_to_builtins(messages.CheckIns(0, [messages.CheckIn("s", 1, 1, 5.0, 0.0, 0, {})]))
    fields["check_ins"][0].append(b"readings")
    with pytest.raises(msgspec.ValidationError):
        decode_request(msgspec.msgpack.encode(fields))


def test_sensor_tolerates_added_elements_and_gateway_refuses_them():
    assert decode_payload(cbor2.dumps([4, 2, "", "added"]), JobStatus) == JobStatus(4, JobState.SAVED)
    with pytest.raises(MalformedPayloadError):
        decode_payload(cbor2.dumps([4, "added"]), StatusRequest)


def test_optional_row_fields_are_sent_up_to_the_last_that_is_set():
    class Item(messages.Row, frozen=True):
        min_length = 2
        first: int
        second: int = 0
        third: float = 0.0
        fourth: str | None = None

    class Items(messages.Message, frozen=True):
        items: list[Item]
        added: int = 0

    encoded = encode_message(Items([Item(1), Item(1, third=2.0), Item(1, fourth="set")]))
    expected = {"type": "Items", "items": [[1, 0], [1, 0, 2.0], [1, 0, 0.0, "set"]]}
    assert msgspec.msgpack.decode(encoded) == expected


def test_control_with_added_setting_is_readable():
    fields = convert_to_builtins(CONTROL)
    fields["settings"]["added"] = fields["model"]["added"] = 1
    assert decode_stored(encode_stored(fields), Control) == CONTROL


def test_newer_format_version_is_refused_by_name_before_its_fields_are_read():
    with pytest.raises(JoulefedError, match="Control has format_version=7; this release reads up to 1"):
        decode_stored(encode_stored({"format_version": 7, "settings": "changed"}), Control)
