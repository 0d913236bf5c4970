"""What a restore must keep although its backup lacks it: numbers, revocations and removals."""

import asyncio
import contextlib
import errno
import shutil
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from joulefed.cli.commands import dashboard
from joulefed.cli.connection import load_client_config
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.high_water import HighWaterMark, raise_high_water_mark
from joulefed.deployment.access import QuarantineRecord
from joulefed.deployment.backup import MANIFEST_FILE_NAME, read_manifest, write_backup
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import Authority
from joulefed.deployment.doctor import diagnose_config
from joulefed.errors import InputError, JoulefedError
from joulefed.membership_cache import MembershipCache
from joulefed.runtime.http import create_session, send_http_request
from joulefed.storage import blobs
from joulefed.storage.peer_api import ROUNDS_PATH
from joulefed.tls import create_client_context
from tests.support.in_process_cli import run_for_json
from tests.support.machines import Machines
from tests.support.waiting import TIMEOUT_S

NAME = "replica-1"
FAST_CLOCK = "import time; time.time = lambda read_clock=time.time: read_clock() + 1e7"


class Pilot(Machines):
    @property
    def operator_path(self):
        return self.cluster_directory / "clients/operator/client.toml"

    async def run_operator(self, *arguments, config_path=None):
        return await asyncio.to_thread(
            run_for_json, *arguments, "--config", config_path or self.operator_path
        )

    async def wait_until_ready(self):
        async with OperatorClient(load_client_config(self.operator_path)) as operator:
            return await operator.wait_until_ready()

    async def restore_backup(self, backup_directory, *options, bundle_directory=None):
        """With `bundle_directory`, the machine's own bundle is lost too."""
        self.kill_replica(NAME)
        shutil.rmtree(self.get_data_directory(NAME))
        path = self.get_replica_path(NAME)
        if bundle_directory:
            shutil.rmtree(path.parent)
            shutil.copytree(bundle_directory, path.parent)
        await self.run_operator("cluster", "restore", backup_directory, *options, config_path=path)
        self.start_replica(NAME)
        return await self.wait_until_ready()


@pytest.fixture
async def pilot(tmp_path):
    """Its first bundle is kept in `first-bundle`, and its first state in `backup`."""
    with contextlib.ExitStack() as stack:
        await (pilot := Pilot(tmp_path, stack)).start_pilot("--sensors=4", "--parameter-count=1024")
        shutil.copytree(pilot.cluster_directory / "replicas" / NAME, tmp_path / "first-bundle")
        await pilot.wait_until_ready()
        await pilot.run_operator("cluster", "backup", tmp_path / "backup")
        yield pilot


async def test_versions_rise_after_a_restore_under_a_fast_clock(pilot, tmp_path, monkeypatch):
    async def export_version():
        return (await pilot.run_operator("model", "export", tmp_path / "model.npz"))["model_version"]

    (tmp_path / "sitecustomize.py").write_text(FAST_CLOCK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    await pilot.restore_backup(tmp_path / "backup")
    monkeypatch.undo()
    versions = [await export_version(), (await pilot.restore_backup(tmp_path / "backup")).model_version]
    assert await export_version() == versions[1] > versions[0] > 1e7
    for path in (pilot.get_replica_path(NAME), pilot.cluster_directory / "replicas" / NAME / "replica.toml"):
        assert "forbids_downgrade_after_restore" in path.read_text()  # Earlier releases refuse the key.

    # Only the cluster directory knows of those two restores.
    await pilot.restore_backup(tmp_path / "backup", bundle_directory=tmp_path / "first-bundle")
    status = await pilot.run_operator("status", config_path=pilot.copy_bundle("clients/operator/client.toml"))
    assert (status["model_version"], status["round_id"], status["awaits_revocations"]) == (None, None, True)
    assert (await pilot.run_operator("status"))["model_version"] > versions[1]
    assert await export_version() > versions[1]
    async with OperatorClient(load_client_config(pilot.operator_path)) as operator:
        assert [item.source_version for item in await operator.list_rounds()] == [0, None]
    assert (await pilot.run_operator("audit"))["violations"] == []


async def test_member_generation_rises_when_an_older_backup_follows_a_newer_one(pilot, tmp_path):
    await pilot.run_command("cluster", "grow", "--sensors=300000")
    await pilot.run_operator("cluster", "backup", tmp_path / "grown")
    generations = []
    for name in ("grown", "backup"):
        await pilot.restore_backup(
            tmp_path / name, bundle_directory=pilot.cluster_directory / "replicas" / NAME
        )
        assert not (await pilot.run_operator("resume"))["is_paused"]
        async with OperatorClient(load_client_config(pilot.operator_path)) as operator:
            generations.append((await operator.get_membership()).generation)
    assert generations[1] > generations[0] + 100


async def test_revoked_operator_stays_refused_and_cannot_complete_a_restore(pilot, tmp_path):
    await pilot.run_command("certificate", "issue", "former", "--role=operator")
    path = pilot.copy_bundle("clients/former/client.toml")
    config = load_client_config(path)
    serial = Deployment(pilot.cluster_directory).authority.read_issued_serial(config.tls.certificate)
    await pilot.run_command("certificate", "revoke", serial)

    await pilot.restore_backup(tmp_path / "backup")
    with pytest.raises(JoulefedError, match="is revoked"):
        await pilot.run_operator("status", config_path=path)

    await pilot.restore_backup(tmp_path / "backup", bundle_directory=tmp_path / "first-bundle")
    async with OperatorClient(config) as former:
        former.authority_signature = "00"
        for send_request in (former.fetch_model, former.pause, lambda: former.revoke_certificates([], True)):
            with pytest.raises(InputError, match="may predate a revocation"):
                await send_request()
    await pilot.run_operator("resume")
    with pytest.raises(JoulefedError, match="is revoked"):
        await pilot.run_operator("status", config_path=path)


async def test_restore_alone_revokes_the_other_replicas(pilot, tmp_path):
    await pilot.run_command("replica", "add", pilot.reserve_address())
    removed = load_client_config(pilot.get_replica_path("replica-2"))
    await pilot.restore_backup(tmp_path / "backup", "--alone")
    async with create_session(create_client_context(removed.tls)) as session:
        url = removed.replicas[0].get_worker_url(0) + ROUNDS_PATH
        assert (await send_http_request(session, url, 60.0))[0] == 403
    serial = Deployment(pilot.cluster_directory).authority.read_issued_serial(removed.tls.certificate)
    assert (await pilot.run_command("certificate", "revoke"))["revoked_serials"] == [serial]


async def test_restore_alone_follows_the_changes_that_the_replica_missed(pilot, tmp_path):
    await pilot.run_command("cluster", "grow", "--sensors=300000")
    await pilot.run_operator("cluster", "backup", tmp_path / "backup")
    await pilot.run_command("replica", "add", pilot.reserve_address())
    unknown = load_client_config(pilot.get_replica_path("replica-2"))
    status = await pilot.restore_backup(
        tmp_path / "backup", "--alone", bundle_directory=tmp_path / "first-bundle"
    )
    assert len(status.owners) == 2
    for _ in ("before the revocations are resent", "after"):
        async with create_session(create_client_context(unknown.tls)) as session:
            url = unknown.replicas[0].get_worker_url(0) + ROUNDS_PATH
            assert (await send_http_request(session, url, 60.0))[0] == 403
        await pilot.run_command("certificate", "revoke")
    assert (await pilot.run_command("replica", "add", pilot.reserve_address()))["name"] == "replica-3"

    # A new authority's replica has missed no change, even if it has the same name and address.
    address = unknown.replicas[0]
    options = (f"--replica={address.host}:{address.port}", "--sensors=4", "--parameter-count=1024")
    path = Path(run_for_json("cluster", "init", tmp_path / "new", *options)["replicas"][NAME])
    await pilot.run_operator("cluster", "restore", tmp_path / "backup", "--alone", config_path=path)
    assert MembershipCache(load_client_config(path)).membership.partition_count == 1


async def test_only_quarantines_from_after_the_backup_are_resent(pilot, tmp_path):
    await pilot.run_operator("farm", "quarantine", "released", "--force")
    laptop_path = pilot.copy_bundle("clients/operator/client.toml")
    await pilot.run_operator("farm", "release", "released", config_path=laptop_path)
    await pilot.run_operator("cluster", "backup", tmp_path / "backup")
    await pilot.run_operator("farm", "quarantine", "later", "--force")
    await pilot.restore_backup(tmp_path / "backup")
    assert (await pilot.run_operator("resume"))["quarantined_farm_ids"] == ["later"]


async def test_backup_repairs_a_damaged_manifest_only_of_its_own_cluster(pilot, tmp_path):
    (manifest_path := tmp_path / "backup/manifest").write_bytes(b"damaged")
    (foreign_path := tmp_path / "backup/blobs/0/0" / f"record.{'0' * 64}").touch()
    with pytest.raises(InputError, match="rounds that this cluster lacks"):
        await pilot.run_operator("cluster", "backup", manifest_path.parent)
    foreign_path.unlink()
    await pilot.run_operator("cluster", "backup", manifest_path.parent)
    assert read_manifest(manifest_path.parent).round.version == 0


async def test_backup_replaces_a_blob_on_a_bad_sector(pilot, tmp_path, monkeypatch):
    (blob_path,) = tmp_path.glob("backup/blobs/0/0/model.*")
    (bad_path := tmp_path / "bad-sector").hardlink_to(blob_path)

    def open_file(path, mode):
        if bad_path.samefile(path):
            raise OSError(errno.EIO, "Input/output error")
        return Path(path).open(mode)

    monkeypatch.setattr(blobs, "open", open_file, raising=False)
    await pilot.run_operator("cluster", "backup", tmp_path / "backup")
    assert not blob_path.samefile(bad_path) and blob_path.read_bytes() == bad_path.read_bytes()


async def test_backup_keeps_its_versions_after_a_prune(pilot, tmp_path):
    async def prune_after_rollbacks():
        for _ in range(2):
            version = (await pilot.run_operator("status"))["model_version"]
            await pilot.run_operator("model", "rollback", version)
        await pilot.run_operator("model", "prune", "--before", version)

    await prune_after_rollbacks()
    await pilot.run_operator("cluster", "backup", tmp_path / "backup")
    await pilot.restore_backup(tmp_path / "backup")
    assert (await pilot.run_operator("model", "export", tmp_path / "0.npz", "--version=0"))[
        "model_version"
    ] == 0
    restored_version = (await pilot.run_operator("status"))["model_version"]
    await pilot.run_operator("model", "prune", "--before", restored_version)
    await pilot.run_operator("cluster", "backup", tmp_path / "backup")  # The skipped numbers are no gap.
    await pilot.run_operator("model", "rollback", restored_version)  # No backup gets this version.
    await prune_after_rollbacks()
    with pytest.raises(InputError, match="choose another directory"):
        await pilot.run_operator("cluster", "backup", tmp_path / "backup")


async def test_backup_drops_only_the_pruned_versions_up_to_a_damaged_one(pilot, tmp_path):
    for _ in range(2):
        await pilot.run_operator("model", "rollback", 0)
    await pilot.run_operator("cluster", "backup", tmp_path / "backup")
    await pilot.run_operator("model", "prune", "--before", 2)
    next(tmp_path.glob("backup/blobs/0/0/model.*")).write_bytes(b"damaged")
    async with OperatorClient(load_client_config(pilot.operator_path)) as operator:
        await write_backup(operator, tmp_path / "backup")
    control = read_manifest(tmp_path / "backup").control
    assert (control.oldest_version, control.pruned_round_id) == (1, 1)


@pytest.mark.parametrize("fault", ["permission", "manifest"])
async def test_backup_drops_no_intact_pruned_version(pilot, tmp_path, monkeypatch, fault):
    await pilot.run_operator("model", "rollback", 0)
    await pilot.run_operator("model", "prune", "--before", 1)
    directory = tmp_path / "backup"

    def open_file(path, mode):
        if Path(path).match("backup/blobs/0/0/model.*"):
            raise OSError(errno.EACCES, "Permission denied")
        return Path(path).open(mode)

    def read_file(path, read_bytes=Path.read_bytes):
        if path.name == MANIFEST_FILE_NAME:
            raise OSError(errno.EACCES, "Permission denied")
        return read_bytes(path)

    async with OperatorClient(load_client_config(pilot.operator_path)) as operator:
        if fault == "manifest":
            (directory / MANIFEST_FILE_NAME).write_bytes(b"damaged")
        else:
            monkeypatch.setattr(blobs, "open", open_file, raising=False)
            with pytest.raises(PermissionError):
                await write_backup(operator, directory)
            monkeypatch.undo()
            monkeypatch.setattr(Path, "read_bytes", read_file)
            with pytest.raises(PermissionError):
                await write_backup(operator, directory)
            monkeypatch.undo()
        await write_backup(operator, directory)
    control = read_manifest(directory).control
    assert (control.oldest_version, control.pruned_round_id) == (0, 0)


async def test_high_water_mark_takes_the_quarantines_to_a_new_authority(tmp_path):
    former, new = (Authority.create(tmp_path / name) for name in ("former", "new"))
    for farm_id, command_count in (("in the backup", 3), ("later", 4), ("released", 5)):
        QuarantineRecord(former).add_farm(farm_id, command_count)
    QuarantineRecord(former).remove_farm("released")
    raise_high_water_mark(former.directory, HighWaterMark(7))
    shutil.copy(former.directory / "high-water.json", new.directory)
    await QuarantineRecord(new).resend_farms(client := AsyncMock(), 3)
    client.quarantine_farm.assert_awaited_once_with("later", force=True)


async def test_backup_from_under_a_fast_clock_is_restored(pilot, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(FAST_CLOCK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    version = (await pilot.restore_backup(tmp_path / "backup")).model_version
    monkeypatch.undo()
    await pilot.run_operator("cluster", "backup", tmp_path / "backup")
    assert (await pilot.restore_backup(tmp_path / "backup")).model_version > version


async def test_version_rises_on_a_machine_without_a_mark_whose_clock_is_slow(pilot, tmp_path, monkeypatch):
    await pilot.restore_backup(tmp_path / "backup")
    version = (await pilot.run_operator("resume"))["model_version"]
    (pilot.cluster_directory / "authority/high-water.json").unlink()
    (tmp_path / "sitecustomize.py").write_text(FAST_CLOCK.replace("+ 1e7", "- 1800"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    await pilot.restore_backup(tmp_path / "backup", bundle_directory=tmp_path / "first-bundle")
    assert (await pilot.run_operator("resume"))["model_version"] > version


async def test_doctor_and_dashboard_complete_a_restore(pilot, tmp_path):
    async def list_fixes(path):
        return [item.fix or "" for item in await asyncio.to_thread(diagnose_config, path)]

    await pilot.restore_backup(tmp_path / "backup")
    assert "certificate revoke" in (await list_fixes(pilot.copy_bundle("clients/operator/client.toml")))[-1]
    assert not any(await list_fixes(pilot.operator_path))

    assert (await pilot.restore_backup(tmp_path / "backup")).awaits_revocations
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
        task = tasks.create_task(dashboard._serve_forever(pilot.operator_path, 0, "default", None))
        while (await pilot.wait_until_ready()).awaits_revocations:
            await asyncio.sleep(0.1)
        task.cancel()
