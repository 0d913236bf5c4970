"""One gateway's part in a round, in real time: its own round core, with modelled sensors, jobs and backhaul.

Thousands of gateways share an event loop, so a sensor's request gets no timer of its own. Each gateway keeps
its events in a heap, and passes the due ones to the core with their scheduled times. A real gateway has its
own processor, so a busy generator must not delay a job. It can delay a request, which `lag_s` shows.

The scenario's clock runs in real time during a round, and skips the rest of the period.
"""

import asyncio
import heapq
import itertools
import math
import time
from collections.abc import Coroutine

from msgspec.structs import replace

from joulefed.config import ClientConfig
from joulefed.errors import UnavailableError
from joulefed.gateway.backhaul.round_tracker import BACKHAUL_TIMEOUT_S
from joulefed.gateway.round.core import RoundCore
from joulefed.learning.blocks import Blocks
from joulefed.protocol.messages import Batch, CheckIn, CheckIns, Decision, RequestUpload, RoundStatus
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_timing import increase_retry_delay
from joulefed.protocol.settings import ModelLayout
from joulefed.protocol.uploads import estimate_content_size
from load.backhaul import TIMER_RESOLUTION_S, BackhaulLink, ShapedTransport
from load.farms import GeneratedFarm
from load.fleet import FarmGateway
from load.jobs import EventHandler, JobTimeline
from load.records import PeriodTraffic, RoundRecord

# Events alone wake a gateway no more often: normally, and while its terms defer reports and batches.
EVENT_INTERVAL_S, DEFERRED_EVENT_INTERVAL_S = 0.1, 0.5
IDLE_POLL_INTERVAL_S = 2.0


class StormGateway(FarmGateway):
    def __init__(self, config: ClientConfig, farm: GeneratedFarm, siblings: list["StormGateway"]) -> None:
        self.link = BackhaulLink(farm.world, farm.gateway_indexes[len(siblings)])
        self._transport = ShapedTransport(config.tls, self.link)
        super().__init__(config, farm, siblings, self._transport)
        self.is_powered = True
        self._core = self._create_core()
        self._round_id = -1
        self._record = RoundRecord()
        self._traffic = PeriodTraffic()
        self._events: list[tuple[float, int, EventHandler, int]] = []
        self._event_numbers = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf
        self._unanswered_batches: dict[asyncio.Task, tuple[Batch, float]] = {}  # With when it was due.
        self._asked_at_s = math.inf  # The first request for the admission of the waiting updates.
        self._requests: set[asyncio.Task] = set()
        self._fetch: asyncio.Task | None = None
        self._failure: asyncio.Future = asyncio.Future()

    async def connect(self) -> None:
        await super().connect()
        self._core.record_connection(self.declaration.connection_number)

    async def prepare_round(self) -> None:
        """Do the generator's own work before the round is announced."""
        if self.slot == 0:
            self.farm.start_period()
            sensors = [sensor for _, sensor in self.farm.wakes]
            self._check_ins = dict(zip(sensors, self.farm.build_check_ins(sensors), strict=True))
        else:
            self._check_ins = self.siblings[0]._check_ins
        self._requested_at_s: dict[int, float] = {}
        self._retry_delays_s: dict[int, float] = {}
        self._jobs = JobTimeline(self.farm, self, self.slot)
        self._record = RoundRecord()
        self._events.clear()
        self._asked_at_s = math.inf
        self._take_traffic()
        await self._transport.close_post_connections()

    async def run_round(self, round_id: int, opening_s: float) -> RoundRecord:
        """Return once the gateway holds the version. Its last report follows in the background."""
        self._round_id = round_id
        self.fetched_bytes = 0
        self.farm.set_opening_time(opening_s)
        self.link.start_period(self.farm.origin_s)
        nearest_slots = self.farm.goodput_bps.argmax(axis=1).tolist()
        for wake_s, sensor in self.farm.wakes:
            if nearest_slots[sensor] == self.slot:
                self.schedule_event(opening_s + wake_s, self._answer_request, sensor)
        self._send_due_requests(time.monotonic())
        await next(asyncio.as_completed([self._finish_round(opening_s), self._failure]))
        record, self._record = self._record, RoundRecord()
        record.lag_s = max(record.lag_s, self.link.lag_s)
        record.link_busy_times_s = self.link.busy_times_s[:]
        record.connection_attempt_count = self.link.connection_attempt_count
        record.handshake_count = len(self.link.handshake_times_s)
        record.connected_at_s = min(self.link.handshake_times_s, default=math.nan)
        record.version_bytes = self.fetched_bytes
        record.backhaul_bps = self.link.rate_bps
        record.sensor_count = len(self.farm.sensor_ids)
        return record

    async def finish_period(self, timeout_s: float) -> PeriodTraffic:
        """Wait up to `timeout_s` for the gateway's deferred reports, and return the period's traffic."""
        end_s = time.monotonic() + timeout_s
        while self.is_powered and time.monotonic() < end_s:
            report_at_s = self._core.get_report_time()
            if not self._requests and report_at_s > end_s:
                break
            await asyncio.sleep(IDLE_POLL_INTERVAL_S)
        return self._take_traffic()

    def _take_traffic(self) -> PeriodTraffic:
        traffic, self._traffic = self._traffic, PeriodTraffic()
        traffic.sent_bytes = self.link.uplink.delivered_bytes
        traffic.received_bytes = self.link.downlink.delivered_bytes
        traffic.repeated_bytes = self._transport.repeated_bytes
        self._transport.repeated_bytes = 0
        self.link.uplink.delivered_bytes = self.link.downlink.delivered_bytes = 0
        return traffic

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
        self._add_update(sensor, self._core.view.status.version, self.updates.slices[sensor], self.layout)

    def _add_update(
        self, sensor: int, version: int, blocks: Blocks, layout: ModelLayout, model_id: int = DEFAULT_MODEL_ID
    ) -> None:
        size_bytes = estimate_content_size(len(blocks) * layout.block_size, self.precision_bits)
        sensor_id = self.farm.sensor_ids[sensor]
        self._core.record_update(self._round_id, version, sensor_id, blocks.tobytes(), model_id, size_bytes)

    def get_idle_time(self) -> float:
        return self._core.get_idle_time(time.monotonic())

    def _create_core(self) -> RoundCore:
        return RoundCore(
            self.farm.gateway_ids[self.slot], self.profile, BACKHAUL_TIMEOUT_S, self.farm.farm_id
        )

    async def _finish_round(self, opening_s: float) -> None:
        await self.wait_for_round_end(self._round_id)
        while pending := [task for task in (self._fetch, *self._unanswered_batches) if task]:
            await asyncio.wait(pending)

    def _answer_request(self, sensor: int, now_s: float) -> None:
        """The sensor asks the farm's gateways in the order of its links, until one answers."""
        check_in = self._check_ins[sensor]
        if waited_s := now_s - self._requested_at_s.setdefault(sensor, now_s):
            check_in = replace(check_in, age_s=check_in.age_s + waited_s, profile=None)
        link_scale = self.farm.get_link_scale(now_s)
        if link_scale != 1:
            scaled_bps = {
                name: link_scale * goodput_bps for name, goodput_bps in check_in.goodput_bps.items()
            }
            check_in = replace(check_in, goodput_bps=scaled_bps)
        decision = None
        for gateway in self._rank_siblings(sensor) if link_scale else ():
            decision = gateway._answer_check_in(sensor, check_in, now_s)
            if gateway is not self:
                gateway._send_due_requests(time.monotonic())
            if decision is not None:
                break
        if decision is None:
            delay_s = self._retry_delays_s[sensor] = increase_retry_delay(
                self._retry_delays_s.get(sensor, 0.0)
            )
            self.schedule_event(now_s + float(delay_s), self._answer_request, sensor)
            return
        self._retry_delays_s.pop(sensor, None)
        if decision.mode is not Mode.SIT_OUT:
            self._start_job(sensor, decision, now_s)
        elif decision.wait_s is not None:
            poll_at_s = now_s + max(decision.wait_s, TIMER_RESOLUTION_S)
            self.schedule_event(poll_at_s, self._answer_request, sensor)

    def _rank_siblings(self, sensor: int) -> list["StormGateway"]:
        if len(self.siblings) == 1:
            return self.siblings
        return sorted(self.siblings, key=lambda gateway: -self.farm.goodput_bps[sensor, gateway.slot])

    def _answer_check_in(self, sensor: int, check_in: CheckIn, now_s: float) -> Decision | None:
        """Return None if this gateway is off, or has no backhaul."""
        if not self.is_powered:
            return None
        if self.farm.scenario.sensor.reading_bytes is not None:
            check_in = replace(check_in, missing_bytes=self.farm.count_upload_bytes(sensor, self.slot))
        try:
            decision = self._core.answer_check_in(check_in, now_s)
            if decision.reason is DecisionReason.UNREGISTERED:
                check_in = replace(check_in, profile=self.farm.profiles[sensor])
                decision = self._core.answer_check_in(check_in, now_s)
        except UnavailableError:
            return None
        return decision

    def _start_job(self, sensor: int, job: Decision, now_s: float) -> None:
        self._record.job_count += 1
        self.farm.charge_job(sensor, self._round_id, job.estimated_j)
        gateway = self.siblings[self.farm.gateway_ids.index(job.gateway_id)]
        if gateway.is_powered:
            gateway._jobs.start_job(sensor, job.mode, now_s + (job.wait_s or 0.0))
        if gateway is not self:
            gateway._send_due_requests(time.monotonic())

    def _has_round_closed(self, round_id: int) -> bool:
        return self._core.view.has_closed(round_id)

    def _handle_due_events(self) -> float:
        """Return the current time. A round's close ends its jobs, and no later poll reaches the backhaul."""
        events, now_s = self._events, time.monotonic()
        if events and any(gateway._has_round_closed(self._round_id) for gateway in self.siblings):
            events.clear()
        while events and events[0][0] <= now_s:
            time_s, _, handle_event, sensor = heapq.heappop(events)
            handle_event(sensor, time_s)
        return now_s

    def _get_seal_time(self) -> float:
        return self._core.get_seal_time([len(batch.sums) for batch, _ in self._unanswered_batches.values()])

    def _get_fetch_time(self) -> float:
        if self._fetch is not None or self.model is None:
            return math.inf
        return -math.inf if self._is_outdated() else self._core.get_fetch_time()

    def _is_outdated(self) -> bool:
        return self.model.version < self.status.version

    def _send_due_requests(self, now_s: float) -> None:
        core = self._core
        if core.get_report_time() <= now_s and (report := core.take_report(now_s)):
            self._start_request(self._send_report(core, report, now_s))
        if self._get_seal_time() <= now_s:
            if request := core.take_upload_request():
                self._asked_at_s = min(self._asked_at_s, now_s)
                self._start_request(self._request_upload(core, request))
            else:
                self._seal_batches(now_s)
        if self._get_fetch_time() <= now_s:
            hold_s = 0.0 if self._is_outdated() else core.take_fetch_hold(now_s)
            self._fetch = self._start_request(self._fetch_next_version(hold_s))
        due_s = min(core.get_report_time(), self._get_fetch_time(), self._get_seal_time())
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

    async def _request_upload(self, core: RoundCore, request: RequestUpload) -> None:
        admission = await self.client.send_request(request)
        now_s = self._handle_due_events()
        core.record_admission(admission.action, now_s)
        self._send_due_requests(now_s)

    def _seal_batches(self, now_s: float) -> None:
        """The wait for admission counts as part of a batch's wait."""
        due_s = min(self._asked_at_s, now_s)
        self._asked_at_s = math.inf
        for round_id, version, sensor_ids in self._core.take_update_groups(now_s):
            if self._has_round_closed(round_id):  # The daemon does not send them either.
                self._record.late_update_count += len(sensor_ids)
                continue
            status = replace(self._core.view.status, round_id=round_id, version=version)
            sensors = [self.farm.sensor_indexes[sensor_id] for sensor_id in sensor_ids]
            batch = self._build_batch(status, sensors)
            self._unanswered_batches[self._start_request(self._send_batch(batch, due_s))] = (batch, due_s)

    def _build_batch(self, status: RoundStatus, sensors: list[int]) -> Batch:
        return self.updates.build_batch(status, sensors, self.precision_bits)

    def _handle_timer(self) -> None:
        self._record.lag_s = max(self._record.lag_s, time.monotonic() - self._timer_at_s)
        self._timer_at_s = math.inf
        try:
            self._send_due_requests(self._handle_due_events())
        except Exception as error:
            self._failure.set_exception(error)

    def _start_request(self, request: Coroutine) -> asyncio.Task:
        task = asyncio.create_task(request)
        self._requests.add(task)
        task.add_done_callback(self._finish_request)
        return task

    def _finish_request(self, task: asyncio.Task) -> None:
        self._requests.remove(task)
        if not task.cancelled() and task.exception() and not self._failure.done():
            self._failure.set_exception(task.exception())

    async def _fetch_next_version(self, hold_s: float) -> None:
        previous_versions = self._list_versions()
        await self.fetch_version(hold_s)
        if self._list_versions() != previous_versions:
            self._record.version_fetched_at_s = time.monotonic() + self.get_decoding_delay()
        self._fetch = None
        self._send_due_requests(self._handle_due_events())

    def _list_versions(self) -> list[int]:
        return [held.version for _, held in self.list_held_models().values()]

    def get_decoding_delay(self) -> float:
        """Return the CPU time that the last fetch would have cost a gateway, but did not cost this one."""
        return 0.0

    async def _send_report(self, core: RoundCore, report: CheckIns, sent_at_s: float) -> None:
        self._record.report_count += 1
        self._traffic.report_count += 1
        reply = await self.client.send_request(report)
        now_s = self._handle_due_events()
        core.record_reply(reply, now_s)
        self._record.hand_over_count += len(report.hand_overs)
        self._record.offer_count += len(reply.offers)
        self._record.early_offer_count += len(reply.offers) * (reply.status.opening_after_s > 0)
        if report.check_ins:
            self._record.report_rows.extend((sent_at_s, now_s, len(report.check_ins)))
        self._send_due_requests(now_s)

    async def _send_batch(self, batch: Batch, sealed_at_s: float) -> None:
        self._record.batch_count += 1
        self._traffic.batch_count += 1
        self._record_receipt(batch, sealed_at_s, await self.upload_batch(batch))
        del self._unanswered_batches[asyncio.current_task()]
        self._send_due_requests(self._handle_due_events())

    def _record_receipt(self, batch: Batch, sealed_at_s: float, is_saved: bool) -> None:
        if is_saved:
            self._record.batch_rows.extend((sealed_at_s, time.monotonic(), len(batch.members)))
        else:
            self._record.late_update_count += len(batch.members)
