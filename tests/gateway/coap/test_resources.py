import random

import cbor2
import pytest
from aiocoap import Code, Message, TransportTuning
from aiocoap.transports.generic_udp import GenericMessageInterface
from msgspec.structs import replace

from joulefed.gateway.coap import blockwise, resources
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import (
    CheckInReply,
    JobState,
    JobStatus,
    ReadingsUpload,
    SliceRequest,
    encode_payload,
)
from joulefed.sensor.requests import post_payload, send_request
from tests.support.gateway_farm import CHECK_IN, READINGS, wait_for_final_state


def encode_check_in(**changes):
    return encode_payload(replace(CHECK_IN, **changes))


def create_block(number, has_more=True, payload=bytes(1024), resource_name="readings"):
    return Message(
        code=Code.POST, uri_path=("v1", resource_name), block1=(number, has_more, 6), payload=payload
    )


INVALID_REQUESTS = {
    "empty": ("check-in", b"", Code.BAD_REQUEST, "not valid CBOR"),
    "truncated": ("check-in", encode_check_in()[:-3], Code.BAD_REQUEST, "not valid CBOR"),
    "trailing": ("check-in", encode_check_in() + b"\0", Code.BAD_REQUEST, "1 bytes after"),
    "nested": ("readings", b"\x81" * 500_000, Code.BAD_REQUEST, "more than 100 CBOR items"),
    "tag": ("readings", cbor2.dumps([2**64, b""]), Code.BAD_REQUEST, "tags are not allowed"),
    "huge length": ("readings", b"\x82\x01\x5b" + b"\x0f" * 8, Code.BAD_REQUEST, "not valid CBOR"),
    "map": ("check-in", cbor2.dumps({}), Code.BAD_REQUEST, "Expected `array`"),
    "nan": ("check-in", encode_check_in(energy_level=float("nan")), Code.BAD_REQUEST, "$[3]"),
    "negative": ("check-in", encode_check_in(age_s=-1.0), Code.BAD_REQUEST, "$[5]"),
    "long recent readings": (
        "check-in",
        encode_check_in(recent_readings=bytes(513)),
        Code.BAD_REQUEST,
        "512",
    ),
    "bad recent readings": ("check-in", encode_check_in(recent_readings=b"x"), Code.BAD_REQUEST, "header"),
    "bad readings": ("readings", cbor2.dumps([1, bytes(8)]), Code.BAD_REQUEST, "format version 0"),
    "large check-in": ("check-in", bytes(8193), Code.REQUEST_ENTITY_TOO_LARGE, "limit of 8192"),
    "large update": ("update", bytes(20_000), Code.REQUEST_ENTITY_TOO_LARGE, "20000 bytes"),
    "large readings": ("readings", bytes(2**21), Code.REQUEST_ENTITY_TOO_LARGE, "2097152 bytes"),
    "unknown resource": ("model", b"", Code.NOT_FOUND, "check-in"),
}


@pytest.mark.parametrize("case", INVALID_REQUESTS)
async def test_invalid_request_gets_its_cause_and_changes_nothing(farm, case):
    resource_name, payload, expected_code, expected_text = INVALID_REQUESTS[case]
    await farm.start_gateway()
    channel = farm.open_channel("a")
    response = await post_payload(channel, resource_name, payload)
    assert response.code == expected_code
    assert expected_text in response.payload.decode()
    assert (await send_request(channel, CHECK_IN, CheckInReply)).last_job.round_id == 0
    assert len(farm.coordinator.list_check_ins()) == 1


@pytest.mark.parametrize(
    ("options", "expected_code"),
    [
        ({"code": Code.GET}, Code.METHOD_NOT_ALLOWED),
        ({"code": Code.POST, "content_format": 50}, Code.UNSUPPORTED_CONTENT_FORMAT),
        ({"code": Code.POST, "block2": (3, False, 6)}, Code.REQUEST_ENTITY_INCOMPLETE),
        ({"code": Code.POST, "block1": (3, False, 6)}, Code.REQUEST_ENTITY_INCOMPLETE),
    ],
)
async def test_invalid_option_is_refused(farm, options, expected_code):
    await farm.start_gateway()
    request = Message(uri_path=("v1", "slice"), payload=encode_payload(SliceRequest(1, 0)), **options)
    assert (await farm.open_channel("a").exchange_message(request)).code == expected_code


async def test_upload_without_a_stated_size_is_cut_off_at_the_limit(farm):
    await farm.start_gateway()
    channel = farm.open_channel("a")
    blocks = [create_block(number, resource_name="check-in") for number in range(9)]
    codes = [(await channel.exchange_message(block)).code for block in blocks]
    assert codes == [Code.CONTINUE] * 8 + [Code.REQUEST_ENTITY_TOO_LARGE]


async def test_many_uploads_can_interleave(farm):
    sensor_ids = [f"sensor-{index}" for index in range(30)]
    farm.enroll_sensors(*sensor_ids)
    await farm.start_gateway()
    channels = [farm.open_channel(sensor_id) for sensor_id in sensor_ids]
    payload = encode_payload(ReadingsUpload(1, READINGS[:6000]))
    for number in range(6):
        block = create_block(number, number < 5, payload[1024 * number :][:1024])
        codes = {(await channel.exchange_message(block)).code for channel in channels}
    assert codes == {Code.CHANGED}


async def test_longest_idle_upload_is_dropped_at_the_memory_limit(farm, monkeypatch):
    monkeypatch.setattr(resources, "MAX_BUFFERED_BYTES", 2 * (1024 + blockwise.TRANSFER_OVERHEAD_BYTES))
    await farm.start_gateway()
    channels = [farm.open_channel(sensor_id) for sensor_id in "abc"]
    for channel in channels:
        await channel.exchange_message(create_block(0))
    assert (await channels[0].exchange_message(create_block(1))).code == Code.REQUEST_ENTITY_INCOMPLETE
    assert (await channels[2].exchange_message(create_block(1))).code == Code.CONTINUE


async def test_udp_upload_survives_lost_and_duplicated_datagrams(farm, monkeypatch):
    generator = random.Random(1)
    send_datagram = GenericMessageInterface.send

    def send_unreliably(interface, message):
        for _ in range(0 if generator.random() < 0.1 else generator.choice([1, 2])):
            send_datagram(interface, message)

    monkeypatch.setattr(GenericMessageInterface, "send", send_unreliably)
    monkeypatch.setattr(TransportTuning, "ACK_TIMEOUT", 0.02)
    monkeypatch.setattr(TransportTuning, "MAX_RETRANSMIT", 10)
    farm.coordinator.assign_job("a", Mode.OFFLOAD)
    await farm.start_gateway(transports=("udp",))
    channel = farm.open_channel("a")
    await send_request(channel, ReadingsUpload(1, READINGS), JobStatus)
    assert await wait_for_final_state(channel) is JobState.SAVED


async def test_client_can_choose_a_smaller_response_block(farm):
    await farm.start_gateway(transports=("udp",))
    channel = farm.open_channel("a")
    payload = encode_payload(SliceRequest(1, 0))
    expected_body = (await post_payload(channel, "slice", payload)).payload
    for number in range(3):
        request = Message(
            code=Code.POST, uri_path=("v1", "slice"), block2=(number, False, 2), payload=payload
        )
        assert (await channel.exchange_message(request)).payload == expected_body[64 * number :][:64]


@pytest.mark.parametrize("transport", ["udp", "tcp"])
async def test_gateway_on_the_wildcard_address_answers_on_loopback(farm, transport):
    gateway = await farm.start_gateway(transports=(transport,), listen_host="0.0.0.0")
    gateway.uris[transport] = gateway.uris[transport].replace("0.0.0.0", "127.0.0.1")
    assert (await send_request(farm.open_channel("a"), CHECK_IN, CheckInReply)).round_id == 1
