"""Promise 1: no job exceeds its sensor's budget minus the reserve, or its gateway's capacity."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from joulefed.protocol.messages import CheckIn, Decision
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from tests.faults.checker.evidence import Evidence, Report, Violation, get_counters

TOLERANCE_J = 1e-6


def check_single_jobs(evidence: Evidence) -> Iterator[Violation]:
    """While its round is open, every check-in after an assignment gets the same job."""
    for sensor_id, reports in evidence.reports.items():
        for _, decision, exchange in reports:
            job = decision and evidence.jobs[sensor_id].get(exchange.reply.status.round_id)
            if not job or get_job_terms(decision) == get_job_terms(job.decision):
                continue
            status = exchange.reply.status
            detail = f"{sensor_id} in round {status.round_id} got {job.decision}, then {decision}"
            if decision.mode != Mode.SIT_OUT:
                yield Violation("budget.second_job", detail)
            elif status.phase == RoundPhase.OPEN and exchange.sent_at_s > job.exchange.received_at_s:
                yield Violation("budget.lost_assignment", detail)


def check_budgets(evidence: Evidence) -> Iterator[Violation]:
    """Recompute each job's cost and budget from what the sensor sent and received."""
    for sensor_id, jobs in evidence.jobs.items():
        for round_id, job in jobs.items():
            estimated_j = job.decision.estimated_j
            subject = f"{sensor_id} in round {round_id}: estimated_j={estimated_j:.4f}"
            reports = _list_possible_reports(evidence, sensor_id, round_id)
            cost_j = min((compute_cost(evidence, item.check_in, job.decision) for item in reports), default=0)
            if estimated_j < cost_j - TOLERANCE_J:
                yield Violation("budget.low_estimate", f"{subject} is below the declared cost {cost_j:.4f}")
            budgets_j = (
                _compute_budget(evidence, item, round_id) for item in _select_first_attempts(reports)
            )
            budget_j = min(job.decision.budget_j, max(budgets_j, default=0.0))
            reserve_j = find_reserve(evidence, round_id, job.exchange.received_at_s)
            if estimated_j > budget_j - reserve_j + TOLERANCE_J:
                yield Violation("budget.exceeded", f"{subject}, budget_j={budget_j:.4f}, {reserve_j=}")


def check_profiles(evidence: Evidence) -> Iterator[Violation]:
    """After a change of profile, a job that answers the sensor's newest report has the new price."""
    for sensor_id, reports in evidence.reports.items():
        if len({item.profile for item in evidence.history.measurements.get(sensor_id, ())}) < 2:
            continue
        for check_in, decision, exchange in reports:
            if decision is None or decision.mode == Mode.SIT_OUT:
                continue
            sent = [item.check_in for item in reports if item.exchange.sent_at_s < exchange.received_at_s]
            if evidence.get_true_order(check_in) < max(map(evidence.get_true_order, sent)):
                continue
            cost_j = min(
                compute_cost(evidence, replace(check_in, goodput_bps=item.goodput_bps), decision)
                for item in sent
            )
            if decision.estimated_j < cost_j - TOLERANCE_J:
                detail = f"{sensor_id} got {decision} in round {exchange.reply.status.round_id}"
                yield Violation("budget.outdated_profile", f"{detail}, which costs it {cost_j:.4f} J")


def check_capacities(evidence: Evidence) -> Iterator[Violation]:
    """Compare a gateway's offloads with the highest capacity that can have been in force in the round."""
    offload_times_s = defaultdict(list)
    for jobs in evidence.jobs.values():
        for round_id, job in jobs.items():
            if job.decision.mode == Mode.OFFLOAD:
                offload_times_s[job.decision.gateway_id, round_id].append(job.exchange.received_at_s)
    for (gateway_id, round_id), times_s in offload_times_s.items():
        capacities = [
            item.capacity for item in evidence.list_gateway_profiles(gateway_id, round_id, max(times_s))
        ]
        if len(times_s) > max(capacities, default=0):
            detail = f"{gateway_id} got {len(times_s)} offloads in round {round_id}, with {capacities=}"
            yield Violation("budget.capacity_exceeded", detail)


def get_job_terms(decision: Decision) -> tuple[Mode, str | None, float, int]:
    return decision.mode, decision.gateway_id, decision.estimated_j, decision.upload_limit_bytes


def find_reserve(evidence: Evidence, round_id: int, time_s: float) -> float:
    """Return the lowest reserve that round `round_id`, which had opened by `time_s`, can have."""
    history = evidence.history
    raised = (item for item in history.raised_reserves if item.round_id < round_id and time_s < item.end_s)
    return max((item.reserve_j for item in raised), default=history.settings.reserve_j)


def compute_cost(evidence: Evidence, check_in: CheckIn, decision: Decision) -> float:
    """Return the job's energy with the profile and the link that the sensor had at `check_in`."""
    profile = evidence.find_profile(check_in)
    goodput_bps = check_in.goodput_bps.get(decision.gateway_id, 0.0)
    if goodput_bps == 0:
        return float("inf")
    if decision.mode == Mode.OFFLOAD:
        return profile.tx_power_w * (decision.upload_limit_bytes or profile.raw_bytes) * 8 / goodput_bps
    return profile.train_j + (profile.tx_power_w + profile.rx_power_w) * profile.slice_bytes * 8 / goodput_bps


def precedes_assignment(report: Report, round_id: int) -> bool:
    """Whether the reply proves that `report` was recorded before the sensor got its job of `round_id`."""
    if report.decision is None or report.decision.reason == DecisionReason.UNREGISTERED:
        return False
    status = report.exchange.reply.status
    is_unassigned = status.phase == RoundPhase.OPEN and report.decision.mode == Mode.SIT_OUT
    return status.round_id < round_id or (status.round_id == round_id and is_unassigned)


def _list_possible_reports(evidence: Evidence, sensor_id: str, round_id: int) -> list[Report]:
    """Return the attempts of every report that can have been the recorded one at the assignment."""
    assigned_by_s, restore_id = (
        evidence.jobs[sensor_id][round_id].exchange.received_at_s,
        evidence.find_restore(round_id),
    )
    attempts_by_order, recorded = defaultdict(list), {}
    for report in evidence.reports[sensor_id]:
        if report.exchange.sent_at_s < assigned_by_s:
            order = evidence.get_true_order(report.check_in)
            attempts_by_order[order].append(report)
            if precedes_assignment(report, round_id) and report.exchange.reply.status.round_id >= restore_id:
                recorded[order] = report
    counter_uses = Counter(get_counters(attempts[0].check_in) for attempts in attempts_by_order.values())
    possible = []
    for order, attempts in attempts_by_order.items():
        counters = get_counters(attempts[0].check_in)
        successors = [report for later_order, report in recorded.items() if later_order > order]
        # After an erasure, the coordinator can take a late copy, or equal counters, for the earlier report.
        answered_at_s = max(item.exchange.received_at_s for item in attempts)
        if not any(
            get_counters(item.check_in) > counters
            or (counter_uses[counters] == 1 and item.exchange.sent_at_s > answered_at_s)
            for item in successors
        ):
            possible += attempts
    return possible


def _select_first_attempts(reports: list[Report]) -> Iterable[Report]:
    """A replayed request understates its measurement's age."""
    newest_first = sorted(reports, key=lambda item: -item.exchange.sent_at_s)
    return {(get_counters(item.check_in), item.check_in.energy_j): item for item in newest_first}.values()


def _compute_budget(evidence: Evidence, report: Report, round_id: int) -> float:
    """Return the energy of `report`, minus idle use and the jobs between it and round `round_id`."""
    check_in, _, exchange = report
    measured_at_s = exchange.sent_at_s - check_in.age_s / evidence.history.time_scale
    later_jobs_j = sum(
        job.decision.estimated_j
        for job_round_id, job in evidence.jobs[check_in.sensor_id].items()
        if check_in.last_job_round_id < job_round_id < round_id and job.exchange.received_at_s > measured_at_s
    )
    return check_in.energy_j - evidence.find_profile(check_in).idle_power_w * check_in.age_s - later_jobs_j
