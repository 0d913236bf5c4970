"""The first round of a cluster that was restored from a backup."""

import math
import time

from msgspec.structs import replace

from joulefed.coordinator.log.history import build_record, read_model
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, BackupView, View, encode_stored
from joulefed.protocol.operator import RoundKind, RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore

# The `BackupView`, in a data directory that `cluster restore` has filled.
BACKUP_VIEW_FILE_NAME = "backup.msgpack"
# Marks a replica that joined the others. It may have another backup or none, so it creates no first round.
JOINED_FILE_NAME = "joined"
MIN_SKIPPED_COUNT = 1000
SKIPPED_COUNT_PER_S = 2.0
SKIPPED_COUNT_PER_PERIOD = 10.0


def count_skipped_numbers(view: View, unix_s: float, time_scale: float) -> int:
    """Return an upper bound on the round ids, and so the versions, that were used after `view`.

    The bound grows faster than a cluster uses ids, so it also covers earlier restores of the same backup.
    """
    rate = max(SKIPPED_COUNT_PER_S, SKIPPED_COUNT_PER_PERIOD * time_scale / view.control.settings.period_s)
    return MIN_SKIPPED_COUNT + math.ceil(rate * max(unix_s - view.round.written_unix_s, 0.0))


async def store_restored_round(
    view: BackupView, blobs: ReplicatedBlobStore, time_scale: float
) -> dict[str, bytes]:
    """Return the metadata of a paused cluster that republishes the newest version of the backup `view`.

    The partitions start empty: the backup's budgets omit every job since then.
    """
    unix_s = time.time()
    skipped_count = count_skipped_numbers(view, unix_s, time_scale)
    round_id, version = view.round.round_id + skipped_count, view.round.version + skipped_count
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
    record = replace(record, label_key_ids=view.label_key_ids)
    entry = replace(
        view.round,
        round_id=round_id,
        quorum=summary.quorum,
        phase=RoundPhase.PUBLISHED,
        opened_unix_s=unix_s,
        version=version,
        model=model_ref,
        record=await blobs.write_to_majority(BlobKind.RECORD, round_id, encode_stored(record)),
        written_at_s=view.round.written_at_s + max(unix_s - view.round.written_unix_s, 0.0) * time_scale,
        written_unix_s=unix_s,
    )
    control = replace(
        view.control,
        is_paused=True,
        restored_round_id=round_id,
        restored_at_s=entry.written_at_s,
        restore_record=entry.record,
        awaits_revocations=True,
        renewals=(),  # The workstation resends them with the revocations.
    )
    return {ROUND_KEY: encode_stored(entry), CONTROL_KEY: encode_stored(control)}
