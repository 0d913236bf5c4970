"""Versions that are stored as steps, through every operation of an operator."""

import asyncio
import shutil

import numpy as np
import pytest

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import revoke_serials
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.errors import InputError
from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.outcomes import RoundPhase
from tests.faults.checker.steps import round_step
from tests.support.live_cluster import connect_gateway, create_cluster, prepare_batch, wait_for_phase
from tests.support.waiting import wait_until

DELTA = np.random.default_rng(0).normal(0, 0.01, (8, 256)).astype(np.float32)


async def publish_step(operator, gateway, precision_bits, expected):
    await operator.update_settings({"precision_bits": precision_bits})
    batch = await prepare_batch(operator, gateway)
    updates = {member.sensor_id: Update(np.arange(8), DELTA, 1.0) for member in batch.members}
    await gateway.send_request(build_batch(batch.round_id, batch.base_version, updates))
    await wait_for_phase(gateway, RoundPhase.PUBLISHED)
    expected.append(expected[-1] + round_step(DELTA, precision_bits, batch.round_id))


async def check_versions(operator, expected, oldest_version):
    for version in range(oldest_version, len(expected)):
        np.testing.assert_array_equal((await operator.fetch_model(version))[1], expected[version])
    with pytest.raises(InputError, match="pruned"):
        await operator.fetch_model(oldest_version - 1)


async def test_steps_stay_readable_through_rollback_prune_and_restore(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        cluster.start()
        config = cluster.replica_configs["replica-1"]
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            expected = [(await operator.fetch_model())[1]]
            async with await connect_gateway(cluster) as gateway:
                await publish_step(operator, gateway, 8, expected)
                await publish_step(operator, gateway, 4, expected)
                await operator.roll_back_model(1)
                expected.append(expected[1])
                await publish_step(operator, gateway, 4, expected)
                await publish_step(operator, gateway, 4, expected)
            report = await audit_cluster(cluster.client_config)
            assert (report.round_count, report.violations) == (5, [])
            for oldest_version in (2, 5):
                await operator.prune_models(oldest_version)
                await check_versions(operator, expected, oldest_version)
            await wait_until(lambda: len(list(config.data_directory.glob("blobs/0/*/model.*"))) == 3)
            await write_backup(operator, tmp_path / "backup")

            cluster.stop()
            shutil.rmtree(config.data_directory)
            await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
            cluster.start()
            await operator.wait_until_ready()
            await revoke_serials(cluster.authority, cluster.client_config, [])
            await check_versions(operator, expected, 5)
            np.testing.assert_array_equal((await operator.fetch_model())[1], expected[5])
