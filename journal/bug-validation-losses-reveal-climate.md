# Validation losses spend no noise budget, and reveal more of a farm's climate than its batches

Status: fixed

- **Found by:** an independent check of the noise, with `benchmarks/loss_recovery.py` on synthetic farms. [The noise's entry](update-noise.md#what-else-leaves-the-farm) has all figures.
- **Symptom:** With 10 plots, a regression on the losses of 672 versions lowers the error of the held-out days' hourly readings by 23% for temperature and 22% for humidity. The goal is under 10%.
- **Cause:** Each version's loss gets new noise of one label's size, so many versions average it away. A farm's plots share their weather, so one day moves many labels. The trainer's metrics get the same noise.
- **Fix:** Changes against the best version, and a few absolute losses, [spend two budgets](score-noise.md) that all models, comparisons and metrics share. The same regression gains at most 6%, and 10% from crafted versions.
- **What failed first:** Ten times the noise still gains 16%, and a hundred times 13%. The latter is 0.56 per loss, as much as the loss itself. A secret offset on all of a farm's losses, which would cancel in comparisons, still gains 18% and 21%. None was built.
- **Cost:** A small fleet's losses and metrics are much less precise, and cannot rank similar versions. So each gateway also checks the best version.
- **Test:** `tests/gateway/jobs/test_validation.py::test_losses_of_many_versions_stay_within_the_signal_ratio`
