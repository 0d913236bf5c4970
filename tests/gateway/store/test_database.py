import fcntl
import os
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from joulefed.errors import InputError
from joulefed.gateway.store.database import Database, StorageError

CREATE = "CREATE TABLE items (name TEXT); INSERT INTO items VALUES ('kept');"
ADD_COLUMN = "ALTER TABLE items ADD COLUMN size INTEGER DEFAULT 7;"


def read_items(path, migrations):
    with closing(Database(path, migrations)) as database, database.begin_transaction() as connection:
        return connection.execute("SELECT * FROM items").fetchall()


def test_migrations_apply_once_and_a_newer_file_is_refused(tmp_path):
    path = tmp_path / "test.sqlite"
    assert read_items(path, [CREATE]) == [("kept",)]
    assert read_items(path, [CREATE, ADD_COLUMN]) == read_items(path, [CREATE, ADD_COLUMN]) == [("kept", 7)]
    with pytest.raises(InputError, match="format version 2; this release reads up to 1"):
        read_items(path, [CREATE])


def test_failed_migration_leaves_the_file_unchanged(tmp_path):
    path = tmp_path / "test.sqlite"
    with pytest.raises(StorageError, match="no such table"):
        read_items(path, [CREATE, ADD_COLUMN + "DELETE FROM absent"])
    assert read_items(path, [CREATE]) == [("kept",)]


def test_commit_waits_for_that_of_another_process_but_a_read_does_not(tmp_path, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.store.database.BUSY_TIMEOUT_S", 0.01)
    path, descriptor = tmp_path / "test.sqlite", os.open(tmp_path, os.O_RDONLY)
    with closing(Database(path, [CREATE])) as database:
        journal = path.with_name("test.sqlite-wal").read_bytes()
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with pytest.raises(StorageError, match="has locked it"), database.begin_transaction() as connection:
            connection.execute("INSERT INTO items VALUES (zeroblob(5000000))")  # More than SQLite's cache.
        assert path.with_name("test.sqlite-wal").read_bytes() == journal
        assert read_items(path, [CREATE]) == [("kept",)]
    os.close(descriptor)


FULL_DISK_SCRIPT = """
import pathlib, resource, sys
from joulefed.gateway.store.database import Database
path, limits = pathlib.Path(sys.argv[1]), resource.getrlimit(resource.RLIMIT_FSIZE)
resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
database = Database(path, sys.argv[2:])
with database.begin_transaction() as connection:
    assert connection.execute("SELECT * FROM items").fetchall() == [("kept",)]
data_version = database.read_data_version()
assert database.read_data_version() == data_version
resource.setrlimit(resource.RLIMIT_FSIZE, limits)
with Database(path, sys.argv[2:]).begin_transaction() as connection:
    connection.execute("DELETE FROM items")
assert database.read_data_version() != data_version
"""


def test_file_opens_while_no_file_can_grow_and_is_shared_afterwards(tmp_path):
    read_items(tmp_path / "test.sqlite", [CREATE])
    subprocess.run([sys.executable, "-c", FULL_DISK_SCRIPT, tmp_path / "test.sqlite", CREATE], check=True)


@pytest.mark.parametrize("is_same_connection", [False, True])
def test_write_with_a_timeout_does_not_wait_for_another_writer(tmp_path, monkeypatch, is_same_connection):
    monkeypatch.setattr("joulefed.gateway.store.database.BUSY_TIMEOUT_S", 86400.0)
    path = tmp_path / "test.sqlite"
    with (
        closing(Database(path, [CREATE])) as database,
        closing(Database(path, [CREATE])) as other,
        (database if is_same_connection else other).begin_transaction() as other_connection,
    ):
        other_connection.execute("BEGIN IMMEDIATE")
        with pytest.raises(StorageError, match="locked"), database.begin_transaction(0.01) as connection:
            connection.execute("DELETE FROM items")


def test_slower_process_does_not_lower_the_format_version(tmp_path, monkeypatch):
    class SlowConnection(sqlite3.Connection):
        def executescript(self, script):
            if script.startswith("BEGIN IMMEDIATE"):
                monkeypatch.undo()
                read_items(path, migrations)
            return super().executescript(script)

    path, migrations = tmp_path / "test.sqlite", ["CREATE TABLE IF NOT EXISTS items (name TEXT)", ADD_COLUMN]
    monkeypatch.setattr(sqlite3, "connect", SlowConnection)
    assert read_items(path, migrations) == read_items(path, migrations) == []
