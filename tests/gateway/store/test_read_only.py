"""A gateway on a disk that it cannot write."""

import errno
import os
import shutil
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from joulefed.deployment.doctor import _check_disk
from joulefed.gateway.store.database import Database, StorageError, open_verified_database
from tests.gateway.forecast.test_failures import fetch_forecast, start_trained_gateway

MIGRATIONS = ["CREATE TABLE items (value INTEGER)"]


def create_failing_function(error_number):
    def raise_error(*_, **__):
        raise OSError(error_number, os.strerror(error_number))

    return raise_error


def run_statement(database, statement):
    with database.begin_transaction() as connection:
        return connection.execute(statement).fetchall()


@pytest.mark.parametrize("directory_name", ["stopped", "crashed"])
def test_file_opens_on_a_read_only_disk_and_is_writable_afterwards(tmp_path, monkeypatch, directory_name):
    with closing(Database(tmp_path / "stopped/items.sqlite", MIGRATIONS)) as database:
        run_statement(database, "INSERT INTO items VALUES (1)")
        shutil.copytree(tmp_path / "stopped", tmp_path / "crashed")
    with monkeypatch.context() as patch:
        patch.setattr(Path, "touch", create_failing_function(errno.EROFS))
        database = open_verified_database(tmp_path / directory_name / "items.sqlite", MIGRATIONS)
        assert run_statement(database, "SELECT value FROM items") == [(1,)]
        with pytest.raises(StorageError, match="readonly"):
            run_statement(database, "INSERT INTO items VALUES (2)")
    with closing(database):
        run_statement(database, "INSERT INTO items VALUES (3)")
        assert run_statement(database, "SELECT value FROM items") == [(1,), (3,)]


def test_doctor_advises_freeing_space_on_a_full_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "TemporaryFile", create_failing_function(errno.ENOSPC))
    assert _check_disk(tmp_path).fix.startswith("free space")


async def test_gateway_starts_on_a_read_only_disk(farm, monkeypatch):
    expected = await fetch_forecast(await start_trained_gateway(farm))
    await farm.stop_device()
    monkeypatch.setattr(Path, "touch", create_failing_function(errno.EROFS))
    forecast = await fetch_forecast(await farm.start_gateway())
    assert (forecast.model_version, forecast.plots[0].risk) == (1, expected.plots[0].risk)
