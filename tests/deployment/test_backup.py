"""Backup and restore, on single replicas."""

import asyncio
import shutil

import numpy as np
import pytest

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.deployment.backup import read_manifest, restore_replica, write_backup
from joulefed.errors import InputError
from joulefed.protocol.messages import Expired
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round


async def run_round(cluster, backup_directory):
    """Start `cluster`, publish a round and take a backup. Return the batch and the new weights."""
    cluster.start()
    async with OperatorClient(cluster.client_config) as operator:
        await operator.wait_until_ready()
        async with await connect_gateway(cluster) as gateway:
            batch, _ = await publish_round(operator, gateway)
        await write_backup(operator, backup_directory)
        return batch, (await operator.fetch_model())[1]


async def test_restores_never_reuse_numbers_and_refuse_damage(tmp_path):
    backup_directory = tmp_path / "backup"
    with create_cluster(tmp_path / "old", replica_count=1) as cluster:
        first_batch, first_weights = await run_round(cluster, backup_directory)
    manifest = read_manifest(backup_directory)

    with create_cluster(tmp_path / "new", replica_count=1, partition_count=2) as cluster:
        config = cluster.replica_configs["replica-1"]
        shutil.rmtree(config.data_directory)
        cluster.start()
        assert cluster.processes["replica-1"].wait() == 2  # An empty disk is not a new cluster.
        for pattern in ("manifest", "blobs/0/0/model.*"):
            damaged_directory = shutil.copytree(backup_directory, tmp_path / "damaged", dirs_exist_ok=True)
            (path,) = damaged_directory.glob(pattern)
            path.write_bytes(path.read_bytes()[:-1])
            with pytest.raises(InputError, match="damaged"):
                await asyncio.to_thread(restore_replica, config, damaged_directory)

        previous = first_batch
        for attempt in range(2):
            cluster.stop()
            shutil.rmtree(config.data_directory)
            await asyncio.to_thread(restore_replica, config, backup_directory)
            batch, weights = await run_round(cluster, tmp_path / f"backup-{attempt}")
            assert batch.round_id > previous.round_id + 1 and batch.base_version > previous.base_version + 1
            assert np.allclose(weights[:2], first_weights[:2] + 0.25)
            async with await connect_gateway(cluster) as gateway:
                assert await gateway.send_request(previous) == Expired()
            report = await audit_cluster(cluster.client_config)
            assert (report.round_count, report.violations) == (1, [])
            previous = batch

        async with OperatorClient(cluster.client_config) as operator:
            with pytest.raises(InputError, match="rounds that this cluster lacks"):
                await write_backup(operator, tmp_path / "backup-0")
            await write_backup(operator, backup_directory)
        assert read_manifest(backup_directory).round.version > manifest.round.version
