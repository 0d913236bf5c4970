"""The metadata store of a single replica: one SQLite file that its processes share."""

import asyncio
import sqlite3
from collections.abc import AsyncGenerator, Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import TypeVar

from joulefed.errors import InputError, UnavailableError
from joulefed.runtime.fsync import exit_after_failed_fsync
from joulefed.runtime.locks import acquire_file_lock
from joulefed.storage.metadata import Entry, Snapshot, SwapResult, get_newest_revision, get_revision

FORMAT_VERSION = 1
LOCK_TIMEOUT_S = 2.0
POLL_INTERVAL_S = 0.08  # SQLite does not notify a process of another's write.

ResultT = TypeVar("ResultT")


class SqliteStore:
    """A `MetadataStore` in the file at `path`, which the first operation creates."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")

    async def read_snapshot(self, after_revision: int = 0) -> Snapshot:
        return await self._run_transaction(
            lambda connection: _select_entries(connection, after_revision), is_write=False
        )

    async def compare_and_swap(
        self, expected: Mapping[str, int], values: Mapping[str, bytes], after_revision: int = 0
    ) -> SwapResult:
        def swap_entries(connection: sqlite3.Connection) -> SwapResult:
            snapshot = _select_entries(connection)
            has_succeeded = all(get_revision(snapshot, key) == revision for key, revision in expected.items())
            if has_succeeded:
                revision = get_newest_revision(snapshot) + 1
                rows = [(key, value, revision) for key, value in values.items()]
                connection.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", rows)
            return SwapResult(has_succeeded, _select_entries(connection, after_revision))

        return await self._run_transaction(swap_entries, is_write=bool(values))

    async def write_unconfirmed(self, values: Mapping[str, bytes]) -> None:
        await self.compare_and_swap({}, values)

    async def watch_changes(self, after_revision: int) -> AsyncGenerator[Snapshot, None]:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if changes := await self.read_snapshot(after_revision):
                after_revision = get_newest_revision(changes)
                yield changes

    async def close(self) -> None:
        await asyncio.to_thread(self._executor.shutdown)
        self._disconnect()

    async def _run_transaction(
        self, operation: Callable[[sqlite3.Connection], ResultT], *, is_write: bool
    ) -> ResultT:
        def run_operation() -> ResultT:
            try:
                connection = self._connection or self._connect()
                with self._exclude_other_writers() if is_write else nullcontext(), connection:
                    connection.execute("BEGIN IMMEDIATE" if is_write else "BEGIN")
                    return operation(connection)
            except (sqlite3.Error, OSError) as error:
                if getattr(error, "sqlite_errorname", "").endswith("_FSYNC"):
                    exit_after_failed_fsync(self._path, error)
                self._disconnect()
                raise UnavailableError(f"metadata store {self._path} failed: {error}") from error

        return await asyncio.get_running_loop().run_in_executor(self._executor, run_operation)

    @contextmanager
    def _exclude_other_writers(self) -> Iterator[None]:
        """Before SQLite 3.51.3, the checkpoint after a commit can race with a writer and corrupt the file."""
        with self._path.with_name(f"{self._path.name}-lock").open("a") as file:
            acquire_file_lock(file, LOCK_TIMEOUT_S, poll_interval_s=0.001)
            yield

    def _connect(self) -> sqlite3.Connection:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._connection = connection = sqlite3.connect(
            self._path, timeout=LOCK_TIMEOUT_S, isolation_level=None, check_same_thread=False
        )
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version not in (0, FORMAT_VERSION):
            self._disconnect()
            raise InputError(f"{self._path} has format version {version}, expected {FORMAT_VERSION}")
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        if version == 0:
            connection.execute(
                "CREATE TABLE IF NOT EXISTS entries"
                " (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL) WITHOUT ROWID"
            )
            connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        return connection

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None


def _select_entries(connection: sqlite3.Connection, after_revision: int = 0) -> Snapshot:
    rows = connection.execute("SELECT key, value, revision FROM entries WHERE revision > ?", [after_revision])
    return {key: Entry(value, revision) for key, value, revision in rows}
