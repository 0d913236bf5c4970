"""The quick subset of the fault schedules. benchmarks/fault_schedules.py runs the seeded ones."""

import pytest
import uvloop
from msgspec.structs import replace

from tests.faults.kinds import FAULT_KINDS
from tests.faults.runner import run_schedule
from tests.faults.schedules import (
    GROUP_KINDS,
    QUICK_SETUP,
    SINGLE_UPDATE_SUMS_BYTES,
    Schedule,
    Step,
    add_cohorts,
    add_dense_batches,
    add_dithering,
    create_group_schedule,
    create_schedule,
)
from tests.faults.triggers import Trigger

SCHEDULES = {
    "processes_and_network": (
        QUICK_SETUP,
        [
            Step("pause_replica_for_a_round", Trigger.SEGMENT_WRITTEN),
            Step("lose_client_replies", Trigger.UPLOAD_PEAK, 1.0, next_after_s=0.5),
            Step("delay_swaps", Trigger.UPLOAD_PEAK, 1.5, next_after_s=2.0),
            Step("block_inbound", Trigger.WAKE_STORM, next_after_s=3.5),
            Step("kill_replica", Trigger.RECORD_WRITTEN, 0.5),
        ],
    ),
    "slow_replicas": (
        QUICK_SETUP,
        [Step("slow_down_link", Trigger.UPLOAD_PEAK), Step("throttle_replica", Trigger.WAKE_STORM)],
    ),
    "power_loss_and_old_disk": (
        replace(QUICK_SETUP, partition_count=1, max_inline_sums_bytes=SINGLE_UPDATE_SUMS_BYTES),
        [
            Step("pause_replica_for_a_round", Trigger.BATCH_WRITTEN),
            Step("cut_all_power", Trigger.UPLOAD_PEAK, 0.5),
            Step("leave_majority_with_old_disk", Trigger.UPLOAD_PEAK, 0.0),
        ],
    ),
    "dense_batches": (
        add_dense_batches(QUICK_SETUP),
        [
            Step("kill_replica", Trigger.UPLOAD_PEAK, 0.5),
            Step("cut_all_power", Trigger.SEGMENT_WRITTEN, 0.5),
        ],
    ),
    "cohorts_with_dithered_batches": (
        add_cohorts(add_dithering(QUICK_SETUP)),
        [Step("kill_replica", Trigger.WAKE_STORM, 0.5), Step("cut_power", Trigger.SEGMENT_WRITTEN, 0.5)],
    ),
    "several_models": (
        replace(QUICK_SETUP, adds_models=True, changes_models=True),
        [
            Step("kill_replica", Trigger.UPLOAD_PEAK, 0.5),
            Step("pause_replica_for_a_round", Trigger.RECORD_WRITTEN),
            Step("cut_all_power", Trigger.UPLOAD_PEAK, 0.5),
        ],
    ),
    "deferred_checkpoints": (
        replace(QUICK_SETUP, defers_checkpoints=True),
        [Step("kill_replica", Trigger.PUBLISHED, 0.5), Step("cut_all_power", Trigger.UPLOAD_PEAK, 0.5)],
    ),
    "groups": (
        replace(
            QUICK_SETUP, replica_count=6, partition_count=3, replica_overrides={"worker_process_count": 1}
        ),
        [Step("lose_zone_during_move", Trigger.PUBLISHED, 0.5)],
    ),
    "empty_disk": (
        replace(QUICK_SETUP, partition_count=1),
        [Step("leave_majority_with_empty_disk", Trigger.UPLOAD_PEAK, 0.0)],
    ),
    "forwarding_and_revocation": (
        replace(QUICK_SETUP, partition_count=4, replica_overrides={"worker_process_count": 1}),
        [
            Step("hide_replica_from_all_gateways", Trigger.UPLOAD_PEAK),
            Step("revoke_behind_stale_replica", Trigger.UPLOAD_PEAK, 2.0),
        ],
    ),
    "erased_sensors_and_commands_during_stalls": (
        replace(QUICK_SETUP, partition_count=1),
        [
            Step("erase_sensors", Trigger.PUBLISHED, next_after_s=0.0),
            Step("revoke_during_stall", Trigger.PUBLISHED),
            Step("quarantine_during_stall", Trigger.UPLOAD_PEAK),
        ],
    ),
    "held_offers": (
        replace(QUICK_SETUP, partition_count=1),
        [
            Step("lower_capacity_of_offer_holders", Trigger.ANNOUNCED, next_after_s=0.0),
            Step("restart_offer_holders", Trigger.WAKE_STORM, next_after_s=0.0),
            Step("crash_offer_holder_with_sibling", Trigger.WAKE_STORM, next_after_s=0.0),
            Step("pause_replica_for_a_round", Trigger.ANNOUNCED),
        ],
    ),
    "one_replica_and_real_devices": (
        replace(QUICK_SETUP, replica_count=1, partition_count=1, device_transports=("tcp",)),
        [
            Step("kill_gateway", Trigger.UPLOAD_PEAK, next_after_s=0.0),
            Step("fail_fsync", Trigger.UPLOAD_PEAK, 0.5, next_after_s=0.0),
            Step("restore_old_gateway_disk", Trigger.UPLOAD_PEAK, 1.0, next_after_s=0.0),
            Step("fill_disk", Trigger.WAKE_STORM, 1.0),
            Step("replace_gateway_disk", Trigger.WAKE_STORM, next_after_s=0.0),
            Step("change_label_epsilon", Trigger.UPLOAD_PEAK),
        ],
    ),
}


@pytest.mark.parametrize("name", SCHEDULES)
@pytest.mark.timeout(600)  # `groups` takes up to 275 s on two busy cores. Each stage has its own limit.
def test_promises_hold_and_rounds_resume(name, tmp_path):
    schedule = Schedule(*SCHEDULES[name], recovers_without_operator=False)
    result = uvloop.run(run_schedule(schedule, tmp_path))
    assert result.has_passed, f"{result.format_report()}\nThe logs are in {tmp_path}"
    assert result.counts["rounds.published"] >= 2
    assert result.counts["updates.duplicate"] > 0
    assert result.counts["offers.handed_over"] > 0 and result.counts["offers.released"] > 0
    if schedule.setup.fleet.dense_fraction:
        assert result.counts["payloads.written"] > 0
    if name == "dense_batches":
        assert result.counts["admissions.send"] > 0 and result.counts["admissions.omit_content"] > 0
    if schedule.setup.device_transports or schedule.setup.fleet.dense_fraction == 1:
        assert result.counts["uploads.admitted_before_sealing"] > 0
    if name == "groups":
        assert result.counts["changes.copying.overlapped"] == 1
    if schedule.setup.defers_checkpoints:
        assert result.counts["rounds.archived_without_checkpoint"] > 0
    if schedule.setup.fleet.declares_sensors:
        assert result.counts["rounds.with_cohort"] > 0 and result.counts["replies.with_batch_gap"] > 0
        assert result.counts["batches.script_1_bits"] > 0 and result.counts["fetches.dithered"] > 0
    if schedule.setup.changes_models:
        assert result.counts["added_models.published"] >= 2 and result.counts["model_commands.retire"] > 0
    if schedule.setup.max_inline_sums_bytes:
        assert result.counts["batches.committed_staged"] > 0
        assert result.counts["plans.compressed"] > 0


def test_200_seeds_cover_every_kind_of_fault_and_every_trigger():
    schedules = map(create_schedule, range(200))
    steps = [step for schedule in schedules for step in (*schedule.staging_steps, *schedule.steps)]
    group_steps = [
        step for seed in range(len(GROUP_KINDS)) for step in create_group_schedule(seed, None, 6).steps
    ]
    assert {step.kind for step in steps} == FAULT_KINDS.keys() - GROUP_KINDS
    assert {step.kind for step in group_steps}.issuperset(GROUP_KINDS)
    assert {step.trigger for step in steps} == set(Trigger)
