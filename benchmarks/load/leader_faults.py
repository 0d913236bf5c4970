"""Faults of the leader's replica during a measured round, and the takeovers that follow."""

import argparse
import asyncio
import json
import math
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple

from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from load.command_line import report_progress
from load.links import drop_generator_packets

RESTART_DELAY_S = 10.0
LOG_EVENTS = ("ownership_acquired", "commits_interrupted")
# The last updates come in one burst, and a fault at the `quorum` must precede the publication.
QUORUM_FRACTIONS = {"quorum": 0.9, "publication": math.inf}
FAULT_KINDS = {
    "kill": "kill the leader",
    "restart": f"kill the leader, to start it {RESTART_DELAY_S:g} s later,",
    "freeze": "freeze the leader",
    "cut": "with --link-mbps, drop the packets between the gateways and the leader from",
}


class LeaderFault(NamedTuple):
    kind: str
    after_s: float = 0.0  # From the opening.
    quorum_fraction: float = 0.0  # The fault also waits for this fraction of the quorum, or the publication.


def parse_fault(kind: str, text: str) -> LeaderFault:
    if text in QUORUM_FRACTIONS:
        return LeaderFault(kind, quorum_fraction=QUORUM_FRACTIONS[text])
    return LeaderFault(kind, float(text))


def add_fault_options(parser: argparse.ArgumentParser) -> None:
    for kind, description in FAULT_KINDS.items():
        parser.add_argument(
            f"--{kind}-after",
            dest="faults",
            action="append",
            default=[],
            metavar="SECONDS",
            type=partial(parse_fault, kind),
            help=f"{description} this long after the opening, or at the `quorum` or the `publication`",
        )


async def wait_for_fault_time(
    operator: OperatorClient, fault: LeaderFault, round_id: int, opening_s: float
) -> None:
    await asyncio.sleep(opening_s + fault.after_s - time.monotonic())
    while fault.quorum_fraction:
        status = await operator.get_status(include_replicas=False)
        fraction = status.update_count / status.quorum if status.round_id == round_id else 0.0
        if fraction >= fault.quorum_fraction or (fraction and status.phase.has_ended):
            return
        await asyncio.sleep(1.0 if fraction < 0.4 else 0.1)


@asynccontextmanager
async def apply_fault(cluster: LocalCluster, name: str, kind: str) -> AsyncIterator[None]:
    """A freeze or a cut lasts while the context is open. A killed replica stays down."""
    report_progress(f"fault: {kind} {name}")
    if kind == "kill":
        await asyncio.to_thread(cluster.kill_replica, name)
        yield
    elif kind == "restart":
        await asyncio.to_thread(cluster.kill_replica, name)
        await asyncio.sleep(RESTART_DELAY_S)
        cluster.start_replica(name)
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
    logs = (cluster.get_log_path(name).read_text() for name in cluster.processes)
    return Counter(
        json.loads(line)["partition"] for log in logs for line in log.splitlines() if f'"{event}"' in line
    )
