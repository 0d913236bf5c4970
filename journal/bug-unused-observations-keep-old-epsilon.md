# True labels reached jobs although `label_epsilon` was 2

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** After one start with `inf` and no job, all 24 labels of a plot were true, and the cluster showed `randomized`.
- **Cause:** Loading the farm gave every observation the configured epsilon for good.
- **Fix:** The epsilon is stored when a job or a score first uses the observation, before the label leaves. A failed write is repeated every second. The migration clears the epsilon of observations that have no row in `scores`.
- **What failed first:** Assigning it only to plots with sensors leaves the bug for a gateway that ran no job. Writing it in the background would let a crash change a used label. The first version refused the job if the write failed, which would stop a farm with a full disk. The fault `change_label_epsilon` then failed with `farm.redrawn_label`: it took every loaded observation for used. It now marks those as used that no batch has shown, and the checker is unchanged.
- **Cost:** A request that uses a new label waits for one commit, and for a locked file up to 0.2 s. If the disk stays unwritable until a restart with another epsilon, or returns to an old copy with it, a label first used meanwhile has both, which reveal as much as the higher.
- **Test:** `tests/gateway/jobs/test_job_labels.py::test_changed_epsilon_applies_to_observations_that_no_job_has_used`, `tests/gateway/jobs/test_job_labels.py::test_use_of_a_label_is_stored_once_the_file_can_be_written`
