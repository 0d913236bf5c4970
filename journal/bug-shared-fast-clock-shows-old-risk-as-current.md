# A network server with the gateway's fast clock makes an old risk current

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Eight hours after the last uplink, `age_s` was a few seconds.
- **Cause:** Uplinks were stored with the server's time, and became visible when the cluster's time reached it.
- **Fix:** An uplink whose time is after the cluster's, and not after the fast system clock's, is moved back by the known offset. Three cases cannot be told from a server with another clock, and keep their time: an uplink that waited in the broker for longer than the offset, one that arrives before the first contact after a boot, and a slow clock, which only makes a risk look older. See [the limits](limits-of-farms.md).
- **What failed first:** Rejected: remembering that the server shares the clock. One stray uplink would then shift all later ones of a correct server.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_uplink_of_a_server_with_the_gateways_fast_clock_gets_the_clusters_time`
