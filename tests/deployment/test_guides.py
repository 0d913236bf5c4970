"""The deployment, access and recovery guides, followed on real processes."""

import asyncio
from base64 import b64encode
from pathlib import Path

import numpy as np
import pytest

from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config
from joulefed.learning.labels import LabelKey
from joulefed.protocol.operator import RoundKind
from tests.deployment.guide_runner import GATEWAY, GUIDE_HOSTS, WORKSTATION, GuideRunner, read_blocks
from tests.deployment.guide_steps import (
    OPERATOR_CONFIG,
    deploy_cluster,
    get_farm_drive,
    install_gateway,
    open_guide_runner,
    wait_for_new_version,
)


@pytest.fixture
def guide(tmp_path):
    with open_guide_runner(tmp_path) as runner:
        yield runner


@pytest.fixture
def idle_guide(tmp_path):
    return GuideRunner(tmp_path, {})


def run_file_commands(guide, page, heading):
    """Run the section's `scp` and `mv` commands for replica-1, and return all of its lines."""
    lines = "".join(read_blocks(page, heading)).splitlines()
    for line in lines:
        if line.startswith("scp ") and GUIDE_HOSTS["replica-1"] in line:
            guide.run_line(WORKSTATION, line)
        elif line.startswith("sudo mv "):
            guide.run_line("replica-1", line)
    return lines


def write_files(directory, text, *names):
    directory.mkdir(parents=True, exist_ok=True)
    for name in names:
        (directory / name).write_text(text)


def test_each_restore_reads_the_backup_that_was_just_copied(idle_guide):
    home = idle_guide.get_home("replica-1")
    for text in "123":
        write_files(idle_guide.get_home(WORKSTATION) / "hulda-backup", text, "manifest")
        write_files(home.parent / "var/lib/joulefed/replica/data", text, "origin")
        lines = run_file_commands(idle_guide, "recover.md", "Restore")
        (path,) = (line.split()[4] for line in lines if "cluster restore" in line)
        assert (home / path / "manifest").read_text() == text
    assert sorted(path.read_text() for path in home.parent.rglob("origin")) == list("123")


def test_each_renewal_installs_the_files_that_were_just_copied(idle_guide):
    bundle = idle_guide.get_home("replica-1").parent / "var/lib/joulefed/replica"
    bundle.mkdir()
    for text in "12":
        source = idle_guide.get_home(WORKSTATION) / "hulda/replicas/replica-1"
        write_files(source, text, "certificate.pem", "key.pem")
        run_file_commands(idle_guide, "manage-access.md", "Renew certificates")
        assert [path.read_text() for path in bundle.iterdir()] == [text, text]


async def revoke_and_replace_gateway(guide, operator):
    guide.run_blocks(*read_blocks("manage-access.md", "Revoke a gateway"))
    guide.run_line(GATEWAY, "cp -rp /var/lib/joulefed/gateway ../../workstation/home/revoked-bundle")
    check_bundle_is_refused(guide)
    guide.reinstall_machine(GATEWAY)
    guide.run_blocks(*read_blocks("manage-access.md", "Replace a gateway"))
    install_gateway(guide)
    await wait_for_new_version(operator)
    check_label_key_stays_on_the_farm(guide)


def check_label_key_stays_on_the_farm(guide):
    secret = load_config(get_farm_drive(guide) / "hillside.labels.key", LabelKey).secret
    for path in filter(Path.is_file, guide.get_home(WORKSTATION).rglob("*")):
        if "revoked-bundle" not in path.parts:  # The test's copy of the stolen gateway.
            assert secret not in path.read_bytes() and b64encode(secret) not in path.read_bytes(), path


def check_bundle_is_refused(guide):
    line = "joulefed doctor --config revoked-bundle/gateway.toml"
    assert guide.run_line(WORKSTATION, line, expected_exit_code=1).count("is revoked") == 3


async def restore_backup(guide, operator):
    *restore_blocks, resume_block = read_blocks("recover.md", "Restore")
    guide.run_blocks(*restore_blocks)
    status = await operator.wait_until_ready()
    assert status.is_paused
    guide.run_blocks(resume_block)
    (summary,) = await operator.list_rounds(1, status.round_id + 1)
    return summary


async def move_third_replica(guide, operator):
    guide.run_blocks(*read_blocks("change-replicas.md", "Add a replica"))
    while "replica-4" not in (await operator.get_fleet()).farms[0].gateways[0].replica_names:
        await asyncio.sleep(0.2)
    guide.run_blocks(*read_blocks("change-replicas.md", "Remove a replica"))
    await wait_for_new_version(operator)
    assert operator.membership.owner_names == ["replica-1", "replica-2", "replica-4"]


@pytest.mark.timeout(600)
async def test_operator_deploys_revokes_rolls_back_and_restores(guide):
    guide.run_blocks(*read_blocks("deploy.md", "Create the bundles"))
    async with OperatorClient(
        load_config(guide.get_home(WORKSTATION) / OPERATOR_CONFIG, ClientConfig)
    ) as operator:
        await deploy_cluster(guide, operator)
        guide.run_blocks(*read_blocks("recover.md", "Back up"))
        await revoke_and_replace_gateway(guide, operator)

        await operator.pause()
        guide.run_line(WORKSTATION, f"joulefed model rollback 1 --config {OPERATOR_CONFIG}")
        last = await operator.get_status()
        weights = [(await operator.fetch_model(version))[1] for version in range(last.model_version + 1)]
        assert np.array_equal(weights[-1], weights[1]) and not np.array_equal(weights[-2], weights[1])

        for heading in ("Give a person access", "Renew certificates"):
            guide.run_blocks(*read_blocks("manage-access.md", heading))
        await operator.wait_until_ready()
        guide.reinstall_machine("replica-3")
        guide.run_blocks(*read_blocks("recover.md", "Replace a replica"))
        await operator.wait_until_ready()

        restored = await restore_backup(guide, operator)
        assert restored.kind is RoundKind.RESTORE and 0 < restored.source_version < last.model_version
        assert restored.round_id > last.round_id and restored.version > last.model_version
        assert np.array_equal(
            (await operator.fetch_model(restored.version))[1], weights[restored.source_version]
        )
        assert np.array_equal((await operator.fetch_model(0))[1], weights[0])
        check_bundle_is_refused(guide)  # It was revoked after the backup.
        await wait_for_new_version(operator)
        guide.run_blocks(*read_blocks("deploy.md", "Check the result"), *read_blocks("recover.md", "Back up"))
        await move_third_replica(guide, operator)
