"""The first round of a cluster that was restored from a backup."""

import math
import time

from msgspec.structs import replace

from joulefed.coordinator.log.history import build_record, find_record, read_model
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


def choose_restored_number(view: View, created_unix_s: float, unix_s: float, time_scale: float) -> int:
    """Return a number above every round id and version that the cluster of the backup `view` has used.

    Other backups may have been restored since, and this one knows nothing of that. So the number follows from
    the cluster's age, on which all backups agree, at a higher rate than a running cluster uses numbers.
    """
    rate = max(SKIPPED_COUNT_PER_S, SKIPPED_COUNT_PER_PERIOD * time_scale / view.control.settings.period_s)
    by_cluster_age = MIN_SKIPPED_COUNT + rate * max(unix_s - created_unix_s, 0.0)
    # This is higher only if the period was once much shorter, or after restores by an earlier release.
    by_backup_age = view.round.round_id + 1 + rate * max(unix_s - view.round.written_unix_s, 0.0)
    return math.ceil(max(by_cluster_age, by_backup_age))


async def store_restored_round(
    view: BackupView, blobs: ReplicatedBlobStore, time_scale: float
) -> dict[str, bytes]:
    """Return the metadata of a paused cluster that republishes the newest version of the backup `view`.

    The partitions start empty: the backup's budgets omit every job since then.
    """
    unix_s = time.time()
    initial = await find_record(blobs.read_blob, view.round.record, lambda summary: summary.round_id > 0)
    assert initial is not None
    round_id = version = choose_restored_number(view, initial.summary.opened_unix_s, unix_s, time_scale)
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
        former_partition_counts=(),
        restored_round_id=round_id,
        restored_at_s=entry.written_at_s,
        restore_record=entry.record,
        awaits_revocations=True,
        renewals=(),  # The workstation resends them with the revocations.
    )
    return {ROUND_KEY: encode_stored(entry), CONTROL_KEY: encode_stored(control)}
