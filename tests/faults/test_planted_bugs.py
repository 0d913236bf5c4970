"""The checker reports bugs that are planted in real processes."""

import asyncio
import contextlib
import dataclasses
import multiprocessing
import random
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from joulefed.protocol.messages import Accepted, Batch
from joulefed.protocol.outcomes import RoundPhase
from joulefed.storage.repair import LIVE_ROUND_COUNT
from tests.faults.checker import find_violated_rules
from tests.faults.harness import open_harness, record_outcomes, retry_until_available
from tests.faults.injection import planted_bugs
from tests.faults.injection.control import SEVERAL_BATCHES
from tests.faults.injection.etcd import wait_until_current
from tests.faults.injection.network import Service
from tests.faults.kinds import members
from tests.faults.kinds.disks import erase_disk, leave_majority_with_old_disk
from tests.faults.kinds.fault import Fault
from tests.faults.runner import STAGE_TIMEOUT_S, publish_first_round
from tests.faults.schedules import QUICK_SETUP, add_dense_batches
from tests.faults.triggers import wait_for_breakpoint
from tests.faults.workload import sensor
from tests.faults.workload.client import ProbingClient
from tests.faults.workload.fleet import FleetShape
from tests.faults.workload.model_changes import ModelOperator


@contextlib.asynccontextmanager
async def start_with_bug(directory, planted_bug, uses_proxies=False, **setup_fields):
    """Yield a fault that targets the leader, and lasts until the test ends. Network faults need proxies."""
    setup = replace(
        QUICK_SETUP, partition_count=1, planted_bug=planted_bug, uses_proxies=uses_proxies, **setup_fields
    )
    async with open_harness(directory, setup) as harness, asyncio.timeout(2 * STAGE_TIMEOUT_S):
        await publish_first_round(harness)
        yield Fault(harness, harness.find_leader(), 2 * STAGE_TIMEOUT_S, random.Random(0))


@pytest.fixture(scope="module")
def wait_for_violation():
    """Check in another process: this one's event loop relays etcd's heartbeats, so it must not block."""

    async def wait_for_rule(harness, rule):
        loop = asyncio.get_running_loop()
        while True:
            started_at_s = loop.time()
            await asyncio.to_thread(harness.record_sync_times)
            data = msgspec.msgpack.encode(harness.history)
            if rule in await loop.run_in_executor(executor, find_violated_rules, data):
                return
            await asyncio.sleep(max(0.5, loop.time() - started_at_s))

    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        yield wait_for_rule


async def test_acknowledgement_before_replication_is_reported(tmp_path, wait_for_violation):
    async with start_with_bug(tmp_path, "acknowledge_before_replication") as fault:
        for peer in fault.shuffle_peers():
            peer.control.fsync_delay_s = 0.3
        await wait_for_violation(fault.harness, "saved.no_majority")


async def test_staged_batch_without_replication_is_reported(tmp_path, wait_for_violation):
    async with start_with_bug(tmp_path, "stage_batches_locally", max_inline_sums_bytes=1) as fault:
        await wait_for_violation(fault.harness, "saved.no_majority")


async def test_missing_duplicate_check_is_reported(tmp_path, wait_for_violation):
    async with start_with_bug(tmp_path, "remove_duplicate_check") as fault:
        await wait_for_violation(fault.harness, "saved.stored_twice")


async def test_omitted_content_of_an_unsaved_batch_is_reported(tmp_path, wait_for_violation):
    dense = add_dense_batches(QUICK_SETUP)
    fields = {"replica_count": 1, "parameter_count": dense.parameter_count, "fleet": dense.fleet}
    async with start_with_bug(tmp_path, "omit_content_in_open_round", **fields) as fault:
        await wait_for_violation(fault.harness, "whole.false_refusal")


async def resend_batches_to_target(fault):
    gateways = fault.harness.fleet.context.gateways
    await asyncio.gather(
        *(
            client.send_attempt(fault.target.name, exchange.request)
            for exchange in fault.harness.history.select_exchanges(Batch, Accepted)
            if isinstance(client := gateways[exchange.gateway_id].client.inner, ProbingClient)
        )
    )


async def test_missing_fence_is_reported(tmp_path, wait_for_violation):
    async def depose_owners(fault):
        while True:
            fault.target = await wait_for_breakpoint(fault.harness, SEVERAL_BATCHES, fault.generator)
            with fault.target.keep_paused():
                await fault.require_progress()
                # The owner would give up its swap if its etcd member were still catching up.
                next(item for item in fault.target.list_processes() if item.name() == "etcd").resume()
                await retry_until_available(
                    lambda: wait_until_current(fault.harness.cluster, fault.target.name)
                )
            await asyncio.sleep(0.5)  # The deposed owner acknowledges the batches of its segment.
            await resend_batches_to_target(fault)  # Its log lacks those that its successor has acknowledged.
            await fault.harness.fleet.resend_batches()

    async with start_with_bug(tmp_path, "remove_fence") as fault:
        fault.harness.fleet.context.start_task(depose_owners(fault))
        await wait_for_violation(fault.harness, "saved.lost_update")


async def test_missing_start_gate_is_reported(tmp_path, wait_for_violation):
    async with start_with_bug(tmp_path, "remove_start_gate", uses_proxies=True) as fault:
        # The lagging replica keeps receiving blobs. Without the segment of its last known head, no worker of
        # the stale majority could replay the log, take over and serve the stale version.
        fault.harness.fleet.context.start_task(
            leave_majority_with_old_disk(fault, unblocked_services={Service.WORKER})
        )
        await wait_for_violation(fault.harness, "forward.stale_read")


async def test_change_of_members_without_copying_is_reported(tmp_path, wait_for_violation, monkeypatch):
    monkeypatch.setattr(members, "UNINTERRUPTED_PROBABILITY", 1.0)
    async with start_with_bug(tmp_path, "skip_copying_for_new_members", max_inline_sums_bytes=1) as fault:
        # A new replica's catch-up copies the newest rounds, so only an older batch shows the bug.
        await fault.harness.wait_for_new_versions(LIVE_ROUND_COUNT)
        await members.add_replica(fault)
        await wait_for_violation(fault.harness, "saved.no_majority_after_change")


async def test_empty_disk_without_catch_up_is_reported(tmp_path, wait_for_violation):
    """Each staged batch is on two disks. Every fsync has returned, so only a scan shows the loss."""
    async with start_with_bug(tmp_path, "skip_catch_up", max_inline_sums_bytes=1) as fault:
        await erase_disk(dataclasses.replace(fault, duration_s=0.0))
        await fault.harness.scan_disks()
        await wait_for_violation(fault.harness, "saved.no_majority_on_disks")


def test_every_bug_wraps_a_method_that_exists():
    code = f"from {planted_bugs.__name__} import PLANTED_BUGS\n"
    code += "for plant_bug in PLANTED_BUGS.values(): plant_bug()"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2], check=True)


async def test_share_of_an_added_model_is_checked(tmp_path, wait_for_violation):
    async def list_outcomes(harness):
        await ModelOperator(harness, seed=0).start(changes_models=False)
        while await harness.wait_for_status(RoundPhase.PUBLISHED):
            await record_outcomes(harness.operator, harness.history)

    fields = {"replica_count": 1, "fleet": FleetShape(is_erratic=False)}
    async with start_with_bug(tmp_path, "ignore_shares_of_added_models", **fields) as fault:
        fault.harness.fleet.context.start_task(list_outcomes(fault.harness))
        await wait_for_violation(fault.harness, "share.jobs_exceeded")


async def test_unreplaced_lost_jobs_are_reported(tmp_path, wait_for_violation):
    async def list_outcomes(harness):
        while await harness.wait_for_status(RoundPhase.ABANDONED):
            await record_outcomes(harness.operator, harness.history)

    setup = replace(
        QUICK_SETUP,
        replica_count=1,
        partition_count=1,
        deadline_s=250.0,
        fleet=replace(QUICK_SETUP.fleet, old_gateway_interval=1),  # Spare offers would replace the jobs.
        planted_bug="leave_lost_jobs_unreplaced",
    )
    async with open_harness(tmp_path, setup) as harness, asyncio.timeout(2 * STAGE_TIMEOUT_S):
        await harness.start_rounds()
        harness.fleet.context.start_task(list_outcomes(harness))
        await wait_for_violation(harness, "liveness.abandoned")


@pytest.mark.parametrize(
    ("planted_bug", "rule"),
    [
        ("ignore_pending_charges", "budget.unaffordable_job"),
        ("ignore_fresh_energy", "budget.unaffordable_job"),
        ("ignore_offer_limit", "budget.unoffered_job"),
        ("release_handed_over_offers", "budget.released_job"),
        ("keep_released_offers", "budget.released_job"),
        ("forget_jobs_of_cells", "budget.cell_overspent"),
    ],
)
async def test_bug_in_hand_over_or_release_is_reported(tmp_path, wait_for_violation, planted_bug, rule):
    async with start_with_bug(tmp_path, planted_bug, replica_count=1) as fault:
        await wait_for_violation(fault.harness, rule)


async def test_released_charge_of_a_hand_over_is_reported(tmp_path, wait_for_violation, monkeypatch):
    """Only a sensor that can afford one job, and then repeats its measurement, gets a job too many."""
    # These are multiples, so that the test fails if the schedules' workload loses either behavior.
    monkeypatch.setattr(sensor, "_DRAIN_BEFORE_JOB_FACTOR", 5 * sensor._DRAIN_BEFORE_JOB_FACTOR)
    monkeypatch.setattr(sensor, "_OLD_MEASUREMENT_PROBABILITY", 7 / 3 * sensor._OLD_MEASUREMENT_PROBABILITY)
    async with start_with_bug(tmp_path, "release_handed_over_charges", replica_count=1) as fault:
        await wait_for_violation(fault.harness, "budget.exceeded")
