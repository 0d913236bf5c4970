"""Several models: each has a history of its own, and all share each sensor's budget.

The budget rules need no change, because they add up a sensor's jobs and a gateway's offloads of all models.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from msgspec.structs import asdict, replace

from joulefed.protocol.messages import (
    Batch,
    CheckIns,
    Decisions,
    FetchModel,
    ModelBlocks,
    RoundChanged,
    WatchRound,
)
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import Mode, RoundPhase
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.history import Exchange, History, RoundOutcome


def select_model(history: History, model_id: int) -> History:
    """Return the rounds, batches and versions of one model, as if it were the only one."""
    all_exchanges = (*history.exchanges, *_list_appended_steps(history))
    exchanges = filter(None, (_select_exchange(exchange, model_id) for exchange in all_exchanges))
    rounds = filter(None, (_select_outcome(outcome, model_id) for outcome in history.rounds))
    selected = replace(history, exchanges=list(exchanges), rounds=list(rounds), added_models={})
    if model_id == 0:
        return selected
    model = history.added_models[model_id]
    settings = replace(history.settings, quorum=model.quorum, min_quorum=None)
    return replace(selected, settings=settings, layout=model.layout, models=model.versions, told_jobs=[])


def _list_appended_steps(history: History) -> Iterator[Exchange]:
    """Yield each step of another model in a fetch's reply as a fetch of its own."""
    for exchange in history.select_exchanges(FetchModel, ModelBlocks):
        base_ids = {item.model_id: item.base_id for item in exchange.request.other_models}
        for item in exchange.reply.other_models:
            request = FetchModel(0, base_id=base_ids[item.model_id], model_id=item.model_id)
            block_count = history.get_layout(item.model_id).block_count
            reply = ModelBlocks(item.version, b"", item.version_id, block_count, item.steps)
            yield replace(exchange, request=request, reply=reply)


def _select_exchange(exchange: Exchange, model_id: int) -> Exchange | None:
    if isinstance(exchange.request, Batch | FetchModel):
        return exchange if exchange.request.model_id == model_id else None
    if model_id == 0:
        return exchange
    if isinstance(exchange.reply, RoundChanged):
        for terms in exchange.reply.models:
            if terms.model_id == model_id:
                status = replace(exchange.reply.status, version=terms.version)
                return replace(exchange, request=WatchRound(0), reply=RoundChanged(status))
    return None


def _select_outcome(outcome: RoundOutcome, model_id: int) -> RoundOutcome | None:
    if not outcome.models:
        return outcome if model_id == 0 else None
    for part in outcome.models:
        if part.model_id == model_id and part.phase is not None:
            fields = {name: value for name, value in asdict(part).items() if name != "model_id"}
            return replace(outcome, models=[], **fields)
    return None


def check_model_outcomes(evidence: Evidence) -> Iterator[Violation]:
    """A version rises by one exactly when its model publishes, and an update's model was due."""
    outcomes = sorted(evidence.history.rounds, key=lambda outcome: outcome.round_id)
    for previous, outcome in pairwise(outcomes):
        versions = {part.model_id: part.version for part in previous.models} or {0: previous.version}
        for part in outcome.models:
            step = part.version - versions.get(part.model_id, 0)
            if not (
                step > 0
                if outcome.kind == RoundKind.RESTORE
                else step == (part.phase == RoundPhase.PUBLISHED)
            ):
                yield Violation(
                    "forward.wrong_model_version", f"{part} of {outcome.round_id} follows {versions}"
                )
    for upload in evidence.acknowledged:
        outcome = evidence.rounds.get(upload.batch.round_id)
        if outcome is not None and _select_outcome(outcome, upload.batch.model_id) is None:
            yield Violation("whole.undue_model", f"{upload} is of model {upload.batch.model_id}")


def check_model_jobs(evidence: Evidence) -> Iterator[Violation]:
    """Jobs keep to their model's farms and mode, and an update is of a model that its sensor was given."""
    history = evidence.history
    model_ids = defaultdict(set)  # By round and sensor.
    for exchange in history.select_exchanges(CheckIns, Decisions):
        round_id = exchange.reply.status.round_id
        for job in (*exchange.reply.offers, *exchange.reply.job_terms):
            model_ids[round_id, job.sensor_id].add(job.model_id)
            subject = f"{job.sensor_id} of {exchange.farm_id} got a job of model {job.model_id} in {round_id}"
            if job.model_id and job.mode != Mode.OFFLOAD:
                yield Violation("budget.local_job_of_added_model", subject)
            for limit in history.model_limits:
                is_in_force = limit.round_id < round_id and exchange.received_at_s < limit.end_s
                if limit.model_id == job.model_id and is_in_force and exchange.farm_id not in limit.farm_ids:
                    yield Violation("whole.job_outside_trial", f"{subject}, despite {limit}")
    for upload in evidence.acknowledged:
        for member in upload.batch.members:
            given_ids = model_ids[upload.batch.round_id, member.sensor_id]
            if given_ids and upload.batch.model_id not in given_ids:
                yield Violation(
                    "whole.wrong_model", f"{member.sensor_id} in {upload} had jobs of {given_ids}"
                )
