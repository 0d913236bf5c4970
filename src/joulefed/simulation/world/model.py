"""The world model: everything about a simulated fleet that does not depend on the policy.

It has no mutable state. The virtual-time runner and the fleet of real processes share it. Times are seconds
from the opening of round 0, and the round with index `r` has the id `r + 1`.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from joulefed.planner.ledger.batteries import BatteryKind, compute_elapsed_life
from joulefed.planner.types import GATEWAY_DTYPE, REPORT_DTYPE, SENSOR_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.cohorts import compute_farm_position
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM
from joulefed.protocol.models import MAX_MODEL_COUNT
from joulefed.simulation.weather import load_weather
from joulefed.simulation.world.devices import Devices, draw_devices
from joulefed.simulation.world.events import EventSchedule
from joulefed.simulation.world.sampling import MAX_SIGMA_COUNT, Sampler
from joulefed.simulation.world.scenario import Scenario, get_bounds

HOUR_S = 3600.0
UNANSWERED_LISTENING_S = 2.0  # After a request to a gateway that is off.
MIN_UPLOAD_S = 1e-9  # A job that radios nothing can still drop out.
DOWNLOAD, TRAINING, UPLOAD = range(3)  # The phases of a sensor's part of a job. An offload has only the last.


@dataclass(frozen=True, slots=True)
class ReportTimes:
    wake_s: Floats
    measured_s: Floats


class World:
    """The fleet of `scenario`, or the given `devices`, with its weather, events and noise."""

    def __init__(self, scenario: Scenario, devices: Devices | None = None) -> None:
        devices = devices or draw_devices(scenario)
        self.scenario = scenario
        self.farms = devices.farms
        self.gateways = devices.gateways
        self.sensors = devices.sensors
        self.events = EventSchedule(scenario, len(self.farms.ids), self.gateways)
        self.period_s = scenario.round.period_s
        self.all_sensors: Indexes = np.arange(len(self.sensors.ids))
        self.cell_sensors: Indexes = np.flatnonzero(self.sensors.service_life_s)  # With a primary cell.
        self.train_s: Floats = self.sensors.train_j / self.sensors.train_power_w
        self.idle_power_w: Floats = self.sensors.idle_j / self.period_s
        # A report is measured in its own round's period or an earlier one: this many are possible.
        self.report_span_rounds = 1 + math.ceil(get_bounds(scenario.sensor.report_age_s)[1] / self.period_s)
        self._sampler = Sampler(scenario.seed, self.sensors.fleet_index)

    def draw_wake_offsets(self, round_index: int) -> Floats:
        table = self.scenario.fleet
        return table.wake_window_s * self._sampler.draw_uniform(f"wake/{round_index}") ** table.wake_exponent

    def draw_attendance(self, round_index: int) -> Mask:
        """Return whether each sensor wakes for the round, provided that it has power."""
        return ~self._sampler.draw_mask(f"absence/{round_index}", self.scenario.fleet.absence_probability)

    def read_gauges(self, sensors: Indexes, stored_j: Floats, round_index: int) -> Floats:
        """Return what the gauges of `sensors`, which hold `stored_j`, read for the round's report."""
        columns = self.sensors
        reading_j = stored_j + columns.gauge_bias_j[sensors]
        if self.scenario.sensor.gauge_noise_j:
            sampler = self._sampler.select_rows(sensors)
            reading_j += columns.gauge_noise_j[sensors] * sampler.draw_normal(f"gauge/{round_index}", 1.0)
        if len(rows := (columns.gauge_step_j[sensors] > 0).nonzero()[0]):
            step_j, storage_j = columns.gauge_step_j[sensors[rows]], columns.storage_j[sensors[rows]]
            reading_j[rows] = np.minimum(np.rint(reading_j[rows] / step_j) * step_j, storage_j)
        return np.maximum(reading_j, 0)

    def draw_goodput(self, sensors: Indexes, round_index: int) -> Floats:
        """Return the round's goodput (n, slot_count) of `sensors`, with fading and before events."""
        goodput_bps = self.sensors.goodput_bps.take(sensors, axis=0)
        if sigma := self.scenario.link.fading_sigma:
            first_links = self.sensors.fleet_index[sensors, None] * MAX_GATEWAYS_PER_FARM
            sampler = Sampler(self.scenario.seed, first_links + np.arange(goodput_bps.shape[1]))
            goodput_bps *= sampler.draw_log_normal(f"fading/{round_index}", sigma)
        return goodput_bps

    def draw_report_times(self, round_index: int) -> ReportTimes:
        """Return when each sensor checks in for a round, and when it measured the energy that it reports."""
        wake_s = round_index * self.period_s + self.draw_wake_offsets(round_index)
        age_s = self._sampler.draw_range(f"age/{round_index}", self.scenario.sensor.report_age_s)
        return ReportTimes(wake_s, wake_s - age_s)

    def draw_cost_factors(self, sensors: Indexes, round_index: int) -> Floats:
        """Return the factor on the duration, and so the energy, of each sensor's transfers and training."""
        sigma = self.scenario.sensor.cost_sigma
        return self._sampler.select_rows(sensors).draw_log_normal(f"cost/{round_index}", sigma)

    def draw_training_times(self, round_index: int, limit_s: Floats | float) -> Floats:
        """Return each sensor's seconds of training, with noise. Those above `limit_s` may be infinite."""
        max_factor = math.exp(MAX_SIGMA_COUNT * self.scenario.sensor.cost_sigma)
        sensors = (self.train_s <= limit_s * max_factor).nonzero()[0]
        train_s = np.full(len(self.train_s), np.inf)
        train_s[sensors] = self.train_s[sensors] * self.draw_cost_factors(sensors, round_index)
        return train_s

    def draw_dropouts(self, sensors: Indexes, round_index: int, probabilities: Floats) -> Mask:
        """Return whether the job of each of `sensors` is lost."""
        return self._sampler.select_rows(sensors).draw_mask(f"dropout/{round_index}", probabilities)

    def draw_dropout_points(self, sensors: Indexes, round_index: int) -> Floats:
        """Return the fraction of each sensor's active time after which its job stops, if it is lost."""
        return self._sampler.select_rows(sensors).draw_uniform(f"dropout_point/{round_index}")

    def draw_drains(self, round_index: int) -> list[tuple[Indexes, Floats | float, Floats | float]]:
        """Return the (sensors, times, joules) of unplanned drains and drain events in a round's period."""
        table = self.scenario.sensor
        start_s, end_s = round_index * self.period_s, (round_index + 1) * self.period_s
        sensors = self._sampler.draw_mask(f"drain/{round_index}", table.drain_probability).nonzero()[0]
        sampler = self._sampler.select_rows(sensors)
        times_s = sampler.draw_range(f"drain_time/{round_index}", (start_s, end_s))
        return [
            (sensors, times_s, sampler.draw_range(f"drain_j/{round_index}", table.drain_j)),
            *(
                (np.flatnonzero(event.is_affected[self.sensors.farm]), event.start_s, event.value)
                for event in self.events.drains
                if start_s <= event.start_s < end_s
            ),
        ]

    def draw_blocks(self, sensors: Indexes) -> NDArray[np.uint32]:
        """Return the slices of `sensors`: uint32 (n, slice_block_count), strictly increasing from block 0."""
        pool_size = self.scenario.model.layout.block_count - 1
        offsets = np.arange(self.scenario.slice_block_count - 1)
        fleet_indexes = self.sensors.fleet_index[sensors, None]
        sampler = Sampler(self.scenario.seed, fleet_indexes * len(offsets) + offsets)
        # Sorted draws plus their ranks are distinct, and a random rotation makes every block equally likely.
        distinct = np.sort(sampler.draw_integers("blocks", (0, pool_size - len(offsets)))) + offsets
        rotation = Sampler(self.scenario.seed, fleet_indexes).draw_integers("rotation", (0, pool_size - 1))
        blocks = np.zeros((len(sensors), len(offsets) + 1), dtype=np.uint32)
        blocks[:, 1:] = 1 + np.sort((distinct + rotation) % max(pool_size, 1))
        return blocks

    def get_goodput(self, sensors: Indexes, round_index: int, times_s: Floats | float) -> Floats:
        """Return the goodput (n, slot_count) of `sensors` to each gateway of their farm, net of retries."""
        goodput_bps = self.draw_goodput(sensors, round_index)
        if self.events.link_scale.change_times_s:
            goodput_bps *= self.events.link_scale.get_values(self.sensors.farm[sensors], times_s)[:, None]
        return goodput_bps

    def find_links(self, sensors: Indexes, gateways: Indexes) -> Indexes:
        """Return the flat index of each pair in an array of shape (sensor_count, slot_count)."""
        slot_count: int = self.sensors.goodput_bps.shape[1]
        return sensors if slot_count == 1 else sensors * slot_count + self.gateways.slot[gateways]

    @cached_property
    def nearest_gateways(self) -> Indexes:
        """The gateway to which each sensor has the best link."""
        gateways: Indexes = self.farms.first_gateway[self.sensors.farm] + self.sensors.goodput_bps.argmax(
            axis=1
        )
        return gateways

    def compute_phase_durations(
        self,
        sensors: Indexes,
        is_local: Mask | bool,
        goodput_bps: Floats,
        missing_bytes: Indexes | None = None,
    ) -> Floats:
        """Return the nominal seconds (3, n) of the download, training and upload of each sensor's job.

        An offload radios `missing_bytes`; by default, all of `raw_bytes`.
        """
        columns = self.sensors
        upload_bytes = columns.raw_bytes[sensors] if missing_bytes is None else missing_bytes
        slice_s = 8 * columns.slice_bytes[sensors] / goodput_bps
        upload_s = np.where(is_local, slice_s, 8 * upload_bytes / goodput_bps)
        return np.array((is_local * slice_s, is_local * self.train_s[sensors], upload_s))

    def apply_job_noise(
        self, sensors: Indexes, round_index: int, nominal_s: Floats, started_s: Floats | float
    ) -> tuple[Floats, Floats]:
        """Return the real seconds (3, n) of the jobs' phases, before `link_scale` events.

        Also return the fraction (3, n) of each phase after which its job drops out; 1 or more if it does not.
        """
        durations_s = nominal_s * self.draw_cost_factors(sensors, round_index)
        probabilities = self.events.dropout_probability.get_values(self.sensors.farm[sensors], started_s)
        rows = self.draw_dropouts(sensors, round_index, probabilities).nonzero()[0]
        lengths_s = durations_s.take(rows, axis=1)
        lengths_s[UPLOAD] = np.maximum(lengths_s[UPLOAD], MIN_UPLOAD_S)
        ends_s = lengths_s.cumsum(axis=0)
        remaining_s = self.draw_dropout_points(sensors[rows], round_index) * ends_s[-1] - (ends_s - lengths_s)
        fractions = np.ones(durations_s.shape)
        fractions[:, rows] = np.divide(remaining_s, lengths_s, out=np.ones(ends_s.shape), where=lengths_s > 0)
        return durations_s, fractions

    @cached_property
    def phase_power_w(self) -> Floats:
        """The watts (3, n) that each sensor really draws during its download, training and upload."""
        columns = self.sensors
        return np.stack([columns.rx_power_w, columns.train_power_w, columns.tx_power_w]) * columns.cost_scale

    def compute_job_energy(self, sensors: Indexes, durations_s: Floats) -> Floats:
        """Return the joules of jobs whose phases take `durations_s` (3, n)."""
        energy_j: Floats = (durations_s * self.phase_power_w.take(sensors, axis=1)).sum(axis=0)
        return energy_j

    @cached_property
    def unanswered_request_j(self) -> Floats:
        """The joules of listening after each sensor's request to a gateway that is off."""
        return UNANSWERED_LISTENING_S * self.sensors.rx_power_w

    def compute_job_costs(self, is_local: bool, goodput_bps: Floats | None = None) -> tuple[Floats, Floats]:
        """Return the median seconds and joules of each sensor's job; by default, over its best link."""
        goodput_bps = self.sensors.goodput_bps.max(axis=1) if goodput_bps is None else goodput_bps
        linked = np.flatnonzero(goodput_bps)
        job_s, job_j = np.full((2, len(goodput_bps)), np.inf)
        durations_s = self.compute_phase_durations(linked, is_local, goodput_bps[linked])
        job_s[linked] = durations_s.sum(axis=0)
        job_j[linked] = self.compute_job_energy(linked, durations_s)
        return job_s, job_j

    @cached_property
    def cheapest_job_j(self) -> Floats:
        """The median joules of each sensor's cheaper option."""
        return np.minimum(self.compute_job_costs(True)[1], self.compute_job_costs(False)[1])

    def get_harvest_power(self, sensors: Indexes, times_s: Floats | float) -> Floats:
        """Return the watts that `sensors` harvest at `times_s`."""
        scale = self.events.harvest_scale.get_values(self.sensors.farm[sensors], times_s)
        if self.scenario.sensor.harvest_profile == "solar":
            hours = (self.scenario.sensor.start_day - 1) * 24 + np.asarray(times_s // HOUR_S, dtype=np.int64)
            scale = scale * self._relative_irradiance.take(hours, mode="wrap")
        return self.sensors.harvest_j[sensors] * scale / self.period_s

    def get_net_power(self, sensors: Indexes, times_s: Floats | float) -> Floats:
        """Return the watts that sleeping `sensors` gain at `times_s`."""
        return self.get_harvest_power(sensors, times_s) - self.idle_power_w[sensors]

    @cached_property
    def _relative_irradiance(self) -> Floats:
        irradiance = load_weather().ghi_w_m2
        return irradiance / float(irradiance.mean())

    def list_harvest_changes(self, start_s: float, end_s: float) -> list[float]:
        """Return the times strictly between `start_s` and `end_s` at which a harvest power may change."""
        times_s = set(self.events.harvest_scale.list_changes(start_s, end_s))
        if self.scenario.sensor.harvest_profile == "solar":
            hours = range(math.floor(start_s / HOUR_S) + 1, math.ceil(end_s / HOUR_S))
            times_s.update(hour * HOUR_S for hour in hours)
        return sorted(times_s)

    def compute_harvest(self, start_s: float, end_s: float) -> Floats:
        """Return the joules that each sensor harvests in the interval, whether or not it can store them."""
        harvest_j = np.zeros(len(self.all_sensors))
        for left_s, right_s in pairwise([start_s, *self.list_harvest_changes(start_s, end_s), end_s]):
            harvest_j += self.get_harvest_power(self.all_sensors, left_s) * (right_s - left_s)
        return harvest_j

    def get_observation_times(self, sensors: Indexes, indexes: Indexes) -> Floats:
        """Return when the new observations with `indexes`, counted from time 0, arrive."""
        return (self._observation_phases[sensors] + indexes) * self.sensors.observation_interval_s[sensors]

    def count_observations(self, sensors: Indexes, times_s: Floats | float) -> Indexes:
        """Return how many new observations the plots of `sensors` get from time 0 until `times_s`."""
        interval_counts = times_s / self.sensors.observation_interval_s[sensors]
        counts: Indexes = np.ceil(interval_counts - self._observation_phases[sensors]).astype(np.int64)
        return counts

    @cached_property
    def _observation_phases(self) -> Floats:
        return self._sampler.draw_uniform("observation_phase")

    def get_capacity(self, gateways: Indexes, times_s: Floats | float) -> Indexes:
        """Return the capacity that `gateways` declare at `times_s`."""
        override = self.events.capacity_override.get_values(self.gateways.farm[gateways], times_s)
        return np.where(override < 0, self.gateways.capacity[gateways], override).astype(np.int64)

    @cached_property
    def farm_positions(self) -> Floats:
        return np.array([compute_farm_position(farm_id) for farm_id in self.farms.ids])

    @cached_property
    def model_bits(self) -> Indexes:
        """By gateway: the models that its farm trains."""
        bits: Indexes = np.ones(len(self.farms.ids), np.int64)
        for model_id, model in enumerate(self.scenario.added_model, 1):
            trial = model.trial
            bits[[trial is None or trial.includes_farm(farm_id) for farm_id in self.farms.ids]] |= (
                1 << model_id
            )
        return bits[self.gateways.farm]

    @cached_property
    def excluded_model_bits(self) -> Indexes:
        """By sensor: the models for which it has no labels."""
        bits = np.zeros(len(self.all_sensors), np.int64)
        for model_id, model in enumerate(self.scenario.added_model, 1):
            bits[self._sampler.draw_mask(f"no_labels/{model.name}", 1 - model.label_fraction)] |= (
                1 << model_id
            )
        return bits

    @cached_property
    def job_cpu_scales(self) -> Floats:
        """By model index: the factor on a gateway's `job_cpu_s`."""
        scales = np.ones(MAX_MODEL_COUNT)
        scales[1 : len(self.scenario.model_names)] = [
            model.job_cpu_scale for model in self.scenario.added_model
        ]
        return scales

    def build_gateway_profiles(self, time_s: float) -> Records:
        """Return what every gateway declares at `time_s`, as GATEWAY_DTYPE."""
        profiles = np.zeros(len(self.gateways.ids), dtype=GATEWAY_DTYPE)
        profiles["gateway"] = np.arange(len(profiles))
        profiles["capacity"] = self.get_capacity(profiles["gateway"], time_s)
        for name in ("farm", "slot", "core_count", "job_cpu_s"):
            profiles[name] = getattr(self.gateways, name)
        profiles["sensor_count"] = self.farms.sensor_count[self.gateways.farm]
        profiles["slice_parameter_count"] = self.scenario.slice_block_count * self.scenario.model.block_size
        profiles["position"] = self.farm_positions[self.gateways.farm]
        return profiles

    def build_reports(self, sensors: Indexes, time_s: float) -> Records:
        """Return a report (REPORT_DTYPE) of each of `sensors`, with what its gateway adds at `time_s`."""
        columns, reports = self.sensors, np.zeros(len(sensors), dtype=REPORT_DTYPE)
        reports["sensor"], reports["has_labels"], reports["battery_kind"] = (
            sensors,
            1,
            BatteryKind.ORDINARY.value,
        )
        if self.scenario.added_model:
            reports["excluded_model_bits"] = self.excluded_model_bits[sensors]
        if len(self.cell_sensors):
            cells = sensors[rows := (columns.service_life_s[sensors] > 0).nonzero()[0]]
            end_s = columns.installed_s[cells] + columns.service_life_s[cells]
            reports["battery_kind"][rows] = BatteryKind.CELL.value
            reports["gauge_step_j"][rows] = columns.gauge_step_j[cells]
            reports["remaining_life_s"][rows] = np.maximum(end_s - time_s, 0)
            reports["elapsed_life_fraction"][rows] = compute_elapsed_life(
                end_s - time_s, columns.service_life_s[cells]
            )
        return reports

    def build_sensor_profiles(self) -> Records:
        """Return what every sensor declares, as SENSOR_DTYPE."""
        profiles = np.zeros(len(self.all_sensors), dtype=SENSOR_DTYPE)
        profiles["sensor"] = self.all_sensors
        for name in ("farm", "train_j", "message_j", "storage_j", "raw_bytes", "slice_bytes"):
            profiles[name] = getattr(self.sensors, name)
        profiles["train_s"] = self.train_s
        profiles["idle_power_w"] = self.idle_power_w
        profiles["tx_power_w"] = self.sensors.tx_power_w
        profiles["rx_power_w"] = self.sensors.rx_power_w
        return profiles
