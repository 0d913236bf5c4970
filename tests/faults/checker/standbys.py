"""A round does not run short of jobs while sensors that poll could still do them."""

import statistics
from collections import defaultdict
from collections.abc import Iterator

from joulefed.protocol.outcomes import DecisionReason, Mode, PolicyName, RoundPhase
from tests.faults.checker.evidence import Evidence, Report, Violation
from tests.faults.checker.liveness import PUBLISHING_FRACTION

_SENSORS_PER_UPDATE = 2
_DELAY_ROUND_COUNT = 4  # The round itself, and those before it.
_DISMISSAL_REASONS = (DecisionReason.NOT_NEEDED, DecisionReason.DEADLINE)


def check_standbys(evidence: Evidence) -> Iterator[Violation]:
    """An abandoned round with fewer jobs than its quorum had under two usable sensors per missing update."""
    for outcome in evidence.history.rounds:
        if outcome.phase == RoundPhase.ABANDONED and outcome.assigned_count < outcome.quorum:
            count = len(find_usable_sensors(evidence, outcome.round_id))
            if count >= _SENSORS_PER_UPDATE * (outcome.quorum - outcome.update_count) > 0:
                yield Violation("whole.standbys_unused", f"{outcome} left {count} sensors on standby")


def find_usable_sensors(evidence: Evidence, round_id: int) -> set[str]:
    """Return the sensors without a job that polled in time for a local job or for an offload.

    Only polls after two thirds of the deadline count, because an earlier one may have been a sensor's last.
    """
    history = evidence.history
    sensor_ids, offload_polls = set(), defaultdict(list)
    polls = [
        report
        for sensor_id, reports in evidence.open_round_reports[round_id].items()
        for report in reports
        if round_id not in evidence.jobs[sensor_id]
        and not report.check_in.poll_after_s
        and report.exchange.reply.status.deadline_after_s < history.settings.deadline_s / 3
    ]
    for poll in polls:
        sensor_id, is_standby = poll.check_in.sensor_id, poll.decision.reason == DecisionReason.STANDBY
        if is_standby and evidence.find_profile(poll.check_in).train_s < _get_time_left(evidence, poll):
            sensor_ids.add(sensor_id)
    for poll in polls:
        if poll.check_in.sensor_id not in sensor_ids and _may_offload(evidence, poll):
            offload_polls[poll.exchange.gateway_id].append(poll)
    for gateway_id, gateway_polls in offload_polls.items():
        sensor_ids |= _fill_gateway(evidence, gateway_id, round_id, gateway_polls)
    return sensor_ids


def _may_offload(evidence: Evidence, poll: Report) -> bool:
    """Whether `poll` affords an offload to its gateway. Only `batch` may dismiss a sensor that has time."""
    history, (check_in, decision, exchange) = evidence.history, poll
    is_dismissed = decision.reason in _DISMISSAL_REASONS and history.settings.policy != PolicyName.BATCH
    if decision.reason != DecisionReason.STANDBY and not is_dismissed:
        return False
    cost_j = evidence.find_profile(check_in).tx_power_w * _compute_airtime(evidence, poll)
    is_excluded = history.is_excluded(exchange.farm_id, exchange.sent_at_s, exchange.received_at_s)
    return cost_j <= decision.budget_j - history.settings.reserve_j and not is_excluded


def _fill_gateway(evidence: Evidence, gateway_id: str, round_id: int, polls: list[Report]) -> set[str]:
    """Return the sensors of `polls` that fit the gateway's free capacity, and its queue behind its jobs."""
    last_poll_at_s = max(poll.exchange.received_at_s for poll in polls)
    if not (profiles := evidence.list_gateway_profiles(gateway_id, round_id, last_poll_at_s)):
        return set()
    profile = min(profiles, key=lambda item: item.capacity)
    offloads = [job for job in evidence.list_jobs(gateway_id, round_id) if job.decision.mode == Mode.OFFLOAD]
    margin_s = profile.job_cpu_s + _measure_delay(evidence, gateway_id, round_id, profile.job_cpu_s)

    def get_start(report: Report) -> float:
        wait_s = report.decision.wait_s if report.decision.mode == Mode.OFFLOAD else None
        return _get_time_left(evidence, report) - (wait_s or 0.0)

    def compute_end(report: Report, free_s: float) -> float:
        service_s = max(_compute_airtime(evidence, report), profile.job_cpu_s / profile.core_count)
        return min(free_s, get_start(report)) - service_s

    sensor_ids, free_s = set(), float("inf")  # The time left when the gateway's queue is empty.
    for job in sorted(offloads, key=get_start, reverse=True):
        free_s = compute_end(job, free_s)
    for poll in sorted(polls, key=get_start, reverse=True):
        is_new = poll.check_in.sensor_id not in sensor_ids
        has_capacity = len(offloads) + len(sensor_ids) < profile.capacity
        if is_new and has_capacity and compute_end(poll, free_s) > margin_s:
            free_s = compute_end(poll, free_s)
            sensor_ids.add(poll.check_in.sensor_id)
    return sensor_ids


def _measure_delay(evidence: Evidence, gateway_id: str, round_id: int, job_cpu_s: float) -> float:
    """Return what batching and commits added to the gateway's jobs: the highest median of a recent round."""
    medians_s = [0.0]
    for job_round_id in range(round_id - _DELAY_ROUND_COUNT + 1, round_id + 1):
        delays_s = []
        for job in evidence.list_jobs(gateway_id, job_round_id):
            sensor_id = job.check_in.sensor_id
            elapsed_s = evidence.acknowledged_at_s[sensor_id, job_round_id] - job.exchange.sent_at_s
            duration_s = evidence.find_profile(job.check_in).train_s
            if job.decision.mode == Mode.OFFLOAD:
                duration_s = _compute_airtime(evidence, job) + job_cpu_s
            if elapsed_s < float("inf"):
                duration_s += job.decision.wait_s or 0.0
                delays_s.append(elapsed_s * evidence.history.time_scale - duration_s)
        medians_s.append(statistics.median(delays_s or [0.0]))
    return max(medians_s)


def _compute_airtime(evidence: Evidence, report: Report) -> float:
    """Return the duration of a whole upload to the job's gateway, or without a job to the relaying one."""
    goodput_bps = report.check_in.goodput_bps.get(report.decision.gateway_id or report.exchange.gateway_id)
    raw_bytes = evidence.find_profile(report.check_in).raw_bytes
    return raw_bytes and (8 * raw_bytes / goodput_bps if goodput_bps else float("inf"))


def _get_time_left(evidence: Evidence, report: Report) -> float:
    """Return the scaled seconds from the decision on `report` until its round closes."""
    deadline_after_s = report.exchange.reply.status.deadline_after_s
    return deadline_after_s - PUBLISHING_FRACTION * evidence.history.settings.deadline_s
