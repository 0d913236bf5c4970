# A gateway that is newer than its replicas does not say to upgrade them

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** "malformed: Object contains unknown field `health`" on replicas of 0.2.0.
- **Cause:** requests gained fields while `PROTOCOL_VERSION` stayed 2, so `Connect` passed, and only its refusal carries the advice.
- **Fix:** `PROTOCOL_VERSION` is 3 since the fixes of job delivery, so 0.2.0 and 0.3.0 refuse `Connect`. `doctor` on the gateway still does not compare the releases.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/compatibility/test_release_fixtures.py::test_replicas_of_the_release_refuse_the_connect_of_a_current_gateway`
