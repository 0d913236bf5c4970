# A sensor with a new observation waited four rounds for a job

Status: not reproduced

- **Found by:** the independent check of the promises on real processes, at commit 2be5b16, on busy cores. It had passed before, and was not run again.
- **Symptom:** In one of three imports, the job came in the fourth round after it instead of within three. In the same run every sensor got a job within 100 rounds, but none with the reason of fairness.
- **Cause:** Not established. That priority needs a job that can finish by the time at which the last round closed, and the check's rounds close within about that time.
