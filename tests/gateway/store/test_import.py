"""`gateway readings import`."""

from pathlib import Path

import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.wetness import CHANNEL_NAMES

HEADER = "sensor_id,time,temperature_c,humidity_percent\n"


@pytest.fixture
def import_text(run_command):
    Path("sensors.csv").write_text("sensor_id\nstation")
    run_command("sensor", "import", "sensors.csv")

    def run_import(text, *options):
        Path("export.csv").write_text(text)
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
