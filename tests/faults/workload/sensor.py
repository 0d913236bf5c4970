"""The energy and the reports of a scripted sensor."""

import random

from joulefed.protocol.messages import CheckIn, Decision, SensorProfile
from joulefed.protocol.outcomes import Mode

JOB_CPU_S = 2.0
_STORAGE_J = 12.0
_OLD_MEASUREMENT_PROBABILITY = 0.3
_REBOOT_PROBABILITY = 0.03


class ScriptedSensor:
    """Its charge stays near the reserve and it often repeats an old measurement, so the budget binds."""

    def __init__(self, sensor_id: str, gateway_ids: list[str], generator: random.Random) -> None:
        self.sensor_id = sensor_id
        self.is_registered = False
        self.is_awake = False
        self.last_job_round_id = 0
        self._generator = generator
        self._goodput_bps = {gateway_id: generator.uniform(4e5, 2e6) for gateway_id in gateway_ids}
        self._profile = SensorProfile(
            train_j=generator.uniform(1.0, 2.5),
            train_s=generator.uniform(10.0, 30.0),
            tx_power_w=0.66,
            rx_power_w=0.115,
            idle_power_w=1e-4,
            message_j=0.005,
            storage_j=_STORAGE_J,
            raw_bytes=96000,
            slice_bytes=4096,
        )
        self._energy_j = generator.uniform(2.0, 9.0)
        self._harvest_j = generator.uniform(0.2, 1.6)
        self._boot_count = 1
        self._sequence = 0
        self._measurement: tuple[float, float, int] | None = None

    def wake_up(self, now_s: float) -> None:
        self._energy_j = min(self._energy_j + self._harvest_j, _STORAGE_J)
        if self._generator.random() < _REBOOT_PROBABILITY:
            self._boot_count += 1
            self._sequence = 0
            self._measurement = None
            self.is_registered = False
        self._sequence += 1
        if self._measurement is None or self._generator.random() > _OLD_MEASUREMENT_PROBABILITY:
            self._measurement = (self._energy_j, now_s, self.last_job_round_id)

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
        self._energy_j = max(self._energy_j - decision.estimated_j, 0.0)
        self.last_job_round_id = round_id
        offload_s = self._profile.raw_bytes * 8 / self._goodput_bps[decision.gateway_id] + JOB_CPU_S
        return (decision.wait_s or 0.0) + (
            self._profile.train_s if decision.mode == Mode.LOCAL else offload_s
        )
