"""Fault schedules, and their derivation from a seed.

A seed fixes the setup and the steps. It does not fix the interleaving of the processes.
"""

import random

import msgspec
from msgspec.structs import replace

from joulefed.protocol.outcomes import PolicyName
from tests.faults.harness import Setup
from tests.faults.kinds import (
    CLUSTER_KINDS,
    ETCD_KINDS,
    GATEWAY_KINDS,
    GROUP_KINDS,
    MEMBER_KINDS,
    REPLICATED_KINDS,
)
from tests.faults.kinds.restores import FAULT_KINDS as RESTORES
from tests.faults.triggers import Trigger
from tests.faults.workload.fleet import FleetShape


class Step(msgspec.Struct, frozen=True):
    kind: str  # A key of FAULT_KINDS.
    trigger: Trigger
    duration_s: float = 3.5
    targets_peer: bool = False  # Otherwise the target is the leader, or the replica at the breakpoint.
    # When the next step starts to wait for its trigger. None: after this fault and a new version.
    next_after_s: float | None = None


class Schedule(msgspec.Struct, frozen=True):
    setup: Setup
    steps: list[Step]
    # After the faults, wait a period for each round instead of opening it with an operator's call.
    recovers_without_operator: bool = True
    staging_steps: list[Step] = []  # These run before `steps`.


# For a machine of any speed: no fault or overload makes a round miss a deadline of a real minute.
QUICK_SETUP = Setup(deadline_s=3000.0, fleet=FleetShape(sensor_count=160, farm_count=5))
SINGLE_UPDATE_SUMS_BYTES = 4096  # As `max_inline_sums_bytes`, it mixes staged and inline batches.

RESTORE_KINDS = {function.__name__ for function in RESTORES} | {
    kind for kind in GROUP_KINDS if kind.startswith("restore_")
}
_GROWTH_KIND = "grow_and_resume_first_voters"  # It must be the first step, in a cluster with one group less.
_COMMON_TRIGGERS = [trigger for trigger in Trigger if trigger is not Trigger.BATCH_WRITTEN]
_ROUND_TRIGGERS = (Trigger.ANNOUNCED, Trigger.WAKE_STORM, Trigger.UPLOAD_PEAK)
_STAGING_KINDS = (
    "kill_replica",
    "pause_replica_for_a_round",
    "cut_power",
    "cut_all_power",
    "fail_fsync",
    "fill_disk",
    "erase_disk",
    "restore_old_disk",
)
# Those of `CLUSTER_KINDS` that assume neither an etcd member nor every partition on their target.
_GROUP_NEUTRAL_KINDS = (
    *_STAGING_KINDS,
    "kill_replica_repeatedly",
    "kill_two_replicas",
    "kill_all_replicas",
    "kill_process",
    "pause_process",
    "erase_disk_and_kill_repeatedly",
    "isolate_replica",
    "cut_one_link",
    "block_inbound",
    "block_outbound",
    "block_blob_traffic",
    "delay_swaps",
    "lose_peer_replies",
    "cut_one_link_for_a_round",
    "restart_replicas_in_turn",
    "throttle_replica",
    "slow_down_link",
    "slow_down_disk_of_owner",
    "revoke_certificate",
    "quarantine_farm",
)


def add_dense_batches(setup: Setup) -> Setup:
    """Batches have 36 or 262 kB, so threads sum them, and some payloads go to a majority only.

    The quota holds the payloads of a few rounds, and all decisions and receipts.
    """
    return replace(
        setup,
        parameter_count=2**16,
        precision_bits=4,
        fleet=replace(setup.fleet, dense_fraction=0.8),
        replica_overrides=setup.replica_overrides | {"segment_quota_bytes": 24 * 2**20},
    )


def add_dithering(setup: Setup) -> Setup:
    """Every update has the whole model, so batches and steps have one bit, and the plan holds the batches."""
    setup = add_dense_batches(setup)
    return replace(
        setup,
        precision_bits=1,
        fleet=replace(setup.fleet, dense_fraction=1.0, declares_sensors=True),
        replica_overrides=setup.replica_overrides | {"segment_quota_bytes": 8 * 2**20},
    )


def add_cohorts(setup: Setup) -> Setup:
    """So many farms share so small a quorum that over half of them start each round on standby."""
    fleet = replace(
        setup.fleet,
        sensor_count=480,
        farm_count=24,
        old_gateway_interval=4 * setup.fleet.old_gateway_interval,
        declares_sensors=True,
    )
    return replace(setup, policy=PolicyName.INCREMENTAL, quorum=12, min_cohort_size=4, fleet=fleet)


def add_model_changes(schedule: Schedule) -> Schedule:
    """Up to three models share the fleet, and change throughout the faults.

    The history cannot express a model that a restore loses, so a schedule with one keeps two fixed models.
    """
    has_restore = any(step.kind in RESTORE_KINDS for step in schedule.steps)
    return replace(schedule, setup=replace(schedule.setup, adds_models=True, changes_models=not has_restore))


def add_deliveries(schedule: Schedule) -> Schedule:
    """Real gateways fetch and run signed trainers throughout the faults, unless a restore would lose one."""
    setup = schedule.setup
    if any(step.kind in RESTORE_KINDS for step in schedule.steps):
        return schedule
    transports = setup.device_transports or ("tcp",)
    setup = replace(setup, adds_models=True, delivers_trainers=True, device_transports=transports)
    return replace(schedule, setup=setup)


def create_schedule(seed: int, chosen_kinds: list[str] | None = None, replica_count: int = 3) -> Schedule:
    """Every third seed repeats one kind of fault alone, taking the kinds in turn. The others mix kinds.

    Every fourth seed adds real gateway daemons and sensors, and their faults.
    Half of the seeds stage batches, and start with a fault between a staged write and its commit.
    Every eighth seed changes the members and the partitions instead. Another eighth end with a fault of etcd.
    With `chosen_kinds`, every seed repeats one of those alone.
    """
    generator = random.Random(seed)
    is_mix = seed % 3 != 0 and not chosen_kinds
    setup = Setup(
        seed=seed,
        replica_count=1 if is_mix and generator.random() < 0.08 else replica_count,
        partition_count=generator.choice((1, 2, 2, 3, 5)),
        policy=generator.choice((PolicyName.INCREMENTAL, PolicyName.INCREMENTAL, PolicyName.BATCH)),
        precision_bits=random.Random(f"{seed}/precision").choice((32, 8, 4, 4)),
        deadline_s=generator.choice((250.0, 450.0, 450.0)),
        replica_overrides={
            "commit_interval_s": generator.choice((0.15, 1.5)),
            "worker_process_count": generator.choice((1, 1, 2, 3)),
        },
        fleet=FleetShape(old_gateway_interval=4 if generator.random() < 0.7 else 1000),
        retention_s=600.0 if generator.random() < 0.2 else None,
        device_transports=("tcp", "udp") if seed % 4 == 1 else (),
        pages_revocations=random.Random(f"{seed}/pages").random() < 0.5,
    )
    kinds = [kind for kind in CLUSTER_KINDS if setup.replica_count > 1 or kind not in REPLICATED_KINDS]
    single_kind = chosen_kinds[seed % len(chosen_kinds)] if chosen_kinds else kinds[seed // 3 % len(kinds)]
    step_kinds = generator.sample(kinds, 5) if is_mix else [single_kind] * 3
    if (seed % 8 == 2 and not chosen_kinds) or set(step_kinds) <= set(MEMBER_KINDS):
        setup, step_kinds = _choose_member_changes(replace(setup, replica_count=replica_count), generator)
        is_mix, kinds = (
            False,
            [kind for kind in kinds if setup.replica_count > 1 or kind not in REPLICATED_KINDS],
        )
    steps = [
        Step(
            kind=kind,
            trigger=generator.choice(
                (*_COMMON_TRIGGERS, *_ROUND_TRIGGERS, Trigger.ANNOUNCED, Trigger.UPLOAD_PEAK)
            ),
            duration_s=generator.uniform(0.1, 5.0),
            targets_peer=generator.random() < 0.3,
            next_after_s=generator.uniform(0.4, 3.0) if is_mix else None,
        )
        for kind in step_kinds
    ]
    for kind in generator.sample(GATEWAY_KINDS, 5) if setup.device_transports else ():
        trigger = generator.choice(_ROUND_TRIGGERS)
        step = Step(kind, trigger, generator.uniform(0.1, 5.0), next_after_s=generator.uniform(0.0, 2.0))
        steps.insert(generator.randrange(len(steps)), step)
    if seed % 8 == 7 and setup.replica_count > 1 and not chosen_kinds:
        steps.append(Step(ETCD_KINDS[seed // 8 % len(ETCD_KINDS)], Trigger.UPLOAD_PEAK))
    schedule = Schedule(setup, steps)
    if set(step_kinds) == {"slow_down_cpu_for_a_round"}:
        # A slow owner keeps its partitions, and `time_scale` shortens the deadline but not its replies.
        schedule = Schedule(
            replace(setup, deadline_s=QUICK_SETUP.deadline_s), steps, recovers_without_operator=False
        )
    return _add_staging(schedule, kinds) if seed // 3 % 2 else schedule


def create_group_schedule(seed: int, chosen_kinds: list[str] | None, replica_count: int) -> Schedule:
    """Two kinds of `GROUP_KINDS`, which the seeds take in turn, precede three other faults.

    In every seventh, the last group is added first. With `chosen_kinds`, it has only those, in their order.
    """
    generator = random.Random(f"{seed}/groups")
    setup = Setup(
        seed=seed,
        replica_count=replica_count,
        partition_count=replica_count // 3 + generator.randint(3, 4),
        deadline_s=1500.0,  # Twice as many processes share the cores.
        replica_overrides={"worker_process_count": 1},
        fleet=FleetShape(sensor_count=240, farm_count=10),
        max_inline_sums_bytes=generator.choice((0, SINGLE_UPDATE_SUMS_BYTES)),
        retention_s=1500.0 if seed % 5 == 3 else None,
        device_transports=("tcp",) if seed % 4 == 1 else (),
        pages_revocations=True,
    )
    triggers = (Trigger.SEGMENT_WRITTEN, Trigger.MODEL_WRITTEN, *_ROUND_TRIGGERS, Trigger.UPLOAD_PEAK)

    def create_step(kind: str, next_after_s: float | None = None) -> Step:
        return Step(
            kind,
            generator.choice(triggers),
            generator.uniform(0.1, 5.0),
            generator.random() < 0.7,
            next_after_s,
        )

    grown_setup = replace(setup, replica_count=replica_count - 3)
    if chosen_kinds:
        setup = grown_setup if chosen_kinds[0] == _GROWTH_KIND else setup
        return Schedule(setup, list(map(create_step, chosen_kinds)), recovers_without_operator=False)
    are_overlapping = generator.random() < 0.5
    steps = [
        create_step(kind, generator.uniform(0.4, 3.0) if are_overlapping else None)
        for kind in generator.sample(_GROUP_NEUTRAL_KINDS, 3)
    ]
    kinds = [GROUP_KINDS[seed % len(GROUP_KINDS)], generator.choice(GROUP_KINDS[:3])]
    # The changes come last, because the other kinds choose among the first groups.
    kinds.sort(key=GROUP_KINDS.index)
    if kinds[-1] == _GROWTH_KIND or seed % 7 == 6:
        setup = grown_setup
        kinds.insert(0, kinds.pop() if kinds[-1] == _GROWTH_KIND else "add_group")
    return Schedule(setup, [*map(create_step, kinds), *steps], recovers_without_operator=False)


def _choose_member_changes(setup: Setup, generator: random.Random) -> tuple[Setup, list[str]]:
    """A pilot grows, a cluster grows and shrinks, or it moves to new machines. Old disks then return."""
    replica_count, kinds = generator.choice(
        (
            (1, ["add_replica", "add_replica", "replace_replica"]),
            (setup.replica_count, ["add_replica", "add_replica", "remove_replica", "remove_replica"]),
            (setup.replica_count, ["replace_replica", "replace_replica"]),
        )
    )
    kinds.insert(generator.randint(0, len(kinds)), "grow_partitions")
    kinds += ["return_former_members", *["return_to_pilot"] * (replica_count == 1)]
    return replace(setup, replica_count=replica_count), kinds


def _add_staging(schedule: Schedule, allowed_kinds: list[str]) -> Schedule:
    generator = random.Random(f"{schedule.setup.seed}/staging")
    setup = replace(schedule.setup, max_inline_sums_bytes=generator.choice((1, SINGLE_UPDATE_SUMS_BYTES)))
    step = Step(
        kind=generator.choice([kind for kind in _STAGING_KINDS if kind in allowed_kinds]),
        trigger=Trigger.BATCH_WRITTEN,
        duration_s=generator.uniform(0.1, 5.0),
        targets_peer=generator.random() < 0.3,
    )
    return replace(schedule, setup=setup, staging_steps=[step])
