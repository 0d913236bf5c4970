import io

import pytest

from joulefed.csv_files.spreadsheet import read_spreadsheet
from joulefed.csv_files.writer import SpreadsheetWriter
from joulefed.deployment.gateway_rows import load_gateway_rows
from joulefed.errors import InputError

HEADER = "sensor_id,energy_j\n"


def read_sensors(tmp_path, content):
    path = tmp_path / "sensors.csv"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    sheet = read_spreadsheet(path, ["sensor_id", "energy_j"], ["train_j"])
    return dict(
        zip(sheet.parse_ids("sensor_id", is_unique=True), sheet.parse_numbers("energy_j"), strict=True)
    )


@pytest.mark.parametrize(
    "text",
    [
        HEADER + "007,2.5\n1E5,1200",
        "\N{BYTE ORDER MARK}Sensor ID;Energy (J)\r\n007;2,5\r\n\r\n;\r\n1E5;1200\r\n",
        "DevEUI\tnotes\tENERGY_J\r 007 \ta, b; c\t2.5\r1E5\t\t1.2E+03\r",
        'sep=,\nVineyard inventory\n\nenergy_j, dev_eui\n"2,5", "007"\n"1 200",1E5\n',
        "sensor_id;energy_j;;\n007;2,5;;\n1E5;1.200\n",
        HEADER + "007,2.5\n" + HEADER + '1E5,"1,200"\n',
        "dev_eui,sensor_id,energy_j\nAA,007,2.5\nBB,1E5,1200\n",
    ],
)
def test_spreadsheet_variants_give_the_same_values(tmp_path, text):
    assert read_sensors(tmp_path, text) == {"007": 2.5, "1E5": 1200}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (HEADER + "a,1.234", 1.234),
        ("sensor_id;energy_j\na;1,234", 1.234),
        ("sensor_id;energy_j;train_j\na;1.234;0,5", 1234),
        ("sensor_id;energy_j;train_j\na;1.234;0.5", 1.234),
    ],
)
def test_three_digits_after_a_mark_follow_the_rest_of_the_file(tmp_path, text, expected):
    assert read_sensors(tmp_path, text) == {"a": expected}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (HEADER + "a,1\n\nb,full", "row 4, column energy_j: 'full' is not a number"),
        (HEADER + "a,nan", "row 2, column energy_j: 'nan' is not a finite number"),
        (HEADER + "a,-1", "row 2, column energy_j: '-1' is below the minimum 0"),
        (HEADER + "a", "row 2, column energy_j: the cell is empty"),
        (HEADER + ",1", "row 2, column sensor_id: the cell is empty"),
        (HEADER + "a,1\na,2", "row 3, column sensor_id: 'a' is a duplicate of row 2"),
        (HEADER + "7.03457E+15,1", "rounded as a number"),
        (HEADER + "2.40E+125,1", "rounded as a number"),
        (HEADER + "00aa00bb00cc00d1,1\n00:AA:00:BB:00:CC:00:D1,2", "is a duplicate of row 2"),
        (HEADER + "a\x1b[2J,1", "non-printing"),
        (HEADER + "a,2,5", "row 2 has 3 cells and the header has 2"),
        (HEADER + '"a,1\nb,2', "row 2 has an unbalanced quote"),
        (HEADER + 'a,"1,234"', "'1,234' is ambiguous: write 1234 or 1,2340"),
        ("sensor_id;energy_j\na;1.234", "'1.234' is ambiguous"),
        ("sensor_id,energy\na,1", "no column energy_j"),
        ("sensor_id,energy_j,Energy J\na,1,2", "column energy_j twice"),
        (HEADER, "no rows"),
        ("", "no column sensor_id"),
        ((HEADER + "château,1").encode("cp1252"), "line 2 is not UTF-8"),
    ],
)
def test_bad_input_is_refused_with_its_cause(tmp_path, content, message):
    with pytest.raises(InputError) as error:
        read_sensors(tmp_path, content)
    assert message in str(error.value)


def test_percent_signs_and_missing_markers_are_read_where_allowed(tmp_path):
    path = tmp_path / "readings.csv"
    path.write_text("humidity_percent\n99.2%\n#N/A\n40 %\n")
    sheet = read_spreadsheet(path, ["humidity_percent"])
    assert sheet.parse_numbers("humidity_percent", default=-1, has_missing_markers=True).tolist() == [
        99.2,
        -1,
        40,
    ]


def test_writer_keeps_a_carriage_return_inside_its_cell():
    SpreadsheetWriter(file := io.StringIO(), ["id"]).write_columns(["x\r=1+1"])
    assert file.getvalue().splitlines() == ["id", r"x\r=1+1"]


def test_writer_keeps_formulas_as_text():
    file = io.StringIO()
    SpreadsheetWriter(file, ["id", "value"]).write_columns(["=1+1", "a,b"], [-1.5, None])
    assert file.getvalue() == 'id,value\n\'=1+1,-1.5\n"a,b",\n'


@pytest.mark.parametrize(
    ("row", "message"),
    [("Hillside,b", "'Hillside' is another spelling of 'hillside'"), ("hillside,a", "'a' is listed twice")],
)
def test_gateway_file_with_conflicting_ids_is_refused(tmp_path, row, message):
    (tmp_path / "gateways.csv").write_text(f"farm_id,gateway_id\nhillside,a\n{row}")
    with pytest.raises(InputError, match=message):
        load_gateway_rows(tmp_path / "gateways.csv", [])
