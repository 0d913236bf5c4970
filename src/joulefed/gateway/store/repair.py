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
_VERSION_BYTES = slice(60, 64)  # `user_version` in SQLite's header.
_SQL_PREFIX_LENGTH = 40  # Enough to tell a table from a dropped one of the same name.

logger = structlog.get_logger()


def build_copy_indexes(table: str, columns: str) -> str:
    """Return the SQL that creates the copies of `table`. `columns` must list all of them, in order."""
    return "".join(f"CREATE INDEX {table}{suffix} ON {table} ({columns});" for suffix in _COPY_SUFFIXES)


def open_repaired_database(path: Path, migrations: Sequence[str], fix: str) -> Database:
    """Open `path`, and keep a damaged file as `corrupt-*`. If a row may be lost, the error has `fix`."""
    # A migration that rebuilds the copies from a damaged table would make the damage undetectable.
    options = {"is_replaceable": True, "is_checkpointed": True, "verifies_before_migration": True}
    try:
        return open_verified_database(path, migrations, **options)
    except CorruptDatabaseError as error:
        try:
            with lock_directory(path, BUSY_TIMEOUT_S):
                if get_inode(path) == error.inode:  # Otherwise another process has repaired it.
                    _replace_damaged_file(path, migrations, error, fix)
        except OSError as write_error:
            raise StorageError(f"{error}; its repair failed: {write_error}") from write_error
    return open_verified_database(path, migrations, **options)


def _replace_damaged_file(path: Path, migrations: Sequence[str], error: StorageError, fix: str) -> None:
    if Path(f"{path}-wal").exists():  # The last connection to close deletes it.
        raise CorruptDatabaseError(f"{error}; to repair it, restart the gateway")
    damaged = path.read_bytes()
    version = _find_format_version(damaged, migrations)
    with closing(sqlite3.connect(":memory:", isolation_level=None)) as repaired:
        repaired.executescript(";".join([*migrations[:version], f"PRAGMA user_version = {version}"]))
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


def _find_format_version(content: bytes, migrations: Sequence[str]) -> int:
    """Return the newest format that the header or a name in the schema shows, since either may be damaged.

    Read as an earlier format, a file would silently lose the later columns.
    """
    stated_version = int.from_bytes(content[_VERSION_BYTES])
    found_version = 0
    known_names: set[str] = set()
    with closing(sqlite3.connect(":memory:")) as schema:
        for version, migration in enumerate(migrations, 1):
            schema.executescript(migration)
            names = {name for (name,) in schema.execute("SELECT name FROM sqlite_master WHERE sql NOT NULL")}
            new_names = names - known_names
            known_names |= names
            has_new_name = any(_find_root_page(content, schema, name) for name in new_names)
            if has_new_name or version == stated_version:
                found_version = version
    return found_version or len(migrations)


def _find_root_page(content: bytes, schema: sqlite3.Connection, name: str) -> int | None:
    """Return the page at which the table or index `name` of `schema` starts in the file `content`."""
    row = schema.execute("SELECT tbl_name, sql FROM sqlite_master WHERE name = ?", (name,)).fetchone()
    if row is None:  # The format has no copies.
        return None
    table, sql = row
    pattern = f"(?:table|index){name}{table}(.{{1,4}}){re.escape(sql[:_SQL_PREFIX_LENGTH])}"
    match = re.search(pattern.encode(), content, re.DOTALL)
    return int.from_bytes(match[1]) if match else None


def _read_copy(content: bytes, schema: sqlite3.Connection, name: str) -> set[tuple[Any, ...]] | None:
    """Return the rows of the table or index `name` in the file `content`, or None if they cannot be read.

    The file's own header and schema may be damaged, so they give only the number of the root page.
    """
    root_page = _find_root_page(content, schema, name)
    if root_page is None:
        return None
    table, sql = schema.execute("SELECT tbl_name, sql FROM sqlite_master WHERE name = ?", (name,)).fetchone()
    if name != table:  # An index has the format of a table without rowids.
        columns = ", ".join(row[1] for row in schema.execute(f"PRAGMA table_info({table})"))
        sql = f"CREATE TABLE {name} ({columns}, PRIMARY KEY ({columns})) WITHOUT ROWID"
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(
            f"{sql}; PRAGMA writable_schema = ON; "
            f"UPDATE sqlite_master SET rootpage = {root_page} WHERE name = '{name}'"
        )
        page = serialize_first_page(connection)
        with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
            connection.deserialize(page + content[len(page) :])
            return set(connection.execute(f"SELECT * FROM {name}"))
    return None
