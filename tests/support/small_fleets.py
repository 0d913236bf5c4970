"""Small simulated fleets without faults, and bounds on their updates per round from an integer program."""

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp

from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.devices import Devices
from joulefed.simulation.world.model import World
from tests.support.worlds import build_world

CLOSE_AFTER_S = 570.0
RESERVE_J = 2.0
FULL_J, LOW_J = 20.0, 3.5  # LOW_J affords only an offload.
# Every battery is full at each check-in, and each job costs what was declared.
SCENARIO = """
[round]
batch_interval_s = 2
[sensor]
harvest_j = 1000
initial_charge = 1
idle_j = 0
message_j = 0
train_j = 2
cost_sigma = 0
report_age_s = 0
gauge_bias_j = 0
dropout_probability = 0
[link]
tx_power_w = 0.001
rx_power_w = 0.001
[gateway]
backhaul_bps = 1e7
"""


def build_small_fleet(farm_sizes, goodput_bps, train_s, gateways=None, round_table="", **sensors):
    """`goodput_bps` has a column per gateway of a farm. `gateways` and `sensors` replace columns."""
    fleet = f"farm_sizes = {farm_sizes}\ngateways_per_farm = {np.shape(goodput_bps)[-1]}"
    world = build_world(SCENARIO, f"[fleet]\n{fleet}\n[round]\n{round_table}")
    sensors |= {"goodput_bps": goodput_bps, "train_power_w": 2 / np.asarray(train_s)}
    for devices, columns in ((world.gateways, gateways or {}), (world.sensors, sensors)):
        for name, column in columns.items():
            getattr(devices, name)[:] = column
    return World(world.scenario, Devices(world.farms, world.gateways, world.sensors))


def draw_small_fleet(seed):
    """Return up to three farms with up to three gateways each. Slots, cores or channels can limit them."""
    random = np.random.default_rng(seed)
    farm_sizes, slot_count = random.integers(6, 40, random.integers(1, 4)).tolist(), random.integers(1, 4)
    sensor_count, gateway_count = sum(farm_sizes), len(farm_sizes) * slot_count
    shape = sensor_count, slot_count
    goodput_bps = random.choice([1.5e3, 1e4, 1e6]) * random.lognormal(0, random.choice([0.01, 0.7]), shape)
    goodput_bps *= random.uniform(0.7, 1.0, slot_count)
    has_link = random.random(shape) < random.choice([0.4, 1.0])
    has_link[np.arange(sensor_count), random.integers(slot_count, size=sensor_count)] = True
    gateways = {
        "capacity": random.choice([0, 3, 8, 60], gateway_count),
        "core_count": random.choice([1, 4], gateway_count),
        "job_cpu_s": random.choice([4.0, 60.0], gateway_count),
    }
    return build_small_fleet(
        farm_sizes,
        goodput_bps * has_link,
        random.choice([10.0, 120.0, 300.0]) * random.uniform(0.7, 1.1, sensor_count),
        gateways,
        storage_j=np.where(random.random(sensor_count) < random.choice([0.0, 0.5, 0.5, 1.0]), LOW_J, FULL_J),
        raw_bytes=random.choice([2000, 20_000, 96_000]),
    )


def solve_job_count(world, airtime_limit_s, compute_limit_s):
    """Bound, from below and above, the most jobs with so much airtime per channel and time for training.

    They can all finish within the sum of the two limits, and no more jobs finish within the smaller one.
    """
    sensors, table = world.sensors, world.gateways
    rows, slots = sensors.goodput_bps.nonzero()
    rows, slots, is_offload = np.tile(rows, 2), np.tile(slots, 2), np.repeat([False, True], len(rows))
    gateways = world.farms.first_gateway[sensors.farm[rows]] + slots
    byte_counts = np.where(is_offload, sensors.raw_bytes[rows], 2 * sensors.slice_bytes[rows])
    is_at_gateway = gateways == np.arange(len(table.farm))[:, None]
    slot_counts = np.minimum(table.capacity, table.core_count * (compute_limit_s // table.job_cpu_s))
    can_train = (sensors.storage_j > RESERVE_J + sensors.train_j) & (world.train_s <= compute_limit_s)
    result = milp(
        -np.ones(len(rows)),
        integrality=1,
        bounds=Bounds(0, is_offload | can_train[rows]),
        constraints=[
            LinearConstraint(rows == world.all_sensors[:, None], ub=1),
            LinearConstraint(is_at_gateway & is_offload, ub=slot_counts),
            LinearConstraint(
                is_at_gateway * 8 * byte_counts / sensors.goodput_bps[rows, slots], ub=airtime_limit_s
            ),
        ],
        options={"mip_rel_gap": 0.05},
    )
    assert result.success, result.message
    return round(-result.fun), int(1e-6 - result.mip_dual_bound)


def find_reachable_quorum(world):
    """Return 80% of the jobs that can finish in three quarters of a round."""
    splits_s = CLOSE_AFTER_S * np.array([[0.1, 0.65], [0.4, 0.35], [0.7, 0.05]])
    return int(0.8 * max(solve_job_count(world, *split_s)[0] for split_s in splits_s))


def find_unreachable_quorum(world):
    return solve_job_count(world, CLOSE_AFTER_S, CLOSE_AFTER_S)[1] + 1


def simulate_rounds(world, policy, round_count):
    simulation = Simulation(world, policy)
    return [simulation.run_round() for _ in range(round_count)]
