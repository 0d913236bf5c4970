"""Reading and extending the chain of round records."""

from collections.abc import AsyncIterator, Callable, Sequence

from joulefed.coordinator.log.formats import BlobReader, Model, RoundRecord
from joulefed.coordinator.log.records import Control, GatewaySerials, RoundEntry, View, decode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.errors import InputError
from joulefed.protocol.operator import RoundSummary
from joulefed.storage.refs import BlobRef

SKIP_INTERVAL = 128


async def read_record(read_blob: BlobReader, ref: BlobRef) -> RoundRecord:
    return decode_stored(await read_blob(ref), RoundRecord)


async def read_restored_key_ids(read_blob: BlobReader, control: Control) -> dict[str, int]:
    """Return each farm's label key id in the backup that the cluster was restored from, if any."""
    if control.restore_record is None:
        return {}
    return (await read_record(read_blob, control.restore_record)).label_key_ids


async def read_restored_serials(read_blob: BlobReader, control: Control) -> GatewaySerials:
    """Return the gateways in the backup that the cluster was restored from, if any."""
    if control.restore_record is None:
        return {}
    return (await read_record(read_blob, control.restore_record)).gateway_serials


async def read_model(read_blob: BlobReader, ref: BlobRef) -> Model:
    return await VersionReader(read_blob).read_model(ref)


async def build_record(
    read_blob: BlobReader,
    entry: RoundEntry,
    summary: RoundSummary,
    model: BlobRef,
    update_segments: Sequence[BlobRef] = (),
) -> RoundRecord:
    """Return the record that follows `entry.record`."""
    previous = await read_record(read_blob, entry.record)
    return RoundRecord(
        summary=summary,
        settings=entry.settings,
        model=model,
        update_segments=tuple(update_segments),
        index=previous.index + 1,
        previous=entry.record,
        has_fleet_limit=True,
        scores=entry.training.scores,
        skip=previous.skip if previous.index % SKIP_INTERVAL else entry.record,
    )


async def find_record(
    read_blob: BlobReader, newest: BlobRef, is_too_new: Callable[[RoundSummary], bool]
) -> RoundRecord | None:
    """Return the newest record that is not too new. `is_too_new` must be monotonic along the chain."""
    record = await read_record(read_blob, newest)
    while is_too_new(record.summary) and record.skip is not None:
        skipped = await read_record(read_blob, record.skip)
        if not is_too_new(skipped.summary):
            break
        record = skipped
    async for candidate in iterate_records(read_blob, record):
        if not is_too_new(candidate.summary):
            return candidate
    return None


async def iterate_records(read_blob: BlobReader, record: RoundRecord) -> AsyncIterator[RoundRecord]:
    """Yield `record` and its predecessors, newest first."""
    yield record
    while record.previous is not None:
        record = await read_record(read_blob, record.previous)
        yield record


async def find_model(read_blob: BlobReader, view: View, version: int) -> BlobRef:
    record = await find_record(read_blob, view.round.record, lambda summary: summary.version > version)
    if record is None or record.summary.version != version:
        raise InputError(f"version={version} does not exist; the newest is {view.round.version}")
    if version < view.control.oldest_version or record.model.round_id < view.control.pruned_round_id:
        raise InputError(f"version={version} has been pruned")
    return record.model
