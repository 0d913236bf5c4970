"""The bounds on one farm's share of a round. `check_versions` applies the bound on its weight."""

import math
from collections import Counter
from collections.abc import Iterator

from joulefed.protocol.messages import CheckIns, Connect, Connected, Declare, Declared
from joulefed.protocol.outcomes import Mode, RoundPhase
from tests.faults.checker.evidence import Evidence, Report, Violation
from tests.faults.checker.liveness import find_served_gateways, get_delay_end, list_eligible_reports

_SUCCESS_RATE = 0.9  # Of the workload's jobs.


def check_farm_counts(evidence: Evidence) -> Iterator[Violation]:
    """A version's `farm_count`, which sets the shares, agrees with the gateways' declarations."""
    declarations = list(evidence.history.select_exchanges(Declare))
    highest_count = len({exchange.farm_id for exchange in declarations})
    for outcome in evidence.history.rounds:
        if outcome.phase != RoundPhase.PUBLISHED or not outcome.update_count:
            continue
        round_ids = range(evidence.find_restore(outcome.round_id), outcome.round_id)
        farm_ids = {
            exchange.farm_id
            for exchange in declarations
            if isinstance(exchange.reply, Declared) and exchange.reply.status.round_id in round_ids
        }
        if not len(farm_ids) <= outcome.farm_count <= highest_count:
            yield Violation(
                "share.wrong_farm_count", f"{outcome} followed {len(farm_ids)} farms' declarations"
            )


def check_job_shares(evidence: Evidence) -> Iterator[Violation]:
    """A farm exceeds its share of a model's quorum only if the other farms lack enough eligible sensors."""
    history = evidence.history
    counts = Counter()
    for upload in evidence.acknowledged:
        batch = upload.batch
        counts[batch.round_id, batch.model_id, upload.attempts[0].farm_id] += len(batch.members)
    for (round_id, model_id, farm_id), update_count in counts.items():
        outcome = evidence.rounds.get(round_id)
        if outcome is None:
            continue
        quorum = next((part.quorum for part in outcome.models if part.model_id == model_id), outcome.quorum)
        if update_count <= max(quorum / 3, 1):  # A share is at least one job.
            continue
        farm_count = min(outcome.farm_count, _count_farms_at_last_assignment(evidence, round_id, farm_id))
        gateway_farms = _find_training_gateways(evidence, round_id, model_id) if model_id else {}
        if model_id:
            farm_count = min(farm_count, len(set(gateway_farms.values())))
        if farm_count < 3 or update_count <= 2 / farm_count * quorum:
            continue
        exchanges = [reports[0].exchange for reports in evidence.open_round_reports[round_id].values()]
        start_s = min(exchange.sent_at_s for exchange in exchanges)
        end_s = max(
            job.exchange.received_at_s for jobs in evidence.jobs.values() if (job := jobs.get(round_id))
        )
        exchanges += (  # A gateway of another farm may have waited throughout the round.
            exchange
            for exchange in history.select_exchanges(CheckIns)
            if exchange.farm_id != farm_id
            and exchange.sent_at_s < end_s
            and get_delay_end(exchange) > start_s
        )
        if not {exchange.gateway_id for exchange in exchanges} <= find_served_gateways(
            history, start_s, end_s
        ):
            continue
        others = [
            report
            for report in list_eligible_reports(evidence, round_id)
            if report.exchange.farm_id != farm_id
            and not history.is_excluded(report.exchange.farm_id, start_s, end_s)
        ]
        other_count, required_count = len(others), outcome.quorum
        if model_id:
            others = [report for report in others if report.exchange.gateway_id in gateway_farms]
            supplies = _count_unused_offloads(evidence, round_id, others, end_s)
            supplies.update(
                {key[2]: count for key, count in counts.items() if key[:2] == (round_id, model_id)}
            )
            del supplies[farm_id]
            share = max(int(max(1 / 3, 2 / farm_count) * quorum), 1)
            other_count = sum(min(count, share) for count in supplies.values())
            # The farm's own share counts too, but then the planner may add a margin for lost jobs.
            required_count = min(quorum, quorum / _SUCCESS_RATE + math.sqrt(quorum) - 1 - share)
        if other_count >= required_count:
            subject = f"{farm_id} has {update_count} updates of model {model_id} in {outcome}"
            yield Violation("share.jobs_exceeded", f"{subject}, beside {other_count} eligible sensors")


def _find_training_gateways(evidence: Evidence, round_id: int, model_id: int) -> dict[str, str]:
    """Return the farm of each gateway that could certainly train an added model throughout the round.

    The history does not say when each trial was in force. So for a model that had one, only a job shows that.
    """
    history = evidence.history
    was_limited = any(limit.model_id == model_id for limit in history.model_limits)
    gateway_ids = {
        job.gateway_id for job in history.told_jobs if (job.round_id, job.model_id) == (round_id, model_id)
    }
    return {
        exchange.gateway_id: exchange.farm_id
        for exchange in history.select_exchanges(Declare, Declared)
        if (exchange.gateway_id in gateway_ids or not was_limited)
        and exchange.reply.status.round_id < round_id
        and any(item.model_id == model_id for item in exchange.request.models)
    }


def _count_unused_offloads(evidence: Evidence, round_id: int, reports: list[Report], end_s: float) -> Counter:
    """Count by farm the sensors of `reports` that had no job, and for which their gateway had a free slot."""
    idle_counts = Counter(
        (exchange.farm_id, exchange.gateway_id)
        for check_in, _, exchange in reports
        if round_id not in evidence.jobs[check_in.sensor_id]
    )
    counts = Counter()
    for (farm_id, gateway_id), idle_count in idle_counts.items():
        capacity = min(item.capacity for item in evidence.list_gateway_profiles(gateway_id, round_id, end_s))
        used_count = sum(
            job.decision.mode == Mode.OFFLOAD for job in evidence.list_jobs(gateway_id, round_id)
        )
        counts[farm_id] += max(min(idle_count, capacity - used_count), 0)
    return counts


def _count_farms_at_last_assignment(evidence: Evidence, round_id: int, farm_id: str) -> int:
    """Count the farms that had connected when `farm_id` asked for the last job that yielded an update.

    A job cannot be undone, so a farm that first connects after that does not lower the share.
    """
    times_s = []
    for upload in evidence.acknowledged:
        if (upload.batch.round_id, upload.attempts[0].farm_id) == (round_id, farm_id):
            for member in upload.batch.members:
                offers = evidence.offers[member.sensor_id].get(round_id, ())
                replies = [held for held in offers if held.released_at_s == math.inf]
                replies += evidence.job_replies[member.sensor_id].get(round_id, ())
                times_s.append(min((item.exchange.sent_at_s for item in replies), default=math.inf))
    connections = evidence.history.select_exchanges(Connect, Connected)
    return len({exchange.farm_id for exchange in connections if exchange.received_at_s < max(times_s)})
