import csv
from xml.etree import ElementTree

import pytest

from joulefed.errors import InputError
from joulefed.protocol.outcomes import PolicyName
from tests.support.in_process_cli import run_for_json, run_in_process

TRACE_HEADER = "round_id,sensor_id,gateway_id,mode,reported_j,budget_j,estimated_j,actual_j,outcome,model"


def test_trace_agrees_with_the_measures_and_training_lowers_the_loss(tmp_path):
    trace, figure = tmp_path / "trace.csv", tmp_path / "figure.svg"
    result = run_for_json("simulate", "tiny", "--rounds", 4, "--train", "--trace", trace, "--report", figure)
    lines = trace.read_text().splitlines()
    rows = list(csv.DictReader(lines))
    assert {row["round_id"] for row in rows} == {"0", "1", "2", "3"}
    assert lines[0] == TRACE_HEADER
    assert len(rows) == result["assigned_count"]
    assert sum(row["outcome"] == "applied" for row in rows) == result["applied_count"] > 0
    assert all(
        float(row["estimated_j"]) + 2 <= float(row["budget_j"]) <= float(row["reported_j"]) for row in rows
    )
    assert result["final_loss"] < result["initial_loss"]
    assert "held-out loss" in ElementTree.parse(figure).getroot().itertext()


def test_several_models_are_listed_and_named_in_the_trace(tmp_path):
    trace = tmp_path / "trace.csv"
    result = run_for_json("simulate", "several_models", "--rounds", 2, "--trace", trace)
    rows = [row for row in csv.DictReader(trace.read_text().splitlines()) if row["outcome"] == "applied"]
    assert [model["name"] for model in result["models"]] == ["default", "dense", "candidate"]
    for model in result["models"]:
        assert model["published_count"] == 2
        assert model["applied_count"] == sum(row["model"] == model["name"] for row in rows)


def test_comparison_matches_single_runs_and_its_report_escapes_the_name(tmp_path):
    scenario, report = tmp_path / "<script>.toml", tmp_path / "report.html"
    scenario.write_text("round_count = 2\nfleet.farm_sizes = [12]")
    results = run_for_json("simulate", scenario, "--compare", "--report", report)["policies"]
    assert list(results) == list(PolicyName)
    assert results["fedcs"].items() <= run_for_json("simulate", scenario, "--policy", "fedcs").items()
    page = report.read_text()
    assert "<script" not in page
    assert all(f"<th>{policy}</th>" in page for policy in PolicyName)


def test_advice_names_overloaded_farms_and_sensors_that_never_train(tmp_path):
    sensors, gateways = tmp_path / "sensors.csv", tmp_path / "gateways.csv"
    sensors.write_text(
        "sensor_id,farm_id,energy_j,storage_j,harvest_j,distance_m,train_j\n"
        + "".join(f"s{index},large,15,20,3,50,2\n" for index in range(40))
        + "healthy,small,15,20,3,50,2\nshaded,small,1,20,0.1,50,2\ncharging,small,0,20,0.4,50,2\n"
        + "remote,wide,3,3,3,900,2\nisolated,unserved,15,20,3,50,2\n"
    )
    gateways.write_text("gateway_id,farm_id,capacity\ng,large,2\ng,small,60\ng,wide,60\n")
    result = run_for_json("simulate", "--sensors", sensors, "--gateways", gateways, "--rounds", 3)
    assert {item["farm_id"]: item["reason"] for item in result["farms_needing_gateway"]} == {
        "large": "at_capacity",
        "wide": "weak_links",
        "unserved": "no_link",
    }
    assert {item["sensor_id"]: item["reason"] for item in result["untrainable_sensors"]} == {
        "shaded": "harvest_too_low",
        "remote": "storage_too_small",
        "isolated": "no_link",
    }


def test_output_file_never_overwrites_an_input(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text("fleet.farm_sizes = [4]")
    with pytest.raises(InputError, match="also an input"):
        run_in_process("simulate", scenario, "--trace", scenario)
    assert scenario.read_text() == "fleet.farm_sizes = [4]"
