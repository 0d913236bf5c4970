"""CoAP over UDP, with lost datagrams and with what other CoAP stacks send."""

import asyncio
import socket
from types import SimpleNamespace

import pytest
from aiocoap import CON, Code, Context, Message, OptionNumber
from aiocoap.message import UndecidedRemote

from joulefed.protocol.sensor_messages import (
    AirtimeReply,
    AirtimeRequest,
    JobState,
    JobStatus,
    ReadingsUpload,
    StatusRequest,
    Transfer,
    encode_payload,
)
from joulefed.sensor.config import GatewayAddress
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import READINGS


class LossyRelay(asyncio.DatagramProtocol):
    """Relays between one sensor and the gateway. `losses` says which of the next requests to drop."""

    def __init__(self, gateway_address):
        self.gateway_address = gateway_address
        self.losses = []
        self.response_delay_s = 0

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, address):
        if address == self.gateway_address:
            loop = asyncio.get_running_loop()
            loop.call_later(self.response_delay_s, self.transport.sendto, data, self.sensor_address)
        elif not (self.losses and self.losses.pop(0)):
            self.sensor_address = address
            self.transport.sendto(data, self.gateway_address)


@pytest.fixture
async def gateway_address(farm):
    await (await farm.start_gateway(transports=("udp",))).is_declared.wait()
    return "127.0.0.1", int(farm.get_uri().rpartition(":")[2])


@pytest.fixture
async def relay(farm, gateway_address):
    transport, relay = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: LossyRelay(gateway_address), ("127.0.0.1", 0)
    )
    uri = f"coap://127.0.0.1:{transport.get_extra_info('sockname')[1]}"
    relay.channel = farm.open_channel("a", gateways=(GatewayAddress("gateway", uri),))
    await send_request(relay.channel, StatusRequest(1), JobStatus)
    yield relay
    transport.close()


async def run_in_virtual_time(coroutine, monkeypatch):
    """Advance the loop's clock by 2 ms per iteration, so that no timer depends on the machine's speed."""
    loop, task = asyncio.get_running_loop(), asyncio.create_task(coroutine)
    now_s = loop.time()
    with monkeypatch.context() as patch:
        patch.setattr(loop, "time", lambda: now_s)
        while not task.done():
            await asyncio.sleep(0)
            now_s += 0.002
    return task.result()


@pytest.mark.parametrize(
    ("losses", "expected_lost_jobs"), [([1], []), ([1, 0] * 4, []), ([0, 1, 1, 1], [(1, "a")])]
)
async def test_upload_counts_as_lost_only_after_consecutive_losses(
    farm, relay, monkeypatch, losses, expected_lost_jobs
):
    lost_jobs = []
    reports = farm.gateways["gateway"]._service.reports
    monkeypatch.setattr(reports, "report_lost_job", lambda *job: lost_jobs.append(job))

    async def upload_readings():
        await send_request(relay.channel, AirtimeRequest(1, Transfer.READINGS, 0.001), AirtimeReply)
        relay.losses = list(losses)
        return await send_request(relay.channel, ReadingsUpload(1, READINGS[:4000]), JobStatus)

    status = await run_in_virtual_time(upload_readings(), monkeypatch)
    assert (status.state, relay.losses, lost_jobs) == (JobState.RECEIVED, [], expected_lost_jobs)


async def test_sensor_waits_for_the_response_to_its_last_retransmission(relay, monkeypatch):
    relay.losses, relay.response_delay_s = [1] * 4, 20
    request = send_request(relay.channel, StatusRequest(7), JobStatus)
    assert (await run_in_virtual_time(request, monkeypatch)).round_id == 7


async def test_reused_message_id_is_a_duplicate_only_with_the_same_content(farm, gateway_address):
    loop = asyncio.get_running_loop()

    async def exchange_twice(_, request):
        request.mtype, request.mid, request.token = CON, 1, b""
        responses = []
        for _ in range(2):
            client.send(request.encode())
            while (response := Message.decode(await loop.sock_recv(client, 2048))).code == Code.EMPTY:
                pass
            responses.append(response)
        assert responses[0].payload == responses[1].payload
        return responses[0]

    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.setblocking(False)
        client.connect(gateway_address)
        for boot_count in (1, 2):
            channel = farm.open_channel("a", SimpleNamespace(exchange_message=exchange_twice))
            assert (await send_request(channel, StatusRequest(boot_count), JobStatus)).round_id == boot_count


async def test_outer_blocks_are_reassembled_before_decryption(farm, gateway_address):
    context = await Context.create_client_context(transports=["simple6"])

    async def exchange_in_blocks(uri, request):
        request.remote = UndecidedRemote(*uri.split("://"))
        request.remote.maximum_block_size_exp = 0  # 16 bytes.
        request.opt.block2 = (0, False, 0)
        return await context.request(request).response

    try:
        channel = farm.open_channel("a", SimpleNamespace(exchange_message=exchange_in_blocks))
        assert await send_request(channel, StatusRequest(2**40), JobStatus) == JobStatus(
            2**40, JobState.UNKNOWN
        )
    finally:
        await context.shutdown()


async def test_oversized_outer_transfer_is_refused_at_its_first_block(farm, gateway_address):
    request = Message(code=Code.POST, oscore=b"", block1=(0, True, 0), size1=2**20 + 1, payload=bytes(16))
    response = await farm.transport.exchange_message(farm.get_uri(), request)
    assert response.code == Code.REQUEST_ENTITY_TOO_LARGE


@pytest.mark.parametrize(
    ("number", "value", "inner_code", "outer_code"),
    [
        (65001, b"", Code.BAD_OPTION, Code.BAD_OPTION),
        (OptionNumber.IF_MATCH, b"x", Code.BAD_OPTION, Code.BAD_OPTION),
        (OptionNumber.ACCEPT, b"\x32", Code.NOT_ACCEPTABLE, Code.NOT_ACCEPTABLE),
        (OptionNumber.ACCEPT, b"\x3c", Code.CHANGED, Code.UNAUTHORIZED),
        (65000, b"", Code.CHANGED, Code.UNAUTHORIZED),
    ],
)
async def test_only_unsupported_critical_options_are_refused(
    farm, gateway_address, number, value, inner_code, outer_code
):
    request = Message(code=Code.POST, uri_path=("v1", "status"), payload=encode_payload(StatusRequest(1)))
    request.opt.add_option(OptionNumber(number).create_option(decode=value))
    assert (await farm.open_channel("a").exchange_message(request)).code == inner_code
    assert (await farm.transport.exchange_message(farm.get_uri(), request)).code == outer_code
