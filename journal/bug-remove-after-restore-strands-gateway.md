# After a restore, `replica remove` strands an offline gateway instead of refusing

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** a gateway was offline across a restore. The pilot grew, its first replica was removed without a word, and the gateway reached no replica.
- **Cause:** the check used only the cluster's list of gateways, which a restore empties.
- **Fix:** it also uses the authority's unrevoked gateways.
- **What failed first:** nothing.
- **Cost:** a gateway that was enrolled with only that replica, and never installed, holds up the removal too.
- **Test:** `tests/deployment/test_members.py::test_removal_strands_no_enrolled_gateway_that_the_cluster_does_not_know`
