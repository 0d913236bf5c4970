"""A saturated hygrometer is fog for days, and a fault after two weeks."""

import pytest

from joulefed.gateway.store.farm_store import FarmStore
from tests.gateway.forecast.test_plot_history import DAY_S, compute_plots
from tests.support.gateway_farm import START_S, create_readings


@pytest.mark.parametrize(("day_count", "is_faulty"), [(3, False), (13, False), (15, True)])
async def test_forecast_excludes_a_sensor_after_two_saturated_weeks(farm, day_count, is_faulty):
    readings = create_readings(24 * 30)
    readings.values[-24 * day_count :, 1] = 99
    plot = (await compute_plots(farm, {"a": readings}))["plot"]
    assert (plot.risk is None) == is_faulty == any("stuck at 99" in text for text in plot.describe_faults())


@pytest.mark.parametrize("scouted_day", [7, 12, 19])
async def test_saturated_weeks_count_as_missing_in_the_corrections(farm, scouted_day):
    readings = create_readings(24 * 30)
    readings.values[24 * 5 : 24 * 20, 1] = 99
    farm.enroll_sensors("stuck", plot_id="stuck")
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations([("stuck", START_S + scouted_day * DAY_S + 437, 1)])
    assert (await compute_plots(farm, {"stuck": readings}))["stuck"].risk == 0.5
