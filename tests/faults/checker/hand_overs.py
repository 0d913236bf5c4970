"""Promise 1 at the gateway: it hands over only an offer that it holds, and that the fresh report affords."""

from collections.abc import Iterator
from itertools import chain

from joulefed.protocol.messages import CheckIns
from tests.faults.checker.budget import compute_budget, compute_cost, find_reserve
from tests.faults.checker.evidence import TOLERANCE_J, Evidence, Violation, covers_job
from tests.faults.history import ToldJob

_TOLERANCE_S = 0.005  # Real seconds.


def check_hand_overs(evidence: Evidence) -> Iterator[Violation]:
    for sensor_id, jobs_by_round in evidence.hand_overs.items():
        for job in chain.from_iterable(jobs_by_round.values()):
            offers = [
                held
                for held in evidence.offers[sensor_id].get(job.round_id, ())
                if held.exchange.gateway_id == job.gateway_id
                and held.exchange.received_at_s <= job.sent_at_s
                and covers_job(held.offer, job.decision)
            ]
            if not offers:
                yield Violation("budget.unoffered_job", _describe_job(job))
            elif all(held.released_at_s < float("inf") for held in offers):
                yield Violation("budget.released_job", f"{_describe_job(job)}, and released its offer")


def check_deliveries(evidence: Evidence) -> Iterator[Violation]:
    """Every job fits the check-in that it answers. A gateway that numbers no report only relays decisions."""
    exchanges = evidence.history.select_exchanges(CheckIns)
    gateway_ids = {exchange.gateway_id for exchange in exchanges if exchange.request.sequence}
    for job in evidence.history.told_jobs:
        if job.gateway_id in gateway_ids:
            yield from _check_affordability(evidence, job)


def check_openings(evidence: Evidence) -> Iterator[Violation]:
    """No job starts before the opening, as the replies to its gateway have announced it."""
    time_scale, opens_at_s = evidence.history.time_scale, {}
    for exchange in evidence.history.exchanges:
        if status := getattr(exchange.reply, "status", None):
            key, time_s = (
                (exchange.gateway_id, status.round_id),
                exchange.received_at_s + status.opening_after_s / time_scale,
            )
            opens_at_s[key] = min(opens_at_s.get(key, time_s), time_s)
    for job in evidence.history.told_jobs:
        start_s = job.sent_at_s + (job.decision.wait_s or 0.0) / time_scale
        if (early_s := opens_at_s.get((job.gateway_id, job.round_id), 0.0) - start_s) > _TOLERANCE_S:
            yield Violation("budget.job_before_opening", f"{_describe_job(job)}, {early_s:.3f} real s early")


def _check_affordability(evidence: Evidence, job: ToldJob) -> Iterator[Violation]:
    cost_j = compute_cost(evidence, job.check_in, job.decision)
    if job.decision.estimated_j < cost_j - TOLERANCE_J:
        yield Violation("budget.low_estimate", f"{_describe_job(job)}, which costs {cost_j:.4f} J")
    budget_j = compute_budget(evidence, job.check_in, job.sent_at_s, job.round_id, offers_held_at_s=None)
    if (
        job.decision.estimated_j
        > budget_j - find_reserve(evidence, job.round_id, job.sent_at_s) + TOLERANCE_J
    ):
        yield Violation("budget.unaffordable_job", f"{_describe_job(job)}, with {budget_j=:.4f}")


def _describe_job(job: ToldJob) -> str:
    return f"{job.gateway_id} sent {job.check_in.sensor_id} {job.decision} in round {job.round_id}"
