# An upgraded gateway sent a batch that 0.1.0 had trained on true labels

Status: fixed

- **Found by:** reading the journal.
- **Symptom:** The recorded outbox of 0.1.0 was delivered at the first start.
- **Cause:** Every sealed batch was resent, whichever release had sealed it.
- **Fix:** Such a batch is not sent, and its jobs end as `expired`, which says that the outcome is unknown. The coordinator had not acknowledged it.
- **What failed first:** Nothing.
- **Cost:** The round in progress at that upgrade loses those updates.
- **Test:** `tests/gateway/jobs/test_job_labels.py::test_batch_that_release_0_1_0_sealed_on_true_labels_is_not_sent`
