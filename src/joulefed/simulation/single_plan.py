"""One round's plan for an imported fleet, whose sensors all report at the opening."""

import msgspec
import numpy as np

from joulefed.planner.types import Records, Reports, RoundSpec
from joulefed.protocol.outcomes import DecisionReason, Mode, PolicyName
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.world.imported_fleet import ImportedFleet


class Assignment(msgspec.Struct, frozen=True, gc=False):
    sensor_id: str
    farm_id: str
    mode: str
    gateway_id: str | None
    estimated_j: float
    budget_j: float
    reason: str


class SinglePlan(msgspec.Struct, frozen=True):
    quorum: int
    is_quorum_reachable: bool
    local_count: int
    offload_count: int
    sit_out_counts: dict[str, int]  # By reason.
    assignments: list[Assignment]  # In the order of the file's rows.


def plan_round(fleet: ImportedFleet) -> SinglePlan:
    world = fleet.world
    decisions = _decide_jobs(fleet)
    mode_names = [mode.name.lower() for mode in Mode]
    reason_names = {reason.value: reason.name.lower() for reason in DecisionReason}
    gateway_ids = [*world.gateways.ids, None]  # A sit-out has the gateway -1.
    assignments = map(
        Assignment,
        world.sensors.ids,
        [world.farms.ids[farm] for farm in world.sensors.farm.tolist()],
        [mode_names[mode] for mode in decisions["mode"].tolist()],
        [gateway_ids[gateway] for gateway in decisions["gateway"].tolist()],
        decisions["estimated_j"].tolist(),
        decisions["budget_j"].tolist(),
        [reason_names[reason] for reason in decisions["reason"].tolist()],
    )
    reasons, counts = np.unique(decisions["reason"][decisions["mode"] == Mode.SIT_OUT], return_counts=True)
    quorum = world.scenario.build_round_settings().quorum
    return SinglePlan(
        quorum=quorum,
        is_quorum_reachable=len(decisions) - int(counts.sum()) >= quorum,
        local_count=int(np.sum(decisions["mode"] == Mode.LOCAL)),
        offload_count=int(np.sum(decisions["mode"] == Mode.OFFLOAD)),
        sit_out_counts={
            reason_names[reason]: int(count) for reason, count in zip(reasons, counts, strict=True)
        },
        assignments=list(assignments),
    )


def _decide_jobs(fleet: ImportedFleet) -> Records:
    """Return the decisions under `batch`: with all reports at hand, nothing is left to forecast."""
    world = fleet.world
    settings = world.scenario.build_round_settings(PolicyName.BATCH)
    planner = VirtualPartition(seed=world.scenario.seed)
    planner.declare_gateways(world.build_gateway_profiles(0.0))
    planner.declare_sensors(world.build_sensor_profiles())
    planner.ledger.energy.cost_scale[:] = world.sensors.cost_scale  # As a running cluster has learned it.
    planner.open_round(RoundSpec(1, 0.0, settings.quorum, settings))
    rows = world.build_reports(world.all_sensors, 0.0)
    rows["gateway"] = world.nearest_gateways
    rows["energy_j"] = fleet.energy_j
    rows["age_s"] = fleet.report_age_s
    # As in a running fleet, the gateway holds all but one round's readings. 0 would stand for `raw_bytes`.
    rows["missing_bytes"] = np.minimum(world.sensors.reading_bytes, world.sensors.raw_bytes).clip(1)
    decisions = planner.commit_reports(Reports(rows, world.sensors.goodput_bps), 0.0).decisions
    would_poll = np.isin(decisions["reason"], (DecisionReason.STANDBY, DecisionReason.AWAITING_PLAN))
    decisions["reason"][would_poll] = DecisionReason.NOT_NEEDED.value
    return decisions
