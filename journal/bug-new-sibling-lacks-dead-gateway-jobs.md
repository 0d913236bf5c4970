# If a farm's only gateway dies in the round in which a second joins, its offered sensors sit out that round

Status: no fix possible

- **Found by:** the independent test of [the end of offers in farms with several gateways](bug-retry-behind-silent-holder-gets-other-job.md), in the state machines.
- **Symptom:** The sensor asks the new gateway and gets no job. It gets one in the next round, or once the dead gateway is revoked.
- **Cause:** The offer dates from when the farm had one gateway, which may have handed it over. Compare two histories, in which the sensor asks that holder, hears nothing, and then asks the new gateway:

  | history | the right answer |
  | --- | --- |
  | The holder died before the request. | a job at the new gateway |
  | The holder handed over the offer, the radio lost that reply, and the holder's backhaul stalls until the round ends. | no other job, since a retry must get the same one |

  The sensor, the new gateway and the coordinator receive the same messages at the same times in both, so they give the same answer. The holder cannot be asked.
  An expiry of offers does not help, since the hand-over precedes it. Nor does a sensor's word that it has not asked the holder: if the new gateway's reply is lost, its retry at the holder gets the offer.
- **Fix:** None that keeps both promises: that a retry gets the same job, and that a farm's only gateway hands over offers in a backhaul outage. Any such farm can get a second gateway after the offers were sent, so only the end of all offers would avoid both histories.
- **What failed first:** Two prototypes, in the state machines.
  Refusing the new gateway's check-ins until the offers had ended gave the offered sensor no job either, and took away the job of a sensor without an offer.
  Ending the binding gave the job in the first history, and a second job in the other, as an earlier timeout of 60 s had.
- **Cost:** None.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_new_sibling_cannot_tell_a_dead_holder_from_a_lost_hand_over` shows that the requests and the log are equal in both histories.
  Expected to fail: `tests/coordinator/state/test_job_delivery.py::test_sensor_gets_a_job_at_a_new_sibling_if_the_holder_of_its_offer_has_died`
