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
from joulefed.protocol.operator import RoundKind, RoundSummary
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
    assert record.previous is not None and record.summary.source_version is not None
    entry = replace(view.round, record=record.previous, version=record.summary.source_version)
    return await _store_numbered_round(replace(view, round=entry), record, blobs, round_id)


async def _store_numbered_round(
    view: View, backup: BackupView | RoundRecord, blobs: ReplicatedBlobStore, round_id: int
) -> dict[str, Stored]:
    unix_s, version = time.time(), round_id
    model = replace(await read_model(blobs.read_blob, view.round.model), round_id=round_id, version=version)
    model_ref = await blobs.write_to_majority(BlobKind.MODEL, round_id, encode_stored(model))
    summary = RoundSummary(
        round_id=round_id,
        kind=RoundKind.RESTORE,
        phase=RoundPhase.PUBLISHED,
        version=version,
        opened_unix_s=unix_s,
        source_version=view.round.version,
    )
    record = await build_record(blobs.read_blob, view.round, summary, model_ref)
    record = replace(record, label_key_ids=backup.label_key_ids, gateway_serials=backup.gateway_serials)
    entry = replace(
        view.round,
        round_id=round_id,
        quorum=summary.quorum,
        phase=RoundPhase.PUBLISHED,
        opened_unix_s=unix_s,
        version=version,
        model=model_ref,
        record=await blobs.write_to_majority(BlobKind.RECORD, round_id, encode_stored(record)),
    )
    return {
        ROUND_KEY: entry,
        CONTROL_KEY: replace(view.control, restored_round_id=round_id, restore_record=entry.record),
        COMMANDS_KEY: replace(view.commands, count=max(view.commands.count, round_id)),
    }
