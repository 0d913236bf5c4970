"""Attempts that a worker runs after their client has given up on them."""

import asyncio
from contextlib import suppress

import pytest

from joulefed.client import operator as operator_client
from joulefed.client.calls import call_endpoint
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config
from joulefed.coordinator.api.access import AccessControl
from joulefed.coordinator.api.server import Server
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.protocol import endpoints
from joulefed.protocol.operator import Parameters, Renewal, Renewals
from joulefed.runtime.http import create_session, send_http_request
from joulefed.tls import create_client_context
from tests.support.in_process_cli import run_in_process
from tests.support.waiting import wait_until


def send_renewal(client, serial):
    return client.call_endpoint(endpoints.RENEW, Renewals([Renewal(serial, b"0", [])], is_first_page=True))


OPPOSITE_COMMANDS = {
    "settings": lambda client, is_later: client.update_settings({"reserve_j": 5 if is_later else 0.5}),
    "unchanged settings": lambda client, is_later: client.update_settings({"quorum": 3 if is_later else 2}),
    "resume": lambda client, is_later: client.pause() if is_later else client.resume(1000.0),
    "release": lambda client, is_later: (
        client.quarantine_farm("a", True) if is_later else client.release_farm("a")
    ),
    "renewals": lambda client, is_later: send_renewal(client, "2" if is_later else "1"),
}


@pytest.fixture
async def client(running, start_task, tmp_path):
    worker, server = running[0], Server(AccessControl())
    await server.start_listening(worker.config, 0, [])
    start_task(server.serve_clients(worker))
    async with OperatorClient(load_config(tmp_path / "client.toml", ClientConfig), timeout_s=60.0) as client:
        await client.quarantine_farm("a", force=True)
        yield client


@pytest.fixture
def intercept_attempt(monkeypatch):
    """Pass the next POST to `handle_attempt` as a function, and let its client time out."""

    def install_handler(handle_attempt, path=""):
        async def send_attempt(*arguments):
            if arguments[2].method == "GET" or path not in arguments[2].path:
                return await call_endpoint(*arguments)
            monkeypatch.undo()
            await handle_attempt(lambda: call_endpoint(*arguments))
            raise UnavailableError("no response")

        monkeypatch.setattr(operator_client, "call_endpoint", send_attempt)

    return install_handler


@pytest.mark.parametrize("name", OPPOSITE_COMMANDS)
async def test_delayed_attempt_does_not_undo_a_later_command(running, client, intercept_attempt, name):
    tracker, attempts = running[0].tracker, asyncio.Queue()
    intercept_attempt(attempts.put)
    await OPPOSITE_COMMANDS[name](client, is_later=False)
    await OPPOSITE_COMMANDS[name](client, is_later=True)
    expected = tracker.view.control
    with suppress(JoulefedError):
        await attempts.get_nowait()()
    assert (await tracker.read_view()).control == expected


@pytest.mark.parametrize("later_count", [1, 70])
async def test_retry_after_a_lost_reply_does_not_undo_other_commands(client, intercept_attempt, later_count):
    async def lose_reply(send_attempt):
        await send_attempt()
        for _ in range(later_count):
            await client.update_settings({"reserve_j": 5})

    intercept_attempt(lose_reply)
    (result,) = await asyncio.gather(client.update_settings({"reserve_j": 0.5}), return_exceptions=True)
    assert isinstance(result, UnavailableError) == (later_count > 1)
    assert (await client.get_status(False)).settings.reserve_j == 5


async def test_concurrent_commands_all_take_effect(client):
    await asyncio.gather(*(client.quarantine_farm(farm_id, force=True) for farm_id in "bcdef"))
    assert (await client.get_status(False)).quarantined_farm_ids == tuple("abcdef")


async def test_request_without_a_command_id_ends_with_its_connection(running, client, tmp_path):
    worker, is_stalled, may_continue = running[0], asyncio.Event(), asyncio.Event()
    swap_values = worker.tracker.swap_values

    async def stall_read(expected, values):
        if not values:
            is_stalled.set()
            await may_continue.wait()
        return await swap_values(expected, values)

    worker.tracker.swap_values = stall_read  # The store may get that read together with a heartbeat.
    url, body = worker.config.address.get_worker_url(0) + "/v1/farms/release", b'{"farm_id": "a"}'
    tls = load_config(tmp_path / "client.toml", ClientConfig).tls
    async with create_session(create_client_context(tls)) as session:
        request = asyncio.create_task(send_http_request(session, url, 60.0, body))
        await wait_until(is_stalled.is_set)
        request.cancel()
        await asyncio.wait([request])
    await client.call_endpoint(endpoints.METRICS, Parameters())  # The closure arrives first.
    may_continue.set()
    for _ in range(2):  # The second read follows any swap of the abandoned request.
        assert (await client.get_status(False)).quarantined_farm_ids == ("a",)


async def test_retried_rollback_names_its_own_version(client, intercept_attempt, tmp_path):
    async def lose_reply(send_attempt):
        await send_attempt()
        async with OperatorClient(load_config(tmp_path / "client.toml", ClientConfig)) as other_client:
            await other_client.roll_back_model(1)

    intercept_attempt(lose_reply, "rollback")
    output = await asyncio.to_thread(
        run_in_process, "model", "rollback", 0, "--config", tmp_path / "client.toml"
    )
    assert output == "Version 1 has the weights of version 0.\n"
    assert (await client.get_status(False)).model_version == 2
