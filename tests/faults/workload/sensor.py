"""The energy and the reports of a scripted sensor."""

import random
import time

from msgspec.structs import replace

from joulefed.protocol.messages import Battery, CheckIn, Decision, SensorProfile
from joulefed.protocol.outcomes import Mode
from tests.faults.history import History, Measurement

JOB_CPU_S = 2.0
FIRST_BOOT_COUNT = 7
_OLD_MEASUREMENT_PROBABILITY = 0.3
_CELL_CAPACITY_J = 30000.0
_DRAIN_BEFORE_JOB_FACTOR = 4
_FADING_SIGMA = 0.35  # Per wake, so that some offers cost more than their limit.
_NEW_FIRMWARE_PROBABILITY = 0.5  # Per reboot.


class ScriptedSensor:
    """Its charge stays near the reserve and it often repeats an old measurement, so the budget binds."""

    reboot_probability = 0.03
    drain_probability = 0.05  # So that some offers are no longer affordable.

    def __init__(
        self, sensor_id: str, gateway_ids: list[str], generator: random.Random, history: History
    ) -> None:
        self.sensor_id = sensor_id
        self.is_registered = False
        self.is_awake = False
        self.last_job_round_id = 0
        self.next_boot_count: int | None = None  # Set to erase the sensor before it next wakes.
        self._generator = generator
        self._measurements = history.measurements.setdefault(sensor_id, [])
        self.gateway_ids = gateway_ids
        self._goodput_bps = self._median_bps = {
            gateway_id: generator.uniform(4e5, 2e6) for gateway_id in gateway_ids
        }
        self._profile = self.create_profile()
        self._energy_j = generator.uniform(2.0, 9.0)
        self._harvest_j = generator.uniform(0.2, 1.6)
        self._boot_count = FIRST_BOOT_COUNT
        self._sequence = 0
        self._woke_at_s = 0.0
        self._reserve_j = history.settings.reserve_j
        self._measurement: tuple[float, float, int] | None = None

    def create_profile(self) -> SensorProfile:
        return SensorProfile(
            train_j=self._generator.uniform(1.0, 2.5),
            train_s=self._generator.uniform(10.0, 30.0),
            tx_power_w=self._generator.uniform(0.5, 0.82),
            rx_power_w=0.115,
            idle_power_w=1e-4,
            message_j=0.005,
            storage_j=self._generator.uniform(11.9, 12.1),
            raw_bytes=96000,
            slice_bytes=4096,
        )

    def update_energy(self) -> None:
        self._energy_j = min(self._energy_j + self._harvest_j, self._profile.storage_j)
        if self._generator.random() < self.drain_probability:
            self._energy_j *= self._generator.random()

    def wake_up(self, now_s: float) -> None:
        self._woke_at_s = now_s
        if self.next_boot_count is not None:
            self._reboot(self.next_boot_count, self.create_profile())
            self.next_boot_count, self.last_job_round_id = None, 0
        elif self._generator.random() < self.reboot_probability:
            has_new_firmware = self._generator.random() < _NEW_FIRMWARE_PROBABILITY
            self._reboot(self._boot_count + 1, self.create_profile() if has_new_firmware else self._profile)
        self.update_energy()
        self._sequence += 1
        self._goodput_bps = {
            gateway_id: median_bps * self._generator.lognormvariate(0, _FADING_SIGMA)
            for gateway_id, median_bps in self._median_bps.items()
        }
        if self._measurement is None or self._generator.random() > _OLD_MEASUREMENT_PROBABILITY:
            self._measurement = (self._energy_j, now_s, self.last_job_round_id)
        self._measurements.append(
            Measurement(self._boot_count, self._sequence, self._measurement[0], self._profile)
        )

    def measure_again(self, now_s: float) -> None:
        """The reference sensor does this before every poll."""
        self._sequence += 1
        self._woke_at_s, self._measurement = now_s, (self._energy_j, now_s, self.last_job_round_id)
        self._measurements.append(
            Measurement(self._boot_count, self._sequence, self._energy_j, self._profile)
        )

    def create_check_in(self, now_s: float) -> CheckIn:
        energy_j, measured_at_s, last_job_round_id = self._measurement
        return CheckIn(
            sensor_id=self.sensor_id,
            boot_count=self._boot_count,
            sequence=self._sequence,
            energy_j=energy_j,
            age_s=now_s - measured_at_s,
            last_job_round_id=last_job_round_id,
            goodput_bps=self._goodput_bps,
            profile=None if self.is_registered else self._profile,
        )

    def run_job(self, round_id: int, decision: Decision) -> float:
        """Spend the job's energy, and return the scaled seconds until its update is at the gateway."""
        if self._generator.random() < _DRAIN_BEFORE_JOB_FACTOR * self.drain_probability:
            # The next report may then be lower than the recorded one, and still omit this job.
            self._energy_j = min(
                self._energy_j, self._reserve_j + self._generator.uniform(1, 2) * decision.estimated_j
            )
            self._measurement = (self._energy_j, self._woke_at_s, self.last_job_round_id)
        self.last_job_round_id = round_id
        offload_s = self._profile.raw_bytes * 8 / self._goodput_bps[decision.gateway_id] + JOB_CPU_S
        return (decision.wait_s or 0.0) + (
            self._profile.train_s if decision.mode == Mode.LOCAL else offload_s
        )

    def _reboot(self, boot_count: int, profile: SensorProfile) -> None:
        self._boot_count, self._sequence, self._profile = boot_count, 0, profile
        self._measurement = None
        self.is_registered = False


class CellSensor(ScriptedSensor):
    """A primary cell whose gauge never moves, and whose first allowance covers only a few jobs."""

    drain_probability = 0.0

    def __init__(
        self, sensor_id: str, gateway_ids: list[str], generator: random.Random, history: History
    ) -> None:
        super().__init__(sensor_id, gateway_ids, generator, history)
        service_days = _CELL_CAPACITY_J / (history.settings.reserve_j + generator.uniform(0.7, 3.0))
        self._battery = Battery(_CELL_CAPACITY_J, _CELL_CAPACITY_J / 100, time.time() + service_days * 86400)

    def create_profile(self) -> SensorProfile:
        storage_j = _CELL_CAPACITY_J - self._generator.random()
        return replace(super().create_profile(), idle_power_w=0.0, message_j=0.0, storage_j=storage_j)

    def update_energy(self) -> None:
        self._energy_j = self._profile.storage_j

    def create_check_in(self, now_s: float) -> CheckIn:
        return replace(super().create_check_in(now_s), battery=self._battery)
