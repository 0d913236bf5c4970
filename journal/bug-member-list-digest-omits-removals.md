# Damage to the removed names in `members.json` goes unnoticed

Status: fixed

- **Found by:** an independent reading of the code; reproduced in a unit test.
- **Symptom:** one changed character made another replica count as removed.
- **Cause:** the digest covered only the generation, the partition count and the members.
- **Fix:** a second digest covers every field. The first stays, because gateways of 0.3.0 read the file.
- **Test:** `tests/test_membership_cache.py::test_damage_to_a_removed_name_is_detected`
