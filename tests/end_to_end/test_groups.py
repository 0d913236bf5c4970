"""A cluster of two groups: rounds, failures, old and empty disks, a split, and a restore."""

import asyncio
import itertools
import shutil
from contextlib import AsyncExitStack

import numpy as np
import pytest

from joulefed.archive.export import export_fleet
from joulefed.archive.reader import explain_round, explain_sensor_in_round
from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.client.replicas import describe_lost_groups
from joulefed.deployment.access import revoke_serials
from joulefed.deployment.backup import read_manifest, restore_replica, write_backup
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import Refused
from joulefed.runtime.retries import retry_until_available
from joulefed.storage.factory import open_metadata_store
from joulefed.supervisor.start_gate.blob_markers import has_stop_proof
from tests.support.live_cluster import (
    EXACT_VALUE,
    SENSOR_IDS,
    connect_gateway,
    create_cluster,
    declare_gateway,
    publish_round,
)
from tests.support.messages import build_check_ins

PARTITION_COUNT = 3  # One each for the voters and the two groups.
ZONES = {f"replica-{number}": zone for number, zone in enumerate("abcabc", start=1)}
STORAGE_ONLY_NAME = "replica-6"
READY_TIMEOUT_S = 120.0


def find_farm(partition, partition_count=PARTITION_COUNT):
    farm_ids = (f"farm-{number}" for number in itertools.count())
    return next(farm_id for farm_id in farm_ids if compute_partition(farm_id, partition_count) == partition)


def list_stored_partitions(cluster, name):
    directory = cluster.replica_configs[name].data_directory
    return sorted({int(path.parts[-3]) for path in directory.glob("blobs/*/*/*")})


async def check_receipt(gateway, batch, accepted):
    reply = await gateway.send_request(batch)
    assert isinstance(reply, Refused)
    assert {refusal.receipt for refusal in reply.refusals} == {accepted.receipt}


async def has_current_stop_proof(cluster, name):
    config = cluster.replica_configs[name]
    store = open_metadata_store(config)
    snapshot = await retry_until_available(store.read_snapshot)
    await store.close()
    return has_stop_proof(config, snapshot)


async def wait_for_status_without_voters(config):
    """Most commands ask only the voters that they know, and not every member as `wait_until_ready` does."""
    async with OperatorClient(config, timeout_s=0.0) as client, asyncio.timeout(READY_TIMEOUT_S):
        await retry_until_available(lambda: client.get_status(include_replicas=False))


async def check_audit(cluster, round_count):
    report = await audit_cluster(cluster.client_config)
    assert (report.violations, report.recomputed_count) == ([], round_count)


async def check_queries_without_partition_2(operator, export_directory):
    round_id = (await operator.get_status()).round_id
    for sensor in (
        await operator.explain_sensor("s0"),
        await explain_sensor_in_round(operator, round_id, "s0"),
    ):
        assert sensor.farm_id == find_farm(1) and "partitions 2 are left out" in sensor.notes[-1]
    sensor = await explain_sensor_in_round(operator, round_id, "s0", find_farm(1))
    assert sensor.farm_id == find_farm(1) and "left out" not in "".join(sensor.notes)
    with pytest.raises(UnavailableError, match="was not found, but a group has lost its majority"):
        await operator.explain_sensor("other")
    assert await operator.compare_models() == []
    explanation = await explain_round(operator, round_id)
    assert [farm.farm_id for farm in explanation.farms] == [find_farm(1)]
    assert explanation.missing_partitions == (2,) and "partitions 2 are left out" in explanation.summary
    export = await export_fleet(operator, export_directory)
    assert (export.gateway_count, export.missing_partitions) == (1, (2,))


async def test_groups_keep_every_update_through_failures_a_split_and_a_restore(tmp_path):
    async with AsyncExitStack() as stack:
        cluster = create_cluster(tmp_path, replica_count=6, partition_count=PARTITION_COUNT, zones=ZONES)
        stack.enter_context(cluster)
        assert cluster.seed_membership.is_storage_only(STORAGE_ONLY_NAME)
        operator = await stack.enter_async_context(OperatorClient(cluster.client_config, READY_TIMEOUT_S))
        cluster.start()
        status = await operator.wait_until_ready(READY_TIMEOUT_S)
        assert (status.tolerated_failure_count, status.critical_zones) == (1, ())
        gateway = await stack.enter_async_context(await connect_gateway(cluster, find_farm(2)))
        first_saved = await publish_round(operator, gateway)
        assert [list_stored_partitions(cluster, name) for name in ("replica-1", "replica-4")] == [
            [0, 1],
            [0, 2],
        ]
        assert list_stored_partitions(cluster, STORAGE_ONLY_NAME) == [2]
        with pytest.raises(InputError, match="replica-2 belongs to group-1"):
            await operator.remove_replica("replica-2")

        # The replica without etcd misses a round, and returns with an empty disk.
        cluster.kill_replica(STORAGE_ONLY_NAME)
        second_saved = await publish_round(operator, gateway)
        shutil.rmtree(cluster.replica_configs[STORAGE_ONLY_NAME].data_directory)
        cluster.start()
        await operator.wait_until_ready(READY_TIMEOUT_S)

        # Beside a lost peer, a clean stop needs no operator. Its proof serves only once.
        cluster.kill_replica("replica-5")
        cluster.processes[STORAGE_ONLY_NAME].terminate()
        await asyncio.to_thread(cluster.processes[STORAGE_ONLY_NAME].wait)
        assert await has_current_stop_proof(cluster, STORAGE_ONLY_NAME)
        cluster.start_replica(STORAGE_ONLY_NAME)
        while not (await operator.get_replicas())[5].is_ready:
            await asyncio.sleep(0.2)
        assert not await has_current_stop_proof(cluster, STORAGE_ONLY_NAME)
        cluster.start()
        await operator.wait_until_ready(READY_TIMEOUT_S)

        # A zone is lost, with the leader and two of the five voters.
        cluster.kill_replica("replica-1")
        cluster.kill_replica("replica-4")
        await publish_round(operator, gateway)
        await check_receipt(gateway, *first_saved)
        await check_receipt(gateway, *second_saved)
        await check_audit(cluster, round_count=3)
        status = await operator.get_status()
        assert {replica.name: replica.zone for replica in status.replicas} == ZONES
        assert set(status.critical_zones) == set(ZONES.values()) - {ZONES["replica-1"]}
        cluster.start()
        await operator.wait_until_ready(READY_TIMEOUT_S)

        # A group is lost, and the other's farms go on.
        await write_backup(operator, tmp_path / "backup")
        for name in ("replica-4", "replica-5", "replica-6"):
            cluster.kill_replica(name)
        other_gateway = await stack.enter_async_context(await connect_gateway(cluster, find_farm(1)))
        await publish_round(operator, other_gateway)
        assert list(describe_lost_groups(await operator.get_replicas())) == ["group-2"]
        fleet = await operator.get_available_fleet()
        assert ([farm.farm_id for farm in fleet.farms], fleet.missing_partitions) == ([find_farm(1)], (2,))
        assert (await operator.get_fleet(find_farm(1))).farms[0].farm_id == find_farm(1)
        assert (await operator.list_batteries()).missing_partitions == (2,)
        await check_queries_without_partition_2(operator, tmp_path / "export")
        report = await audit_cluster(cluster.client_config, is_partial=True)
        assert (report.violations, report.missing_partitions, report.recomputed_count) == ([], (2,), 1)
        await write_backup(operator, tmp_path / "backup")
        assert read_manifest(tmp_path / "backup").gateway_serials.keys() == {find_farm(1), find_farm(2)}
        cluster.start()
        await operator.wait_until_ready(READY_TIMEOUT_S)
        await check_receipt(gateway, *second_saved)

        # A gateway gets only the replicas of its farm from the new list.
        membership = await operator.grow_partitions(2 * PARTITION_COUNT)
        assert [group.partitions for group in membership.groups] == [(1, 4), (2, 5)]
        await operator.wait_until_ready(READY_TIMEOUT_S)
        await publish_round(operator, gateway)
        assert gateway.member_generation == membership.generation
        await check_audit(cluster, round_count=5)

        # Only the voters are restored. The replica without etcd keeps running, and must not serve the past.
        await write_backup(operator, tmp_path / "backup")
        version, weights = await operator.fetch_model()
        for member in membership.members:
            cluster.kill_replica(member.name)
        for member in membership.members:
            config = cluster.replica_configs[member.name]
            shutil.rmtree(config.data_directory)
            await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
        cluster.start()
        await operator.wait_until_ready(READY_TIMEOUT_S)
        await revoke_serials(cluster.authority, cluster.client_config, [])
        assert not cluster.authority.list_revoked_serials()
        assert list(cluster.replica_configs[STORAGE_ONLY_NAME].data_directory.glob("blobs-before-*"))
        restored_gateway = await stack.enter_async_context(await connect_gateway(cluster, find_farm(5, 6)))
        batch, _ = await publish_round(operator, restored_gateway, EXACT_VALUE)
        assert batch.base_version > version
        assert np.allclose((await operator.fetch_model())[1][:2], weights[:2] + EXACT_VALUE)
        await check_audit(cluster, round_count=1)

        # Any one replica can be restored alone.
        await write_backup(operator, tmp_path / "backup")
        version, weights = await operator.fetch_model()
        for name in ZONES:
            cluster.kill_replica(name)
        config = cluster.replica_configs[STORAGE_ONLY_NAME]
        shutil.rmtree(config.data_directory)
        await asyncio.to_thread(restore_replica, config, tmp_path / "backup", is_alone=True)
        cluster.start_replica(STORAGE_ONLY_NAME)
        await wait_for_status_without_voters(cluster.client_config)
        status = await operator.wait_until_ready(READY_TIMEOUT_S)
        assert status.owners == [STORAGE_ONLY_NAME] * 2 * PARTITION_COUNT
        assert operator.membership.removed_names == ZONES.keys() - {STORAGE_ONLY_NAME}
        await revoke_serials(cluster.authority, cluster.client_config, [])
        await declare_gateway(restored_gateway)
        await restored_gateway.send_request(build_check_ins(SENSOR_IDS))
        batch, _ = await publish_round(operator, restored_gateway, EXACT_VALUE)
        assert batch.base_version > version
        assert np.allclose((await operator.fetch_model())[1][:2], weights[:2] + EXACT_VALUE)
