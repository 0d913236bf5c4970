# With `mqtt.fields`, the first enrolled device type that sends a field is stored, even if it measures something else

Status: no fix possible

- **Found by:** a review of the code and the documents.
- **Symptom:** An enrolled freezer's `temperature` is stored. The hygrometer's was then acknowledged and lost, with `uplink_ignored`.
- **Cause:** The mapping names no type, and nothing in two such uplinks says which one measures the air.
- **Fix:** The loss is fixed: the second type's values wait on disk, unconverted, and become readings once `mqtt.device_types` maps that field. `doctor` fails until then.
  The choice cannot be fixed. Two farms whose profiles "A" and "B" have swapped meanings have the same settings and uplinks. Waiting does not help: the freezer's uplinks also equal those of a farm with one correct type,
  which must be stored. To refuse them is to remove `fields`, and a key `"*"` of `device_types` would then store the same values.
- **What failed first:** Refusing both types after a conflict was built as a prototype and dropped. The first uplinks are stored by then, so the first test still failed.
  After one uplink of a second hygrometer model, only 10 of a working sensor's 96 uplinks of that day were readings, against all 96 now.
- **Cost:** The waiting values count towards `readings_quota_bytes`.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_untyped_mapping_does_not_depend_on_the_first_device_type`, `tests/gateway/mqtt/test_attribution.py::test_values_of_a_second_device_type_count_once_it_has_its_own_mapping`
