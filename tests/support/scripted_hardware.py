"""Sensor hardware that records its calls, wakes on request, and loses power at a chosen call."""

import asyncio

from joulefed.learning.series import encode_readings
from joulefed.sensor.hardware import EnergyMeasurement, PersistentState, PowerLossError
from tests.support.gateway_farm import PROFILE, READINGS, START_S, create_readings
from tests.support.waiting import wait_until


class ScriptedHardware:
    def __init__(self, power_loss_index=None, goodput_bps=None):
        self.calls = []
        self.replies = []
        self.ended_jobs = []
        self.state = PersistentState()
        self.goodput_bps = goodput_bps or {"gateway": 1e9}
        self._power_loss_index = power_loss_index
        self._is_awake = asyncio.Event()
        self._is_awake.set()

    async def run_round(self):
        """Wake the sensor, and wait until it sleeps until the next round."""
        self._is_awake.set()
        await wait_until(lambda: not self._is_awake.is_set())

    def _record_call(self, name):
        self.calls.append(name)
        if len(self.calls) - 1 == self._power_loss_index:
            raise PowerLossError

    async def wait_for_power(self):
        self._record_call("wait_for_power")

    def load_state(self):
        return self.state

    def save_state(self, state):
        self._record_call("before_save")
        self.state = state
        self._record_call("after_save")

    async def sleep(self, duration_s):
        self._record_call("sleep")
        await asyncio.sleep(min(duration_s, 0.005))

    async def sleep_until_round(self, round_id, opening_after_s):
        self._record_call("sleep_until_round")
        self._is_awake.clear()
        await self._is_awake.wait()

    def get_profile(self):
        return PROFILE

    def measure_energy(self):
        return EnergyMeasurement(9.0, 0.0, self.state.started_round_id)

    def measure_goodput(self):
        return self.goodput_bps

    def read_readings(self):
        return READINGS

    def get_oldest_reading_time(self):
        return START_S

    def read_recent_readings(self):
        return encode_readings(create_readings(4))

    async def send_message(self):
        self._record_call("send_message")

    async def transmit_bytes(self, gateway_id, byte_count):
        self._record_call("transmit_bytes")

    async def receive_bytes(self, gateway_id, byte_count):
        self._record_call("receive_bytes")

    async def power_training(self):
        self._record_call("power_training")

    def record_reply(self, reply):
        self.replies.append(reply)
        self._record_call("record_reply")

    def start_job(self, round_id, decision):
        self._record_call("start_job")

    def end_job(self, round_id, state):
        self.ended_jobs.append((round_id, state))
