# A running replica whose `revoked.crl` was damaged never became ready again

Status: fixed

- **Found by:** the independent record of clients' requests, on five replicas with corrupt disks.
- **Symptom:** After zeroed bytes in that file and a pause, the replica reported `its etcd member fails` for the remaining four minutes. The others went on publishing. A directed run repeated it, and its control passed.
- **Cause:** etcd reads the file at each handshake, and refuses the connection if it cannot parse it. The supervisor wrote it only at etcd's start, or when the serial numbers changed.
  Its next write could also lose the serial numbers, which it read from that file.
- **Fix:** The supervisor compares both lists with what it wrote every 2 s, and writes them again. It also keeps the serial numbers in memory.
- **What failed first:** The first directed run restarted the workers, and showed nothing: the supervisor's own connection stayed open.
- **Cost:** Two small reads every 2 s.
- **Test:** `tests/supervisor/etcd/test_revocation_lists.py::test_running_member_repairs_a_damaged_revocation_list`, `tests/supervisor/etcd/test_revocation_lists.py::test_isolation_keeps_the_serials_of_a_damaged_revocation_list`
