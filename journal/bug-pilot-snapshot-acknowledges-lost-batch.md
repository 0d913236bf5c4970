# A machine that returns to a snapshot of its time as a pilot acknowledges a batch that is then lost

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** a pilot grew to three while a gateway was offline. Its machine returned first from a snapshot, accepted that gateway's batch and published it. The rebuild from its peers then lost both.
- **Cause:** a pilot permits its own start, and neither it nor that gateway had heard of the growth. Both see the same as after a power cut of a pilot that never grew.
- **Fix:** three waits.
  1. `replica add` registers the replica, and writes its bundle only when every gateway that [may have connected](bug-growth-skips-gateway-after-restore.md) has stated that it has stored that list. Each then refuses a snapshot from before the registration.
     The bundles in the cluster directory get the list too, also those that are enrolled later.
  2. Any other gateway may have an older bundle. So a restarted pilot admits it only after a request of [an operator](bug-revoked-gateway-confirms-snapshot.md) whose list is not newer than its own.
  3. A snapshot from after the registration has a list that all accept. So a pilot with registered members serves after a restart only once they have all answered, which tells it of the growth.

  The first and third apply to every change after which the earlier members are fewer than half, such as from two to five. [What no pilot can tell](bug-pilot-snapshot-serves-old-client.md) has its own entry.
- **What failed first:**

  | option | result |
  | --- | --- |
  | A file that contains its own inode's number | It tells only a copy of the files, not a snapshot of the disk. It stays, for pilots that never grow. |
  | Retire the pilot's certificate and address (on paper) | The snapshot has both, and the offline gateway trusts them. |
  | No pilot restarts without its operator (on paper) | Every power cut would stop the rounds until then. |
  | Wait for every enrolled gateway to declare the list, without the second wait (cddf042) | Safe, but no pilot could grow with a gateway that was not installed yet, or that ran release 0.3.0. |
  | Hold back only a new gateway's reports | The snapshot answered its `Connect` and `Declare`, which were then lost. |
  | Check the gateways only for the second replica | `growth_model.py` lost a write: the third joins instead, and the second answers the snapshot without knowing of it. |
  | No check at a removal | The model lost a write with the snapshots of the pilot and of a removed replica. |
  | Count a leaving replica among those that a gateway knows, or that have a bundle | The model lost a write with each, but only with six names. |
  | A client reconnects only for a request | An idle one missed the lists after the pilot's move to etcd, and held up the fifth replica. |
- **Cost:** a gateway that has trained and is offline, or runs release 0.2.0, holds up the growth until it connects or is revoked. So does one that has missed two replacements, for the second removal. One of 0.3.0 reconnects during the growth.
  A restarted pilot needs one command of its operator, such as `status`, before it admits a new gateway. One that restarts before its registered replicas have started needs them, or `cluster vouch`.
  The protocols have three more fields and one more endpoint. `OperatorClient.add_replica` writes no bundle, and checks no gateway.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_grows_only_once_no_gateway_would_trust_its_snapshot`, `tests/deployment/test_outdated_pilot.py::test_restarted_pilot_admits_a_new_gateway_only_after_a_witness`
