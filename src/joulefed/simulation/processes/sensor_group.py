"""The part of the world that the sensors of one process share."""

from functools import lru_cache, partial

import msgspec
import numpy as np

from joulefed.protocol.messages import SensorProfile
from joulefed.simulation.processes.deployment import FleetDeployment
from joulefed.simulation.processes.reports import Reporter
from joulefed.simulation.processes.scenario_clock import ScenarioClock
from joulefed.simulation.world.devices import draw_devices
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World
from joulefed.simulation.world.uploads import UploadHistory

CACHED_ROUND_COUNT = 4


class SensorGroup:
    """`world` and `ledger` have one row for each of `sensors`, with the same draws as the whole fleet's."""

    def __init__(
        self, deployment: FleetDeployment, sensors: range, clock: ScenarioClock, reporter: Reporter
    ) -> None:
        scenario = deployment.world.scenario
        self.world = World(scenario, draw_devices(scenario, np.array(sensors)))
        self.ledger = EnergyLedger(self.world)
        self.uploads = UploadHistory(self.world)
        self.dataset = deployment.dataset
        self.clock = clock
        self.reporter = reporter
        self._profiles = self.world.build_sensor_profiles()
        self.draw_report_times = lru_cache(CACHED_ROUND_COUNT)(self.world.draw_report_times)
        self.draw_attendance = lru_cache(CACHED_ROUND_COUNT)(self.world.draw_attendance)
        self.draw_goodput = lru_cache(CACHED_ROUND_COUNT)(
            partial(self.world.draw_goodput, self.world.all_sensors)
        )

    def build_profile(self, row: int) -> SensorProfile:
        values = [self._profiles[name].item(row) for name in SensorProfile.__struct_fields__]
        return msgspec.convert(values, SensorProfile, strict=False)  # The byte counts become integers.
