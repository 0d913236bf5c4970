"""Repair of a small database in which two indexes repeat each table (journal/gateway-file-damage.md).

SQLite keeps the three copies equal, and its integrity check compares them. Two that agree are intact.
"""

import re
import sqlite3
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import structlog

from joulefed.gateway.store.database import (
    BUSY_TIMEOUT_S,
    CorruptDatabaseError,
    Database,
    StorageError,
    get_inode,
    inherit_directory_owner,
    lock_directory,
    open_verified_database,
)
from joulefed.gateway.store.salvage import serialize_first_page
from joulefed.runtime.fsync import replace_file

_COPY_SUFFIXES = ("_copy_1", "_copy_2")
_SQL_PREFIX_LENGTH = 40  # Enough to tell a table from a dropped one of the same name.

logger = structlog.get_logger()


def build_copy_indexes(table: str, columns: str) -> str:
    """Return the SQL that creates the copies of `table`. `columns` must list all of them, in order."""
    return "".join(f"CREATE INDEX {table}{suffix} ON {table} ({columns});" for suffix in _COPY_SUFFIXES)


def open_repaired_database(path: Path, migrations: Sequence[str], fix: str) -> Database:
    """Open `path`, and keep a damaged file as `corrupt-*`. If a row may be lost, the error has `fix`."""
    try:
        return open_verified_database(path, migrations, is_replaceable=True, is_checkpointed=True)
    except CorruptDatabaseError as error:
        try:
            with lock_directory(path, BUSY_TIMEOUT_S):
                if get_inode(path) == error.inode:  # Otherwise another process has repaired it.
                    _replace_damaged_file(path, migrations, error, fix)
        except OSError as write_error:
            raise StorageError(f"{error}; its repair failed: {write_error}") from write_error
    return open_verified_database(path, migrations, is_replaceable=True, is_checkpointed=True)


def _replace_damaged_file(path: Path, migrations: Sequence[str], error: StorageError, fix: str) -> None:
    if Path(f"{path}-wal").exists():  # The last connection to close deletes it.
        raise CorruptDatabaseError(f"{error}; to repair it, restart the gateway")
    damaged = path.read_bytes()
    with closing(sqlite3.connect(":memory:", isolation_level=None)) as repaired:
        repaired.executescript(";".join([*migrations, f"PRAGMA user_version = {len(migrations)}"]))
        for (table,) in repaired.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall():
            copies = [_read_copy(damaged, repaired, table + suffix) for suffix in ("", *_COPY_SUFFIXES)]
            if (rows := next((rows for rows in copies if copies.count(rows) > 1), None)) is None:
                raise CorruptDatabaseError(f"{error}; {fix}")
            for row in rows:
                repaired.execute(f"INSERT INTO {table} VALUES ({', '.join('?' * len(row))})", row)
        replace_file(path.with_name(f"corrupt-{path.name}"), damaged)
        replace_file(path, repaired.serialize())
        inherit_directory_owner(path)
    logger.warning("database_repaired", error=str(error))


def _read_copy(content: bytes, schema: sqlite3.Connection, name: str) -> set[tuple[Any, ...]] | None:
    """Return the rows of the table or index `name` in the file `content`, or None if they cannot be read.

    The file's own header and schema may be damaged, so they give only the number of the root page.
    """
    table, sql = schema.execute("SELECT tbl_name, sql FROM sqlite_master WHERE name = ?", (name,)).fetchone()
    pattern = f"(?:table|index){name}{table}(.{{1,4}}){re.escape(sql[:_SQL_PREFIX_LENGTH])}"
    if not (match := re.search(pattern.encode(), content, re.DOTALL)):
        return None
    if name != table:  # An index has the format of a table without rowids.
        columns = ", ".join(row[1] for row in schema.execute(f"PRAGMA table_info({table})"))
        sql = f"CREATE TABLE {name} ({columns}, PRIMARY KEY ({columns})) WITHOUT ROWID"
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(
            f"{sql}; PRAGMA writable_schema = ON; "
            f"UPDATE sqlite_master SET rootpage = {int.from_bytes(match[1])} WHERE name = '{name}'"
        )
        page = serialize_first_page(connection)
        with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
            connection.deserialize(page + content[len(page) :])
            return set(connection.execute(f"SELECT * FROM {name}"))
    return None
