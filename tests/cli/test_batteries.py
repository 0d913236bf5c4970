"""Batteries that cannot recover, in `plan` and `simulate`."""

import csv
from collections import Counter
from datetime import UTC, datetime

import pytest

from tests.support.in_process_cli import run_for_json

BATTERY_HEADER = "sensor_id,farm_id,battery_capacity_j,battery_percent,goodput_bps,harvest_j,idle_j"
CELL_HEADER = (
    "sensor_id,farm_id,battery_capacity_j,battery_percent,goodput_bps,idle_j,service_life_days,installed_on"
)


@pytest.fixture
def write_file(tmp_path):
    def write_lines(name, *lines):
        (tmp_path / name).write_text("\n".join(lines))
        return tmp_path / name

    return write_lines


@pytest.fixture
def half_empty_fleet(write_file):
    """Half of the sensors are nearly empty, and have slightly faster links."""
    rows = [
        f"{name}-{index},farm-{index % 4},30000,{percent},{goodput_bps},0,0.05"
        for name, percent, goodput_bps in (("empty", 0.1, 1e6), ("full", 100, 0.95e6))
        for index in range(60)
    ]
    return write_file("sensors.csv", BATTERY_HEADER, *rows)


@pytest.fixture
def cell_fleet(write_file):
    today = datetime.now(UTC).date()
    rows = [
        f"{name},farm,30000,{percent},1e6,0.2,1825,{today}" for name, percent in (("new", 100), ("weak", 25))
    ]
    return write_file("sensors.csv", CELL_HEADER, *rows)


def simulate_jobs(sensors_path, *options):
    trace_path = sensors_path.with_name("trace.csv")
    measures = run_for_json("simulate", *options, "--sensors", sensors_path, "--trace", trace_path)
    return measures, list(csv.DictReader(trace_path.read_text().splitlines()))


@pytest.mark.parametrize("policy", ["incremental", "batch"])
@pytest.mark.parametrize(("quorum", "min_count", "max_count"), [(30, 0, 0), (75, 4 * 15, 4 * 40)])
def test_nearly_empty_sensors_train_only_if_the_round_needs_them(
    half_empty_fleet, policy, quorum, min_count, max_count
):
    measures, jobs = simulate_jobs(half_empty_fleet, "--rounds", 4, "--quorum", quorum, "--policy", policy)
    assert measures["published_count"] == 4
    assert min_count <= sum(job["sensor_id"].startswith("empty") for job in jobs) <= max_count


def test_plan_gives_a_nearly_empty_sensor_the_reason_last_resort(half_empty_fleet):
    assignments = run_for_json("plan", half_empty_fleet)["assignments"]
    assert {(item["mode"], item["reason"]) for item in assignments[:60]} == {("sit_out", "last_resort")}
    assert run_for_json("plan", half_empty_fleet, "--quorum", 75)["is_quorum_reachable"]


def test_cell_gets_the_allowance_of_plan_on_every_simulated_day(cell_fleet, write_file):
    scenario = write_file("scenario.toml", "round = {period_s = 3600, quorum = 1}", "round_count = 96")
    new, weak = run_for_json("plan", cell_fleet, "--scenario", scenario)["assignments"]
    daily_j = 29_700 / 1825 - 24 * (0.2 + 4 * 0.005)
    assert (new["budget_j"], weak["budget_j"]) == (pytest.approx(daily_j, rel=0.01), 0)
    measures, jobs = simulate_jobs(cell_fleet, scenario)
    spent_j = Counter()
    for job in jobs:
        spent_j[job["sensor_id"], int(job["round_id"]) // 24] += float(job["estimated_j"])
    # The first day also has the initial allowance, less the reserve.
    expected_j = {("new", day): daily_j + (day == 0) * (daily_j - 2) for day in range(4)}
    assert spent_j.keys() == expected_j.keys()
    assert sum(spent_j.values()) <= sum(expected_j.values())
    assert min(spent_j.values()) > 0.9 * daily_j
    assert measures["shortened_life_count"] == 0
    assert [item["sensor_id"] for item in measures["untrainable_sensors"]] == ["weak"]
    assert measures["daily_coverage"] is None  # It counts only sensors that harvest.


def test_plan_prices_an_offload_at_the_new_readings(write_file):
    sensors = write_file("sensors.csv", "sensor_id,farm_id,energy_j,goodput_bps", "s,farm,2.1,1e6")
    scenario = write_file("scenario.toml", "sensor.reading_bytes = 80")
    (assignment,) = run_for_json("plan", sensors, "--scenario", scenario)["assignments"]
    assert (assignment["mode"], assignment["estimated_j"]) == ("offload", pytest.approx(0.66 * 640 / 1e6))
