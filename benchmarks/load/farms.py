"""The sensors of each farm, drawn from the simulator's world."""

from collections.abc import Iterable
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from joulefed.config import ClientConfig
from joulefed.errors import InputError
from joulefed.protocol.messages import CheckIn, GatewayProfile, SensorProfile
from joulefed.simulation.world.devices import draw_devices, draw_farm_sizes
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import FleetTable, Scenario
from joulefed.simulation.world.scenario_files import load_scenario
from load.command_line import report_progress
from load.gateway import GeneratedGateway
from load.testbed import Testbed
from load.updates import TrainedUpdates, UpdateSource


def scale_reference_fleet(
    sensor_count: int, seed: int, name: str = "hulda", **fleet_overrides: float
) -> Scenario:
    """Return the built-in scenario `name` with `sensor_count` sensors and the same mean farm size."""
    scenario = load_scenario(name, seed=seed)
    farm_count = max(1, round(sensor_count * scenario.farm_count / scenario.sensor_count))
    fields = asdict(scenario.fleet) | {"farm_count": farm_count, "sensor_count": sensor_count}
    try:
        return replace(scenario, fleet=FleetTable(**fields | fleet_overrides))
    except ValueError as error:
        raise InputError(str(error)) from error


class GeneratedFarm:
    """One farm with one gateway. A sensor is an index into its columns."""

    def __init__(self, world: World, index: int, rows: np.ndarray, profiles: np.ndarray) -> None:
        gateways, sensors = world.gateways, world.sensors
        self.scenario = scenario = world.scenario
        self.index = index
        self.farm_id = world.farms.ids[index]
        self.gateway_profile = GatewayProfile(
            gateways.capacity.item(index), gateways.core_count.item(index), gateways.job_cpu_s.item(index)
        )
        self.sensor_ids = [sensors.ids[row] for row in rows]
        self.sensor_indexes = {sensor_id: sensor for sensor, sensor_id in enumerate(self.sensor_ids)}
        profile_rows = profiles[list(SensorProfile.__struct_fields__)].tolist()
        self.profiles = msgspec.convert(profile_rows, list[SensorProfile], strict=False)
        self.gateway_id = gateways.ids[index]
        self.goodput_bps: list[float] = []  # In this period.
        self.wakes: list[tuple[float, int]] = []  # (time since the opening, sensor), in order.
        self.random = np.random.default_rng([scenario.seed, index])
        self.slices = world.draw_blocks(rows)
        self._median_goodput_bps = sensors.goodput_bps[rows, 0]
        self._storage_j = sensors.storage_j[rows]
        self._net_harvest_j = sensors.harvest_j[rows] - sensors.idle_j[rows]
        self._energy_j = sensors.initial_charge[rows] * self._storage_j
        self._last_job_round_ids = [0] * len(rows)
        self._unsent_profiles = dict(enumerate(self.profiles))
        self._sequence = 0
        self._reports: list[tuple[float, float, int]] = []

    def start_period(self) -> None:
        """Add one period's harvest, and draw every sensor's measurement, link and wake time."""
        random, scenario, count = self.random, self.scenario, len(self.sensor_ids)
        self._energy_j = np.clip(self._energy_j + self._net_harvest_j, 0, self._storage_j)
        measured_j = random.normal(self._energy_j, scenario.sensor.gauge_noise_j).clip(0, self._storage_j)
        ages_s = random.uniform(*scenario.sensor.report_age_s, count)
        self._reports = list(zip(measured_j.tolist(), ages_s.tolist(), self._last_job_round_ids, strict=True))
        fading = random.lognormal(0, scenario.link.fading_sigma, count)
        self.goodput_bps = (self._median_goodput_bps * fading).tolist()
        sensors = np.flatnonzero(random.random(count) >= scenario.fleet.absence_probability)
        wakes_s = scenario.fleet.wake_window_s * random.random(len(sensors)) ** scenario.fleet.wake_exponent
        self.wakes = sorted(zip(wakes_s.tolist(), sensors.tolist(), strict=True))

    def build_check_ins(self, sensors: Iterable[int]) -> list[CheckIn]:
        """Return a check-in for each of `sensors`. A sensor's first one carries its profile."""
        self._sequence += 1
        return [
            CheckIn(
                self.sensor_ids[sensor],
                0,
                self._sequence,
                *self._reports[sensor],
                {self.gateway_id: self.goodput_bps[sensor]},
                True,
                self._unsent_profiles.pop(sensor, None),
            )
            for sensor in sensors
        ]

    def charge_job(self, sensor: int, round_id: int, energy_j: float) -> None:
        self._energy_j[sensor] -= energy_j
        self._last_job_round_ids[sensor] = round_id


class FarmGateway(GeneratedGateway):
    update_source_type: type[UpdateSource] = TrainedUpdates

    def __init__(self, config: ClientConfig, farm: GeneratedFarm) -> None:
        layout = farm.scenario.model.layout
        updates = self.update_source_type(farm.sensor_ids, farm.slices, layout, farm.index)
        super().__init__(config, farm.farm_id, farm.gateway_profile, layout, updates)
        self.farm = farm


async def connect_fleet(testbed: Testbed, scenario: Scenario, gateway_type: type[FarmGateway]) -> None:
    """Create and connect one `gateway_type` per farm of `scenario`."""
    report_progress(f"connecting {scenario.farm_count} gateways")
    devices = draw_devices(scenario, np.arange(1))
    # By descending size, so that dealing the farms out balances the generator processes.
    configs = [
        (farm, testbed.issue_gateway_config(devices.farms.ids[farm], devices.gateways.ids[farm]))
        for farm in np.argsort(-devices.farms.sensor_count).tolist()
    ]
    await testbed.generators.create_actors(partial(_create_gateways, scenario, gateway_type), configs)
    await testbed.generators.call_actors(gateway_type.connect)


def _create_gateways(
    scenario: Scenario, gateway_type: type[FarmGateway], configs: list[tuple[int, ClientConfig]]
) -> list[FarmGateway]:
    sensor_farms = np.repeat(np.arange(scenario.farm_count), draw_farm_sizes(scenario))
    fleet_indexes = np.flatnonzero(np.isin(sensor_farms, [farm for farm, _ in configs]))
    world = World(scenario, draw_devices(scenario, fleet_indexes))
    profiles = world.build_sensor_profiles()
    gateways = []
    for farm, config in configs:
        rows = np.arange(*world.sensors.farm.searchsorted([farm, farm + 1]))
        gateways.append(gateway_type(config, GeneratedFarm(world, farm, rows, profiles[rows])))
    return gateways
