"""Detection of offloads whose sensor has stopped sending."""

import asyncio
from collections.abc import Callable

from joulefed.protocol.sensor_timing import UPLOAD_IDLE_TIMEOUT_S, compute_upload_timeout

MIN_IDLE_TIMEOUT_REAL_S = 0.25  # Covers scheduling delays under a large `time_scale`.


class UploadTimeouts:
    """Calls `handle_timeout(round_id, sensor_id)` when a reservation has passed and its sensor is silent."""

    def __init__(self, time_scale: float, handle_timeout: Callable[[int, str], None]) -> None:
        self._time_scale = time_scale
        self._handle_timeout = handle_timeout
        self._margin_real_s = max(MIN_IDLE_TIMEOUT_REAL_S - UPLOAD_IDLE_TIMEOUT_S / time_scale, 0.0)
        self._timers: dict[str, tuple[int, asyncio.TimerHandle]] = {}

    def expect_upload(self, round_id: int, sensor_id: str, wait_s: float, airtime_s: float) -> None:
        """Start the timeout of a reservation, which replaces the sensor's earlier one."""
        self._set_timer(round_id, sensor_id, self._compute_expiry(wait_s + compute_upload_timeout(airtime_s)))

    def record_block(self, sensor_id: str) -> None:
        """Extend the timeout of an upload that is still making progress."""
        if sensor_id in self._timers:
            round_id, timer = self._timers[sensor_id]
            if (expiry_s := self._compute_expiry(UPLOAD_IDLE_TIMEOUT_S)) > timer.when():
                self._set_timer(round_id, sensor_id, expiry_s)

    def _compute_expiry(self, timeout_s: float) -> float:
        return asyncio.get_running_loop().time() + timeout_s / self._time_scale + self._margin_real_s

    def _set_timer(self, round_id: int, sensor_id: str, expiry_s: float) -> None:
        if sensor_id in self._timers:
            self._timers[sensor_id][1].cancel()
        timer = asyncio.get_running_loop().call_at(expiry_s, self._expire_timer, sensor_id)
        self._timers[sensor_id] = (round_id, timer)

    def _expire_timer(self, sensor_id: str) -> None:
        round_id, _ = self._timers.pop(sensor_id)
        self._handle_timeout(round_id, sensor_id)
