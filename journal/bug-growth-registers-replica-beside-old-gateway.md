# With a gateway of release 0.2.0, `replica add` registers the replica and then refuses its bundle

Status: fixed

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** the command failed after 60 s. It left a registered replica that could not start, and for which a restarted pilot waits.
- **Cause:** only a gateway's silence was checked before the registration, although one of 0.2.0 can never store the list.
- **Fix:** the command also refuses first, and names the gateway, if that has an earlier protocol and has declared no release.
- **Cost:** a gateway of 0.3.0 that last declared itself to replicas of 0.2.0 is refused too, until its next declaration or restart.
  A gateway that went offline in the last 12 hours, or one of 0.2.0 that has not declared itself since a restore, still fails the command only after the registration.
- **Test:** `tests/deployment/test_growth_bundles.py::test_growth_registers_nothing_until_the_gateway_is_revoked`
