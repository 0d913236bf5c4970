"""Watches the gateway's machine, keeps its time equal to the cluster's, and declares its health.

A declaration costs the cluster a commit. So one is sent at once only for a change that needs an operator.
Otherwise the figures are refreshed a few times a day, during a round, when the cluster commits anyway.
"""

import asyncio
import math
import os
import random
import shutil
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
import structlog

from joulefed import __version__
from joulefed.client.gateway import CONNECT_DEFERRED_ERROR
from joulefed.errors import InputError
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.connection_faults import FILE_NAME, ConnectionFault, read_faults
from joulefed.gateway.wall_clock import MAX_CLOCK_OFFSET_S, WallClock, describe_offset
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.messages import Declared, GatewayHealth
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.timeouts import wait_for_event

# Real seconds.
CHECK_INTERVAL_S = 2.0
MIN_REPORT_INTERVAL_S = 900.0  # For a condition that comes and goes.
REFRESH_INTERVAL_S = 6 * 3600.0
MAX_TIME_RETRY_DELAY_S = 60.0
LOW_DISK_BYTES = 2**28

logger = structlog.get_logger()


class HealthMonitor:
    def __init__(
        self, config: GatewayConfig, wall_clock: WallClock, rounds: RoundTracker, declarer: Declarer
    ) -> None:
        self.fault_sources: dict[str, Callable[[], ConnectionFault | None]] = {}  # By peer.
        self.estimate_link: Callable[[], tuple[float | None, float] | None] = lambda: None
        self.get_signal_ratio: Callable[[], float | None] = lambda: None
        self._stored_faults = read_faults(config.data_directory)
        self._config = config
        self._wall_clock = wall_clock
        self._rounds = rounds
        self._declarer = declarer
        self._has_reply = asyncio.Event()
        self._origin_unix_s = 0.0  # The newest reply's time when the monotonic clock read 0.
        self._time_retry_at_s, self._time_retry_delay_s = math.inf, 0.0
        self._logged_offset_s = 0.0
        self._declared: GatewayHealth | None = None
        self._refresh_at_s = self._next_report_at_s = 0.0
        declarer.on_declared, declarer.take_health = self._record_reply, self._take_health

    async def watch_machine(self) -> None:
        while True:
            await wait_for_event(self._has_reply, CHECK_INTERVAL_S)
            if self._has_reply.is_set() or time.monotonic() >= self._time_retry_at_s:
                self._has_reply.clear()
                await self._adopt_time()
            # After a step, the reply also shows which clock is wrong: a paused machine's boot clock is.
            if self._log_clock_step() or self._is_declaration_due():
                self._declarer.repeat_declaration()
            await self._store_faults()

    async def _adopt_time(self) -> None:
        with suppress(InputError):  # The TLS files are being replaced.
            if await self._wall_clock.adopt_time(self._origin_unix_s + time.monotonic(), self._config):
                self._time_retry_at_s, self._time_retry_delay_s = math.inf, 0.0
                return
        self._time_retry_delay_s = min(self._time_retry_delay_s + CHECK_INTERVAL_S, MAX_TIME_RETRY_DELAY_S)
        self._time_retry_at_s = time.monotonic() + self._time_retry_delay_s

    async def _store_faults(self) -> None:
        """Store what `doctor` cannot find by connecting itself. Only a new cause costs a write."""
        faults = {
            peer: fault
            for peer, find_fault in self.fault_sources.items()
            if (fault := find_fault()) and (peer != "coordinator" or fault.error == CONNECT_DEFERRED_ERROR)
        }
        if [item.cause for item in faults.values()] != [item.cause for item in self._stored_faults.values()]:
            with suppress(OSError):
                await asyncio.to_thread(
                    replace_file, self._config.data_directory / FILE_NAME, msgspec.json.encode(faults)
                )
                self._stored_faults = faults

    def _record_reply(self, reply: Declared) -> None:
        if reply.unix_time_s is not None:
            self._origin_unix_s = reply.unix_time_s - time.monotonic()
            self._has_reply.set()

    def _take_health(self) -> GatewayHealth:
        self._declared = self._measure_health()
        self._refresh_at_s = time.monotonic() + REFRESH_INTERVAL_S * random.uniform(0.5, 1.5)
        return self._declared

    def _measure_health(self) -> GatewayHealth:
        free_disk_bytes, fault = 0, self.fault_sources.get("broker", lambda: None)()
        with suppress(OSError):
            free_disk_bytes = shutil.disk_usage(self._config.data_directory).free
        clipping_fault = self.fault_sources.get("updates", lambda: None)()
        signal_ratio = self.get_signal_ratio()
        cpu_load = os.getloadavg()[2] / (os.cpu_count() or 1)
        membership = MembershipCache(self._config).membership
        backhaul_bps, backhaul_rtt_s = self.estimate_link() or (None, None)
        return GatewayHealth(
            __version__,
            self._wall_clock.get_offset(),
            free_disk_bytes,
            cpu_load,
            fault.cause if fault else None,
            tuple(address.name for address in membership.addresses),
            backhaul_bps,
            backhaul_rtt_s,
            member_generation=membership.generation,
            signal_ratio=signal_ratio,
            # The bit has no noise, so changes of `round.clip_norm` could bisect the updates' exact norm.
            is_clipping=clipping_fault is not None and signal_ratio is None,
        )

    def _is_declaration_due(self) -> bool:
        declared, health, now_s = self._declared, self._measure_health(), time.monotonic()
        if declared is None:
            return False
        if _list_conditions(health) != _list_conditions(declared) and now_s >= self._next_report_at_s:
            self._next_report_at_s = now_s + MIN_REPORT_INTERVAL_S
            return True
        if declared.backhaul_rtt_s is None and health.backhaul_rtt_s is not None:
            self._refresh_at_s = now_s
        has_learned_time = declared.clock_offset_s is None and health.clock_offset_s is not None
        return (
            has_learned_time
            or health.member_generation != declared.member_generation
            or (now_s >= self._refresh_at_s and self._rounds.is_taking_part())
        )

    def _log_clock_step(self) -> bool:
        offset_s = self._wall_clock.get_offset() or 0.0
        if abs(offset_s - self._logged_offset_s) <= MAX_CLOCK_OFFSET_S:
            return False
        self._logged_offset_s = offset_s
        if text := describe_offset(offset_s):
            error = f"the gateway's clock is {text}, so the cluster's time is used"
            logger.warning("clock_wrong", error=error, fix="enable NTP on the gateway")
        else:
            logger.info("clock_corrected")
        return True


def _list_conditions(health: GatewayHealth) -> tuple[bool, str | None, bool]:
    return health.free_disk_bytes < LOW_DISK_BYTES, health.broker_fault, health.is_clipping
