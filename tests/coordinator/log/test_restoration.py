from types import SimpleNamespace

from msgspec.structs import asdict, replace

from joulefed.coordinator.log import restoration
from joulefed.coordinator.log.records import ROUND_KEY, BackupView, RoundEntry, decode_stored
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobRef
from tests.support.memory_log import MemoryLog


async def test_versions_rise_whichever_backups_are_restored_in_turn(monkeypatch):
    log, versions = MemoryLog(), []

    async def write_blob(kind, round_id, data):
        log.blobs[ref := BlobRef(0, kind, round_id, compute_digest(data))] = data
        return ref

    async def restore_backup(backup, unix_s):
        """Return a backup of the restored cluster."""
        monkeypatch.setattr(restoration, "time", SimpleNamespace(time=lambda: unix_s))
        blobs = SimpleNamespace(read_blob=log.read_blob, write_to_majority=write_blob)
        entry = decode_stored(
            (await restoration.store_restored_round(backup, blobs, 1.0))[ROUND_KEY], RoundEntry
        )
        versions.append(entry.version)
        return replace(backup, round=entry)

    older = BackupView(**asdict(log.view))
    await restore_backup(await restore_backup(older, 9000.0), 9030.0)
    await restore_backup(older, 9060.0)
    await restore_backup(replace(older, round=replace(older.round, written_unix_s=8000.0)), 9090.0)
    assert versions == sorted(set(versions))
