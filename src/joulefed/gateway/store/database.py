"""A gateway's SQLite files: private, versioned, and durable on commit."""

import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec

from joulefed.errors import InputError, JoulefedError

BUSY_TIMEOUT_S = 30.0


class StorageError(JoulefedError):
    """A database file cannot be read or written."""


class CorruptDatabaseError(StorageError):
    """A database file is damaged."""


def rename_corrupt_files(path: Path) -> None:
    """Set aside the database `path` and its journal as `corrupt-*`."""
    try:
        for file in path.parent.glob(f"{path.name}*"):
            file.replace(file.with_name(f"corrupt-{file.name}"))
    except OSError as error:
        raise StorageError(f"{path}: {error}") from error


class Database:
    """One connection, which threads use in turn. Other processes may open the same file."""

    def __init__(self, path: Path | None, migrations: Sequence[str] = ()) -> None:
        """Open `path`, or a database in memory. The SQL script `migrations[n]` converts format n to n + 1."""
        self._path = path or ":memory:"
        self._lock = threading.Lock()
        with self._translate_errors():
            if path:
                path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                path.touch(mode=0o600)
            self._connection = sqlite3.connect(self._path, timeout=BUSY_TIMEOUT_S, check_same_thread=False)
        try:
            self._apply_migrations(migrations)
        except JoulefedError:
            self.close()
            raise

    @contextmanager
    def begin_transaction(self) -> Iterator[sqlite3.Connection]:
        """Yield the connection, and commit with fsync on exit. A failure raises StorageError."""
        with self._lock, self._translate_errors(), self._connection:
            yield self._connection

    def replace_content(self, source: "Database") -> None:
        """Make this database a copy of `source` in one transaction, or raise StorageError."""
        with source.begin_transaction() as source_connection, self.begin_transaction() as connection:
            source_connection.backup(connection)

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    def _apply_migrations(self, migrations: Sequence[str]) -> None:
        """Apply each missing migration in a transaction of its own."""
        with self.begin_transaction() as connection:
            connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")
            while (version := _read_format_version(connection)) < len(migrations):
                try:
                    connection.executescript(
                        f"BEGIN IMMEDIATE; {migrations[version]}; PRAGMA user_version = {version + 1}; COMMIT"
                    )
                except sqlite3.OperationalError:
                    connection.rollback()
                    if _read_format_version(connection) == version:  # Otherwise another process applied it.
                        raise
        if version > len(migrations):
            raise InputError(
                f"{self._path} has format version {version}; this release reads up to {len(migrations)}"
            )

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (UnicodeDecodeError, msgspec.DecodeError) as error:  # SQLite's errors quote a damaged schema.
            raise CorruptDatabaseError(f"{self._path} is damaged: {error}") from error
        except (sqlite3.Error, OSError) as error:
            primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            is_corrupt = primary_code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
            raise (CorruptDatabaseError if is_corrupt else StorageError)(f"{self._path}: {error}") from error


def _read_format_version(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])
