"""The bounds on one farm's share of a round. `check_versions` applies the bound on its weight."""

import math
from collections import Counter
from collections.abc import Iterator

from joulefed.protocol.messages import Connect, Connected, Declare, Declared
from joulefed.protocol.outcomes import RoundPhase
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.checker.liveness import find_served_gateways, list_eligible_reports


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
    """A farm exceeds its share of the quorum only if the other farms lack a quorum of eligible sensors."""
    history = evidence.history
    counts = Counter()
    for upload in evidence.acknowledged:
        counts[upload.batch.round_id, upload.attempts[0].farm_id] += len(upload.batch.members)
    for (round_id, farm_id), update_count in counts.items():
        outcome = evidence.rounds.get(round_id)
        if outcome is None or update_count <= outcome.quorum / 3:
            continue
        farm_count = min(outcome.farm_count, _count_farms_at_last_assignment(evidence, round_id, farm_id))
        if farm_count < 3 or update_count <= 2 / farm_count * outcome.quorum:
            continue
        exchanges = [reports[0].exchange for reports in evidence.open_round_reports[round_id].values()]
        start_s = min(exchange.sent_at_s for exchange in exchanges)
        end_s = max(
            job.exchange.received_at_s for jobs in evidence.jobs.values() if (job := jobs.get(round_id))
        )
        if not {exchange.gateway_id for exchange in exchanges} <= find_served_gateways(
            history, start_s, end_s
        ):
            continue
        other_count = sum(
            exchange.farm_id != farm_id and not history.is_excluded(exchange.farm_id, start_s, end_s)
            for _, _, exchange in list_eligible_reports(evidence, round_id)
        )
        if other_count >= outcome.quorum:
            detail = (
                f"{farm_id} has {update_count} updates in {outcome}, beside {other_count} eligible sensors"
            )
            yield Violation("share.jobs_exceeded", detail)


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
