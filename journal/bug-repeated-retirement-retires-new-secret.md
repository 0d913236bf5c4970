# Repeating `sensor retire` on a second gateway retires the secret of the id's next device

Status: fixed

- **Found by:** the independent test of the fix for [a reused id](bug-reused-id-withholds-labels.md). Release 0.3.0 has it too.
- **Symptom:** A sensor was retired and imported on one gateway, and then on the other. All commands succeeded, but its file had a third secret and only the second gateway. The first gateway kept the key of the second secret.
- **Cause:** Retiring renamed the sensor's file, whichever secret it had.
- **Fix:** The file stays if the gateway's key is that of the `.retired` file, and the file has another secret.
- **What failed first:** Nothing.
- **Cost:** Only a gateway that has the new device's key can retire its file. A gateway that has missed two retirements of one id still retires the newest file.
  The same commands could mean a stolen new device, so the second retirement [fails with that question](bug-retirement-confirms-with-newer-secret-valid.md).
- **Test:** `tests/deployment/sensors/test_enrollment.py::test_repeated_retirement_keeps_the_new_secret_of_a_reused_id`, `tests/deployment/sensors/test_enrollment.py::test_retirement_removes_a_restored_file_of_the_retired_secret`
