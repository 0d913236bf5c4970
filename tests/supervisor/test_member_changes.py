"""An operator's certificate that becomes invalid while a supervisor handles its change of members."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

from joulefed.cli.connection import load_client_config
from joulefed.client.operator import OperatorClient
from joulefed.config import ReplicaConfig, load_config
from joulefed.coordinator.log.records import CONTROL_KEY, Control, decode_stored, encode_stored
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import get_identity
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import ADD_REPLICA
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import NewReplica
from joulefed.runtime.http import create_session, send_http_request
from joulefed.storage.metadata import MEMBERS_KEY
from joulefed.storage.pilot_marker import ClockGapDetector
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.supervisor.members.changes import MemberChanges
from joulefed.supervisor.replica import _serve_api
from joulefed.supervisor.start_gate.api import GateApi
from joulefed.supervisor.start_gate.driver import SqliteGateDriver
from joulefed.supervisor.start_gate.gate import Phase
from joulefed.tls import create_client_context
from tests.support.machines import HOST, Machines


@pytest.fixture(scope="module")
def stopped_pilot(tmp_path_factory):
    async def create_first_round():
        await pilot.start_pilot("--sensors=4", "--parameter-count=1024")
        async with OperatorClient(
            load_client_config(pilot.copy_bundle("clients/operator/client.toml"))
        ) as client:
            await client.wait_until_ready()

    with contextlib.ExitStack() as stack:
        pilot = Machines(tmp_path_factory.mktemp("pilot"), stack)
        asyncio.run(create_first_round())
        pilot.kill_replica("replica-1")
        yield pilot


@pytest.mark.parametrize(
    ("cause", "step", "expected_status"),
    [
        ("revoked", "_build_addition", 403),
        ("revoked", "_commit_membership", 503),
        ("expired", "_build_addition", 0),
    ],
)
async def test_pending_change_of_an_invalid_certificate_has_no_effect(
    stopped_pilot, tmp_path, monkeypatch, cause, step, expected_status
):
    async def invalidate_before_step(*arguments, run_step=getattr(MemberChanges, step)):  # noqa: B008
        handlers.append(asyncio.current_task())
        if cause == "expired":
            await asyncio.sleep(identity.expiry_unix_s + 0.01 - time.time())
        else:
            control = replace(
                decode_stored(before[CONTROL_KEY].value, Control), revoked_serials={identity.serial}
            )
            await driver.store.compare_and_swap({}, {CONTROL_KEY: encode_stored(control)})
        return await run_step(*arguments)

    monkeypatch.setattr(MemberChanges, step, invalidate_before_step)
    config = load_config(stopped_pilot.get_replica_path("replica-1"), ReplicaConfig)
    driver, handlers, status = SqliteGateDriver(config, None), [], 0
    driver.state = replace(driver.state, phase=Phase.SERVING)
    before = await driver.read_metadata()
    files = Deployment(stopped_pilot.cluster_directory).authority.issue_certificate(
        tmp_path, Role.OPERATOR, "former", validity_days=4 / 86400 if cause == "expired" else 1
    )
    identity = get_identity(load_certificates(files.certificate)[0])
    body = msgspec.json.encode(
        NewReplica("replica-2", HOST, int(stopped_pilot.reserve_address().split(":")[1]))
    )
    detector = ClockGapDetector(config, lambda: config.seed_membership)
    async with _serve_api(driver, detector), create_session(create_client_context(files)) as session:
        with contextlib.suppress(UnavailableError):
            url = f"https://{HOST}:{config.address.port}{ADD_REPLICA.path}"
            status, _ = await send_http_request(session, url, 60.0, body)
        await asyncio.wait(handlers)
    after = await driver.read_metadata()
    await driver.close()
    assert (status, after.get(MEMBERS_KEY)) == (expected_status, before.get(MEMBERS_KEY))


async def test_request_whose_connection_has_ended_is_refused_without_a_traceback():
    with pytest.raises(web.HTTPServiceUnavailable):
        GateApi(None).authorize_request(SimpleNamespace(get_extra_info={}.get), Role.OPERATOR)
