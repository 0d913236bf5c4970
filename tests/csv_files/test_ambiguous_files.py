"""Rows, columns and zone statements that have several readings."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from zoneinfo import ZoneInfo

import pytest

from joulefed.csv_files.observations import load_observations
from joulefed.csv_files.readings import load_readings
from joulefed.errors import InputError

CHANNELS = SimpleNamespace(channel_names=("a", "b"))
BERLIN = ZoneInfo("Europe/Berlin")


@pytest.fixture
def load_text(tmp_path, monkeypatch):
    def load_file(text, *mappings, zone="Europe/Berlin", notes=None):
        monkeypatch.setenv("TZ", zone)
        (path := tmp_path / "file.csv").write_text(text)
        if "value" in text.lower():
            return load_observations(path, None, (0, 1), 2e9, ["creek"], notes)
        return load_readings(path, CHANNELS, "s", mappings, notes=notes)["s"]

    return load_file


@pytest.mark.parametrize(
    "text",
    [
        "plot_id,date,value,remarks\ncreek,2025-06-01,0,dry\ncreek,2025-06-02,0,8,",
        "plot_id,date,value,remarks\ncreek,2025-06-01,0,5,\ncreek,2025-06-02,0,8,",
        "plot_id,date,value,\ncreek,2025-06-01,0,\ncreek,2025-06-02,0,8",
        "date,value,plot_id,remarks\n2025-06-01,0,creek,dry\n2025-06-02,1,north, upper,",
        "time,a,b\n2025-06-01,21,93\n2025-06-02,21,5,",
        "time,a,b\n2025-06-01,21,93,\n2025-06-02,-21,5,,\n2025-06-03,22,94,",
        "time,a,b\n2025-06-02,21,5,",
    ],
)
def test_row_that_an_unquoted_comma_may_have_shifted_is_refused(load_text, text):
    with pytest.raises(InputError, match=r"row [23] has \d cells.*quote each cell"):
        load_text(text)


@pytest.mark.parametrize(
    "text",
    [
        "time,a,b\n2025-06-01,21,93,\n2025-06-02,22,94,",
        "time,a,b,battery\n2025-06-01,21.0,93,100,\n2025-06-02,22.0,94,99,",
        "time,a,b\n2025-06-01,21.0,93\n2025-06-02,22.0,94,,",
        "time;a;b\n2025-06-01;21;93\n2025-06-02;22;94;",
        '"North" block, hourly\ntime,a,b\n2025-06-01,21,93\n2025-06-02,22,94',
    ],
)
def test_trailing_delimiters_and_quotes_in_a_title_make_no_difference(load_text, text):
    assert load_text(text).values.tolist() == [[21, 93], [22, 94]]


@pytest.mark.parametrize(
    "row", ['ridge,"January 06, 2025",yes', "ridge,Jan-06-2025,yes", "Creek,yesterday,yes", "north,,yes"]
)
def test_bad_first_row_is_not_skipped_as_units(load_text, row):
    with pytest.raises(InputError, match="row 2, column"):
        load_text(f"plot_id,date,value\n{row}\nnorth,2025-01-07,0")


def test_note_quotes_the_skipped_row_of_units(load_text):
    notes = []
    assert len(load_text("plot_id,date,value\ntext,ISO 8601,share\nnorth,2025-01-07,0", notes=notes)) == 1
    assert "ISO 8601" in notes[0]


@pytest.mark.parametrize(
    "text",
    [
        "Timestamp,Plot ID,Date,Value\n2025-08-20T21:14:00Z,creek,2025-08-14,1",
        "Timestamp,Plot ID,Date,Value\n8/15/2025 7:02:11,creek,8/14/2025,1",
        "Timestamp,Plot ID,Date,Value\n2025-08-20 07:02,creek,8/5/2025,1",
        "Timestamp,Plot ID,Date,Value\n2025-08-20 07:02,creek,last Monday,1",
        "Timestamp,Plot ID,Date,Time,Value\n2025-08-14 21:14,creek,2025-08-14,09:00,1",
        "datetime,year,month,day,a,b\n2025-08-20 07:00,2025,8,14,1,2",
        "datetime,year,month,day,a,b\n2025-08-20 07:00,2025,August,14,1,2",
        "datetime,year,month,day,a,b\n2025-08-20 07:00,25,8,14,1,2",
    ],
)
def test_two_columns_that_disagree_on_the_time_are_refused(load_text, text):
    with pytest.raises(InputError, match=r"row 2, column (date|day).*column (timestamp|datetime)"):
        load_text(text)


@pytest.mark.parametrize(
    ("text", "mappings"),
    [
        ("Timestamp,Plot ID,Date,Value\n2025-08-14T23:00:00Z,creek,2025-08-14,1", []),
        ("timestamp,date,time,a,b\n1755212400,15/08/2025,01:00,1,2", []),
        ("timestamp,time,a,b\n2025-08-14T23:00:00Z,01:00,1,2", []),
        ("timestamp,date,a,b\n2025-08-14T23:00:00Z,2020-01-01,1,2", ["timestamp=timestamp"]),
    ],
)
def test_redundant_or_unselected_time_column_makes_no_difference(load_text, text, mappings):
    rows = load_text(text, *mappings)
    assert (rows[0].time_s if isinstance(rows, list) else rows.times_s[0]) == 1755212400


def format_rows(moments):
    return "time,a,b\n" + "\n".join(f"{moment:%F %T},{index},0" for index, moment in enumerate(moments))


@pytest.mark.parametrize("interval_h", [1, 2, 6, 24])
def test_logger_on_standard_time_is_refused_at_any_interval(load_text, interval_h):
    moments = [datetime(2025, 3, 30, 2) + timedelta(hours=index * interval_h) for index in range(-3, 4)]
    with pytest.raises(InputError, match="does not exist in Europe/Berlin"):
        load_text(format_rows(moments))


def test_logger_may_write_the_instant_of_the_change_in_the_old_time(load_text):
    times_s, _ = load_text(format_rows(datetime(2025, 3, 30, hour) for hour in (0, 1, 2, 4, 5)))
    assert set(times_s[1:] - times_s[:-1]) == {3600}


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(
    ("interval_s", "missing_index"),
    [(901, None), (420, None), (3601, None), (3599, None), (900, 9), (1800, 4)],
)
def test_row_order_separates_the_repeated_hour_at_any_interval(
    load_text, interval_s, missing_index, direction
):
    start_s = int(datetime(2025, 10, 25, 22, 5, tzinfo=UTC).timestamp())
    expected = [start_s + index * interval_s for index in range(50) if index != missing_index]
    moments = (datetime.fromtimestamp(time_s, BERLIN) for time_s in expected[::direction])
    times_s, values = load_text(format_rows(moments))
    assert times_s.tolist() == expected
    assert values[::direction, 0].tolist() == list(range(len(expected)))


def test_row_with_an_offset_takes_no_local_time_from_another_row(load_text):
    rows = load_text("plot_id,time,value\ncreek,2025-01-07 18:00+01:00,0\nnorth,2025-01-07 18:00,1")
    assert [row.local_time_s for row in rows] == [None, rows[1].time_s + 3600]


@pytest.mark.parametrize("unit", ["yyyy-mm-dd hh:mm", "TS", "ISO 8601"])
def test_row_of_units_leaves_the_offset_of_a_heading_unchanged(load_text, unit):
    (time_s,) = load_text(f"Time (UTC),a,b\n{unit},,\n2025-07-01 14:00,1,2", zone="Europe/London").times_s
    assert time_s == datetime(2025, 7, 1, 14, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("interval_s", [600, 1800, 3600])
def test_file_sorted_by_local_time_keeps_both_passes_of_the_repeated_hour(load_text, interval_s, direction):
    start_s = int(datetime(2025, 10, 25, 22, tzinfo=UTC).timestamp())
    expected = [start_s + index * interval_s for index in range(50)]
    moments = sorted((datetime.fromtimestamp(time_s, BERLIN) for time_s in expected), key="{:%F %T}".format)
    assert load_text(format_rows(moments[::direction])).times_s.tolist() == expected


@pytest.mark.parametrize("columns", ["a,b", "plot_id,value"])
@pytest.mark.parametrize(
    ("names", "cells"),
    [
        ("year,month,day", "2025,August,14"),
        ("year,month,day", "2025,8,Thursday"),
        ("year,month,day", "2025,8,226"),
        ("year,month,day", "25,8,14"),
        ("date", "2025-08-14 00:00:00"),
        ("date", "NA"),
        ("date,time", "2025-08-14,evening"),
    ],
)
def test_column_that_states_no_other_time_makes_no_difference(load_text, names, cells, columns):
    rows = load_text(f"timestamp,{names},{columns}\n2025-08-14T23:00:00Z,{cells},1,1")
    assert (rows[0].time_s if isinstance(rows, list) else rows.times_s[0]) == 1755212400


@pytest.mark.parametrize(
    "text",
    [
        "time,a,b,battery\n2025-06-01,21,93,3.6,\n2025-06-02,22,94,3.6,",
        "site,block,date,a,flag,b,scout\nhill,north,2025-06-01,21,ok,93,Ann,\nhill,north,2025-06-02,22,ok,94,Bo,",
    ],
)
def test_trailing_commas_are_ignored_if_other_cells_exclude_a_shift(load_text, text):
    assert load_text(text).values.tolist() == [[21, 93], [22, 94]]


@pytest.mark.parametrize(
    "text",
    [
        "timestamp,date,a,b\n2025-08-14T23:00Z,14-Aug,1,2",
        "timestamp,date,a,b\n2025-08-14T23:00Z,14.08.,1,2",
    ],
)
def test_file_that_release_0_3_0_reads_correctly_is_accepted(load_text, text):
    assert load_text(text).times_s[0] == 1755212400


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("timestamp,date,a,b\n2025-08-14T23:00Z,19-Aug,1,2", "the time is ambiguous"),
        # This is also a=20 and b=60,3 without a wind.
        ("time,a,b,wind\n2025-08-14T23:00Z,20,60,3,\n2025-08-14T23:15Z,21,61,4,", "quote each cell"),
    ],
)
def test_file_with_two_readings_of_its_cells_is_refused(load_text, text, cause):
    with pytest.raises(InputError, match=cause):
        load_text(text)


@pytest.mark.parametrize("delimiter", ",;\t ")
@pytest.mark.parametrize(
    "text",
    [
        'time,a,b,note\n2025-06-01,1,2,dry\n2025-06-02,3,4,"\n2025-06-03,5,6,"\n',
        'time,note,a,b\r\n2025-06-01,dry,1,2\r\n2025-06-02,",3,4\r\n2025-06-03,x,5,6\r\n2025-06-04,",7,8',
        'scout,plot_id,date,value\nAnn,creek,2025-06-01,0\n",creek,2025-06-02,1\n",creek,2025-06-03,0',
        'time,a,b,note\n2025-06-01,1,2,dry\n2025-06-02,3,4,"\n2025-06-03,5,6,2"\n',
        'time,scout,note,a,b\n2025-06-01,Ann,dry,1,2\n2025-06-02,",",3,4\n',
    ],
)
def test_ditto_marks_that_join_cells_are_refused(load_text, text, delimiter):
    with pytest.raises(InputError, match=r"row 3 .*ditto mark"):
        load_text(text.replace(",", delimiter))


@pytest.mark.parametrize(
    "note", ['""""', '","', '"\n"', '"\ndry,\n"', '"rows 1, 2,\n3, 4"', '"1, 2, 3, 4\n"']
)
def test_quoted_note_is_not_a_ditto_mark(load_text, note):
    readings = load_text(f"time,note,a,b\n2025-06-01,{note},1,2\n2025-06-02,{note},3,4")
    assert readings.values.tolist() == [[1, 2], [3, 4]]


@pytest.mark.parametrize("midnight", [" 00:00:00", "T00:00:00.000", " 0:00", " 12:00:00 AM"])
@pytest.mark.parametrize(("column", "clock"), [("time", "14:00"), ("hour", "14")])
def test_date_with_midnight_is_combined_with_the_time_column(load_text, midnight, column, clock):
    readings = load_text(f"date,{column},a,b\n2025-06-30{midnight},{clock},1,2")
    assert readings.times_s.tolist() == [datetime(2025, 6, 30, 14, tzinfo=BERLIN).timestamp()]


@pytest.mark.parametrize("clock", [" 09:00", " 12:00", "T00:00:00Z"])
def test_date_with_another_time_than_the_time_column_is_refused(load_text, clock):
    with pytest.raises(InputError, match=r"row 2, column date: .*and so has the column time"):
        load_text(f"date,time,a,b\n2025-06-30{clock},14:00,1,2")


@pytest.mark.parametrize("header", ["timestamp,time,a,b", "datetime,time,value,plot_id"])
@pytest.mark.parametrize("midnight", ["", " 00:00:00"])
def test_timestamp_without_a_time_beside_a_time_column_is_refused(load_text, header, midnight):
    with pytest.raises(InputError, match=r"row 2, column time: .*rename that column to date"):
        load_text(f"{header}\n2025-06-30{midnight},14:00,1,2")
    assert load_text(f"{header}\n2025-06-30{midnight},00:00,1,2")
