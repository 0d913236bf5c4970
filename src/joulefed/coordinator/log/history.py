"""Reading and extending the chain of round records."""

from collections.abc import AsyncIterator, Callable, Sequence

from joulefed.coordinator.log.formats import BlobReader, Model, RoundRecord
from joulefed.coordinator.log.records import Control, GatewaySerials, RoundEntry, View, decode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.errors import InputError
from joulefed.protocol.models import DEFAULT_MODEL_ID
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
    read_blob: BlobReader, ended: RoundEntry, summary: RoundSummary, update_segments: Sequence[BlobRef] = ()
) -> RoundRecord:
    """Return the record that follows `ended.record`. `ended` has the round's new versions already."""
    previous = await read_record(read_blob, ended.record)
    return RoundRecord(
        summary=summary,
        settings=ended.settings,
        model=ended.model,
        update_segments=tuple(update_segments),
        index=previous.index + 1,
        previous=ended.record,
        has_fleet_limit=True,
        scores=ended.training.scores,
        skip=previous.skip if previous.index % SKIP_INTERVAL else ended.record,
        added_models=ended.added_models,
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


async def find_version(
    read_blob: BlobReader, view: View, model_id: int, max_version: int
) -> tuple[int, BlobRef] | None:
    """Return the model's newest version up to `max_version`, and its blob, which may be pruned."""

    def is_too_new(summary: RoundSummary) -> bool:
        outcome = summary.get_outcomes().get(model_id)
        return outcome is not None and outcome.version > max_version

    record = await find_record(read_blob, view.round.record, is_too_new)
    state = record.models.get(model_id) if record else None
    if state is not None:
        return state.version, state.blob
    model = view.control.models[model_id]
    if model.first_blob is None or model.first_version > max_version:
        return None
    return model.first_version, model.first_blob


async def find_model(
    read_blob: BlobReader, view: View, version: int, model_id: int = DEFAULT_MODEL_ID
) -> BlobRef:
    found = await find_version(read_blob, view, model_id, version)
    if found is None or found[0] != version:
        newest_version = view.round.models[model_id].version
        raise InputError(f"version={version} does not exist; the newest is {newest_version}")
    ref = found[1]
    retention = view.control.get_retention(model_id)
    if version < retention.oldest_version or ref.round_id < retention.round_id:
        raise InputError(f"version={version} has been pruned")
    return ref
