"""The history that a retired sensor leaves to its plot."""

import time

import pytest

from joulefed.deployment.sensors.readings_file import ReadingsFile
from joulefed.errors import InputError
from joulefed.gateway import daemon, wall_clock
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.series import MAX_TIME_S
from tests.gateway.forecast.test_plot_history import DAY_S, READINGS, RETIRED_S, SCOUTED_S, compute_plots
from tests.support.gateway_farm import START_S
from tests.support.waiting import wait_until


def retire_sensor(farm, sensor_id, system_unix_s):
    with pytest.MonkeyPatch.context() as patch, FarmStore(farm.directory / "gateway") as store:
        patch.setattr(time, "time", lambda: system_unix_s)
        store.remove_sensors([sensor_id])


def read_retirements(farm, sensor_id):
    with FarmStore(farm.directory / "gateway") as store:
        return store.read_retirements()[sensor_id]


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


async def test_import_leaves_out_the_rows_from_after_a_retirement(farm, tmp_path):
    retire_sensor(farm, "a", START_S)
    config, path, notes = farm.create_gateway()._config, tmp_path / "a.csv", []
    path.write_text(text := "time,temperature_c,humidity_percent\n2025-07-01T10:00:00Z,18,80\n")
    with pytest.raises(InputError, match="after the retirement of 'a'"):
        ReadingsFile(config, path, None, (), []).import_rows()
    path.write_text(f"{text}2025-05-01T10:00:00Z,18,80\n")
    (time_s,) = ReadingsFile(config, path, None, (), notes).import_rows()["a"].times_s
    assert time_s < START_S
    assert "skipped 1 row(s)" in notes[-1]


async def test_move_under_a_fast_clock_gives_later_readings_to_the_new_plot(farm):
    await compute_plots(farm, {"a": READINGS.select_range(-1, RETIRED_S)})
    retire_sensor(farm, "a", time.time() + 30 * DAY_S)
    farm.enroll_sensors("a", plot_id="slope")
    assert (await compute_plots(farm, {"a": READINGS}))["slope"].risk is not None
    assert read_retirements(farm, "a") == [("plot", RETIRED_S)]


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("offset_s", [-20_000 * DAY_S, 30 * DAY_S])
async def test_first_contact_makes_the_time_of_a_retirement_final(farm, monkeypatch, offset_s, is_rebooted):
    monkeypatch.setattr(daemon, "RELOAD_INTERVAL_S", 0.01)
    monkeypatch.setattr(wall_clock, "BOOT_ID_PATH", boot_id_path := farm.directory / "boot_id")
    boot_id_path.write_text("first")
    await compute_plots(farm, {"a": READINGS})
    retire_sensor(farm, "a", (now_s := time.time()) + offset_s)
    boot_id_path.write_text("second" if is_rebooted else "first")
    gateway = await farm.start_gateway()
    snapshot = gateway.farm
    await gateway.readings.wall_clock.adopt_time(time.time(), None)
    await wait_until(lambda: gateway.farm is not snapshot)
    expected = [("plot", pytest.approx(READINGS.times_s[-1] if is_rebooted else now_s, abs=60))]
    assert gateway.farm.retirements["a"] == expected
    await farm.stop_device()
    boot_id_path.write_text("third")
    monkeypatch.setattr(time, "time", lambda: now_s + 40 * DAY_S)
    assert read_retirements(farm, "a") == expected


async def test_second_move_under_a_slow_clock_keeps_the_order_of_the_plots(farm):
    retire_sensor(farm, "a", RETIRED_S)
    farm.enroll_sensors("a", plot_id="slope")
    retire_sensor(farm, "a", START_S)
    assert read_retirements(farm, "a") == [("plot", RETIRED_S), ("slope", RETIRED_S)]


async def test_renamed_plot_keeps_the_history_of_its_retired_sensors(farm):
    farm.enroll_sensors("old", "new", plot_id="creek")
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations((name, time_s, 1) for name in ("creek", "brook") for time_s in SCOUTED_S)
    retire_sensor(farm, "old", RETIRED_S)
    before = await compute_plots(farm, {"old": READINGS, "new": READINGS.select_range(RETIRED_S, MAX_TIME_S)})
    farm.enroll_sensors("new", plot_id="brook")
    assert (await compute_plots(farm, {}))["brook"].risk == pytest.approx(before["creek"].risk, abs=1e-4)


@pytest.mark.parametrize(
    ("enrolled_ids", "plot_id"),
    [(["new"], "plot"), (["new", "other"], "slope"), (["old"], "slope")],
    ids=["existing_plot", "remaining_sensor", "reused_id"],
)
async def test_corrected_plot_id_leaves_retired_sensors_on_their_plot(farm, enrolled_ids, plot_id):
    farm.enroll_sensors("old", plot_id="creek")
    retire_sensor(farm, "old", RETIRED_S)
    farm.enroll_sensors(*enrolled_ids, plot_id="creek")
    farm.enroll_sensors(enrolled_ids[0], plot_id=plot_id)
    assert read_retirements(farm, "old") == [("creek", RETIRED_S)]


@pytest.mark.parametrize("cells", ["2025-07-01T10:00:00Z,ERR,ERR", "2080-01-06T00:00:00Z,18,80", ",,"])
async def test_invalid_row_of_a_retired_sensor_does_not_refuse_the_rows_of_others(farm, tmp_path, cells):
    farm.enroll_sensors("old", "new", plot_id="creek")
    retire_sensor(farm, "old", START_S)
    config, path, notes = farm.create_gateway()._config, tmp_path / "export.csv", []
    path.write_text(text := f"sensor_id,time,temperature_c,humidity_percent\nold,{cells}\n")
    with pytest.raises(InputError, match="row 2, column"):
        ReadingsFile(config, path, None, (), []).import_rows()
    path.write_text(f"{text}new,2025-05-01T10:00:00Z,18,80\n")
    assert ReadingsFile(config, path, None, (), notes).import_rows().keys() == {"new"}
    assert "row 2, column" in notes[-1]
    path.write_text(f"{text}new,2025-05-01T10:00:00Z,18,ERR\n")
    with pytest.raises(InputError, match="row 3, column"):
        ReadingsFile(config, path, None, (), []).import_rows()
