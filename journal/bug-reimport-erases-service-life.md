# Importing sensors without the battery columns erased them

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** A cell without surplus then got a job in every round, and a sensor that reports percent was refused.
- **Cause:** Absent columns were parsed as an empty battery, which replaced the stored one. A file without `variety` likewise removed the variety's block from the slice.
- **Fix:** A row holds only the changes that its file states. The merged battery is checked against the sensor's gauge before anything is written. A built-in slice is chosen again only if the file states `variety` or `slice_bytes`.
- **What failed first:** Keeping the stored value for an empty cell too was rejected: nothing could then turn a cell into a rechargeable battery. It clears the value, with a note.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_repeated_imports.py::test_omitted_columns_keep_the_battery_and_the_slice`, `tests/deployment/sensors/test_repeated_imports.py::test_import_cannot_clear_what_the_cell_or_its_gauge_needs`
