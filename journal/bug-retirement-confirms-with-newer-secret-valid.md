# `sensor retire` succeeded on a gateway with an id's former key, and left the present secret valid

Status: fixed

- **Found by:** the independent test of the fix for [a repeated retirement](bug-repeated-retirement-retires-new-secret.md), which caused it.
- **Symptom:** Gateway b had missed a retirement, and the id was reused on gateway a. That device was stolen. Retiring and importing on b, and then on a, all succeeded, and b had the stolen secret.
- **Cause:** On b, the command may mean the former device or the present one. It assumed the former.
- **Fix:** It removes b's key, which ends in either case, and then fails with the step for each meaning. A repeat on b fails too, since the id is no longer enrolled there.
- **What failed first:** A note beside a successful exit. Then `sensor replace` failed only after it had enrolled the replacement on the former device's plot. Undoing the earlier fix would leave a gateway with a dead key, silently.
- **Cost:** Retiring and importing on one gateway after the other gets that error on the second. The import then works.
- **Test:** `tests/deployment/sensors/test_enrollment.py::test_retirement_fails_if_a_newer_secret_stays_valid`
