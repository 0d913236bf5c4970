"""Reservations of a gateway's radio channel, and the timeouts of the uploads that use them.

The channel carries one transfer at a time, so a sensor reserves its airtime, first in, first out, and sleeps
until then. An upload that stays silent beyond its reservation is reported as lost, so that the coordinator
can replace the job long before the deadline.

A job may have come through a sibling, so a sensor without a known job cannot be refused. A long reservation
of such a sensor is *provisional*: no other follows it until its transfer starts, or it is cancelled.
"""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple

from joulefed.errors import UnavailableError
from joulefed.protocol.sensor_messages import AirtimeRequest, JobRefusedError, JobState, Transfer
from joulefed.protocol.sensor_timing import MIN_RETRY_DELAY_S, UPLOAD_IDLE_TIMEOUT_S, compute_upload_timeout

MIN_IDLE_TIMEOUT_REAL_S = 0.25  # Covers scheduling delays under a large `time_scale`.
# A sensor's unused airtime is provisional above this fraction of the time left, and above this duration.
PROVISIONAL_FRACTION, MIN_PROVISIONAL_S = 0.25, UPLOAD_IDLE_TIMEOUT_S + MIN_RETRY_DELAY_S
FIRST_BLOCK_FRACTION = 0.1  # Of the airtime: what the first block may take, beyond UPLOAD_IDLE_TIMEOUT_S.


class _ProvisionalReservation(NamedTuple):
    sensor_id: str
    start_s: float
    expiry_s: float


class AirtimeSchedule:
    """The reservations of the newest round. They need no release, so a lost sensor cannot block others."""

    def __init__(self) -> None:
        self._round_id = 0
        self._free_at_s = -math.inf
        self._start_times_s: dict[tuple[str, Transfer], float] = {}
        # By sensor without a known job: the airtime that it has reserved; -inf after its first transfer.
        self._unused_s: dict[str, float] = {}
        self._provisional: _ProvisionalReservation | None = None
        self._expired_ids: set[str] = set()  # Their further reservations delay nobody.

    def reserve_airtime(
        self,
        sensor_id: str,
        request: AirtimeRequest,
        now_s: float,
        deadline_s: float,
        is_job_known: bool = True,
    ) -> float:
        """Return the start time of the transfer. A retry before that time gets the same reservation.

        Raises JobRefusedError if the transfer would end after `deadline_s`, and UnavailableError behind a
        provisional reservation.
        """
        if request.round_id != self._round_id:
            self._round_id, self._free_at_s, self._provisional = request.round_id, now_s, None
            self._start_times_s, self._unused_s, self._expired_ids = {}, {}, set()
        key = (sensor_id, request.transfer)
        if self._start_times_s.get(key, -math.inf) < now_s:
            if self._provisional and self._provisional.sensor_id == sensor_id:
                return max(self._provisional.start_s, now_s)
            self._cancel_provisional_reservation(now_s)
            start_s = max(now_s, self._free_at_s)
            overrun_s = start_s + request.airtime_s - deadline_s
            if overrun_s > 0:
                detail = f"airtime_s={request.airtime_s:g} would end {overrun_s:g} s after the deadline"
                raise JobRefusedError(request.round_id, JobState.LATE, detail)
            if not is_job_known:
                if sensor_id in self._expired_ids:
                    return start_s
                self._unused_s[sensor_id] = unused_s = self._unused_s.get(sensor_id, 0.0) + request.airtime_s
                if unused_s > max(PROVISIONAL_FRACTION * (deadline_s - now_s), MIN_PROVISIONAL_S):
                    expiry_s = start_s + UPLOAD_IDLE_TIMEOUT_S + FIRST_BLOCK_FRACTION * request.airtime_s
                    self._provisional = _ProvisionalReservation(sensor_id, start_s, expiry_s)
            self._start_times_s[key] = start_s
            self._free_at_s = start_s + request.airtime_s
        return self._start_times_s[key]

    def has_reservation(self, round_id: int, sensor_id: str) -> bool:
        keys = ((sensor_id, transfer) for transfer in Transfer)
        return round_id == self._round_id and any(key in self._start_times_s for key in keys)

    def record_transfer(self, sensor_id: str) -> None:
        if sensor_id in self._unused_s:
            self._unused_s[sensor_id] = -math.inf
            self._expired_ids.discard(sensor_id)
        if self._provisional and self._provisional.sensor_id == sensor_id:
            self._provisional = None

    def _cancel_provisional_reservation(self, now_s: float) -> None:
        if reservation := self._provisional:
            if now_s < reservation.expiry_s:
                raise UnavailableError("the channel is reserved for a transfer that has not started yet")
            self._expired_ids.add(reservation.sensor_id)
            self._free_at_s, self._provisional = reservation.start_s, None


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
