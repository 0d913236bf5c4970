# The test of a full outbox failed now and then with `SystemError`

Status: fixed

- **Found by:** a run of the whole suite, once.
- **Symptom:** `Connection.backup` "returned NULL without setting an exception", which ended the gateway.
- **Cause:** The test ran its `PRAGMA` on the gateway's connection without the lock, while a thread copied the outbox to it. That statement can reset the connection's error code before Python reads it.
  In a loop of failing copies, 5 of 379,000 raised that error beside such statements, and none of 811,000 without them. The gateway itself always holds the lock.
- **Fix:** The test takes the lock. Its faults and assertions are the same.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/gateway/test_recovery.py::test_updates_are_delivered_while_the_disk_cannot_be_written`
