# `rounds --round` names a wrong cause in a fifth of frosts and slow backhauls

Status: fixed

- **Found by:** the simulated sweep in [round explanations](round-explanations.md).
- **Symptom:** a slow backhaul was a dark farm, and a frost was lost jobs, often on healthy farms.
- **Cause:** the log did not say how long a check-in had waited. A frost needed low charges in a tenth of a farm's reports. The ordinary losses of a longer round counted as a fault.
- **Fix:** the ledger records each first request's `report_delay_s`, and late reports count as `backhaul`. One low battery that has lost 40% of its capacity since the usual round shows a frost.
  Losses below a fifth of a gateway's jobs yield to another fault. With `silent` and `losses`, the sentence says what the log cannot tell them from.
  Simulated, on seeds 1000 to 1101, which we tuned on: slow backhauls went from 17 to 23 of 23, frosts from 15 to 18 of 18, and wrongly named farms from 27 to 0. Dark farms (22) and full gateways (23) stayed right.
  Two of 102 healthy rounds get a cause, as before. We held out only eight seeds: the old and the new rules both named all six causes, so the rate on new fleets is unknown.
- **What failed first:** counting every report that came 15 s after its gateway's hold blamed the backhaul in four more healthy rounds, so it must also follow the usual close.
  The time of a sensor's newest measurement gives the delay in the simulator, but a real sensor measures again at each poll.
- **Cost:** a ledger column of 4 bytes per sensor. Earlier checkpoints read as no delay.
- **Test:** `tests/archive/test_rounds.py::test_fault_and_its_farm_are_named`, `tests/archive/test_rounds.py::test_one_emptied_battery_shows_the_frost_behind_a_farms_lost_jobs`, `tests/archive/test_rounds.py::test_ambiguous_cause_is_stated_as_such`
