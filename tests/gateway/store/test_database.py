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
