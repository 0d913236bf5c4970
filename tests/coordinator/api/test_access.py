"""What a worker refuses while its view is outdated, and the input that it refuses at its entry."""

import asyncio
import json
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from joulefed.config import ClientConfig, load_config
from joulefed.coordinator.api.access import AccessControl
from joulefed.coordinator.api.operator import http
from joulefed.coordinator.api.server import MAX_JSON_BYTES, Server
from joulefed.coordinator.worker.members import MemberFollower
from joulefed.errors import UnavailableError
from joulefed.protocol.messages import Declare, GatewayHealth
from joulefed.protocol.outcomes import ErrorCode
from joulefed.runtime.http import create_session, send_http_request
from joulefed.storage.metadata import swap_membership
from joulefed.storage.peer_api import ROUNDS_PATH
from joulefed.tls import create_client_context
from tests.coordinator.worker.test_stalled_owner import send_request
from tests.support.messages import GATEWAY_PROFILE, build_check_ins


@pytest.fixture
async def call_worker(running, start_task, tmp_path):
    worker, server = running[0], Server(AccessControl())
    await server.start_listening(worker.config, 0, [])
    start_task(server.serve_clients(worker))
    context = create_client_context(load_config(tmp_path / "client.toml", ClientConfig).tls)
    async with create_session(context) as session:
        url = worker.config.address.get_worker_url(0)
        yield lambda path, body=None: send_http_request(session, url + path, 60.0, body)


async def test_isolated_worker_reports_only_its_isolation(running, call_worker, monkeypatch):
    assert b"joulefed_partition_owned" in (await call_worker("/metrics"))[1]
    monkeypatch.setattr(http, "MONITORING_READ_TIMEOUT_S", 0.2)
    for name in ("read_snapshot", "compare_and_swap"):
        monkeypatch.setattr(running[2], name, AsyncMock(side_effect=UnavailableError("no majority")))
    (health_status, _), (_, text) = await asyncio.gather(call_worker("/health"), call_worker("/metrics"))
    names = [line.split()[0] for line in text.decode().splitlines() if not line.startswith("#")]
    assert (health_status, names) == (503, ["joulefed_metadata_age_seconds"])


async def test_oversized_body_gets_a_json_error(call_worker):
    status, content = await call_worker("/v1/settings", bytes(MAX_JSON_BYTES + 1))
    assert status == 413 and str(MAX_JSON_BYTES) in json.loads(content)["error"]


async def test_worker_that_is_catching_up_refuses_a_replica_that_is_removed_meanwhile(running):
    (worker, _, store), access = running, AccessControl()
    config, url = worker.config, worker.config.address.get_worker_url(0) + ROUNDS_PATH
    await Server(access).start_listening(config, 0, worker.blobs.get_routes())
    async with create_session(create_client_context(config.tls)) as session:
        assert (await send_http_request(session, url, 60.0))[0] == 200
        membership = replace(config.seed_membership, generation=1, removed_names=frozenset([config.name]))
        assert await swap_membership(store, await store.read_snapshot(), membership)
        await MemberFollower(config, store, access.set_revoked_serials).read_membership()
        assert (await send_http_request(session, url, 60.0))[0] == 403


@pytest.mark.parametrize("name", ["x\r=1+1", "b\u200b2"])
async def test_name_with_a_non_printing_character_is_refused(running, name):
    for request in (
        build_check_ins([name]),
        Declare(1, 0, GATEWAY_PROFILE, health=GatewayHealth(name, 0, 0, 0)),
    ):
        assert (await send_request(running[0], request)).code is ErrorCode.MALFORMED
