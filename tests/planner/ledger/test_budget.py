import numpy as np
import pytest

from joulefed.planner.ledger.charges import EXPIRY_ROUND_COUNT, JOB_HISTORY_LENGTH
from joulefed.protocol.outcomes import DecisionReason
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import commit_reports, create_planner, open_round

PERIOD_S = 900.0
JOB_J = 2.0


@pytest.fixture
def planner():
    return create_planner(1, capacity=0, train_j=JOB_J, slice_bytes=0)


def report_budget(planner, now_s, **columns):
    return commit_reports(planner, build_reports([0], **columns), now_s).decisions["budget_j"][0]


def run_round(planner, round_id, now_s, **report_columns):
    open_round(planner, 1, "incremental", round_id, now_s)
    if report_columns:
        assert len(commit_reports(planner, build_reports([0], **report_columns), now_s).assignments) == 1
    planner.end_round(False, now_s + 1)


def test_idle_use_is_charged_from_the_measurement():
    planner = create_planner(2, idle_power_w=0.001)
    assert report_budget(planner, 1000.0, age_s=400.0) == pytest.approx(9.6)
    np.testing.assert_allclose(planner.ledger.get_budgets(np.arange(2), 1100.0), [9.5, np.nan])
    assert planner.ledger.get_budgets(np.arange(2), 0.0)[0] == pytest.approx(9.6)  # The clock stepped back.


def test_job_is_charged_until_a_measurement_follows_it(planner):
    run_round(planner, 1, 0.0, sequence=1)
    assert report_budget(planner, 900.0, sequence=2, last_job_round_id=0) == 10 - JOB_J
    assert report_budget(planner, 901.0, sequence=3, last_job_round_id=1) == 10
    assert report_budget(planner, 902.0, sequence=4, last_job_round_id=0, age_s=900) == 10 - JOB_J


def test_retry_replaces_no_newer_report(planner):
    report_budget(planner, 0.0, boot_count=2, sequence=5, energy_j=3.0)
    for boot_count, sequence in ((2, 5), (2, 4), (1, 9)):
        assert report_budget(planner, 1e6, boot_count=boot_count, sequence=sequence) == 3.0
    assert report_budget(planner, 2.0, boot_count=3, sequence=0) == 10.0


def test_jobs_beyond_the_history_stay_charged(planner):
    job_count = JOB_HISTORY_LENGTH + 3
    for round_id in range(1, job_count + 1):
        run_round(planner, round_id, round_id * PERIOD_S, energy_j=100.0)
    assert report_budget(planner, 9e3, sequence=1, energy_j=100.0, age_s=9e3) == 100 - job_count * JOB_J


def test_clock_jump_does_not_expire_a_job(planner):
    run_round(planner, 1, 0.0, sequence=1)
    run_round(planner, 2, 1e7)
    assert report_budget(planner, 1e7, sequence=2, age_s=PERIOD_S) == 10 - JOB_J


def test_unheard_job_and_erased_counters_expire(planner):
    run_round(planner, 1, 0.0, boot_count=7, energy_j=5.0)
    for round_id in range(2, EXPIRY_ROUND_COUNT + 3):
        run_round(planner, round_id, round_id * PERIOD_S)
    now_s = round_id * PERIOD_S
    assert report_budget(planner, now_s, boot_count=0, age_s=now_s) == 5 - JOB_J
    assert report_budget(planner, now_s, boot_count=0) == 10


@pytest.mark.parametrize("policy", ["incremental", "batch"])
@pytest.mark.parametrize(
    ("fleet", "report", "reason"),
    [
        ({}, {"energy_j": 2.1}, DecisionReason.LOW_ENERGY),
        ({}, {"has_labels": 0}, DecisionReason.NO_LABELS),
        ({}, {"goodput_bps": 0.0}, DecisionReason.NO_LINK),
        ({"gateway_count": 0}, {}, DecisionReason.NO_LINK),
        ({"capacity": 0}, {"energy_j": 3.0}, DecisionReason.NO_CAPACITY),
        ({"capacity": 0, "train_s": 700.0}, {}, DecisionReason.NO_CAPACITY),
        ({"capacity": 0, "train_s": 700.0, "tx_power_w": 0.0}, {"goodput_bps": 1e3}, DecisionReason.DEADLINE),
    ],
)
def test_sit_out_names_its_reason(policy, fleet, report, reason):
    planner = create_planner(1, **fleet)
    open_round(planner, 1, policy)
    plan = commit_reports(planner, build_reports([0], **report), 0.0)
    assert plan.decisions["reason"][0] == planner.ledger.reports.reason[0] == reason
    assert plan.decisions["wake_at_s"][0] == np.inf
