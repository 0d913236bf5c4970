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
    RANK_DELAY_FACTOR,
    UNREACHABLE_FACTOR,
    TakeoverPolicy,
)
from joulefed.coordinator.worker.expiry import apply_floors
from joulefed.coordinator.worker.leader import Leader
from joulefed.coordinator.worker.owner import PartitionOwner
from joulefed.coordinator.worker.quality_monitor import QualityMonitor
from joulefed.coordinator.worker.sums import SumsService
from joulefed.coordinator.worker.sums_collector import SumsCollector
from joulefed.coordinator.worker.views import RETRY_INTERVAL_S, MetadataUnavailableError, ViewTracker
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import (
    GATE_STATUS_PATH,
    LINK_TEST_BYTES,
    LINK_TEST_PATH,
    MAX_LINK_TEST_BYTES,
    PARTITION_FIGURES,
    Endpoint,
    ParametersT,
    ResultT,
)
from joulefed.protocol.membership import Membership, is_majority
from joulefed.protocol.operator import Parameters
from joulefed.runtime.http import send_http_request
from joulefed.runtime.tasks import wait_for_first
from joulefed.runtime.timeouts import limit_wait
from joulefed.storage.metadata import MEMBERS_KEY
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore

CLAIM_ATTEMPT_COUNT = 5
FIGURES_TIMEOUT_S = 2.0
REPEATED_FAILURE_WINDOW_S = 120.0
HUNG_STEP_TIMEOUT_S = 2.0  # A replaced owner's last step may end by itself within this time.
BACKOFF_FACTOR = 3.0  # Failover timeouts: enough for a heartbeat request and a standby's takeover.
LINK_TEST_FACTOR = 2.0  # Failover timeouts.
LINK_RATE_FACTOR = 2.0  # Of the rate at which the largest retained round takes the whole deadline.
LINK_RETEST_INTERVAL_S = 5.0  # Per LINK_TEST_BYTES, so that the tests leave most of a slow link to the blobs.
MAX_LINK_RETEST_INTERVAL_S = 60.0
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
        self.port_probes: dict[int, asyncio.Server] = {}  # See `Controls.open_new_ports`.
        self.process_workers = {index: self}  # All workers of this process, by partition.
        self._session = session
        self._partition: Partition | None = None
        self._head_key = get_head_key(index)
        self._takeover = TakeoverPolicy(config.name, index, config.failover_timeout_s, config.time_scale)
        self._probed_at_s = self._probe_failed_at_s = -math.inf
        self._failed_at_s = self._backoff_until_s = -math.inf
        self._has_failed_link_test = False
        self._link_checked_round = tracker.view.round  # A bad link can interrupt its own test.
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
        return not entry.has_ended or self.tracker.clock.get_time() < entry.written_at_s + FETCH_PERIOD_S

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
            self._ready_since_s = max(time.monotonic(), self._backoff_until_s)
            await asyncio.sleep(max(RETRY_INTERVAL_S, self._backoff_until_s - time.monotonic()))

    async def run_retention(self) -> None:
        while True:
            view = self.tracker.view
            try:
                await apply_floors(self.blobs, view.heads[self.index])
                await self.blobs.set_retention_floor([BlobKind.MODEL], view.control.pruned_round_id)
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
        return SumsService(self.process_workers, self.tracker.view.control.model.layout, self.call_owner)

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
            await wait_for_first(self._watch_owner(), self._follow_log(), self._retest_link())
            if self._schedule_failover() > time.monotonic() and not await self._test_link():
                continue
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
                if not await self._probe_owner():
                    self._probe_failed_at_s = time_s
            else:
                keys = (self._head_key, ROUND_KEY, HEARTBEAT_REQUEST_KEY, MEMBERS_KEY)
                await tracker.wait_for_change(tracker.view, *keys, timeout_s=min(due_s, probe_s) - time_s)
            if self.membership != membership:
                self._ready_since_s = time.monotonic()

    async def _probe_owner(self) -> bool:
        """Return False if the partition has an owner whose supervisor does not respond."""
        if member := self.membership.find_member(self.tracker.view.heads[self.index].owner):
            timeout_s = (UNREACHABLE_FACTOR - PROBE_FACTOR) * self.config.failover_timeout_s
            try:
                async with limit_wait(timeout_s, PROBE_TICK_COUNT):
                    (await self._session.head(member.address.supervisor_url + GATE_STATUS_PATH)).release()
            except (aiohttp.ClientError, OSError):
                return False
        return True

    def _schedule_failover(self) -> float:
        tracker = self.tracker
        return self._takeover.schedule_failover(
            tracker.view,
            self.membership.owner_names,
            tracker.liveness.silent_since_s[self.index],
            tracker.recovered_at_s,
            self._probe_failed_at_s,
        )

    def _schedule_takeover(self) -> float:
        tracker, liveness, names = self.tracker, self.tracker.liveness, self.membership.owner_names
        failover_at_s = self._schedule_failover()
        if self._has_failed_link_test:  # Every other standby has precedence.
            return failover_at_s + len(names) * RANK_DELAY_FACTOR * self.config.failover_timeout_s
        return min(
            failover_at_s,
            self._takeover.schedule_rebalancing(
                tracker.view, names, liveness.round_changed_at_s, self._ready_since_s
            ),
        )

    def _choose_link_test_size(self) -> int:
        deadline_s = self.tracker.view.round.settings.deadline_s / self.config.time_scale
        fraction = min(LINK_RATE_FACTOR * LINK_TEST_FACTOR * self.config.failover_timeout_s / deadline_s, 1.0)
        size_bytes = round(fraction * max(self.blobs.get_round_sizes().values(), default=0))
        return min(max(size_bytes, LINK_TEST_BYTES), MAX_LINK_TEST_BYTES)

    async def _test_link(self) -> bool:
        """Return whether this replica and those whose large replies arrive in time are a majority."""
        membership, timeout_s = self.membership, LINK_TEST_FACTOR * self.config.failover_timeout_s
        path, names = f"{LINK_TEST_PATH}?size_bytes={self._choose_link_test_size()}", {self.config.name}
        urls = {
            address.name: address.supervisor_url + path
            for address in membership.addresses
            if address.name in membership.owner_names and address.name != self.config.name
        }

        async def request_reply(name: str) -> None:
            with suppress(UnavailableError):
                await send_http_request(self._session, urls[name], timeout_s)
                names.add(name)

        await asyncio.gather(*map(request_reply, urls))
        self._has_failed_link_test = bool(urls) and not is_majority(names, membership.owner_names)
        return not self._has_failed_link_test

    async def _retest_link(self) -> None:
        """Return once a link that has failed its test passes it. Until then, nothing is rebalanced."""
        if not self._has_failed_link_test:
            await asyncio.Future()
        while not await self._test_link():
            interval_s = LINK_RETEST_INTERVAL_S * self._choose_link_test_size() / LINK_TEST_BYTES
            await asyncio.sleep(min(interval_s, MAX_LINK_RETEST_INTERVAL_S))

    async def _watch_link(self) -> None:
        """Yield the partition if a slow or lossy incoming link explains a lack of updates.

        Such an owner still commits and answers probes, so no standby would replace it.
        """
        while True:
            view, previous = self.tracker.view, self._link_checked_round
            if view.round.round_id + view.round.has_ended == previous.round_id + previous.has_ended:
                await self.tracker.wait_for_change(view, ROUND_KEY)
                continue
            is_published = view.round.version > previous.version
            has_updates = view.heads[self.index].position.counts.update_count > 0
            is_link_usable = (is_published and has_updates) or await self._test_link()
            self._link_checked_round = view.round
            if not is_link_usable:
                self._backoff_until_s = time.monotonic() + BACKOFF_FACTOR * self.config.failover_timeout_s
                raise UnavailableError("large replies arrive too slowly: check the rate and MTU of this link")

    async def _follow_log(self) -> None:
        """Apply each committed segment, so that a takeover has little to replay."""
        while True:
            view = self.tracker.view
            if self._takeover.is_warm_standby(view, self.membership.owner_names):
                with suppress(UnavailableError):
                    await self._replay_to_head(view)
            await self.tracker.wait_for_change(view, self._head_key, HEARTBEAT_REQUEST_KEY)

    async def _claim_head(self, view: View) -> LogWriter | None:
        """Replay first and swap last, so that the head is never held by a worker that cannot serve."""
        position = view.heads[self.index].position
        if view.heads[self.index].owner != self.config.name:
            self._link_checked_round = view.round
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
        partition = self._partition or Partition(self.index, view.control.model.layout)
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
        try:
            self.on_takeover()
            while True:
                try:
                    # Python 3.11 leaves a cancellation request on the task of a TaskGroup that fails.
                    await asyncio.create_task(self._run_owner(owner))
                except* MetadataUnavailableError as group:
                    logger.warning("commits_interrupted", cause=str(group.exceptions[0]))
                except* UnavailableError:
                    self._record_blob_failure()
                    raise
                owner.log = await self._reopen_log()
        finally:
            self.owner = None
            owner.release_requests()

    def _record_blob_failure(self) -> None:
        """After a repeated failure, leave the partition to a standby. A bad link passes the empty blob."""
        time_s = time.monotonic()
        if time_s - self._failed_at_s < REPEATED_FAILURE_WINDOW_S and len(self.membership.owner_names) > 1:
            self._backoff_until_s = time_s + BACKOFF_FACTOR * self.config.failover_timeout_s
        self._failed_at_s = time_s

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
            group.create_task(self._watch_link())
            if self.index == 0:
                monitor = QualityMonitor(self.tracker, self._fetch_figures)
                group.create_task(monitor.follow_rounds())
                collector = SumsCollector(self.tracker, self.sums, self.blobs.read_blob)
                group.create_task(Leader(self.tracker, self.blobs, collector, monitor).run_rounds())
