"""An import changes only what its file states."""

import itertools
from pathlib import Path

import pytest

from joulefed.deployment.sensors.sensor_files import SensorFiles
from joulefed.errors import InputError
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.protocol.sensor_keys import derive_master_secret

CELL = (
    "sensor_id,farm_id,variety,battery_percent,battery_capacity_j,service_life_days,installed_on\n"
    "cell,farm,Merlot,30,30000,1825,2025-01-01\nx,other,Merlot"
)


@pytest.fixture
def import_sensors(run_command):
    def run_import(text, *options, gateway="a"):
        Path("sensors.csv").write_text(text)
        run_command("sensor", "import", "sensors.csv", *options, gateway=gateway)
        with FarmStore(Path(gateway)) as store:
            return store.list_sensors()

    return run_import


@pytest.fixture
def run_on_rows(run_command, monkeypatch):
    """Return a function that imports or deletes observations, and gives (UTC hour, value) of `creek`."""

    def run_verb(verb, rows, zone="Europe/Berlin"):
        monkeypatch.setenv("TZ", zone)
        Path("rows.csv").write_text(f"plot_id,time,value\n{rows}")
        run_command("gateway", "observations", verb, "rows.csv")
        with FarmStore(Path("a")) as store:
            times_s, values = store.read_observations("creek")
        return list(zip((times_s % 86400 // 3600).tolist(), values.tolist(), strict=True))

    return run_verb


def test_omitted_columns_keep_the_battery_and_the_slice(import_sensors):
    (before,), (after,) = import_sensors(CELL), import_sensors("sensor_id,plot_id\ncell,creek")
    assert (after.plot_id, after.energy, after.blocks) == ("creek", before.energy, before.blocks)
    assert len(after.blocks) == 8
    assert import_sensors("sensor_id,slice_bytes\ncell,4096")[0].blocks == before.blocks
    assert len(import_sensors("sensor_id,slice_bytes\ncell,1024")[0].blocks) == 4


def test_stated_columns_change_the_battery(import_sensors, capsys):
    (before,), (after,) = import_sensors(CELL), import_sensors("sensor_id,installed_on\ncell,2025-01-03")
    assert after.energy.installed_unix_s - before.energy.installed_unix_s == 2 * 86400
    (rechargeable,) = import_sensors("sensor_id,service_life_days\ncell,")
    assert (rechargeable.energy.service_life_days, rechargeable.energy.battery_capacity_j) == (None, 30000)
    assert "service_life_days" in capsys.readouterr().err


@pytest.mark.parametrize("columns", ["battery_capacity_j", "battery_capacity_j,service_life_days"])
def test_import_cannot_clear_what_the_cell_or_its_gauge_needs(import_sensors, columns):
    before = import_sensors(CELL)
    with pytest.raises(InputError, match=r"sensor 'cell'.*battery_capacity_j"):
        import_sensors(f"sensor_id,{columns}\ncell,")
    assert import_sensors("sensor_id\ncell") == before


def test_import_on_another_copy_drops_retired_keys_and_raises_every_generation(import_sensors, run_command):
    for gateway in ("a", "spare"):
        import_sensors("sensor_id\nlisted\nomitted\nstolen", gateway=gateway)
    run_command("sensor", "retire", "stolen")
    records = import_sensors("sensor_id\nlisted", "--key-generation", "1", gateway="spare")
    files = SensorFiles(Path("sensors"), "farm")
    assert {record.sensor_id: record.master_secret for record in records} == {
        name: derive_master_secret(files.find_config(name).secret, "a", 1) for name in ("listed", "omitted")
    }


@pytest.mark.parametrize(("offset", "step"), list(itertools.product(["", "+02:00"], [1, -1])))
def test_corrected_zone_keeps_the_observation_of_another_file(run_on_rows, offset, step):
    imports = [("creek,2025-07-01 09:00,0", "UTC"), (f"creek,2025-07-01 11:00{offset},1", "Europe/Berlin")]
    for rows, zone in imports[::step]:
        assert run_on_rows("import", rows, zone) == [(9, int(rows[-1]))]
    assert run_on_rows("import", imports[0][0]) == [(7, 0), (9, 1)]


@pytest.mark.parametrize("text", ["sensor_id,plot_id\ns1,creek", "sensor_id\ncreek"])
def test_earlier_observations_belong_to_a_plot_in_another_case(run_on_rows, import_sensors, text):
    run_on_rows("import", "Creek,2025-07-01 09:00,0")
    run_on_rows("import", "CREEK,2025-07-01 09:00,1\nCREEK,2025-07-01 10:00,0\nCREEK,2025-07-01 11:00,0")
    run_on_rows("delete", "cREEK,2025-07-01 11:00,0")
    import_sensors(text)
    assert run_on_rows("delete", "Creek,2025-07-01 10:00,0") == [(7, 1)]
