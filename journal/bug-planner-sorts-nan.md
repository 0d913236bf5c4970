# A check-in that races a round's close corrupts the mean report age, and the planner can sort a NaN

Status: fixed

- **Found by:** a run of random reports against a pilot, and again by the independent check of the clients' record, in the logs of five replicas under faults.
- **Symptom:** NumPy warned of an invalid cast in `sort_within_groups`. With no fault, `fleet export` wrote `report_age_s = [0, 2000]` for reports that were at most 13 s old.
  While drains recur, the same value sets the prices and finish times of the sensors that have yet to wake. No budget or capacity depends on it.
- **Cause:** A failed commit undoes its reports in the ledger, but the selector keeps their arrivals. If the round ended before the retry, `learn_links` averaged the ages of those sensors too.
  That age was infinite, and clipped to a million seconds; for a sensor without any report it was NaN.
- **Fix:** The mean covers only the check-ins that the ledger has. A value that an earlier release stored is replaced at the next round's end.
- **What failed first:** Random reports, and a replay of the recorded requests, never showed it while every commit succeeded. With discarded proposals, the first seed did.
  The seed of the first run against a pilot is not known, so its cause is only assumed to be the same.
- **Cost:** none.
- **Test:** `tests/coordinator/state/test_failed_commits.py::test_mean_report_age_omits_uncommitted_check_ins`
