"""The small version of benchmarks/c_sensors.py."""

import pytest

from joulefed.protocol.outcomes import Mode
from joulefed.protocol.settings import RoundSettings
from tests.support.c_fleet import CFleet, SensorSpecification, list_saved_jobs
from tests.support.c_sensors import COMMANDS, is_target_skipped, measure_footprint

pytestmark = pytest.mark.skipif(
    is_target_skipped("cortex-m4"), reason="the Arm toolchain or QEMU is not installed"
)

SPECIFICATIONS = [
    SensorSpecification(f"{target}-{mode.name.lower()}", "farm", target, mode)
    for target in COMMANDS
    for mode in (Mode.LOCAL, Mode.OFFLOAD)
]


async def test_examples_train_and_offload_despite_loss_and_a_restart_within_their_footprint(tmp_path):
    settings = RoundSettings(quorum=4, period_s=150, deadline_s=140)
    options = {"replica_count": 1, "gateway_count": 1, "raw_bytes": 12000, "time_scale": 20}
    async with CFleet(tmp_path, SPECIFICATIONS, settings, **options) as fleet:

        def has_saved_job(item, after_round_id):
            jobs = list_saved_jobs(fleet.sensors[item.sensor_id])
            return any(round_id > after_round_id and mode is item.mode for round_id, mode in jobs.items())

        await fleet.wait_until(lambda: fleet.count_running_jobs("farm", "g1"))
        fleet.gateways["farm", "g1"].restart()
        restart_round_id = (await fleet.operator.get_status(include_replicas=False)).round_id
        await fleet.wait_until(lambda: all(has_saved_job(item, restart_round_id) for item in SPECIFICATIONS))
        report = await fleet.run_audit()

    assert report.violations == [] and report.update_count >= len(SPECIFICATIONS)
    assert fleet.links["farm", "g1"].counts["dropped"] > 0
    events = [event for sensor in fleet.sensors.values() for event in sensor.read_events()]
    flash, ram = measure_footprint(max(fields.get("stack_bytes", 0) for _, fields in events))
    assert flash.total() - flash["cryptography"] <= 32_000
    assert ram["stack"] > 0 and ram.total() - ram["cryptography"] - ram["slice"] <= 8_000
