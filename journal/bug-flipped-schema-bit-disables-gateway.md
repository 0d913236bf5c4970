# One flipped bit in a stored schema stops the gateway, or fails every write

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** `no such column`, at every start or every second. Flips of the format version and of the header's write version did the same.
- **Cause:** Only two of SQLite's error codes counted as damage.
- **Fix:** Each open compares the schema with the one that the migrations produce, and tries a write. See [the design](gateway-file-damage.md).
- **Cost:** Each open reads the whole file; the design has the times. `readings.sqlite` has format 2.
- **Test:** `tests/gateway/store/test_bit_flips.py::test_no_reading_is_lost_to_a_flipped_bit_in`, `tests/gateway/store/test_bit_flips.py::test_outbox_survives_a_flipped_bit_in`
