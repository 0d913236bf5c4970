import math

import msgspec
import pytest

from joulefed.errors import InputError
from joulefed.simulation.processes import sizing
from joulefed.simulation.world.scenario import Scenario
from joulefed.simulation.world.scenario_files import load_scenario


def build_scenario(**fleet) -> Scenario:
    return msgspec.convert({"fleet": fleet}, Scenario)


@pytest.mark.parametrize("gateways_per_farm", [1, 8])
def test_every_device_is_in_exactly_one_process(gateways_per_farm):
    scenario = build_scenario(farm_sizes=[5, 2], gateways_per_farm=gateways_per_farm)
    for process_count in range(1, 7 + 2 * gateways_per_farm + 1):
        specs = sizing.place_devices(scenario, process_count)
        assert len({spec.name for spec in specs}) == process_count
        assert all(spec.gateways or spec.sensors for spec in specs)
        assert [sensor for spec in specs for sensor in spec.sensors] == list(range(7))
        assert [gateway for spec in specs for gateway in spec.gateways] == list(range(2 * gateways_per_farm))


def test_default_time_scale_follows_the_load_per_core():
    hulda = load_scenario("hulda")
    assert sizing.choose_time_scale(hulda, 2) == 1 < sizing.choose_time_scale(hulda, 128)
    assert sizing.choose_time_scale(build_scenario(farm_sizes=[3], wake_window_s=0), 2) == 900 / 15
    assert sizing.choose_time_scale(build_scenario(farm_sizes=[3], wake_window_s=0), 4, 12) == 900 / 45


@pytest.mark.parametrize(
    ("process_count", "time_scale", "message"),
    [(0, 1, "--processes=0"), (5, 1, "--processes=5"), (1, 0, "--time-scale=0"), (1, math.nan, "=nan")],
)
def test_impossible_option_is_named(process_count, time_scale, message):
    with pytest.raises(InputError, match=message):
        sizing.check_resources(build_scenario(farm_sizes=[3]), process_count, time_scale)


def test_fleet_that_exceeds_the_memory_is_refused():
    with pytest.raises(InputError, match="GB of memory"):
        sizing.check_resources(build_scenario(sensor_count=4_000_000), 4_000_000, 1)


@pytest.mark.parametrize("raw_bytes", [0, 2**30])
def test_readings_that_real_devices_cannot_use_are_refused(raw_bytes):
    scenario = msgspec.convert({"sensor": {"raw_bytes": raw_bytes}}, Scenario)
    with pytest.raises(InputError, match=f"sensor.raw_bytes={raw_bytes}"):
        sizing.check_resources(scenario, 1, 1)
