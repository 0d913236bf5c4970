"""The audit of a cluster's retained rounds."""

import asyncio
import multiprocessing
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from itertools import pairwise

import msgspec
from msgspec.structs import astuple, replace

from joulefed.audit.log_checks import ExpiredPayloadError, LogChecker
from joulefed.audit.version_checks import check_record, recompute_version
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig
from joulefed.coordinator.log.blob_cache import cache_blobs
from joulefed.coordinator.log.formats import BlobReader, LogEntry, RoundRecord
from joulefed.coordinator.log.history import iterate_records, read_record
from joulefed.coordinator.log.records import View, decode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol import endpoints
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import BlobQuery, Parameters
from joulefed.protocol.outcomes import RoundPhase
from joulefed.runtime.limits import count_cores
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import PAYLOAD_KINDS, BlobKind, BlobRef

TIMEOUT_S = 30.0
MIN_PARALLEL_CHECK_IN_COUNT = 200_000  # A shorter log takes less time than starting processes.
CONCURRENT_ROUND_COUNT = 8  # In one process, since each read of a blob waits for the metadata store.
PARTITION_ROUNDS_PER_TASK = 8  # A task keeps the sums of each in memory.


class AuditReport(msgspec.Struct, frozen=True):
    round_count: int
    violation_count: int
    violations: list[str]
    update_count: int = 0
    oldest_round_id: int | None = None  # Of the rounds whose decisions were checked.
    recomputed_count: int = 0  # Of versions.
    oldest_recomputed_version: int | None = None  # Of model 0.
    skipped_count: int = 0  # Of versions whose payloads have expired, or whose predecessor is pruned.
    missing_partitions: tuple[int, ...] = ()  # Of lost groups. Their rounds' records are not checked either.

    @classmethod
    def merge_reports(cls, reports: Sequence["AuditReport"]) -> "AuditReport":
        # Two neighbouring tasks both check the segments between a checkpoint and the next opening.
        violations = list(dict.fromkeys(violation for report in reports for violation in report.violations))
        round_ids = [report.oldest_round_id for report in reports]
        versions = [report.oldest_recomputed_version for report in reports]
        return cls(
            round_count=sum(report.round_count for report in reports),
            violation_count=len(violations),
            violations=violations,
            update_count=sum(report.update_count for report in reports),
            oldest_round_id=min(filter(None, round_ids), default=None),
            recomputed_count=sum(report.recomputed_count for report in reports),
            oldest_recomputed_version=min(filter(None, versions), default=None),
            skipped_count=sum(report.skipped_count for report in reports),
        )


class MissingBlobError(JoulefedError):
    def __init__(self, ref: BlobRef) -> None:
        super().__init__(f"round {ref.round_id}: saved: no replica has {ref.file_name}")
        self.ref = ref

    def __reduce__(self) -> tuple[type, tuple[BlobRef]]:
        return MissingBlobError, (self.ref,)


class RemoteLog:
    """A cluster's metadata and blobs, read through the operator API."""

    def __init__(self, client: OperatorClient) -> None:
        self._client = client
        self._unread_segments: dict[str, bytes] = {}  # By digest. They arrived with a later one.

    async def read_view(self) -> View:
        return decode_stored(await self._client.call_endpoint(endpoints.METADATA, Parameters()), View)

    async def read_blob(self, ref: BlobRef) -> bytes:
        """A log links backwards, so a segment is fetched with its predecessors, which saves round trips."""
        if ref.kind is BlobKind.SEGMENT and ref.digest not in self._unread_segments:
            with suppress(InputError):  # It is missing, or the replicas precede release 0.5.0.
                query = replace(BlobQuery(*astuple(ref)), has_predecessors=True)
                reply = await self._client.call_endpoint(endpoints.BLOB, query)
                for segment in msgspec.msgpack.decode(reply, type=list[bytes]):
                    self._unread_segments[compute_digest(segment)] = segment
        if ref.digest in self._unread_segments:
            return self._unread_segments.pop(ref.digest)
        try:
            data = await self._client.call_endpoint(endpoints.BLOB, BlobQuery(*astuple(ref)))
        except InputError as error:
            if ref.kind in PAYLOAD_KINDS and (await self.read_view()).is_expired(ref):
                raise ExpiredPayloadError(f"{ref.file_name} has expired during the audit") from error
            raise MissingBlobError(ref) from error
        if compute_digest(data) != ref.digest:
            raise MissingBlobError(ref)
        return data


async def audit_cluster(
    config: ClientConfig, round_limit: int | None = None, is_partial: bool = False
) -> AuditReport:
    """Audit the newest `round_limit` ended rounds, or by default every round within retention.

    With `is_partial`, leave out the groups that have lost their majority instead of failing.
    """
    async with OperatorClient(config, timeout_s=TIMEOUT_S) as client:
        log = RemoteLog(client)
        view = await log.read_view()
        missing_partitions = await client.list_lost_partitions() if is_partial else ()
        while True:
            try:
                return await audit_log(log.read_blob, view, round_limit, config, missing_partitions)
            except MissingBlobError as error:
                view = await log.read_view()
                if not view.is_expired(error.ref):
                    return AuditReport(0, 1, [str(error)])
                # Retention deleted the blob during the audit: restart on the newer half of the rounds.
                round_limit = max((view.round.round_id - error.ref.round_id) // 2, 1)


async def audit_log(
    read_blob: BlobReader,
    view: View,
    round_limit: int | None = None,
    config: ClientConfig | None = None,
    missing_partitions: tuple[int, ...] = (),
) -> AuditReport:
    """With `config`, a long log is checked in parallel processes that connect with it."""
    read_blob = cache_blobs(read_blob)  # Each task replays from a checkpoint, which can be rounds earlier.
    records = await _read_records(read_blob, view, round_limit)
    for model in view.control.models.values():
        if model.package_blob is not None and not model.is_deleted:
            await read_blob(model.package_blob)
    step = max(PARTITION_ROUNDS_PER_TASK // len(view.heads), 1)
    selections = [slice(start, start + step + 1) for start in range(0, max(len(records) - 1, 1), step)]
    tasks = [(view, records, selections[-1])]
    for selection in reversed(selections[:-1]):
        tasks.append(
            (
                await _rewind_view(read_blob, tasks[-1][0], records[selection.stop], missing_partitions),
                records,
                selection,
            )
        )
    tasks.reverse()
    check_in_count = sum(record.summary.check_in_count for record in records[1:])
    if config is None or check_in_count < MIN_PARALLEL_CHECK_IN_COUNT:
        slots = asyncio.Semaphore(max(CONCURRENT_ROUND_COUNT // step, 1))

        async def run_task(task_view: View, selection: slice) -> AuditReport:
            async with slots:
                return await _audit_rounds(read_blob, task_view, records, selection, missing_partitions)

        started = [asyncio.create_task(run_task(task_view, selection)) for task_view, _, selection in tasks]
        try:
            reports = await asyncio.gather(*started)
        finally:
            for item in started:
                item.cancel()
    else:
        executor = ProcessPoolExecutor(count_cores(), multiprocessing.get_context("spawn"))
        try:
            futures = [
                executor.submit(_connect_and_audit, config, *task, missing_partitions) for task in tasks
            ]
            reports = await asyncio.gather(*map(asyncio.wrap_future, futures))
        finally:
            executor.shutdown(cancel_futures=True)
    return replace(AuditReport.merge_reports(reports), missing_partitions=missing_partitions)


async def _rewind_view(
    read_blob: BlobReader, view: View, record: RoundRecord, missing_partitions: tuple[int, ...]
) -> View:
    """Return `view` with each log ending in the round of `record`, or before it.

    A log links backwards, so a task would otherwise read all later rounds to reach its own.
    """
    update_segments, heads = {ref.partition: ref for ref in record.update_segments}, []
    for index, head in enumerate(view.heads):
        newest = None if index in missing_partitions else update_segments.get(index, head.position.newest)
        while newest and newest.partition == index and newest.round_id > record.summary.round_id:
            newest = decode_stored(await read_blob(newest), LogEntry).previous
        heads.append(replace(head, position=replace(head.position, newest=newest)))
    return replace(view, heads=heads)


async def _audit_rounds(
    read_blob: BlobReader,
    view: View,
    records: list[RoundRecord],
    selection: slice,
    missing_partitions: tuple[int, ...],
) -> AuditReport:
    """Audit the rounds of `records[selection]` after its first. The last call includes the open round."""
    selected = records[selection]
    last_round_id = view.round.round_id if selected[-1] is records[-1] else selected[-1].summary.round_id
    round_ids = range(selected[0].summary.round_id + 1, last_round_id + 1)
    checker = LogChecker(read_blob, view, {record.summary.round_id: record for record in records})
    partitions = [index for index in range(len(view.heads)) if index not in missing_partitions]
    first_round_id = max([await checker.check_partition(index, round_ids) for index in partitions])
    readers: defaultdict[int, VersionReader] = defaultdict(lambda: VersionReader(read_blob))  # By model id.
    reports = [AuditReport(0, len(checker.violations), checker.violations)]
    for previous, record in pairwise(selected):
        has_logs = all(ref.partition not in missing_partitions for ref in record.update_segments)
        if record.summary.round_id >= first_round_id and has_logs:
            reports.append(await _audit_record(read_blob, readers, view, previous, record, checker))
    return AuditReport.merge_reports(reports)


async def _audit_record(
    read_blob: BlobReader,
    readers: Mapping[int, VersionReader],
    view: View,
    previous: RoundRecord,
    record: RoundRecord,
    checker: LogChecker,
) -> AuditReport:
    summary = record.summary
    updates = checker.updates[summary.round_id]
    segments = checker.update_segments[summary.round_id].values()
    violations = check_record(view.control, previous, record, updates, segments)
    published = [item for item in summary.get_outcomes().values() if item.phase is RoundPhase.PUBLISHED]
    recomputed_versions = {}  # By model id.
    for outcome in published:
        model_id = outcome.model_id
        is_equal = await recompute_version(
            read_blob, readers[model_id], view, previous, record, outcome, updates[model_id]
        )
        if is_equal is not None:
            recomputed_versions[model_id] = outcome.version
        if is_equal is False:
            subject = f"version {outcome.version}" + f" of model {outcome.name!r}" * bool(summary.models)
            violations.append(f"round {summary.round_id}: saved: {subject} differs from its recomputation")
    return AuditReport(
        round_count=1,
        violation_count=len(violations),
        violations=violations,
        update_count=sum(item.count for item in updates.values()),
        oldest_round_id=summary.round_id,
        recomputed_count=len(recomputed_versions),
        oldest_recomputed_version=recomputed_versions.get(DEFAULT_MODEL_ID),
        skipped_count=len(published) - len(recomputed_versions),
    )


def _connect_and_audit(
    config: ClientConfig,
    view: View,
    records: list[RoundRecord],
    selection: slice,
    missing_partitions: tuple[int, ...],
) -> AuditReport:
    async def run_audit() -> AuditReport:
        async with OperatorClient(config, timeout_s=TIMEOUT_S) as client:
            return await _audit_rounds(
                RemoteLog(client).read_blob, view, records, selection, missing_partitions
            )

    return asyncio.run(run_audit())


async def _read_records(read_blob: BlobReader, view: View, round_limit: int | None) -> list[RoundRecord]:
    """Return the records to audit, oldest first, after the one that precedes them."""
    retained_round_id = max(head.get_floors().decisions for head in view.heads)
    retained_round_id = max(retained_round_id, view.control.restored_round_id)  # A backup has no logs.
    records = []
    async for record in iterate_records(read_blob, await read_record(read_blob, view.round.record)):
        records.append(record)
        if record.summary.round_id <= retained_round_id or len(records) - 1 == round_limit:
            break
    return records[::-1]
