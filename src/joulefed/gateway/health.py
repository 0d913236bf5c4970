"""Watches the gateway's machine, and keeps its time equal to the cluster's."""

import asyncio
import time
from contextlib import suppress

import structlog

from joulefed.errors import InputError
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.wall_clock import MAX_CLOCK_OFFSET_S, WallClock, describe_offset
from joulefed.protocol.messages import Declared
from joulefed.runtime.timeouts import wait_for_event

CHECK_INTERVAL_S = 2.0  # Real seconds.

logger = structlog.get_logger()


class HealthMonitor:
    def __init__(self, config: GatewayConfig, wall_clock: WallClock, declarer: Declarer) -> None:
        self._config = config
        self._wall_clock = wall_clock
        self._declarer = declarer
        self._has_reply = asyncio.Event()
        self._origin_unix_s = 0.0  # The newest reply's time when the monotonic clock read 0.
        self._logged_offset_s = 0.0
        declarer.on_declared = self._record_reply

    async def watch_machine(self) -> None:
        while True:
            await wait_for_event(self._has_reply, CHECK_INTERVAL_S)
            if self._has_reply.is_set():
                self._has_reply.clear()
                with suppress(InputError):  # The TLS files are being replaced.
                    await self._wall_clock.adopt_time(self._origin_unix_s + time.monotonic(), self._config)
            self._check_clock()

    def _record_reply(self, reply: Declared) -> None:
        if reply.unix_time_s is not None:
            self._origin_unix_s = reply.unix_time_s - time.monotonic()
            self._has_reply.set()

    def _check_clock(self) -> None:
        offset_s = self._wall_clock.get_offset() or 0.0
        if abs(offset_s - self._logged_offset_s) <= MAX_CLOCK_OFFSET_S:
            return
        self._logged_offset_s = offset_s
        self._declarer.repeat_declaration()  # If the machine was paused, the boot clock is the wrong one.
        if text := describe_offset(offset_s):
            error = f"the gateway's clock is {text}, so the cluster's time is used"
            logger.warning("clock_wrong", error=error, fix="enable NTP on the gateway")
        else:
            logger.info("clock_corrected")
