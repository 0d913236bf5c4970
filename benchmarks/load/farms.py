"""The sensors of each farm, drawn from the simulator's world."""

import math
import time
from collections.abc import Iterable
from functools import cache, lru_cache
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.errors import translate_errors
from joulefed.protocol.messages import Battery, CheckIn, GatewayProfile, SensorProfile
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario, get_bounds
from joulefed.simulation.world.scenario_files import load_scenario


def scale_reference_fleet(
    sensor_count: int | None,
    seed: int | None,
    source: str | Path = "hulda",
    wake_window_s: float | None = None,
) -> Scenario:
    """Return the scenario `source` with `sensor_count` sensors. Its farm count and its quorum scale too."""
    scenario = load_scenario(source, seed=seed)
    factor = (sensor_count or scenario.sensor_count) / scenario.sensor_count

    def scale_count(count: int | None) -> int | None:
        return count and max(1, round(count * factor))

    with translate_errors(ValueError, str(source)):
        fleet = replace(
            scenario.fleet,
            farm_count=scale_count(scenario.farm_count),
            sensor_count=scale_count(scenario.sensor_count),
            wake_window_s=wake_window_s or scenario.fleet.wake_window_s,
        )
        if fleet.farm_sizes:
            fleet = replace(fleet, farm_sizes=np.resize(fleet.farm_sizes, fleet.farm_count).tolist())
        table = replace(
            scenario.round,
            quorum=scale_count(scenario.round.quorum),
            min_quorum=scale_count(scenario.round.min_quorum),
        )
        added_models = tuple(
            replace(model, quorum=scale_count(model.quorum), min_quorum=scale_count(model.min_quorum))
            for model in scenario.added_model
        )
        return replace(scenario, fleet=fleet, round=table, added_model=added_models)


def is_dense(scenario: Scenario) -> bool:
    return scenario.slice_block_count == scenario.model.layout.block_count


@lru_cache(maxsize=1)
def _compute_energy_changes(world: World, round_index: int) -> np.ndarray:
    """Return what each sensor gains in the period before the round, apart from its jobs."""
    opening_s = round_index * world.period_s
    changes_j = world.compute_harvest(opening_s - world.period_s, opening_s) - world.sensors.idle_j
    for sensors, _, drain_j in world.draw_drains(round_index - 1) if round_index else ():
        changes_j[sensors] -= drain_j
    return changes_j


class GeneratedFarm:
    """One farm. A sensor is an index into its columns, and a slot is an index into its gateways."""

    def __init__(self, world: World, index: int, rows: np.ndarray, profiles: np.ndarray) -> None:
        gateways, sensors = world.gateways, world.sensors
        self.world = world
        self.scenario = scenario = world.scenario
        self.index = index
        self.farm_id = world.farms.ids[index]
        first_gateway = world.farms.first_gateway.item(index)
        self.gateway_indexes = range(first_gateway, first_gateway + scenario.fleet.gateways_per_farm)
        self.gateway_ids = [gateways.ids[gateway] for gateway in self.gateway_indexes]
        self.gateway_profiles = [
            GatewayProfile(
                gateways.capacity.item(gateway),
                gateways.core_count.item(gateway),
                gateways.job_cpu_s.item(gateway),
                sensor_count=len(rows),
                slice_parameter_count=scenario.slice_block_count * scenario.model.block_size,
            )
            for gateway in self.gateway_indexes
        ]
        self.sensor_ids = [sensors.ids[row] for row in rows]
        self.sensor_indexes = {sensor_id: sensor for sensor, sensor_id in enumerate(self.sensor_ids)}
        profile_rows = profiles[list(SensorProfile.__struct_fields__)].tolist()
        self.profiles = msgspec.convert(profile_rows, list[SensorProfile], strict=False)
        self.random = np.random.default_rng([scenario.seed, index])
        if is_dense(scenario):
            blocks = list_all_blocks(scenario.slice_block_count)
            self.slices = np.broadcast_to(blocks, (len(rows), len(blocks)))
        else:
            self.slices = world.draw_blocks(rows)
        self.round_index = -1
        self.origin_s = 0.0  # The time, on the clock of the jobs, of the scenario's time 0.
        self.goodput_bps = sensors.goodput_bps[rows]  # (sensor_count, slot_count), before events.
        self.wakes: list[tuple[float, int]] = []  # (time since the opening, sensor), in order.
        self.job_model_ids: dict[int, int] = {}  # By sensor, if the scenario has added models.
        self._rows = rows
        self._energy_j = sensors.initial_charge[rows] * sensors.storage_j[rows]
        self._last_job_round_ids = [0] * len(rows)
        self._upload_round_indexes: dict[tuple[int, int], int] = {}  # By (sensor, slot).
        self._unsent_profiles = dict(enumerate(self.profiles))
        self._batteries = {
            sensor: _describe_cell(world, rows[sensor])
            for sensor in np.flatnonzero(sensors.service_life_s[rows]).tolist()
        }
        self._sequence = 0
        self._reports: list[tuple[float, float, int]] = []

    def start_period(self) -> None:
        """Add one period's harvest and drains, and draw every sensor's measurement, links and wake time."""
        random, scenario, count = self.random, self.scenario, len(self.sensor_ids)
        self.round_index += 1
        storage_j = self.world.sensors.storage_j[self._rows]
        changes_j = _compute_energy_changes(self.world, self.round_index)[self._rows]
        self._energy_j = np.clip(self._energy_j + changes_j, 0, storage_j)
        measured_j = random.normal(self._energy_j, scenario.sensor.gauge_noise_j).clip(0, storage_j)
        ages_s = random.uniform(*get_bounds(scenario.sensor.report_age_s), count)
        self._reports = list(zip(measured_j.tolist(), ages_s.tolist(), self._last_job_round_ids, strict=True))
        median_bps = self.world.sensors.goodput_bps[self._rows]
        self.goodput_bps = median_bps * random.lognormal(0, scenario.link.fading_sigma, median_bps.shape)
        sensors = np.flatnonzero(random.random(count) >= scenario.fleet.absence_probability)
        wakes_s = scenario.fleet.wake_window_s * random.random(len(sensors)) ** scenario.fleet.wake_exponent
        self.wakes = sorted(zip(wakes_s.tolist(), sensors.tolist(), strict=True))

    def set_opening_time(self, opening_s: float) -> None:
        self.origin_s = opening_s - self.round_index * self.world.period_s

    def build_check_ins(self, sensors: Iterable[int]) -> list[CheckIn]:
        """Return a check-in for each of `sensors`. A sensor's first one carries its profile."""
        self._sequence += 1
        opening_s = self.round_index * self.world.period_s
        observation_tags = self.world.count_observations(self._rows, opening_s).tolist()
        goodputs_bps = self.goodput_bps.tolist()
        excluded_bits = self.world.excluded_model_bits[self._rows].tolist()
        return [
            CheckIn(
                self.sensor_ids[sensor],
                0,
                self._sequence,
                *self._reports[sensor],
                dict(zip(self.gateway_ids, goodputs_bps[sensor], strict=True)),
                profile=self._unsent_profiles.pop(sensor, None),
                observation_tag=observation_tags[sensor],
                battery=self._batteries.get(sensor),
                excluded_model_bits=excluded_bits[sensor],
            )
            for sensor in sensors
        ]

    def get_link_scale(self, now_s: float) -> float:
        return self.world.events.link_scale.get_value(self.index, now_s - self.origin_s)

    def get_dropout_probability(self, now_s: float) -> float:
        return self.world.events.dropout_probability.get_value(self.index, now_s - self.origin_s)

    def count_upload_bytes(self, sensor: int, slot: int) -> int:
        """Return how many bytes of the sensor's readings the gateway in `slot` lacks."""
        round_count = self.round_index - self._upload_round_indexes.get((sensor, slot), -math.inf)
        new_bytes = self.world.sensors.reading_bytes.item(self._rows[sensor]) * max(round_count, 1)
        return min(self.profiles[sensor].raw_bytes, new_bytes)

    def record_upload(self, sensor: int, slot: int) -> None:
        self._upload_round_indexes[sensor, slot] = self.round_index

    def charge_job(self, sensor: int, round_id: int, energy_j: float) -> None:
        self._energy_j[sensor] -= energy_j
        self._last_job_round_ids[sensor] = round_id


@cache
def list_all_blocks(block_count: int) -> np.ndarray:
    return np.arange(block_count, dtype=np.uint32)


def _describe_cell(world: World, row: int) -> Battery:
    sensors = world.sensors
    life_s = sensors.service_life_s.item(row)
    end_unix_s = time.time() + sensors.installed_s.item(row) + life_s
    return Battery(sensors.storage_j.item(row), sensors.gauge_step_j.item(row), end_unix_s, life_s)
