"""The deployment, access and recovery guides, followed on real processes."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config
from joulefed.protocol.operator import RoundKind
from tests.deployment.guide_runner import GATEWAY, WORKSTATION, GuideRunner, read_blocks

OPERATOR_CONFIG = "hulda/clients/operator/client.toml"
GENERATOR = Path(__file__).parents[2] / "examples/vineyard/generate_files.py"
SUBSTITUTIONS = {
    "--sensors 40000": "--sensors 8 --period-s 6 --deadline-s 6",
    "--sensor-directory sensors": "--sensor-directory sensors --readings readings.csv",
}


@pytest.fixture
def guide(tmp_path):
    with contextlib.closing(GuideRunner(tmp_path, SUBSTITUTIONS)) as runner:
        home = runner.get_home(WORKSTATION)
        subprocess.run([sys.executable, GENERATOR, home], check=True)
        (table,) = read_blocks("deploy.md", "Add gateways", "csv")
        (home / "gateways.csv").write_text(runner.substitute_text(table))
        yield runner


async def wait_for_new_version(operator):
    version = (await operator.get_status(include_replicas=False)).model_version
    async with asyncio.timeout(120):
        while (await operator.get_status(include_replicas=False)).model_version == version:
            await asyncio.sleep(0.1)


def install_gateway(guide):
    shutil.copy(guide.get_home(WORKSTATION) / "observations.csv", guide.get_home(GATEWAY))
    guide.run_blocks(read_blocks("deploy.md", "Add gateways")[1])


async def deploy_cluster(guide, operator):
    start_block, status_block = read_blocks("deploy.md", "Start the replicas")
    guide.run_blocks(start_block)
    await operator.wait_until_ready()
    guide.run_blocks(status_block, read_blocks("deploy.md", "Add gateways")[0])
    install_gateway(guide)
    for name in ("s1", "s3"):
        guide.start_daemon(WORKSTATION, name, f"joulefed sensor run --config sensors/hillside/{name}.toml")
    await wait_for_new_version(operator)
    guide.run_blocks(*read_blocks("deploy.md", "Check the result"))


async def revoke_and_replace_gateway(guide, operator):
    guide.run_blocks(*read_blocks("manage-access.md", "Revoke a gateway"))
    guide.run_line(GATEWAY, "cp -rp /var/lib/joulefed/gateway ../../workstation/home/revoked-kit")
    check_kit_is_refused(guide)
    guide.reinstall_machine(GATEWAY)
    guide.run_blocks(*read_blocks("manage-access.md", "Replace a gateway"))
    install_gateway(guide)
    await wait_for_new_version(operator)


def check_kit_is_refused(guide):
    line = "joulefed doctor --config revoked-kit/gateway.toml"
    assert guide.run_line(WORKSTATION, line, expected_exit_code=1).count("is revoked") == 3


async def restore_backup(guide, operator):
    *restore_blocks, resume_block = read_blocks("recover.md", "Restore")
    guide.run_blocks(*restore_blocks)
    assert (await operator.wait_until_ready()).is_paused
    (summary,) = await operator.list_rounds(1)
    guide.run_blocks(resume_block)
    return summary


@pytest.mark.timeout(600)
async def test_operator_deploys_revokes_rolls_back_and_restores(guide):
    guide.run_blocks(*read_blocks("deploy.md", "Create the kits"))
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
        check_kit_is_refused(guide)  # It was revoked after the backup.
        await wait_for_new_version(operator)
        guide.run_blocks(*read_blocks("deploy.md", "Check the result"), *read_blocks("recover.md", "Back up"))
