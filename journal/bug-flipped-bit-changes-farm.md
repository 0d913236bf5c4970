# One flipped bit in `farm.sqlite` changes an observation or a key, or stops every start

Status: fixed

- **Found by:** the bit-flip test of the gateway's files.
- **Symptom:** Of 536 flips, 50 gave other data with no error, and 342 an error.
- **Cause:** Nothing checked the rows, and nothing could repair them.
- **Fix:** Two indexes repeat each table. Each open compares the three copies, and rebuilds the file from two that agree. See [the design](gateway-file-damage.md).
- **What failed first:** Row checksums were rejected: they only detect, and a gateway that goes on without a sensor's row acknowledges and drops its uplinks.
- **Cost:** Each row is stored three times, and the file has format 5. With two damaged copies of a table, the gateway exits and names the remedy.
- **Test:** `tests/gateway/store/test_bit_flips.py::test_farm_is_whole_after_any_flipped_bit`
