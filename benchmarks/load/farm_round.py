"""One farm's part in a round, in real time: check-ins, polls, jobs, batches and the new version."""

import asyncio
import math
import time
from array import array
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from joulefed.gateway.round.waiting_updates import WaitingUpdates
from joulefed.protocol.messages import CheckIns, LostJob, RoundStatus
from joulefed.protocol.outcomes import Mode, RoundPhase
from joulefed.protocol.sensor_timing import INITIAL_LATENCY_S, choose_poll_time, update_latency
from load.batching import Arrival, Batcher
from load.farms import FarmGateway
from load.jobs import JobTimeline


@dataclass
class RoundRecord:
    """What one gateway observed. Times are on the monotonic clock, which all processes share."""

    check_in_times_s: array = field(default_factory=partial(array, "d"))  # Pairs: arrival, answer.
    update_times_s: array = field(default_factory=partial(array, "d"))  # Pairs: due time, acknowledgement.
    late_update_count: int = 0
    request_count: int = 0
    is_announced: bool = False  # Whether the gateway knew of the round before its opening.
    version_fetched_at_s: float = math.nan


class StormGateway(FarmGateway):
    _decision_latency_s = INITIAL_LATENCY_S

    async def prepare_round(self) -> None:
        """Do the generator's own work before the round opens."""
        self.farm.start_period()
        self._jobs = JobTimeline(self.farm, self._add_update)
        self._record = RoundRecord()
        self._waiting = WaitingUpdates()
        self._hold_ends_s: dict[int, float] = {}
        self._open_status: RoundStatus

    async def run_round(self, round_id: int, opening_s: float) -> RoundRecord:
        farm, record = self.farm, self._record
        window_end_s = opening_s + farm.scenario.fleet.wake_window_s
        async with asyncio.TaskGroup() as tasks:
            self._check_ins = Batcher(self.status.batch_interval_s, self._send_check_ins, tasks)
            self._batches = Batcher(self.status.batch_interval_s, self._send_batch, tasks)
            self._check_ins.add_arrivals((opening_s + wake_s, sensor) for wake_s, sensor in farm.wakes)
            ended_at_s = await self.wait_for_round_end(round_id)
            self._jobs.cancel_jobs()
            tasks.create_task(self._check_ins.drain_arrivals(max(window_end_s, ended_at_s)))
            tasks.create_task(self._batches.drain_arrivals(ended_at_s))
            await self.fetch_version()
            record.version_fetched_at_s = time.monotonic()
        record.request_count = self._check_ins.request_count + self._batches.request_count
        return record

    def _add_update(self, finish_s: float, sensor: int) -> None:
        asyncio.get_running_loop().call_later(
            finish_s - time.monotonic(), self._store_update, self._jobs, finish_s, sensor
        )

    def _store_update(self, jobs: JobTimeline, finish_s: float, sensor: int) -> None:
        if not jobs.is_cancelled:
            blocks = self.updates.slices[sensor].tobytes()
            self._waiting.add_update(0, 0, str(sensor), blocks, self._hold_ends_s[sensor])
            self._release_updates(jobs, finish_s)

    def _release_updates(self, jobs: JobTimeline, now_s: float) -> None:
        if jobs.is_cancelled or (due_s := self._waiting.get_due_time()) == math.inf:
            return
        if due_s > now_s:
            asyncio.get_running_loop().call_later(
                due_s - time.monotonic(), self._release_updates, jobs, due_s
            )
            return
        for *_, sensors in self._waiting.take_groups():
            self._batches.add_arrivals((now_s, int(sensor)) for sensor in sensors)

    async def _send_check_ins(self, arrivals: list[Arrival]) -> None:
        farm, lost_offloads = self.farm, self._jobs.lost_offloads
        lost_jobs = tuple(
            LostJob(self._open_status.round_id, farm.sensor_ids[sensor]) for sensor in lost_offloads
        )
        lost_offloads.clear()
        check_ins = farm.build_check_ins([sensor for _, sensor in arrivals])
        sent_s = time.monotonic()
        reply = await self.client.send_request(CheckIns(self.status.version, check_ins, lost_jobs))
        now_s = time.monotonic()
        collection_delay_s = self._find_collection_time(sent_s, now_s) - now_s
        polls = []
        for (arrival_s, sensor), decision in zip(arrivals, reply.decisions, strict=True):
            self._record.check_in_times_s.extend((arrival_s, now_s))
            if decision.mode is Mode.SIT_OUT:
                if decision.wait_s is not None:
                    polls.append((now_s + max(decision.wait_s, collection_delay_s), sensor))
            elif reply.status.phase is RoundPhase.OPEN:
                self._open_status = reply.status
                self._hold_ends_s[sensor] = sent_s + (reply.hold_s or 0.0)
                farm.charge_job(sensor, reply.status.round_id, decision.estimated_j)
                wait_s = max(decision.wait_s or 0.0, collection_delay_s)
                self._jobs.start_job(sensor, replace(decision, wait_s=wait_s))
        if polls and not self._jobs.is_cancelled:
            self._check_ins.add_arrivals(polls)

    def _find_collection_time(self, sent_s: float, decided_s: float) -> float:
        """Return the time of the sensors' first poll that finds the decisions."""
        poll_s = sent_s
        while poll_s < decided_s:
            poll_s = float(choose_poll_time(sent_s, self._decision_latency_s, poll_s))
        self._decision_latency_s = float(update_latency(self._decision_latency_s, decided_s - sent_s))
        return poll_s

    async def _send_batch(self, arrivals: list[Arrival]) -> None:
        sensors = [sensor for _, sensor in arrivals]
        if not await self.deliver_batch(self._open_status, sensors):
            self._record.late_update_count += len(sensors)
            return
        now_s = time.monotonic()
        for arrival_s, _ in arrivals:
            self._record.update_times_s.extend((arrival_s, now_s))
