"""A plot's risk comes from the valid readings of the devices that stood on it."""

import time

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.wall_clock import WallClock
from joulefed.learning.series import MAX_TIME_S
from tests.gateway.forecast.test_failures import fetch_forecast
from tests.support.gateway_farm import START_S, create_readings

DAY_S = 86400
READINGS = create_readings(24 * 60)
RETIRED_S = START_S + 55 * DAY_S
SCOUTED_S = range(START_S + 2 * DAY_S + 437, RETIRED_S, DAY_S)


async def compute_plots(farm, readings):
    gateway = await farm.start_gateway()
    gateway.readings.import_readings(readings)
    forecast = await fetch_forecast(gateway)
    await farm.stop_device()
    return {plot.plot_id: plot for plot in forecast.plots}


@pytest.mark.parametrize("change", ["retirement", "reused id", "overwritten record"])
async def test_history_of_a_retired_sensor_stays_with_its_plot(farm, monkeypatch, change):
    farm.enroll_sensors("old", plot_id="creek")
    farm.enroll_sensors("other", plot_id="ridge")
    with FarmStore(farm.directory / "gateway") as store:
        for plot_id, value in (("creek", 1), ("ridge", 0), ("slope", 1)):
            store.add_observations((plot_id, time_s, value) for time_s in SCOUTED_S)
        before = await compute_plots(farm, dict.fromkeys(("old", "other"), READINGS))
        farm.enroll_sensors("new", plot_id="creek")
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: RETIRED_S)
            patch.setattr(WallClock, "get_offset", lambda _: 0.0)  # The cluster has confirmed that time.
            (old,) = (sensor for sensor in store.list_sensors() if sensor.sensor_id == "old")
            if change != "overwritten record":
                store.remove_sensors(["old"])
            if change != "retirement":
                store.add_sensors([replace(old, plot_id="slope", master_secret=bytes(16))])
    after = await compute_plots(farm, {"new": READINGS.select_range(RETIRED_S, MAX_TIME_S)})
    assert before["creek"].risk > 0.8
    assert after["creek"].risk == pytest.approx(before["creek"].risk, abs=1e-4)
    if change != "retirement":  # No reading of this plot covers one of its observations.
        assert after["slope"].risk == pytest.approx(0.5, abs=1e-4)


@pytest.mark.parametrize("alternates", [False, True])
async def test_risk_without_a_channel_has_the_age_of_a_silent_sensor(farm, alternates):
    farm.enroll_sensors("silent", plot_id="silent")
    readings = create_readings()
    readings.values[-11:, 1] = np.nan
    if alternates:
        readings.values[-11::2] = np.nan, 99
    plots = await compute_plots(farm, {"a": readings, "silent": create_readings(229)})
    assert plots["plot"].age_s == plots["silent"].age_s
    assert "has no value" in plots["plot"].describe_faults()[0]


@pytest.mark.parametrize("stuck_hours", [slice(200, 300), slice(205, 232), slice(226, 255)])
async def test_stuck_values_count_as_missing_in_the_corrections(farm, stuck_hours):
    readings = {"stuck": create_readings(480), "blank": create_readings(480)}
    for name, value in (("stuck", 91), ("blank", np.nan)):
        readings[name].values[stuck_hours, 1] = value
        farm.enroll_sensors(name, plot_id=name)
        with FarmStore(farm.directory / "gateway") as store:
            store.add_observations([(name, START_S + 10 * DAY_S + 437, 1)])
    plots = await compute_plots(farm, readings)
    assert plots["stuck"].risk == plots["blank"].risk == 0.5
