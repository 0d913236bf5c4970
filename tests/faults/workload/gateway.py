"""A scripted gateway that follows the protocol."""

import asyncio
import contextlib
import random
from collections import defaultdict
from collections.abc import Coroutine, Iterator
from dataclasses import dataclass, field

from joulefed.clock import Clock
from joulefed.protocol.messages import (
    Batch,
    CheckIns,
    Decisions,
    Declare,
    FetchModel,
    GatewayProfile,
    LostJob,
    ModelBlocks,
    Refused,
    Rejected,
    Reply,
    Request,
    RoundStatus,
)
from joulefed.protocol.outcomes import DecisionReason, ErrorCode, Mode, RoundPhase
from joulefed.protocol.settings import ModelLayout
from tests.faults.workload.batches import BatchFactory
from tests.faults.workload.client import ProbingClient, ProductClient
from tests.faults.workload.sensor import JOB_CPU_S, ScriptedSensor
from tests.support.scripted_gateway import ScriptedGateway

WAKE_WINDOW_S = 30.0
_MIN_BATCH_INTERVAL_S = 0.03  # Real seconds.
_DROPOUT_PROBABILITY = 0.05


@dataclass
class FleetContext:
    """What the gateways of one fleet share."""

    layout: ModelLayout
    clock: Clock
    generator: random.Random
    batches: BatchFactory
    capacity: int
    gateways: dict[str, "WorkloadGateway"] = field(default_factory=dict)
    tasks: set[asyncio.Task] = field(default_factory=set)
    errors: list[BaseException] = field(default_factory=list)
    drops_updates: bool = False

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
        self, context: FleetContext, client: ProbingClient | ProductClient, sensors: list[ScriptedSensor]
    ) -> None:
        super().__init__(SuspendableClient(client), context.layout)
        self.context = context
        self._sensors = sensors
        self._relay = self  # The gateway through which the sensors check in.
        self._block_gaps = (
            0,
            *(context.generator.randrange(context.layout.block_count // 4) for _ in range(3)),
        )
        self._version_ids = [0]  # Of the versions whose `_block_gaps` were fetched.
        self._version = self._round_id = 0
        self._waiting_sensors: dict[ScriptedSensor, asyncio.Future] = {}
        self._lost_jobs: list[LostJob] = []
        self._finished_sensors: dict[tuple[int, int], list[str]] = defaultdict(list)
        self._has_work = asyncio.Event()
        self._registration_lock = asyncio.Lock()

    async def register(self, capacity: int) -> Declare:
        """Like the daemon, use one connection at a time: concurrent ones keep outdating each other."""
        async with self._registration_lock:
            return await self.declare_profile(GatewayProfile(capacity, 4, JOB_CPU_S))

    @contextlib.contextmanager
    def keep_silent(self, substitute: "WorkloadGateway") -> Iterator[None]:
        """Send nothing, and let the sensors use `substitute`."""
        own_sensors = substitute._sensors
        self._relay, substitute._sensors = substitute, own_sensors + self._sensors
        with self.client.keep_suspended():
            yield
        self._relay, substitute._sensors = self, own_sensors

    def record_status(self, status: RoundStatus) -> None:
        if self.status is None:
            self.context.start_task(self._flush_queues(status.batch_interval_s))
        super().record_status(status)
        if status.version > self._version:
            self._version = status.version
            self.context.start_task(self.fetch_model(self._version))
        if status.phase == RoundPhase.OPEN and status.round_id != self._round_id:
            self._round_id = status.round_id
            self.start_round()

    def start_round(self) -> None:
        for sensor in self._sensors:
            if not sensor.is_awake:
                sensor.is_awake = True
                self.context.start_task(self._run_sensor(sensor))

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
        reply = await self.client.send_request(request)
        if isinstance(reply, ModelBlocks) and reply.block_count == len(self._block_gaps):
            self._version_ids.append(reply.version_id)

    async def send_check_ins(self, request: CheckIns) -> Decisions:
        reply = await self.client.send_request(request)
        while isinstance(reply, Rejected) and reply.code == ErrorCode.STALE_CONNECTION:  # After a restore.
            if self._registration_lock.locked():
                async with self._registration_lock:
                    pass
            else:
                await self.register(self.context.capacity)
            reply = await self.client.send_request(request)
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
        self._finished_sensors[round_id, version].append(sensor_id)
        self._has_work.set()

    async def _run_sensor(self, sensor: ScriptedSensor) -> None:
        context = self.context
        await context.clock.sleep(context.generator.uniform(0, self.wake_window_s))
        sensor.wake_up(context.clock.get_time())
        while True:
            answer = self._relay._waiting_sensors[sensor] = asyncio.get_running_loop().create_future()
            self._relay._has_work.set()
            decision, status = await answer
            sensor.is_registered = decision.reason != DecisionReason.UNREGISTERED
            if decision.mode != Mode.SIT_OUT or decision.wait_s is None or status.phase != RoundPhase.OPEN:
                break
            await context.clock.sleep(min(decision.wait_s, WAKE_WINDOW_S))
        if decision.mode != Mode.SIT_OUT and status.round_id > sensor.last_job_round_id:
            await context.clock.sleep(sensor.run_job(status.round_id, decision))
            gateway = context.gateways[decision.gateway_id]
            if not context.drops_updates and context.generator.random() > _DROPOUT_PROBABILITY:
                gateway.queue_update(status.round_id, status.version, sensor.sensor_id)
            elif decision.mode == Mode.OFFLOAD:
                gateway._lost_jobs.append(LostJob(status.round_id, sensor.sensor_id))
        sensor.is_awake = False

    async def _flush_queues(self, batch_interval_s: float) -> None:
        requests: set[asyncio.Task] = set()
        while True:
            requests = {task for task in requests if not task.done()}
            if len(requests) >= self.max_request_count:
                await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
            await self._has_work.wait()
            await asyncio.sleep(max(batch_interval_s / self.context.clock.time_scale, _MIN_BATCH_INTERVAL_S))
            self._has_work.clear()
            if self._waiting_sensors:
                relay = self._relay_check_ins(self._waiting_sensors, tuple(self._lost_jobs))
                requests.add(self.context.start_task(relay))
                self._waiting_sensors, self._lost_jobs = {}, []
            while self._finished_sensors:
                (round_id, version), sensor_ids = self._finished_sensors.popitem()
                requests.add(self.context.start_task(self.upload_updates(round_id, version, sensor_ids)))

    async def _relay_check_ins(
        self, answers: dict[ScriptedSensor, asyncio.Future], lost_jobs: tuple[LostJob, ...]
    ) -> None:
        check_ins = [sensor.create_check_in(self.context.clock.get_time()) for sensor in answers]
        reply = await self.send_check_ins(CheckIns(self._version, check_ins, lost_jobs))
        for answer, decision in zip(answers.values(), reply.decisions, strict=True):
            if not answer.cancelled():
                answer.set_result((decision, reply.status))
