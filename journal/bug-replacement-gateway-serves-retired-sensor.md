# A replacement gateway served a retired sensor again

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** After the guide's steps, a retired sensor checked in with its old secret, and its update was published.
- **Cause:** The workstation's copy of the bundle kept the record. An import changed only the sensors that its file lists, so omitted ones also stayed at the old key generation.
- **Fix:** An import removes each key that the sensor directory has as retired, and raises the generation of every other.
- **What failed first:** Nothing.
- **Cost:** A higher generation needs the file of every enrolled sensor.
- **Test:** `tests/deployment/sensors/test_repeated_imports.py::test_import_on_another_copy_drops_retired_keys_and_raises_every_generation`
