"""Behaviour of asyncio, etcd, SQLite and the file system that the supervisor must allow for."""

import asyncio
import os
from pathlib import Path

import pytest

from joulefed.deployment.certificates import Authority
from joulefed.errors import InputError
from joulefed.supervisor.etcd.executable import find_etcd
from joulefed.supervisor.processes import stop_process
from joulefed.supervisor.start_gate.driver import SqliteGateDriver
from tests.support.live_cluster import create_cluster


async def test_process_with_unread_output_stops(monkeypatch):
    monkeypatch.setattr("joulefed.supervisor.processes.STOP_TIMEOUT_S", 0.05)
    command = "trap '' TERM; echo output; exec sleep 60"
    process = await asyncio.create_subprocess_shell(command, stdout=asyncio.subprocess.PIPE, limit=1)
    while not process.stdout._paused:
        await asyncio.sleep(0.01)
    await asyncio.wait_for(stop_process(process), 10)


@pytest.mark.parametrize("version", ["3.5.0", "3.5.5"])
def test_etcd_release_that_corrupts_data_is_refused(tmp_path, version):
    path = tmp_path / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o700)
    with pytest.raises(InputError, match=r"use 3\.5\.6"):
        find_etcd(path)


async def test_truncated_metadata_file_does_not_become_a_new_cluster(tmp_path):
    with await asyncio.to_thread(create_cluster, tmp_path, replica_count=1) as cluster:
        (config,) = cluster.replica_configs.values()
        (config.data_directory / "metadata.sqlite").write_bytes(b"")
        driver = SqliteGateDriver(config, workers=None)
        with pytest.raises(InputError, match="is empty"):
            await driver.run_phase(driver.state)
        await driver.close()


def test_new_authority_is_synced(tmp_path, monkeypatch):
    inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.add(os.fstat(descriptor).st_ino))
    Authority.create(tmp_path / "authority")
    paths: list[Path] = [tmp_path, *tmp_path.rglob("*")]
    assert [path for path in paths if path.stat().st_ino not in inodes] == []
