"""Batching of check-ins and lost-job reports into coordinator requests."""

import asyncio
import itertools
from collections import deque
from typing import NamedTuple, cast

import structlog
from msgspec.structs import replace

from joulefed.client.gateway import RequestRejectedError
from joulefed.clock import Clock
from joulefed.errors import UnavailableError
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.hooks import Backhaul
from joulefed.protocol.decision_reasons import restrict_to_version_1
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.messages import (
    MAX_ITEMS_PER_REQUEST,
    CheckIn,
    CheckIns,
    Decision,
    Decisions,
    LostJob,
    RoundStatus,
)
from joulefed.protocol.outcomes import DecisionReason, ErrorCode

BACKHAUL_TIMEOUT_S = 15.0  # Real seconds: longer than a failover, and shorter than a sensor's timeout.
MAX_REQUESTS_IN_FLIGHT = 4  # A slow coordinator gets larger requests, not more of them.
MAX_AGE_S = MAX_QUANTITY / 2  # Retries add to it, and one age past the limit would reject a whole request.

logger = structlog.get_logger()


class _Waiter(NamedTuple):
    check_in: CheckIn
    received_at_s: float
    answer: "asyncio.Future[tuple[Decision, RoundStatus]]"


class CheckInBatcher:
    """Sends a request at once when idle, and at most one per batch interval."""

    def __init__(self, backhaul: Backhaul, rounds: RoundTracker, declarer: Declarer, clock: Clock) -> None:
        self._backhaul = backhaul
        self._rounds = rounds
        self._declarer = declarer
        self._clock = clock
        self._waiters: dict[str, _Waiter] = {}
        self._lost_jobs: deque[LostJob] = deque(maxlen=MAX_ITEMS_PER_REQUEST)
        self._quarantine_logged_round_id = 0
        self._has_items = asyncio.Event()
        self._is_backhaul_down = asyncio.Event()
        self._request_slots = asyncio.Semaphore(MAX_REQUESTS_IN_FLIGHT)

    async def request_decision(self, check_in: CheckIn) -> tuple[Decision, RoundStatus]:
        """Return the coordinator's answer to `check_in`, or raise UnavailableError.

        During an outage it raises at once, so that sensors do not wait with their radios on.
        """
        if self._is_backhaul_down.is_set():
            raise UnavailableError("the coordinator is unreachable")
        if (earlier := self._waiters.get(check_in.sensor_id)) and not earlier.answer.done():
            earlier.answer.set_exception(UnavailableError("a later check-in replaced this one"))
        waiter = _Waiter(check_in, self._clock.get_time(), asyncio.get_running_loop().create_future())
        self._waiters[check_in.sensor_id] = waiter
        self._has_items.set()
        try:
            async with asyncio.timeout(BACKHAUL_TIMEOUT_S):
                return await waiter.answer
        except TimeoutError:
            self._is_backhaul_down.set()
            raise UnavailableError(f"the coordinator did not answer in {BACKHAUL_TIMEOUT_S:g} s") from None

    def report_lost_job(self, round_id: int, sensor_id: str) -> None:
        if self._rounds.is_open(round_id):
            self._lost_jobs.append(LostJob(round_id, sensor_id))
            self._has_items.set()

    async def send_requests(self) -> None:
        """Once the gateway is declared, send the waiting items forever."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._detect_recovery())
            await self._declarer.is_declared.wait()
            while True:
                await self._has_items.wait()
                await self._request_slots.acquire()
                sensor_ids = list(itertools.islice(self._waiters, MAX_ITEMS_PER_REQUEST))
                waiters = [self._waiters.pop(sensor_id) for sensor_id in sensor_ids]
                if not self._waiters:
                    self._has_items.clear()
                tasks.create_task(self._send_request([item for item in waiters if not item.answer.done()]))
                await self._clock.sleep(self._rounds.status.batch_interval_s)

    async def _detect_recovery(self) -> None:
        while True:
            await self._is_backhaul_down.wait()
            logger.warning("backhaul_down")
            await self._rounds.refresh_status()
            logger.info("backhaul_restored")
            self._is_backhaul_down.clear()

    async def _send_request(self, waiters: list[_Waiter]) -> None:
        now_s = self._clock.get_time()
        check_ins = [
            replace(check_in, age_s=min(check_in.age_s + now_s - received_at_s, MAX_AGE_S))
            for check_in, received_at_s, _ in waiters
        ]
        request = CheckIns(self._rounds.min_version, check_ins, tuple(self._lost_jobs))
        self._lost_jobs.clear()
        try:
            async with asyncio.timeout(BACKHAUL_TIMEOUT_S):
                reply = cast(Decisions, await self._backhaul.send_request(request))
        except TimeoutError:
            return  # The timeout of each waiter started earlier.
        except RequestRejectedError as error:
            logger.error("check_ins_rejected", error=str(error))
            if error.code is ErrorCode.STALE_CONNECTION:
                self._declarer.repeat_declaration()
            for waiter in waiters:
                if not waiter.answer.done():
                    waiter.answer.set_exception(UnavailableError(str(error)))
            return
        finally:
            self._request_slots.release()
        self._rounds.record_status(reply.status)
        if any(decision.reason is DecisionReason.UNREGISTERED for decision in reply.decisions):
            self._declarer.repeat_declaration()
        is_quarantined = any(decision.reason is DecisionReason.QUARANTINED for decision in reply.decisions)
        if is_quarantined and reply.status.round_id != self._quarantine_logged_round_id:
            self._quarantine_logged_round_id = reply.status.round_id
            logger.warning("farm_quarantined", round_id=reply.status.round_id)
        for waiter, decision in zip(waiters, reply.decisions, strict=True):
            if not waiter.answer.done():
                waiter.answer.set_result((restrict_to_version_1(decision), reply.status))
