"""A farm that invents fast, cheap sensors, and claims the highest weight for their updates."""

from msgspec.structs import replace

from joulefed.protocol.messages import CheckIn, SensorProfile
from tests.faults.workload.gateway import WorkloadGateway
from tests.faults.workload.sensor import ScriptedSensor


class InventedSensor(ScriptedSensor):
    reboot_probability = drain_probability = 0.0

    def create_profile(self) -> SensorProfile:
        return replace(super().create_profile(), train_j=0.001, train_s=0.1)

    def report_energy(self, energy_j: float, now_s: float) -> CheckIn:
        self._energy_j, self._harvest_j, self._measurement = energy_j, 0.0, None
        self.wake_up(now_s)
        return self.create_check_in(now_s)


class LyingGateway(WorkloadGateway):
    wake_window_s = 1.0
    withholds_updates = False

    async def upload_updates(self, round_id: int, version: int, sensor_ids: list[str]) -> None:
        if not self.withholds_updates:
            batch = self.context.batches.create_batch(round_id, version, sensor_ids, self.status.max_weight)
            await self.send_batch(batch)
