"""Backup and restore, on single replicas."""

import asyncio
import re
import shutil
import time

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.state.declarations import UNKNOWN_KEY_ID
from joulefed.deployment.access import find_gateway_serials, revoke_serials
from joulefed.deployment.backup import read_manifest, restore_replica, write_backup
from joulefed.errors import InputError
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.endpoints import GATEWAY_PATH
from joulefed.protocol.messages import CheckIns, Expired, Retry
from joulefed.protocol.outcomes import ErrorCode, RoundPhase
from joulefed.runtime.http import create_session, send_http_request
from joulefed.tls import create_client_context
from tests.support.in_process_cli import run_for_json
from tests.support.live_cluster import (
    EXACT_VALUE,
    connect_gateway,
    create_cluster,
    declare_gateway,
    publish_round,
    wait_for_phase,
)
from tests.support.messages import CONNECT, build_check_ins


async def run_round(cluster, backup_directory):
    """Start `cluster`, publish a round and take a backup. Return the batch and the new weights."""
    cluster.start()
    async with OperatorClient(cluster.client_config) as operator:
        await operator.wait_until_ready()
        await revoke_serials(cluster.authority, cluster.client_config, [])
        async with await connect_gateway(cluster) as gateway:
            batch, _ = await publish_round(operator, gateway, EXACT_VALUE)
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
            assert np.allclose(weights[:2], first_weights[:2] + EXACT_VALUE)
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


async def test_restore_readmits_no_revoked_gateway_quarantined_farm_or_earlier_measurement(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        config, stolen = cluster.replica_configs["replica-1"], cluster.issue_gateway_config("farm", "stolen")

        async def run_command(*arguments):
            return await asyncio.to_thread(run_for_json, *arguments, "--config", cluster.client_config_path)

        async def connect_stolen_gateway():
            url, body = config.address.get_worker_url(0) + GATEWAY_PATH, encode_message(CONNECT)
            async with create_session(create_client_context(stolen.tls)) as session:
                return decode_reply((await send_http_request(session, url, 30.0, body))[1])

        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            await (await connect_gateway(cluster)).close()
            with pytest.raises(InputError, match="farm_id='Farm'"):
                await run_command("farm", "quarantine", "Farm")
            await run_command("farm", "quarantine", "farm")
            await write_backup(operator, tmp_path / "backup")
            for farm_id in ("later", "released"):
                await run_command("farm", "quarantine", farm_id, "--force")
            await run_command("farm", "release", "released")
            cluster.authority.record_revocation(*find_gateway_serials(cluster.authority, "farm", "stolen"))
            stopped_unix_s = time.time()
            cluster.stop()
            shutil.rmtree(config.data_directory)
            await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
            cluster.start()
            status = await operator.wait_until_ready()

            assert isinstance(await connect_stolen_gateway(), Retry)
            with pytest.raises(InputError, match="certificate revoke"):
                await operator.resume()
            assert (await run_command("resume", "--after=0"))["quarantined_farm_ids"] == ["farm", "later"]
            assert status.quorum == (await operator.list_rounds(1))[0].quorum
            assert (await connect_stolen_gateway()).code is ErrorCode.FORBIDDEN

            async with await connect_gateway(cluster) as gateway:
                await wait_for_phase(gateway, RoundPhase.OPEN)
                await gateway.send_request(build_check_ins(["s0"], sequence=1))
            assert (await run_command("explain", "s0"))["reason"] == "quarantined"
            assert (await run_command("farm", "release", "farm"))["quarantined_farm_ids"] == ["later"]

            # The measurement omits any job that the lost rounds assigned after it.
            (report,) = build_check_ins(["s0"], sequence=2).check_ins
            async with await connect_gateway(cluster) as gateway:
                await gateway.send_request(CheckIns(0, [replace(report, age_s=time.time() - stopped_unix_s)]))
            assert (await run_command("explain", "s0"))["reason"] == "stale_report"


async def test_label_keys_outlive_restores_even_if_their_farms_do_not_connect_in_between(tmp_path):
    async def declare_key(farm_id, key_id=None, replaced_key_id=None, is_new=False):
        async with GatewayClient(cluster.issue_gateway_config(farm_id, "g"), farm_id) as gateway:
            declared = await declare_gateway(
                gateway, label_key_id=key_id, replaced_key_id=replaced_key_id, is_label_key_new=is_new
            )
            return declared.label_key_id

    async def count_silent_farms():
        async with create_session(create_client_context(cluster.client_config.tls)) as session:
            urls = [f"{config.address.get_worker_url(partition)}/metrics" for partition in range(2)]
            text = b"".join([(await send_http_request(session, url, 30.0))[1] for url in urls])
        return sum(map(float, re.findall(rb"^joulefed_silent_farms (.+)$", text, re.MULTILINE)))

    with create_cluster(tmp_path / "cluster", replica_count=1, partition_count=2) as cluster:
        config = cluster.replica_configs["replica-1"]
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            assert [await declare_key(farm_id, 7) for farm_id in "abcd"] == [7] * 4
            await declare_key("retired", 7)
            for directory in (tmp_path / "first", tmp_path / "second"):
                await write_backup(operator, directory)
                assert [await declare_key(farm_id, 5) for farm_id in ("kept", "lost")] == [5, 5]
                cluster.stop()
                shutil.rmtree(config.data_directory)
                await asyncio.to_thread(restore_replica, config, directory)
                cluster.start()
                await operator.wait_until_ready()
                await revoke_serials(cluster.authority, cluster.client_config, [])

            assert await count_silent_farms() == 5
            await revoke_serials(cluster.authority, cluster.client_config, [], ("retired", "g"))
            assert [await declare_key(farm_id, 8) for farm_id in "abc"] == [7] * 3
            assert await count_silent_farms() == 4  # A farm that has only declared itself counts once.
            assert (await declare_key("d", 9, 7), await declare_key("new", 8, is_new=True)) == (9, 8)

            # No backup has the keys of these two farms.
            for farm_id in ("kept", "lost"):
                assert await declare_key(farm_id, 8, is_new=True) == UNKNOWN_KEY_ID
            assert (await declare_key("kept", 5), await declare_key("lost", 9, UNKNOWN_KEY_ID)) == (5, 9)


async def test_pinned_weights_get_a_higher_number_after_a_restore(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            await operator.roll_back_model(0, is_pinned=True)
            _, pinned_weights = await operator.fetch_model()
        await run_round(cluster, tmp_path / "backup")
        cluster.stop()
        config = cluster.replica_configs["replica-1"]
        shutil.rmtree(config.data_directory)
        await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
        batch, _ = await run_round(cluster, tmp_path / "later_backup")
        async with OperatorClient(cluster.client_config) as operator:
            pinned_version = (await operator.get_status()).training.pinned_version
            assert pinned_version == batch.base_version > 10**6
            np.testing.assert_array_equal((await operator.fetch_model(pinned_version))[1], pinned_weights)
        assert (await audit_cluster(cluster.client_config)).violations == []
