"""A real cluster with fault injectors and a recording fleet."""

import asyncio
import contextlib
import random
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

import msgspec
from msgspec.structs import replace

from joulefed.audit.auditor import RemoteLog
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig
from joulefed.deployment import access
from joulefed.deployment.local import LocalCluster
from joulefed.errors import UnavailableError
from joulefed.gateway.round.core import RoundCore
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Membership
from joulefed.protocol.messages import RoundChanged, RoundStatus
from joulefed.protocol.outcomes import PolicyName, RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from tests.faults.devices.farm import DEVICE_TRAINER, DeviceFarm
from tests.faults.history import DiskScan, History, MemberList, Outage, RoundOutcome
from tests.faults.injection.disk import Disk
from tests.faults.injection.image_disk import ImageDisk
from tests.faults.injection.network import (
    BACKEND_HOST,
    GATEWAY_GROUPS,
    GROUP_FILE_NAME,
    OPERATOR_GROUP,
    Network,
    route_as_client,
    route_learned_addresses,
)
from tests.faults.injection.replica import Replica
from tests.faults.injection.sockets import SocketFinder
from tests.faults.workload.client import scale_report_ages
from tests.faults.workload.core_bugs import CORE_BUGS
from tests.faults.workload.fleet import FleetShape, ScriptedFleet

ResultT = TypeVar("ResultT")
_OPENING_DELAYS_S = (0.0, 10.0, 20.0)  # From the end of a round. Half of it follows the announcement.
_LONG_OPENING_DELAY_S = 50.0
_POLL_INTERVAL_S = 0.2
_RESTART_DELAY_S = 1.0


class Setup(msgspec.Struct, frozen=True):
    """By default a round takes about 1.5 real seconds, and its deadline of 9 leaves time for a failover."""

    seed: int = 0
    replica_count: int = 3
    partition_count: int = 2
    policy: PolicyName = PolicyName.INCREMENTAL
    precision_bits: int = 4
    deadline_s: float = 450.0
    quorum: int | None = None  # Default: a quarter of the sensors.
    min_cohort_size: int = RoundSettings(quorum=1).min_cohort_size
    time_scale: float = 50.0
    parameter_count: int = 16384
    fleet: FleetShape = FleetShape()
    replica_overrides: dict[str, Any] = {}
    retention_s: float | None = None  # Default: longer than any run.
    device_transports: tuple[str, ...] = ()  # One real gateway daemon for each, with reference sensors.
    uses_proxies: bool = True
    uses_disk_images: bool = False
    planted_bug: str = ""
    adds_models: bool = False  # Before the faults.
    changes_models: bool = False  # With `adds_models`: others are added, promoted and retired throughout.
    delivers_trainers: bool = False  # With `adds_models`: the real gateways get one package after another.
    # Unless 0, a batch with larger sums is staged.
    max_inline_sums_bytes: int = 0
    defers_checkpoints: bool = False  # Every partition does, like one of 10,000 sensors.
    pages_revocations: bool = False  # Each revoked gateway moves to a blob, as after 100 others.

    @property
    def disk_type(self) -> type[Disk]:
        return ImageDisk if self.uses_disk_images else Disk


def get_zone(name: str) -> str:
    return f"zone-{int(name.removeprefix('replica-')) % 3}"


def describe_partitions(membership: Membership, requested_at_s: float) -> MemberList:
    lists = [membership.select_partition(index).owner_names for index in range(membership.partition_count)]
    return MemberList([], requested_at_s, partition_names=lists)


class ProxiedCluster(LocalCluster):
    def issue_client_config(self, role: Role, name: str, farm_id: str = "") -> ClientConfig:
        group = GATEWAY_GROUPS[sum(name.encode()) % 2] if role == Role.GATEWAY else OPERATOR_GROUP
        config = super().issue_client_config(role, name, farm_id)
        config.tls.certificate.with_name(GROUP_FILE_NAME).write_text(str(group))
        return route_as_client(config, group)

    def create_replica(self) -> str:
        """Its seeds come from the operator's configuration, which has the ports for clients."""
        name, configs = super().create_replica(), self.replica_configs
        seeds = tuple(configs[item.name].address for item in configs[name].replicas)
        configs[name] = replace(configs[name], replicas=seeds)
        return name


class Harness:
    def __init__(self, cluster: LocalCluster, history: History, setup: Setup) -> None:
        self.cluster = cluster
        self.history = history
        self.counts = Counter()
        self.replicas: dict[str, Replica] = {}  # The members.
        self.machines: dict[str, Replica] = {}  # Also the removed replicas.
        self._setup = setup
        self.has_small_quota = "segment_quota_bytes" in setup.replica_overrides  # So payloads expire.
        self.network = Network(self._find_socket_owner)
        self.fleet = ScriptedFleet(
            cluster, history, setup.fleet, setup.seed, CORE_BUGS.get(setup.planted_bug, RoundCore)
        )
        self.device_farm = DeviceFarm(cluster, history, self.fleet, setup.disk_type)
        self.operator = OperatorClient(cluster.client_config)
        self.disk_loss_lock = asyncio.Lock()
        self.restore_lock = asyncio.Lock()  # A restore reverts a quarantine, or its release.
        self.backup_directories: list[Path] = []
        self.corrupt_replica: Replica | None = None
        self._owners_by_pid: dict[int, str] = {}
        self._socket_finder = SocketFinder()
        self.opens_rounds_early = True
        self.needs_announcement = False  # Otherwise a third of the rounds open without one.
        self._generator = random.Random(f"{setup.seed}/openings")
        self.operator_lock = asyncio.Lock()  # Keeps a `resume` from taking effect after a `pause`.

    async def attach_replica(self, name: str) -> Replica:
        """Install the hooks and the proxies of a replica that has not started yet."""
        setup = self._setup
        replica = self.machines[name] = Replica(self.cluster, name, setup.disk_type)
        replica.control.planted_bug = b"" if setup.planted_bug in CORE_BUGS else setup.planted_bug.encode()
        replica.control.max_inline_sums_bytes = setup.max_inline_sums_bytes
        replica.control.defers_checkpoints = setup.defers_checkpoints
        # Separate machines have unrelated monotonic clocks.
        replica.control.monotonic_offset_s = random.Random(f"{setup.seed}/{name}").uniform(0, 1e5)
        if setup.uses_proxies:
            await self.network.add_replica(self.cluster.replica_configs[name].address)
        return replica

    async def create_replica(self) -> Replica:
        return await self.attach_replica(self.cluster.create_replica())

    def log_event(self, text: str) -> None:
        with (self.cluster.directory / "events.log").open("a") as file:
            wall_time = f"{time.strftime('%H:%M:%S')}.{int(time.time() % 1 * 1000):03d}"
            print(f"{wall_time} {time.monotonic():.3f} {text}", file=file)

    def find_leader(self) -> Replica:
        return self.find_owner(0)

    def find_owner(self, partition: int) -> Replica:
        """Return the replica that last committed a segment of `partition`, without asking the cluster."""
        return max(self.replicas.values(), key=lambda replica: replica.control.committed_at_s[partition])

    async def wait_for_status(self, *phases: RoundPhase) -> RoundStatus:
        """Return the next status in one of `phases` that is new to the gateway that receives it."""
        exchange = await self.fleet.wait_for_exchange(
            lambda item: (
                isinstance(item.reply, RoundChanged)
                and item.reply.status.phase in phases
                and item.reply.status.revision != item.request.revision
            )
        )
        return exchange.reply.status

    async def wait_for_new_versions(self, version_count: int = 1) -> None:
        """Wait for the publication of `version_count` rounds that open after this call."""
        base_version = (await self.wait_for_status(RoundPhase.OPEN)).version
        while (await self.wait_for_status(*RoundPhase)).version < base_version + version_count:
            pass

    async def are_replicas_ready(self, *names: str) -> bool:
        return all(item.is_ready for item in await self.operator.get_replicas() if item.name in names)

    async def wait_until_ready(self, *names: str) -> None:
        """Wait until the replicas `names` answer clients, which they do only after they have caught up."""
        while not await self.are_replicas_ready(*names):
            await asyncio.sleep(_POLL_INTERVAL_S)

    @contextlib.contextmanager
    def record_outage(self, farm_ids: list[str] | None = None) -> Iterator[None]:
        """Allow rounds to end as `updates_unavailable`, until the replicas are ready after the block."""

        async def end_outage() -> None:
            await self.wait_until_ready(*self.replicas)
            outage.end_s = time.monotonic()

        if not self.operator.membership.groups:
            yield
            return
        self.history.outages.append(outage := Outage(time.monotonic(), farm_ids=farm_ids))
        yield
        self.fleet.context.start_task(end_outage())

    async def read_payload_floor(self) -> int:
        """Return the first round whose payloads have not expired for lack of space."""
        if not self.has_small_quota:
            return 0
        view = await retry_until_available(RemoteLog(self.operator).read_view)
        return max(head.payload_round_id for head in view.heads)

    async def scan_disks(self) -> None:
        """Record which batches each replica stores. No catch-up or change may be in progress."""
        start_s = time.monotonic()
        membership = await retry_until_available(self.operator.get_membership)

        def read_markers(name: str, partition: int) -> set[bytes] | None:
            replica = self.machines[name]
            return None if replica is self.corrupt_replica else replica.disk.read_markers(partition)

        markers = [
            [await asyncio.to_thread(read_markers, name, partition) for name in names]
            for partition, names in enumerate(describe_partitions(membership, start_s).partition_names)
        ]
        scan = DiskScan(start_s, time.monotonic(), markers, await self.read_payload_floor())
        self.history.disk_scans.append(scan)

    async def start_rounds(self) -> None:
        """Start the replicas and the fleet, and open each round as soon as the previous one has ended."""
        self.cluster.start()
        await self.wait_until_ready(*self.replicas)
        if len(self.replicas) < 3:  # After a slow start, these admit no gateway before an operator's request.
            await retry_until_available(self.operator.get_status)
        await self.fleet.start()
        self.fleet.context.start_task(self._open_rounds())
        self.fleet.context.start_task(self._restart_exited_replicas())

    async def complete_history(self) -> None:
        """End the last round, stop the fleet, and add the cluster's final state to the history."""
        self.opens_rounds_early = False
        async with self.operator_lock:
            await retry_until_available(self.operator.pause)
        await self.fleet.stop()
        await self.fleet.resend_batches()
        await record_outcomes(self.operator, self.history)
        await self.scan_disks()

    def record_sync_times(self) -> None:
        for name, replica in self.machines.items():
            self.history.sync_times_s[name] = replica.disk.read_sync_times()

    async def _open_rounds(self) -> None:
        while self.opens_rounds_early:
            delay_s = (
                _LONG_OPENING_DELAY_S
                if self.needs_announcement
                else self._generator.choice(_OPENING_DELAYS_S)
            )
            async with self.operator_lock:
                await retry_until_available(partial(self.operator.resume, delay_s))
            await self.wait_for_status(RoundPhase.PUBLISHED, RoundPhase.ABANDONED)

    async def _restart_exited_replicas(self) -> None:
        """Act as the service manager."""
        while True:
            await asyncio.sleep(_RESTART_DELAY_S)
            for name, replica in self.replicas.items():
                if not replica.lock.locked() and not self.cluster.is_running(name):
                    self.log_event(f"restarting {name}, whose supervisor exited")
                    replica.start()

    def _find_socket_owner(self, inode: int) -> str | None:
        for _ in range(2 if inode else 0):
            if pid := self._socket_finder.find_pid(inode, self._owners_by_pid):
                return self._owners_by_pid[pid]
            self._owners_by_pid = {
                process.pid: name
                for name, replica in self.machines.items()
                for process in replica.list_processes()
            }
        return None


async def retry_until_available(operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
    while True:
        with contextlib.suppress(UnavailableError):
            return await operation()
        await asyncio.sleep(_POLL_INTERVAL_S)


async def record_outcomes(operator: OperatorClient, history: History) -> None:
    """Add every round and every version to `history`, which keeps those that a restore has lost."""
    summaries = await operator.list_rounds(limit=sys.maxsize)
    outcomes = msgspec.convert(summaries, list[RoundOutcome], from_attributes=True)
    for version in {0} | {outcome.version for outcome in outcomes}:
        if version >= history.oldest_version:
            history.models[version] = (await operator.fetch_model(version))[1].tobytes()
    for model_id, model in list(history.added_models.items()):
        parts = (part for outcome in outcomes for part in outcome.models if part.model_id == model_id)
        for version in {0} | {part.version for part in parts}:
            model.versions[version] = (await operator.fetch_model(version, model.name))[1].tobytes()
    history.rounds = outcomes + [outcome for outcome in history.rounds if outcome not in outcomes]


@contextlib.asynccontextmanager
async def open_harness(directory: Path, setup: Setup) -> AsyncIterator[Harness]:
    """Yield a harness whose replicas are not started yet."""
    settings = RoundSettings(
        quorum=setup.quorum or setup.fleet.sensor_count // 4,
        min_cohort_size=setup.min_cohort_size,
        period_s=setup.deadline_s,
        deadline_s=setup.deadline_s,
        policy=setup.policy,
        precision_bits=setup.precision_bits,
    )
    trainer = DEVICE_TRAINER if setup.device_transports else ModelSettings().trainer
    model = ModelSettings(trainer=trainer, parameter_count=setup.parameter_count)
    cluster = (ProxiedCluster if setup.uses_proxies else LocalCluster)(
        directory,
        settings,
        replica_count=setup.replica_count,
        partition_count=setup.partition_count,
        model=model,
        zones={f"replica-{number}": get_zone(str(number)) for number in range(1, setup.replica_count + 1)},
        start_paused=True,
        time_scale=setup.time_scale,
        listen_host=BACKEND_HOST if setup.uses_proxies else None,
        retention_s=setup.retention_s or 7 * 86400.0,
        **setup.replica_overrides,
    )
    history = History(settings, model.layout, setup.time_scale, setup.replica_count, setup.partition_count)
    history.retention_s = setup.retention_s or history.retention_s
    if cluster.seed_membership.groups:
        history.member_lists.append(
            replace(describe_partitions(cluster.seed_membership, 0.0), completed_at_s=0.0)
        )
    harness = Harness(cluster, history, setup)
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(lambda: [replica.disk.close() for replica in harness.machines.values()])
        stack.enter_context(cluster)
        stack.enter_context(route_learned_addresses())
        stack.enter_context(scale_report_ages(setup.time_scale))
        if setup.pages_revocations:
            stack.enter_context(mock.patch.object(access, "MAX_UNPAGED_COUNT", 0))
        stack.push_async_callback(harness.network.close)
        stack.callback(lambda: [replica.kill() for replica in harness.machines.values()])
        await stack.enter_async_context(harness.operator)
        stack.push_async_callback(harness.device_farm.close)
        stack.push_async_callback(harness.fleet.close)
        for name in cluster.replica_configs:
            harness.replicas[name] = await harness.attach_replica(name)
        yield harness
    harness.record_sync_times()
