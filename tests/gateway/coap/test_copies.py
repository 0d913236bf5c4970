"""OSCORE sessions across lost requests, and across two running copies of a gateway."""

import random
from contextlib import suppress

import pytest
from aiocoap import Code, Message, error
from aiocoap.message import Direction

from joulefed.gateway.coap.authentication import MAX_ECHO_CHALLENGES, ProtectedSite
from tests.gateway.coap.test_authentication import build_check_in, restart_with_bare_id_context
from tests.gateway.coap.test_authentication import key_nonce_pairs as key_nonce_pairs


class GatewayCopies:
    """A transport to one of two sites, and the resources of both."""

    def __init__(self, sensors):
        self.sites = [ProtectedSite(self), ProtectedSite(self)]
        for site in self.sites:
            site.set_sensors(sensors)
        self.requests, self.executed_ciphertexts = [], []

    def render_request(self, _sensor, _request):
        self.executed_ciphertexts.append(self._ciphertext)
        return Message(code=Code.CHANGED)

    def deliver_request(self, request):
        self._ciphertext = request.payload
        return self.sites[0]._render_request(request)

    async def exchange_message(self, _uri, request):
        request.direction = Direction.INCOMING
        self.requests.append(request)
        response = self.deliver_request(request)
        response.direction = Direction.INCOMING
        return response


@pytest.mark.parametrize("is_bare", [False, True])
async def test_copies_execute_each_request_once_despite_losses_and_replays(farm, key_nonce_pairs, is_bare):
    copies, generator = GatewayCopies((await farm.start_gateway()).farm.sensors), random.Random(1)
    channel, request = farm.open_channel("a", copies), Message(code=Code.POST)
    for _ in range(200):
        if (response := await channel.exchange_message(request)).opt.echo:
            response = await channel.exchange_message(request.copy(echo=response.opt.echo))
        assert response.code == Code.CHANGED
        if is_bare:
            channel._context.id_context = channel._context.nonces
        if generator.random() < 0.2:
            channel._context.protect(request)  # A lost request.
        if generator.random() < 0.4:
            copies.sites.reverse()
            for replayed in generator.sample(copies.requests[-4:], 2):
                with suppress(error.Unauthorized):
                    copies.deliver_request(replayed)
    assert len(set(copies.executed_ciphertexts)) == len(copies.executed_ciphertexts) >= 200
    assert len(set(key_nonce_pairs)) == len(key_nonce_pairs)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-unmet-challenges-end-libcoap-session.md"
)
async def test_context_survives_lost_echo_challenges(farm):
    channel, _ = await restart_with_bare_id_context(farm)
    context = channel._context
    for _ in range(MAX_ECHO_CHALLENGES + 1):
        await channel.exchange_message(build_check_in())
    assert channel._context is context
