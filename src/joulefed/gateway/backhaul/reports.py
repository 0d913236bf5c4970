"""Connects the round core to the daemon's clock, and carries its reports to the coordinator."""

import asyncio
import math
from typing import cast

import structlog

from joulefed.client.gateway import RequestRejectedError
from joulefed.clock import Clock
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.hooks import Backhaul
from joulefed.protocol.decision_reasons import restrict_to_version_1
from joulefed.protocol.messages import CheckIn, CheckIns, Decision, Decisions
from joulefed.protocol.outcomes import DecisionReason, ErrorCode

REQUEST_TIMEOUT_S = 60.0  # Real seconds. Resending sooner would only add to the queue of a congested link.
MIN_IDLE_S = 120.0  # On a gateway that is short of CPU, background work may take this long.

logger = structlog.get_logger()


class ReportSender:
    def __init__(self, backhaul: Backhaul, rounds: RoundTracker, declarer: Declarer, clock: Clock) -> None:
        self._backhaul = backhaul
        self._rounds = rounds
        self._core = rounds.core
        self._declarer = declarer
        self._clock = clock
        self._logged_round_id = 0  # Of the last `farm_quarantined`.
        self._overloaded_round_id = -math.inf  # Of the last `gateway_overloaded`.
        self._was_backhaul_down = False

    def answer_check_in(self, check_in: CheckIn) -> Decision:
        """Return a job, a sit-out or a time to poll, or raise UnavailableError."""
        self._log_backhaul_state()
        self._rounds.core_changes.notify_waiters()
        return restrict_to_version_1(self._core.answer_check_in(check_in, self._clock.get_time()))

    def record_overload(self, request_interval_s: float) -> None:
        """`request_interval_s` is in real seconds, and 0 unless the gateway is overloaded."""
        self._core.overload_interval_s = request_interval_s * self._clock.time_scale
        is_new = request_interval_s and self._overloaded_round_id != self._rounds.status.round_id
        if is_new and self._core.is_taking_part(self._clock.get_time()):
            self._overloaded_round_id = self._rounds.status.round_id
            logger.warning(
                "gateway_overloaded",
                round_id=self._overloaded_round_id,
                requests_per_s=round(1 / request_interval_s),
                fix="give the gateway more CPU, or add a gateway to the farm",
            )

    def is_short_of_cpu(self) -> bool:
        """Return whether a round is near, and the gateway was overloaded in one of the last two."""
        was_overloaded = self._rounds.status.round_id <= self._overloaded_round_id + 1
        return was_overloaded and self._core.get_idle_time(self._clock.get_time()) < MIN_IDLE_S

    def report_lost_job(self, round_id: int, sensor_id: str) -> None:
        self._core.record_lost_job(round_id, sensor_id, self._clock.get_time())
        self._rounds.core_changes.notify_waiters()

    async def send_reports(self) -> None:
        """Send each report when it is due, forever."""
        while True:
            await self._rounds.wait_until_due(self._core.get_report_time)
            if (report := self._core.take_report(self._clock.get_time())) is not None:
                await self._send_report(report)
                self._log_backhaul_state()

    async def _send_report(self, report: CheckIns) -> None:
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                reply = cast(Decisions, await self._backhaul.send_request(report))
        except TimeoutError:
            cause = f"the coordinator did not answer in {REQUEST_TIMEOUT_S:g} s"
            self._core.record_failure(cause, is_rejected=False)
            return
        except RequestRejectedError as error:
            logger.error("check_ins_rejected", error=str(error))
            if error.code is ErrorCode.STALE_CONNECTION:
                self._declarer.repeat_declaration()
            self._core.record_failure(str(error), is_rejected=True)
            return
        self._rounds.record_status(reply.status)
        self._core.record_reply(reply, self._clock.get_time())
        if report.queried_sensor_ids:
            self._rounds.changes.notify_waiters()
        reasons = {decision.reason for decision in reply.decisions}
        if DecisionReason.UNREGISTERED in reasons:
            self._declarer.repeat_declaration()
        if DecisionReason.QUARANTINED in reasons and reply.status.round_id != self._logged_round_id:
            self._logged_round_id = reply.status.round_id
            logger.warning("farm_quarantined", round_id=reply.status.round_id)

    def _log_backhaul_state(self) -> None:
        is_down = self._core.is_backhaul_down(self._clock.get_time())
        if is_down and not self._was_backhaul_down:
            logger.warning("backhaul_down")
        elif self._was_backhaul_down and not is_down:
            logger.info("backhaul_restored")
        self._was_backhaul_down = is_down
