"""Faults of replicas during a measured round, and the takeovers that follow."""

import argparse
import asyncio
import json
import math
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, contextmanager
from functools import partial
from typing import NamedTuple

from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.errors import InputError
from load.command_line import parse_duration, parse_fraction, report_progress
from load.links import RateLimiter, drop_generator_packets, drop_peer_packets
from load.resources import throttle_processes
from tests.faults.injection.control import Control
from tests.faults.injection.image_disk import ImageDisk

RESTART_DELAY_S = 10.0
DISK_STALL_S = 0.3
READY_TIMEOUT_S = 300.0
MIN_START_S = 2.0  # Of a replica. By then, a power cut that is late has begun.
LOG_EVENTS = ("ownership_acquired", "commits_interrupted")
# The last updates come in one burst, and a fault at the `quorum` must precede the publication.
QUORUM_FRACTIONS = {"quorum": 0.9, "publication": math.inf}
ROLES = ("leader", "follower", "zone", "all")
ZONE_COUNT = 3
FAULT_KINDS = {
    "kill": "kill the replica",
    "restart": f"kill the replica, and start it {RESTART_DELAY_S:g} s later",
    "freeze": "freeze the replica",
    "throttle": "let the replica run for only --cpu-fraction of the time",
    "slow-link": "limit the replica's link to --link-fraction of --link-mbps, in both directions",
    "slow-disk": f"stall the replica's disk for {DISK_STALL_S:g} s at a time; run under `unshare --mount`",
    "power-cut": "kill all replicas, and start them --power-cut-duration later",
    "cut": "drop the packets between the gateways and the replica",
    "peer-cut": "drop the packets between the replica and one other",
    "rolling-restart": "stop and start each replica in turn, once all are ready",
    "return": "start half of the gateways, which were off and hold version 0",
}
CLUSTER_WIDE_KINDS = ("power-cut", "rolling-restart", "return")
LINK_KINDS = ("cut", "peer-cut", "slow-link")


def assign_zones(names: Iterable[str]) -> dict[str, str]:
    """Return the zone of each name of the form `replica-N`."""
    return {name: f"zone-{int(name.rpartition('-')[2]) % ZONE_COUNT}" for name in names}


class ReplicaFault(NamedTuple):
    kind: str
    role: str
    after_s: float  # From the opening.
    quorum_fraction: float  # The fault also waits for this fraction of the quorum, or the publication.

    def choose_replicas(self, names: Collection[str], leader: str) -> list[str]:
        followers = sorted(set(names) - {leader})
        if self.role == "zone":
            zones = assign_zones(names)
            return [leader, *(name for name in followers if zones[name] == zones[leader])]
        return {"leader": [leader], "follower": followers[:1], "all": [leader, *followers]}[self.role]


def parse_fault(kind: str, text: str) -> ReplicaFault:
    time_text, _, role = text.partition(":")
    roles = ("all",) if kind in CLUSTER_WIDE_KINDS else ROLES
    role = role or roles[0]
    if role not in roles:
        raise argparse.ArgumentTypeError(f"the role {role!r} is not one of {roles}")
    if time_text in QUORUM_FRACTIONS:
        return ReplicaFault(kind, role, 0.0, QUORUM_FRACTIONS[time_text])
    try:
        return ReplicaFault(kind, role, float(time_text), 0.0)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{time_text!r} is not seconds, quorum or publication") from None


def add_fault_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group(
        "faults",
        "Each applies to one of the last rounds, in order. TIME is `quorum`, `publication`, or the seconds "
        "since the opening, which may be negative. ROLE is `leader` (the default), `follower`, `all`, "
        "or `zone`: the leader and every third replica.",
    )
    for kind, description in FAULT_KINDS.items():
        group.add_argument(
            f"--{kind}-after",
            dest="faults",
            action="append",
            default=[],
            metavar="TIME" if kind in CLUSTER_WIDE_KINDS else "TIME[:ROLE]",
            type=partial(parse_fault, kind),
            help=description,
        )
    group.add_argument("--cpu-fraction", type=parse_fraction, default=0.15, help="default: %(default)s")
    group.add_argument("--link-fraction", type=parse_fraction, default=0.02, help="default: %(default)s")
    group.add_argument("--power-cut-duration", type=parse_duration, default=30.0, help="default: 30 seconds")
    group.add_argument("--recovery", type=parse_duration, default=10.0, help="seconds between faulty rounds")


def check_faults(options: argparse.Namespace) -> None:
    if len(options.faults) > options.rounds:
        raise InputError(f"--rounds={options.rounds} is less than the {len(options.faults)} faults")
    for fault in options.faults:
        if fault.kind in LINK_KINDS and not options.link_mbps:
            raise InputError(f"--{fault.kind}-after requires --link-mbps")
        if fault.kind == "return" and fault.quorum_fraction:
            raise InputError("--return-after requires a number of seconds")
        if fault.after_s < -options.lead:
            raise InputError(f"--{fault.kind}-after={fault.after_s:g} precedes --lead={options.lead:g}")


async def wait_for_fault_time(
    operator: OperatorClient, fault: ReplicaFault, round_id: int, opening_s: float
) -> None:
    await asyncio.sleep(opening_s + fault.after_s - time.monotonic())
    while fault.quorum_fraction:
        status = await operator.get_status(include_replicas=False)
        fraction = status.update_count / status.quorum if status.round_id == round_id else 0.0
        if fraction >= fault.quorum_fraction or (fraction and status.phase.has_ended):
            return
        await asyncio.sleep(1.0 if fraction < 0.4 else 0.1)


async def measure_restart(
    operator: OperatorClient, fault: ReplicaFault | None, opening_s: float, outage_s: float
) -> float | None:
    """After a power cut at a stated time, return the seconds from the replicas' start until all are ready."""
    if fault is None or fault.kind != "power-cut" or fault.quorum_fraction:
        return None
    start_s = opening_s + fault.after_s + outage_s
    await asyncio.sleep(start_s + MIN_START_S - time.monotonic())
    await operator.wait_until_ready(READY_TIMEOUT_S)
    return time.monotonic() - start_s


@contextmanager
def mount_disk_images(
    cluster: LocalCluster, faults: Iterable[ReplicaFault]
) -> Iterator[dict[str, ImageDisk]]:
    """If a fault slows a disk, move each data directory to an image, whose stalls reach etcd too."""
    disks = {}
    with ExitStack() as stack:
        if any(fault.kind == "slow-disk" for fault in faults):
            for name, config in cluster.replica_configs.items():
                directory = cluster.directory / name
                disks[name] = ImageDisk(config.data_directory, directory, Control())
                stack.callback(disks[name].close)
            stack.callback(cluster.stop)
        yield disks


@asynccontextmanager
async def _stall_disk(disk: ImageDisk) -> AsyncIterator[None]:
    """A cancellation would not wait for the last stall to end."""
    is_stopped = asyncio.Event()

    async def stall_repeatedly() -> None:
        while not is_stopped.is_set():
            await disk.delay_syncs(DISK_STALL_S, DISK_STALL_S)

    task = asyncio.create_task(stall_repeatedly())
    try:
        yield
    finally:
        is_stopped.set()
        await task


class FaultInjector:
    """Applies faults to the replicas that `cluster` runs, with the values of `add_fault_options`."""

    def __init__(
        self,
        cluster: LocalCluster,
        operator: OperatorClient,
        options: argparse.Namespace,
        limit_rate: RateLimiter,
        disks: Mapping[str, ImageDisk] | None = None,
    ) -> None:
        self._cluster = cluster
        self._operator = operator
        self._options = options
        self._limit_rate = limit_rate
        self._disks = disks or {}

    @asynccontextmanager
    async def apply_fault(self, kind: str, names: Sequence[str]) -> AsyncIterator[None]:
        """A killed replica stays down, and restarts end before the context opens. Others end with it."""
        report_progress(f"fault: {kind} {' '.join(names)}")
        cluster = self._cluster
        hosts = {name: config.address.host for name, config in cluster.replica_configs.items()}
        if kind in ("kill", "restart", "power-cut"):
            await asyncio.gather(*(asyncio.to_thread(cluster.kill_replica, name) for name in names))
        if kind in ("restart", "power-cut"):
            await asyncio.sleep(RESTART_DELAY_S if kind == "restart" else self._options.power_cut_duration)
            for name in names:
                cluster.start_replica(name)
        async with AsyncExitStack() as stack:
            for name in names:
                match kind:
                    case "rolling-restart":
                        await self._restart_gracefully(name)
                    case "freeze":
                        cluster.signal_replica(name, signal.SIGSTOP)
                        stack.callback(cluster.signal_replica, name, signal.SIGCONT)
                    case "throttle":
                        # Like a hypervisor, this stops every process of the replica, and etcd too.
                        send_signal = partial(cluster.signal_replica, name)
                        stack.enter_context(throttle_processes(send_signal, self._options.cpu_fraction))
                    case "slow-link":
                        rate_mbps = self._options.link_fraction * self._options.link_mbps
                        stack.enter_context(self._limit_rate(name, rate_mbps))
                    case "slow-disk":
                        await stack.enter_async_context(_stall_disk(self._disks[name]))
                    case "cut":
                        stack.enter_context(drop_generator_packets(name, hosts[name]))
                    case "peer-cut":
                        peer = min(hosts.keys() - {name})
                        stack.enter_context(drop_peer_packets(name, hosts[name], peer, hosts[peer]))
            yield

    async def _restart_gracefully(self, name: str) -> None:
        process = self._cluster.processes[name]
        process.terminate()
        await asyncio.to_thread(process.wait)
        self._cluster.start_replica(name)
        await self._operator.wait_until_ready(READY_TIMEOUT_S)
        report_progress(f"{name} is ready again at Unix time {time.time():.2f}")


def count_log_events(cluster: LocalCluster, event: str) -> Counter[int]:
    """Return how often the replicas have logged `event`, by partition."""
    logs = (cluster.get_log_path(name).read_text() for name in cluster.processes)
    return Counter(
        json.loads(line)["partition"] for log in logs for line in log.splitlines() if f'"{event}"' in line
    )
