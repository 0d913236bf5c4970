"""Promise 3: versions only move forward, and every client sees the same history."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate

import numpy as np

from joulefed.protocol.messages import FetchModel, ModelBlocks, Reply
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import RoundPhase
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.checker.steps import decode_fetch


def check_version_order(evidence: Evidence) -> Iterator[Violation]:
    """No reply is below the request's `min_version`, and no fetch is below what any client had seen."""
    exchanges = [item for item in evidence.history.exchanges if _get_version(item.reply) is not None]
    exchanges.sort(key=lambda item: item.received_at_s)
    times_s = [exchange.received_at_s for exchange in exchanges]
    highest_versions = list(accumulate((_get_version(item.reply) for item in exchanges), max, initial=0))
    for exchange in exchanges:
        version, min_version = _get_version(exchange.reply), getattr(exchange.request, "min_version", 0)
        subject = f"{exchange.replica} answered {exchange.gateway_id} with {version=}"
        if version < min_version:
            yield Violation("forward.below_min_version", f"{subject}, below {min_version=}")
        seen_version = highest_versions[bisect_left(times_s, exchange.sent_at_s)]
        if isinstance(exchange.reply, ModelBlocks) and version < seen_version:
            yield Violation("forward.stale_read", f"{subject} after a client had seen version {seen_version}")


def check_fetched_blocks(evidence: Evidence) -> Iterator[Violation]:
    """A block of a version has the same bytes in every reply and in the final export."""
    layout = evidence.history.layout
    known_blocks = {
        (version, block): values.tobytes()
        for version, model in evidence.history.models.items()
        for block, values in enumerate(np.frombuffer(model, "<f4").reshape(-1, layout.block_size))
    }
    exchanges = list(evidence.history.select_exchanges(FetchModel, ModelBlocks))
    versions = {exchange.reply.version_id: exchange.reply.version for exchange in exchanges}
    for exchange in sorted(exchanges, key=lambda item: item.received_at_s):
        version, base_version = exchange.reply.version, versions.get(exchange.request.base_id)
        if reached_id := exchange.reply.reached_id:  # No reply may have named the number of that version.
            version = versions.setdefault(reached_id, -reached_id)
        rows = decode_fetch(exchange.request, exchange.reply, layout, known_blocks, base_version)
        if any(known_blocks.setdefault((version, block), row) != row for block, row in rows.items()):
            detail = f"{exchange.replica} sent {exchange.gateway_id} other values for {version=}"
            yield Violation("forward.changed_version", detail)


def check_round_statuses(evidence: Evidence) -> Iterator[Violation]:
    """Every round ends with one outcome, whoever reports it, and versions increase."""
    statuses = [item.reply.status for item in evidence.history.exchanges if hasattr(item.reply, "status")]
    outcomes = {
        (status.round_id, status.phase.value, status.version)
        for status in (*statuses, *evidence.history.rounds)
        if status.phase in (RoundPhase.PUBLISHED, RoundPhase.ABANDONED)
    }
    # These rounds have published other models only.
    other_round_ids = {
        item.round_id
        for item in evidence.history.rounds
        if item.models and item.models[0].phase != RoundPhase.PUBLISHED
    }
    previous = (-1, "", -1)
    for outcome in sorted(outcomes):
        round_id, phase, version = outcome
        if round_id == previous[0]:
            yield Violation("forward.two_outcomes", f"one round ended as {previous} and as {outcome}")
        elif version < previous[2] + (phase == RoundPhase.PUBLISHED and round_id not in other_round_ids):
            yield Violation("forward.reused_version", f"round {outcome} follows round {previous}")
        previous = outcome
    if evidence.rounds:
        for round_id in {status.round_id for status in statuses} - {0, *evidence.rounds}:
            if not evidence.is_lost_by_restore(round_id):
                yield Violation("forward.lost_round", f"round {round_id} is not in the list of ended rounds")


def check_rollbacks(evidence: Evidence) -> Iterator[Violation]:
    """A confirmed rollback yields exactly one version, and any other at most one."""
    history = evidence.history
    done = Counter(
        item.source_version
        for item in history.rounds
        if item.source_version is not None and item.kind != RoundKind.RESTORE
    )
    confirmed, requested = Counter(history.confirmed_rollbacks), Counter(history.requested_rollbacks)
    if history.rounds and not confirmed <= done <= requested:
        yield Violation("forward.wrong_rollbacks", f"{requested=}, {confirmed=}, {done=}")


def _get_version(reply: Reply | None) -> int | None:
    return getattr(getattr(reply, "status", reply), "version", None)
