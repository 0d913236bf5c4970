import ctypes
import errno
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from joulefed.supervisor.replica import run_supervisor


class ExitError(Exception):
    pass


@pytest.mark.parametrize(("result", "expected"), [(0, "started"), (-1, os.EX_IOERR)])
async def test_replica_starts_only_after_its_file_system_is_synced(tmp_path, monkeypatch, result, expected):
    inodes = []

    def record_sync(descriptor):
        inodes.append(os.fstat(descriptor).st_ino)
        ctypes.set_errno(errno.EIO)
        return result

    def raise_exit(value):
        raise ExitError(value)

    monkeypatch.setattr("joulefed.supervisor.replica._create_stop_event", mock.Mock())
    monkeypatch.setattr("joulefed.supervisor.replica.WorkerGroup", lambda *_: raise_exit("started"))
    monkeypatch.setattr(ctypes, "CDLL", lambda *_, **__: SimpleNamespace(syncfs=record_sync))
    monkeypatch.setattr(os, "_exit", raise_exit)
    with pytest.raises(ExitError) as raised:
        await run_supervisor(SimpleNamespace(data_directory=tmp_path), tmp_path / "replica.toml")
    assert (inodes, raised.value.args) == ([(tmp_path / "lock").stat().st_ino], (expected,))
