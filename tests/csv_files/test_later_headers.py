"""Files with a second header, from a logger's restart or from joined exports."""

from types import SimpleNamespace

import pytest

from joulefed.csv_files.observations import load_observations
from joulefed.csv_files.readings import load_readings
from joulefed.csv_files.spreadsheet import read_spreadsheet
from joulefed.errors import InputError

FIRST_ROWS = "2025-06-01T00:00Z,1,2\n2025-06-02T00:00Z,3,4\n"
LAST_ROW = "2025-06-03T00:00Z,5,6"


def load_values(directory, text, notes=None):
    (directory / "file.csv").write_text(text)
    channels = SimpleNamespace(channel_names=("a", "b"))
    return load_readings(directory / "file.csv", channels, "s", notes=notes)["s"].values.tolist()


@pytest.mark.parametrize(
    "text",
    [
        f"# time,a,b\n{FIRST_ROWS}time,a,b\n{LAST_ROW}",
        f"time,a,b\n{FIRST_ROWS}# time,a,b\n{LAST_ROW}",
        f"time,a,b\n{FIRST_ROWS}time,a,b,battery_v\n{LAST_ROW},3.6",
        f"time,a,b,battery_v\n{FIRST_ROWS}time,a,b\n{LAST_ROW}",
        f"time,a,b\n{FIRST_ROWS}time,battery_v,b,a\n2025-06-03T00:00Z,3.6,6,5",
        f"North\ntime,a,b\n{FIRST_ROWS}North\ntime,a,b,flag\n{LAST_ROW},ok",
        f"# time,a,b\n# station 12\ntime,a,b\n{FIRST_ROWS}{LAST_ROW}",
        f"Columns,a,b\nRange,0,100\ntime,a,b\n{FIRST_ROWS}{LAST_ROW}",
    ],
)
def test_rows_under_each_header_are_read(tmp_path, text):
    assert load_values(tmp_path, text) == [[1, 2], [3, 4], [5, 6]]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (f"{FIRST_ROWS}time,a,b\n{LAST_ROW}", "row 1 has data, but the header is in row 3"),
        (f"when,x,y\n{FIRST_ROWS}time,a,b\n{LAST_ROW}", "row 2 has data, but the header is in row 4"),
        (f"1750000000,1,2\ntime,a,b\n{LAST_ROW}", "row 1 has data"),
        ("1,2,2025-06-01\n3,4,2025-06-02\ntime,a,b\n" + LAST_ROW, "row 1 has data"),
        ("2025-06-01;1;2\n2025-06-02;3;4\ntime,a,b\n" + LAST_ROW, "row 1 has data"),
        (f"time,a,b\n{FIRST_ROWS}time,a,b,sensor_id\n{LAST_ROW},t", "row 4 is a header with other columns"),
        (f"time,a,b\n{FIRST_ROWS}time (UTC+2),a,b\n{LAST_ROW}", "row 4 is a header with other columns"),
        ("time;a;b\n2025-06-01;1;2\ntime,a,b,flag\n" + LAST_ROW, "row 3, column time"),
    ],
)
def test_rows_that_no_header_describes_are_refused(tmp_path, text, cause):
    with pytest.raises(InputError, match=cause):
        load_values(tmp_path, text)


def test_note_counts_the_title_rows(tmp_path):
    notes = []
    load_values(tmp_path, f"North block\n\nExported,2025-06-30\ntime,a,b\n{LAST_ROW}", notes)
    assert [note.split(": ", 1)[1] for note in notes] == [
        "skipped 2 title row(s) above the header: 'North block'"
    ]


def test_observations_above_a_second_header_are_read(tmp_path):
    path = tmp_path / "file.csv"
    path.write_text(
        "plot_id,date,value\ncreek,2025-06-01,1\nplot_id,date,value,scout\nridge,2025-06-02,0,Ann"
    )
    assert [row.plot_id for row in load_observations(path, None, (0, 1), 2e9)] == ["creek", "ridge"]


@pytest.mark.parametrize("keep_unknown", [False, True])
def test_sensors_above_a_second_header_are_read(tmp_path, keep_unknown):
    path = tmp_path / "file.csv"
    path.write_text("#sensor_id,plot_id\ns1,creek\nplot_id,sensor_id\nridge,s2")
    sheet = read_spreadsheet(path, ["sensor_id"], ["plot_id"], keep_unknown=keep_unknown)
    assert (sheet.get_texts("sensor_id"), sheet.get_texts("plot_id")) == (["s1", "s2"], ["creek", "ridge"])


def test_sensors_with_an_added_column_are_refused(tmp_path):
    path = tmp_path / "file.csv"
    path.write_text("sensor_id\ns1\ns2\nsensor_id,plot_id\ns3,ridge")
    with pytest.raises(InputError, match="row 4 is a header with other columns"):
        read_spreadsheet(path, ["sensor_id"], ["plot_id"])
