import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from joulefed.deployment.sensors.sensor_files import SensorFiles
from joulefed.errors import InputError
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.protocol.sensor_keys import Algorithm, derive_master_secret
from joulefed.runtime.locks import acquire_file_lock

FILES = SensorFiles(Path("sensors"), "farm")
SENSOR_ROWS = "dev_eui;Farm ID;plot_id\n007;farm;north\n1E5;farm;south\nx;other;north\n"


@pytest.fixture
def import_sensors(run_command):
    def run_import(*options, text=SENSOR_ROWS, gateway="a"):
        Path("sensors.csv").write_text(text)
        return run_command("sensor", "import", "sensors.csv", *options, gateway=gateway)

    return run_import


def read_records(gateway="a"):
    with FarmStore(Path(gateway)) as store:
        return {record.sensor_id: record for record in store.list_sensors()}


def test_import_issues_private_secrets_that_the_gateway_does_not_hold(import_sensors):
    assert import_sensors()["new_count"] == 2
    records = read_records()
    assert {sensor_id: record.plot_id for sensor_id, record in records.items()} == {
        "007": "north",
        "1E5": "south",
    }
    secret = FILES.find_config("007").secret
    assert (
        records["007"].master_secret == derive_master_secret(secret, "a", 0) != records["1E5"].master_secret
    )
    assert FILES.get_path("007").stat().st_mode & 0o777 == 0o600
    assert not any(secret in path.read_bytes() for path in Path("a").iterdir())


def test_repeated_import_keeps_keys(import_sensors):
    import_sensors()
    before = read_records()
    assert import_sensors(text=SENSOR_ROWS.replace("south", "east"))["new_count"] == 0
    after = read_records()
    assert after["007"] == before["007"]
    assert after["1E5"].master_secret == before["1E5"].master_secret
    assert after["1E5"].plot_id == "east"


def test_slice_has_a_variety_block_only_if_another_farm_grows_the_variety(import_sensors):
    import_sensors(
        text="sensor_id,farm_id,variety\na,farm,Merlot\nb,farm,Rondo\nc,farm,Rondo\nd,other,merlot\n"
    )
    assert [len(record.blocks) // 4 for record in read_records().values()] == [2, 1, 1]


def test_import_with_the_wrong_directory_locks_no_sensor_out(import_sensors):
    import_sensors()
    import_sensors("--sensor-directory", "unrelated", gateway="b")
    before = read_records()
    for directory in ("empty", "unrelated"):
        with pytest.raises(InputError, match="does not hold its secret"):
            import_sensors("--sensor-directory", directory)
    assert read_records() == before


def test_replacement_inherits_the_slice_on_every_gateway(import_sensors, run_command):
    for gateway in "ab":
        import_sensors(text="sensor_id\nold\n", gateway=gateway)
    old, old_secret = read_records()["old"], FILES.find_config("old").secret
    assert run_command("sensor", "replace", "old", "new")["other_gateways"] == ["b"]
    run_command("sensor", "replace", "old", "new", gateway="b")
    import_sensors("--key-generation", "1", text="sensor_id\nnew\n", gateway="spare")

    config = FILES.find_config("new")
    assert config.secret != old_secret
    assert [address.uri for address in config.gateways] == ["coap://127.0.0.1:5683", "coap://127.0.0.1:5684"]
    for name, gateway_id, generation in (("a", "a", 0), ("b", "b", 0), ("spare", "a", 1)):
        (record,) = read_records(name).values()
        assert (record.sensor_id, record.plot_id, record.blocks) == ("new", old.plot_id, old.blocks)
        assert record.master_secret == derive_master_secret(config.secret, gateway_id, generation)


def test_key_generation_never_decreases(import_sensors):
    import_sensors("--key-generation", "2")
    import_sensors()
    assert read_records()["007"].key_generation == 2
    with pytest.raises(InputError, match="key_generation=1 is below"):
        import_sensors("--key-generation", "1")


def test_retired_secret_is_never_enrolled_again(import_sensors, run_command):
    import_sensors()
    retired = read_records()["007"]
    run_command("sensor", "retire", "007")
    assert list(read_records()) == ["1E5"]
    import_sensors()
    assert read_records()["007"].master_secret != retired.master_secret


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("retire", "007", "absent"), "'absent' is not enrolled"),
        (("replace", "absent", "new"), "'absent' is not enrolled"),
        (("replace", "007", "007"), "already enrolled"),
        (("replace", "007", "1E5"), "already enrolled on plot 'south'"),
        (("replace", "007", ""), "printable characters"),
        (("import", "sensors.csv", "--gateway-uri", "gateway"), "--gateway-uri"),
    ],
)
def test_refused_command_changes_nothing(import_sensors, run_command, arguments, message):
    import_sensors()
    before = read_records(), sorted(FILES.directory.iterdir())
    with pytest.raises(InputError, match=message):
        run_command("sensor", *arguments)
    assert (read_records(), sorted(FILES.directory.iterdir())) == before


def test_ids_stay_text_in_file_names(import_sensors):
    sensor_ids = ["../escape", "..", "a/b", "a%2Fb", "葡" * 64]
    import_sensors(text="\n".join(["sensor_id", *sensor_ids]))
    assert len(list(FILES.directory.glob("*.toml"))) == len(sensor_ids)
    assert [FILES.find_config(sensor_id).sensor_id for sensor_id in sensor_ids] == sensor_ids


ENERGY_HEADER = "sensor_id,energy_j,battery_percent,battery_capacity_j,voltage_mv,capacitance_f,cutoff_mv,"
ENERGY_HEADER += "service_life_days,installed_on\n"


def test_every_gauge_unit_reaches_the_gateway_and_a_new_cell_restarts_its_life(import_sensors, run_command):
    import_sensors(
        text=ENERGY_HEADER + "j,7\npercent,,50,40\nvolts,,,,3000,2,1000\ncell,,100,1000,,,,100,2025-01-01"
    )
    records = read_records()
    installed_s = records["cell"].energy.installed_unix_s
    energies_j = {
        sensor_id: record.energy.compute_charge(*FILES.find_config(sensor_id).get_energy_level())
        for sensor_id, record in records.items()
    }
    assert energies_j == pytest.approx({"j": 7, "percent": 20, "volts": 8, "cell": 1000})
    run_command("sensor", "replace", "cell", "new")
    assert read_records()["new"].energy.installed_unix_s > installed_s


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("s,,50", "battery_percent: .* requires the sensor's battery_capacity_j"),
        ("s,,101,40", "battery_percent: .* exceeds 100"),
        ("s,7,50,40", "energy_j: .* fill only one"),
        ("s,,,0", "battery_capacity_j: '0' is not positive"),
        ("s,,50,40,,,,100", "service_life_days: .* installed_on"),
    ],
)
def test_unusable_gauge_is_named_by_row_and_column(import_sensors, row, message):
    with pytest.raises(InputError, match=f"row 2, column {message}"):
        import_sensors(text=ENERGY_HEADER + row)


def test_observations_import_corrects_rows_and_names_unmatched_plots(import_sensors, run_command):
    import_sensors()
    for value in (0, 1):
        Path("scouting.csv").write_text(f"plot_id,date,value\nnorth,2025-06-30,{value}\nsuoth,2025-06-30,1\n")
        result = run_command("gateway", "observations", "import", "scouting.csv")
    assert (result["plots_without_sensors"], result["plots_without_observations"]) == (["suoth"], ["south"])
    with FarmStore(Path("a")) as store:
        assert store.read_observations("north").values.tolist() == [1]


def test_one_device_stays_one_sensor_in_every_spelling(import_sensors, run_command):
    import_sensors(text="dev_eui,plot_id\n00-AA-00-BB-00-CC-00-D2,East")
    other_spelling = "dev_eui,farm_id,plot_id\n00aa00bb00cc00d2,Farm,east"
    assert import_sensors(text=other_spelling)["new_count"] == 0
    assert [record.plot_id for record in read_records().values()] == ["East"]
    import_sensors(text=other_spelling, gateway="b")
    assert list(read_records("b")) == FILES.list_ids() == ["00-AA-00-BB-00-CC-00-D2"]
    run_command("sensor", "retire", "00AA00BB00CC00D2")
    assert read_records() == {}


def test_sensor_on_tcp_gets_the_algorithm_that_libcoap_supports(import_sensors, run_command):
    import_sensors()
    Path("more.csv").write_text("sensor_id,plot_id\nnew,north\n")
    run_command("sensor", "import", "more.csv", "--gateway-uri", "coap+tcp://127.0.0.1:5683")
    assert read_records()["new"].algorithm is Algorithm.CCM


def test_replacement_gets_the_algorithm_that_libcoap_supports(import_sensors, run_command):
    import_sensors(text="sensor_id\nold\n")
    FILES.store_config(replace(FILES.find_config("old"), algorithm=Algorithm.GCM))
    run_command("sensor", "replace", "old", "new")
    assert read_records()["new"].algorithm is FILES.find_config("new").algorithm is Algorithm.CCM


@pytest.mark.parametrize(
    ("name", "expected_count"), [("list_ids", 3), ("store_config", 2), ("retire_config", 2)]
)
def test_sensor_files_are_used_under_a_lock(import_sensors, run_command, monkeypatch, name, expected_count):
    def call_locked_method(*arguments):
        descriptor = os.open("sensors", os.O_RDONLY)
        with pytest.raises(BlockingIOError):
            acquire_file_lock(descriptor, 0, 0)
        os.close(descriptor)
        calls.append(arguments)
        return method(*arguments)

    method, calls = getattr(SensorFiles, name), []
    monkeypatch.setattr(SensorFiles, name, call_locked_method)
    import_sensors(text="sensor_id\ns1\n")
    run_command("sensor", "replace", "s1", "s2")
    run_command("sensor", "retire", "s2")
    assert len(calls) == expected_count


def test_sensor_directory_can_be_the_data_directory(import_sensors, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.store.database.BUSY_TIMEOUT_S", 1.0)
    assert import_sensors("--sensor-directory", "a")["new_count"] == 2


def test_repeated_retirement_keeps_the_new_secret_of_a_reused_id(import_sensors, run_command):
    for gateway in "ab":
        import_sensors(gateway=gateway)
    former_secret = FILES.find_config("007").secret
    run_command("sensor", "retire", "007")
    import_sensors()
    with pytest.raises(InputError, match="newer secret"):
        run_command("sensor", "retire", "007", gateway="b")
    import_sensors(gateway="b")
    secret = FILES.find_config("007").secret
    assert FILES.find_retired_config("007").secret == former_secret != secret
    for gateway in "ab":
        assert read_records(gateway)["007"].master_secret == derive_master_secret(secret, gateway, 0)


def test_retirement_removes_a_restored_file_of_the_retired_secret(import_sensors, run_command):
    for gateway in "ab":
        import_sensors(gateway=gateway)
    run_command("sensor", "retire", "007")
    FILES.get_path("007").write_bytes(FILES.get_path("007", ".retired").read_bytes())
    run_command("sensor", "retire", "007", gateway="b")
    assert FILES.find_config("007") is None


@pytest.mark.parametrize("arguments", [("retire", "007"), ("replace", "007", "new")])
def test_retirement_fails_if_a_newer_secret_stays_valid(import_sensors, run_command, arguments):
    for gateway in "ab":
        import_sensors(gateway=gateway)
    run_command("sensor", "retire", "007")
    import_sensors()
    with pytest.raises(InputError, match=r"newer secret of '007' stays valid.*other gateways"):
        run_command("sensor", *arguments, gateway="b")
    assert not {"007", "new"} & read_records("b").keys()
    run_command("sensor", *arguments)
    assert FILES.find_config("007") is None


def test_replacement_does_not_take_the_plot_of_a_former_device(import_sensors, run_command):
    for gateway in "ab":
        import_sensors(gateway=gateway)
    run_command("sensor", "retire", "007")
    import_sensors()
    FILES.store_config(replace(FILES.find_config("007"), plot_id="moved"))
    run_command("sensor", "replace", "007", "new")
    expected = FILES.find_config("new")
    with pytest.raises(InputError, match="former device"):
        run_command("sensor", "replace", "007", "new", gateway="b")
    assert FILES.find_config("new") == expected
