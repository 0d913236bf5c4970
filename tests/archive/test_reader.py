"""`rounds --round`, `explain --round` and `fleet export` on a real replica."""

import asyncio
import csv
import time

import pytest
from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.config import save_config
from joulefed.errors import InputError
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import Battery, CheckIns
from joulefed.simulation.world.scenario_files import load_scenario
from tests.support.in_process_cli import run_for_json, run_in_process
from tests.support.live_cluster import connect_gateway, create_cluster, prepare_batch, publish_round
from tests.support.messages import build_check_ins


async def run_rounds(cluster):
    """Publish two rounds without the farm 'dark', roll back, restart the replica, and open a round."""
    async with OperatorClient(cluster.client_config) as operator:
        await operator.wait_until_ready()
        async with await connect_gateway(cluster, "dark") as dark, await connect_gateway(cluster) as gateway:
            (cell,) = build_check_ins(["cell"], energy_j=27_000.0).check_ins
            battery = Battery(30_000, 300, time.time() + 100 * 86400)
            await dark.send_request(CheckIns(0, [replace(cell, battery=battery)]))
            for _ in range(2):
                await publish_round(operator, gateway)
        await operator.roll_back_model(1)
        cluster.stop()
        cluster.start()
        await operator.wait_until_ready()
        options = (cluster.directory / "export", "--config", cluster.directory / "client.toml")
        assert (await asyncio.to_thread(run_for_json, "fleet", "export", *options))["round_id"] == 2
        async with await connect_gateway(cluster) as gateway:
            await prepare_batch(operator, gateway)


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), replica_count=1, partition_count=3) as cluster:
        cluster.start()
        asyncio.run(run_rounds(cluster))
        path = cluster.directory / "read-only.toml"
        save_config(path, cluster.issue_client_config(Role.READ_ONLY, "analyst"))
        yield "--config", path


def test_earlier_round_is_explained_after_a_restart(config):
    sentence, _, header, first_row, _ = run_in_process("rounds", "--round", 1, *config).splitlines()
    assert sentence.endswith("although farm 'dark' went dark (5 sensors not heard).")
    assert (header.split()[3], first_row.split()[:4]) == ("check-ins/usual", ["dark", "g", "silent", "0/5"])
    explanation = run_for_json("rounds", "--round", 2, *config)
    assert explanation["usual_delay_s"] > 0
    assert {farm["farm_id"]: farm["update_count"] for farm in explanation["farms"]} == {"dark": 0, "farm": 2}
    assert "without training (rollback)" in run_for_json("rounds", "--round", 3, *config)["summary"]
    with pytest.raises(InputError, match="no round with round_id=4 has ended"):
        run_in_process("rounds", "--round", 4, *config)


def test_sensor_is_explained_as_of_an_earlier_round(config):
    assert run_for_json("explain", "s0", "--farm", "farm", "--round", 1, *config)["round_id"] == 1
    assert "no check-in" in run_in_process("explain", "cell", "--round", 1, *config)
    with pytest.raises(InputError, match="exists on 2 farms"):
        run_in_process("explain", "s0", "--round", 1, *config)
    with pytest.raises(InputError, match=r"without training \(rollback\)"):
        run_in_process("explain", "cell", "--round", 3, *config)


def test_export_during_the_round_after_a_rollback_uses_the_last_training_round(config, tmp_path):
    assert run_for_json("fleet", "export", tmp_path, *config)["round_id"] == 2


def test_export_is_read_by_plan_and_simulate_and_replaces_no_file(config, tmp_path):
    sensors, gateways, scenario = run_for_json("fleet", "export", tmp_path, *config)["files"]
    rows = {
        row["sensor_id"]: row for row in csv.DictReader((tmp_path / "sensors.csv").read_text().splitlines())
    }
    assert (len(rows), rows["s0"]["goodput_bps"], rows["s0~2"]["energy_j"]) == (9, "1000000", "15")
    plan = run_for_json("plan", sensors, "--gateways", gateways, "--scenario", scenario)
    budget_j = next(item["budget_j"] for item in plan["assignments"] if item["sensor_id"] == "cell")
    assert budget_j == pytest.approx(run_for_json("explain", "cell", *config)["budget_j"], rel=0.01)
    measures = run_for_json("simulate", scenario, "--sensors", sensors, "--gateways", gateways, "--rounds", 2)
    assert measures["published_count"] == 2
    assert load_scenario(scenario).fleet.wake_window_s < 30  # Measured, and not the default.
    with pytest.raises(InputError, match=r"sensors\.csv exists"):
        run_in_process("fleet", "export", tmp_path, *config)


def test_read_only_client_sees_energy_reports_and_takes_a_backup(config, tmp_path):
    assert run_for_json("fleet", "batteries", *config)["sensor_count"] == 9
    run_for_json("cluster", "backup", tmp_path / "backup", *config)
    assert (tmp_path / "backup/manifest").exists()


def test_json_names_a_path_that_is_not_utf_8(config, tmp_path):
    assert "caf\\udce9" in run_for_json("fleet", "export", tmp_path / "caf\udce9", *config)["files"][0]
