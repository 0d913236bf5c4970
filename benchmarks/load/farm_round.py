"""One farm's part in a round, in real time: the gateway's own round core, with modelled sensors and jobs.

Thousands of gateways share an event loop, so a sensor's request gets no timer of its own. Each gateway keeps
its events in a heap, and passes the due ones to the core with their scheduled times. A real gateway has its
own processor, so a busy generator must not delay a job. It can delay a request, which `lag_s` shows.
"""

import asyncio
import heapq
import itertools
import math
import time
from array import array
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from joulefed.config import ClientConfig
from joulefed.errors import UnavailableError
from joulefed.gateway.backhaul.round_tracker import BACKHAUL_TIMEOUT_S
from joulefed.gateway.round.core import RoundCore
from joulefed.protocol.messages import Batch, CheckIns, RoundStatus
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.protocol.sensor_timing import MAX_RETRY_DELAY_S
from load.farms import FarmGateway, GeneratedFarm
from load.jobs import EventHandler, JobTimeline

# Events alone wake a gateway no more often: normally, and while its terms defer reports and batches.
EVENT_INTERVAL_S, DEFERRED_EVENT_INTERVAL_S = 0.1, 0.5
TIMER_RESOLUTION_S = 0.001


@dataclass
class RoundRecord:
    """What one gateway observed. Times are on the monotonic clock, which all processes share."""

    check_in_times_s: array = field(default_factory=partial(array, "d"))  # Pairs: its report, the reply.
    update_times_s: array = field(default_factory=partial(array, "d"))  # Pairs: its batch, the receipt.
    late_update_count: int = 0
    report_count: int = 0
    batch_count: int = 0
    offer_count: int = 0
    early_offer_count: int = 0  # Received before the opening.
    hand_over_count: int = 0
    is_announced: bool = False  # Whether the gateway knew of the round before its opening.
    lag_s: float = 0.0  # The longest delay of a timer.
    version_fetched_at_s: float = math.nan


class StormGateway(FarmGateway):
    def __init__(self, config: ClientConfig, farm: GeneratedFarm) -> None:
        super().__init__(config, farm)
        self._core = RoundCore(farm.gateway_id, farm.gateway_profile, BACKHAUL_TIMEOUT_S)
        self._record = RoundRecord()
        self._events: list[tuple[float, int, EventHandler, int]] = []
        self._event_numbers = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf
        self._in_flight_bytes: list[int] = []
        self._requests: set[asyncio.Task] = set()
        self._held_fetch: asyncio.Task | None = None
        self._failure: asyncio.Future = asyncio.Future()

    async def connect(self) -> None:
        await super().connect()
        self._core.record_connection(self.connection_number)

    async def prepare_round(self) -> None:
        """Do the generator's own work before the round is announced."""
        self.farm.start_period()
        sensors = [sensor for _, sensor in self.farm.wakes]
        self._check_ins = dict(zip(sensors, self.farm.build_check_ins(sensors), strict=True))
        self._requested_at_s: dict[int, float] = {}
        self._jobs = JobTimeline(self.farm, self)
        self._record = RoundRecord()
        self._events.clear()

    async def run_round(self, round_id: int, opening_s: float) -> RoundRecord:
        """Return once the gateway holds the version. Its last report follows in the background."""
        self._round_id = round_id
        for wake_s, sensor in self.farm.wakes:
            self.schedule_event(opening_s + wake_s, self._answer_request, sensor)
        self._send_due_requests(time.monotonic())
        await next(asyncio.as_completed([self._fetch_next_version(), self._failure]))
        record, self._record = self._record, RoundRecord()
        return record

    def record_status(self, status: RoundStatus) -> None:
        super().record_status(status)
        now_s = self._handle_due_events()
        self._record.is_announced |= status.opening_after_s > 0
        self._core.record_status(status, now_s)
        self._send_due_requests(now_s)

    def schedule_event(self, time_s: float, handle_event: EventHandler, sensor: int) -> None:
        heapq.heappush(self._events, (time_s, next(self._event_numbers), handle_event, sensor))

    def record_upload(self, sensor: int, now_s: float) -> None:
        self._core.record_upload(self.farm.sensor_ids[sensor])

    def record_lost_upload(self, sensor: int, now_s: float) -> None:
        self._core.record_lost_job(self._round_id, self.farm.sensor_ids[sensor], now_s)

    def record_update(self, sensor: int, now_s: float) -> None:
        status, blocks = self._core.view.status, self.updates.slices[sensor].tobytes()
        self._core.record_update(status.round_id, status.version, self.farm.sensor_ids[sensor], blocks)

    async def _fetch_next_version(self) -> None:
        await self.wait_for_round_end(self._round_id)
        if self._held_fetch:
            await self._held_fetch
        if self.model.version < self.status.version:
            await self.fetch_version()
        self._record.version_fetched_at_s = time.monotonic()
        while self._in_flight_bytes:
            await asyncio.wait(self._requests)

    def _answer_request(self, sensor: int, now_s: float) -> None:
        check_in = self._check_ins[sensor]
        if waited_s := now_s - self._requested_at_s.setdefault(sensor, now_s):
            check_in = replace(check_in, age_s=check_in.age_s + waited_s, profile=None)
        try:
            decision = self._core.answer_check_in(check_in, now_s)
            if decision.reason is DecisionReason.UNREGISTERED:
                check_in = replace(check_in, profile=self.farm.profiles[sensor])
                decision = self._core.answer_check_in(check_in, now_s)
        except UnavailableError:
            self.schedule_event(now_s + MAX_RETRY_DELAY_S, self._answer_request, sensor)
            return
        if decision.mode is not Mode.SIT_OUT:
            self.farm.charge_job(sensor, self._round_id, decision.estimated_j)
            self._jobs.start_job(sensor, decision.mode, now_s + (decision.wait_s or 0.0))
        elif decision.wait_s is not None:
            self.schedule_event(
                now_s + max(decision.wait_s, TIMER_RESOLUTION_S), self._answer_request, sensor
            )

    def _handle_due_events(self) -> float:
        """Return the current time. A round's close ends its jobs, and no later poll reaches the backhaul."""
        events, now_s, status = self._events, time.monotonic(), self._core.view.status
        if events and status.round_id == self._round_id and status.phase is not RoundPhase.OPEN:
            events.clear()
        while events and events[0][0] <= now_s:
            time_s, _, handle_event, sensor = heapq.heappop(events)
            handle_event(sensor, time_s)
        return now_s

    def _send_due_requests(self, now_s: float) -> None:
        core = self._core
        if core.get_report_time() <= now_s and (report := core.take_report(now_s)):
            self._start_request(self._send_report(report, now_s))
        if core.get_seal_time(self._in_flight_bytes) <= now_s:
            for round_id, version, sensor_ids in core.take_update_groups(now_s):
                status = replace(core.view.status, round_id=round_id, version=version)
                sensors = [self.farm.sensor_indexes[sensor_id] for sensor_id in sensor_ids]
                batch = self.updates.build_batch(status, sensors, self.precision_bits)
                self._in_flight_bytes.append(len(batch.sums))
                self._start_request(self._send_batch(batch, now_s))
        if core.get_fetch_time() <= now_s:
            self._held_fetch = self._start_request(self.fetch_version(core.take_fetch_hold(now_s)))
        due_s = min(core.get_report_time(), core.get_fetch_time(), core.get_seal_time(self._in_flight_bytes))
        if self._events:
            is_deferring = now_s < core.get_fetch_time() < math.inf
            interval_s = DEFERRED_EVENT_INTERVAL_S if is_deferring else EVENT_INTERVAL_S
            due_s = min(due_s, max(self._events[0][0], now_s + interval_s * (len(self._events) > 1)))
        if due_s < self._timer_at_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at_s = max(due_s, now_s)
            delay_s = self._timer_at_s - time.monotonic() + TIMER_RESOLUTION_S
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._record.lag_s = max(self._record.lag_s, time.monotonic() - self._timer_at_s)
        self._timer_at_s = math.inf
        try:
            self._send_due_requests(self._handle_due_events())
        except Exception as error:
            self._failure.set_exception(error)

    def _start_request(self, request) -> asyncio.Task:
        task = asyncio.create_task(request)
        self._requests.add(task)
        task.add_done_callback(self._finish_request)
        return task

    def _finish_request(self, task: asyncio.Task) -> None:
        self._requests.remove(task)
        if (error := task.exception()) and not self._failure.done():
            self._failure.set_exception(error)

    async def _send_report(self, report: CheckIns, sent_at_s: float) -> None:
        self._record.report_count += 1
        reply = await self.client.send_request(report)
        now_s = self._handle_due_events()
        self._core.record_reply(reply, now_s)
        self._record.hand_over_count += len(report.hand_overs)
        self._record.offer_count += len(reply.offers)
        self._record.early_offer_count += len(reply.offers) * (reply.status.opening_after_s > 0)
        self._record.check_in_times_s.extend((sent_at_s, now_s) * len(report.check_ins))
        self._send_due_requests(now_s)

    async def _send_batch(self, batch: Batch, sent_at_s: float) -> None:
        self._record.batch_count += 1
        if await self.upload_batch(batch):
            self._record.update_times_s.extend((sent_at_s, time.monotonic()) * len(batch.members))
        else:
            self._record.late_update_count += len(batch.members)
        self._in_flight_bytes.remove(len(batch.sums))
        self._send_due_requests(self._handle_due_events())
