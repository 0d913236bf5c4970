# A corrupt index of the outbox stops the gateway at every start

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** Each start exited with `database disk image is malformed`.
- **Cause:** `quick_check` does not compare indexes with tables, and a failed write left the repair to the next start.
- **Fix:** The start runs `integrity_check`, and a write that meets damage replaces the file itself. See [the design](gateway-file-damage.md).
- **Cost:** None known.
- **Test:** `tests/gateway/store/test_bit_flips.py::test_outbox_survives_a_flipped_bit_in`, `tests/gateway/store/test_bit_flips.py::test_outbox_survives_any_flipped_bit`
