import random
import shutil

import pytest
from aiocoap import Code, Message, oscore

from joulefed.errors import UnavailableError
from joulefed.gateway.coap.authentication import ProtectedSite
from joulefed.protocol.sensor_keys import compute_key_id
from joulefed.protocol.sensor_messages import CheckInReply, KeyGenerationHint, encode_payload
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import CHECK_IN


class RecordingTransport:
    """Records the protected requests, and answers from `scripted_responses` while it has any."""

    def __init__(self, transport):
        self.transport = transport
        self.requests = []
        self.scripted_responses = []

    async def exchange_message(self, uri, request):
        self.requests.append(request.copy())
        if self.scripted_responses:
            return self.scripted_responses.pop()
        return await self.transport.exchange_message(uri, request)


@pytest.fixture
def key_nonce_pairs(monkeypatch):
    """The (key, nonce) of every encryption, by sensors and gateways."""
    pairs = []
    encrypt = oscore.AES_CCM.encrypt.__func__

    def record_encryption(algorithm, plaintext, aad, key, nonce):
        pairs.append((key, nonce))
        return encrypt(algorithm, plaintext, aad, key, nonce)

    monkeypatch.setattr(oscore.AES_CCM, "encrypt", classmethod(record_encryption))
    return pairs


@pytest.mark.parametrize("transport_name", ["udp", "tcp"])
async def test_restarts_old_disks_and_replays_reuse_no_nonce_and_lock_no_sensor_out(
    farm, key_nonce_pairs, executed_requests, transport_name, tmp_path
):
    shutil.copytree(tmp_path / "gateway", tmp_path / "old")
    await farm.start_gateway(transports=(transport_name,))
    recorder = RecordingTransport(farm.transport)
    channel = farm.open_channel("a", recorder)
    generator = random.Random(transport_name)
    for step in range(40):
        await send_request(channel, CHECK_IN, CheckInReply)
        if generator.random() < 0.3:
            channel = farm.open_channel("a", recorder)
        if generator.random() < 0.3:
            await farm.stop_device()
            (tmp_path / "gateway").rename(tmp_path / f"lost-{step}")
            shutil.copytree(tmp_path / "old", tmp_path / "gateway")
            await farm.start_gateway(transports=(transport_name,))
        start = generator.randrange(len(recorder.requests))
        for request in recorder.requests[start : start + 3] + recorder.requests[-2:]:
            await farm.transport.exchange_message(farm.get_uri(), request.copy())

    assert len(executed_requests) == 40
    assert len(set(key_nonce_pairs)) == len(key_nonce_pairs) > 80


async def test_replayed_handshake_does_not_replace_the_established_context(farm):
    await farm.start_gateway()
    recorder = RecordingTransport(farm.transport)
    channel = farm.open_channel("a", recorder)
    await send_request(channel, CHECK_IN, CheckInReply)
    for request in recorder.requests:
        response = await farm.transport.exchange_message(farm.get_uri(), request.copy())
    assert (response.code, response.payload) == (Code.UNAUTHORIZED, b"Replay detected")
    await send_request(channel, CHECK_IN, CheckInReply)
    assert len(recorder.requests) == 3


async def test_requests_of_earlier_boots_are_never_executed_again(farm, executed_requests):
    await farm.start_gateway()
    recorder = RecordingTransport(farm.transport)
    for _ in range(2):
        await send_request(farm.open_channel("a", recorder), CHECK_IN, CheckInReply)
    for request in recorder.requests:
        await farm.transport.exchange_message(farm.get_uri(), request.copy())
    assert len(executed_requests) == 2


async def restart_with_bare_id_context(farm):
    """Return the channel and the recorder of a sensor that, like libcoap, sends a bare ID Context."""
    await farm.start_gateway(transports=("udp",))
    recorder = RecordingTransport(farm.transport)
    channel = farm.open_channel("a", recorder)
    await send_request(channel, CHECK_IN, CheckInReply)
    channel._context.id_context = channel._context.nonces
    await send_request(channel, CHECK_IN, CheckInReply)
    await farm.stop_device()
    await farm.start_gateway(transports=("udp",))
    return channel, recorder


def build_check_in(**options):
    return Message(code=Code.POST, uri_path=("v1", "check-in"), payload=encode_payload(CHECK_IN), **options)


async def test_echo_resumes_a_context_without_repeating_a_request_or_a_nonce(
    farm, executed_requests, key_nonce_pairs
):
    channel, recorder = await restart_with_bare_id_context(farm)
    for executed_count in (3, 4):
        await farm.transport.exchange_message(farm.get_uri(), recorder.requests[-1].copy())
        challenge = await channel.exchange_message(build_check_in())
        assert challenge.code == Code.UNAUTHORIZED
        assert (await channel.exchange_message(build_check_in(echo=challenge.opt.echo))).code == Code.CHANGED
        for request in recorder.requests:
            await farm.transport.exchange_message(farm.get_uri(), request.copy())
        assert len(executed_requests) == executed_count
        await farm.stop_device()
        await farm.start_gateway(transports=("udp",))
    assert len(set(key_nonce_pairs)) == len(key_nonce_pairs)


@pytest.mark.parametrize("is_original_restarted", [False, True])
async def test_two_copies_of_a_gateway_share_no_nonce_and_execute_no_request_twice(
    farm, executed_requests, key_nonce_pairs, monkeypatch, is_original_restarted
):
    sites, render_to_pipe = [], ProtectedSite.render_to_pipe

    async def render_with_first_site(site, pipe):
        sites[:] = sites or [site]
        await render_to_pipe(sites[0], pipe)

    def copy_site(site):
        copy = ProtectedSite(site._resources)
        copy.set_sensors(session.sensor for session in site._sessions.values())
        return copy

    monkeypatch.setattr(ProtectedSite, "render_to_pipe", render_with_first_site)
    await farm.start_gateway()
    recorder = RecordingTransport(farm.transport)
    channel = farm.open_channel("a", recorder)
    response = await channel.exchange_message(build_check_in())
    channel._context.id_context = channel._context.nonces
    sites[:] = [copy_site(sites[0]) if is_original_restarted else sites[0], copy_site(sites[0])]
    for _ in range(4):
        response = await channel.exchange_message(build_check_in())
        if response.code == Code.UNAUTHORIZED:
            response = await channel.exchange_message(build_check_in(echo=response.opt.echo))
        assert response.code == Code.CHANGED
        assert (await channel.exchange_message(build_check_in(echo=response.opt.echo))).code == Code.CHANGED
        sites.reverse()
        for request in recorder.requests[-2:]:
            await farm.transport.exchange_message(farm.get_uri(), request.copy())
    assert len(set(key_nonce_pairs)) == len(key_nonce_pairs)
    assert len(executed_requests) == 9


async def test_replayed_first_requests_do_not_interrupt_a_negotiation(farm):
    await farm.start_gateway()
    recorder = RecordingTransport(farm.transport)
    channel = farm.open_channel("a", recorder)

    async def replay_first_request(key_generation):
        for _ in range(50):
            await farm.transport.exchange_message(farm.get_uri(), recorder.requests[0].copy())

    channel._record_rekey = replay_first_request
    assert (await send_request(channel, CHECK_IN, CheckInReply)).round_id == 1


async def test_sensor_that_ignores_echo_challenges_gets_a_new_negotiation(farm):
    channel, _ = await restart_with_bare_id_context(farm)
    codes = [(await channel.exchange_message(build_check_in())).code for _ in range(4)]
    assert codes == [Code.UNAUTHORIZED] * 3 + [Code.CHANGED]


async def test_false_generation_hint_does_not_lock_the_sensor_out(farm):
    await farm.start_gateway()
    recorder = RecordingTransport(farm.transport)
    channel = farm.open_channel("a", recorder)
    hint = Message(code=Code.BAD_REQUEST, payload=encode_payload(KeyGenerationHint(99)))
    recorder.scripted_responses.append(hint)
    with pytest.raises(UnavailableError, match="wrong key"):
        await send_request(channel, CHECK_IN, CheckInReply)
    assert (await send_request(channel, CHECK_IN, CheckInReply)).round_id == 1


@pytest.mark.parametrize(
    ("sensor_id", "overrides", "expected_error"),
    [("unknown", {}, "Security context not found"), ("a", {"secret": bytes(16)}, "wrong key")],
)
async def test_sensor_without_the_enrolled_key_is_refused(farm, sensor_id, overrides, expected_error):
    await farm.start_gateway()
    with pytest.raises(UnavailableError, match=expected_error):
        await send_request(farm.open_channel(sensor_id, **overrides), CHECK_IN, CheckInReply)
    assert farm.coordinator.list_check_ins() == []


@pytest.mark.parametrize(
    ("option", "expected_code"),
    [
        (None, Code.UNAUTHORIZED),
        (b"", Code.UNAUTHORIZED),
        (b"\x10", Code.BAD_OPTION),
        (b"\xff", Code.BAD_OPTION),
        (b"\x09\x00" + compute_key_id("a"), Code.BAD_OPTION),
        (b"\x19\x00\x02\x41\x00" + compute_key_id("a"), Code.BAD_OPTION),
        (b"\x39\x00\x09\x48" + bytes(8) + compute_key_id("a"), Code.BAD_OPTION),
        (b"\x1f" + bytes(7) + b"\x09\x48" + bytes(8) + compute_key_id("a"), Code.BAD_OPTION),
        (b"\x19\x00\x09\x48" + bytes(8) + compute_key_id("a"), Code.BAD_REQUEST),
    ],
)
async def test_missing_or_malformed_oscore_option_is_refused(farm, option, expected_code):
    gateway = await farm.start_gateway()
    request = Message(code=Code.POST, uri_path=("v1", "check-in"), uri_query=("sensor=a",), oscore=option)
    request.payload = encode_payload(CHECK_IN)
    assert (await farm.transport.exchange_message(farm.get_uri(), request)).code == expected_code
    assert gateway.unprotected_uris == {}
