# After a restore, a replacement gateway's second label key is accepted

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Jobs got all 64 results again, and 9 to 12 labels differed.
- **Cause:** A farm without a key in the backup counted as a farm that never had one.
- **Fix:** The completion of a restore names the enrolled farms whose key the backup lacks. A gateway declares whether it has created its key itself and never had it accepted. Such a key of such a farm is refused, and the key file or `--new-label-key` ends that, as for any refused key. Not closed: a gateway of an earlier release, which declares no such thing; a restore into a new authority, which knows no farm; and a second replacement that imports the file of the refused key.
- **What failed first:** Rejected on paper: a creation time in the key file, which gateways of 0.3.0 could not read, and which misses a key created during the outage; and refusing every farm's first key after a restore, which would hit each later farm.
- **Cost:** A farm that was enrolled before a restore, and imports its first results after it, needs `--new-label-key`, so its earlier results reach no job. `Declare`, `Revocation` and `control` have one more field each.
- **Test:** `tests/deployment/test_backup.py::test_label_keys_outlive_restores_even_if_their_farms_do_not_connect_in_between`, `tests/gateway/jobs/test_job_labels.py::test_key_is_declared_as_new_if_the_gateway_has_created_it_until_it_is_accepted`
