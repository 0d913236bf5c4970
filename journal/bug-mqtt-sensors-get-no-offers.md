# MQTT sensors get no offers, and their jobs start at the target

Status: fixed

- **Found by:** `running_costs.py --daemons 3 --mqtt`, which gave 1.9 GB a month against 0.35 for CoAP farms.
- **Symptom:** a log of each report and batch showed no offer in any round, and no job at all for the first 40 s. The sensors then polled together around the target of 47 s. The gateway's hold had ended by then,
  so it sent a batch of about four updates every 4 to 6 s, and 35 to 45 reports, until the round published at about 75 s.
- **Cause:** sensors rank by airtime times their priority scale, whose random part breaks ties. An MQTT sensor uploads nothing, so all had the rank 0. An offer needs an airtime below that of the first sensor
  that is too late, and 0 is not below 0. A sensor polls shortly before its turn, and all had the same turn. Sliced models had the same delay, and overdue sensors had no priority.
  The simulator shows it with `sensor.raw_bytes = 0`: rounds of 82 to 87 s after a first one of 38 s.
- **Fix:** an offload's airtime is at least 1 ms in the planner, so this also covers gateways of 0.4.0. The simulated rounds take 37 to 41 s, with 13 requests per gateway instead of 42.
- **What failed first:** allowing offers at an airtime of 0, which leaves the ties in the ranking and the polls; and suspecting the gateway's rule for batches.
- **Cost:** none. On real processes, a farm sent 438 and 567 kB in the second and third round before, and 69 to 70 kB in those rounds of three runs after: 0.33 to 0.34 GB a month.
  The first round still sent 420 to 550 kB, against 648, on two cores that three gateways shared with other work. The likely cause is twelve trainer processes importing PyTorch there, but that is not isolated.
- **Test:** `tests/simulation/test_dense_rounds.py::test_sensors_without_an_upload_get_offers_and_share_one_batch`
