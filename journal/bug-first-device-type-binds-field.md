# With `mqtt.fields`, the first device type that sends a field keeps it, even if it is the wrong one

Status: open

- **Found by:** a review of the code and the documents.
- **Symptom:** Reproduced: an enrolled freezer's `temperature` is stored, and the hygrometer's is then left out, with `uplink_ignored`.
- **Cause:** The mapping names no type, and nothing in two such uplinks says which one measures the air.
- **Fix:** None yet. What is left is to require `mqtt.device_types`, which stops every farm that uses `fields` with one type, or to keep refused uplinks on disk until the mapping is corrected.
- **What failed first:** Refusing both types after a conflict was considered and not built. The first uplinks are stored by then, and adding one hygrometer of another model would drop a whole farm's uplinks.
- **Cost:** None known.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_untyped_mapping_does_not_depend_on_the_first_device_type`
