"""Checks the budget promise on a plan, before each commit and again in the audit.

It trusts nothing that the selection computed, and an offer counts as an assigned job.
"""

import numpy as np

from joulefed.errors import JoulefedError
from joulefed.planner.arrays import match_keys
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.types import Floats, Mask, Plan, Records, RoundSpec
from joulefed.protocol.outcomes import Mode

RELATIVE_TOLERANCE = 1e-9  # Two orders of evaluating a cost differ by rounding.
MAX_LIMIT_RATIO = 2.0  # An offer's `limit_j` over its `estimated_j`.


class BudgetViolationError(JoulefedError):
    """A plan exceeds a sensor's budget or a gateway's capacity, and must not be committed."""


def check_plan(ledger: Ledger, plan: Plan, now_s: float, *, checks_retries: bool = True) -> None:
    """Raise BudgetViolationError unless `plan` keeps the promise. Call it just before `record_plan`.

    `checks_retries` is false for a logged plan of a release that had no rules for a sensor's retry.
    """
    answers = plan.decisions.compress(plan.decisions["mode"] != Mode.SIT_OUT.value)
    parts = [jobs for jobs in (plan.assignments, plan.offers) if len(jobs)]
    if not parts and not len(answers):
        return
    if ledger.spec is None:
        raise BudgetViolationError("the plan names a job, but no round is open")
    _check_answers(ledger, answers, plan.assignments)
    table, reserve_j = ledger.gateways, ledger.spec.settings.reserve_j
    if checks_retries and len(jobs := answers.compress(ledger.find_repeated_jobs(answers["sensor"]))):
        _check_repeated_jobs(ledger, jobs, reserve_j, now_s)
    job_counts = table.job_count
    for jobs in parts:
        sensors, gateways = jobs["sensor"].copy(), jobs["gateway"].copy()
        _require_all(ledger.jobs.phase[sensors] < JobPhase.RUNNING.value, jobs, "is the sensor's second job")
        _require_all((gateways >= 0) & (gateways < table.row_count), jobs, "names an undeclared gateway")
        _require_all(table.farm[gateways] == ledger.sensors.farm[sensors], jobs, "leaves the sensor's farm")
        if checks_retries and len(bound := jobs.compress(ledger.find_bound_sensors(sensors))):
            offers = ledger.get_jobs(bound["sensor"])
            is_offered = (bound["mode"] == offers["mode"]) & (bound["gateway"] == offers["gateway"])
            _require_all(is_offered, bound, "differs from an offer that may have been handed over")
        _check_models(ledger, ledger.spec, jobs)
        _check_prices(ledger, jobs, _recompute_upload_sizes(ledger, jobs))
        charge_j = jobs["limit_j" if jobs is plan.offers else "estimated_j"]
        is_affordable = charge_j <= ledger.get_budgets(sensors, now_s) - reserve_j
        _require_all(is_affordable, jobs, f"exceeds the recorded budget minus reserve_j={reserve_j:g}")
        is_new = ledger.find_new_offloads(jobs)
        job_counts = job_counts + np.bincount(gateways[is_new], minlength=table.row_count)
        _require_all(
            ~is_new | (job_counts <= table.capacity)[gateways], jobs, "exceeds the gateway's capacity"
        )
    sensors = np.sort(np.concatenate((plan.assignments["sensor"], plan.offers["sensor"])))
    if len(repeated := sensors[1:][sensors[1:] == sensors[:-1]]):
        raise BudgetViolationError(f"the plan has a second job for sensor={repeated[0]}")
    if len(plan.offers):
        _check_offers(ledger, plan.offers)


def _check_answers(ledger: Ledger, answers: Records, assignments: Records) -> None:
    """Each job that a sensor is told to run must be charged, by this plan or an earlier one."""
    is_charged = ledger.find_repeated_jobs(answers["sensor"])
    if is_charged.any():
        recorded = ledger.get_jobs(answers["sensor"])
        is_raised = answers["estimated_j"] > recorded["estimated_j"]  # `record_plan` charges the difference.
        is_raised &= ~ledger.find_settled_jobs(answers["sensor"])
        np.copyto(recorded["estimated_j"], answers["estimated_j"], where=is_raised)
        is_charged &= _compare_jobs(answers, recorded)
    rows, job_rows = match_keys(answers["sensor"], assignments["sensor"])
    is_charged[rows] = _compare_jobs(answers.take(rows), assignments.take(job_rows))
    _require_all(is_charged, answers, "is not a recorded assignment")


def _check_repeated_jobs(ledger: Ledger, jobs: Records, reserve_j: float, now_s: float) -> None:
    """A repeated job must fit the newest report, which may differ from the one that it was assigned on."""
    sensors, limits_bytes = jobs["sensor"].copy(), jobs["upload_limit_bytes"]
    has_limit = (limits_bytes > 0) & (ledger.reports.missing_bytes[sensors] > 0)
    _check_prices(ledger, jobs, np.where(has_limit, limits_bytes, ledger.sensors.raw_bytes[sensors]))
    is_affordable = jobs["estimated_j"] <= ledger.get_job_budgets(sensors, now_s) - reserve_j
    _require_all(is_affordable, jobs, f"exceeds the recorded budget minus reserve_j={reserve_j:g}")


def _check_models(ledger: Ledger, spec: RoundSpec, jobs: Records) -> None:
    """The budgets and capacities need no check by model, since they cover the jobs of all."""
    bits = 1 << jobs["model"]
    models = spec.list_models()
    _require_all(bits & sum(model.bit for model in models) != 0, jobs, "is for a model that is not due")
    is_offload = jobs["mode"] == Mode.OFFLOAD.value
    local_bits = sum(model.bit for model in models if model.is_local)
    _require_all(is_offload | (bits == local_bits), jobs, "is a local job of a model that sensors lack")
    bits &= ledger.get_model_bits()[jobs["gateway"]] & ~ledger.reports.excluded_model_bits[jobs["sensor"]]
    _require_all(bits != 0, jobs, "is for a model that its sensor or its gateway cannot train")


def _check_offers(ledger: Ledger, offers: Records) -> None:
    table, sensors, holders = ledger.gateways, offers["sensor"], offers["holder"]
    estimated_j, limit_j = offers["estimated_j"], offers["limit_j"]
    is_bounded = (estimated_j <= limit_j) & (limit_j <= MAX_LIMIT_RATIO * estimated_j)
    _require_all(is_bounded, offers, f"has a limit_j outside 1 to {MAX_LIMIT_RATIO:g} times its estimate")
    _require_all((holders >= 0) & (holders < table.row_count), offers, "names an undeclared holder")
    _require_all(table.farm[holders] == ledger.sensors.farm[sensors], offers, "leaves the sensor's farm")
    _require_all(table.takes_offers[holders], offers, "goes to a holder that takes no offers")
    is_eligible = ledger.reports.has_labels[sensors] & ~table.is_disabled[offers["gateway"]]
    _require_all(is_eligible, offers, "names a sensor or a gateway that may get no job")


def _recompute_upload_sizes(ledger: Ledger, jobs: Records) -> Floats:
    """Return the bytes of readings that each of the new `jobs` uploads, if it is an offload."""
    reports, sensors = ledger.reports, jobs["sensor"].copy()
    raw_bytes: Floats = ledger.sensors.raw_bytes[sensors]
    missing_bytes = reports.missing_bytes[sensors]
    has_other_readings = (jobs["gateway"] == reports.relay[sensors]) & (missing_bytes > 0)
    np.minimum(raw_bytes, missing_bytes, out=raw_bytes, where=has_other_readings)
    if "upload_limit_bytes" in (jobs.dtype.names or ()):
        raw_bytes = np.maximum(raw_bytes, jobs["upload_limit_bytes"])
    return raw_bytes


def _check_prices(ledger: Ledger, jobs: Records, raw_bytes: Floats) -> None:
    """This repeats `costs.py` on purpose: a defect there must not pass here."""
    profiles, reports, sensors = ledger.sensors, ledger.reports, jobs["sensor"].copy()
    is_offload, slice_bytes = jobs["mode"] == Mode.OFFLOAD.value, profiles.slice_bytes[sensors]
    sent_bits, received_bits = 8 * np.where(is_offload, raw_bytes, slice_bytes), 8 * slice_bytes * ~is_offload
    goodput_bps = reports.goodput_bps[sensors, ledger.gateways.slot[jobs["gateway"]]]
    radio_j = np.divide(
        sent_bits * profiles.tx_power_w[sensors] + received_bits * profiles.rx_power_w[sensors],
        goodput_bps,
        out=np.full(len(jobs), np.inf),
        where=goodput_bps > 0,
    )
    costs_j: Floats = (radio_j + profiles.train_j[sensors] * ~is_offload) * ledger.get_cost_scales(sensors)
    is_priced = jobs["estimated_j"] >= costs_j * (1 - RELATIVE_TOLERANCE)
    _require_all(is_priced, jobs, "is below the cost that the recorded profile and report give")


def _compare_jobs(left: Records, right: Records) -> Mask:
    is_equal: Mask = (left["mode"] == right["mode"]) & (left["gateway"] == right["gateway"])
    is_equal &= (left["estimated_j"] == right["estimated_j"]) & (left["model"] == right["model"])
    return is_equal


def _require_all(is_valid: Mask, jobs: Records, violation: str) -> None:
    if not is_valid.all():
        job = jobs[is_valid.argmin()]
        raise BudgetViolationError(
            f"job with sensor={job['sensor']}, gateway={job['gateway']} and "
            f"estimated_j={job['estimated_j']:g} {violation}"
        )
