# After a power cut, one etcd database on which etcd loops keeps all replicas waiting

Status: open

- **Found by:** the independent test of the start gate's changes.
- **Symptom:** one bit was flipped in a page's overflow count on one of three replicas. After a restart of all, the two intact ones waited. Nothing was lost.
- **Cause:** etcd allocates memory without bound on that file. A timeout or a lack of memory proves no corruption, so the position stays unknown, and rule 2 starts no group.
- **Fix:** none yet; `cluster vouch` on the other two is the documented way out. Left to try: read the position from the write-ahead log without the database, and report it with `can_start=False`.
- **What failed first:** no fix was tried.
- **Cost:** none.
- **Test:** `tests/supervisor/etcd/test_boot_loop.py::test_database_on_which_etcd_loops_counts_as_lost`
