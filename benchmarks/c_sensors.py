"""Run the C library's examples in real rounds, with 10% loss each way and killed gateways, and audit them.

Two farms with two gateways each share the Linux instances and two emulated Cortex-M4s. It also prints the
Cortex-M4's footprint and instruction counts.
"""

import argparse
import asyncio
import statistics
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from joulefed.cli.output import print_table
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.settings import RoundSettings
from tests.support.c_fleet import CFleet, SensorSpecification, list_saved_jobs
from tests.support.c_sensors import measure_footprint

FARM_IDS = ("north", "south")
MODES = (Mode.LOCAL, Mode.OFFLOAD)
RESTART_ROUND_IDS = (1, 3)
RESTART_AFTER_S = 20.0  # From the round's opening, within the sensors' wake window.


def list_specifications(linux_count):
    linux = [
        SensorSpecification(f"linux-{number}", FARM_IDS[number % 2], "linux", MODES[number // 2 % 2])
        for number in range(linux_count)
    ]
    boards = [SensorSpecification(f"m4-{mode.name.lower()}", "south", "cortex-m4", mode) for mode in MODES]
    return linux + boards


async def wait_for_round(fleet, round_id):
    """Return once that round has opened."""
    while True:
        status = await fleet.operator.get_status(include_replicas=False)
        if status.round_id > round_id or (status.round_id == round_id and status.check_in_count > 0):
            return
        await asyncio.sleep(0.5)


async def wait_for_busiest_gateway(fleet, farm_id):
    """Return the id of the farm's gateway with the most running jobs, and their count, once it has one.

    The planner chooses each job's gateway, and can give all jobs of a small farm to the same one.
    """
    job_counts = Counter()

    def has_running_job():
        for gateway_id in fleet.gateway_ids:
            job_counts[gateway_id] = fleet.count_running_jobs(farm_id, gateway_id)
        return job_counts.total() > 0

    await fleet.wait_until(has_running_job)
    return job_counts.most_common(1)[0]


async def restart_gateways(fleet, time_scale):
    for farm_id, round_id in zip(FARM_IDS, RESTART_ROUND_IDS, strict=True):
        await wait_for_round(fleet, round_id)
        await asyncio.sleep(RESTART_AFTER_S / time_scale)
        gateway_id, job_count = await wait_for_busiest_gateway(fleet, farm_id)
        fleet.gateways[farm_id, gateway_id].restart()
        print(f"Round {round_id}: killed gateway {gateway_id} of {farm_id} in {job_count} jobs", flush=True)


def print_jobs(fleet, specifications):
    counts = defaultdict(Counter)
    errors = Counter()
    for item in specifications:
        sensor = fleet.sensors[item.sensor_id]
        saved_modes = list(list_saved_jobs(sensor).values())
        row = counts[item.target, item.mode.name.lower()]
        row.update(sensors=1, with_saved_job=int(bool(saved_modes)))
        row.update(f"saved_{mode.name.lower()}" for mode in saved_modes)
        for name, fields in sensor.read_events():
            if name == "job_ended":
                row.update(jobs=1, received=fields["error"] == 0)
                errors[fields["error"], fields["state"]] += 1
    columns = ("sensors", "with_saved_job", "jobs", "received", "saved_local", "saved_offload")
    print_table(
        ("target", "profile", *columns),
        [(*key, *map(row.__getitem__, columns)) for key, row in counts.items()],
    )
    print_table(("jf_error", "job_state", "jobs"), [(*key, count) for key, count in sorted(errors.items())])


def print_instructions(boards):
    """A count covers the library's work since its previous event, and a local job's includes its training."""
    counts = defaultdict(list)
    training_size = None  # A round can close before a board's job, in each round of a short run.
    for board in boards:
        instruction_count = 0
        for name, fields in board.read_events():
            if name == "library":
                instruction_count = fields["instructions"]
            elif name in ("calibration", "training"):
                counts[name].append(fields["instructions"])
            elif name == "trained":
                training_size = fields
            elif name == "checked_in":
                counts["check-in"].append(instruction_count)
            elif name == "job_ended" and fields["error"] == 0:
                counts[f"{Mode(fields['mode']).name.lower()} job"].append(instruction_count)
    rows = [
        (name, len(values), min(values), statistics.median_low(values), max(values))
        for name, values in counts.items()
    ]
    print_table(("instructions", "count", "least", "median", "most"), rows)
    print(f"The last training had {training_size}." if training_size else "No board has trained.")
    print("The calibration loop has 1000000 instructions.")


async def run_fleet(directory, arguments):
    specifications = list_specifications(arguments.linux_count)
    quorum = len(specifications) * 8 // 10
    settings = RoundSettings(quorum=quorum, period_s=180, deadline_s=170)
    options = {
        "replica_count": 3,
        "gateway_count": 2,
        "raw_bytes": arguments.raw_bytes,
        "time_scale": arguments.time_scale,
    }
    async with CFleet(directory, specifications, settings, **options) as fleet:
        await restart_gateways(fleet, arguments.time_scale)
        await wait_for_round(fleet, arguments.round_count)
        await fleet.operator.pause()
        # The next check-ins tell the sensors which of the last round's updates are saved.
        await asyncio.sleep((settings.period_s + 30) / arguments.time_scale)
        rounds = await fleet.operator.list_rounds()
        report = await fleet.run_audit()
    columns = ("round_id", "phase", "assigned_count", "offload_count", "update_count", "close_delay_s")
    print_table(columns, [[getattr(summary, name) for name in columns] for summary in rounds])
    print_jobs(fleet, specifications)
    print("Datagrams:", dict(sum((link.counts for link in fleet.links.values()), Counter())))
    boards = [fleet.sensors[item.sensor_id] for item in specifications if item.target == "cortex-m4"]
    print_instructions(boards)
    stack_bytes = max(fields.get("stack_bytes", 0) for board in boards for _, fields in board.read_events())
    flash, ram = measure_footprint(stack_bytes)
    rows = [(part, flash[part], ram[part]) for part in flash | ram]
    print_table(("part", "flash_bytes", "ram_bytes"), [*rows, ("total", flash.total(), ram.total())])
    print(
        f"Audit: {report.round_count} rounds, {report.update_count} updates, violations: {report.violations}"
    )
    return bool(report.violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--linux-count", type=int, default=100)
    parser.add_argument("--round-count", type=int, default=5)
    parser.add_argument("--raw-bytes", type=int, default=96000)
    parser.add_argument("--time-scale", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="Keep the logs in this new directory.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(asyncio.run(run_fleet((arguments.directory or Path(directory)).absolute(), arguments)))


if __name__ == "__main__":
    main()
