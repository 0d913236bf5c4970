# After a power cut, one etcd database on which etcd loops keeps all replicas waiting

Status: fixed

- **Found by:** the independent test of the start gate's changes.
- **Symptom:** one bit was flipped in a page's overflow count on one of three replicas. After a restart of all, the two intact ones waited. Nothing was lost.
- **Cause:** etcd allocates memory without bound on that file. A timeout or a lack of memory proves no corruption, so the position stayed unknown, and rule 2 started no group.
- **Fix:** the inspection first walks the database's page tree. A page with a wrong header, past the end or in two places proves corruption, whatever etcd would do with it.
- **What failed first:** on paper, reading the position from the write-ahead log alone. The damaged replica had been the leader and had the longest log, so the others would still have waited.
- **Cost:** each inspection reads the database file once. `supervisor/etcd/pages.py` knows bbolt's format, because its own check needs a program that etcd's server package lacks.
- **Test:** `tests/supervisor/etcd/test_boot_loop.py::test_database_on_which_etcd_loops_counts_as_lost`
