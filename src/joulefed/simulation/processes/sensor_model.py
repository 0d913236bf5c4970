"""The scenario's hardware under the reference sensor: its energy store, gauge and radio."""

import numpy as np

from joulefed.errors import UnavailableError
from joulefed.protocol.messages import Decision, SensorProfile
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import CheckInReply, JobState
from joulefed.sensor.config import SensorConfig
from joulefed.sensor.hardware import EnergyMeasurement, JobLostError, PersistentState, PowerLossError
from joulefed.simulation.processes.reports import JobRecord, Stage, Usage
from joulefed.simulation.processes.sensor_group import SensorGroup
from joulefed.simulation.reporting.measures import Outcome
from joulefed.simulation.world.model import DOWNLOAD, TRAINING, UNANSWERED_LISTENING_S, UPLOAD

READINGS_HEADER_BYTES = 8


class SimulatedHardware:
    """The SensorHardware of the sensor in row `row` of `group`."""

    def __init__(self, group: SensorGroup, row: int, config: SensorConfig) -> None:
        self._group = group
        self._world = group.world
        self._ledger = group.ledger
        self._clock = group.clock
        self._row = row
        self._rows = np.array([row])
        self._sensor_id = config.sensor_id
        self._fleet_index = self._world.sensors.fleet_index.item(row)
        self._farm = self._world.sensors.farm.item(row)
        self._slots = {gateway.gateway_id: slot for slot, gateway in enumerate(config.gateways)}
        first_gateway = self._world.farms.first_gateway.item(self._farm)
        self._gateways = {name: np.array([first_gateway + slot]) for name, slot in self._slots.items()}
        self._profile = group.build_profile(row)
        self._state = PersistentState()
        self._brownout_count = 0  # The ledger's count at the last boot.
        self._is_awake = False  # A wake-up found the sensor with power, and it has not checked in since.
        self._round_id = 0  # The round that the sensor last woke for.
        self._reply_count = 0  # Of check-ins in that round.
        self._ideal_time_s = 0.0  # What the time would be if the current stage took no processing.
        # The report of the last wake-up, which polls repeat.
        self._reported_j = self._measured_s = self._reported_s = self._charge = 0.0
        self._last_job_round_id = 0
        self.job: JobRecord | None = None  # The running job.
        self._durations_s: list[float] = []  # Of its phases, with noise and before `link_scale` events.
        self._dropout_fractions: list[float] = []

    async def wait_for_power(self) -> None:
        await self._clock.is_started.wait()
        round_index = self._round_id
        while not self._is_awake:
            await self._wake_up(round_index + 1, self._get_wake_time(round_index))
            round_index += 1
        self._brownout_count = self._ledger.boot_count.item(self._row)

    def load_state(self) -> PersistentState:
        return self._state

    def save_state(self, state: PersistentState) -> None:
        self._state = state

    async def sleep(self, duration_s: float) -> None:
        self._ideal_time_s += duration_s
        await self._clock.sleep(duration_s)

    async def sleep_until_round(self, round_id: int, opening_after_s: float) -> None:
        opening_s = self._clock.get_time() + opening_after_s
        while self._is_absent(round_id):
            await self._clock.sleep_until(opening_s)
            round_id, opening_s = round_id + 1, opening_s + self._world.period_s
        offset_s = self._get_wake_time(round_id - 1) - (round_id - 1) * self._world.period_s
        if round_id == self._round_id and opening_after_s < self._world.period_s / 2:
            offset_s = 0.0  # The sensor woke before a late opening, so it has slept for its offset.
        await self._wake_up(round_id, opening_s + offset_s)
        if self._has_browned_out():
            raise PowerLossError

    def get_profile(self) -> SensorProfile:
        return self._profile

    def measure_energy(self) -> EnergyMeasurement:
        self._is_awake = False
        age_s = self._clock.get_time() - self._measured_s
        return EnergyMeasurement(self._reported_j, age_s, self._last_job_round_id)

    def measure_goodput(self) -> dict[str, float]:
        scale = self._get_link_scale()
        return {gateway_id: self._get_goodput(gateway_id) * scale for gateway_id in self._slots}

    def read_readings(self) -> bytes:
        raw_bytes = self._profile.raw_bytes
        return self._group.dataset.encode_readings(self._fleet_index, self._clock.get_time(), raw_bytes)

    def get_oldest_reading_time(self) -> int:
        return 0  # Unknown. The dataset has readings for every observation.

    def read_recent_readings(self) -> bytes:
        return self._group.dataset.encode_recent_readings(self._fleet_index, self._clock.get_time())

    async def send_message(self) -> None:
        self._get_usage().sensor_message_count += 1
        await self._spend_energy(message_j=self._profile.message_j)
        if self._get_link_scale() == 0:
            raise UnavailableError("a link_scale event of value=0 is active")

    async def listen_for_reply(self) -> None:
        await self._spend_energy(UNANSWERED_LISTENING_S, self._profile.rx_power_w)

    def count_upload_bytes(self, gateway_id: str, payload_bytes: int) -> int:
        missing_bytes = self._group.uploads.count_missing_bytes(
            self._rows, self._gateways[gateway_id], self._round_id
        )
        return max(int(missing_bytes[0]), READINGS_HEADER_BYTES)

    async def transmit_bytes(self, gateway_id: str, byte_count: int) -> None:
        assert self.job is not None
        is_offload = self.job.decision.mode is Mode.OFFLOAD
        if is_offload and byte_count < self._profile.raw_bytes:
            self._durations_s[UPLOAD] *= byte_count / self._profile.raw_bytes
        await self._run_phase(UPLOAD, self._get_link_scale())
        if is_offload:
            self._group.uploads.record_uploads(self._rows, self._gateways[gateway_id], self._round_id)

    async def receive_bytes(self, gateway_id: str, byte_count: int) -> None:
        await self._run_phase(DOWNLOAD, self._get_link_scale())

    async def power_training(self) -> None:
        await self._run_phase(TRAINING, 1.0)

    def record_reply(self, reply: CheckInReply) -> None:
        self._reply_count += 1
        self._end_stage(Stage.CHECK_IN)

    def start_job(self, round_id: int, decision: Decision) -> None:
        now_s = self._clock.get_time()
        report = (self._reported_j, self._measured_s, self._reported_s, self._charge)
        self.job = JobRecord(round_id, self._sensor_id, decision, *report, started_s=now_s, ended_s=now_s)
        self._get_usage().first_reply_job_count += self._reply_count == 1
        goodput_bps = np.array([self._get_goodput(str(decision.gateway_id))])
        nominal_s = self._world.compute_phase_durations(self._rows, decision.mode is Mode.LOCAL, goodput_bps)
        durations_s, fractions = self._world.apply_job_noise(self._rows, round_id - 1, nominal_s, now_s)
        self._durations_s, self._dropout_fractions = durations_s[:, 0].tolist(), fractions[:, 0].tolist()

    def end_job(self, round_id: int, state: JobState) -> None:
        assert self.job is not None
        job, self.job = self.job, None
        job.ended_s = self._clock.get_time()
        self._ledger.advance_time(self._rows, job.ended_s)
        self._ledger.last_job_round_id[self._row] = round_id
        self._group.reporter.report.jobs.append(job)
        self._end_stage(Stage.JOB)

    def _end_stage(self, stage: Stage) -> None:
        now_s = self._clock.get_time()
        self._group.reporter.report.processing_delays_s.append((stage, now_s - self._ideal_time_s))
        self._ideal_time_s = now_s

    async def _wake_up(self, round_id: int, wake_s: float) -> None:
        """Sleep until `wake_s`, then take the newest measurement as the report for `round_id`."""
        wake_s = max(wake_s, self._clock.get_time())
        await self._clock.sleep_until(wake_s)
        now_s = self._clock.get_time()
        self._ideal_time_s = wake_s
        self._ledger.advance_time(self._rows, now_s)
        is_new_round, self._round_id = round_id != self._round_id, round_id
        self._reply_count *= not is_new_round
        self._is_awake = self._ledger.is_live.item(self._row) and not self._is_absent(round_id)
        self._get_usage().wake_count += is_new_round and self._is_awake
        self._charge = self._ledger.energy_j.item(self._row) / self._profile.storage_j
        # The gauge keeps the scenario's schedule, also after a pause or an outage has shifted the rounds.
        period = int(now_s // self._world.period_s)
        if self._get_measurement_time(period) > now_s:
            period -= 1
        self._measured_s, self._reported_s = self._get_measurement_time(period), now_s
        reported_j, last_job_round_id = self._ledger.get_report(self._rows, period)
        self._reported_j, self._last_job_round_id = reported_j.item(), last_job_round_id.item()

    async def _run_phase(self, phase: int, rate_scale: float) -> None:
        assert self.job is not None
        if rate_scale > 0:
            active_s = self._durations_s[phase] / rate_scale * min(self._dropout_fractions[phase], 1)
            await self._spend_energy(active_s, self._world.phase_power_w.item(phase, self._row))
        if rate_scale == 0 or self._dropout_fractions[phase] < 1:
            self.job.outcome = Outcome.DROPOUT
            raise JobLostError("the job dropped out")

    async def _spend_energy(self, duration_s: float = 0, power_w: float = 0, message_j: float = 0) -> None:
        """Charge the activity at its start and sleep until its end. Raise PowerLossError at a brown-out."""
        now_s = self._clock.get_time()
        spent_j, lost_s = self._ledger.consume_energy(self._rows, now_s, duration_s, power_w, message_j)
        has_browned_out = self._has_browned_out()
        if self._world.sensors.service_life_s.item(self._row):
            self._group.reporter.report.cell_energy_j[self._fleet_index] = self._ledger.energy_j.item(
                self._row
            )
        if self.job is None:
            self._get_usage().message_energy_j += spent_j.item()
        else:
            self.job.actual_j += spent_j.item()
            if has_browned_out:
                self.job.outcome = Outcome.BROWNOUT
        await self.sleep(min(duration_s, lost_s.item() - now_s))
        if has_browned_out:
            raise PowerLossError

    def _get_usage(self) -> Usage:
        return self._group.reporter.report.usage[self._round_id]

    def _has_browned_out(self) -> bool:
        ledger, row = self._ledger, self._row
        return not ledger.is_live[row] or ledger.boot_count.item(row) != self._brownout_count

    def _is_absent(self, round_id: int) -> bool:
        return not self._group.draw_attendance(round_id - 1)[self._row]

    def _get_goodput(self, gateway_id: str) -> float:
        return self._group.draw_goodput(self._round_id - 1).item(self._row, self._slots[gateway_id])

    def _get_wake_time(self, round_index: int) -> float:
        return self._group.draw_report_times(round_index).wake_s.item(self._row)

    def _get_measurement_time(self, round_index: int) -> float:
        return self._group.draw_report_times(round_index).measured_s.item(self._row)

    def _get_link_scale(self) -> float:
        return self._world.events.link_scale.get_value(self._farm, self._clock.get_time())
