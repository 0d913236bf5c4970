"""One partition on one replica: a standby until it takes over, then the owner until it loses the head."""

import asyncio
import time

import aiohttp
import structlog
from msgspec.structs import astuple, replace

from joulefed.client.calls import call_endpoint
from joulefed.config import ReplicaConfig
from joulefed.coordinator.api.metrics import TAKEOVERS
from joulefed.coordinator.log.records import View, get_head_key
from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.log.writer import HEARTBEATS_PER_TIMEOUT, LogWriter, OwnershipLostError
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.takeover import TakeoverPolicy
from joulefed.coordinator.worker.leader import Leader
from joulefed.coordinator.worker.owner import PartitionOwner
from joulefed.coordinator.worker.quality_monitor import QualityMonitor
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.learning.aggregation import Accumulator
from joulefed.protocol.endpoints import PARTITION_FIGURES, PARTITION_SUMS, Endpoint, ParametersT, ResultT
from joulefed.protocol.operator import BlobQuery, Parameters
from joulefed.storage.refs import LOG_KINDS, BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore

RETRY_INTERVAL_S = 0.1
PRELOAD_FRACTION = 0.4  # Of the failover timeout: how long before a takeover the replay starts.
MAX_VIEW_AGE_FRACTION = 0.8  # Of the failover timeout.
CLAIM_ATTEMPT_COUNT = 5
SUMS_TIMEOUT_S = 2.0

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
        self._session = session
        self._partition: Partition | None = None
        replica_names = [replica.name for replica in config.replicas]
        self._takeover = TakeoverPolicy(config.name, replica_names, index, config.failover_timeout_s)

    async def run_partition(self) -> None:
        while True:
            try:
                # Python 3.11 leaves a cancellation request on the task of a TaskGroup that fails.
                await asyncio.create_task(self._own_partition(await self._wait_for_takeover()))
            except* OwnershipLostError:
                logger.info("ownership_lost", owner=self.tracker.view.heads[self.index].owner)
            except* UnavailableError as group:
                logger.warning("store_unavailable", cause=str(group.exceptions[0]))
            self._takeover.record_failure()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def run_retention(self) -> None:
        while True:
            view, changed = self.tracker.view, self.tracker.view_changed
            try:
                await self.blobs.set_retention_floor(
                    LOG_KINDS, view.heads[self.index].position.retained_round_id
                )
                await self.blobs.set_retention_floor([BlobKind.MODEL], view.control.pruned_round_id)
            except UnavailableError as error:
                logger.warning("retention_delayed", cause=str(error))
            await changed.wait()

    def get_owned_partition(self) -> Partition:
        if self.owner is None:
            raise UnavailableError(f"{self.config.name} does not own partition {self.index}")
        return self.owner.partition

    def get_sums(self, update_digest: str) -> Accumulator:
        """Return the sums of the round's updates, if `update_digest` is the last segment that has any."""
        partition = self.get_owned_partition()
        ref = partition.position.update_segment
        if partition.spec is None or ref is None or ref.digest != update_digest:
            raise UnavailableError(f"partition {self.index} does not hold the sums up to {update_digest}")
        return partition.accumulator

    async def call_owner(
        self,
        partition: int,
        endpoint: Endpoint[ParametersT, ResultT],
        parameters: ParametersT,
        timeout_s: float,
    ) -> ResultT:
        name = self.tracker.view.heads[partition].owner
        for replica in self.config.replicas:
            if replica.name == name:
                url = replica.get_worker_url(partition)
                return await call_endpoint(self._session, url, endpoint, parameters, timeout_s)
        raise UnavailableError(f"partition {partition} has no owner")

    async def _fetch_figures(self, partition: int) -> bytes:
        return await self.call_owner(partition, PARTITION_FIGURES, Parameters(), SUMS_TIMEOUT_S)

    async def _fetch_sums(self, view: View, update_segment: BlobRef) -> Accumulator:
        if update_segment.partition == self.index:
            return self.get_sums(update_segment.digest)
        query = BlobQuery(*astuple(update_segment))
        data = await self.call_owner(query.partition, PARTITION_SUMS, query, SUMS_TIMEOUT_S)
        return Accumulator.from_bytes(data, view.control.model.layout)

    async def _wait_for_takeover(self) -> LogWriter:
        timeout_s = self.config.failover_timeout_s
        while True:
            view = await self.tracker.read_view()
            due_s = self._takeover.schedule_takeover(view, time.monotonic())
            if due_s <= time.monotonic():
                if log := await self._claim_head(view):
                    return log
            elif due_s <= time.monotonic() + PRELOAD_FRACTION * timeout_s:
                await self._replay_to_head(view)
            else:
                self._partition = None
            await self._wait_for_next_read(due_s)

    async def _wait_for_next_read(self, takeover_due_s: float) -> None:
        """Wait one heartbeat interval, or longer while arriving segments show that the owner is alive."""
        timeout_s, started_at_s = self.config.failover_timeout_s, time.monotonic()
        latest_s = min(
            max(takeover_due_s, started_at_s + 0.01), started_at_s + MAX_VIEW_AGE_FRACTION * timeout_s
        )
        while True:
            read_at_s = (
                max(started_at_s, self.blobs.get_last_receive_time()) + timeout_s / HEARTBEATS_PER_TIMEOUT
            )
            if (delay_s := min(read_at_s, latest_s) - time.monotonic()) <= 0:
                return
            await asyncio.sleep(max(delay_s, 0.001))

    async def _claim_head(self, view: View) -> LogWriter | None:
        """Replay first and swap last, so that the head is never held by a worker that cannot serve."""
        position = view.heads[self.index].position
        # A worker that reaches the metadata store but no majority of disks must leave the head to others.
        await self.blobs.write_to_majority(BlobKind.SEGMENT, position.round_id, b"")
        await self._replay_to_head(view)
        key = get_head_key(self.index)
        for _ in range(CLAIM_ATTEMPT_COUNT):
            view = self.tracker.view
            if self._takeover.schedule_takeover(view, time.monotonic()) > time.monotonic():
                break
            head = replace(view.heads[self.index], owner=self.config.name)
            if claimed := await self.tracker.swap_values(view.select_revisions(key), {key: head}):
                partition = await self._replay_to_head(claimed)
                return LogWriter(self.config, self.tracker, self.blobs, partition, claimed.revisions[key])
        return None

    async def _replay_to_head(self, view: View) -> Partition:
        partition = self._partition or Partition(self.index, view.control.model.layout)
        self._partition = await replay_log(
            self.blobs.read_blob, partition, view.heads[self.index].position.newest
        )
        return self._partition

    async def _own_partition(self, log: LogWriter) -> None:
        logger.info("ownership_acquired", sequence=log.partition.position.sequence)
        TAKEOVERS.inc()
        self.owner = owner = PartitionOwner(self.config, self.tracker, self.blobs.read_blob, log)
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(owner.run_commits())
                group.create_task(owner.forward_status_changes())
                if self.index == 0:
                    monitor = QualityMonitor(self.tracker, self._fetch_figures)
                    group.create_task(monitor.follow_rounds())
                    group.create_task(
                        Leader(self.tracker, self.blobs, self._fetch_sums, monitor).run_rounds()
                    )
        finally:
            self.owner = None
            owner.release_requests()
