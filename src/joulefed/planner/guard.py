"""Checks the budget promise on a plan before it is committed, independently of every policy."""

import numpy as np

from joulefed.errors import JoulefedError
from joulefed.planner.arrays import match_keys
from joulefed.planner.budget import Balances
from joulefed.planner.planner import Planner
from joulefed.planner.types import Floats, Mask, Plan, Records, Reports
from joulefed.protocol.outcomes import Mode

RELATIVE_TOLERANCE = 1e-9  # Two orders of evaluating a cost differ by rounding.


class BudgetViolationError(JoulefedError):
    """A plan exceeds a sensor's budget or a gateway's capacity, and must not be committed."""


def check_plan(planner: Planner, reports: Reports, plan: Plan, now_s: float) -> None:
    """Raise BudgetViolationError unless `plan`, which is not yet applied, keeps the budget promise."""
    answers = plan.decisions.compress(plan.decisions["mode"] != Mode.SIT_OUT.value)
    jobs, state = plan.assignments, planner.round_state
    if not len(jobs) and not len(answers):
        return
    if state is None:
        raise BudgetViolationError("the plan names a job, but no round is open")

    # Each answer must be a job that is charged to the ledger, by this plan or an earlier one.
    is_charged = np.zeros(len(answers), bool)
    rows, job_rows = match_keys(answers["sensor"], jobs["sensor"])
    is_charged[rows] = _compare_jobs(answers.take(rows), jobs.take(job_rows))
    if not is_charged.all():
        indexes = state.sensors.job_index[answers["sensor"]]
        rows = (indexes >= 0).nonzero()[0]
        is_charged[rows] = _compare_jobs(answers.take(rows), state.jobs.decisions.take(indexes[rows]))
        _require_all(is_charged, answers, "is not a recorded assignment")
    if not len(jobs):
        return

    sensors, gateways, table = jobs["sensor"], jobs["gateway"], planner.fleet.gateways
    is_only_job = state.sensors.job_index[sensors] < 0
    order = sensors.argsort()
    is_only_job[order[1:]] &= sensors[order[1:]] != sensors[order[:-1]]
    _require_all(is_only_job, jobs, "is the sensor's second job in the round")
    _require_all((gateways >= 0) & (gateways < table.row_count), jobs, "names an undeclared gateway")
    _require_all(
        table.farm[gateways] == planner.fleet.sensors.farm[sensors], jobs, "leaves the sensor's farm"
    )

    balances = planner.ledger.get_balances(sensors.copy(), now_s)
    job_rows, rows = match_keys(sensors, reports.rows["sensor"])
    reported = Reports(reports.rows.take(rows), reports.goodput_bps[rows])
    for column, values in zip(balances, planner.ledger.build_update(reported, now_s).balances, strict=True):
        column[job_rows] = values
    _require_all(
        jobs["estimated_j"] >= _recompute_costs(planner, balances, jobs) * (1 - RELATIVE_TOLERANCE),
        jobs,
        "is below the cost that the recorded profile and report give",
    )
    reserve_j = state.spec.settings.reserve_j
    is_affordable = jobs["estimated_j"] <= balances.budget_j - reserve_j
    _require_all(is_affordable, jobs, f"exceeds the recorded budget minus reserve_j={reserve_j:g}")

    is_offload = jobs["mode"] == Mode.OFFLOAD.value
    job_counts = table.job_count + np.bincount(gateways[is_offload], minlength=table.row_count)
    _require_all(
        ~is_offload | (job_counts <= table.capacity)[gateways], jobs, "exceeds the gateway's capacity"
    )


def _recompute_costs(planner: Planner, balances: Balances, jobs: Records) -> Floats:
    """Return each job's energy. This repeats `costs.py` on purpose: a defect there must not pass here."""
    profiles, sensors = planner.fleet.sensors, balances.sensors
    is_offload = jobs["mode"] == Mode.OFFLOAD.value
    raw_bytes, slice_bytes = profiles.raw_bytes[sensors], profiles.slice_bytes[sensors]
    has_other_readings = (jobs["gateway"] == balances.relays) & (balances.missing_bytes > 0)
    np.minimum(raw_bytes, balances.missing_bytes, out=raw_bytes, where=has_other_readings)
    sent_bits = 8 * np.where(is_offload, np.maximum(raw_bytes, jobs["upload_limit_bytes"]), slice_bytes)
    received_bits = 8 * slice_bytes * ~is_offload
    goodput_bps = balances.goodput_bps[np.arange(len(jobs)), planner.fleet.gateways.slot[jobs["gateway"]]]
    radio_j = np.divide(
        sent_bits * profiles.tx_power_w[sensors] + received_bits * profiles.rx_power_w[sensors],
        goodput_bps,
        out=np.full(len(jobs), np.inf),
        where=goodput_bps > 0,
    )
    costs_j: Floats = (radio_j + profiles.train_j[sensors] * ~is_offload) * balances.cost_scales
    return costs_j


def _compare_jobs(left: Records, right: Records) -> Mask:
    is_equal: Mask = (left["mode"] == right["mode"]) & (left["gateway"] == right["gateway"])
    is_equal &= left["estimated_j"] == right["estimated_j"]
    return is_equal


def _require_all(is_valid: Mask, jobs: Records, violation: str) -> None:
    if not is_valid.all():
        job = jobs[is_valid.argmin()]
        raise BudgetViolationError(
            f"job with sensor={job['sensor']}, gateway={job['gateway']} and "
            f"estimated_j={job['estimated_j']:g} {violation}"
        )
