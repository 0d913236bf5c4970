# The operator's commands at 75,000 gateways, and with a group down

## Revocations

`control` had every revoked serial number twice: in the list, and in the mark that tells the audit from where on it was revoked. A mark has one number per partition.
At 64 partitions, about 3,800 separate commands reached etcd's limit for a request. A restore also puts each enrolled farm there whose label key the backup lacks, which can be a whole group's.

Both now move to *pages*, blobs of partition 0 that `control` names (`coordinator/log/control_pages.py`). The promise rests on three rules:

1. A revocation is first stored in `control`, as before. The move is a later swap that keeps the union, so it adds no step to the argument, and a full disk cannot delay a revocation.
2. A worker process adopts no `control`, from a read, a swap or the watch, before it has read its pages. Until then it has an old view, which can commit nothing and confirm nothing.
3. Only gateways move. A supervisor reads no blob and serves no gateway. Only the authority knows a serial number's role, so it signs the request.

The workstation asks for a move once `control` has over 100 gateways. A page of under 2,000 entries is merged into the next, so `control` names at most 38 for 75,000 revocations.
A backup has the pages' content in its manifest. The high-water mark says which of its serial numbers are gateways', so a restore makes one page of those.

A move forgets the certificates that expired over 30 days ago by both the workstation's clock and a replica's. The first design forgot all of them. But a partition lists a revoked gateway until another takes its slot,
and only the revocation keeps it from raising the alerts for silence and expiry. So those that the cluster still lists stay, which bounds them by the fleet.

| option | why not |
| --- | --- |
| Pages as etcd keys | Every supervisor reads all keys every 2 s, which would be megabytes. |
| One blob with all of them | Each move would write up to 3 MB that is never deleted. |
| Every revocation straight to a blob | Two blob writes per command, and every worker would wait for a read each time. Operators' certificates need `control` anyway. |
| An expiry beside each serial number, and the leader drops them | The cluster cannot check it, so an operator's certificate could undo a revocation. |
