# An array element of another quantity is stored as a temperature

Status: fixed

- **Found by:** the independent test of the farm.
- **Symptom:** A wind direction of 45 became 45 °C.
- **Cause:** Only the first of an element's identifying keys was compared, and a later index or `[*]` in the path forgot the element.
- **Fix:** Each such key of every indexed element on the path is compared, and their own times count too.
- **Cost:** None known.
- **Test:** `tests/gateway/mqtt/test_uplinks.py::test_value_below_an_indexed_element_is_left_out_if_any_key_of_its_identity_changes`
