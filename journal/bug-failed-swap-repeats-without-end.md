# A worker repeats a failed swap without end if the store reports no change

Status: fixed

- **Found by:** an independent reading of the code; reproduced in a unit test.
- **Symptom:** the swap never returned, and held up every later one of its process.
- **Cause:** a swap whose compared keys looked unchanged was taken to have failed because of another in its transaction.
- **Fix:** if no compared key has changed, the transaction's swaps raise `UnavailableError`.
- **Test:** `tests/coordinator/worker/test_transactions.py::test_swap_that_fails_with_an_unchanged_view_is_not_repeated`
