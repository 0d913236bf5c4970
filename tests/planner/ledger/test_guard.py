import numpy as np
import pytest

from joulefed.planner.ledger.guard import BudgetViolationError, check_plan
from joulefed.planner.selection import options
from joulefed.planner.types import Plan
from tests.support.planner_fleet import build_gateways, build_reports
from tests.support.planner_rounds import commit_reports, create_planner, open_round


def build_proposal(policy="batch", capacity=4):
    planner, reports = create_planner(4, capacity=capacity), build_reports(np.arange(4))
    planner.declare_gateways(build_gateways([1], farm=1))
    open_round(planner, 3, policy)
    planner.ledger.record_reports(reports, 0.0)
    return planner.ledger, planner.selector.build_plan(reports, 0.0)


@pytest.mark.parametrize(
    ("field", "value", "message"),
    [
        ("estimated_j", 8.001, "exceeds the recorded budget"),
        ("estimated_j", 0.1, "is below the cost"),
        ("upload_limit_bytes", 10**7, "is below the cost"),
        ("gateway", 1, "leaves the sensor's farm"),
        ("gateway", 2, "undeclared gateway"),
        ("sensor", 0, "second job"),
    ],
)
def test_guard_refuses_an_altered_assignment(field, value, message):
    ledger, plan = build_proposal()
    check_plan(ledger, plan, 0.0)
    plan.assignments[field], plan.assignments["budget_j"] = value, 100.0
    with pytest.raises(BudgetViolationError, match=message):
        check_plan(ledger, Plan(plan.assignments, plan.decisions[:0]), 0.0)


@pytest.mark.parametrize("cost_name", ["local_j", "offload_j"])
def test_guard_refuses_a_job_that_the_policy_priced_too_low(monkeypatch, cost_name):
    def compute_wrong_costs(*arguments):
        costs = compute_costs(*arguments)
        return costs._replace(**{cost_name: getattr(costs, cost_name) / 100})

    compute_costs = options.compute_costs
    monkeypatch.setattr(options, "compute_costs", compute_wrong_costs)
    planner, reports = create_planner(1, train_j=40.0, raw_bytes=8e6), build_reports([0])
    open_round(planner, 1, "batch")
    with pytest.raises(BudgetViolationError, match="is below the cost"):
        commit_reports(planner, reports, 0.0)


def test_guard_refuses_an_answer_that_is_not_charged():
    ledger, plan = build_proposal()
    with pytest.raises(BudgetViolationError, match="not a recorded assignment"):
        check_plan(ledger, Plan(plan.assignments[:1], plan.decisions), 0.0)


@pytest.mark.parametrize(
    ("report_changes", "job_changes", "message"),
    [
        ({"goodput_bps": 9e5}, {}, "is below the cost"),
        ({"missing_bytes": 8}, {"upload_limit_bytes": 10**7}, "is below the cost"),
        ({"energy_j": 2.1}, {}, "exceeds the recorded budget"),
        ({}, {"estimated_j": 8.001}, "exceeds the recorded budget"),
        ({"last_job_round_id": 1}, {"estimated_j": 3.0}, "not a recorded assignment"),
    ],
)
def test_guard_refuses_a_repeated_job_that_does_not_fit_the_newest_report(
    report_changes, job_changes, message
):
    ledger, plan = build_proposal()
    ledger.record_plan(plan, 0.0)
    repetition = Plan(plan.assignments[:0], plan.assignments)
    check_plan(ledger, repetition, 0.0)
    ledger.record_reports(build_reports(np.arange(4), sequence=1, **report_changes), 0.0)
    for name, value in job_changes.items():
        repetition.decisions[name] = value
    with pytest.raises(BudgetViolationError, match=message):
        check_plan(ledger, repetition, 0.0)


def test_guard_refuses_the_greedy_policy_above_capacity():
    with pytest.raises(BudgetViolationError, match="capacity"):
        check_plan(*build_proposal("greedy", capacity=3), 0.0)


def test_guard_refuses_jobs_between_rounds():
    ledger, plan = build_proposal()
    ledger.end_round(False)
    with pytest.raises(BudgetViolationError, match="no round is open"):
        check_plan(ledger, plan, 0.0)
