"""A sensor whose readings have lacked a channel for over a day."""

import numpy as np
import pytest

from joulefed.gateway.forecast.risk import compute_forecast
from tests.gateway.forecast.test_guard import create_evidence, create_model
from tests.support.gateway_farm import TRAINER, create_readings


@pytest.mark.parametrize(("hour_count", "has_risk"), [(24, True), (34, False), (60, False)])
def test_sensor_is_named_and_has_no_risk_from_a_truncated_window(hour_count, has_risk):
    sensor, readings = create_evidence().sensor, create_readings()
    readings.values[-hour_count:, 1] = np.nan
    (plot,) = compute_forecast(TRAINER, create_model(1, 0.0), [sensor], {sensor.sensor_id: readings}, 0).plots
    assert (plot.risk is not None) == has_risk
    assert [item.fault for item in plot.faulty_sensors] == ["humidity_percent has no value"]
