"""The demo's defaults and limits for a scenario on this machine, and the placement of devices."""

import math
import resource
from itertools import pairwise

import psutil

from joulefed.errors import InputError
from joulefed.gateway.config import MAX_READINGS_BYTES
from joulefed.runtime.limits import raise_open_file_limit
from joulefed.simulation.processes.host import HostSpec
from joulefed.simulation.world.scenario import Scenario, get_bounds

MIN_RAW_BYTES = 32  # The fewest readings that cover one observation.
MAX_TIME_SCALE = 100_000
MIN_REAL_PERIOD_S = 15.0  # Leaves time within a round for a failover, or for other load on the machine.
# Approximate costs: journal/stand-in-fleet.md.
SENSOR_CPU_S = 0.02  # Of the fleet's processes, for one sensor and one round.
SENSOR_BYTES = 40_000
GATEWAY_BYTES = 4_000_000
PROCESS_BYTES = 25_000_000
GATEWAY_FILE_COUNT = 24
SPARE_FILE_COUNT = 64
SENSORS_PER_PROCESS = 100


def count_gateways(scenario: Scenario) -> int:
    return scenario.farm_count * scenario.fleet.gateways_per_farm


def choose_time_scale(scenario: Scenario, core_count: int, replica_count: int = 3) -> float:
    """Return the highest scale at which the wake storm and the replicas fit the cores, and at least 1."""
    storm_s = max(scenario.fleet.wake_window_s, scenario.round.deadline_s / 20)
    cpu_limit = storm_s * core_count / (scenario.sensor_count * SENSOR_CPU_S)
    period_s = MIN_REAL_PERIOD_S * max(1.0, replica_count / max(core_count, 3))
    return max(1, math.floor(min(cpu_limit, scenario.round.period_s / period_s, MAX_TIME_SCALE)))


def choose_process_count(scenario: Scenario, core_count: int) -> int:
    return max(2, min(2 * core_count, math.ceil(scenario.sensor_count / SENSORS_PER_PROCESS)))


def check_resources(scenario: Scenario, process_count: int, time_scale: float) -> None:
    """Raise InputError unless the fleet fits this machine. Raises the soft limit on open files first."""
    if not 0 < time_scale <= MAX_TIME_SCALE:
        raise InputError(f"--time-scale={time_scale:g} must be above 0 and at most {MAX_TIME_SCALE}")
    for raw_bytes in get_bounds(scenario.sensor.raw_bytes):
        if not MIN_RAW_BYTES <= raw_bytes <= MAX_READINGS_BYTES:
            raise InputError(
                f"sensor.raw_bytes={raw_bytes} must be between {MIN_RAW_BYTES} and {MAX_READINGS_BYTES}"
            )
    sensor_count, gateway_count = scenario.sensor_count, count_gateways(scenario)
    device_count = sensor_count + gateway_count
    if not 1 <= process_count <= device_count:
        raise InputError(f"--processes={process_count} must be between 1 and {device_count}, one per device")
    fleet = f"{sensor_count:,} sensors and {gateway_count:,} gateways with --processes={process_count}"
    needed_bytes = sensor_count * SENSOR_BYTES + gateway_count * GATEWAY_BYTES + process_count * PROCESS_BYTES
    if needed_bytes > (available_bytes := psutil.virtual_memory().available):
        raise InputError(
            f"{fleet} need about {needed_bytes / 1e9:.1f} GB of memory, and {available_bytes / 1e9:.1f} GB "
            "is available; `joulefed simulate` runs larger fleets"
        )
    raise_open_file_limit()
    hosted_count = max(len(spec.gateways) for spec in place_devices(scenario, process_count))
    file_count = process_count + gateway_count + hosted_count * GATEWAY_FILE_COUNT + SPARE_FILE_COUNT
    if 0 <= (file_limit := resource.getrlimit(resource.RLIMIT_NOFILE)[0]) < file_count:
        raise InputError(f"{fleet} need about {file_count:,} open files, and `ulimit -n` is {file_limit:,}")


def place_devices(scenario: Scenario, process_count: int) -> list[HostSpec]:
    """Spread the gateways over at most half of the processes, and the sensors over the rest."""
    sensor_count, gateway_count = scenario.sensor_count, count_gateways(scenario)
    if process_count == 1:
        return [HostSpec("fleet", "fleet", range(gateway_count), range(sensor_count))]
    gateway_host_count = max(min(gateway_count, process_count // 2), process_count - sensor_count)
    gateway_ranges = _split_range(gateway_count, gateway_host_count)
    sensor_ranges = _split_range(sensor_count, process_count - gateway_host_count)
    return [
        *(
            HostSpec("gateway", f"gateways-{index}", gateways=part)
            for index, part in enumerate(gateway_ranges)
        ),
        *(HostSpec("sensor", f"sensors-{index}", sensors=part) for index, part in enumerate(sensor_ranges)),
    ]


def _split_range(item_count: int, part_count: int) -> list[range]:
    bounds = (item_count * index // part_count for index in range(part_count + 1))
    return [range(start, stop) for start, stop in pairwise(bounds)]
