"""A scripted gateway that follows the protocol."""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Coroutine, Iterator
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from joulefed.clock import Clock
from joulefed.errors import UnavailableError
from joulefed.gateway.round.core import RoundCore
from joulefed.protocol.messages import (
    Batch,
    CheckIns,
    Decision,
    Decisions,
    Declare,
    FetchCatalog,
    FetchModel,
    GatewayProfile,
    ModelBlocks,
    ModelDeclaration,
    Refused,
    Rejected,
    Reply,
    Request,
    RoundChanged,
    RoundStatus,
    WatchRound,
)
from joulefed.protocol.outcomes import DecisionReason, ErrorCode, LabelPolicy, Mode, RoundPhase
from joulefed.protocol.settings import ModelLayout
from tests.faults.history import History, ToldJob
from tests.faults.workload.batches import BatchFactory
from tests.faults.workload.client import ProbingClient, ProductClient
from tests.faults.workload.relays import CoreRelay, DirectRelay
from tests.faults.workload.sensor import JOB_CPU_S, ScriptedSensor
from tests.support.scripted_gateway import ScriptedGateway

WAKE_WINDOW_S = 30.0
_MIN_BATCH_INTERVAL_S = 0.03  # Real seconds.
_DROPOUT_PROBABILITY = 0.05
_EARLY_WAKE_S = 1.5  # Before the opening.
_ROAMING_PROBABILITY = 0.1  # The sensor tries any gateway of its farm first.
_LOST_JOB_REPLY_PROBABILITY = 0.03  # The sensor then asks again, at any gateway of its farm.
_RETRY_DELAY_S = 5.0
_SLICE_BLOCK_COUNT = 4


@dataclass
class FleetContext:
    """What the gateways of one fleet share."""

    layout: ModelLayout
    clock: Clock
    generator: random.Random
    batches: BatchFactory
    capacity: int
    history: History
    core_type: type[RoundCore]
    gateways: dict[str, "WorkloadGateway"] = field(default_factory=dict)
    tasks: set[asyncio.Task] = field(default_factory=set)
    errors: list[BaseException] = field(default_factory=list)
    drops_updates: bool = False
    declares_sensors: bool = False
    has_dense_slices: bool = False

    def start_task(self, coroutine: Coroutine) -> asyncio.Task:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task) -> None:
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.errors.append(task.exception())


class SuspendableClient:
    def __init__(self, client: ProbingClient | ProductClient) -> None:
        self.inner = client
        self._suspensions: list[asyncio.Event] = []

    @contextlib.contextmanager
    def keep_suspended(self) -> Iterator[None]:
        """Hold new requests."""
        self._suspensions.append(has_ended := asyncio.Event())
        try:
            yield
        finally:
            self._suspensions.remove(has_ended)
            has_ended.set()

    async def send_request(self, request: Request) -> Reply:
        while self._suspensions:
            await self._suspensions[0].wait()
        return await self.inner.send_request(request)


class WorkloadGateway(ScriptedGateway):
    fetches_steps = True
    wake_window_s = WAKE_WINDOW_S
    watch_timeout_s = 25.0
    max_request_count = 8  # In flight, like the gateway daemon. Further work waits and forms larger batches.

    def __init__(
        self,
        context: FleetContext,
        farm_id: str,
        gateway_id: str,
        client: ProbingClient | ProductClient,
        sensors: list[ScriptedSensor],
        takes_offers: bool,
    ) -> None:
        super().__init__(SuspendableClient(client), context.layout)
        self.context = context
        self._sensors = sensors
        self.farm_id = farm_id
        self.gateway_id = gateway_id
        self.declares_sensors = context.declares_sensors and takes_offers
        self.relay = CoreRelay(self) if takes_offers else DirectRelay(self)
        self._reporter: asyncio.Task | None = None
        self._access_gateway = self  # The gateway through which the sensors check in.
        self._block_gaps = (
            0,
            *(context.generator.randrange(context.layout.block_count // 4) for _ in range(3)),
        )
        if context.has_dense_slices:
            self._block_gaps = (0,) * context.layout.block_count
        self._version_ids = [0]  # Of the versions whose `_block_gaps` were fetched.
        self.version = self._round_id = 0
        self._runs_added_models = takes_offers
        self._catalog_revision = 0
        self._added_versions: dict[int, int] = defaultdict(int)  # By model id: the highest seen.
        self._added_version_ids: dict[int, list[int]] = defaultdict(lambda: [0])
        self._finished_sensors: dict[tuple[int, int, int], list[str]] = defaultdict(list)
        self._has_work = asyncio.Event()
        self._registration_lock, self._crash_lock = asyncio.Lock(), asyncio.Lock()

    def create_profile(self, capacity: int) -> GatewayProfile:
        profile = GatewayProfile(capacity, 4, JOB_CPU_S)
        if not self.declares_sensors:
            return profile
        layout = self.context.layout
        farm_gateways = (item for item in self.context.gateways.values() if item.farm_id == self.farm_id)
        return replace(
            profile,
            sensor_count=sum(len(gateway._sensors) for gateway in farm_gateways),
            slice_parameter_count=self._count_slice_blocks() * layout.block_size,
        )

    def _count_slice_blocks(self) -> int:
        return self.context.layout.block_count if self.context.has_dense_slices else _SLICE_BLOCK_COUNT

    async def register(self, capacity: int) -> Declare:
        """Like the daemon, use one connection at a time: concurrent ones keep outdating each other."""
        async with self._registration_lock:
            relay = self.relay  # A crash must not pass this connection to the next process.
            declaration = await self.declare_profile(self.create_profile(capacity))
            relay.record_declaration(declaration)
            self._declaration = declaration
            return declaration

    async def declare_capacity(self, capacity: int) -> None:
        """Unlike `register`, keep the connection, which can therefore still release its offers."""
        previous = self._declaration
        self.relay.core.profile = profile = replace(previous.profile, capacity=capacity)
        self._declaration = replace(previous, sequence=previous.sequence + 1, profile=profile)
        await self.client.send_request(self._declaration)

    @contextlib.asynccontextmanager
    async def keep_crashed(self) -> AsyncIterator[None]:
        """Lose the offers, the unreported hand-overs and the unsent updates, as an old disk would."""
        async with self._crash_lock:
            self.relay.has_crashed = True
            self._reporter.cancel()
            with self.client.keep_suspended():
                yield
                self._finished_sensors.clear()
            self.relay = CoreRelay(self)
            self._reporter = self.context.start_task(self.relay.send_reports())
            await self.register(self.context.capacity)
            self.relay.record_status((await self.client.send_request(WatchRound(0))).status)

    @contextlib.contextmanager
    def keep_silent(self, substitute: "WorkloadGateway") -> Iterator[None]:
        """Send nothing, and let the sensors use `substitute`."""
        own_sensors = substitute._sensors
        self._access_gateway, substitute._sensors = substitute, own_sensors + self._sensors
        with self.client.keep_suspended():
            yield
        self._access_gateway, substitute._sensors = self, own_sensors

    def record_terms(self, reply: RoundChanged) -> None:
        super().record_terms(reply)
        added = [terms for terms in reply.models if terms.model_id]
        if added and reply.status.phase == RoundPhase.OPEN:
            versions = self.context.history.base_versions.setdefault(reply.status.round_id, {})
            versions |= {terms.model_id: terms.version for terms in added}
        if not added or not self._runs_added_models:
            return
        if reply.catalog_revision > self._catalog_revision:
            self._catalog_revision = reply.catalog_revision
            self.context.start_task(self._declare_models())
        for terms in added:
            if terms.version > self._added_versions[terms.model_id]:
                self._added_versions[terms.model_id] = terms.version
                self.context.start_task(self._fetch_added_model(terms.model_id, terms.version))

    async def _declare_models(self) -> None:
        """Declare even the models whose trial omits this farm, which must get no job for them."""
        async with self._registration_lock:
            catalog = await self.client.send_request(FetchCatalog(self._catalog_revision))
            added = [entry for entry in catalog.models if entry.model_id]
            self.context.batches.layouts |= {entry.model_id: entry.layout for entry in added}
            self.model_declarations = tuple(
                ModelDeclaration(entry.model_id, LabelPolicy.RANDOMIZED) for entry in added
            )
            previous = self._declaration
            self._declaration = replace(
                previous, sequence=previous.sequence + 1, models=self.model_declarations
            )
            await self.client.send_request(self._declaration)

    async def _fetch_added_model(self, model_id: int, min_version: int) -> None:
        base_ids = self._added_version_ids[model_id]
        request = FetchModel(min_version, base_id=self.context.generator.choice(base_ids), model_id=model_id)
        base_ids.append((await self.client.send_request(request)).version_id)

    def record_status(self, status: RoundStatus) -> None:
        if self.status is None:
            self.context.start_task(self._flush_updates())
            self._reporter = self.context.start_task(self.relay.send_reports())
        super().record_status(status)
        self.relay.record_status(status)
        if status.version > self.version:
            self.version = status.version
            self.context.start_task(self.fetch_model(self.version))
        if status.phase == RoundPhase.OPEN and status.round_id != self._round_id:
            self._round_id = status.round_id
            self.start_round()

    def start_round(self) -> None:
        for sensor in self._sensors:
            if not sensor.is_awake:
                sensor.is_awake = True
                self.context.start_task(self._run_sensor(sensor, self.status.opening_after_s))

    def create_fetch(self, min_version: int) -> FetchModel:
        block = self.context.generator.randrange(1, self.context.layout.block_count)
        return FetchModel(min_version, bytes(4) + block.to_bytes(4, "little"))

    async def fetch_model(self, min_version: int) -> None:
        """With `fetches_steps`, fetch by steps, from the last version or from any earlier one."""
        request = self.create_fetch(min_version)
        if self.fetches_steps:
            base_ids = self.context.generator.choice((self._version_ids, self._version_ids[-1:]))
            base_id = self.context.generator.choice(base_ids)
            request = FetchModel(min_version, block_gaps=self._block_gaps, base_id=base_id)
            request = replace(request, accepts_chunks=self.context.has_dense_slices)
        reply = await self.client.send_request(request)
        if isinstance(reply, ModelBlocks) and reply.block_count == len(self._block_gaps):
            self._version_ids.append(reply.version_id)

    async def send_check_ins(self, request: CheckIns) -> Decisions | Rejected:
        """A restored cluster rejects the request. The gateway has then registered again."""
        reply = await self.client.send_request(request)
        if isinstance(reply, Rejected):
            assert reply.code == ErrorCode.STALE_CONNECTION, reply
            if self._registration_lock.locked():
                async with self._registration_lock:
                    pass
            else:
                await self.register(self.context.capacity)
        return reply

    async def upload_updates(self, round_id: int, version: int, sensor_ids: list[str]) -> None:
        await self.send_batch(self.context.batches.create_batch(round_id, version, sensor_ids))

    async def send_batch(self, batch: Batch) -> None:
        """Send `batch`, and seal again the members that a refusal does not name."""
        reply = await self.client.send_request(batch)
        if isinstance(reply, Refused) and reply.refusals:
            refused_ids = {refusal.sensor_id for refusal in reply.refusals}
            for member in batch.members:
                if member.sensor_id not in refused_ids:
                    self.queue_update(batch.round_id, batch.base_version, member.sensor_id)

    def queue_update(self, round_id: int, version: int, sensor_id: str) -> None:
        model_id = self.context.batches.job_models.get((round_id, sensor_id), 0)
        if self.declares_sensors:
            blocks = np.arange(self._count_slice_blocks(), dtype="<u4").tobytes()
            self.relay.record_update(round_id, version, sensor_id, blocks, model_id)
        else:
            self._finished_sensors[round_id, version, model_id].append(sensor_id)
            self._has_work.set()

    async def pace_requests(self, has_work: asyncio.Event) -> AsyncIterator[set[asyncio.Task]]:
        """Yield the requests in flight whenever the caller may add to them."""
        requests: set[asyncio.Task] = set()
        while True:
            requests = {task for task in requests if not task.done()}
            if len(requests) >= self.max_request_count:
                await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
            await has_work.wait()
            await asyncio.sleep(
                max(self.status.batch_interval_s / self.context.clock.time_scale, _MIN_BATCH_INTERVAL_S)
            )
            has_work.clear()
            yield requests

    async def _flush_updates(self) -> None:
        async for requests in self.pace_requests(self._has_work):
            while self._finished_sensors:
                (round_id, version, _), sensor_ids = self._finished_sensors.popitem()
                requests.add(self.context.start_task(self.upload_updates(round_id, version, sensor_ids)))

    async def _run_sensor(self, sensor: ScriptedSensor, opening_after_s: float) -> None:
        context = self.context
        await context.clock.sleep(
            max(opening_after_s + context.generator.uniform(-_EARLY_WAKE_S, self.wake_window_s), 0.0)
        )
        sensor.wake_up(context.clock.get_time())
        decision, status, model_id = await self._poll_for_decision(sensor)
        if decision.mode != Mode.SIT_OUT and status.round_id > sensor.last_job_round_id:
            await context.clock.sleep(sensor.run_job(status.round_id, decision))
            gateway = context.gateways[decision.gateway_id]
            is_lost = context.drops_updates or context.generator.random() < _DROPOUT_PROBABILITY
            version = status.version
            if model_id:
                context.batches.job_models[status.round_id, sensor.sensor_id] = model_id
                version = context.history.base_versions.get(status.round_id, {}).get(model_id)
                is_lost |= version is None  # No watch has delivered the round.
            if decision.mode == Mode.OFFLOAD:
                gateway.relay.record_upload(status.round_id, sensor.sensor_id, is_lost)
            if not is_lost:
                gateway.queue_update(status.round_id, version, sensor.sensor_id)
        sensor.is_awake = False

    async def _poll_for_decision(self, sensor: ScriptedSensor) -> tuple[Decision, RoundStatus, int]:
        """Return a job with its model, or a final sit-out. Record every job that `sensor` is sent."""
        context, generator = self.context, self.context.generator

        def choose_gateway() -> WorkloadGateway:
            return context.gateways[generator.choice(sensor.gateway_ids)]

        gateway = choose_gateway() if generator.random() < _ROAMING_PROBABILITY else self
        while True:
            gateway = gateway._access_gateway
            check_in = sensor.create_check_in(context.clock.get_time())
            relay = gateway.relay
            try:
                decision, status = await relay.answer_sensor(sensor)
            except UnavailableError:
                gateway, sensor.is_registered = choose_gateway(), False
                await context.clock.sleep(_RETRY_DELAY_S)
                continue
            sensor.is_registered = decision.reason != DecisionReason.UNREGISTERED
            if decision.mode != Mode.SIT_OUT:
                model_id = relay.get_job_model(sensor.sensor_id)
                job = ToldJob(
                    time.monotonic(), gateway.gateway_id, status.round_id, check_in, decision, model_id
                )
                context.history.told_jobs.append(job)
                if generator.random() > _LOST_JOB_REPLY_PROBABILITY:
                    return decision, status, model_id
                gateway, sensor.is_registered = choose_gateway(), False
            elif decision.wait_s is None or status.phase != RoundPhase.OPEN:
                return decision, status, 0
            await context.clock.sleep(min(decision.wait_s or 0.0, WAKE_WINDOW_S))
            if decision.reason == DecisionReason.STALE_REPORT:
                sensor.measure_again(context.clock.get_time())
