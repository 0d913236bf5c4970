"""The first round of a cluster that was restored from a backup."""

import math
import time

from msgspec.structs import replace

from joulefed.coordinator.log.formats import RoundRecord
from joulefed.coordinator.log.history import build_record, find_record, read_model, read_record
from joulefed.coordinator.log.records import (
    COMMANDS_KEY,
    CONTROL_KEY,
    ROUND_KEY,
    BackupView,
    Stored,
    View,
    encode_stored,
)
from joulefed.coordinator.state.model_commands import renumber_catalog
from joulefed.coordinator.state.outcomes import summarize_republication
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import RoundPhase
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore

# The `BackupView`, in a data directory that `cluster restore` has filled.
BACKUP_VIEW_FILE_NAME = "backup.msgpack"
# Marks a replica that joined the others. It may have another backup or none, so it creates no first round.
JOINED_FILE_NAME = "joined"
MIN_SKIPPED_COUNT = 1_000_000  # As many rounds take 28 years at the default period.
# A restore takes over a second, so a right clock overtakes every earlier restore even if the marks are lost.
SKIPPED_COUNT_PER_S = MIN_SKIPPED_COUNT
MAX_CLOCK_NUMBER = 2**52  # Half of a `Counter`, or 142 years. A clock that exceeds it is wrong.


def advance_number(number: int, elapsed_s: float) -> int:
    """Return `number` plus the numbers that a restore skips for `elapsed_s`."""
    advanced = number + math.ceil(SKIPPED_COUNT_PER_S * max(elapsed_s, 0.0))
    return advanced if advanced < MAX_CLOCK_NUMBER else number


def choose_restored_number(view: View, highest_round_id: int, created_unix_s: float, unix_s: float) -> int:
    """Return a number above every round id and version that the cluster of the backup `view` has used.

    Other backups may have been restored since, and this one knows nothing of that. `highest_round_id`, from
    a high-water mark, does. The clock can only raise the result, which covers restores that left no mark.
    """
    by_cluster_age = advance_number(MIN_SKIPPED_COUNT, unix_s - created_unix_s)
    by_backup_age = advance_number(view.round.round_id, unix_s - view.round.written_unix_s)
    by_mark = max(view.round.round_id, highest_round_id) + MIN_SKIPPED_COUNT
    return max(by_cluster_age, by_backup_age, by_mark)


async def store_restored_round(
    view: BackupView, blobs: ReplicatedBlobStore, time_scale: float, highest_round_id: int = 0
) -> dict[str, bytes]:
    """Return the metadata of a paused cluster that republishes the newest version of the backup `view`.

    The partitions start empty: the backup's budgets omit every job since then.
    """
    unix_s = time.time()
    initial = await find_record(blobs.read_blob, view.round.record, lambda summary: summary.round_id > 0)
    assert initial is not None
    round_id = choose_restored_number(view, highest_round_id, initial.summary.opened_unix_s, unix_s)
    entry = replace(
        view.round,
        written_at_s=view.round.written_at_s + max(unix_s - view.round.written_unix_s, 0.0) * time_scale,
        written_unix_s=unix_s,
    )
    control = replace(
        view.control,
        is_paused=True,
        former_partition_counts=(),
        restored_at_s=entry.written_at_s,
        awaits_revocations=True,
        backup_command_count=view.commands.count,
        renewals=(),  # The workstation resends them with the revocations.
    )
    view = replace(view, round=entry, control=control)
    values = await _store_numbered_round(view, view, blobs, round_id)
    return {key: encode_stored(value) for key, value in values.items()}


async def renumber_restored_round(view: View, blobs: ReplicatedBlobStore, round_id: int) -> dict[str, Stored]:
    """Return the values that republish the version of a cluster that awaits its revocations as `round_id`.

    The provisional round leaves the history, since an earlier restore may have used its number.
    """
    record = await read_record(blobs.read_blob, view.round.record)
    assert record.previous is not None
    states = [
        replace(view.round.models[model_id], version=outcome.source_version)
        for model_id, outcome in record.summary.get_outcomes().items()
        if outcome.source_version is not None
    ]
    entry = replace(view.round.replace_models(*states), record=record.previous)
    return await _store_numbered_round(replace(view, round=entry), record, blobs, round_id)


async def _store_numbered_round(
    view: View, backup: BackupView | RoundRecord, blobs: ReplicatedBlobStore, round_id: int
) -> dict[str, Stored]:
    """Republish every model as version `round_id`, also a retired one, which may have trained since."""
    entry = replace(
        view.round.clear_quorums(), round_id=round_id, phase=RoundPhase.PUBLISHED, opened_unix_s=time.time()
    )
    source_versions = {}
    for model_id, state in entry.models.items():
        blob = state.blob
        if not view.control.models[model_id].is_deleted:
            model = replace(
                await read_model(blobs.read_blob, state.blob), round_id=round_id, version=round_id
            )
            blob = await blobs.write_to_majority(state.blob.kind, round_id, encode_stored(model))
            source_versions[model_id] = state.version
        entry = entry.replace_models(replace(state, version=round_id, blob=blob))
    summary = summarize_republication(entry, view.control, RoundKind.RESTORE, source_versions)
    record = await build_record(blobs.read_blob, entry, summary)
    record = replace(record, label_key_ids=backup.label_key_ids, gateway_serials=backup.gateway_serials)
    record_ref = await blobs.write_to_majority(BlobKind.RECORD, round_id, encode_stored(record))
    untrained_models = (
        replace(model, untrained_version=round_id)
        for model in view.control.added_models
        if entry.models[model.model_id].trained_at_s == -math.inf
    )
    control = renumber_catalog(view.control.replace_models(*untrained_models), round_id)
    return {
        ROUND_KEY: replace(entry, record=record_ref),
        CONTROL_KEY: replace(control, restored_round_id=round_id, restore_record=record_ref),
        COMMANDS_KEY: replace(view.commands, count=max(view.commands.count, round_id)),
    }
