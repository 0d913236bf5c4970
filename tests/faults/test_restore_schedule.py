"""The fault schedule with two restores of one backup, and a disk from between them."""

import pytest
import uvloop
from msgspec.structs import replace

from tests.faults.runner import run_schedule
from tests.faults.schedules import QUICK_SETUP, Schedule, Step
from tests.faults.triggers import Trigger


@pytest.mark.timeout(600)
def test_promises_hold_and_no_round_is_abandoned_with_a_disk_from_before_restore(tmp_path):
    schedule = Schedule(
        replace(QUICK_SETUP, partition_count=1),
        [Step("return_disk_from_before_restore", Trigger.PUBLISHED, 0.0)],
        recovers_without_operator=False,
    )
    result = uvloop.run(run_schedule(schedule, tmp_path))
    assert result.has_passed, f"{result.format_report()}\nThe logs are in {tmp_path}"
    assert "etcd.leader_transfers" in result.counts
    assert "rounds.abandoned" not in result.counts
    assert result.counts["rounds.published"] >= 2 and result.counts["updates.duplicate"] > 0
    assert result.counts["offers.handed_over"] > 0 and result.counts["offers.released"] > 0
