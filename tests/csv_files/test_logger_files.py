"""Files of readings as loggers export them."""

from types import SimpleNamespace

import numpy as np
import pytest

from joulefed.csv_files.readings import load_readings
from joulefed.errors import InputError
from joulefed.learning.disease import CHANNEL_RANGES

CHANNELS = SimpleNamespace(
    channel_names=("air_c", "rh_percent"),
    channel_ranges={"air_c": CHANNEL_RANGES["temperature_c"], "rh_percent": (2, 105)},
)
HEADER = "time,air_c,rh_percent\n"
MIDNIGHT_S = 1_749_938_400  # 2025-06-15 00:00 in Berlin.
EXPECTED = ([MIDNIGHT_S - 6 * 3600, MIDNIGHT_S], [[20, 95], [25, 50]])


@pytest.fixture
def load_text(tmp_path, monkeypatch):
    monkeypatch.setenv("TZ", "Europe/Berlin")

    def load_file(text, *mappings, **options):
        (tmp_path / "file.csv").write_text(text)
        return load_readings(tmp_path / "file.csv", CHANNELS, "s", mappings, **options)

    return load_file


@pytest.mark.parametrize(
    ("header", "first", "second"),
    [
        ("time", "20250614180000", "20250615000000"),
        ("time", "202506141800", "202506142400"),
        ("time", "2025061418", "2025061500"),
        ("time", "20250614T160000Z", "20250614T220000Z"),
        ("time", "1749916800000", "1749938400000"),
        ("time", "2025-06-14 18:00 GMT+0200", "2025-06-14T24:00:00+02:00"),
        ("time", "14.06.25 18:00", "15.06.25 0:00"),
        ("date,time", "2025-06-14,18:00", "2025-06-14,24:00"),
        ("date,time", "6/14/25,6:00 p", "6/15/25,12:00a"),
        ("date,time", "20250614,1800", "20250615,0"),
        ("date,hour", "2025-06-14,18", "2025-06-14,24"),
        ("year,month,day,hour,minute", "2025,6,14,18,0", "2025,6,15,0,0"),
        ("Time (UTC)", "2025-06-14 16:00", "2025-06-14 22:00"),
        ('"Date Time, GMT-07:00"', "06/14/25 09:00:00 AM", "06/14/25 03:00:00 PM"),
        ("time,timezone", "2025-06-14 09:00,America/Los_Angeles", "2025-06-14 23:00,+01:00"),
        ("time,timezone", "2025-06-14 09:00,US/Pacific", "2025-06-15 00:00,CEST"),
        ("Time zone: UTC+1\ntime", "2025-06-14 17:00", "2025-06-14 23:00"),
        ("Time zone: UTC + 1\ntime", "2025-06-14 17:00", "2025-06-14 23:00"),
        ("Time zone: UTC\N{MINUS SIGN}07:00\ntime", "2025-06-14 09:00", "2025-06-14 15:00"),
        ("elevation,utc_offset_seconds\n9,0\n\ntime", "2025-06-14T16:00", "2025-06-14T22:00"),
    ],
)
def test_time_styles_give_the_same_readings(load_text, header, first, second):
    text = f"{header},air_c,rh_percent\n{first},20,95\n{second},25,50"
    np.testing.assert_equal(load_text(text), {"s": EXPECTED})


@pytest.mark.parametrize(
    ("text", "mappings"),
    [
        (f"Logger,7\n{HEADER}TS,Deg C,%\n,Avg,Smp\n2025-06-14 18:00,20,95\n2025-06-15,25,50", []),
        ("Date  Time  air_c  RH%\n-----------\n14/06/25 18:00 20 95 \n 15/06/25  0:00  25  50", []),
        (
            "\t\tTemp\tWind\tOut\nDate\tTime\tOut\tOut\tHum\n6/14/25\t18:00\t68\t1\t95\n6/15/25\t0:00\t77\t1\t50",
            ["air_c=Temp Out:fahrenheit", "rh_percent=Out Hum"],
        ),
        (
            "                Temp  Out\n  Date    Time   Out  Hum\n25.06.14 18:00 20 95\n25.06.15 0:00 25 50",
            ["air_c=Temp Out:c", "rh_percent=out hum", "date=Date:year_first"],
        ),
        (
            "timestamp,at,T,T %\n1,2025-06-14 18:00,200,0.95\n2,2025-06-15,250,0.5",
            ["air_c=T:x0.1", "rh_percent=T %:fraction", "time=at"],
        ),
    ],
)
def test_layouts_and_units_give_the_same_readings(load_text, text, mappings):
    np.testing.assert_equal(load_text(text, *mappings), {"s": EXPECTED})


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (HEADER + "2025-06-14,59,95\n2025-06-15,68,95", "row 3, column air_c.*'air_c=air_c:fahrenheit'"),
        (HEADER + "2025-04-14 04:00,45,95\n2025-04-14 16:00,58,70", "day's mean is above 40.*fahrenheit"),
        (f"timezone,{HEADER}Europe/Lisboa,2025-06-14,15,95", "'Europe/Lisboa' is not the local one"),
        (f"All times are PDT\n{HEADER}2025-06-14,15,95", "'PDT' is not the local one.*--time-zone"),
        (HEADER + "AEST,,\n2025-06-14,15,95", "'AEST' is not the local one"),
        (HEADER + "2025-06-14,288,95", "column air_c.*looks like kelvin"),
        (HEADER + "2025-06-14,15,0.95", "column rh_percent.*looks like fraction"),
        (HEADER + ",Deg F,%\n2025-01-14,35,95", "states fahrenheit"),
        (HEADER + "25.06.14,15,95\n25.06.15,15,95", "day_first and year_first.*'time=time:ORDER'"),
        (HEADER + "25-06-14,15,95", "day_first and year_first"),
        ("North block\nWhen,Temp,RH\n2025-06-14,15,95", r"'When,Temp,RH'.*--column 'air_c=NAME\[:UNIT\]'"),
        ("When,air_c,rh_percent\n2025-06-14,15,95", "'When,air_c,rh_percent'.*--column 'timestamp=NAME'"),
        (f"Station,{HEADER}a,2025-06-14,15,95\nb,2025-06-15,16,95", "--column 'sensor_id=Station'"),
        ("date air_c rh_percent\n2025-06-14        95", "separated by spaces, and row 2 has 2 words"),
        ("sensor_id,date,h,air_c,rh_percent\ns,2025-06-14,1,15,95\ns,2025-06-14,2,16,95", "no column time"),
    ],
)
def test_file_that_could_be_misread_is_refused_with_its_cause(load_text, text, message):
    with pytest.raises(InputError, match=message):
        load_text(text)


@pytest.mark.parametrize(
    ("mapping", "message"),
    [
        ("air_c", "TARGET=SOURCE"),
        ("air=T", "'air' is not one of air_c, rh_percent"),
        ("air_c=air_c:percent", "takes celsius, fahrenheit, kelvin"),
        ("sensor_id=Node", r"no column 'Node' \(for sensor_id\)"),
    ],
)
def test_invalid_mapping_is_explained(load_text, mapping, message):
    with pytest.raises(InputError, match=message):
        load_text(HEADER + "2025-06-14,15,95", mapping)


def test_mapped_column_needs_a_unit_unless_its_heading_or_values_settle_it(load_text):
    text = "time,{},RH\n2025-01-14,28,95\n2025-01-15,35,50"
    with pytest.raises(InputError, match=r"'Temp' states no unit.*'air_c=Temp:UNIT'.*celsius or fahrenheit$"):
        load_text(text.format("Temp"), "air_c=Temp", "rh_percent=RH")
    for heading in ("Temp (°C)", "TempC_SHT"):
        readings = load_text(text.format(heading), f"air_c={heading}", "rh_percent=RH")["s"]
        assert readings.values.tolist() == [[28, 95], [35, 50]]


@pytest.mark.parametrize(
    ("interval_s", "values", "mappings"),
    [
        (86400, [30, 33, 36, 38, 42], []),
        (3600, [43, 45, 44], []),
        (86400, [45, 45, 45], []),
        (86400, [41, 42], ["air_c=air_c:celsius"]),
    ],
    ids=["heat wave", "one afternoon", "stuck sensor", "stated unit"],
)
def test_high_celsius_values_are_not_taken_for_fahrenheit(load_text, interval_s, values, mappings):
    rows = (f"{MIDNIGHT_S + index * interval_s},{value},20" for index, value in enumerate(values))
    assert load_text(HEADER + "\n".join(rows), *mappings)["s"].values[:, 0].tolist() == values


def test_codes_count_as_missing_unless_the_sensor_has_not_recovered(load_text):
    cells, notes = ("15", "-9999", "---", "6999", "16", "-999"), []
    text = HEADER + "\n".join(f"2025-06-1{day},{cell},95" for day, cell in enumerate(cells))
    values = load_text(text, notes=notes)["s"].values
    np.testing.assert_equal(values[:, 0], [15, np.nan, np.nan, np.nan, 16, -999])
    assert "local time (Europe/Berlin)" in notes[0]
    assert "2 value(s) outside -50 to 60 count as missing, such as -9999 in row 3" in notes[1]


@pytest.mark.parametrize("step", [1, -1])
def test_repeated_hour_at_the_end_of_summer_time_keeps_both_rows(load_text, step):
    rows = [f"2025-10-26 {hour}:30,{index},95" for index, hour in enumerate((1, 2, 2, 3))]
    times_s, values = load_text(HEADER + "\n".join(rows[::step]))["s"]
    assert (np.diff(times_s).tolist(), values[:, 0].tolist()) == ([3600] * 3, [0, 1, 2, 3])


def test_unknown_local_zone_is_refused_only_if_a_time_needs_it(load_text, monkeypatch):
    monkeypatch.setenv("TZ", "Europe/Berln")
    assert load_text(HEADER + "2025-06-14T22:00Z,15,95")["s"].times_s == MIDNIGHT_S
    with pytest.raises(InputError, match="TZ='Europe/Berln' names no known zone"):
        load_text(HEADER + "2025-06-14,15,95")


def test_spellings_of_one_id_are_one_sensor(load_text):
    ids = ("A8-40-41-00-00-00-00-0B", "a84041000000000b", "node 1", "Node\N{NO-BREAK SPACE}1.")
    rows = (f"{sensor_id},2025-06-1{day},15,95" for day, sensor_id in enumerate(ids))
    readings = load_text("dev_eui," + HEADER + "\n".join(rows), known_ids=["A84041000000000B"])
    assert {name: len(rows.times_s) for name, rows in readings.items()} == {
        "A84041000000000B": 2,
        "node 1": 2,
    }
