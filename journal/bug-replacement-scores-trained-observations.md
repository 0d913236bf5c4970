# A replacement gateway reports its training loss as a held-out loss

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `rounds` showed scores for two observations on which every version had trained.
- **Cause:** Every label without a row in the local table `scores` counted as new.
- **Fix:** A gateway that imports the farm's label key is not its first. It stores the time at which it first holds a version, unless that is version 0, and scores no earlier observation. Two running gateways of one farm have [their own entry](bug-second-gateway-scores-trained-observations.md).
- **What failed first:** Rejected: that rule for every gateway. The history of a farm that joins the fleet is truly held out.
- **Cost:** A new table in `farm.sqlite`. A farm's further gateways do not score its history.
- **Test:** `tests/gateway/jobs/test_own_rows.py::test_replacement_gateway_scores_only_the_observations_after_its_start`
