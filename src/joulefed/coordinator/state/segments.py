"""Step 1 of a group commit: decide on the waiting requests."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager

import numpy as np

from joulefed.coordinator.log.formats import AcceptedBatch, Segment
from joulefed.coordinator.log.records import Counts, View
from joulefed.coordinator.state.batches import BatchCheck, BatchValidator, check_batches
from joulefed.coordinator.state.check_ins import PlannedCheckIns, plan_check_ins
from joulefed.coordinator.state.declarations import OUTDATED_REJECTION, Declarations, declare_sensors
from joulefed.coordinator.state.partition import Partition, record_updates
from joulefed.coordinator.state.registry import MAX_SILENCE_S
from joulefed.coordinator.state.reports import ResolvedCheckIns, resolve_check_ins
from joulefed.coordinator.state.rounds import build_round_status
from joulefed.planner.ledger.tables import JobPhase
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Batch, CheckIns, Connect, Declare, Rejected, Reply
from joulefed.protocol.models import DEFAULT_MODEL_ID, MAX_MODEL_COUNT, get_model_index
from joulefed.protocol.outcomes import Mode, RoundPhase

LoggedRequest = Connect | Declare | CheckIns | Batch


def build_registration(
    partition: Partition, requests: Sequence[tuple[Identity, LoggedRequest]], now_s: float
) -> Segment:
    """Return the segment with the new sensor profiles in `requests`. It is empty for most groups."""
    declaring = [
        (sender, request)
        for sender, request in requests
        if isinstance(request, CheckIns) and any(item.profile for item in request.check_ins)
    ]
    silent = partition.ledger.find_silent_sensors(now_s - MAX_SILENCE_S).tolist() if declaring else []
    position, saved_round_ids = partition.position, partition.registry.saved_round_ids
    # Receipts name sensors by index, so an index is reused only once its last receipt has expired.
    forgotten = [sensor for sensor in silent if saved_round_ids[sensor] < position.retained_round_id]
    entries, disputed = declare_sensors(partition, declaring, set(forgotten), now_s)
    return Segment(
        round_id=position.round_id,
        previous=position.newest,
        now_s=now_s,
        forgotten_sensors=tuple(forgotten),
        sensors=tuple(entries),
        disputed_sensors=tuple(disputed),
    )


@contextmanager
def propose_segment(
    partition: Partition,
    view: View,
    requests: Iterable[tuple[Identity, LoggedRequest]],
    now_s: float,
    batch_checks: Mapping[int, BatchCheck] | None = None,
    restored_key_ids: Mapping[str, int] = {},
    clock_stepped_at_s: float = -math.inf,
) -> Iterator[tuple[Segment, Iterator[Reply]]]:
    """Yield the segment for `requests` and one reply each, which holds only if the segment commits.

    Within the block, the ledger already has the updates and reports on which the segment was planned, though
    none of the new jobs. They are undone unless the block applies the segment, and it may apply no other.

    The planner needs a sensor's profile before its report, so `build_registration` is committed first.
    `batch_checks` is by index in `requests`, and omits the batches that need none. Default: check all here.
    The clock of `now_s` has run without a step since `clock_stepped_at_s`.
    """
    registry = partition.registry
    status = build_round_status(view, now_s)
    declarations = Declarations(
        registry,
        view.control.model,
        status,
        view.control.revoked_serials,
        restored_key_ids,
        view.control.unknown_key_farm_ids,
        now_s,
    )
    replies: dict[int, Reply] = {}
    batches: dict[int, tuple[Identity, Batch]] = {}
    check_ins: dict[int, ResolvedCheckIns] = {}
    for index, (sender, request) in enumerate(requests):
        if declarations.is_sender_outdated(sender, request):
            replies[index], partition.refused_at_s[sender] = OUTDATED_REJECTION, now_s
        elif isinstance(request, CheckIns):
            resolved = resolve_check_ins(registry, sender, request)
            if isinstance(resolved, Rejected):
                replies[index] = resolved
            else:
                check_ins[index] = resolved
        elif isinstance(request, Batch):
            batches[index] = (sender, request)
        elif isinstance(request, Connect):
            replies[index] = declarations.connect_gateway(sender, request)
        else:
            replies[index] = declarations.declare_gateway(sender, request)

    validator = BatchValidator(partition, view.round, now_s)
    if batches:
        if batch_checks is None:
            contents = [batch for _, batch in batches.values()]
            checks = check_batches(contents, [None] * len(contents), view)
        else:
            checks = [batch_checks.get(index, BatchCheck(False)) for index in batches]
        replies.update(zip(batches, validator.decide_batches(list(batches.values()), checks), strict=True))
    with ExitStack() as trial:
        trial.enter_context(partition.ledger.trial())
        record_updates(partition.ledger, validator.accepted, now_s)
        planned = plan_check_ins(partition, view, list(check_ins.values()), now_s, clock_stepped_at_s)
        counts = _count_totals(partition, view, planned) if planned.entry or validator.accepted else None
        decisions, indexes = iter(planned.replies), range(len(replies) + len(check_ins))
        segment = Segment(
            round_id=partition.position.round_id,
            previous=partition.position.newest,
            now_s=now_s,
            plan=planned.entry,
            counts=counts,
            added_counts=_count_added_models(partition, view, planned, validator.accepted)
            if counts
            else None,
            batches=tuple(validator.accepted),
            lost_sensors=planned.lost_sensors,
            gateways=tuple(declarations.gateways.values()),
            planner_error=planned.planner_error,
            revoked_gateways=planned.revoked_gateways,
        )
        if planned.arrays:
            partition.proposal = (segment, planned.arrays)
        else:
            trial.close()  # It may hold check-ins that the segment omits.
        try:
            yield segment, (replies.get(index) or next(decisions) for index in indexes)
        finally:
            partition.proposal = None


def _count_added_models(
    partition: Partition, view: View, planned: PlannedCheckIns, batches: Sequence[AcceptedBatch]
) -> dict[int, Counts] | None:
    """Return the part of `_count_totals` of each due model besides model 0. Their jobs are offloads."""
    model_ids = [model_id for model_id in view.round.due_models if model_id != DEFAULT_MODEL_ID]
    if not model_ids or view.round.phase is not RoundPhase.OPEN:
        return None
    job_counts = partition.ledger.count_model_jobs()
    if planned.arrays:
        job_counts += np.bincount(planned.arrays[1].assignments["model"], minlength=MAX_MODEL_COUNT)
    counts = {}
    for model_id in model_ids:
        job_count = job_counts.item(get_model_index(model_id))
        update_count = partition.position.get_counts(model_id).update_count
        update_count += sum(len(item.sensors) for item in batches if item.model_id == model_id)
        counts[model_id] = Counts(0, job_count, job_count, update_count)
    return counts


def _count_totals(partition: Partition, view: View, planned: PlannedCheckIns) -> Counts:
    """Return the round's totals, which its close freezes. The ledger has all of the segment but its plan."""
    counts = partition.position.counts
    if view.round.phase is not RoundPhase.OPEN:
        return counts
    modes = planned.arrays[1].assignments["mode"].tolist() if planned.arrays else []
    ledger = partition.ledger
    job_count, offload_count = ledger.count_started_jobs()
    # The update of an offer can arrive, and close the round, before the report with its sensor's check-in.
    has_checked_in = (ledger.reports.woke_at_s < math.inf) | (ledger.jobs.phase >= JobPhase.RUNNING.value)
    return Counts(
        int(np.count_nonzero(has_checked_in)),
        job_count + len(modes),
        offload_count + modes.count(Mode.OFFLOAD),
        ledger.accepted_count,
    )
