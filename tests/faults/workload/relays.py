"""The two ways in which a scripted gateway answers its sensors: by relay, or with offers."""

import asyncio
import contextlib
import math
from typing import TYPE_CHECKING

from joulefed.errors import UnavailableError
from joulefed.protocol.messages import (
    Admission,
    CheckIns,
    Decision,
    Decisions,
    Declare,
    LostJob,
    RoundStatus,
)
from joulefed.protocol.outcomes import UploadAction
from joulefed.runtime.tasks import gather_or_cancel
from tests.faults.workload.sensor import ScriptedSensor

if TYPE_CHECKING:
    from tests.faults.workload.gateway import WorkloadGateway

_BACKHAUL_TIMEOUT_S = 1.0  # Real seconds, so that a failover sends some sensors to a sibling.


class DirectRelay:
    """Takes no offers, and has many requests in flight."""

    def __init__(self, gateway: "WorkloadGateway") -> None:
        self._gateway = gateway
        self._answers: dict[ScriptedSensor, asyncio.Future] = {}
        self._lost_jobs: list[LostJob] = []
        self._model_ids: dict[str, int] = {}  # Of each sensor's last job. A sibling may run an added model.
        self._has_work = asyncio.Event()

    def record_declaration(self, declaration: Declare) -> None:
        pass

    def record_status(self, status: RoundStatus) -> None:
        pass

    def record_upload(self, round_id: int, sensor_id: str, is_lost: bool) -> None:
        if is_lost:
            self._lost_jobs.append(LostJob(round_id, sensor_id))

    def get_job_model(self, sensor_id: str) -> int:
        return self._model_ids[sensor_id]

    async def answer_sensor(self, sensor: ScriptedSensor) -> tuple[Decision, RoundStatus]:
        answer = self._answers[sensor] = asyncio.get_running_loop().create_future()
        self._has_work.set()
        return await answer

    async def send_reports(self) -> None:
        async for requests in self._gateway.pace_requests(self._has_work):
            relay = self._relay_check_ins(self._answers, tuple(self._lost_jobs))
            requests.add(self._gateway.context.start_task(relay))
            self._answers, self._lost_jobs = {}, []

    async def _relay_check_ins(
        self, answers: dict[ScriptedSensor, asyncio.Future], lost_jobs: tuple[LostJob, ...]
    ) -> None:
        gateway, reply = self._gateway, None
        while not isinstance(reply, Decisions):
            check_ins = [sensor.create_check_in(gateway.context.clock.get_time()) for sensor in answers]
            reply = await gateway.send_check_ins(CheckIns(gateway.version, check_ins, lost_jobs))
        self._model_ids |= {job.sensor_id: job.model_id for job in reply.job_terms}
        for answer, decision in zip(answers.values(), reply.decisions, strict=True):
            if not answer.cancelled():
                answer.set_result((decision, reply.status))


class CoreRelay:
    """Drives the product's round core. A crash replaces the whole object."""

    def __init__(self, gateway: "WorkloadGateway") -> None:
        self._gateway = gateway
        self._clock = clock = gateway.context.clock
        profile = gateway.create_profile(gateway.context.capacity)
        self.core = gateway.context.core_type(
            gateway.gateway_id, profile, _BACKHAUL_TIMEOUT_S * clock.time_scale, gateway.farm_id
        )
        self.has_crashed = False
        self._has_changed = asyncio.Event()
        self._may_seal = asyncio.Event()
        self._upload_count = 0  # In flight.

    def record_declaration(self, declaration: Declare) -> None:
        self.core.profile = declaration.profile
        self.core.record_connection(declaration.connection_number)
        self._has_changed.set()

    def record_status(self, status: RoundStatus) -> None:
        self.core.record_status(status, self._clock.get_time())
        self._may_seal.set()
        self._has_changed.set()

    def record_upload(self, round_id: int, sensor_id: str, is_lost: bool) -> None:
        if is_lost:
            self.core.record_lost_job(round_id, sensor_id, self._clock.get_time())
        else:
            self.core.record_upload(sensor_id)
        self._has_changed.set()
        self._may_seal.set()

    def record_update(
        self, round_id: int, version: int, sensor_id: str, blocks: bytes, model_id: int
    ) -> None:
        """The size is that of float32, so that a gateway with dense slices asks before it seals."""
        size_bytes = 4 * self.core.profile.slice_parameter_count
        self.core.record_update(round_id, version, sensor_id, blocks, model_id, size_bytes)
        self._may_seal.set()

    def get_job_model(self, sensor_id: str) -> int:
        return self.core.find_job_model(sensor_id) or 0

    async def answer_sensor(self, sensor: ScriptedSensor) -> tuple[Decision, RoundStatus]:
        if self.has_crashed:
            raise UnavailableError(f"{self._gateway.gateway_id} is down")
        self._has_changed.set()
        now_s = self._clock.get_time()
        return self.core.answer_check_in(sensor.create_check_in(now_s), now_s), self.core.view.status

    async def send_reports(self) -> None:
        """Also send the batches of the updates that `record_update` has passed to the core."""
        await gather_or_cancel(self._send_reports(), self._send_batches())

    async def _send_reports(self) -> None:
        while True:
            self._has_changed.clear()
            if (report := self.core.take_report(self._clock.get_time())) is None:
                await self._wait_for_event(self._has_changed, self.core.get_report_time())
            elif isinstance(reply := await self._gateway.send_check_ins(report), Decisions):
                self.core.record_reply(reply, self._clock.get_time())
                self._may_seal.set()
            else:
                self.core.record_failure(reply.detail, is_rejected=True)

    async def _send_batches(self) -> None:
        batch_bytes = self.core.profile.slice_parameter_count // 8
        while True:
            self._may_seal.clear()
            due_s = self.core.get_seal_time([batch_bytes] * self._upload_count)
            if due_s > self._clock.get_time():
                await self._wait_for_event(self._may_seal, due_s)
                continue
            if request := self.core.take_upload_request():
                reply = await self._gateway.client.send_request(request)
                action = reply.action if isinstance(reply, Admission) else UploadAction.SEND
                self.core.record_admission(action, self._clock.get_time())
                continue
            for group in self.core.take_update_groups(self._clock.get_time()):
                self._upload_count += 1
                upload = self._gateway.context.start_task(self._gateway.upload_updates(*group))
                upload.add_done_callback(self._finish_upload)

    def _finish_upload(self, _: asyncio.Task) -> None:
        self._upload_count -= 1
        self._may_seal.set()

    async def _wait_for_event(self, event: asyncio.Event, due_s: float) -> None:
        delay_s = (due_s - self._clock.get_time()) / self._clock.time_scale
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(max(delay_s, 0.002) if delay_s < math.inf else None):
                await event.wait()
