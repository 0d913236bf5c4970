import csv
import io
from collections import Counter
from pathlib import Path

import pytest

from joulefed.errors import InputError
from tests.support.in_process_cli import run_for_json, run_in_process

SENSORS = Path(__file__).parents[2] / "examples/plan/sensors.csv"
GATEWAYS = SENSORS.with_name("gateways.csv")


def plan_text(tmp_path, text, *options):
    path = tmp_path / "sensors.csv"
    path.write_text(text, encoding="utf-8")
    return run_for_json("plan", path, *options)


def test_template_plan_uses_every_mode_within_budgets_and_capacities():
    assignments = run_for_json("plan", SENSORS, "--gateways", GATEWAYS, "--quorum", 4)["assignments"]
    assert {item["mode"] for item in assignments} == {"local", "offload", "sit_out"}
    for item, row in zip(assignments, csv.DictReader(SENSORS.read_text().splitlines()), strict=True):
        assert item["sensor_id"] == row["sensor_id"]
        assert item["mode"] == "sit_out" or 0 < item["estimated_j"] <= float(row["energy_j"]) - 2
    offloads = Counter(item["gateway_id"] for item in assignments if item["mode"] == "offload")
    assert offloads == {"barn": 2, "pump-house": 1}


def test_european_spreadsheet_gives_the_same_plan(tmp_path):
    header, rows = SENSORS.read_text().replace(",", ";").replace(".", ",").split("\n", 1)
    text = f"\N{BYTE ORDER MARK}{header.upper().replace('SENSOR_ID', 'DevEUI')}\n;;\n{rows}"
    assert plan_text(tmp_path, text) == run_for_json("plan", SENSORS)


def test_table_and_csv_list_the_same_modes_as_json():
    modes = [item["mode"] for item in run_for_json("plan", SENSORS)["assignments"]]
    assert [
        row["mode"] for row in csv.DictReader(io.StringIO(run_in_process("plan", SENSORS, "--csv")))
    ] == modes
    assert [line.split()[2] for line in run_in_process("plan", SENSORS).splitlines()[1:13]] == modes


def test_goodput_takes_precedence_over_distance_and_sets_the_cost(tmp_path):
    text = "sensor_id,farm_id,energy_j,goodput_bps,distance_m\na,f,500,768000,10\nb,f,9,,160\nc,f,9,0,"
    first, second, third = plan_text(tmp_path, text, "--quorum", 2)["assignments"]
    assert first["estimated_j"] == pytest.approx(0.66)
    assert second["estimated_j"] == pytest.approx(0.66 * 768_000 / 990_000)
    assert third["reason"] == "no_link"


def test_energy_can_be_a_battery_percentage(tmp_path):
    plan = plan_text(tmp_path, "sensor_id,farm_id,battery_percent,battery_capacity_j\na,f,25%,40")
    assert plan["assignments"][0]["budget_j"] == 10


def test_unreachable_quorum_assigns_nothing():
    plan = run_for_json("plan", SENSORS, "--quorum", 12)
    assert not plan["is_quorum_reachable"]
    assert plan["sit_out_counts"] == {"low_energy": 3, "quorum_unreachable": 9}


def test_farm_without_a_listed_gateway_sits_out(tmp_path):
    gateways = tmp_path / "gateways.csv"
    gateways.write_text("gateway_id,farm_id\nbarn,north-slope\nspare,unused\n")
    assignments = run_for_json("plan", SENSORS, "--gateways", gateways)["assignments"]
    assert {item["reason"] for item in assignments if item["farm_id"] == "river-block"} == {"no_link"}


@pytest.mark.parametrize("quorum", [0, 13])
def test_impossible_quorum_is_refused(quorum):
    with pytest.raises(InputError, match="quorum"):
        run_in_process("plan", SENSORS, "--quorum", quorum)


def test_profile_columns_of_sensor_import_set_the_cost_the_budget_and_the_duration(tmp_path):
    text = (
        "sensor_id,farm_id,energy_j,goodput_bps,raw_bytes,tx_power_w,idle_power_w,report_age_s,train_s\n"
        "a,f,500,768000,96000,0.25,0.01,100,5000\n"
        "b,f,500,768000,2000000000,0,,0,5000\n"
    )
    first, second = plan_text(tmp_path, text, "--quorum", 1)["assignments"]
    assert (first["estimated_j"], first["budget_j"]) == pytest.approx((0.25, 499))
    assert second["reason"] == "deadline"


def test_row_with_an_attribute_in_two_units_is_refused(tmp_path):
    with pytest.raises(InputError, match="only one of train_s, train_power_w"):
        plan_text(tmp_path, "sensor_id,farm_id,energy_j,train_s,train_power_w\na,f,9,1,1")
