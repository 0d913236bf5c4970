"""The start gate on real etcd members."""

import asyncio
import contextlib
import shutil
import socket

import psutil
import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import revoke_serials
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.deployment.doctor import Severity, diagnose_config
from joulefed.errors import UnavailableError
from joulefed.runtime.http import create_session
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.directory_lock import lock_data_directory
from joulefed.supervisor.etcd.admin import fetch_member_versions
from joulefed.supervisor.etcd.executable import find_etcd
from joulefed.supervisor.start_gate.client import GateClient
from joulefed.supervisor.start_gate.gate import Phase
from joulefed.tls import create_client_context
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round

FIRST, SECOND, THIRD = NAMES = ("replica-1", "replica-2", "replica-3")
# What etcd 3.7 does after one bit of its write-ahead log has flipped.
FAIL_WITH_UNKNOWN_ERROR = (
    """echo '{"level":"fatal","error":"cannot parse invalid wire-format data"}' >&2; exit 1"""
)


async def call_member(cluster, name, path, body):
    config = cluster.replica_configs[name]
    store = EtcdStore([config.address.etcd_client_url], create_client_context(config.tls))
    try:
        return await store.call_api(path, body, timeout_s=30.0)
    finally:
        await store.close()


async def wait_for_gate(cluster, name, phase, text=""):
    async with GateClient(cluster.client_config.tls) as client, asyncio.timeout(60):
        while True:
            with contextlib.suppress(UnavailableError):
                status = await client.fetch_status(cluster.replica_configs[name].address)
                if status.state is phase and text in status.detail:
                    return
            await asyncio.sleep(0.1)


async def vouch_for_disk(cluster, name):
    config = cluster.replica_configs[name]
    async with GateClient(config.tls, timeout_s=30.0) as client:
        await client.vouch_for_disk(config.address)


async def restart_cleanly(cluster, name):
    cluster.processes[name].terminate()
    assert await asyncio.to_thread(cluster.processes[name].wait) == 0
    cluster.start_replica(name)


def start_with_etcd_script(cluster, name, directory, script):
    """Start the replica once with an etcd that first runs the shell `script`, except for --version."""
    config, executable = cluster.replica_configs[name], directory / "etcd"
    executable.write_text(
        f'#!/bin/sh\nif [ "$1" != --version ]; then {script}; fi\nexec "{find_etcd().path}" "$@"\n'
    )
    executable.chmod(0o700)
    cluster.replica_configs[name] = replace(config, etcd_executable=executable)
    cluster.start_replica(name)
    cluster.replica_configs[name] = config


async def check_recovery(cluster, operator, gateway, batch, accepted):
    """Start every replica, and check that all three vote and that the published round is intact."""
    cluster.start()
    assert (await operator.wait_until_ready(120.0)).model_version == batch.base_version + 1
    assert {refusal.receipt for refusal in (await gateway.send_request(batch)).refusals} == {accepted.receipt}
    members = (await call_member(cluster, FIRST, "/v3/cluster/member/list", {}))["members"]
    assert sorted(member["name"] for member in members if not member.get("isLearner")) == list(NAMES)
    assert (await audit_cluster(cluster.client_config)).violations == []


async def test_old_disk_and_lagging_replica_wait_for_the_newest(cluster, operator, gateway, tmp_path):
    data_directory = cluster.replica_configs[SECOND].data_directory
    cluster.kill_replica(SECOND)
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.start()
    await operator.wait_until_ready()
    cluster.kill_replica(FIRST)
    saved = await publish_round(operator, gateway)

    cluster.kill_replica(SECOND)
    cluster.kill_replica(THIRD)
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old", data_directory)
    cluster.start_replica(FIRST)
    cluster.start_replica(SECOND)
    await wait_for_gate(cluster, FIRST, Phase.WAITING, f"{SECOND} (waiting) and {THIRD} (unreachable)")
    await check_recovery(cluster, operator, gateway, *saved)


async def test_last_running_replica_lets_an_empty_and_a_restarted_one_rejoin(cluster, operator, gateway):
    cluster.kill_replica(SECOND)
    saved = await publish_round(operator, gateway)
    cluster.kill_replica(FIRST)
    shutil.rmtree(cluster.replica_configs[FIRST].data_directory)
    cluster.start_replica(FIRST)
    await wait_for_gate(cluster, FIRST, Phase.WAITING, "no usable etcd data")
    with pytest.raises(UnavailableError, match="does not apply"):
        await vouch_for_disk(cluster, FIRST)
    await check_recovery(cluster, operator, gateway, *saved)


async def test_member_with_a_silently_changed_value_is_rebuilt(cluster, operator, gateway):
    await operator.revoke_certificates(["abcdef0123456789"])
    saved = await publish_round(operator, gateway)
    cluster.processes[THIRD].terminate()
    cluster.processes[THIRD].wait()
    database = cluster.replica_configs[THIRD].data_directory / "etcd/member/snap/db"
    content = database.read_bytes()
    assert b"abcdef0123456789" in content
    database.write_bytes(content.replace(b"abcdef0123456789", b"abcdef0123456780"))
    await check_recovery(cluster, operator, gateway, *saved)
    replies = [await call_member(cluster, name, "/v3/kv/range", {"key": b"control"}) for name in NAMES]
    assert replies[0]["kvs"] == replies[1]["kvs"] == replies[2]["kvs"]


async def test_vouched_replica_serves_while_another_is_gone(cluster, operator, gateway):
    cluster.kill_replica(THIRD)
    cluster.kill_replica(SECOND)
    cluster.start_replica(SECOND)
    await wait_for_gate(cluster, SECOND, Phase.WAITING, "joulefed cluster vouch --config")
    await vouch_for_disk(cluster, SECOND)
    await check_recovery(cluster, operator, gateway, *await publish_round(operator, gateway))


async def test_clean_restart_needs_no_operator_but_a_copy_of_that_disk_does(
    cluster, operator, gateway, tmp_path
):
    async def stop_cleanly():
        cluster.processes[SECOND].terminate()
        assert await asyncio.to_thread(cluster.processes[SECOND].wait) == 0

    data_directory = cluster.replica_configs[SECOND].data_directory
    cluster.kill_replica(THIRD)
    await publish_round(operator, gateway)
    await stop_cleanly()
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.start_replica(SECOND)
    saved = await publish_round(operator, gateway)

    while not (await operator.get_replicas())[1].is_ready:
        await asyncio.sleep(0.1)
    await stop_cleanly()
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old", data_directory)
    cluster.start_replica(SECOND)
    await wait_for_gate(cluster, SECOND, Phase.WAITING, "joulefed cluster vouch --config")
    await check_recovery(cluster, operator, gateway, *saved)
    log = cluster.get_log_path(SECOND).read_text()
    assert (log.count("stop_proof_saved"), log.count("STOP_PROVEN")) == (2, 1)


async def test_incompatible_etcd_is_reported_and_keeps_its_member(cluster, operator, gateway, tmp_path):
    async def list_member_ids():
        members = (await call_member(cluster, FIRST, "/v3/cluster/member/list", {}))["members"]
        return {member["ID"] for member in members}

    config, member_ids = cluster.replica_configs[THIRD], await list_member_ids()
    saved = await publish_round(operator, gateway)
    async with create_session(create_client_context(config.tls)) as session:
        while (await fetch_member_versions(session, config.peers))[FIRST].cluster in ("not_decided", "3.0.0"):
            await asyncio.sleep(0.1)
    version = "3.7.0" if find_etcd().version < (3, 5) else "3.4.23"
    executable = tmp_path / "etcd"
    executable.write_text(f'#!/bin/sh\necho "etcd Version: {version}"\nexec "{find_etcd().path}" "$@"\n')
    executable.chmod(0o700)
    cluster.kill_replica(THIRD)
    cluster.replica_configs[THIRD] = replace(config, etcd_executable=executable)
    cluster.start_replica(THIRD)
    cluster.replica_configs[THIRD] = config
    await wait_for_gate(cluster, THIRD, Phase.WAITING, f"etcd {version} cannot join")
    findings = await asyncio.to_thread(diagnose_config, cluster.get_config_path(THIRD))
    assert [item.check for item in findings if item.status is Severity.FAILED] == ["etcd"]
    cluster.kill_replica(THIRD)
    await check_recovery(cluster, operator, gateway, *saved)
    assert await list_member_ids() == member_ids


async def test_second_stop_before_the_replica_is_ready_needs_no_operator(cluster, operator, gateway):
    cluster.kill_replica(THIRD)
    log_path = cluster.get_log_path(FIRST)
    for event in ("STOP_PROVEN", "CAUGHT_UP"):
        await restart_cleanly(cluster, FIRST)
        event_count = log_path.read_text().count(event)
        async with asyncio.timeout(60):
            while log_path.read_text().count(event) == event_count:
                await asyncio.sleep(0.01)
    await restart_cleanly(cluster, FIRST)
    await wait_for_gate(cluster, FIRST, Phase.SERVING)
    await check_recovery(cluster, operator, gateway, *await publish_round(operator, gateway))


async def test_restarted_peers_wait_for_a_position_that_etcd_cannot_read_until_they_are_vouched_for(
    cluster, operator, gateway, tmp_path
):
    for name in NAMES:
        cluster.kill_replica(name)
    (marker := cluster.replica_configs[FIRST].data_directory / "etcd" / "marker").touch()
    start_with_etcd_script(cluster, FIRST, tmp_path, FAIL_WITH_UNKNOWN_ERROR)
    cluster.start()
    await wait_for_gate(cluster, FIRST, Phase.UNREADABLE, "invalid wire-format data")
    for name in (SECOND, THIRD):
        await wait_for_gate(cluster, name, Phase.WAITING, f"{FIRST} (unreadable)")
    for name in (SECOND, THIRD):
        await vouch_for_disk(cluster, name)
    saved = await publish_round(operator, gateway)
    cluster.kill_replica(FIRST)
    await check_recovery(cluster, operator, gateway, *saved)
    assert marker.exists()


async def test_data_on_which_etcd_fails_with_an_unknown_error_is_rebuilt(
    cluster, operator, gateway, tmp_path
):
    saved = await publish_round(operator, gateway)
    for name in NAMES:
        cluster.kill_replica(name)
    (marker := cluster.replica_configs[FIRST].data_directory / "etcd" / "damaged").touch()
    condition = f'[ -e {marker} ] && [ "$2" = --data-dir={marker.parent} ]'
    start_with_etcd_script(cluster, FIRST, tmp_path, f"if {condition}; then {FAIL_WITH_UNKNOWN_ERROR}; fi")
    await check_recovery(cluster, operator, gateway, *saved)
    assert not marker.exists()


async def test_disk_from_an_earlier_restore_of_the_same_backup_rolls_nothing_back(operator, tmp_path):
    await write_backup(operator, tmp_path / "backup")

    async def restore_and_publish():
        for name, config in cluster.replica_configs.items():
            cluster.kill_replica(name)
            shutil.rmtree(tmp_path / name, ignore_errors=True)
            shutil.move(config.data_directory, tmp_path / name)
            await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
        cluster.start()
        await operator.wait_until_ready(90.0)
        await revoke_serials(cluster.authority, cluster.client_config, [])
        async with await connect_gateway(cluster) as gateway:
            saved = await publish_round(operator, gateway)
        return saved, (await call_member(cluster, FIRST, "/v3/cluster/member/list", {}))["header"][
            "cluster_id"
        ]

    with create_cluster(tmp_path / "cluster") as cluster:
        async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
            _, earlier_cluster_id = await restore_and_publish()
            saved, cluster_id = await restore_and_publish()
            assert cluster_id != earlier_cluster_id  # etcd accepts any log with its own cluster's id.

            cluster.kill_replica(FIRST)
            shutil.rmtree(data_directory := cluster.replica_configs[FIRST].data_directory)
            shutil.move(tmp_path / FIRST, data_directory)
            earlier_round = max(data_directory.glob("blobs/0/[0-9]*"), key=lambda path: int(path.name))
            async with await connect_gateway(cluster) as gateway:
                await check_recovery(cluster, operator, gateway, *saved)
            assert list(data_directory.glob("blobs-before-*")) and not earlier_round.exists()


async def test_new_cluster_forms_without_a_lost_replica_once_the_others_are_vouched_for(tmp_path):
    with create_cluster(tmp_path) as cluster:
        for name in (SECOND, THIRD):
            cluster.start_replica(name)
        for name in (SECOND, THIRD):
            await wait_for_gate(cluster, name, Phase.WAITING, "joulefed cluster vouch")
            await vouch_for_disk(cluster, name)
        async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
            assert (await operator.get_status()).model_version == 0


async def test_two_replicas_form_a_quorum_while_the_third_cannot_bind(tmp_path):
    with create_cluster(tmp_path) as cluster:
        address = cluster.replica_configs[FIRST].address
        with socket.create_server((address.host, address.port + 1)):
            cluster.start()
            for name in (SECOND, THIRD):
                await wait_for_gate(cluster, name, Phase.SERVING)


async def test_children_end_with_a_killed_supervisor(cluster, operator):
    cluster.processes[FIRST].kill()
    cluster.processes[FIRST].wait()
    with lock_data_directory(cluster.replica_configs[FIRST].data_directory, timeout_s=60.0):
        pass  # etcd and the workers hold the lock while they live.


@pytest.mark.parametrize("program", ["etcd", "worker"])
async def test_killed_child_is_restarted_in_a_new_epoch(cluster, operator, program):
    epoch_before = await call_member(cluster, FIRST, "/v3/kv/range", {"key": b"epoch"})
    supervisor = psutil.Process(cluster.processes[SECOND].pid)
    children = {"etcd" if child.name() == "etcd" else "worker": child for child in supervisor.children()}
    children[program].kill()
    children["worker"].wait(60.0)
    await operator.wait_until_ready()
    assert (await call_member(cluster, FIRST, "/v3/kv/range", {"key": b"epoch"}))["kvs"] != epoch_before[
        "kvs"
    ]
