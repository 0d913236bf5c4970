# `sensor replace` overwrites the battery settings of an enrolled sensor

Status: fixed

- **Found by:** reading the code.
- **Symptom:** A neighbour on the same plot got the old sensor's capacity and a new service life.
- **Cause:** An enrolled `new_id` was always taken for an interrupted replacement.
- **Fix:** It is refused if its settings differ, and otherwise keeps its installation date.
- **Cost:** None.
- **Test:** `tests/deployment/test_rollout.py::test_replacement_does_not_overwrite_the_energy_settings_of_an_enrolled_sensor`
