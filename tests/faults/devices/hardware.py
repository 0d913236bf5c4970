"""Sensor hardware that loses power at random calls, and records what its sensor is told."""

import random
import time
from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace

from joulefed.clock import Clock
from joulefed.learning.series import Readings, encode_readings
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import CheckInReply
from joulefed.sensor.hardware import PowerLossError
from tests.faults.history import DeviceSensor
from tests.faults.markers import READING_MARKER
from tests.support.gateway_farm import PROFILE, START_S, TRAINER
from tests.support.scripted_hardware import ScriptedHardware

_POWER_LOSS_PROBABILITY = 0.02
_READING_COUNT = 24


class UnreliableHardware(ScriptedHardware):
    def __init__(
        self,
        record: DeviceSensor,
        goodput_bps: dict[str, float],
        clock: Clock,
        generator: random.Random,
        wait_for_opening: Callable[[], Awaitable],
    ) -> None:
        super().__init__(goodput_bps=goodput_bps)
        self._record = record
        self._clock = clock
        self._generator = generator
        self._wait_for_opening = wait_for_opening
        self._profile = replace(PROFILE, train_s=generator.choice((0.5, 150.0)))  # Local or offloading.
        values = np.resize(np.frombuffer(READING_MARKER, "<f4"), (_READING_COUNT, len(TRAINER.channel_names)))
        values[-1, 0] = record.last_reading
        self._readings = encode_readings(Readings(START_S + 3600 * np.arange(_READING_COUNT), values))

    def _record_call(self, name: str) -> None:
        if self._generator.random() < _POWER_LOSS_PROBABILITY:
            self._record.power_loss_count += 1
            raise PowerLossError

    async def sleep(self, duration_s: float) -> None:
        self._record_call("sleep")
        await self._clock.sleep(min(duration_s, 60.0))  # The harness opens rounds ahead of their schedule.

    async def sleep_until_round(self, round_id: int, opening_after_s: float) -> None:
        self._record_call("sleep_until_round")
        await self._wait_for_opening()
        await self._clock.sleep(self._generator.uniform(0.0, 15.0))

    def get_profile(self):
        return self._profile

    def read_readings(self) -> bytes:
        return self._readings.ljust(3000, b"\0")  # Several CoAP blocks over UDP.

    def read_recent_readings(self) -> bytes:
        return self._readings

    def record_reply(self, reply: CheckInReply) -> None:
        self._record.job_statuses.append((time.monotonic(), reply.last_job))
        if reply.decision.reason not in (DecisionReason.AWAITING_PLAN, DecisionReason.UNREGISTERED):
            self._record.decided_at_s = time.monotonic()
        if reply.decision.mode != Mode.SIT_OUT:
            self._record.jobs.append((time.monotonic(), reply.round_id, reply.decision))
        self._record_call("record_reply")
