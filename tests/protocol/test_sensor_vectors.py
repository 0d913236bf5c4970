"""The published CDDL and test vectors agree with the code."""

import secrets
import zlib

import cbor2
import numpy as np
import pytest
import zcbor
from cbor_diag import diag2cbor
from hypothesis import given, settings
from hypothesis import strategies as st

from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.trainer import run_job
from joulefed.protocol import sensor_messages
from joulefed.protocol.sensor_keys import compute_key_id, derive_master_secret
from joulefed.protocol.sensor_messages import MalformedPayloadError, decode_payload, encode_payload
from joulefed.sensor.requests import post_payload
from tests.support.gateway_farm import GatewayFarm
from tests.support.sensor_vectors import (
    KEYS,
    PAYLOADS,
    REFERENCE_DIRECTORY,
    VECTOR_MODEL,
    VECTORS,
    enroll_vector_sensor,
)

RULES = zcbor.DataTranslator.from_cddl(
    (REFERENCE_DIRECTORY / "sensor-protocol.cddl").read_text(), 16
).my_types


def get_message_type(rule):
    return getattr(sensor_messages, rule.split()[0].title().replace("-", ""))


def decode_vector(rule):
    return decode_payload(PAYLOADS[rule], get_message_type(rule))


@pytest.mark.parametrize("rule", PAYLOADS)
def test_vector_matches_its_notation_the_codec_and_the_cddl(rule):
    payload = PAYLOADS[rule]
    assert cbor2.loads(diag2cbor(VECTORS["messages"][rule]["diagnostic"])) == cbor2.loads(payload)
    assert encode_payload(decode_vector(rule)) == payload
    RULES[rule.split()[0]].validate_str(payload)
    with pytest.raises(zcbor.CddlValidationError):
        RULES[rule.split()[0]].validate_str(cbor2.dumps([*cbor2.loads(payload)[:-1], []]))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.sampled_from(list(PAYLOADS)), st.integers(0, 80), st.binary(min_size=1, max_size=4))
def test_damaged_payload_is_decoded_or_refused_as_malformed(rule, offset, patch):
    payload = PAYLOADS[rule][:offset] + patch + PAYLOADS[rule][offset + len(patch) :]
    try:
        assert isinstance(decode_payload(payload, get_message_type(rule)), get_message_type(rule))
    except MalformedPayloadError as error:
        assert str(error)


def test_withdrawal_matches_the_cddl():
    RULES["withdrawal-request"].validate_str(encode_payload(sensor_messages.WithdrawalRequest(bytes(20))))
    RULES["withdrawal-reply"].validate_str(encode_payload(sensor_messages.WithdrawalReply(True)))


def test_indefinite_lengths_and_integers_for_floats_are_accepted():
    payload = diag2cbor('[_ 1, 2, [_ 4, 4], 12, 0, 30, 0, {_ "gateway": 1000000}]')
    assert decode_payload(payload, sensor_messages.CheckInRequest).goodput_bps == {"gateway": 1e6}


def test_update_vector_is_the_result_of_training_on_the_other_vectors():
    served, expected = decode_vector("slice-reply"), decode_vector("update-upload")
    model_slice = ModelSlice(
        np.frombuffer(served.blocks, "<u4"), np.frombuffer(served.values, "<f4").reshape(2, 4)
    )
    readings = decode_vector("readings-upload").readings
    update = run_job(load_trainer(VECTOR_MODEL), model_slice, readings, served.observations)
    np.testing.assert_allclose(update.delta.ravel(), np.frombuffer(expected.delta, "<f4"), atol=1e-5)
    assert update.weight == expected.weight


def test_incremental_vector_completes_the_whole_upload():
    rows, upload = (
        decode_vector("readings-upload").readings[8:],
        decode_vector("readings-upload (incremental)"),
    )
    assert (upload.stored.checksum, upload.readings[8:]) == (zlib.crc32(rows[:-12]), rows[-12:])


def test_key_vectors():
    secret = bytes.fromhex(KEYS["sensor_secret"])
    assert (
        derive_master_secret(secret, KEYS["gateway_id"], KEYS["key_generation"]).hex()
        == KEYS["master_secret"]
    )
    assert compute_key_id(KEYS["sensor_id"]).hex() == KEYS["sender_id"]


async def test_rekeying_vectors_are_what_a_sensor_and_a_gateway_send(tmp_path, monkeypatch):
    messages = []

    class RecordingTransport:
        async def exchange_message(self, uri, request):
            messages.extend([request, await farm.transport.exchange_message(uri, request)])
            return messages[-1]

    enroll_vector_sensor(tmp_path / "gateway")
    async with GatewayFarm(tmp_path) as farm:
        await farm.start_gateway()
        nonces = map(bytes.fromhex, VECTORS["nonces"].values())
        monkeypatch.setattr(secrets, "token_bytes", lambda _: next(nonces))
        secret = bytes.fromhex(KEYS["sensor_secret"])
        channel = farm.open_channel(KEYS["sensor_id"], RecordingTransport(), secret=secret)
        await post_payload(channel, "status", PAYLOADS["status-request"])

    expected = [(vector["oscore_option"], vector["ciphertext"]) for vector in VECTORS["rekeying"].values()]
    assert [(message.opt.oscore.hex(), message.payload.hex()) for message in messages] == expected
