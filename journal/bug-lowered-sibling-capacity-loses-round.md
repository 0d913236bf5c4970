# A round is abandoned without an offload after a sibling gateway lowers its capacity

Status: not reproduced

- **Found by:** one observation, with no script.
- **Symptom:** such a round was once abandoned. In the state machines, with three offers for a sibling whose capacity fell to 0 or 1, the reply to the holder's next report cancelled them.
- **Cause:** unknown. By reading, one window remains: until that report, the holder hands those offers over, because it needs no backhaul for that. A sibling that keeps running still takes them.
  One that has restarted refuses them before the upload, and their sensors get no second job in that round.
- **Fix:** none. Closing that window would take a confirmation over the backhaul for each hand-over to a sibling.
- **Cost:** none.
- **Test:** `tests/coordinator/state/test_offers.py::test_holder_is_told_to_release_offloads_above_the_lowered_capacity_of_its_sibling`
