# A replica is ready before its copied data directory is on disk, and a power cut then damages its older blobs

Status: fixed

- **Found by:** the independent record of clients' requests under load, on three replicas with disk images.
- **Symptom:** Two replicas got copies of old disks and later lost power, and then the third disk was emptied. No replica had the record of round 5. That cause is inferred from the timeline.
  In a directed run, a replica was ready 15 s after its start on a copy, and a power cut then damaged 18 of its 19 blobs.
- **Cause:** Catching up syncs only the blobs that the newest log needs. A listed blob of an older round counts as stored, although whoever copied it may not have synced it.
- **Fix:** The supervisor calls `syncfs` on the data directory before it starts anything. The same run then damaged 0 of 18.
- **What failed first:** Nothing. One fsync per file was rejected: a week of logs has too many.
- **Cost:** A start waits for other programs' unsynced writes on the same file system.
- **Test:** `tests/supervisor/test_copied_directory.py::test_replica_starts_only_after_its_file_system_is_synced`
