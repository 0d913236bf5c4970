"""The upgrade guide, followed on real processes of each release."""

import asyncio
import compileall
import contextlib
import json
import os
import subprocess

import numpy as np
import pytest

from joulefed import __version__
from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config
from joulefed.deployment.new_model import build_new_model
from tests.deployment.guide_runner import GATEWAY, REPLICA_NAMES, WORKSTATION, read_blocks
from tests.deployment.guide_steps import OPERATOR_CONFIG, SUBSTITUTIONS, deploy_cluster, open_guide_runner
from tests.support.drifting_trainer import DRIFTING_MODEL
from tests.support.guide_shell import REPOSITORY

RELEASE_COMMITS = {"0.1.0": "7053786", "0.2.0": "e5677ab", "0.3.0": "c74a410", "0.4.0": "201b5ab"}
SENSOR_IDS = ("s1", "s2")
READINGS, GATEWAY_CONFIG = "../../workstation/home/readings.csv", "/var/lib/joulefed/gateway/gateway.toml"
# With one offloaded job per round, the quorum needs s1 to train locally and s2 to offload.
GATEWAY_OPTIONS = {"gateways.csv --cluster": "gateways.csv --capacity 1 --job-cpu-s 2 --cluster"}


def extract_release(release, output_directory):
    commit = RELEASE_COMMITS[release]
    command = ["git", "archive", f"--prefix={release}/", commit, "src", "docs/how-to"]
    archive = subprocess.run(command, cwd=REPOSITORY, capture_output=True)
    if archive.returncode and not os.environ.get("CI"):
        pytest.skip(f"this checkout lacks commit {commit}")
    assert archive.returncode == 0, archive.stderr
    subprocess.run(["tar", "--extract"], cwd=output_directory, input=archive.stdout, check=True)
    compileall.compile_dir(output_directory / release, quiet=1)
    return output_directory / release


@contextlib.asynccontextmanager
async def deploy_release(release, directory):
    """Yield a training cluster of `release` whose sensors run 0.1.0, and audit its whole log at the end."""
    source_directory = extract_release(release, directory)
    page = source_directory / "docs/how-to/deploy.md"
    with open_guide_runner(directory, SUBSTITUTIONS | GATEWAY_OPTIONS) as guide:
        guide.source_directories = dict.fromkeys(
            [WORKSTATION, *REPLICA_NAMES, GATEWAY], source_directory / "src"
        )
        guide.source_directories |= dict.fromkeys(SENSOR_IDS, extract_release("0.1.0", directory) / "src")
        guide.run_blocks(
            *read_blocks(page, "Create the kits" if release == "0.1.0" else "Create the bundles")
        )
        config = load_config(guide.get_home(WORKSTATION) / OPERATOR_CONFIG, ClientConfig)
        async with OperatorClient(config) as operator:
            await deploy_cluster(guide, operator, page, SENSOR_IDS)
            yield guide, operator
            await operator.pause()
            update_count = sum(summary.update_count for summary in await operator.list_rounds(100))
            report = await audit_cluster(config)
            assert (report.update_count, report.violations) == (update_count, [])


async def wait_for_training_round(operator):
    """Wait until a round that has not yet opened is published from both sensors' updates."""
    round_id = (await operator.get_status(include_replicas=False)).round_id
    async with asyncio.timeout(120):
        while True:
            (summary,) = await operator.list_rounds(1)
            if summary.round_id > round_id and summary.update_count == 2:
                return
            await asyncio.sleep(0.2)


async def check_mixed_releases_wait(guide, operator, replica_block, release):
    guide.run_blocks(replica_block.replace("each replica", "replica-3"))
    expected = (
        f"replica-3 runs release {__version__}, but replica-1 runs {release} and replica-2 runs {release}"
    )
    async with asyncio.timeout(60):
        while expected not in (replica := (await operator.get_replicas())[2]).detail:
            await asyncio.sleep(0.2)
    assert replica.state == "waiting"
    vouch_line = "joulefed cluster vouch --config /var/lib/joulefed/replica/replica.toml"
    guide.run_line("replica-3", vouch_line, expected_exit_code=1)


async def upgrade_replicas(guide, operator, release):
    pause_block, replica_block, resume_block = read_blocks("upgrade.md", "Upgrade the replicas")
    guide.run_blocks(pause_block)
    rounds = await operator.list_rounds(100)
    models = [await operator.fetch_model(version) for version in range(rounds[0].version + 1)]
    await check_mixed_releases_wait(guide, operator, replica_block, release)
    guide.run_blocks(replica_block)
    assert (await operator.wait_until_ready()).sensor_count == 2
    assert (await operator.list_rounds(100))[-len(rounds) :] == rounds
    for version, weights in models:
        np.testing.assert_array_equal((await operator.fetch_model(version))[1], weights)
    guide.run_blocks(resume_block)


async def wait_for_sit_out(guide, operator, log_path):
    """Wait until the quarantined sensor s1 has decoded a decision, and its gateway holds a new version."""
    await operator.pause()
    version = (await operator.roll_back_model(1)).model_version
    await operator.resume()
    offset, line = (
        log_path.stat().st_size,
        f"joulefed model predict {READINGS} --config {GATEWAY_CONFIG} --json",
    )
    async with asyncio.timeout(120):
        while b"not_needed" not in log_path.read_bytes()[offset:]:
            await asyncio.sleep(0.2)
        while json.loads(guide.run_line(GATEWAY, line))["model_version"] < version:
            await asyncio.sleep(0.2)
    assert (await operator.get_status(include_replicas=False)).model_version == version


def check_old_backup_command_is_refused(guide):
    """It would replace a valid manifest with one that lacks the added models."""
    line = f"joulefed cluster backup backup-before-upgrade --config {OPERATOR_CONFIG}"
    manifest_path = guide.get_home(WORKSTATION) / "backup-before-upgrade/manifest"
    manifest = manifest_path.read_bytes()
    guide.source_directories[WORKSTATION] = guide.source_directories[GATEWAY]
    guide.run_line(WORKSTATION, line, expected_exit_code=1)
    del guide.source_directories[WORKSTATION]
    assert manifest_path.read_bytes() == manifest


@pytest.mark.timeout(600)
async def test_gateway_of_0_4_0_and_sensors_of_0_1_0_train_on_the_upgraded_cluster(tmp_path):
    async with deploy_release("0.4.0", tmp_path) as (guide, operator):
        await upgrade_replicas(guide, operator, "0.4.0")
        assert list(guide.source_directories) == [GATEWAY, *SENSOR_IDS]
        await operator.add_model(
            build_new_model("frost", DRIFTING_MODEL, {"quorum": 1, "priority": 1}, "frost")
        )
        await wait_for_training_round(
            operator
        )  # This gateway cannot run it, which must not delay the default.
        assert (await operator.list_rounds(1, name="frost"))[0].assigned_count == 0
        check_old_backup_command_is_refused(guide)
        await operator.retire_model("frost")

        await operator.quarantine_farm("hillside")
        await wait_for_sit_out(guide, operator, tmp_path / "s1.log")
        await operator.release_farm("hillside")
        guide.run_blocks(*read_blocks("upgrade.md", "Upgrade a gateway"))
        assert list(guide.source_directories) == list(SENSOR_IDS)
        await wait_for_training_round(operator)


async def wait_for_refusal(operator, log_path):
    """Wait until the outdated gateway has decoded its refusal, and the cluster names the gateway."""
    async with asyncio.timeout(120):
        while b"upgrade the gateway" not in log_path.read_bytes():
            await asyncio.sleep(0.2)
    (farm,) = (await operator.get_fleet()).farms
    assert [gateway.is_outdated for gateway in farm.gateways] == [True]


@pytest.mark.timeout(600)
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
async def test_release_is_upgraded_whole_and_its_gateway_is_refused_until_its_upgrade(tmp_path, release):
    async with deploy_release(release, tmp_path) as (guide, operator):
        await upgrade_replicas(guide, operator, release)
        await wait_for_refusal(operator, tmp_path / f"{GATEWAY}.log")
        await operator.quarantine_farm("hillside")
        guide.run_blocks(*read_blocks("upgrade.md", "Upgrade a gateway"))
        assert list(guide.source_directories) == list(SENSOR_IDS)
        guide.run_line((await operator.get_status()).leader, "systemctl restart joulefed-coordinator")
        await operator.wait_until_ready()
        await wait_for_sit_out(guide, operator, tmp_path / "s1.log")
        await operator.release_farm("hillside")
        await wait_for_training_round(operator)
