"""A gateway's SQLite files: private, versioned, verified, and durable on commit."""

import errno
import functools
import math
import os
import sqlite3
import threading
import time
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from joulefed.errors import InputError, JoulefedError
from joulefed.runtime.fsync import sync_path
from joulefed.runtime.locks import acquire_file_lock

BUSY_TIMEOUT_S = 30.0
_JOURNAL_SUFFIXES = ("-wal", "-shm")
# The structure, because the text that ALTER TABLE stores depends on the release of SQLite.
_SCHEMA_QUERIES = (
    "SELECT m.name, m.tbl_name, c.* FROM sqlite_master AS m, pragma_table_info(m.name) AS c",
    "SELECT i.name, m.name, i.[unique], c.* "
    "FROM sqlite_master AS m, pragma_index_list(m.name) AS i, pragma_index_xinfo(i.name) AS c",
)

_Schema = set[tuple[Any, ...]]  # Each row starts with the name of a table or an index.


class StorageError(JoulefedError):
    """A database file cannot be read or written."""


class CorruptDatabaseError(StorageError):
    """A database file is damaged."""

    inode: int | None = None  # Of that file. Another process may have replaced it since.


def rename_corrupt_files(path: Path, name: str, inode: int | None) -> None:
    """Give the database `path` and its journal the `name`, unless `path` no longer has `inode`."""
    try:
        with lock_directory(path, BUSY_TIMEOUT_S):
            if (present_inode := get_inode(path)) is None or present_inode != inode:
                return
            for suffix in (*_JOURNAL_SUFFIXES, ""):
                if (source := Path(f"{path}{suffix}")).exists():
                    source.replace(path.with_name(name + suffix))
            sync_path(path.parent)
    except OSError as error:
        raise StorageError(f"{path}: {error}") from error


def get_inode(path: Path) -> int | None:
    with suppress(FileNotFoundError):
        return path.stat().st_ino
    return None


def inherit_directory_owner(path: Path) -> None:
    """Let the gateway's user open a file that a command of root has replaced."""
    if os.geteuid() == 0:
        directory = path.parent.stat()
        with suppress(PermissionError):  # The file system has no owners.
            os.chown(path, directory.st_uid, directory.st_gid, follow_symlinks=False)


def is_damage(error: Exception) -> bool:
    """Return True if only a damaged file explains that a valid statement raised `error`."""
    if isinstance(error, sqlite3.Error):  # The error for a text that is not UTF-8 has no code.
        return _get_code(error) in (0, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
    return isinstance(error, UnicodeDecodeError)


class Database:
    """One connection, which threads use in turn. Its SQL has the function `crc32(blob)`."""

    def __init__(
        self,
        path: Path | None,
        migrations: Sequence[str] = (),
        *,
        is_shared: bool = True,
        is_replaceable: bool = False,
        is_checkpointed: bool = False,
        verifies_before_migration: bool = False,
    ) -> None:
        """Open `path`, or a database in memory. The SQL script `migrations[n]` converts format n to n + 1.

        Each migration must change the schema, which tells a newer format from a damaged format version.
        If `is_shared`, other processes may write the file. If `is_replaceable`, they may also rename it with
        `rename_corrupt_files`: each transaction then uses the file that has `path` at its commit, or fails.
        If `is_checkpointed`, each commit empties the journal, so that the file can be moved without it.
        If `verifies_before_migration`, a damaged file of an earlier format raises CorruptDatabaseError.
        """
        self._path = path
        self._migrations = tuple(migrations)
        self._is_shared = is_shared
        self._is_replaceable = is_replaceable
        self._is_checkpointed = is_checkpointed
        self._verifies_before_migration = verifies_before_migration
        self._lock = threading.Lock()
        self._connection: sqlite3.Connection | None = None
        self._connection_count = 0  # Of those that outlast a transaction.
        self._inode: int | None = None
        self._deadline_s = 0.0  # Of the present transaction's waits, on the monotonic clock.
        self._is_closed = self._has_directory_lock = False
        with self.begin_transaction():
            pass

    @contextmanager
    def begin_transaction(self, timeout_s: float | None = None) -> Iterator[sqlite3.Connection]:
        """Yield the connection, and commit with fsync on exit. A failure raises StorageError.

        Each wait for another thread or process ends `timeout_s` after this call, if that is given.
        """
        deadline_s = math.inf if timeout_s is None else time.monotonic() + timeout_s
        if not self._lock.acquire(timeout=-1 if timeout_s is None else timeout_s):
            raise StorageError(f"{self._path}: another thread has locked it for timeout_s={timeout_s}")
        try:
            self._deadline_s = deadline_s
            with self._translate_errors(), self._use_connection() as connection, connection:
                self._set_busy_timeout(connection)
                yield connection
                self._commit_transaction(connection)
        finally:
            self._lock.release()

    def verify_integrity(self) -> None:
        """Raise CorruptDatabaseError if a page or an index is damaged. This reads the whole file."""
        with self.begin_transaction() as connection:
            self._verify_pages(connection)

    def read_data_version(self) -> int:
        """Return a number that changes whenever another connection commits to the same file."""
        with self.begin_transaction() as connection:
            return self._connection_count << 32 | int(connection.execute("PRAGMA data_version").fetchone()[0])

    def replace_content(self, source: "Database") -> None:
        """Make this database a copy of `source` in one transaction, or raise StorageError."""
        with source.begin_transaction() as source_connection, self.begin_transaction() as connection:
            source_connection.backup(connection)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._deadline_s = math.inf
            if self._connection:
                self._close_connection(self._connection)

    def _close_connection(self, connection: sqlite3.Connection) -> None:
        """The last connection deletes the journal by name, which must not be that of a new file by then."""
        with (
            closing(connection),
            suppress(StorageError, OSError),
            self._hold_directory_lock(self._is_replaceable),
        ):
            connection.close()

    def _get_timeout(self) -> float:
        return min(BUSY_TIMEOUT_S, max(self._deadline_s - time.monotonic(), 0.0))

    def _set_busy_timeout(self, connection: sqlite3.Connection) -> None:
        connection.execute(f"PRAGMA busy_timeout = {1000 * self._get_timeout():.0f}")

    @contextmanager
    def _use_connection(self) -> Iterator[sqlite3.Connection]:
        if self._is_closed:
            raise StorageError(f"{self._path} is closed")
        if self._connection and self._is_replaced():
            self._close_connection(self._connection)
            self._connection = None
        is_read_only = False
        if self._connection is None:
            try:
                self._connection = self._open_connection("NORMAL")
                self._connection_count += 1
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode not in (sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE):
                    raise
            except OSError as error:
                if error.errno != errno.EROFS or not (self._path and self._path.exists()):
                    raise
                is_read_only = True
        if self._connection:
            yield self._connection
        elif is_read_only:  # The lock excludes commits, in case the disk becomes writable meanwhile.
            with self._hold_directory_lock(True), self._open_read_only_connection() as connection:
                yield connection
        else:  # A full disk has no space for the `-shm` file. This mode needs none, but excludes all others.
            with (
                self._hold_directory_lock(self._is_replaceable),
                closing(self._open_connection("EXCLUSIVE")) as connection,
            ):
                yield connection

    @contextmanager
    def _hold_directory_lock(self, is_needed: bool) -> Iterator[None]:
        if self._path is None or self._has_directory_lock or not is_needed:
            yield
            return
        with lock_directory(self._path, self._get_timeout()):
            self._has_directory_lock = True
            try:
                yield
            finally:
                self._has_directory_lock = False

    def _open_connection(self, locking_mode: str) -> sqlite3.Connection:
        if self._path:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with ExitStack() as stack:
            # SQLite opens the journal by name, later than the file, which nobody may replace in between.
            with self._hold_directory_lock(self._is_replaceable), self._report_damage():
                self._create_file()
                connection = _connect_to(self._path or ":memory:")
                stack.callback(self._close_connection, connection)
                self._set_busy_timeout(connection)
                # Without `cache_spill`, only a commit writes to the journal.
                connection.executescript(
                    f"PRAGMA locking_mode = {locking_mode}; PRAGMA journal_mode = WAL; "
                    "PRAGMA synchronous = FULL; PRAGMA cache_spill = OFF"
                )
                self._verify_schema(connection)
                self._verify_write_access(connection)
            self._apply_migrations(connection)
            stack.pop_all()
        return connection

    @contextmanager
    def _open_read_only_connection(self) -> Iterator[sqlite3.Connection]:
        """Without `immutable`, SQLite would create a missing `-wal` file. With it, it would ignore one."""
        assert self._path is not None
        self._inode, is_immutable = get_inode(self._path), not Path(f"{self._path}-wal").exists()
        uri = f"{self._path.resolve().as_uri()}?mode=ro&immutable={is_immutable:d}"
        with closing(_connect_to(uri, is_uri=True)) as connection:
            with self._report_damage():
                self._verify_schema(connection)
            self._apply_migrations(connection)
            yield connection

    def _create_file(self) -> None:
        if self._path:
            if self._is_replaceable and not self._path.exists():
                for suffix in _JOURNAL_SUFFIXES:  # A connection to a deleted file may still use them.
                    Path(f"{self._path}{suffix}").unlink(missing_ok=True)
                self._path.touch(mode=0o600)
                inherit_directory_owner(self._path)
            self._path.touch(mode=0o600)
            self._inode = get_inode(self._path)

    def _is_replaced(self) -> bool:
        return self._is_replaceable and self._path is not None and get_inode(self._path) != self._inode

    def _commit_transaction(self, connection: sqlite3.Connection) -> None:
        """SQLite before 3.51.3 can corrupt a file if a commit overlaps the checkpoint that ends another."""
        if connection.in_transaction:
            with self._hold_directory_lock(self._is_shared):
                if self._is_replaced():
                    raise CorruptDatabaseError(f"{self._path} was replaced during a transaction")
                connection.commit()
                if self._is_checkpointed:  # It must not wait for a writer that needs the directory's lock.
                    with suppress(sqlite3.Error):  # The commit is durable, and the next one tries again.
                        connection.executescript("PRAGMA busy_timeout = 0; PRAGMA wal_checkpoint(TRUNCATE)")
                    self._set_busy_timeout(connection)

    def _verify_schema(self, connection: sqlite3.Connection) -> None:
        schemas = _build_schemas(self._migrations)
        names = {row[0] for schema in schemas for row in schema}
        with connection:
            connection.execute("BEGIN")  # Another process may be migrating the file.
            version = read_format_version(connection)
            found = {row for row in _read_schema(connection) if row[0] in names}
        versions = [index for index, schema in enumerate(schemas) if schema == found]
        # Release 0.1.0 created each table before it set the version.
        if version in versions or (version == 0 and found <= schemas[1]):
            return
        if version >= len(schemas) and all((version ^ other).bit_count() > 1 for other in versions):
            raise InputError(
                f"{self._path} has format version {version}; this release reads up to {len(schemas) - 1}"
            )
        raise CorruptDatabaseError(f"{self._path} is damaged: its schema is not of format version {version}")

    def _verify_pages(self, connection: sqlite3.Connection) -> None:
        with self._report_damage():
            (result,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
        if result != "ok":
            raise CorruptDatabaseError(f"{self._path} is damaged: {result}")

    def _verify_write_access(self, connection: sqlite3.Connection) -> None:
        """A flipped bit of the header can mark the file as read-only, which no check of SQLite reports."""
        try:
            connection.executescript("PRAGMA busy_timeout = 0; BEGIN; PRAGMA user_version = 0")
        except sqlite3.OperationalError as error:
            paths = [f"{self._path}{suffix}" for suffix in ("", *_JOURNAL_SUFFIXES)]
            if error.sqlite_errorcode == sqlite3.SQLITE_READONLY and all(
                os.access(path, os.W_OK) for path in paths
            ):
                raise CorruptDatabaseError(f"{self._path} is damaged: its header forbids writes") from error
        finally:
            connection.rollback()
            self._set_busy_timeout(connection)

    def _apply_migrations(self, connection: sqlite3.Connection) -> None:
        """Apply each missing migration in a transaction of its own."""
        if self._verifies_before_migration and read_format_version(connection) < len(self._migrations):
            self._verify_pages(connection)
        while (version := read_format_version(connection)) < len(self._migrations):
            try:
                connection.executescript(f"BEGIN IMMEDIATE; {self._migrations[version]}")
                if read_format_version(connection) != version:  # Another process applied it first.
                    connection.rollback()
                    continue
                connection.execute(f"PRAGMA user_version = {version + 1}")
                self._commit_transaction(connection)
            except sqlite3.OperationalError:
                connection.rollback()
                if read_format_version(connection) == version:  # Otherwise another process applied it.
                    raise

    @contextmanager
    def _report_damage(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            if is_damage(error):
                raise CorruptDatabaseError(f"{self._path} is damaged: {error}") from error
            raise

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            try:
                yield
            except (UnicodeDecodeError, msgspec.DecodeError) as error:  # SQLite quotes a damaged schema.
                raise CorruptDatabaseError(f"{self._path} is damaged: {error}") from error
            except (sqlite3.Error, OSError) as error:
                is_corrupt = _get_code(error) in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
                raise (CorruptDatabaseError if is_corrupt else StorageError)(
                    f"{self._path}: {error}"
                ) from error
        except CorruptDatabaseError as error:
            error.inode = self._inode
            raise


def open_verified_database(path: Path, migrations: Sequence[str], **options: bool) -> Database:
    database = Database(path, migrations, **options)
    try:
        database.verify_integrity()
    except StorageError:
        database.close()
        raise
    return database


def read_format_version(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])


def _get_code(error: Exception) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _connect_to(path: Path | str, is_uri: bool = False) -> sqlite3.Connection:
    connection = sqlite3.connect(path, timeout=BUSY_TIMEOUT_S, check_same_thread=False, uri=is_uri)
    connection.create_function("crc32", 1, lambda content: zlib.crc32(content or b""), deterministic=True)
    return connection


@contextmanager
def lock_directory(path: Path, timeout_s: float) -> Iterator[None]:
    """Exclude commits and renames in the directory of `path`. A full disk could not create a lock file."""
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        try:
            acquire_file_lock(descriptor, timeout_s, poll_interval_s=0.001)
        except BlockingIOError as error:
            raise StorageError(f"{path}: another process has locked it for {timeout_s:.3g} s") from error
        yield
    finally:
        os.close(descriptor)


def _read_schema(connection: sqlite3.Connection) -> _Schema:
    return {row for query in _SCHEMA_QUERIES for row in connection.execute(query)}


@functools.cache
def _build_schemas(migrations: tuple[str, ...]) -> list[_Schema]:
    """Return the schema of each format version, from 0 on."""
    with closing(_connect_to(":memory:")) as connection:
        return [_read_schema(connection.executescript(script).connection) for script in ("", *migrations)]
