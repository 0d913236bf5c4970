"""Real etcd members that are killed, cannot run, are corrupt, or belong to an earlier cluster."""

import asyncio
import contextlib
import shutil
import signal

import psutil
import pytest

from joulefed.client.calls import call_endpoint
from joulefed.client.operator import OperatorClient
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.deployment.certificates import get_identity
from joulefed.errors import InputError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.endpoints import STATUS
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import Parameters
from joulefed.runtime.http import create_session
from joulefed.runtime.retries import retry_until_available
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.metadata import swap_membership
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.supervisor.etcd.executable import find_etcd
from joulefed.supervisor.start_gate.client import GateClient, Grant
from joulefed.supervisor.start_gate.gate import IsolatedStart, Phase
from joulefed.tls import create_client_context
from tests.faults.injection.replica import fail_writes
from tests.supervisor.test_supervisor import (
    FIRST,
    NAMES,
    SECOND,
    THIRD,
    call_member,
    check_recovery,
    start_with_etcd_script,
    vouch_for_disk,
    wait_for_gate,
)
from tests.support.etcd_corruption import EPOCH_REVISION_PATTERN, VERSION_PATTERN, flip_database_bit
from tests.support.live_cluster import create_cluster, publish_round

FAIL_WITH_FULL_DISK = """echo '{"level":"fatal","error":"no space left on device"}' >&2; exit 1"""


async def publish_round_that_only_the_first_replica_keeps(cluster, operator, gateway, tmp_path):
    """All replicas end up stopped: the second with an old disk, and the third with a log that lags."""
    data_directory = cluster.replica_configs[SECOND].data_directory
    cluster.signal_replica(SECOND, signal.SIGSTOP)
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.signal_replica(SECOND, signal.SIGCONT)
    cluster.kill_replica(THIRD)
    saved = await publish_round(operator, gateway)
    for name in NAMES:
        cluster.kill_replica(name)
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old", data_directory)
    return saved


async def wait_for_rebuild(cluster, name, log_offset):
    async with asyncio.timeout(60):
        while "joining" not in cluster.get_log_path(name).read_text()[log_offset:]:
            await asyncio.sleep(0.1)


async def test_only_current_log_survives_repeated_kills_of_its_etcd(cluster, operator, gateway, tmp_path):
    saved = await publish_round_that_only_the_first_replica_keeps(cluster, operator, gateway, tmp_path)
    (kills := tmp_path / "kills").touch()
    condition = f'echo "$@" | grep -q listen-peer-urls=https && [ $(wc -l < {kills}) -lt 2 ]'
    start_with_etcd_script(cluster, FIRST, tmp_path, f"if {condition}; then echo >> {kills}; kill -9 $$; fi")
    await check_recovery(cluster, operator, gateway, *saved)
    assert kills.read_text() == "\n\n"


async def test_peers_wait_for_the_only_current_log_while_its_disk_is_full(
    cluster, operator, gateway, tmp_path
):
    saved = await publish_round_that_only_the_first_replica_keeps(cluster, operator, gateway, tmp_path)
    with start_with_full_disk(cluster, FIRST, tmp_path):
        await wait_for_gate(cluster, SECOND, Phase.WAITING, f"{FIRST} (unreadable)")
        async with OperatorClient(cluster.client_config, timeout_s=5.0) as client:
            with pytest.raises(UnavailableError):
                await client.fetch_model()
        await vouch_for_disk(cluster, THIRD)
        with pytest.raises(UnavailableError, match=f"lacks the newer log of {FIRST}"):
            await vouch_for_disk(cluster, SECOND)
    await check_recovery(cluster, operator, gateway, *saved)


async def test_peers_start_without_a_full_disk_whose_log_is_not_newer(cluster, operator, gateway, tmp_path):
    cluster.kill_replica(FIRST)
    await operator.get_status(include_replicas=False)
    for name in NAMES:
        cluster.kill_replica(name)
    with start_with_full_disk(cluster, FIRST, tmp_path):
        saved = await publish_round(operator, gateway)
    await check_recovery(cluster, operator, gateway, *saved)


@contextlib.contextmanager
def start_with_full_disk(cluster, name, tmp_path):
    """Start all replicas. Within the block, etcd fails in the data directory of `name`."""
    (filler := tmp_path / "filler").touch()
    condition = f'[ -e {filler} ] && echo "$2" | grep -qF {cluster.replica_configs[name].data_directory}'
    start_with_etcd_script(cluster, name, tmp_path, f"if {condition}; then {FAIL_WITH_FULL_DISK}; fi")
    cluster.start()
    try:
        yield
    finally:
        filler.unlink()


async def test_corrupt_leader_is_not_copied_to_a_lagging_replica(cluster, operator, gateway, tmp_path):
    for name in (FIRST, SECOND):
        cluster.kill_replica(name)
        start_with_etcd_script(cluster, name, tmp_path, f'exec "{find_etcd().path}" "$@" --snapshot-count=50')
    await operator.wait_until_ready(90.0)
    cluster.kill_replica(THIRD)
    for _ in range(60):
        await operator.get_status(include_replicas=False)
    saved = await publish_round(operator, gateway)
    status = await call_member(cluster, FIRST, "/v3/maintenance/status", {})
    leader, follower = (
        (FIRST, SECOND) if status["leader"] == status["header"]["member_id"] else (SECOND, FIRST)
    )
    await call_member(cluster, leader, "/v3/maintenance/defragment", {})  # It writes the database file.
    cluster.kill_replica(follower)
    with contextlib.suppress(TimeoutError, UnavailableError):  # The leader's log becomes the longest.
        await asyncio.wait_for(call_member(cluster, leader, "/v3/kv/deleterange", {"key": b"absent"}), 1.0)
    cluster.kill_replica(leader)
    flip_database_bit(cluster, leader, VERSION_PATTERN)
    (marker := cluster.replica_configs[follower].data_directory / "etcd/intact").touch()
    await check_recovery(cluster, operator, gateway, *saved)
    assert marker.exists()
    assert (cluster.replica_configs[leader].data_directory / "etcd-replaced/corrupt").exists()


async def test_running_member_with_a_changed_revision_serves_nothing_old_and_is_rebuilt(
    cluster, operator, gateway
):
    name = next(replica.name for replica in await operator.get_replicas() if not replica.partitions)
    log_offset = len(cluster.get_log_path(name).read_text())
    await call_member(cluster, name, "/v3/maintenance/defragment", {})  # It writes the database file.
    (supervisor := psutil.Process(cluster.processes[name].pid)).suspend()  # The workers must notice alone.
    try:
        flip_database_bit(cluster, name, EPOCH_REVISION_PATTERN)
        batch, accepted = await publish_round(operator, gateway)
        url = cluster.replica_configs[name].address.get_worker_url(0)
        async with create_session(create_client_context(cluster.client_config.tls)) as session:
            with contextlib.suppress(UnavailableError):
                status = await call_endpoint(session, url, STATUS, Parameters(), 10.0)
                assert status.model_version == batch.base_version + 1
    finally:
        supervisor.resume()
    await wait_for_rebuild(cluster, name, log_offset)
    await check_recovery(cluster, operator, gateway, batch, accepted)


async def test_corrupt_member_list_is_not_adopted(cluster, operator, gateway):
    membership = operator.membership.build_successor()
    store = open_metadata_store(cluster.replica_configs[FIRST])

    async def write_member_list():
        await swap_membership(store, await store.read_snapshot(), membership)

    await retry_until_available(write_member_list)
    await store.close()
    saved = await publish_round(operator, gateway)
    await call_member(cluster, THIRD, "/v3/maintenance/defragment", {})  # It writes the database file.
    cluster.kill_replica(THIRD)
    flip_database_bit(cluster, THIRD, b"\xaageneration")
    log_offset = len(cluster.get_log_path(THIRD).read_text())
    cluster.start()
    await wait_for_rebuild(cluster, THIRD, log_offset)
    assert {MembershipCache(config).membership for config in cluster.replica_configs.values()} == {membership}
    await check_recovery(cluster, operator, gateway, *saved)


async def test_value_of_an_earlier_release_gets_a_checksum_at_a_start(cluster, operator):
    await call_member(cluster, FIRST, "/v3/kv/put", {"key": b"unchecked", "value": b"value"})
    cluster.kill_replica(THIRD)
    cluster.start()
    await operator.wait_until_ready(90.0)
    store = open_metadata_store(cluster.replica_configs[FIRST])
    keys, snapshot = (
        await retry_until_available(store.read_range),
        await retry_until_available(store.read_snapshot),
    )
    await store.close()
    assert all(record.has_checksum for record in keys.records)
    assert snapshot["unchecked"].value == b"value"


async def test_supervisors_refuse_a_certificate_as_soon_as_its_revocation_has_returned(cluster, operator):
    for index in range(3):
        tls = cluster.issue_client_config(Role.READ_ONLY, f"analyst-{index}").tls
        async with GateClient(tls, timeout_s=30.0) as client:
            await client.fetch_statuses(operator.membership.addresses)  # It opens the connections.
            await operator.revoke_certificates([get_identity(load_certificates(tls.certificate)[0]).serial])
            for address in operator.membership.addresses:
                with pytest.raises(UnavailableError, match="revoked"):
                    await client.fetch_status(address)


async def test_replica_with_a_full_disk_is_not_ready_and_supports_no_removal(cluster, operator):
    with fail_writes(lambda: [cluster.processes[SECOND].pid]):  # etcd keeps running.
        async with asyncio.timeout(30):
            while "cannot write" not in (status := await operator.get_status()).replicas[1].detail:
                await asyncio.sleep(0.1)
        assert (status.replicas[1].is_ready, status.tolerated_failure_count) == (False, 0)
        with pytest.raises(InputError, match="would lose the majority"):
            await operator.remove_replica(THIRD)
    await operator.wait_until_ready(90.0)


async def test_isolated_members_elect_no_leader_without_the_third(cluster, operator, gateway):
    saved = await publish_round(operator, gateway)
    for name in NAMES:
        cluster.kill_replica(name)
    for name in (SECOND, THIRD):
        cluster.start_replica(name)
    async with GateClient(cluster.replica_configs[FIRST].tls, timeout_s=30.0) as client:
        reports = {}
        for address in operator.membership.addresses[1:]:
            await wait_for_gate(cluster, address.name, Phase.WAITING)
            reports[address] = await client.request_position(address)
        serials = frozenset(report.serial for report in reports.values())
        for address, report in reports.items():
            start = IsolatedStart(serials - {report.serial})
            await client.send_grant(address, Grant(report.generation, isolated_start=start))
        await asyncio.sleep(5.0)  # Several election timeouts.
        assert set((await client.fetch_statuses(list(reports))).phases.values()) == {Phase.STARTING}
    await check_recovery(cluster, operator, gateway, *saved)


async def test_replica_that_was_suspended_during_a_restore_is_rebuilt(tmp_path):
    with create_cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
            await operator.wait_until_ready(90.0)
            await write_backup(operator, tmp_path / "backup")
            cluster.signal_replica(FIRST, signal.SIGSTOP)
            for name in (SECOND, THIRD):
                cluster.kill_replica(name)
                shutil.rmtree(cluster.replica_configs[name].data_directory)
                await asyncio.to_thread(restore_replica, cluster.replica_configs[name], tmp_path / "backup")
            cluster.start()
            for name in (SECOND, THIRD):
                await wait_for_gate(cluster, name, Phase.WAITING, "joulefed cluster vouch")
                await vouch_for_disk(cluster, name)
            version = (await operator.get_status(include_replicas=False)).model_version
        cluster.signal_replica(FIRST, signal.SIGCONT)
        await wait_for_rebuild(cluster, FIRST, 0)
        url = cluster.replica_configs[FIRST].address.get_worker_url(0)
        async with (
            create_session(create_client_context(cluster.client_config.tls)) as session,
            asyncio.timeout(60),
        ):
            status = await retry_until_available(
                lambda: call_endpoint(session, url, STATUS, Parameters(), 10.0)
            )
        assert status.model_version == version > 0
