"""The contract that both metadata stores fulfil. The etcd store runs on three real members."""

import asyncio
import fcntl
import os
import signal
import sqlite3
import subprocess
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, aclosing, closing, contextmanager, suppress
from pathlib import Path

import pytest

from joulefed.config import ReplicaConfig
from joulefed.deployment.local import LocalCluster
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol.settings import RoundSettings
from joulefed.storage import etcd_store, sqlite_store
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.metadata import EPOCH_KEY, MetadataStore, Snapshot, get_revision, increment_epoch
from joulefed.storage.sqlite_store import SqliteStore
from joulefed.supervisor.certificate_files import encode_revocation_list, read_replica_root
from joulefed.supervisor.etcd.command import build_environment, build_member_command
from joulefed.supervisor.etcd.data import EtcdData


@contextmanager
def run_etcd_member(config: ReplicaConfig) -> Iterator[subprocess.Popen]:
    data = EtcdData(config)
    data.create_first_entries("token", config.replicas)
    trusted_root = config.data_directory / "root.pem"
    trusted_root.write_bytes(read_replica_root(config.tls))
    (revocation_list := config.data_directory / "revoked.crl").write_bytes(encode_revocation_list([]))
    command = build_member_command(config, data.get_executable(), trusted_root, revocation_list)
    with subprocess.Popen(
        command, cwd=data.directory, env=build_environment(config), stderr=subprocess.DEVNULL
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture(scope="module")
def etcd_members(tmp_path_factory) -> Iterator[list[tuple[ReplicaConfig, subprocess.Popen]]]:
    with (
        LocalCluster(tmp_path_factory.mktemp("etcd"), RoundSettings(quorum=1)) as cluster,
        ExitStack() as stack,
    ):
        yield [
            (config, stack.enter_context(run_etcd_member(config)))
            for config in cluster.replica_configs.values()
        ]


async def read_with_retries(store: MetadataStore) -> Snapshot:
    async with asyncio.timeout(60):
        while True:
            with suppress(UnavailableError):
                return await store.read_snapshot()
            await asyncio.sleep(0.05)


@pytest.fixture(params=["sqlite", "etcd"])
async def stores(request, tmp_path: Path, monkeypatch) -> AsyncIterator[list[MetadataStore]]:
    """Three clients of one store. Those of etcd use different members."""
    if request.param == "sqlite":
        clients = [SqliteStore(tmp_path / "metadata.sqlite") for _ in range(3)]
    else:
        monkeypatch.setattr(etcd_store, "REQUEST_TIMEOUT_S", 30.0)  # The contract does not depend on load.
        clients = [open_metadata_store(config) for config, _ in request.getfixturevalue("etcd_members")]
    for client in clients:
        await read_with_retries(client)
    yield clients
    for client in clients:
        await client.close()


async def test_revision_zero_matches_only_an_absent_key(stores):
    created = await stores[0].compare_and_swap({"created": 0}, {"created": b"first"})
    repeated = await stores[1].compare_and_swap({"created": 0}, {"created": b"second"})
    assert (created.succeeded, repeated.succeeded) == (True, False)
    assert created.snapshot["created"].value == b"first"
    assert repeated.snapshot == created.snapshot


async def test_swap_writes_nothing_unless_every_revision_matches(stores):
    before = (await stores[0].compare_and_swap({}, {"a": b"1", "b": b"1"})).snapshot
    expected = {"a": before["a"].revision, "b": before["b"].revision}
    values = {"a": b"2", "c": b"2"}

    failed = await stores[1].compare_and_swap({**expected, "b": expected["b"] + 1}, values)
    assert (failed.succeeded, failed.snapshot) == (False, before)

    after = (await stores[1].compare_and_swap(expected, values)).snapshot
    assert after["a"] == after["c"]
    assert after["a"].revision > before["a"].revision
    assert after["b"] == before["b"]


async def test_writing_an_equal_value_increases_the_revision(stores):
    revisions = [
        (await store.compare_and_swap({}, {key: b"same"})).snapshot[key].revision
        for key in ("heartbeat/0", "heartbeat/1")
        for store in stores
    ]
    assert revisions == sorted(set(revisions))


@pytest.mark.parametrize("value", [b"", b"\0", bytes(range(256)) * 100], ids=["empty", "zero", "binary"])
async def test_every_client_reads_a_completed_swap(stores, value):
    written = await stores[0].compare_and_swap({}, {"clé/1": value})
    assert written.snapshot["clé/1"].value == value
    for store in stores:
        assert await store.read_snapshot() == written.snapshot


async def test_unconfirmed_write_reaches_the_other_clients(stores):
    await stores[0].write_unconfirmed({"unconfirmed": b"1"})
    assert (await stores[1].read_snapshot())["unconfirmed"].value == b"1"


async def test_read_and_swap_return_only_later_keys(stores):
    revision = (await stores[0].compare_and_swap({}, {"old": b""})).snapshot["old"].revision
    await stores[1].compare_and_swap({}, {"missed": b""})
    written = (await stores[0].compare_and_swap({}, {"new": b""}, revision)).snapshot
    assert written.keys() == {"missed", "new"}
    assert (await stores[0].compare_and_swap({"new": 0}, {"other": b""}, revision)).snapshot == written
    assert await stores[2].read_snapshot(revision) == written


async def test_watch_delivers_earlier_and_later_swaps_whole(stores):
    revision = (await stores[0].compare_and_swap({}, {"old": b""})).snapshot["old"].revision
    async with aclosing(stores[2].watch_changes(revision)) as watch:
        for value in (b"", b"1", bytes(300_000)):
            await stores[1].compare_and_swap({}, {})
            written = await stores[0].compare_and_swap({}, {"left": value, "right": value}, revision)
            assert await anext(watch) == written.snapshot
    await stores[0].compare_and_swap({}, {"left": b"", "right": b""})


@pytest.mark.parametrize("stores", ["etcd"], indirect=True)
async def test_etcd_watch_of_a_compacted_revision_fails(stores):
    revisions = [
        (await stores[0].compare_and_swap({}, {"old": b""})).snapshot["old"].revision for _ in range(3)
    ]
    await stores[0].call_api("/v3/kv/compaction", {"revision": revisions[-1]})
    with pytest.raises(UnavailableError, match="ended the watch"):
        await anext(stores[0].watch_changes(revisions[0]))


async def test_exactly_one_of_concurrent_swaps_succeeds(stores):
    for _ in range(10):
        expected = {"owner": get_revision(await stores[0].read_snapshot(), "owner")}
        results = await asyncio.gather(
            *(
                store.compare_and_swap(expected, {"owner": bytes([index])})
                for index, store in enumerate(stores)
            )
        )
        (winner,) = [index for index, result in enumerate(results) if result.succeeded]
        assert {result.snapshot["owner"].value for result in results} == {bytes([winner])}


async def test_epoch_increment_fails_a_swap_that_was_prepared_before_it(stores):
    for _ in range(2):
        expected = {EPOCH_KEY: get_revision(await stores[0].read_snapshot(), EPOCH_KEY)}
        await asyncio.gather(*map(increment_epoch, stores))
        assert not (await stores[0].compare_and_swap(expected, {"fenced": b"1"})).succeeded
    assert (await stores[0].read_snapshot())[EPOCH_KEY].value == b"6"


async def test_paused_etcd_member_times_out_and_another_member_takes_over(etcd_members, monkeypatch):
    config, process = etcd_members[0]
    store = open_metadata_store(config)
    before = await read_with_retries(store)
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    try:
        # A slow first read on a busy machine has raised the timeout.
        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="no response within 1 s"):
            patch.setattr(etcd_store, "MAX_REQUEST_TIMEOUT_S", etcd_store.REQUEST_TIMEOUT_S)
            await store.read_snapshot()
        assert await read_with_retries(store) == before
    finally:
        process.send_signal(signal.SIGCONT)
        await store.close()


@pytest.mark.parametrize("stores", ["etcd"], indirect=True)
async def test_etcd_swap_without_values_is_a_log_entry(stores):
    store, indexes = stores[0], []
    before = await store.read_snapshot()
    for _ in range(5):
        assert (await store.compare_and_swap({}, {})).snapshot == before
        indexes.append(int((await store.call_api("/v3/maintenance/status", {}))["raftIndex"]))
    assert indexes == sorted(set(indexes))


async def test_sqlite_swap_waits_for_the_lock_of_another_writer(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_store, "LOCK_TIMEOUT_S", 0.01)
    store = SqliteStore(tmp_path / "metadata.sqlite")
    with (tmp_path / "metadata.sqlite-lock").open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        with pytest.raises(UnavailableError):
            await store.compare_and_swap({}, {"key": b"value"})
        assert await store.read_snapshot() == {}
    assert (await store.compare_and_swap({}, {"key": b"value"})).succeeded
    await store.close()


async def test_sqlite_store_keeps_revisions_when_reopened(tmp_path):
    path = tmp_path / "metadata.sqlite"
    first, second = SqliteStore(path), SqliteStore(path)
    written = await first.compare_and_swap({}, {"key": b"value"})
    await first.close()
    assert await second.read_snapshot() == written.snapshot
    await second.close()


async def test_sqlite_store_refuses_an_unknown_format_version(tmp_path):
    with closing(sqlite3.connect(tmp_path / "metadata.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 99")
    with pytest.raises(InputError, match="format version 99"):
        await SqliteStore(tmp_path / "metadata.sqlite").read_snapshot()
