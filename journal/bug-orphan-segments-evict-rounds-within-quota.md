# The segments of failed commits make a partition delete rounds that fit its quota

Status: fixed

- **Found by:** an independent reading of the code; reproduced in a unit test.
- **Symptom:** with orphans in a round that the partition never opened, reaching the quota deleted more of the later rounds than it required.
- **Cause:** the total counted every round's files, but only opened rounds were subtracted as the limit passed them. Counting orphans is itself right: the quota limits the disk, and they are deleted with their round.
- **Fix:** every round with files is subtracted.
- **Test:** `tests/coordinator/state/test_rounds.py::test_orphans_of_a_round_that_never_opened_count_only_until_their_deletion`
