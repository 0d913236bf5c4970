# A damaged outbox makes the gateway report `saved` for an update that does not exist

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** One flipped bit turned round 2 into round 6, whose job was then refused as a duplicate.
- **Cause:** The rows of `jobs` had no checksum, and a higher round was never replaced.
- **Fix:** Each row has a CRC-32. A row that fails it is not loaded, and any new state replaces it. See [the design](gateway-file-damage.md).
- **Cost:** `outbox.sqlite` has format 3. The migration trusts the rows that it finds.
- **Test:** `tests/gateway/store/test_bit_flips.py::test_outbox_survives_a_flipped_bit_in`
