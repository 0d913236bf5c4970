"""Times of a 12-hour clock whose AM and PM are missing, or in another column."""

import pytest

from joulefed.csv_files.readings import load_readings
from joulefed.errors import InputError
from tests.support.gateway_farm import TRAINER


def load_hours(tmp_path, hours, separator, column_name="AM/PM"):
    markers = ("AM", "PM") if column_name == "AM/PM" else ("early", "late")
    lines = [f"temperature_c,humidity_percent,date,time,{column_name}"] + [
        f"{hour},80,2025-06-30,{(hour - 1) % 12 + 1}:00:{hour:02}{separator}{markers[hour // 12]}"
        for hour in hours
    ]
    (path := tmp_path / "export.csv").write_text("\n".join(lines))
    return load_readings(path, TRAINER, "station")["station"]


@pytest.mark.parametrize("hours", [range(24), range(23, -1, -1), range(1, 24, 2), range(0, 24, 3)])
def test_twelve_hour_clock_without_am_and_pm_is_refused(tmp_path, hours):
    with pytest.raises(InputError, match="12-hour clock"):
        load_hours(tmp_path, hours, ",")
    assert load_hours(tmp_path, hours, " ").values[:, 0].tolist() == sorted(hours)


def test_morning_of_a_24_hour_clock_is_accepted(tmp_path):
    assert len(load_hours(tmp_path, range(1, 13), ",").times_s) == 12


@pytest.mark.parametrize("hours", [range(15, 24), range(8, 18), range(6)])
def test_time_that_the_am_pm_column_contradicts_is_refused(tmp_path, hours):
    with pytest.raises(InputError, match="column am_pm"):
        load_hours(tmp_path, hours, ",")


@pytest.mark.parametrize("hours", [range(15), range(6, 21), range(20, 5, -2), range(24), (1, 9, 13, 21)])
def test_second_pass_is_refused_without_a_known_column(tmp_path, hours):
    with pytest.raises(InputError, match="12-hour clock"):
        load_hours(tmp_path, hours, ",", "period")


@pytest.mark.parametrize("last_hour", [10, 12])
def test_repeated_rows_of_a_morning_are_accepted(tmp_path, last_hour):
    hours = list(range(1, last_hour + 1))
    assert load_hours(tmp_path, 2 * hours, ",").values[:, 0].tolist() == hours


@pytest.mark.parametrize(
    "hours", [range(8, 18), range(10, 16), range(17, 7, -1), range(8, 19, 2), range(12, 24)]
)
def test_pass_from_12_to_1_is_refused_without_a_known_column(tmp_path, hours):
    with pytest.raises(InputError, match="12-hour clock"):
        load_hours(tmp_path, hours, ",", "period")


@pytest.mark.parametrize("hours", [range(1, 13), range(6, 12), range(2, 13, 2), range(3, 13, 3)])
@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("sort_key", [int, "{}:00".format, str])
def test_sorted_morning_is_accepted(tmp_path, hours, is_reversed, sort_key):
    readings = load_hours(tmp_path, sorted(hours, key=sort_key, reverse=is_reversed), ",", "period")
    assert readings.values[:, 0].tolist() == list(hours)


def test_sorted_days_of_a_twelve_hour_clock_are_refused(tmp_path):
    lines = sorted(
        f"a,2025-06-{day} {(hour - 1) % 12 + 1:02}:00,{hour},80" for day in (29, 30) for hour in range(24)
    )
    (path := tmp_path / "a.csv").write_text(
        "\n".join(["sensor_id,time,temperature_c,humidity_percent", *lines])
    )
    with pytest.raises(InputError, match="12-hour clock"):
        load_readings(path, TRAINER, "a")


@pytest.mark.parametrize("direction", [1, -1])
def test_second_pass_with_a_missing_hour_is_refused(tmp_path, direction):
    with pytest.raises(InputError, match="12-hour clock"):
        load_hours(tmp_path, [*range(5), *range(6, 24)][::direction], ",", "period")


@pytest.mark.parametrize("heading", ["", "AM or PM", "Meridiem"])
def test_am_pm_column_after_the_time_is_found_under_other_headings(tmp_path, heading):
    text = f"date,time,{heading},temperature_c,humidity_percent\n2025-06-30,2:00,PM,20,80"
    (path := tmp_path / "a.csv").write_text(text)
    with pytest.raises(InputError, match="column am_pm"):
        load_readings(path, TRAINER, "a")
    path.write_text(text.replace(",PM,", ",Pinot,"))
    assert len(load_readings(path, TRAINER, "a")["a"].times_s) == 1


def load_rows(tmp_path, heading, rows):
    lines = [
        f"temperature_c,humidity_percent,date,time,{heading}",
        *(f"20,80,2025-06-30,{row}" for row in rows),
    ]
    (path := tmp_path / "a.csv").write_text("\n".join(lines))
    return load_readings(path, TRAINER, "a")["a"]


@pytest.mark.parametrize("heading", ["Period", "", "AM/PM"])
@pytest.mark.parametrize("marker", ["PM", "p. m.", "PM CEST"])
def test_pm_after_the_time_is_refused_under_any_heading(tmp_path, heading, marker):
    with pytest.raises(InputError, match="column am_pm"):
        load_rows(tmp_path, heading, ["9:00,AM", f"2:00,{marker}"])


@pytest.mark.parametrize(
    ("heading", "rows"),
    [
        (",note", ["02:00,P", "14:00,P"]),
        (",note", ["00:00,A", "12:00,A"]),
        ("quality", ["02:00,P", "03:00,P"]),
        ("initials", ["09:00,PM", "10:00,JS"]),
        ("shift", ["11:00,PM", "15:00,PM"]),
    ],
)
def test_other_codes_after_the_time_are_accepted(tmp_path, heading, rows):
    assert len(load_rows(tmp_path, heading, rows).times_s) == 2
