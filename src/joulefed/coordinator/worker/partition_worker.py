"""One partition on one replica: a standby until it takes over, then the owner until it loses the head.

A standby follows the log and waits for the time that `state/takeover.py` gives. It then replays the rest of
the log, and names its replica in the partition's head with a swap. That swap makes every later swap of the
former owner fail, so the two need not communicate.

An owner becomes a standby again when its own swap fails in that way, or when it cannot write to a majority of
the disks. A failure of the metadata store is different, because an etcd election affects every replica. The
owner then keeps its queue, and claims the head again to learn whether its last swap took effect.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property

import aiohttp
import structlog
from msgspec.structs import replace

from joulefed.client.calls import call_endpoint
from joulefed.client.replicas import is_replica_failing
from joulefed.config import ReplicaConfig
from joulefed.coordinator.api.metrics import WorkerMetrics
from joulefed.coordinator.log.history import read_restored_key_ids
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, View, get_head_key
from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.log.summing import RoundSummer
from joulefed.coordinator.log.writer import LogWriter, OwnershipLostError
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.takeover import (
    FETCH_PERIOD_S,
    HEARTBEAT_REQUEST_KEY,
    PROBE_FACTOR,
    UNREACHABLE_FACTOR,
    TakeoverPolicy,
)
from joulefed.coordinator.worker.expiry import apply_floors
from joulefed.coordinator.worker.leader import Leader
from joulefed.coordinator.worker.owner import BACKLOG_CHECK_INTERVAL_S, PartitionOwner
from joulefed.coordinator.worker.quality_monitor import QualityMonitor
from joulefed.coordinator.worker.relayed_reads import RelayingReader
from joulefed.coordinator.worker.sums import SumsService
from joulefed.coordinator.worker.views import RETRY_INTERVAL_S, MetadataUnavailableError, ViewTracker
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import (
    GATE_STATUS_PATH,
    PARTITION_FIGURES,
    Endpoint,
    ParametersT,
    ResultT,
)
from joulefed.protocol.membership import Membership
from joulefed.protocol.operator import Parameters
from joulefed.protocol.settings import ModelLayout
from joulefed.runtime.tasks import wait_for_first
from joulefed.runtime.timeouts import limit_wait
from joulefed.storage.metadata import MEMBERS_KEY
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.storage.slow_replicas import get_slow_key

CLAIM_ATTEMPT_COUNT = 5
BUSY_PROBE_FACTOR = 3.0  # Of the timeout, if this replica is overloaded.
FIGURES_TIMEOUT_S = 2.0
HUNG_STEP_TIMEOUT_S = 2.0  # A replaced owner's last step may end by itself within this time.
PROBE_TICK_COUNT = (
    30  # A handshake and a request need fewer iterations of the event loop, however busy it is.
)

logger = structlog.get_logger()


class Worker:
    def __init__(
        self,
        config: ReplicaConfig,
        index: int,
        tracker: ViewTracker,
        blobs: ReplicatedBlobStore,
        session: aiohttp.ClientSession,
    ) -> None:
        self.config = config
        self.index = index
        self.tracker = tracker
        self.blobs = blobs
        self.owner: PartitionOwner | None = None
        self.metrics = WorkerMetrics()
        self.on_takeover: Callable[[], None] = lambda: None
        self.has_fetch_backlog: Callable[[], bool] = lambda: False  # Of this process.
        self.port_probes: dict[int, asyncio.Server] = {}  # See `Controls.open_new_ports`.
        self.process_workers = {index: self}  # All workers of this process, by partition.
        self._session = session
        self._partition: Partition | None = None
        self._head_key = get_head_key(index)
        self._takeover = TakeoverPolicy(config.name, index, config.failover_timeout_s, config.time_scale)
        self._probed_at_s = self._probe_failed_at_s = -math.inf
        self._seed_membership = config.seed_membership
        self._ready_since_s = time.monotonic()  # Since then, this standby has been able to own the partition.

    @property
    def cluster_membership(self) -> Membership:
        return self.tracker.view.membership or self._seed_membership

    @property
    def membership(self) -> Membership:
        """The list of this partition's replicas."""
        return self.cluster_membership.select_partition(self.index)

    def is_round_active(self) -> bool:
        """Return whether a round is in progress, or gateways are still fetching its version."""
        entry = self.tracker.view.round
        is_recent = self.tracker.clock.get_time() < entry.written_at_s + FETCH_PERIOD_S
        return not entry.has_ended or is_recent or self.has_fetch_backlog()

    def find_owner_url(self, partition: int) -> str | None:
        membership = self.cluster_membership.select_partition(partition)
        member = membership.find_member(self.tracker.view.heads[partition].owner)
        return None if member is None else member.address.get_worker_url(partition)

    async def run_partition(self) -> None:
        while True:
            try:
                await self._own_partition(await self._wait_for_takeover())
            except* OwnershipLostError:
                logger.info("ownership_lost", owner=self.tracker.view.heads[self.index].owner)
            except* UnavailableError as group:
                logger.warning("store_unavailable", cause=str(group.exceptions[0]))
            self._ready_since_s = time.monotonic()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def follow_slow_replicas(self) -> None:
        while True:
            view = self.tracker.view
            self.blobs.set_slow_replicas(view.slow_replicas.keys())
            await self.tracker.wait_for_change(view, *self._list_member_keys())

    def _list_member_keys(self) -> list[str]:
        """Return the keys on which the order of the partition's replicas depends."""
        return [MEMBERS_KEY, *(get_slow_key(member.name) for member in self.membership.members)]

    async def run_retention(self) -> None:
        pruned_control = None
        while True:
            view = self.tracker.view
            try:
                await apply_floors(self.blobs, view.heads[self.index])
                if view.control is not pruned_control:  # This loop runs at every commit.
                    for model in view.control.models.values():
                        for kind, round_id in model.retention_floors.items():
                            await self.blobs.set_retention_floor([kind], round_id)
                    pruned_control = view.control
            except UnavailableError as error:
                logger.warning("retention_delayed", cause=str(error))
            await self.tracker.wait_for_change(view, self._head_key, CONTROL_KEY)

    def get_owned_partition(self) -> Partition:
        if self.owner is None:
            raise UnavailableError(f"{self.config.name} does not own partition {self.index}")
        if self.owner.partition.position.is_split_due(self.tracker.view.control):
            raise UnavailableError(f"partition {self.index} has yet to split")
        return self.owner.partition

    def get_summer(self) -> RoundSummer | None:
        return None if self.owner is None else self.owner.summer

    @cached_property
    def sums(self) -> SumsService:
        return SumsService(self.process_workers, self._get_layout, self.call_owner)

    def _get_layout(self, model_id: int) -> ModelLayout:
        return self.tracker.view.control.models[model_id].specification.layout

    async def call_owner(
        self,
        partition: int,
        endpoint: Endpoint[ParametersT, ResultT],
        parameters: ParametersT,
        timeout_s: float,
    ) -> ResultT:
        if (url := self.find_owner_url(partition)) is None:
            raise UnavailableError(f"partition {partition} has no owner")
        return await call_endpoint(self._session, url, endpoint, parameters, timeout_s)

    async def is_replica_failing(self) -> bool:
        return await is_replica_failing(self._session, self.config.address)

    async def _fetch_figures(self, partition: int) -> bytes:
        return await self.call_owner(partition, PARTITION_FIGURES, Parameters(), FIGURES_TIMEOUT_S)

    async def _wait_for_takeover(self) -> LogWriter:
        await self.tracker.read_view()
        while True:
            await wait_for_first(self._watch_owner(), self._follow_log())
            logger.info("takeover_due", cause=self._describe_takeover())
            if log := await self._claim_head(self.tracker.view):
                return log

    async def _watch_owner(self) -> None:
        """Return when a takeover is due. That takes a fresh read: this process may have stalled."""
        tracker, probe_delay_s = self.tracker, PROBE_FACTOR * self.config.failover_timeout_s
        while (due_s := self._schedule_takeover()) >= tracker.current_at_s:
            time_s, membership = time.monotonic(), self.membership
            probe_s = max(tracker.liveness.silent_since_s[self.index], self._probed_at_s) + probe_delay_s
            if due_s <= time_s:
                await tracker.read_view(due_s)
            elif probe_s <= time_s:
                self._probed_at_s = time_s
                if not await self.probe_owner():
                    self._probe_failed_at_s = time_s
            else:
                keys = (self._head_key, ROUND_KEY, HEARTBEAT_REQUEST_KEY, *self._list_member_keys())
                await tracker.wait_for_change(tracker.view, *keys, timeout_s=min(due_s, probe_s) - time_s)
            if self.membership != membership:
                self._ready_since_s = time.monotonic()

    async def probe_owner(self) -> bool:
        """Return False if the partition has an owner whose supervisor does not respond."""
        if member := self.membership.find_member(self.tracker.view.heads[self.index].owner):
            timeout_s = (UNREACHABLE_FACTOR - PROBE_FACTOR) * self.config.failover_timeout_s
            if self.tracker.loop_lag.compute_takeover_delay(time.monotonic()):
                timeout_s *= BUSY_PROBE_FACTOR
            try:
                async with limit_wait(timeout_s, PROBE_TICK_COUNT):
                    (await self._session.head(member.address.supervisor_url + GATE_STATUS_PATH)).release()
            except (aiohttp.ClientError, OSError):
                return False
        return True

    def _schedule_failover(self) -> float:
        tracker = self.tracker
        silent_since_s = tracker.liveness.silent_since_s[self.index]
        if self._probe_failed_at_s <= silent_since_s:  # The owner's machine is up.
            silent_since_s += tracker.loop_lag.compute_takeover_delay(time.monotonic())
        return self._takeover.schedule_failover(
            tracker.view,
            self.membership.owner_names,
            silent_since_s,
            tracker.recovered_at_s,
            self._probe_failed_at_s,
        )

    def _describe_takeover(self) -> str:
        view = self.tracker.view
        owner = view.heads[self.index].owner
        if owner in (None, self.config.name):
            return "no other replica owns the partition"
        if self._schedule_failover() > time.monotonic():
            return f"{owner} is slow" if owner in view.slow_replicas else f"{owner} ranks after this replica"
        if self._probe_failed_at_s > self.tracker.liveness.silent_since_s[self.index]:
            return f"{owner} does not answer"
        return f"{owner} has missed its heartbeat"

    def _schedule_takeover(self) -> float:
        tracker, liveness, names = self.tracker, self.tracker.liveness, self.membership.owner_names
        slow_since_s = max(liveness.slow_changed_at_s, self._ready_since_s)
        rebalancing_s = self._takeover.schedule_rebalancing(
            tracker.view, names, liveness.round_changed_at_s, self._ready_since_s
        )
        if tracker.view.round.has_ended and self.has_fetch_backlog():  # The gateways would fetch again.
            rebalancing_s = max(rebalancing_s, time.monotonic() + BACKLOG_CHECK_INTERVAL_S)
        return min(
            self._schedule_failover(),
            self._takeover.schedule_handover(tracker.view, names, slow_since_s),
            rebalancing_s,
        )

    async def _follow_log(self) -> None:
        """Apply each committed segment, so that a takeover has little to replay."""
        while True:
            view = self.tracker.view
            if self._takeover.is_warm_standby(view, self.membership.owner_names):
                with suppress(UnavailableError):
                    await self._replay_to_head(view)
            elif self.config.name not in self.membership.owner_names:
                self._partition = None  # After a move, this worker only forwards.
            await self.tracker.wait_for_change(view, self._head_key, HEARTBEAT_REQUEST_KEY)

    async def _claim_head(self, view: View) -> LogWriter | None:
        """Replay first and swap last, so that the head is never held by a worker that cannot serve."""
        position = view.heads[self.index].position
        # A worker that reaches the metadata store but no majority of disks must leave the head to others.
        await self.blobs.write_to_majority(BlobKind.SEGMENT, position.round_id, b"")
        await self._replay_to_head(view)
        for _ in range(CLAIM_ATTEMPT_COUNT):
            if self._schedule_takeover() > time.monotonic():
                break
            if log := await self._swap_owner(self.tracker.view):
                return log
        return None

    async def _swap_owner(self, view: View) -> LogWriter | None:
        """Name this replica in the head of `view`. Every earlier swap has then either landed or failed."""
        key, head = self._head_key, replace(view.heads[self.index], owner=self.config.name)
        claimed = await self.tracker.swap_values(view.select_revisions(key), {key: head})
        if claimed is None:
            return None
        partition = await self._replay_to_head(claimed)
        return LogWriter(self.config, self.tracker, self.blobs, partition, claimed.revisions[key])

    async def _reopen_log(self) -> LogWriter:
        """Settle a swap of unknown outcome, unless the metadata store fails for the failover timeout."""
        deadline_s = time.monotonic() + self.config.failover_timeout_s
        while True:
            try:
                view = await self.tracker.read_view()
                if view.heads[self.index].owner != self.config.name:
                    raise OwnershipLostError
                if log := await self._swap_owner(view):
                    return log
            except MetadataUnavailableError:
                if time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _replay_to_head(self, view: View) -> Partition:
        partition = self._partition or Partition(self.index)
        self._partition = await replay_log(
            self.blobs.read_blob, partition, view.heads[self.index].position.newest
        )
        return self._partition

    async def _own_partition(self, log: LogWriter) -> None:
        logger.info("ownership_acquired", sequence=log.partition.position.sequence)
        self.metrics.takeovers.inc()
        key_ids = await read_restored_key_ids(self.blobs.read_blob, self.tracker.view.control)
        self.owner = owner = PartitionOwner(
            self.config, self.tracker, self.blobs.read_blob, log, self.metrics, key_ids
        )
        owner.has_fetch_backlog = self.has_fetch_backlog
        try:
            self.on_takeover()
            while True:
                try:
                    # Python 3.11 leaves a cancellation request on the task of a TaskGroup that fails.
                    await asyncio.create_task(self._run_owner(owner))
                except* MetadataUnavailableError as group:
                    logger.warning("commits_interrupted", cause=str(group.exceptions[0]))
                owner.log = await self._reopen_log()
        finally:
            self.owner = None
            owner.release_requests()

    async def _watch_ownership(self) -> None:
        """`run_commits` notices a successor only between its steps. A hung step would keep its requests."""
        with self.tracker.subscribe_event(has_changed := asyncio.Event(), self._head_key):
            while self.tracker.view.heads[self.index].owner == self.config.name:
                has_changed.clear()
                await has_changed.wait()
        await asyncio.sleep(HUNG_STEP_TIMEOUT_S)
        raise OwnershipLostError

    async def _run_owner(self, owner: PartitionOwner) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(owner.run_commits())
            group.create_task(self._watch_ownership())
            if self.index == 0:
                monitor = QualityMonitor(self.tracker, self._fetch_figures)
                group.create_task(monitor.follow_rounds())
                reader = RelayingReader(
                    self.config.name, self.blobs.read_blob, self._session, lambda: self.cluster_membership
                )
                leader = Leader(self.tracker, self.blobs, reader.read_blob, self.sums, monitor)
                group.create_task(leader.run_rounds())
