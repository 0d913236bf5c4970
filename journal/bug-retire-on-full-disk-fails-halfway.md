# `sensor retire` on a full disk leaves a state that it cannot complete

Status: not reproduced

- **Found by:** a lead from reading the code.
- **Symptom:** with under 20 free pages, the command does stop halfway: the files are `.retired`, and the gateway still has the keys. It exits with 1 and names the full disk. With space freed, the same command always completed the retirement.
  So did `sensor replace`, `sensor import`, `certificate renew` and `replica add`. `cluster init` refuses its partial directory, which must be deleted.
- **Cause:** the order is intended. With the database first, a failed rename would leave a retired secret that the next import enrolls again.
- **Fix:** none. The same sweep found [incomplete bundles](bug-full-disk-leaves-incomplete-bundle.md) and [an unreported failure](bug-full-disk-hides-unrecorded-quarantine.md).
