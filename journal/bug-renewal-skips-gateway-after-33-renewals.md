# A gateway that missed 33 renewals never gets one

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** It stayed locked out, although `certificate renew` succeeded.
- **Cause:** A renewal listed only the last 32 serial numbers of its key.
- **Fix:** The certificate is listed once for each 32 serial numbers, so the format is unchanged.
- **Cost:** The cluster's renewals grow by one entry per gateway for every 32 renewals.
- **Test:** `tests/deployment/test_renewal.py::test_gateway_that_missed_many_renewals_gets_the_newest`
