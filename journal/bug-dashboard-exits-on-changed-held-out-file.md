# The dashboard exits when its held-out file is moved or damaged

Status: fixed

- **Found by:** the independent test in a browser.
- **Symptom:** it exited at the next version. A valid edit mixed two data sets in one curve.
- **Cause:** the observations were read again for each version, and any error ended the process.
- **Fix:** both files are read and checked once, at the start. A version that the trainer fails to score is logged and skipped.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/dashboard/test_dashboard.py::test_command_plots_the_loss_on_held_out_files_and_exits_on_sigterm`
