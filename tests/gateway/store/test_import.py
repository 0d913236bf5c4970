"""`gateway readings import`."""

import os
import re
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from joulefed.config import load_config
from joulefed.csv_files import last_line
from joulefed.deployment.sensors.readings_file import ReadingsFile
from joulefed.errors import InputError
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.wetness import CHANNEL_NAMES
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.file_hardware import FileHardware

HEADER = "sensor_id,time,temperature_c,humidity_percent\n"


@pytest.fixture(autouse=True, scope="module")
def reload_local_zone():
    yield
    time.tzset()


@pytest.fixture
def import_text(run_command):
    Path("sensors.csv").write_text("sensor_id\nstation")
    run_command("sensor", "import", "sensors.csv")

    def run_import(text, *options):
        Path("export.csv").write_text(text)
        os.utime("export.csv", (0, 0))  # An import waits for the writer of a new file without a newline.
        return run_command("gateway", "readings", "import", "export.csv", *options)

    return run_import


def read_stored():
    with ReadingsStore(Path("a"), CHANNEL_NAMES, 2**30) as store:
        return store.read_range("station")


def test_imports_add_up_and_skip_unenrolled_sensors(import_text):
    assert import_text(HEADER + "station,1750000000,10,50\nother,1750000000,11,51")["reading_count"] == 1
    columns = ("--column", "temperature_c=Temp Out:fahrenheit", "--column", "humidity_percent=RH")
    import_text("time,Temp Out,RH\n1750003600,68,95", "--sensor", "Station", *columns)
    np.testing.assert_equal(read_stored(), ([1750000000, 1750003600], [[10, 50], [20, 95]]))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (HEADER + "station,1750000000,10,50\nstation,4000000000,10,50", "row 3, column time.*in the future"),
        (HEADER + "other,1750000000,10,50", "no row has sensor_id='station'"),
        ("time,temperature_c,humidity_percent\n1750000000,10,50", "'export' is not enrolled.*--sensor"),
    ],
)
def test_refused_file_stores_nothing(import_text, text, message):
    with pytest.raises(InputError, match=message):
        import_text(text)
    assert len(read_stored().times_s) == 0


@pytest.mark.parametrize(
    ("additions", "is_open", "expected", "is_skipped"),
    [
        ([""], False, [50, 8], False),
        (["1\n"], False, [50, 81], False),
        (["1", ""], False, [50, 81], False),
        (["1", ".", "5"], False, [50], True),
        ([""], True, [50], True),
    ],
    ids=["export", "completed_line", "completed_export", "still_growing", "paused_logger"],
)
def test_import_waits_for_the_writer_of_an_unterminated_line(
    import_text, run_command, monkeypatch, capsys, additions, is_open, expected, is_skipped
):
    (path := Path("log.csv")).write_text(HEADER + "station,1750000000,10,50\nstation,1750000600,10,8")
    pending = list(additions)

    def write_instead_of_sleep(duration_s):
        os.utime(path, (0, 0))
        with path.open("a") as file:
            file.write(pending.pop(0))

    monkeypatch.setattr(last_line, "time", SimpleNamespace(time=time.time, sleep=write_instead_of_sleep))
    monkeypatch.setattr(last_line, "IMPORT_MIN_AGE_S", 3600)
    with path.open("a" if is_open else "r"):
        run_command("gateway", "readings", "import", path)
    assert (read_stored().values[:, 1].tolist(), pending) == (expected, [])
    assert ("skipped the last line" in capsys.readouterr().err) == is_skipped


@pytest.mark.parametrize(
    ("text", "addition", "expected_rows"),
    [
        ("sensor_id,time,humidity_percent,temperature_c\nstation,1750000600,50,-9", "999\n", [[-9999, 50]]),
        ("sensor_id,temperature_c,humidity_percent,time\nstation,10,50,175000060", "0\n", [[10, 50]]),
        (f"{HEADER}station,1750000600,10,5", "\nstation,1750001200,11,6", [[10, 5], [11, 6]]),
        (
            "time,temperature_c,humidity_percent,sensor_id\n1750000000,9,40,station\n1750000600,10,50,station",
            "-2\n",
            [[9, 40]],
        ),
    ],
    ids=["missing_value_code", "time", "complete", "sensor_id"],
)
def test_next_import_deletes_what_came_from_the_line_of_a_paused_writer(
    import_text, text, addition, expected_rows
):
    import_text(text)
    import_text(text + addition)
    np.testing.assert_equal(read_stored().values, expected_rows)


def test_error_names_the_skipped_line_if_it_has_the_only_row(import_text):
    with Path("export.csv").open("a"), pytest.raises(InputError, match=r"no rows.*skipped the last line"):
        import_text(HEADER + "station,1750000000,10,50")


def test_missing_or_implausible_value_never_replaces_a_stored_one(import_text, capsys):
    import_text(HEADER + "".join(f"station,175000000{index},1{index},50\n" for index in range(3)))
    rows = ["1750000000,#N/A,#N/A", "1750000001,,60", "1750000002,-9999,-9999", "1750000003,,"]
    assert import_text(HEADER + "".join(f"station,{row}\n" for row in rows))["reading_count"] == 2
    assert "skipped 2 row(s) without values" in capsys.readouterr().err
    np.testing.assert_equal(read_stored().values, [[10, 50], [11, 60], [12, 50]])


def test_dotted_dates_are_read_day_first_only_with_a_note(import_text, capsys):
    with pytest.raises(InputError, match="ambiguous between the orders day_first and month_first"):
        import_text(HEADER + "station,05.06.24 23:45Z,10,50\nstation,05.07.24 00:00Z,10,50")
    import_text(HEADER + "station,06.05.24 23:45Z,10,50\nstation,07.05.24 00:00Z,10,50")
    assert "day_first was assumed: '06.05.24' is 2024-05-06" in capsys.readouterr().err
    assert np.diff(read_stored().times_s) == [900]


@pytest.mark.parametrize(
    ("zone", "times", "standard_zone"),
    [
        ("America/Chicago", ("2025-03-09 02:00", "2025-03-09 03:00"), "UTC-06:00"),
        ("Australia/Adelaide", ("2025-10-05 02:30",), "UTC+09:30"),
    ],
)
def test_time_that_summer_time_skips_is_refused(import_text, monkeypatch, zone, times, standard_zone):
    monkeypatch.setenv("TZ", zone)
    text = HEADER + "".join(f"station,{text},10,50\n" for text in times)
    with pytest.raises(InputError, match=f"row 2.*does not exist in {zone}.*{re.escape(standard_zone)},"):
        import_text(text)
    assert import_text(text, "--time-zone", standard_zone)["reading_count"] == len(times)


def test_time_zone_option_reaches_each_reader(import_text, run_command):
    option = ("--time-zone", "Australia/Sydney")
    text = f"Sydney time\n{HEADER}station,2025-06-15 10:00,10,50\n"
    with pytest.raises(InputError, match="may name a time zone"):
        import_text(text)
    assert import_text(text, *option)["oldest_unix_s"] == 1749945600
    assert run_command("gateway", "readings", "delete", "export.csv", *option)["deleted_count"] == 1

    Path("labels.csv").write_text("Sydney time\nplot_id,date,value\nstation,2025-06-15,1\n")
    assert run_command("gateway", "observations", "import", "labels.csv", *option)["observation_count"] == 1
    assert run_command("gateway", "observations", "delete", "labels.csv", *option)["deleted_count"] == 1

    run_command("sensor", "import", "sensors.csv", "--readings", "export.csv", *option)
    config = load_config(next(Path("sensors").rglob("station.toml")), FileSensorConfig)
    assert (
        FileHardware(config, SimpleNamespace(channel_names=CHANNEL_NAMES)).get_oldest_reading_time()
        == 1749945600
    )


def test_logger_may_write_the_instant_of_the_change_in_standard_time(import_text, monkeypatch):
    monkeypatch.setenv("TZ", "America/Chicago")
    import_text(HEADER + "station,2025-03-09 02:00,10,50\nstation,2025-03-09 03:15,10,50")
    assert np.diff(read_stored().times_s) == [900]


def test_deletion_removes_what_is_left_of_a_wrong_import(import_text, run_command, monkeypatch):
    text = HEADER + "station,2025-06-14 18:00,15,95\nstation,2025-06-14 19:00,16,"
    for zone in ("America/Chicago", "America/Regina"):
        monkeypatch.setenv("TZ", zone)
        summary = import_text(text)
    monkeypatch.setenv("TZ", "America/Chicago")
    assert run_command("gateway", "readings", "delete", "export.csv")["deleted_count"] == 1
    times_s = [summary["oldest_unix_s"], summary["newest_unix_s"]]
    np.testing.assert_equal(read_stored(), (times_s, [[15, 95], [16, np.nan]]))
    with ReadingsStore(Path("a"), CHANNEL_NAMES, 2**30) as store:
        assert store.read_span("station").tolist() == times_s


def test_deletion_keeps_the_channel_of_another_file(import_text, run_command):
    import_text(HEADER + "station,1750000000,,60\nstation,1750003600,,61")
    import_text(HEADER + "station,1750000000,10,\nstation,1750007200,11,")
    assert run_command("gateway", "readings", "delete", "export.csv")["deleted_count"] == 2
    np.testing.assert_equal(read_stored(), ([1750000000, 1750003600], [[np.nan, 60], [np.nan, 61]]))


def test_cumulative_export_is_still_imported_at_the_quota(farm, tmp_path):
    config, path, notes = farm.create_gateway(readings_quota_bytes=2**16)._config, tmp_path / "a.csv", []
    for day_count in (2, 30, 31):
        times_s = range(1750000000, 1750000000 + day_count * 86400, 600)
        path.write_text(HEADER + "".join(f"a,{time_s},10,50\n" for time_s in times_s))
        imported = ReadingsFile(config, path, None, (), notes).import_rows()["a"]
        with ReadingsStore(config.data_directory, CHANNEL_NAMES, 2**16) as store:
            np.testing.assert_equal(store.read_range("a"), imported)
        assert imported.times_s.tolist() == list(times_s[-len(imported.times_s) :])
    assert f"skipped the {len(times_s) - len(imported.times_s)} oldest row(s)" in notes[-1]
