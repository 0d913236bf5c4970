"""`sensor import --cluster` and `gateway install`."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from joulefed.config import AnyConfig, load_config
from joulefed.deployment import installation
from joulefed.deployment.access import find_gateway_serials
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.fleet_checks import find_gateway_problems, list_gateways
from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.blocks import parse_blocks
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Member, Membership, ReplicaAddress
from joulefed.protocol.operator import Fleet
from joulefed.runtime import fsync
from joulefed.sensor.config import FileSensorConfig
from tests.support.in_process_cli import run_for_json

INSTALLED = Path("root/var/lib/joulefed/gateway")


@pytest.fixture(autouse=True)
def enroll_gateways(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("gateways.csv").write_text("farm_id,gateway_id\nnorth,barn\nnorth,shed\nsouth,barn\nwest,barn")
    run_for_json("cluster", "init", "cluster", "--sensors=8", "--replica=127.0.0.1")
    run_for_json("gateway", "enroll", "gateways.csv", "--cluster=cluster")


def import_sensors(text):
    Path("sensors.csv").write_text(text)
    return run_for_json("sensor", "import", "sensors.csv", "--cluster=cluster")


def list_sensor_ids(bundle_directory):
    with FarmStore(Path(bundle_directory, "data")) as store:
        return [sensor.sensor_id for sensor in store.list_sensors()]


def install_bundle(name, *options):
    run_for_json("gateway", "install", f"cluster/gateways/{name}", "--root=root", *options)


def test_one_import_fills_every_gateway_of_each_listed_farm(capsys):
    text = "Inventory\n\nFarm ID;Sensor ID\nNorth;s1\nsouth;s1\n;\nNORTH;s2\neast;s3"
    assert import_sensors(text) == {"sensor_count": 3, "new_count": 3, "directory": "sensors"}
    assert "skipped 1 row(s) of farms without an enrolled gateway, such as 'east'" in capsys.readouterr().err
    bundles = sorted(Path("cluster/gateways").glob("*/*"))
    assert list(map(list_sensor_ids, bundles)) == [["s1", "s2"], ["s1", "s2"], ["s1"], []]
    assert len(load_config(Path("sensors/north/s1.toml"), FileSensorConfig).gateways) == 2
    assert import_sensors(text)["new_count"] == 0


@pytest.mark.parametrize(
    ("text", "message"),
    [("sensor_id\ns1", "no column farm_id"), ("farm_id,sensor_id,train_j\nnorth,a,1\nsouth,b,x", "row 3")],
)
def test_refused_file_changes_no_farm(text, message):
    with pytest.raises(InputError, match=message):
        import_sensors(text)
    assert not Path("sensors").exists()


def test_repeated_installation_tells_a_stranded_gateway_of_the_new_replicas():
    install_bundle("north/barn")
    members = (Member(ReplicaAddress("replica-2", "127.0.0.2", 7400)),)
    expected = Membership(generation=9, partition_count=1, members=members)
    Deployment(Path("cluster")).record_membership(expected)
    install_bundle("north/barn")
    assert MembershipCache(load_config(INSTALLED / "gateway.toml", AnyConfig)).membership == expected


@pytest.mark.parametrize("is_enrolled_by_bundle", [False, True])
def test_installed_bundle_withholds_the_earlier_results_of_a_renamed_plot(capsys, is_enrolled_by_bundle):
    def import_results(config_option, plot_id):
        Path("scouting.csv").write_text(f"plot_id,date,value\n{plot_id},2025-06-10,1\n")
        run_for_json("gateway", "observations", "import", "scouting.csv", config_option)

    barn, shed = f"--config={INSTALLED}/gateway.toml", f"--config=shed/{INSTALLED}/gateway.toml"
    install_bundle("north/barn")
    install_bundle("north/shed", "--root=shed/root")
    import_results(barn, "ridge")
    if is_enrolled_by_bundle:
        import_sensors("farm_id,sensor_id,plot_id\nnorth,s1,ridge")
        install_bundle("north/barn", "--replace-sensors")
    else:
        Path("sensors.csv").write_text("sensor_id,plot_id\ns1,ridge")
        run_for_json("sensor", "import", "sensors.csv", barn)
    import_sensors("farm_id,sensor_id,plot_id\nnorth,s1,creek")
    install_bundle("north/shed", "--root=shed/root", "--replace-sensors")
    import_results(shed, "creek")
    assert "jobs do not get the earlier results of 1 plot(s), such as 'creek'" in capsys.readouterr().err


def test_repeated_installation_takes_new_credentials_and_keeps_the_farms_data():
    import_sensors("farm_id,sensor_id\nnorth,old")
    install_bundle("north/barn")
    assert Path("root/etc/systemd/system/joulefed-gateway.service").exists()
    with FarmStore(INSTALLED / "data") as store:
        store.add_observations([("plot", 1_750_000_000, 1.0)])
    settings = f"{(INSTALLED / 'gateway.toml').read_text()}\n[mqtt]\n"
    (INSTALLED / "gateway.toml").write_text(settings)

    import_sensors("farm_id,sensor_id\nnorth,new")
    tls = Deployment(Path("cluster")).authority.issue_certificate(
        Path("cluster/gateways/north/barn"), Role.GATEWAY, "barn", farm_id="north"
    )
    install_bundle("north/barn")
    assert (INSTALLED / "key.pem").read_bytes() == tls.key.read_bytes()
    assert list_sensor_ids(INSTALLED) == ["old"]
    install_bundle("north/barn", "--replace-sensors")
    assert list_sensor_ids(INSTALLED) == ["new", "old"]
    with pytest.raises(InputError, match="holds gateway 'barn' of farm 'north'"):
        install_bundle("south/barn")
    assert (INSTALLED / "gateway.toml").read_text() == settings
    with FarmStore(INSTALLED / "data") as store:
        assert store.read_observations("plot").values == [1]


@pytest.mark.parametrize("old_validity_days", [1, 3650])
def test_bundle_with_an_earlier_key_does_not_replace_the_installed_one(old_validity_days):
    def issue_certificate(name, days):
        authority, directory = Deployment(Path("cluster")).authority, Path("cluster/gateways/north", name)
        return authority.issue_certificate(
            directory, Role.GATEWAY, "barn", farm_id="north", validity_days=days
        )

    shutil.copytree("cluster/gateways/north/barn", "cluster/gateways/north/old")
    issue_certificate("old", old_validity_days)
    expected = issue_certificate("barn", 730).key.read_bytes()
    for name in ("old", "barn", "old"):
        install_bundle(f"north/{name}")
    assert (INSTALLED / "key.pem").read_bytes() == expected


def test_bundle_of_a_new_cluster_brings_its_replicas():
    install_bundle("north/barn")
    cache = MembershipCache(load_config(INSTALLED / "gateway.toml", AnyConfig))
    cache.adopt_membership(Membership(generation=9, partition_count=1, members=cache.membership.members))
    shutil.rmtree("cluster")
    run_for_json("cluster", "init", "cluster", "--sensors=8", "--replica=127.0.0.2")
    run_for_json("gateway", "enroll", "gateways.csv", "--cluster=cluster")
    install_bundle("north/barn")
    (address,) = MembershipCache(load_config(INSTALLED / "gateway.toml", AnyConfig)).membership.addresses
    assert address.host == "127.0.0.2"


@pytest.mark.parametrize("options", [(), ("--replace-sensors",)])
def test_bundle_of_a_new_cluster_brings_its_model(options):
    text = "farm_id,sensor_id,variety\nnorth,s1,Merlot\nsouth,s2,Merlot"
    import_sensors(text)
    install_bundle("north/barn")
    path = INSTALLED / "gateway.toml"
    path.write_text(path.read_text().replace("capacity = 60", "capacity = 7"))
    former = load_config(path, GatewayConfig)
    shutil.rmtree("cluster")
    run_for_json("cluster", "init", "cluster", "--sensors=8", "--replica=127.0.0.2", "--parameter-count=512")
    run_for_json("gateway", "enroll", "gateways.csv", "--cluster=cluster")
    import_sensors(text)
    install_bundle("north/barn", *options)
    bundle = load_config(Path("cluster/gateways/north/barn/gateway.toml"), GatewayConfig)
    assert load_config(path, GatewayConfig) == replace(former, model=bundle.model) != former
    assert former.capacity == 7
    with FarmStore(former.data_directory) as store:
        (sensor,) = store.list_sensors()
    assert parse_blocks(sensor.blocks, bundle.model.layout)[0] == 0


@pytest.mark.parametrize("directory", [INSTALLED, Path("cluster/gateways/north/barn")])
def test_bundle_does_not_bring_back_a_retired_key(directory):
    import_sensors(text := "farm_id,sensor_id\nnorth,kept\nnorth,stolen")
    install_bundle("north/barn")
    shutil.copytree("cluster/gateways/north/barn", "cluster/gateways/old")
    run_for_json("sensor", "retire", "stolen", "--config", directory / "gateway.toml")
    if directory != INSTALLED:
        install_bundle("north/barn", "--replace-sensors")
    with pytest.raises(InputError, match=r"retired sensor.*'stolen'"):
        install_bundle("old", "--replace-sensors")
    assert list_sensor_ids(INSTALLED) == ["kept"]
    import_sensors(text)  # It issues a new secret.
    install_bundle("north/barn", "--replace-sensors")
    assert list_sensor_ids(INSTALLED) == ["kept", "stolen"]


def test_bundle_does_not_lower_the_key_generation():
    import_sensors("farm_id,sensor_id\nnorth,s1")
    install_bundle("north/barn")
    run_for_json(
        "sensor", "import", "sensors.csv", "--key-generation=1", "--config", INSTALLED / "gateway.toml"
    )
    with pytest.raises(InputError, match="key_generation=0 is below the gateway's 1"):
        install_bundle("north/barn", "--replace-sensors")


def test_revoked_gateway_makes_room_in_the_sensors_files():
    deployment = Deployment(Path("cluster"))
    deployment.enroll_gateways([{"farm_id": "north", "gateway_id": f"g{index}"} for index in range(14)])
    import_sensors(text := "farm_id,sensor_id\nnorth,s1")
    deployment.enroll_gateways([{"farm_id": "north", "gateway_id": "new"}])
    with pytest.raises(InputError, match="already has 16 gateways"):
        import_sensors(text)
    deployment.authority.record_revocation(*find_gateway_serials(deployment.authority, "north", "barn"))
    import_sensors(text)
    addresses = load_config(Path("sensors/north/s1.toml"), FileSensorConfig).gateways
    assert {address.gateway_id for address in addresses} & {"barn", "shed", "new"} == {"shed", "new"}


def test_replacement_does_not_overwrite_the_energy_settings_of_an_enrolled_sensor():
    import_sensors(
        "farm_id,sensor_id,plot_id,battery_capacity_j,service_life_days,installed_on\n"
        "north,old,p,1000,100,2025-01-01\nnorth,same,p,1000,100,2025-02-01\nnorth,other,p,500,100,2025-01-01"
    )
    config_path = Path("cluster/gateways/north/barn/gateway.toml")
    with FarmStore(config_path.with_name("data")) as store:
        expected = store.list_sensors()[1:]
        with pytest.raises(InputError, match="with other energy settings"):
            run_for_json("sensor", "replace", "old", "other", "--config", config_path)
        run_for_json("sensor", "replace", "old", "same", "--config", config_path)
        assert store.list_sensors() == expected


def test_record_of_a_certificate_is_durable_before_its_bundle_exists(monkeypatch):
    def record_sync(_, path):
        synced_paths.append(Path(path).parts[:3])
        assert not Path("bundle").exists()

    synced_paths = []
    monkeypatch.setattr(fsync, "sync_descriptor", record_sync)
    Deployment(Path("cluster")).authority.issue_certificate(Path("bundle"), Role.OPERATOR, "other")
    assert synced_paths == [("cluster", "authority", "issued")] * 2  # The file and its directory.


@pytest.mark.parametrize("name", ["key.pem", "data/farm.sqlite"])
def test_damaged_bundle_installs_nothing(name):
    import_sensors("farm_id,sensor_id\nsouth,s")
    Path("cluster/gateways/south/barn", name).write_bytes(b"x" * 2**21)
    with pytest.raises(JoulefedError, match=r"exceeds|not a database"):
        install_bundle("south/barn")
    assert not INSTALLED.exists()


def test_service_that_does_not_start_is_reported(monkeypatch):
    def run_process(command, **_):
        return subprocess.CompletedProcess(command, int("restart" in command), "", "the job failed\n")

    monkeypatch.setattr(subprocess, "run", run_process)
    with pytest.raises(JoulefedError, match=r"`systemctl restart .*` failed: the job failed"):
        installation.start_service(INSTALLED)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd-analyze is not on PATH")
def test_systemd_accepts_every_line_of_the_installed_unit():
    install_bundle("north/barn")
    path = Path("root/etc/systemd/system", installation.UNIT_NAME)
    path.write_text(path.read_text().replace(str(installation.EXECUTABLE), sys.executable))
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True, check=True)
    assert installation.UNIT_NAME not in result.stderr  # An unknown setting is only a warning.


def test_enrolled_gateway_that_never_connected_needs_attention():
    gateways = list_gateways(Fleet([], []), Path("cluster/clients/operator/client.toml"))
    details = [problem.detail for _, gateway in gateways for problem in find_gateway_problems(gateway)]
    assert details == 4 * ["no contact in the last 12 h"]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_bundle_changes_only_the_sensor_settings_that_have_changed_in_it(is_upgraded):
    def import_settings(directory, columns, cells, *options):
        Path("sensors.csv").write_text(f"sensor_id,{columns}\ns1,{cells}")
        run_for_json("sensor", "import", "sensors.csv", "--config", Path(directory, "gateway.toml"), *options)
        install_bundle("north/barn", "--replace-sensors")
        with FarmStore(INSTALLED / "data") as store:
            (sensor,) = store.list_sensors()
        return sensor.energy.battery_capacity_j, sensor.energy.service_life_days, sensor.is_mqtt

    import_sensors("farm_id,sensor_id\nnorth,s1")
    install_bundle("north/barn")
    if is_upgraded:
        (INSTALLED / "bundle-sensors.json").unlink(missing_ok=True)
    columns, bundle = "battery_capacity_j,service_life_days,installed_on", "cluster/gateways/north/barn"
    assert import_settings(INSTALLED, columns, "9000,700,2025-05-01", "--mqtt") == (9000, 700, True)
    assert import_settings(bundle, "battery_capacity_j", "8000", "--mqtt") == (8000, 700, True)
    assert import_settings(INSTALLED, "battery_capacity_j", "7000") == (7000, 700, True)
    assert import_settings(bundle, "battery_capacity_j", "8000", "--coap") == (7000, 700, False)
