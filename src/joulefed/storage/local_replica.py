"""This replica's copy of a partition: the local blob store off the event loop, with retention."""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from msgspec.structs import replace

from joulefed.errors import UnavailableError, translate_errors
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.backlog import Backlog
from joulefed.storage.blobs import BlobPermissionError, LocalBlobStore, compute_digest
from joulefed.storage.disk_space import DiskSpace
from joulefed.storage.refs import LOG_KINDS, BlobKind, BlobRef

THREAD_COUNT = 4
MAX_INLINE_DIGEST_BYTES = 2**20

ResultT = TypeVar("ResultT")


async def compute_digest_async(data: bytes) -> str:
    """Return the digest of `data`, computed in a thread if it is large enough to stall the event loop."""
    if len(data) <= MAX_INLINE_DIGEST_BYTES:
        return compute_digest(data)
    return await asyncio.to_thread(compute_digest, data)


class LocalReplica:
    """Every disk error is raised as `UnavailableError`."""

    def __init__(self, name: str, store: LocalBlobStore) -> None:
        self.name = name
        self.is_complete = False  # It is known to have every blob that it ever acknowledged.
        self.partition = store.partition
        self.round_sizes: dict[int, Counter[BlobKind]] = {}
        self.is_round_active: Callable[[], bool] = lambda: False
        self._store = store
        self._log_bytes = 0  # The total of `round_sizes`.
        self._is_measured = False
        self._disk_space: DiskSpace | None = None
        self._backlog = Backlog(name)
        self._retention_floors: dict[BlobKind, int] = {}
        self._deleted_floors: dict[BlobKind, int] = {}
        self._writes = BackgroundTasks()
        self._pending_counts: Counter[BlobRef] = Counter()
        self._counted_refs: set[BlobRef] = set()  # Any of the concurrent writes of one blob can find it new.
        # Separate pools, so that reads from the page cache do not queue behind slow fsyncs.
        self._write_executor = ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix="blob-write")
        self._read_executor = ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix="blob-read")

    async def write_blob(self, ref: BlobRef, data: bytes | bytearray) -> None:
        # A thread cannot be cancelled, so the write stays in the backlog until it has really ended.
        await asyncio.shield(self._writes.start_task(self._write_blob(ref, data)))

    async def read_blob(self, ref: BlobRef) -> bytes:
        return await _run_in_thread(self._read_executor, lambda: self._store.read_blob(ref))

    async def sync_intact_blobs(self, round_id: int, refs: Iterable[BlobRef]) -> set[BlobRef]:
        return await _run_in_thread(
            self._write_executor, lambda: self._store.sync_intact_blobs(round_id, refs)
        )

    async def list_round_ids(self) -> list[int]:
        return await _run_in_thread(self._read_executor, self._store.list_round_ids)

    async def read_modification_times(self) -> dict[int, int]:
        return await _run_in_thread(self._read_executor, self._store.read_modification_times)

    async def list_file_names(self, round_ids: Iterable[int]) -> dict[int, list[str]]:
        return await _run_in_thread(
            self._read_executor,
            lambda: {round_id: self._store.list_file_names(round_id) for round_id in round_ids},
        )

    def get_corrupt_round_ids(self) -> set[int]:
        return {ref.round_id for ref in self._store.corrupt_refs.copy()}

    def is_retained(self, ref: BlobRef) -> bool:
        return ref.round_id >= self._retention_floors.get(ref.kind, 0)

    async def set_retention_floor(self, kinds: Collection[BlobKind], floor_round_id: int) -> None:
        """After a failure or a cancellation, the next call deletes the remainder."""
        self._retention_floors.update(dict.fromkeys(kinds, floor_round_id))
        previous_floor = min((self._deleted_floors.get(kind, 0) for kind in kinds), default=floor_round_id)
        if previous_floor < floor_round_id:
            for round_id in await self.list_round_ids():
                if previous_floor <= round_id < floor_round_id:
                    await self.delete_expired_blobs(round_id)
        self._deleted_floors.update(dict.fromkeys(kinds, floor_round_id))

    async def delete_expired_blobs(self, round_id: int) -> None:
        """Delete the round's blobs that are below their kind's retention floor, and measure the rest."""
        if kinds := {kind for kind, floor in self._retention_floors.items() if round_id < floor}:
            await _run_in_thread(self._write_executor, lambda: self._store.delete_blobs(round_id, kinds))
        await self.measure_round(round_id)

    def discard_blobs(self) -> None:
        """See `LocalBlobStore.discard_blobs`. It blocks, so that no rename can outlive a cancellation."""
        with translate_errors(OSError, "the local disk failed", UnavailableError):
            self._store.discard_blobs()
        self.round_sizes.clear()
        self._log_bytes = 0

    async def measure_round(self, round_id: int) -> None:
        """Set the round's entry in `round_sizes` from the files on disk."""
        sizes, self._disk_space = await _run_in_thread(
            self._read_executor, lambda: (self._store.measure_log_bytes(round_id), self._store.measure_disk())
        )
        self._log_bytes += sizes.total() - self.round_sizes.pop(round_id, Counter()).total()
        if sizes.total():
            self.round_sizes[round_id] = sizes

    async def measure_rounds_once(self) -> None:
        """Add the blobs from before a restart to `round_sizes`."""
        if not self._is_measured:
            for round_id in await self.list_round_ids():
                await self.measure_round(round_id)
            self._is_measured = True

    def get_disk_space(self) -> DiskSpace | None:
        """Return the state after the last write or deletion."""
        if self._disk_space is None or not self._is_measured:
            return self._disk_space
        return replace(self._disk_space, log_bytes=self._log_bytes)

    async def _write_blob(self, ref: BlobRef, data: bytes | bytearray) -> None:
        with self._backlog.admit_write(len(data)):
            self._pending_counts[ref] += 1
            try:
                is_new, self._disk_space = await _run_in_thread(
                    self._write_executor,
                    lambda: (self._store.write_blob(ref, data), self._store.measure_disk()),
                )
                if is_new and ref.kind in LOG_KINDS and ref not in self._counted_refs:
                    self._counted_refs.add(ref)
                    self.round_sizes.setdefault(ref.round_id, Counter())[ref.kind] += len(data)
                    self._log_bytes += len(data)
            finally:
                self._pending_counts[ref] -= 1
                if not self._pending_counts[ref]:
                    del self._pending_counts[ref]
                    self._counted_refs.discard(ref)


async def _run_in_thread(executor: ThreadPoolExecutor, operation: Callable[[], ResultT]) -> ResultT:
    try:
        return await asyncio.get_running_loop().run_in_executor(executor, operation)
    except OSError as error:
        error_type = BlobPermissionError if isinstance(error, PermissionError) else UnavailableError
        raise error_type(f"the local disk failed: {error}") from error
