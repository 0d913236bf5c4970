"""A farm that invents fast, cheap sensors, and claims the highest weight for their updates."""

import random

from msgspec.structs import replace

from tests.faults.workload.gateway import WorkloadGateway
from tests.faults.workload.sensor import ScriptedSensor


class InventedSensor(ScriptedSensor):
    def __init__(self, sensor_id: str, gateway_ids: list[str], generator: random.Random) -> None:
        super().__init__(sensor_id, gateway_ids, generator)
        self._profile = replace(self._profile, train_j=0.001, train_s=0.1)


class LyingGateway(WorkloadGateway):
    wake_window_s = 1.0
    withholds_updates = False

    async def upload_updates(self, round_id: int, version: int, sensor_ids: list[str]) -> None:
        if not self.withholds_updates:
            batch = self.context.batches.create_batch(round_id, version, sensor_ids, self.status.max_weight)
            await self.send_batch(batch)
