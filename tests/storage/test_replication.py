"""Three blob stores in one process, connected by real HTTPS."""

import asyncio
import errno
import itertools
import os
import shutil
import threading
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from msgspec.structs import replace

from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.deployment.certificates import Authority
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import UnavailableError
from joulefed.protocol.identity import Role
from joulefed.protocol.settings import RoundSettings
from joulefed.storage import backlog, blobs, repair, replication
from joulefed.storage.blobs import BlobNotFoundError, LocalBlobStore, compute_digest
from joulefed.storage.peer_api import BLOBS_PATH, LISTING_PATH
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.tls import create_client_context, create_server_context
from tests.support import waiting

HOST = "127.0.0.1"


class Replica:
    """A worker's blob store and server, with switches for faults."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.config = config
        self.disk = LocalBlobStore(config.data_directory, 0)
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=create_client_context(config.tls))
        )
        self.store = ReplicatedBlobStore(config, 0, self.session)
        self.server_running = asyncio.Event()
        self.disk_running = threading.Event()
        self.is_disk_full = False
        self.is_failing = False
        self.request_count = 0
        self.resume()

    def resume(self) -> None:
        self.server_running.set()
        self.disk_running.set()

    async def start(self) -> None:
        @web.middleware
        async def inject_faults(request, handler):
            self.request_count += 1
            await self.server_running.wait()
            return web.Response(status=503) if self.is_failing else await handler(request)

        application = web.Application(middlewares=[inject_faults])
        application.add_routes(self.store.get_routes())
        self.runner = web.AppRunner(application, shutdown_timeout=0.1)
        await self.runner.setup()
        for partition in range(self.config.partition_count):
            port = self.config.address.get_worker_port(partition)
            await web.TCPSite(
                self.runner, HOST, port, ssl_context=create_server_context(self.config.tls)
            ).start()

    def has_blob(self, ref: BlobRef) -> bool:
        path = Path(self.disk.get_path(ref))
        return path.exists() and compute_digest(path.read_bytes()) == ref.digest


@pytest.fixture
async def replicas(tmp_path: Path, monkeypatch) -> AsyncIterator[list[Replica]]:
    for name in ("REPAIR_INTERVAL_S", "IN_FLIGHT_DELAY_S", "SCRUB_INTERVAL_S", "MIN_SCRUB_SLEEP_S"):
        monkeypatch.setattr(repair, name, 0.01)
    monkeypatch.setattr("joulefed.runtime.retries.RETRY_INTERVAL_S", 0.01)
    replace_file = blobs.replace_file

    def replace_file_with_faults(path: str, *arguments) -> None:
        (replica,) = [
            replica for replica in started if Path(path).is_relative_to(replica.config.data_directory)
        ]
        replica.disk_running.wait()
        if replica.is_disk_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        replace_file(path, *arguments)

    monkeypatch.setattr(blobs, "replace_file", replace_file_with_faults)
    authority = Authority.create(tmp_path / "authority")
    with reserve_ports(HOST) as first_port:
        addresses = tuple(
            ReplicaAddress(f"replica-{index}", HOST, first_port + 8 * index) for index in range(3)
        )
        started = []
        for address in addresses:
            config = build_replica_config(tmp_path / address.name, authority, addresses, 2)
            started.append(Replica(config))
            await started[-1].start()
        yield started
        for replica in started:
            replica.resume()
            await replica.session.close()
        for replica in started:
            await replica.runner.cleanup()


wait_until = partial(waiting.wait_until, timeout_s=30)


def build_replica_config(directory, authority, addresses, partition_count):
    """Return the configuration of the replica that has the name of `directory`."""
    return ReplicaConfig(
        name=directory.name,
        partition_count=partition_count,
        replicas=addresses,
        tls=authority.issue_certificate(directory, Role.REPLICA, directory.name, host=HOST),
        data_directory=directory / "data",
        round=RoundSettings(quorum=1),
    )


def store_blob(holders: list[Replica], round_id: int, data: bytes, kind=BlobKind.SEGMENT) -> BlobRef:
    ref = BlobRef(0, kind, round_id, compute_digest(data))
    for replica in holders:
        replica.disk.write_blob(ref, data)
    return ref


@pytest.mark.parametrize("size_bytes", [0, 100, 5 * 2**20])
async def test_write_returns_with_two_copies_and_then_makes_the_third(replicas, size_bytes):
    data = bytes(range(100)) * (size_bytes // 100)
    ref = await replicas[0].store.write_to_majority(BlobKind.MODEL, 1, data)
    assert sum(replica.has_blob(ref) for replica in replicas) >= 2
    await wait_until(lambda: all(replica.has_blob(ref) for replica in replicas))
    assert await replicas[1].store.read_blob(ref) == data


@pytest.mark.parametrize("index", [0, 2], ids=["own", "peer"])
async def test_one_full_disk_does_not_fail_a_write(replicas, index):
    replicas[index].is_disk_full = True
    ref = await replicas[0].store.write_to_majority(BlobKind.SEGMENT, 1, b"data")
    assert [replica.has_blob(ref) for replica in replicas] == [not r.is_disk_full for r in replicas]
    assert await replicas[index].store.read_blob(ref) == b"data"


async def test_staged_batch_gets_its_third_copy_from_repair(replicas):
    ref = await replicas[0].store.write_to_majority(BlobKind.BATCH, 1, b"data", hedge_delay_s=3600.0)
    assert [replica.has_blob(ref) for replica in replicas] == [True, False, True]
    assert replicas[1].request_count == 0
    repair_task = asyncio.create_task(replicas[1].store.run_repair())
    await wait_until(lambda: replicas[1].has_blob(ref))
    repair_task.cancel()


@pytest.mark.parametrize("index", [0, 2], ids=["own", "peer"])
@pytest.mark.parametrize("fault", ["full", "stalled"])
async def test_staged_batch_goes_to_the_spare_peer_after_a_disk_fault(replicas, index, fault):
    hedge_delay_s = 3600.0 if fault == "full" else 0.01
    if fault == "full":
        replicas[index].is_disk_full = True
    else:
        replicas[index].disk_running.clear()
    ref = await replicas[0].store.write_to_majority(BlobKind.BATCH, 1, b"data", hedge_delay_s)
    assert [replica.has_blob(ref) for replica in replicas] == [other != index for other in range(3)]


async def test_paused_peer_delays_only_one_staged_batch(replicas):
    replicas[2].server_running.clear()
    for round_id, hedge_delay_s in enumerate([0.01, 3600.0]):
        ref = await replicas[0].store.write_to_majority(BlobKind.BATCH, round_id, b"data", hedge_delay_s)
        assert replicas[1].has_blob(ref)


@pytest.mark.parametrize("hedge_delay_s", [0.0, 3600.0])
async def test_write_with_one_copy_fails_and_names_both_causes(replicas, hedge_delay_s):
    replicas[1].is_disk_full = True
    replicas[2].is_failing = True
    with pytest.raises(UnavailableError, match=r"(?=.*No space left)(?=.*replica-2 answered 503)"):
        await replicas[0].store.write_to_majority(BlobKind.SEGMENT, 1, b"data", hedge_delay_s)


async def test_write_times_out_when_both_peers_are_paused(replicas, monkeypatch):
    monkeypatch.setattr(replication, "WRITE_TIMEOUT_S", 0.1)
    for replica in replicas[1:]:
        replica.server_running.clear()
    with pytest.raises(UnavailableError, match="no majority"):
        await replicas[0].store.write_to_majority(BlobKind.SEGMENT, 1, b"data")


@pytest.mark.parametrize("index", [0, 2], ids=["own", "peer"])
async def test_stalled_disk_has_a_bounded_backlog_and_repair_copies_the_rest(replicas, index):
    stalled = replicas[index]
    stalled.disk_running.clear()
    refs = [
        await replicas[0].store.write_to_majority(BlobKind.SEGMENT, 1, b"%d" % number)
        for number in range(3 * backlog.MAX_WRITE_COUNT)
    ]
    stalled.resume()
    await wait_until(lambda: sum(map(stalled.has_blob, refs)) >= backlog.MAX_WRITE_COUNT)
    await asyncio.sleep(0.2)  # An unbounded backlog would go on writing.
    assert sum(map(stalled.has_blob, refs)) <= 2 * backlog.MAX_WRITE_COUNT

    repair_task = asyncio.create_task(stalled.store.run_repair())
    await wait_until(lambda: all(map(stalled.has_blob, refs)))
    repair_task.cancel()


async def test_read_skips_corrupt_copies_and_repairs_the_local_one(replicas):
    ref = store_blob(replicas, 1, b"data")
    for replica in replicas[:2]:
        Path(replica.disk.get_path(ref)).write_bytes(b"dat4")
    assert await replicas[0].store.read_blob(ref) == b"data"
    await wait_until(lambda: replicas[0].has_blob(ref))


async def test_read_of_another_partition_passes_a_paused_peer_and_stores_nothing(replicas, monkeypatch):
    monkeypatch.setattr("joulefed.storage.peer_replica.RESPONSE_TIMEOUT_S", 3600.0)
    ref = BlobRef(1, BlobKind.CHECKPOINT, 1, compute_digest(b"data"))
    LocalBlobStore(replicas[2].config.data_directory, 1).write_blob(ref, b"data")
    replicas[1].server_running.clear()
    assert await asyncio.wait_for(replicas[0].store.read_blob(ref), 30) == b"data"
    assert not replicas[0].config.data_directory.exists()


async def test_blob_is_reported_absent_only_if_every_replica_answers(replicas):
    ref = store_blob([], 1, b"data")
    with pytest.raises(BlobNotFoundError):
        await replicas[0].store.read_blob(ref)
    replicas[2].is_failing = True
    with pytest.raises(UnavailableError) as raised:
        await replicas[0].store.read_blob(ref)
    assert not isinstance(raised.value, BlobNotFoundError)


async def test_catch_up_of_an_empty_disk_restores_two_copies_and_the_live_rounds(replicas):
    wiped, *peers = replicas
    refs = [store_blob([wiped, peers[round_id % 2]], round_id, b"%d" % round_id) for round_id in range(40)]
    refs.append(store_blob(peers, 39, b"live"))
    shutil.rmtree(wiped.config.data_directory)
    await wiped.store.catch_up(is_disk_complete=False)
    assert all(map(wiped.has_blob, refs))


async def test_catch_up_replaces_a_corrupt_second_copy(replicas):
    ref = store_blob(replicas[:2], 1, b"old")
    for round_id in (2, 3):
        store_blob(replicas, round_id, b"live")
    Path(replicas[0].disk.get_path(ref)).write_bytes(b"")
    await replicas[0].store.catch_up(is_disk_complete=False)
    assert replicas[0].has_blob(ref)


async def test_catch_up_of_a_vouched_disk_does_not_read_its_history(replicas, monkeypatch):
    missing_ref = store_blob(replicas[1:], 1, b"missing")
    for round_id in range(1, 6):
        store_blob(replicas, round_id, b"data")
    read_blob, read_refs = LocalBlobStore.read_blob, set()
    monkeypatch.setattr(
        LocalBlobStore, "read_blob", lambda store, ref: read_refs.add(ref) or read_blob(store, ref)
    )
    replicas[2].is_failing = True
    await replicas[0].store.catch_up(is_disk_complete=True)
    assert replicas[0].has_blob(missing_ref)
    assert {ref.round_id for ref in read_refs - {missing_ref}} == {4, 5}


async def test_catch_up_waits_for_every_peer_unless_the_disk_is_vouched_for(replicas):
    reachable_ref = store_blob([replicas[1]], 1, b"reachable")
    unreachable_ref = store_blob([replicas[2]], 1, b"unreachable")
    replicas[2].is_failing = True
    await replicas[0].store.catch_up(is_disk_complete=True)
    assert replicas[0].has_blob(reachable_ref)

    catch_up = asyncio.create_task(replicas[0].store.catch_up(is_disk_complete=False))
    await wait_until(lambda: replicas[2].request_count > 5)
    assert not catch_up.done()
    replicas[2].is_failing = False
    await catch_up
    assert replicas[0].has_blob(unreachable_ref)


async def test_catch_up_ends_although_a_listed_blob_has_no_intact_copy(replicas):
    ref = store_blob([replicas[1]], 1, b"never committed")
    Path(replicas[1].disk.get_path(ref)).write_bytes(b"corrupt")
    await asyncio.wait_for(replicas[0].store.catch_up(is_disk_complete=False), 30)
    assert not Path(replicas[0].disk.get_path(ref)).exists()


async def test_scrub_replaces_a_corrupt_blob_that_nobody_reads(replicas):
    ref = store_blob(replicas, 1, b"data")
    Path(replicas[0].disk.get_path(ref)).write_bytes(b"dat4")
    repair_task = asyncio.create_task(replicas[0].store.run_repair())
    await wait_until(lambda: replicas[0].has_blob(ref))
    repair_task.cancel()


async def test_retention_deletes_only_older_blobs_of_the_kinds_and_repair_leaves_them(replicas):
    replica = replicas[0]
    expired_ref = store_blob(replicas, 1, b"expired")
    kept_refs = [store_blob([replica], 1, b"model", BlobKind.MODEL), store_blob([replica], 2, b"kept")]
    await replica.store.set_retention_floor([BlobKind.SEGMENT], 2)

    oldest_ref = store_blob(replicas[1:], 0, b"copied last", BlobKind.RECORD)
    repair_task = asyncio.create_task(replica.store.run_repair())
    await wait_until(lambda: replica.has_blob(oldest_ref) and replica.store.get_round_sizes() == {2: 4})
    repair_task.cancel()
    assert not replica.has_blob(expired_ref)
    assert all(map(replica.has_blob, kept_refs))

    await replica.store.set_retention_floor([BlobKind.SEGMENT], 3)
    assert replica.store.get_round_sizes() == {}


@pytest.mark.parametrize("removes_directory", [False, True])
async def test_blob_deleted_from_an_old_round_is_copied_at_the_next_comparison(replicas, removes_directory):
    replica, is_round_active = replicas[0], Mock(return_value=False)
    refs = [store_blob(replicas, round_id, b"data") for round_id in range(repair.LIVE_ROUND_COUNT + 1)]
    path = Path(replica.disk.get_path(refs[0]))
    os.utime(path.parent, (0, 0))
    replica.store._local.is_round_active = is_round_active
    repair_task = asyncio.create_task(replica.store._repairer.run_anti_entropy())
    await wait_until(lambda: is_round_active.called)
    path.unlink()
    if removes_directory:
        path.parent.rmdir()
    is_round_active.side_effect = itertools.cycle([True, False])
    await wait_until(lambda: replica.has_blob(refs[0]))
    repair_task.cancel()


async def test_round_sizes_count_each_written_blob_once_without_a_local_copy(replicas):
    store, replicas[0].is_disk_full = replicas[0].store, True
    for round_id, data in ((1, b"first"), (1, b"second"), (2, b"repeated"), (2, b"repeated")):
        await store.write_to_majority(BlobKind.SEGMENT, round_id, data)
    await store.write_to_majority(BlobKind.MODEL, 2, b"model")
    assert store.get_round_sizes() == {1: 11, 2: 8}
    await store.set_retention_floor([BlobKind.SEGMENT], 2)
    assert store.get_round_sizes() == {2: 8}


@pytest.mark.parametrize("new_flags", [(True, True), (True, False), (False, True)])
async def test_round_sizes_count_a_blob_once_whichever_concurrent_write_creates_it(
    replicas, monkeypatch, new_flags
):
    local = replicas[0].store._local
    ref = BlobRef(0, BlobKind.SEGMENT, 1, compute_digest(b"segment"))
    contents = [bytearray(b"segment") for _ in new_flags]
    monkeypatch.setattr(local._store, "write_blob", lambda _, data: new_flags[data is contents[1]])
    await asyncio.gather(*(local.write_blob(ref, data) for data in contents))
    assert replicas[0].store.get_round_sizes() == {1: 7}


async def test_round_sizes_count_a_rewritten_blob_once(replicas):
    local, ref = replicas[0].store._local, BlobRef(0, BlobKind.SEGMENT, 1, compute_digest(b"segment"))
    await asyncio.gather(local.write_blob(ref, b"segment"), local.write_blob(ref, b"segment"))
    assert replicas[0].store.get_round_sizes() == {1: 7}
    Path(replicas[0].disk.get_path(ref)).write_bytes(b"corrupt")
    await local.write_blob(ref, b"segment")
    assert replicas[0].store.get_round_sizes() == {1: 7}


@pytest.mark.parametrize(
    ("method", "path"),
    [
        ("PUT", f"{BLOBS_PATH}/0/1/segment.{'0' * 64}"),
        ("PUT", f"{BLOBS_PATH}/1/1/segment.{compute_digest(b'data')}"),
        ("PUT", f"{BLOBS_PATH}/0/1/unknown.{compute_digest(b'data')}"),
        ("GET", f"{BLOBS_PATH}/0/1/format-1"),
        ("POST", LISTING_PATH),
    ],
    ids=["digest", "partition", "kind", "file_name", "listing"],
)
async def test_malformed_peer_request_is_refused_and_stores_nothing(replicas, method, path):
    url = replicas[1].config.address.get_worker_url(0) + path
    async with replicas[0].session.request(method, url, data=b"data") as response:
        assert response.status == 400
    assert not replicas[1].config.data_directory.exists()


@pytest.mark.parametrize("busy_index", [0, 1], ids=["own", "peer"])
@pytest.mark.parametrize("does_round_end", [True, False])
async def test_repair_waits_for_the_end_of_a_round_or_its_limit(
    replicas, monkeypatch, busy_index, does_round_end
):
    is_round_active = Mock(return_value=True)
    replicas[busy_index].store._local.is_round_active = is_round_active
    repair_task = asyncio.create_task(replicas[0].store._repairer.run_anti_entropy())
    await wait_until(lambda: is_round_active.call_count > 1)
    ref, call_count = store_blob(replicas[1:2], 1, b"data"), is_round_active.call_count
    await wait_until(lambda: is_round_active.call_count > call_count + 5)
    assert not replicas[0].has_blob(ref)
    if does_round_end:
        is_round_active.return_value = False
    else:
        monkeypatch.setattr(repair, "MAX_ROUND_DELAY_S", 0.0)
    await wait_until(lambda: replicas[0].has_blob(ref))
    repair_task.cancel()


async def test_catch_up_is_throttled_while_a_peer_runs_a_round(replicas, monkeypatch):
    monkeypatch.setattr(repair, "THROTTLED_TIME_FRACTION", 1e-9)
    monkeypatch.setattr(repair, "MAX_THROTTLING_DELAY_S", 3600.0)
    refs = [store_blob(replicas[1:], 1, bytes([index])) for index in range(repair.FETCH_CONCURRENCY + 1)]
    is_round_active = Mock(return_value=True)
    tasks = asyncio.gather(replicas[1].store.run_repair(is_round_active), replicas[0].store.catch_up(False))
    await wait_until(lambda: any(map(replicas[0].has_blob, refs)))
    call_count = is_round_active.call_count
    await wait_until(lambda: is_round_active.call_count > call_count + 10)
    tasks.cancel()
    assert not all(map(replicas[0].has_blob, refs))


async def test_latency_of_small_blobs_does_not_throttle_a_catch_up(replicas, monkeypatch):
    read_with_hedging = repair.read_with_hedging

    async def read_after_delay(peers, ref):
        await asyncio.sleep(0.05)
        return await read_with_hedging(peers, ref)

    monkeypatch.setattr(repair, "read_with_hedging", read_after_delay)
    monkeypatch.setattr(repair, "THROTTLED_TIME_FRACTION", 1e-4)  # The delay would count as 1,000 s.
    monkeypatch.setattr(repair, "MAX_THROTTLING_DELAY_S", 3600.0)
    refs = [store_blob(replicas[1:], 1, bytes([index])) for index in range(3)]
    replicas[1].store._local.is_round_active = lambda: True
    async with asyncio.timeout(30):
        await replicas[0].store.catch_up(False)
    assert all(map(replicas[0].has_blob, refs))


@pytest.mark.parametrize("path", ["blobs", "blobs/0", "blobs/0/1"])
async def test_unlistable_directory_holds_up_no_catch_up_and_is_rebuilt(replicas, path):
    ref = BlobRef(0, BlobKind.SEGMENT, 1, compute_digest(b"segment"))
    for replica in replicas[1:]:
        replica.disk.write_blob(ref, b"segment")
    shutil.rmtree(directory := replicas[2].config.data_directory / path)
    directory.touch()
    async with asyncio.timeout(30):
        for replica in replicas:
            await replica.store.catch_up(False)
            assert replica.has_blob(ref)


@pytest.mark.parametrize("denied_path", ["blobs/0/1", "blobs/0"])
async def test_directory_that_a_peer_may_not_read_holds_up_no_catch_up(replicas, monkeypatch, denied_path):
    store_blob(replicas, 1, b"segment")
    denied_ref, later_ref = store_blob(replicas[2:], 1, b"denied"), store_blob(replicas[2:], 2, b"later")
    denied_directory, list_directory = replicas[2].config.data_directory / denied_path, blobs.os.listdir

    def list_permitted_directory(directory):
        if directory == denied_directory:
            raise PermissionError(errno.EACCES, "Permission denied")
        return list_directory(directory)

    monkeypatch.setattr(blobs.os, "listdir", list_permitted_directory)
    own_catch_up = asyncio.create_task(replicas[2].store.catch_up(False))
    await asyncio.wait_for(replicas[0].store.catch_up(False), 30.0)
    assert replicas[0].has_blob(later_ref) == (denied_path != "blobs/0")
    copying = asyncio.create_task(replicas[0].store.copy_for_new_list())
    assert not (await asyncio.wait([own_catch_up, copying], timeout=0.2))[0]

    monkeypatch.setattr(blobs.os, "listdir", list_directory)
    await asyncio.wait_for(asyncio.gather(own_catch_up, copying), 30.0)
    assert replicas[0].has_blob(denied_ref)


async def test_pilot_starts_with_a_round_directory_that_it_may_not_read(replicas, monkeypatch):
    store_blob(replicas[:1], 1, b"segment")
    monkeypatch.setattr(LocalBlobStore, "list_file_names", Mock(side_effect=PermissionError))
    config = replace(replicas[0].config, replicas=(replicas[0].config.address,))
    await asyncio.wait_for(ReplicatedBlobStore(config, 0, replicas[0].session).catch_up(False), 30.0)
