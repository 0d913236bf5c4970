"""Hooks that make a small fleet reach the code for large ones, and count its uses."""

import contextlib
import os
from pathlib import Path

from joulefed.coordinator.api.gateway.uploads import UploadAdmission
from joulefed.coordinator.log import staging
from joulefed.coordinator.log.writer import LogWriter
from joulefed.coordinator.state import checkpoints
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore
from tests.faults.injection.patching import replace_attribute, wrap_method


def lower_thresholds(max_inline_sums_bytes: int) -> None:
    replace_attribute(staging, "MAX_INLINE_SUMS_BYTES", max_inline_sums_bytes)


def defer_checkpoints() -> None:
    replace_attribute(checkpoints, "MIN_LARGE_SENSOR_COUNT", 0)


def install_counters(log_path: Path) -> None:
    """Append a line with a counter's name to `log_path` for each increment."""
    descriptor = os.open(log_path, os.O_WRONLY | os.O_APPEND)

    def increment_counter(name: str) -> None:
        with contextlib.suppress(OSError):  # A full disk loses the increment.
            os.write(descriptor, f"{name}\n".encode())

    @wrap_method(LogWriter)
    async def commit_segment(original, writer, segment, view):
        stored = writer.stager.build_stored_segment(segment, view)
        staged_digests = set(writer.stager._epoch_revisions)
        await original(writer, segment, view)
        for accepted in stored.batches:
            if accepted.batch is None:
                increment_counter("batches.committed_staged")
            elif accepted.receipt.batch_digest in staged_digests:
                increment_counter("batches.committed_inline_after_epoch_change")
            else:
                increment_counter("batches.committed_inline")
        if segment.plan is not None:
            increment_counter("plans.compressed" if segment.plan.is_compressed else "plans.uncompressed")
        if segment.archive is not None:
            increment_counter("rounds.archived_without_checkpoint")

    @wrap_method(UploadAdmission)
    def _answer_request(original, admission, key, action):
        if key in admission._held:
            increment_counter(f"admissions.{action}")
        original(admission, key, action)

    @wrap_method(ReplicatedBlobStore)
    async def write_to_majority(original, store, kind, *arguments, **options):
        ref = await original(store, kind, *arguments, **options)
        if kind is BlobKind.BATCH:
            increment_counter("batch_blobs.written")
        elif kind is BlobKind.PAYLOAD:
            increment_counter("payloads.written")
        elif kind is BlobKind.CONTROL:
            increment_counter("control_pages.written")
        return ref

    @wrap_method(ReplicatedBlobStore)
    async def read_blob(original, store, ref):
        # Unlike `Path.exists`, `os.access` does not raise on a failed disk.
        if ref.kind is BlobKind.BATCH and not os.access(store._local._store.get_path(ref), os.F_OK):
            increment_counter("batch_blobs.read_without_local_copy")
        return await original(store, ref)
