# `sensor replace` on a gateway that had missed a retirement moved the replacement to the former device's plot

Status: fixed

- **Found by:** the independent test of the fix for [a newer secret](bug-retirement-confirms-with-newer-secret-valid.md).
- **Symptom:** An id was reused on another plot, on gateway a only. Replacing it on a and then on b succeeded, and gave b and the new sensor's file the former plot.
- **Cause:** The replacement takes the plot of the gateway's own record.
- **Fix:** The command refuses if the old sensor's file has both another secret and another plot than that record, and names the two commands to run.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_enrollment.py::test_replacement_does_not_take_the_plot_of_a_former_device`
