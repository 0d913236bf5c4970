"""Costs that are learned from reports and reboots. Every job is local, with a declared cost of 2 J."""

import numpy as np
import pytest

from joulefed.coordinator.state.explanations import explain_sensor
from joulefed.planner.ledger.batteries import BatteryKind
from joulefed.planner.ledger.checkpoint import encode_ledger
from joulefed.protocol.outcomes import DecisionReason
from joulefed.protocol.sensor_energy import DAY_S
from tests.support.planner_fleet import build_reports, build_sensors
from tests.support.planner_rounds import create_planner, load_planner, run_round


def create_local_planner(sensor_count=1, storage_j=20.0):
    return create_planner(sensor_count, raw_bytes=10**7, slice_bytes=0, storage_j=storage_j)


def estimate_after_jobs(real_j, harvest_j):
    """Return the estimates of a sensor that has a job in every third round."""
    planner, energy_j, estimates_j = create_local_planner(), 15.0, []
    for round_id in range(1, 25):
        reports = build_reports([0], energy_j=energy_j, has_labels=round_id % 3 == 1)
        jobs = run_round(planner, round_id, 1, reports).assignments
        estimates_j += jobs["estimated_j"].tolist()
        energy_j = min(energy_j - real_j * len(jobs) + harvest_j, 20.0)
        planner = load_planner(encode_ledger(planner.ledger))
    return estimates_j, planner


def test_estimate_approaches_the_real_cost_despite_harvest():
    estimates_j, planner = estimate_after_jobs(real_j=5.0, harvest_j=1.7)
    assert estimates_j[0] == 2.0
    assert estimates_j[-1] == pytest.approx(5.0, rel=0.1)
    assert explain_sensor(planner.ledger, 0, 0.0).cost_scale == pytest.approx(2.5, rel=0.1)


@pytest.mark.parametrize(("real_j", "harvest_j"), [(0.5, 0.2), (2.0, 0.7), (2.0, 9.0)])
def test_estimate_stays_at_the_declared_cost_unless_jobs_cost_more(real_j, harvest_j):
    estimates_j, _ = estimate_after_jobs(real_j, harvest_j)
    assert min(estimates_j) >= 2.0
    assert estimates_j == pytest.approx([2.0] * 8)


def test_only_a_changed_declaration_resets_the_learned_cost():
    _, planner = estimate_after_jobs(real_j=5.0, harvest_j=1.7)
    planner.declare_sensors(build_sensors([0], slice_bytes=0))
    assert explain_sensor(planner.ledger, 0, 0.0).cost_scale > 2
    planner.declare_sensors(build_sensors([0], slice_bytes=0, train_j=5.0))
    assert explain_sensor(planner.ledger, 0, 0.0).local_j == 5.0


@pytest.mark.parametrize("policy", ["incremental", "batch"])
def test_job_that_browned_out_is_not_repeated(policy):
    planner = create_local_planner(storage_j=4.8)
    assert len(run_round(planner, 1, 1, build_reports([0], energy_j=4.8), policy).assignments) == 1
    for round_id in range(2, 6):
        plan = run_round(planner, round_id, 1, build_reports([0], energy_j=4.8, boot_count=1), policy)
        assert plan.decisions["reason"][0] == DecisionReason.LOW_ENERGY


def test_reboot_with_ample_energy_is_no_brownout():
    planner = create_local_planner()
    for round_id in range(1, 6):
        plan = run_round(planner, round_id, 1, build_reports([0], energy_j=15.0, boot_count=round_id))
        assert plan.assignments["estimated_j"].tolist() == [2.0]


def test_reboot_with_a_changed_declaration_is_no_brownout():
    planner = create_local_planner(storage_j=6.0)
    run_round(planner, 1, 1, build_reports([0], energy_j=5.9))
    planner.declare_sensors(build_sensors([0], raw_bytes=10**7, slice_bytes=0, storage_j=6.0, train_j=3.0))
    for round_id in range(2, 5):
        plan = run_round(planner, round_id, 1, build_reports([0], energy_j=5.9, boot_count=1))
        assert plan.assignments["estimated_j"].tolist() == [3.0]


def test_reboot_of_a_full_cell_with_a_small_allowance_is_no_brownout():
    planner = create_local_planner(storage_j=30_000.0)
    cell = {"energy_j": 30_000.0, "battery_kind": BatteryKind.CELL, "remaining_life_s": 4000 * DAY_S}
    assert len(run_round(planner, 1, 1, build_reports([0], **cell)).assignments) == 1
    with planner.ledger.trial():
        planner.ledger.record_reports(build_reports([0], boot_count=1, **cell), 900.0)
        assert explain_sensor(planner.ledger, 0, 900.0).cost_scale == 1
    run_round(planner, 2, 1, build_reports([0], boot_count=1, **cell))
    assert explain_sensor(planner.ledger, 0, 900.0).cost_scale == pytest.approx(1)


def test_frost_is_not_attributed_to_jobs():
    planner, sensors = create_local_planner(40), np.arange(40)
    served = run_round(planner, 1, 8, build_reports(sensors, energy_j=15.0)).assignments["sensor"]
    run_round(planner, 2, 8, build_reports(sensors, energy_j=15.0 - 4.5 - 2.0 * np.isin(sensors, served)))
    assert max(explain_sensor(planner.ledger, sensor, 900.0).cost_scale for sensor in served) < 1.05


def test_recurring_drains_make_full_stores_go_first():
    planner, sensors, random = create_local_planner(200), np.arange(200), np.random.default_rng(0)
    for round_id in range(1, 6):
        energy_j = np.where(sensors < 100, 4.5, 15.0) - 4.0 * (random.random(200) < 0.2)
        jobs = run_round(
            planner, round_id, 20, build_reports(sensors, energy_j=energy_j, age_s=800)
        ).assignments
    assert jobs["sensor"].min() >= 100
