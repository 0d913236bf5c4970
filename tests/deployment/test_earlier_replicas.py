"""The workstation is upgraded first, so its commands also meet the replicas of release 0.3.0."""

from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from joulefed.client import calls
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.high_water import HighWaterMark, raise_high_water_mark
from joulefed.coordinator.state.rounds import build_cluster_status
from joulefed.deployment import access
from joulefed.deployment.certificates import Authority
from joulefed.errors import InputError
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role
from tests.support.memory_log import MemoryLog


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path / "authority")


@pytest.fixture
def client(monkeypatch):
    """Of a cluster that release 0.3.0, which counts no commands, has restored as round 5,000."""
    view = MemoryLog().view
    view = replace(view, round=replace(view.round, round_id=5000, version=5000))
    monkeypatch.setattr(access.RemoteLog, "read_view", AsyncMock(return_value=view))
    return AsyncMock()


async def test_quarantine_without_a_command_count_is_resent(authority, client):
    access.QuarantineRecord(authority).add_farm("north", 0)
    await access._complete_restore(authority, client)
    client.quarantine_farm.assert_awaited_once_with("north", force=True)


def test_quarantine_record_has_the_format_of_0_3_0(authority):
    access.QuarantineRecord(authority).add_farm("north", 7)
    assert [path.read_text() for path in authority.directory.glob("quarantined/[!.]*")] == ["north"]


async def test_restore_is_completed_with_the_fields_of_0_3_0_also_in_a_second_attempt(authority, client):
    for _ in range(2):
        await access._complete_restore(authority, client)
        assert msgspec.to_builtins(client.call_endpoint.await_args.args[1]).keys() == {
            "serials",
            "is_complete",
        }


async def test_restore_that_cannot_be_renumbered_is_refused_below_the_mark(authority, client):
    raise_high_water_mark(authority.directory, HighWaterMark(1_000_000))
    with pytest.raises(InputError, match="upgrade the replicas"):
        await access._complete_restore(authority, client)
    client.call_endpoint.assert_not_awaited()


async def test_rollback_names_its_version_if_the_reply_does_not(client):
    status = replace(build_cluster_status(MemoryLog().view, 0.0), models=())
    client._wait_for_gap.return_value = replace(status, model_version=3)
    client.call_endpoint.return_value = replace(status, model_version=5)
    assert (await OperatorClient.roll_back_model(client, 1)).rollback_version == 4


async def test_restore_with_a_renewed_gateway_needs_only_the_requests_of_0_2_0(authority, client, tmp_path):
    async def call_endpoint(endpoint, parameters):
        if endpoint is endpoints.RENEW:
            raise calls.UnknownEndpointError("404: Not Found")
        assert msgspec.to_builtins(parameters).keys() == {"serials", "is_complete"}

    authority.issue_certificate(tmp_path / "gateway", Role.GATEWAY, "shed", farm_id="north")
    (issued,) = authority.list_certificates()
    authority.extend_certificate(authority.load_certificate(issued.serial), 800)
    client.call_endpoint.side_effect = call_endpoint
    await access._complete_restore(authority, client)
    assert [call.args[0] for call in client.call_endpoint.await_args_list] == [
        endpoints.RENEW,
        endpoints.REVOKE,
    ]


async def test_revocation_without_a_restore_has_only_the_field_of_0_1_0(authority, client):
    await access._send_revocations(authority, client)
    assert msgspec.to_builtins(client.call_endpoint.await_args.args[1]).keys() == {"serials"}
