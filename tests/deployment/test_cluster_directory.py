"""Commands on a cluster directory that is on a full disk, has no gateways, or is from release 0.3.0."""

import asyncio
import errno
import shutil
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from joulefed.cli.commands import certificate_renew
from joulefed.cli.connection import load_client_config
from joulefed.client.calls import RevocationsPendingError
from joulefed.coordinator.log.high_water import read_high_water_mark
from joulefed.deployment import access
from joulefed.deployment.access import QuarantineRecord
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import Authority
from joulefed.errors import InputError, UnavailableError
from joulefed.membership_cache import MembershipCache
from tests.support.in_process_cli import run_for_json


@pytest.fixture
def deployment(tmp_path):
    run_for_json("cluster", "init", tmp_path / "cluster", "--sensors=4", "--replica=127.0.0.1:1")
    return Deployment(tmp_path / "cluster")


@contextmanager
def expect_full_disk(*file_names):
    """Fail each replacement of a file in `file_names`, and require that the block reports it."""

    def replace_path(source, target):
        if target.name in file_names:
            raise OSError(errno.ENOSPC, "No space left on device")
        return source.rename(target)

    with patch.object(Path, "replace", replace_path), pytest.raises(InputError, match="No space left"):
        yield


async def list_farms_resent_by_new_authority(deployment, directory):
    authority = Authority.create(directory)
    for path in deployment.authority.directory.glob("high-water.json"):
        shutil.copy(path, directory)
    await QuarantineRecord(authority).resend_farms(client := AsyncMock(), 0)
    return [call.args[0] for call in client.quarantine_farm.await_args_list]


async def test_quarantine_of_0_3_0_reaches_a_new_authority(deployment, tmp_path):
    (directory := deployment.authority.directory / "quarantined").mkdir()
    (directory / "north").write_text("north")
    config = load_client_config(deployment.get_client_config_path())
    with (
        patch.object(access, "OperatorClient", side_effect=UnavailableError),
        pytest.raises(UnavailableError),
    ):
        await access.revoke_serials(deployment.authority, config, [])
    assert await list_farms_resent_by_new_authority(deployment, tmp_path / "new") == ["north"]


async def test_quarantine_record_reports_a_full_disk(deployment, tmp_path):
    (record := QuarantineRecord(deployment.authority)).add_farm("released", 1)
    for update_record in (lambda: record.add_farm("north", 2), lambda: record.remove_farm("released")):
        with expect_full_disk("high-water.json"):
            update_record()
        update_record()
    assert await list_farms_resent_by_new_authority(deployment, tmp_path / "new") == ["north"]


@pytest.mark.parametrize(
    ("command", "config_path"),
    [
        ("certificate issue anna", Path("clients/anna/client.toml")),
        ("gateway enroll --farm=f --gateway=g", Path("gateways/f/g/gateway.toml")),
    ],
)
def test_repeated_command_completes_a_bundle_after_a_full_disk(deployment, command, config_path):
    membership = load_client_config(deployment.get_client_config_path()).seed_membership
    deployment.record_membership(membership := replace(membership, generation=5))
    arguments = (*command.split(), "--cluster", deployment.directory)
    with expect_full_disk("members.json", config_path.name):
        run_for_json(*arguments)
    run_for_json(*arguments)
    assert MembershipCache(load_client_config(deployment.directory / config_path)).membership == membership


@pytest.mark.parametrize("file_name", ["client-root.key", "replica.toml", "alerts.yml"])
def test_init_can_be_repeated_after_a_full_disk(tmp_path, file_name):
    arguments = (
        "cluster",
        "init",
        tmp_path,
        "--sensors=4",
        "--replica=127.0.0.1:1",
        "--parameter-count=1024",
    )
    with expect_full_disk(file_name):
        run_for_json(*arguments)
    run_for_json(*arguments)
    paths = set(tmp_path.rglob("*"))
    with pytest.raises(InputError, match="is not empty"):
        run_for_json(*arguments)
    assert set(tmp_path.rglob("*")) == paths


def test_renewal_without_gateway_bundles_sends_the_expiries(deployment):
    client = AsyncMock()
    with patch.multiple(
        certificate_renew,
        call_cluster=lambda _, operation: asyncio.run(operation(client)),
        send_renewals=AsyncMock(),
    ):
        options = ("--within-days=730", "--validity-days=5", "--cluster", deployment.directory)
        assert run_for_json("certificate", "renew", *options)["is_sent"]
    assert len(client.call_endpoint.await_args.args[1].replica_expiries_unix_s) == 2


async def test_revocation_on_a_full_disk_reaches_the_cluster_and_then_fails(deployment, monkeypatch):
    deployment.enroll_gateways([{"farm_id": "f", "gateway_id": "g"}])
    serials = access.find_gateway_serials(authority := deployment.authority, "f", "g")
    config = load_client_config(deployment.get_client_config_path())
    client = AsyncMock(**{"get_status.return_value.awaits_revocations": False})
    context = AsyncMock(**{"__aenter__.return_value": client, "__aexit__.return_value": False})
    monkeypatch.setattr(access, "OperatorClient", lambda _: context)
    monkeypatch.setattr(access, "_fetch_renewals", AsyncMock(return_value=[]))
    with expect_full_disk("high-water.json"):
        await access.revoke_serials(authority, config, serials)
    assert client.call_endpoint.await_args_list[0].args[1].serials == serials
    await access.revoke_serials(authority, config, serials)
    for directory in (authority.directory, deployment.get_replica_config_path("replica-1").parent):
        assert read_high_water_mark(directory).revoked_serials == set(serials)


async def test_revocation_completes_a_restore_that_follows_its_status_request(deployment, monkeypatch):
    client = AsyncMock()
    client.get_status.side_effect = [Mock(awaits_revocations=value, round_id=7) for value in (False, True)]
    client.call_endpoint.side_effect = [RevocationsPendingError, None]
    context = AsyncMock(**{"__aenter__.return_value": client, "__aexit__.return_value": False})
    monkeypatch.setattr(access, "OperatorClient", lambda _: context)
    monkeypatch.setattr(access, "_fetch_renewals", AsyncMock(return_value=[]))
    monkeypatch.setattr(access, "_complete_restore", complete_restore := AsyncMock())
    config = load_client_config(deployment.get_client_config_path())
    await access.revoke_serials(deployment.authority, config, [])
    complete_restore.assert_awaited_once()
