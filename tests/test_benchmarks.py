"""Each benchmark runs to its end at a tiny size. No figure is checked.

The runs take minutes, so only `make test-benchmarks` selects them.
"""

import json
import os
import subprocess
import sys
from contextlib import ExitStack

import pytest

from joulefed.deployment.ports import reserve_ports
from tests.support.guide_shell import REPOSITORY

BENCHMARK_DIRECTORY = REPOSITORY / "benchmarks"
TIMEOUT_S = 900
TINY_ROUND = "--scenario tiny --wake-window 2 --rounds 1 --lead 5 --settle 1 --idle 0"
SHORT_ROUNDS = "--wake-window 2 --short-jobs"
TINY_CLOSE = (
    "closing_cost.py --batches 8 --farms 4 --duration 1 --parameters 32768 --partitions 1 --processes 1"
)

pytestmark = pytest.mark.timeout(TIMEOUT_S + 60)

COMMANDS = [
    "alternatives/encoded_blocks.py",
    "alternatives/etcd_timers.py --idle 1 --elections 1",
    "alternatives/one_release.py --farms 1 --draws 1",
    "bad_farms.py --farms 4 --rounds 2 --bad-days 1 --period-s 3",
    "battery_wear.py --cases half_empty --seeds 1 --processes 1",
    "c_sensors.py --linux-count 8 --round-count 2 --raw-bytes 12000 --time-scale 10",
    "certificate_renewal.py --gateways 4 --replicas 1 --lifetime 40 --period 4",
    "coding_loss.py --tasks minimum --noise on --farms 2 --jobs 1 --rounds 1 --seeds 1 --processes 1",
    "dense_round.py --gateways 3 --parameters 32768 --rounds 1 --skip-flower",
    "distant_replicas.py --sensors 80 --farms 4 --rounds 1 --time-scale 20",
    "explanation_sweep.py --seeds 0 1",
    "fault_schedules.py --seeds 1 --kinds kill_replica",
    "field_recovery.py --plots 2 --pool-farms 8 --trials 2",
    "forecast_quality.py tutorial --seeds 11",
    "gateway_load.py --sensors 8 --rounds 2 --period 6 --replicas 1",
    f"group_changes.py --sensors 200 --steps 1 --padding-mb 1 {SHORT_ROUNDS} --lead 5 --step-after 1",
    "group_metadata.py --replicas 6 --partitions 3 --cores 1 --duration 2",
    "idle_cluster.py --duration 2",
    "joint_recovery.py --pool-farms 6 --trials 2 --rounds 1 2 --cases 12 22 24 27 31",
    "large_fleet_commands.py --gateways 48 --active-gateways 12 --rounds 2 --repeats 1 --revocations 2"
    " --only status|dashboard.round$|metrics",
    "learning_curve.py --sensors 8 --rounds 2",
    "loss_recovery.py --plots 2 --trials 2 --pool-farms 4 --versions 1 --training-steps 2",
    f"member_changes.py --sensors 200 --steps 1 {SHORT_ROUNDS} --lead 5 --step-after 1",
    "member_models.py --schedules 2 --unreadable 0 --names 3 --parallel 1",
    "mqtt_gateway.py --sensors 8 --days 20 --rounds 2 --period 5",
    "offload_bytes.py --rounds 2 --period 4",
    "operator_commands.py --sensors 100 --rounds 3 --repeats 1",
    "operator_views.py export --rounds 2 --replicas 1",
    "partition_cost.py --sensors 400 --rounds 2",
    "planner_sweep.py --scenarios 1 --processes 1",
    "planner_tables.py hulda_ablations --seeds 1 --rounds 1 --processes 1",
    "planner_tables.py stress_ablations --seeds 1 --rounds 1 --processes 1",
    "planning_cost.py --sensors 400 --rounds 2 --variant replan_every_batch",
    "precision_loss.py --sensors 8 --rounds 2 --seeds 1 --processes 1",
    "quality_cost.py --gateways 10",
    "reading_recovery.py --trials 2 --processes 1 --cases 0",
    "real_fleet.py demo --rounds 1 --replicas 1",
    "relay_stall.py",
    "roofline.py",
    f"running_costs.py --sensors 200 --rounds 2 {SHORT_ROUNDS} --settle 1 --idle 1",
    "scenario_measures.py --scenarios tiny --seeds 1 --rounds 2 --processes 1",
    "several_models.py several_models --periods 4",
    "simulated_day.py tiny --rounds 2",
    "soak.py --rounds 3 --sensors 16",
    "solver_gap.py --instances 1",
    "statistic_recovery.py --trials 2",
    "trainer_delivery.py delivery --wheel-bytes 20000",
    "update_statistics.py --output statistics.npz --rounds-per-sample 0",
    "validated_gateways.py --farms 2 --quorum 2 --periods 2 --period-s 4",
    "validated_week.py --farms 2 --history-days 7 --periods-per-day 1",
    f"wake_storm.py {TINY_ROUND} --replicas 1",
]
SCRIPTS_WITH_OWN_TEST = {"closing_cost.py", "separate_machines.py", "alternatives/committed_sums.py"}
PATCH_DIRECTORIES = sorted(
    path.parent for path in BENCHMARK_DIRECTORY.glob("alternatives/*/sitecustomize.py")
)


def start_script(command, directory, *import_paths, **options):
    script, *arguments = command.split()
    python_path = os.pathsep.join(map(str, [*import_paths, BENCHMARK_DIRECTORY, os.environ["PYTHONPATH"]]))
    environment = os.environ | {"PYTHONPATH": python_path, "TMPDIR": str(directory)}
    words = [sys.executable, BENCHMARK_DIRECTORY / script, *arguments]
    return subprocess.Popen(words, cwd=directory, env=environment, text=True, **options)


def run_script(command, directory, *import_paths):
    """Return the standard output of `command`, which must succeed."""
    with start_script(command, directory, *import_paths, stdout=subprocess.PIPE) as process:
        try:
            output, _ = process.communicate(timeout=TIMEOUT_S)
        finally:
            process.kill()
    assert process.returncode == 0, output
    return output


def test_every_script_has_a_tiny_run():
    paths = [*BENCHMARK_DIRECTORY.glob("*.py"), *BENCHMARK_DIRECTORY.glob("alternatives/*.py")]
    scripts = {str(path.relative_to(BENCHMARK_DIRECTORY)) for path in paths if "__main__" in path.read_text()}
    assert scripts == {command.split()[0] for command in COMMANDS} | SCRIPTS_WITH_OWN_TEST


@pytest.mark.benchmark
@pytest.mark.parametrize("command", COMMANDS, ids=lambda command: command.split()[0])
def test_script_prints_its_figures(command, tmp_path):
    output = run_script(command, tmp_path)
    assert any(character.isdigit() for character in output)


@pytest.mark.benchmark
@pytest.mark.parametrize("patch_directory", PATCH_DIRECTORIES, ids=lambda path: path.name)
def test_alternative_design_closes_a_round(patch_directory, tmp_path, capfd):
    run_script(f"{TINY_CLOSE} --data-dir cluster", tmp_path, patch_directory)
    replica_logs = [path.read_text() for path in tmp_path.glob("cluster/**/replica.log")]
    assert len(replica_logs) == 3
    # Python only prints an exception of that module, and runs on without the patch.
    assert "Error in sitecustomize" not in "".join([capfd.readouterr().err, *replica_logs])


@pytest.mark.benchmark
def test_committed_sums_reads_the_batches_that_closing_cost_has_stored(tmp_path):
    run_script(f"{TINY_CLOSE} --replicas 1 --data-dir cluster", tmp_path)
    (blob_directory,) = tmp_path.glob("cluster/**/blobs")
    output = run_script(
        f"alternatives/committed_sums.py {blob_directory.parent} --parameters 32768", tmp_path
    )
    assert json.loads(output)["batch_count"] == 8


@pytest.mark.benchmark
def test_separate_machines_publishes_a_round_on_loopback(tmp_path):
    with ExitStack() as stack:
        ports = [stack.enter_context(reserve_ports("127.0.0.1")) for _ in range(4)]
        report_port = ports.pop()
        replicas = [f"--replica 127.0.0.{number}:{port}" for number, port in enumerate(ports, start=1)]
        setup = f"{' '.join(replicas)} --report-port {report_port} {TINY_ROUND}"
        run_script(f"separate_machines.py cluster {setup}", tmp_path)
        for number in (1, 2, 3):
            command = f"separate_machines.py cluster --run-replica replica-{number}"
            replica = stack.enter_context(start_script(command, tmp_path))
            stack.callback(replica.terminate)
        output = run_script("separate_machines.py cluster --shard 0 --json", tmp_path)
    (figures,) = json.loads(output)["rounds"]
    assert figures["round_delay_s"] > 0
