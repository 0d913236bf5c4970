"""Faults of the leader's replica during a measured round, and the takeovers that follow."""

import asyncio
import json
import signal
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NamedTuple

from joulefed.deployment.local import LocalCluster
from load.command_line import report_progress
from load.links import drop_generator_packets

FAULT_KINDS = {
    "kill": "kill the leader",
    "freeze": "freeze the leader",
    "cut": "with --link-mbps, drop the packets between the gateways and the leader from",
}


class LeaderFault(NamedTuple):
    kind: str
    after_s: float  # From the opening.


@asynccontextmanager
async def apply_fault(cluster: LocalCluster, name: str, kind: str) -> AsyncIterator[None]:
    """A freeze or a cut lasts while the context is open. A killed replica stays down."""
    report_progress(f"fault: {kind} {name}")
    if kind == "kill":
        await asyncio.to_thread(cluster.kill_replica, name)
        yield
    elif kind == "freeze":
        cluster.signal_replica(name, signal.SIGSTOP)
        yield
        cluster.signal_replica(name, signal.SIGCONT)
    else:
        with drop_generator_packets(name, cluster.replica_configs[name].address.host):
            yield


def count_log_events(cluster: LocalCluster, event: str) -> Counter[int]:
    """Return how often the replicas have logged `event`, by partition."""
    logs = (cluster.get_log_path(name).read_text() for name in cluster.replica_configs)
    return Counter(
        json.loads(line)["partition"] for log in logs for line in log.splitlines() if f'"{event}"' in line
    )
