"""Step 1 of a group commit: decide on the waiting requests without changing the partition."""

from collections.abc import Sequence
from itertools import islice

import numpy as np

from joulefed.coordinator.log.formats import Segment
from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.batches import BatchValidator
from joulefed.coordinator.state.check_ins import plan_check_ins
from joulefed.coordinator.state.declarations import Declarations
from joulefed.coordinator.state.packing import PackedCheckIns, pack_check_ins
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.rounds import build_round_status
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Batch, CheckIns, Connect, Decisions, Declare, Rejected, Reply
from joulefed.protocol.outcomes import ErrorCode, RoundPhase

LoggedRequest = Connect | Declare | CheckIns | PackedCheckIns | Batch


def build_segment(
    partition: Partition, view: View, requests: Sequence[tuple[Identity, LoggedRequest]], now_s: float
) -> tuple[Segment, list[Reply | CheckIns]]:
    """Return the segment for `requests` and one outcome each, which holds only if the segment commits.

    The planner needs a sensor's profile before its report. So the outcome of check-ins with profiles is the
    same request without them, which goes into the next segment.
    """
    registry = partition.registry
    status = build_round_status(view, now_s)
    declarations = Declarations(registry, partition.layout, status)
    outcomes: dict[int, Reply | CheckIns] = {}
    batches: dict[int, tuple[Identity, Batch]] = {}
    check_ins: dict[int, PackedCheckIns] = {}
    for index, (sender, request) in enumerate(requests):
        if isinstance(request, PackedCheckIns):
            check_ins[index] = request
        elif isinstance(request, Batch):
            batches[index] = (sender, request)
        elif isinstance(request, Connect):
            outcomes[index] = declarations.connect_gateway(sender, request)
        elif isinstance(request, Declare):
            outcomes[index] = declarations.declare_gateway(sender, request)
        elif registry.find_gateway(sender.farm_id, sender.name) is None:
            outcomes[index] = Rejected(ErrorCode.STALE_CONNECTION, "send Connect before CheckIns")
        elif packed := pack_check_ins(registry, sender, request):
            check_ins[index] = packed
        else:
            outcomes[index] = declarations.declare_sensors(sender.farm_id, request)

    planned = plan_check_ins(partition, view, list(check_ins.values()), now_s)
    decisions = iter(planned.decisions)
    for index, packed in check_ins.items():
        outcomes[index] = Decisions(list(islice(decisions, packed.check_in_count)), status)
    validator = BatchValidator(partition, view.round, now_s)
    if batches:
        outcomes.update(zip(batches, validator.decide_batches(list(batches.values())), strict=True))
    is_open = view.round.phase is RoundPhase.OPEN
    segment = Segment(
        round_id=partition.position.round_id,
        previous=partition.position.newest,
        now_s=now_s,
        plan=planned.entry,
        first_check_in_count=planned.first_check_in_count if is_open else 0,
        batches=tuple(validator.accepted),
        lost_sensors=_find_lost_sensors(partition, list(check_ins.values())) if is_open else (),
        gateways=tuple(declarations.gateways.values()),
        sensors=tuple(declarations.sensors.values()),
    )
    return segment, [outcomes[index] for index in range(len(requests))]


def _find_lost_sensors(partition: Partition, requests: Sequence[PackedCheckIns]) -> tuple[int, ...]:
    """Return the sensors whose job of this round was reported lost by the job's own gateway."""
    claims = [
        (request.farm.sensors[job.sensor_id], request.gateway)
        for request in requests
        for job in request.lost_jobs
        if job.round_id == partition.position.round_id and job.sensor_id in request.farm.sensors
    ]
    if not claims:
        return ()
    sensors, gateways = np.array(claims, np.int64).T
    return tuple(np.unique(sensors[partition.planner.get_job_gateways(sensors) == gateways]).tolist())
