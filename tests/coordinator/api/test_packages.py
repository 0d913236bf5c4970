"""The cluster stores, serves, repairs and restores the packages that the workstation has signed."""

import asyncio
import json
import shutil

import pytest
from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.client.packages import fetch_package_parts
from joulefed.clock import Clock
from joulefed.config import save_config
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.deployment.certificates import Authority
from joulefed.deployment.new_model import attach_package
from joulefed.errors import InputError
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import FetchCatalog, FetchPackage
from joulefed.protocol.operator import NewModel
from joulefed.protocol.packages import MAX_PACKAGE_BYTES
from joulefed.protocol.settings import ModelSettings
from tests.support.in_process_cli import run_in_process
from tests.support.live_cluster import create_cluster
from tests.support.packages import TRAINER_NAME, TRAINER_PATH, create_trainer_wheel
from tests.support.waiting import wait_until

OPTIONS = ("--parameter-count", 16, "--block-size", 8, "--quorum", 2)
SETTINGS = ModelSettings(trainer=TRAINER_NAME, parameter_count=16, block_size=8)
REQUEST = NewModel("new", specification=SETTINGS, weights=bytes(64), settings={"quorum": 2})


async def run_command(cluster, *words, config_path=None):
    config_path = config_path or cluster.client_config_path
    output = await asyncio.to_thread(run_in_process, *words, "--config", config_path)
    return json.loads(output) if "--json" in words else output


async def fetch_wheel(cluster, farm_id="farm"):
    async with GatewayClient(cluster.issue_gateway_config(farm_id, "g"), farm_id) as gateway:
        package = (await gateway.send_request(FetchCatalog(0))).models[-1].package
        with pytest.raises(RequestRejectedError, match="no unretired model"):
            await gateway.send_request(FetchPackage(package.digest, package.size_bytes, 1))
        parts = fetch_package_parts(gateway.send_request, package, 0, Clock(1.0), lambda: 600.0)
        return b"".join([part async for part in parts])


def list_stored_packages(config):
    return list(config.data_directory.glob("blobs/0/*/package-*"))


@pytest.fixture
async def pilot(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready(120)
            yield cluster, operator


async def test_unsigned_altered_and_oversized_packages_are_refused(pilot, tmp_path):
    cluster, operator = pilot
    wheel = create_trainer_wheel()
    signed = attach_package(REQUEST, wheel, cluster.authority)
    for request, message in (
        (replace(REQUEST, wheel=wheel), "has not signed"),
        (attach_package(REQUEST, wheel, Authority.create(tmp_path / "other")), "has not signed"),
        (replace(signed, name="renamed"), "has not signed"),
        (replace(signed, wheel=wheel[:-1] + b"x"), "digest"),
        (attach_package(REQUEST, bytes(MAX_PACKAGE_BYTES + 1), cluster.authority), "size_bytes"),
    ):
        with pytest.raises(InputError, match=message):
            await operator.add_model(request)
    path = tmp_path / "trainer.whl"
    for content, message in (
        (bytes(MAX_PACKAGE_BYTES + 1), "exceeds the limit"),
        (b"text", "not a valid wheel"),
        (create_trainer_wheel("import sibling_module"), "'sibling_module', which is not installed"),
        (create_trainer_wheel(f"open({__file__!r})"), "test_packages.py"),
    ):
        path.write_bytes(content)
        with pytest.raises(InputError, match=message):
            await run_command(cluster, "model", "add", "new", "--trainer", path, *OPTIONS)
    save_config(tmp_path / "client.toml", cluster.client_config)
    with pytest.raises(InputError, match="pass --cluster"):
        words = ("model", "add", "new", "--trainer", TRAINER_PATH, *OPTIONS)
        await run_command(cluster, *words, config_path=tmp_path / "client.toml")
    assert not list_stored_packages(cluster.replica_configs["replica-1"])


async def test_package_survives_a_restore_and_a_retirement_ends_its_signature(pilot, tmp_path):
    cluster, operator = pilot
    config = cluster.replica_configs["replica-1"]
    added = await run_command(cluster, "model", "add", "new", "--trainer", TRAINER_PATH, *OPTIONS, "--json")
    assert f"{TRAINER_NAME}@{added['package']['digest'][:12]}" in await run_command(cluster, "model", "list")
    assert (await operator.fetch_model(name="new"))[1].mean() == 0.5
    wheel = await fetch_wheel(cluster)
    await write_backup(operator, tmp_path / "backup")
    cluster.kill_replica(config.name)
    shutil.rmtree(config.data_directory)
    await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
    cluster.start_replica(config.name)
    await operator.wait_until_ready(120)

    await run_command(cluster, "model", "retire", "new")
    with pytest.raises(InputError, match="sign it again"):
        await operator.promote_model("new")
    promoted = await run_command(cluster, "model", "promote", "new", "--force", "--json")
    assert promoted["package"]["serial"] > added["package"]["serial"]
    assert await fetch_wheel(cluster) == wheel
    readings_path = tmp_path / "readings.csv"
    readings_path.write_text("sensor_id,time,humidity_percent\na,2026-06-01T00:00:00Z,80\n")
    prediction = await run_command(cluster, "model", "predict", readings_path, "--name", "new", "--json")
    assert prediction["plots"][0]["risk"] == 0.25

    changed_path = tmp_path / TRAINER_PATH.name
    changed_path.write_text(TRAINER_PATH.read_text() + "# Changed.")
    with pytest.raises(InputError, match="add changed code as another model"):
        await run_command(cluster, "model", "sign", "new", changed_path)
    assert "Signed" in await run_command(cluster, "model", "sign", "new", TRAINER_PATH)
    version = (await run_command(cluster, "model", "retire", "new", "--json"))["version"]
    await run_command(cluster, "model", "prune", "--before", version + 1, "--name", "new")
    await wait_until(lambda: not list_stored_packages(config), timeout_s=30)
    await write_backup(operator, tmp_path / "backup")


async def test_any_group_serves_the_largest_package_and_an_emptied_replica_gets_it_back(tmp_path):
    wheel = create_trainer_wheel(table_bytes=MAX_PACKAGE_BYTES - 8192)
    with create_cluster(tmp_path, replica_count=6, partition_count=4) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config, timeout_s=60) as operator:
            await operator.wait_until_ready(240)
            await operator.add_model(attach_package(REQUEST, wheel, cluster.authority))
        configs = list(cluster.replica_configs.values())
        await wait_until(lambda: sum(map(bool, map(list_stored_packages, configs))) >= 2)
        for partition in range(4):
            farm_id = next(name for name in map(str, range(99)) if compute_partition(name, 4) == partition)
            assert await fetch_wheel(cluster, farm_id) == wheel
        holders = [config for config in configs if list_stored_packages(config)]
        assert len(holders) < len(configs)
        cluster.kill_replica(holders[0].name)
        shutil.rmtree(holders[0].data_directory)
        cluster.start_replica(holders[0].name)
        await wait_until(lambda: list_stored_packages(holders[0]), timeout_s=120)
