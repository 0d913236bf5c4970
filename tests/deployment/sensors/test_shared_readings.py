"""`sensor run` on a file of readings that has rows of another farm."""

from pathlib import Path

import pytest

from joulefed.config import load_config
from joulefed.csv_files.readings import has_other_farms
from joulefed.errors import InputError
from joulefed.learning.series import decode_readings
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.file_hardware import FileHardware
from tests.support.gateway_farm import TRAINER
from tests.support.in_process_cli import run_for_json

CONFIG_PATH = Path("sensors/north/s1.toml")


@pytest.fixture(autouse=True)
def enroll_gateway(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_for_json("cluster", "init", "cluster", "--sensors=8", "--replica=127.0.0.1")
    run_for_json("gateway", "enroll", "--farm=north", "--gateway=barn", "--cluster=cluster")


def create_hardware():
    hardware = FileHardware(load_config(CONFIG_PATH, FileSensorConfig), TRAINER)
    if hardware.needs_farm_id():
        hardware.set_farm_id("north")  # The gateway's answer.
    return hardware


def read_temperatures(*devices):
    """Each of `devices` is `farm_id,sensor_id`, and has one row with its index as the temperature."""
    lines = [f"{device},2025-06-01T00:00Z,{index},80\n" for index, device in enumerate(devices)]
    Path("readings.csv").write_text(
        "".join(["farm_id,sensor_id,time,temperature_c,humidity_percent\n", *lines])
    )
    Path("sensors.csv").write_text("sensor_id\ns1")
    run_for_json("sensor", "import", "sensors.csv", "--cluster=cluster", "--readings=readings.csv")
    return decode_readings(create_hardware().read_readings(), 2).values[:, 0].tolist()


@pytest.mark.parametrize("devices", [("south,s1",), ("south,s1", "north,s2")])
def test_id_that_only_another_farm_has_is_refused(devices):
    with pytest.raises(InputError, match="no row has"):
        read_temperatures(*devices)


def test_farm_id_is_written_only_for_a_file_with_another_farm():
    assert read_temperatures("North,s2", "north,s1") == [1]
    assert "farm_id =" not in CONFIG_PATH.read_text()  # Earlier releases refuse the key.
    assert read_temperatures("south,s1", "North,s1") == [1]


def test_rows_of_a_farm_that_appears_after_the_import_are_not_read():
    assert read_temperatures("north,s1") == [0]
    hardware, path = create_hardware(), Path("readings.csv")
    path.write_text(path.read_text().replace("north,s1", "north,s2") + "south,s1,2025-06-01T00:00Z,9,80\n")
    assert 9 not in decode_readings(hardware.read_readings(), 2).values[:, 0]
    with pytest.raises(InputError, match="set farm_id"):
        FileHardware(load_config(CONFIG_PATH, FileSensorConfig), TRAINER)
    assert read_temperatures("south,s1", "north,s1") == [1]


def test_file_that_is_replaced_by_that_of_another_farm_is_not_read():
    assert read_temperatures("north,s1") == [0]
    running, path = create_hardware(), Path("readings.csv")
    path.write_text(path.read_text().replace("north", "south").replace(",0,80", ",19,80"))
    unanswered = FileHardware(load_config(CONFIG_PATH, FileSensorConfig), TRAINER)
    for hardware in (running, create_hardware(), unanswered):
        for encoded in (hardware.read_readings(), hardware.read_recent_readings()):
            assert decode_readings(encoded, 2).values.tolist() == []
    path.write_text(path.read_text().replace("south", "North").replace(",19,80", ",7,80"))
    assert decode_readings(running.read_readings(), 2).values.tolist() == [[7, 80]]


def test_file_without_farms_is_not_parsed(monkeypatch):
    (path := Path("readings.csv")).write_text("Farm ID,time,level\nsouth,2025-06-01,1\n")
    assert has_other_farms(path, "north")
    path.write_text("time,level\n2025-06-01,1\n")
    monkeypatch.delattr("joulefed.csv_files.readings.read_spreadsheet")
    assert not has_other_farms(path, "north")
