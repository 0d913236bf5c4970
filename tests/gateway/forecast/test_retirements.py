"""The history that a retired sensor leaves to its plot."""

import time

import pytest

from joulefed.deployment.sensors.readings_file import ReadingsFile
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.series import MAX_TIME_S
from tests.gateway.forecast.test_plot_history import DAY_S, READINGS, RETIRED_S, SCOUTED_S, compute_plots
from tests.support.gateway_farm import START_S


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The retirement has the unconfirmed clock's time."
)
async def test_move_under_a_slow_clock_leaves_the_history_with_the_former_plot(farm, monkeypatch):
    farm.enroll_sensors("old", "new", plot_id="creek")
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("creek", time_s, 1) for time_s in SCOUTED_S)
        before = await compute_plots(
            farm, {"old": READINGS, "new": READINGS.select_range(RETIRED_S, MAX_TIME_S)}
        )
        (farm.directory / "gateway" / "clock.json").unlink(missing_ok=True)  # As after a reboot.
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: START_S - DAY_S)
            store.remove_sensors(["old"])
    farm.enroll_sensors("old", plot_id="slope")
    after = await compute_plots(farm, {})
    assert after["creek"].risk == pytest.approx(before["creek"].risk, abs=1e-4)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Rows of an id that is not enrolled are skipped."
)
async def test_import_of_a_retired_sensor_can_be_undone_and_repeated(farm, tmp_path):
    farm.enroll_sensors("old", "new", plot_id="creek")
    config = (await farm.start_gateway())._config
    await farm.stop_device()
    path = tmp_path / "readings.csv"
    path.write_text(
        "sensor_id,time,temperature_c,humidity_percent\n"
        "old,2024-05-01T10:00:00Z,18,80\nnew,2024-05-01T10:00:00Z,18,80\n"
    )
    ReadingsFile(config, path, None, (), []).import_rows()
    with FarmStore(config.data_directory) as store:
        store.remove_sensors(["old"])
    assert ReadingsFile(config, path, None, (), []).delete_rows() == (2, 2)
    assert ReadingsFile(config, path, None, (), []).import_rows().keys() == {"old", "new"}
