# A machine that returns to a snapshot of its time as a pilot acknowledges a batch that is then lost

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** a pilot grew to three while a gateway was offline. Its machine returned first from a snapshot, accepted that gateway's batch and published it. The rebuild from its peers then lost both.
- **Cause:** a pilot permits its own start, and neither it nor that gateway had heard of the growth. Both see the same as after a power cut of a pilot that never grew.
- **Fix:** no such gateway exists any more, in two steps.
  1. `replica add` registers the replica, and writes its bundle only when every unrevoked gateway has declared that it has stored that list. The gateways are those of the authority and of the cluster, so one that was never installed counts too.
     One that is enrolled later has the list in its bundle. Each then refuses a snapshot from before the registration.
  2. A snapshot from after it has a list that the gateways accept. So a pilot with a registered member serves after a restart only once every such member has answered, which tells it of the growth.

  Both steps apply to every growth after which the earlier members are fewer than half, such as from two to five. [A bundle that missed the list](bug-pilot-snapshot-serves-old-client.md) is another case.
- **What failed first:** a file that contains its own inode's number tells only a copy of the files from the original, not a snapshot of the disk; it stays, for pilots that never grow. On paper:

  | option | why not |
  | --- | --- |
  | Retire the pilot's certificate and address | The snapshot has both, and the offline gateway trusts them. |
  | Wait at each start | It helps only if a peer returns within the wait. |
  | No pilot restarts without its operator | Every power cut would stop the rounds until then. |
  | Wait only for the gateways that have connected, and let a restarted pilot admit a new one only after a known one has connected | A snapshot can know gateways that the cluster has forgotten, by expiry or a restore. A pilot that restarts before its first gateway would need an operator. |
- **Cost:** a gateway that is offline, not installed or older than 0.4.0 holds up the growth until it connects or is revoked. A pilot that restarts before its registered replicas have started needs them, or `cluster vouch`.
  `GatewayHealth` has one more field, and a gateway declares again after each change of the list. `OperatorClient.add_replica` writes no bundle, and checks no gateway.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_grows_only_once_no_gateway_would_trust_its_snapshot`
