# Some tests fail without a fault of the product, or pass only with one constant

Status: open

- **Found by:** a reading of the journal and of 6387b43.
- **Symptom:** `saved.wrong_batch` could reject a correct batch. `test_missing_fence_is_reported` timed out once. The differential gateway test fails in 2 of 10 cases with `REPLY_STEP_COUNT` at 2.
- **Cause:**
  - In float32, a block's largest value can be rounded down by one level.
  - The fence test pauses owners until a client records a late acknowledgement, which many pauses do not yield. Of 40 runs, 39 took 19 to 106 s, and one was ended at 110 s; its limit is 240 s.
  - Unknown for the differential test. With scarce energy, the simulated gateway sends some reports 4.5 s later than the round core would.
- **Fix:** `saved.wrong_batch` compares each block's stored scale with the exact largest value (`tests/faults/test_batch_rounding.py`). The other two are open.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/simulation/test_gateway_core.py::test_core_and_simulated_gateways_agree_for_other_reply_step_counts`
