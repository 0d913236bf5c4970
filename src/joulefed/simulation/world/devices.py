"""The fixed attributes of a fleet's farms, gateways and sensors, as column arrays."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from joulefed.planner.types import Floats, Indexes
from joulefed.protocol.sensor_energy import DAY_S
from joulefed.simulation.world.sampling import Sampler
from joulefed.simulation.world.scenario import LinkTable, Scenario

ALL_BYTES = 2**32  # The default `reading_bytes`, which no `raw_bytes` exceeds.
# Keys of the `[sensor]` table that are drawn once per sensor, as floats.
SENSOR_KEYS = (
    "harvest_j",
    "storage_j",
    "initial_charge",
    "idle_j",
    "message_j",
    "train_j",
    "train_power_w",
    "gauge_bias_j",
    "cost_scale",
    "observation_interval_s",
    "gauge_noise_j",
)


@dataclass(frozen=True, slots=True)
class Farms:
    ids: Sequence[str]
    sensor_count: Indexes
    first_gateway: Indexes  # The gateway in slot `s` of farm `f` has index `first_gateway[f] + s`.


@dataclass(frozen=True, slots=True)
class Gateways:
    ids: Sequence[str]
    farm: Indexes  # Non-decreasing.
    slot: Indexes
    capacity: Indexes
    core_count: Indexes
    job_cpu_s: Floats
    backhaul_bps: Floats
    backhaul_rtt_s: Floats


@dataclass(frozen=True, slots=True)
class Sensors:
    """All sensors of a fleet, or a subset. Elsewhere, a "sensor" is a row of these columns."""

    ids: Sequence[str]
    fleet_index: Indexes  # The sensor's row in the whole fleet, which keys its random numbers.
    farm: Indexes
    harvest_j: Floats
    storage_j: Floats
    initial_charge: Floats
    idle_j: Floats
    message_j: Floats
    train_j: Floats
    train_power_w: Floats
    tx_power_w: Floats
    rx_power_w: Floats
    gauge_bias_j: Floats
    gauge_noise_j: Floats
    gauge_step_j: Floats  # 0 for a gauge that does not round.
    service_life_s: Floats  # 0 unless the sensor has a primary cell.
    installed_s: Floats  # Start of the service life, from the opening of round 0.
    cost_scale: Floats
    observation_interval_s: Floats
    raw_bytes: Indexes
    reading_bytes: Indexes  # New per round. An offload radios at most `raw_bytes`.
    slice_bytes: Indexes
    goodput_bps: Floats  # (n, slot_count), net of retries and before events; 0 for no link.

    def install_cells(
        self, rows: Indexes, installed_s: Floats | float, service_life_s: Floats, gauge_step_j: Floats
    ) -> None:
        """Give `rows` primary cells, which harvest nothing and whose gauges only round."""
        self.installed_s[rows], self.service_life_s[rows] = installed_s, service_life_s
        self.gauge_step_j[rows] = gauge_step_j
        self.harvest_j[rows] = self.gauge_bias_j[rows] = self.gauge_noise_j[rows] = 0


@dataclass(frozen=True, slots=True)
class Devices:
    farms: Farms
    gateways: Gateways
    sensors: Sensors


def draw_devices(scenario: Scenario, fleet_indexes: Indexes | None = None) -> Devices:
    """Draw every farm and gateway, and the sensors at `fleet_indexes` (default: all, ordered by farm)."""
    sizes = draw_farm_sizes(scenario)
    slot_count = scenario.fleet.gateways_per_farm
    farm_indexes = np.arange(len(sizes))
    farms = Farms([f"farm-{farm}" for farm in range(len(sizes))], sizes, farm_indexes * slot_count)
    gateway_ids = [f"gateway-{farm}-{slot}" for farm in range(len(sizes)) for slot in range(slot_count)]
    gateways = draw_gateways(scenario, gateway_ids, np.repeat(farm_indexes, slot_count))
    if fleet_indexes is None:
        fleet_indexes = np.arange(scenario.sensor_count)
    sensor_ids = [f"sensor-{index}" for index in fleet_indexes.tolist()]
    sensor_farms = np.searchsorted(np.cumsum(sizes), fleet_indexes, side="right")
    return Devices(farms, gateways, draw_sensors(scenario, sensor_ids, fleet_indexes, sensor_farms, gateways))


def draw_farm_sizes(scenario: Scenario) -> Indexes:
    """Return each farm's sensor count, which is at least 1."""
    table = scenario.fleet
    if table.farm_sizes:
        return np.array(table.farm_sizes, dtype=np.int64)
    sampler = Sampler(scenario.seed, np.arange(table.farm_count))
    totals = np.cumsum(sampler.draw_log_normal("farm_size", table.farm_size_sigma))
    boundaries = np.rint(totals / totals[-1] * (table.sensor_count - table.farm_count))
    return np.asarray(1 + np.diff(boundaries, prepend=0), dtype=np.int64)


def draw_gateways(scenario: Scenario, ids: Sequence[str], farms: Indexes) -> Gateways:
    """Draw the attributes of gateways on the non-decreasing `farms`."""
    table = scenario.gateway
    sampler = Sampler(scenario.seed, np.arange(len(farms)))
    return Gateways(
        ids=ids,
        farm=farms,
        slot=sampler.indexes - np.searchsorted(farms, farms),
        capacity=sampler.draw_integers("capacity", table.capacity),
        core_count=sampler.draw_integers("core_count", table.core_count),
        job_cpu_s=sampler.draw_range("job_cpu_s", table.job_cpu_s),
        backhaul_bps=sampler.draw_range("backhaul_bps", table.backhaul_bps),
        backhaul_rtt_s=sampler.draw_range("backhaul_rtt_s", table.backhaul_rtt_s),
    )


def draw_sensors(
    scenario: Scenario, ids: Sequence[str], fleet_indexes: Indexes, farms: Indexes, gateways: Gateways
) -> Sensors:
    """Draw the attributes and positions of the sensors at `fleet_indexes`, which are on `farms`."""
    sampler = Sampler(scenario.seed, fleet_indexes)
    radius_m = Sampler(scenario.seed, farms).draw_range("farm_radius_m", scenario.fleet.farm_radius_m)
    # Positions are complex numbers in the unit disc.
    position = np.sqrt(sampler.draw_uniform("radius")) * np.exp(2j * np.pi * sampler.draw_uniform("angle"))
    farm_slot_counts = np.bincount(gateways.farm)
    slot_counts = farm_slot_counts[farms]
    goodput_bps = np.empty((len(farms), farm_slot_counts.max()))
    for slot in range(goodput_bps.shape[1]):
        gateway_position = 0.5 * (farm_slot_counts > 1) * np.exp(2j * np.pi * slot / farm_slot_counts)
        distance_m = radius_m * np.abs(position - gateway_position[farms])
        goodput_bps[:, slot] = compute_goodput(scenario.link, distance_m) * (slot < slot_counts)
    reading_bytes = scenario.sensor.reading_bytes
    sensors = Sensors(
        ids=ids,
        fleet_index=fleet_indexes,
        farm=farms,
        raw_bytes=sampler.draw_integers("raw_bytes", scenario.sensor.raw_bytes),
        reading_bytes=sampler.draw_integers(
            "reading_bytes", ALL_BYTES if reading_bytes is None else reading_bytes
        ),
        slice_bytes=np.full(len(farms), scenario.sensor.slice_bytes),
        goodput_bps=goodput_bps,
        tx_power_w=np.full(len(farms), float(scenario.link.tx_power_w)),
        rx_power_w=np.full(len(farms), float(scenario.link.rx_power_w)),
        gauge_step_j=np.zeros(len(farms)),
        service_life_s=np.zeros(len(farms)),
        installed_s=np.zeros(len(farms)),
        **{key: sampler.draw_range(key, getattr(scenario.sensor, key)) for key in SENSOR_KEYS},
    )
    _draw_cells(scenario, sensors, sampler.draw_mask("cell", scenario.sensor.cell_fraction).nonzero()[0])
    return sensors


def _draw_cells(scenario: Scenario, sensors: Sensors, rows: Indexes) -> None:
    """Replace the energy storage, harvest and gauge in `rows` of `sensors` with those of a primary cell."""
    table, sampler = scenario.sensor, Sampler(scenario.seed, sensors.fleet_index[rows])
    sensors.storage_j[rows] = sampler.draw_range("cell_capacity_j", table.cell_capacity_j)
    sensors.initial_charge[rows] = sampler.draw_range("cell_charge", table.cell_charge)
    sensors.install_cells(
        rows,
        installed_s=-DAY_S * sampler.draw_range("cell_age_days", table.cell_age_days),
        service_life_s=DAY_S * sampler.draw_range("cell_service_days", table.cell_service_days),
        gauge_step_j=table.cell_gauge_step * sensors.storage_j[rows],
    )


def compute_goodput(link: LinkTable, distance_m: Floats) -> Floats:
    """Return the goodput in bits per second at `distance_m`, net of retries."""
    ratio = link.full_rate_distance_m / np.maximum(distance_m, link.full_rate_distance_m)
    goodput_bps: Floats = np.maximum(link.max_bps * ratio**2, link.min_bps) * (1 - link.loss_probability)
    return goodput_bps
