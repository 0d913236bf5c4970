# Containers, limits and etcd's alarms

Each fault was reproduced on real processes of 0.4.0, except the quota and the probe, which were found by reading.

| fault | chosen | rejected, and why |
| --- | --- | --- |
| As PID 1, a gateway kept a zombie for each worker of a killed trainer. | A command that adopts orphans forks. The parent only forwards signals and waits for children (`cli/init_process.py`). 9 failed jobs then left 0 zombies. | Waiting for the trainer's process group misses a worker with its own session, and other commands. `waitpid(-1)` in the daemon would take the exit codes of its own children. |
| `"::"` served IPv4 over UDP, but not over TCP. | One function opens every TCP listener, with `IPV6_V6ONLY` off for that host. | |
| A container with 2 cores of quota on a large host started a worker process per host core. | The lowest quota of the cgroup and its ancestors, v1 or v2, rounded up. Tested on copies of those files, not in a real cgroup. | |
| A liveness probe needed a client certificate. | The supervisor's port answers `GET /livez` if a connection does not start with a TLS handshake. The reply has no content. | A further port would be off by default or collide. Optional client certificates would expose every handler to unauthenticated peers. A readiness probe would hide a replica from the peers that it waits for. |
| At the limit on open files, connections were reset without a log line. | The last eighth of the descriptors, at most 256, is reserved, and a refusal is logged once a minute. With a limit of 256, a round was published while connections were being refused. | Only logging would leave no descriptor for a commit's files. Counting `/proc/self/fd` costs time per connection, whereas a new descriptor's number is free. |
| One NOSPACE alarm stopped all rounds, also after a restart, while `status` showed 3 of 3 replicas as ready. | Every 4 s, each supervisor reads its member's status. With an alarm, it defragments if need be and clears all alarms. If its keys fill half of the quota, it is not ready, and says why. | Clearing only one's own alarm fails if that member is down or was rebuilt. Listing the alarms is a write to etcd's log. Doing it only while serving fails after a restart, because a catch-up needs a write. |
| etcd 3.4.16, built with Go 1.13, sent its peer traffic to `http_proxy`. | etcd inherits no variable that ends in `_PROXY`. | |
| paho-mqtt 2.1 calls `select()`, and never subscribed with 1,100 sensors on TCP. | 2.2.1 is required. | |

The listeners' test also showed that aiocoap's shutdown fails on a connection that is accepted but has no transport yet. A connection now joins the pool only once it has one.
