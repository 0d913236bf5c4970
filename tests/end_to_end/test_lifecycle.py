"""The demo's processes, from their start to their end."""

import os
import signal

import pytest

from tests.support.demo_process import TIMEOUT_S, DemoProcess

SCENARIO = """
round = { period_s = 100, deadline_s = 100, quorum = 2 }
fleet = { farm_sizes = [4, 3], wake_window_s = 5 }
sensor = { initial_charge = 0.9, dropout_probability = 0.0 }
model = { parameter_count = 4096 }
"""


@pytest.mark.parametrize(
    ("send_signal", "signal_number", "output"),
    [
        pytest.param(os.killpg, signal.SIGINT, "ready:", id="ctrl-c"),
        pytest.param(os.kill, signal.SIGTERM, "ready:", id="sigterm"),
        pytest.param(os.killpg, signal.SIGINT, "cluster:", id="ctrl-c-during-start"),
    ],
)
def test_signal_leaves_no_process(tmp_path, send_signal, signal_number, output):
    with DemoProcess(tmp_path, SCENARIO, "--replicas=3") as demo:
        demo.wait_for_output(output)
        entries = demo.read_process_list()
        assert [entry["role"] for entry in entries] == ["replica"] * 3 + ["gateway", "sensor"]
        assert all(os.getpgid(entry["pid"]) == entry["pid"] for entry in entries[:3])
        assert {entry["pid"] for entry in entries} < {process.pid for process in demo.list_live_processes()}
        send_signal(demo.process.pid, signal_number)
        assert demo.process.wait(TIMEOUT_S) == 128 + signal_number
        assert demo.list_live_processes() == []
        assert "Traceback" not in demo.read_stderr()


def test_processes_exit_after_the_demo_is_killed(tmp_path):
    with DemoProcess(tmp_path, SCENARIO, "--replicas=1", "--processes=4") as demo:
        demo.wait_for_output("ready:")
        demo.process.kill()
        demo.wait_until(lambda: not demo.list_live_processes(), may_exit=True)


def test_without_etcd_one_replica_runs_a_process_per_device(tmp_path):
    with DemoProcess(tmp_path, SCENARIO, "--rounds=1", "--processes=9", "--time-scale=4", PATH="") as demo:
        result = demo.wait_for_result()
        assert (result["replica_count"], result["published_count"], result["model_version"]) == (1, 1, 1)
        assert "etcd is not on PATH" in demo.read_stderr()
        assert len(demo.read_process_list()) == 1 + 9
        assert demo.process.wait(TIMEOUT_S) == 0
        assert demo.list_live_processes() == []


def test_only_replica_is_restarted_after_a_kill(tmp_path):
    with DemoProcess(tmp_path, SCENARIO, "--rounds=1", "--replicas=1", "--time-scale=2") as demo:
        demo.wait_for_output("ready:")
        killed_pid = demo.get_pid("replica-1")
        os.killpg(killed_pid, signal.SIGKILL)
        assert demo.wait_for_result()["published_count"] == 1
        assert demo.get_pid("replica-1") != killed_pid


def test_gateways_restart_after_an_outage_with_their_new_capacity(tmp_path):
    events = """event = [
        { kind = "gateway_outage", duration_s = 10 },
        { kind = "gateway_capacity", value = 1, offset_s = 5 },
    ]"""
    with DemoProcess(tmp_path, SCENARIO + events, "--rounds=1", "--replicas=1", "--time-scale=4") as demo:
        result = demo.wait_for_result()
        assert result["publish_delay_p50_s"] > 10
        assert (result["max_gateway_job_count"], result["capacity_violation_count"]) == (1, 0)


def test_excessive_time_scale_is_reported(tmp_path):
    with DemoProcess(tmp_path, SCENARIO, "--rounds=3", "--replicas=1", "--time-scale=5000") as demo:
        result = demo.wait_for_result()
        assert result["round_count"] == result["overloaded_round_count"] == 3
        assert "cannot keep up with --time-scale 5000" in demo.read_stderr()
        assert result["violation_count"] == 0


def test_demo_fails_if_no_round_is_published(tmp_path):
    scenario = SCENARIO.replace("initial_charge = 0.9", "initial_charge = 0.05, harvest_j = 0.0")
    with DemoProcess(tmp_path, scenario, "--rounds=1", "--replicas=1", "--time-scale=100") as demo:
        assert demo.wait_for_result()["published_count"] == 0
        assert demo.process.wait(TIMEOUT_S) == 1
        assert "error: no round was published" in demo.read_stderr()
