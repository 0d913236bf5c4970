"""The tutorial and the custom models' guides, run as written on real processes."""

import http.client
import json
import re
import time
from contextlib import closing, suppress

import numpy as np
import pytest
from safetensors.numpy import load_file

from joulefed.modelfile import load_model
from tests.support.guide_shell import GuideShell

DOCUMENTED_PORTS = (7400, 7410, 7420, 5683, 8080)
TIMEOUT_S = 180


def wait_for_forecast(shell, predicate):
    deadline_s, forecast = time.monotonic() + TIMEOUT_S, None
    while time.monotonic() < deadline_s:
        connection = http.client.HTTPConnection("127.0.0.1", shell.ports[8080], timeout=10)
        with suppress(OSError), closing(connection):
            connection.request("GET", "/forecast.json")
            forecast = json.load(connection.getresponse())
            if forecast["model_version"] is not None and predicate(forecast):
                return forecast
        time.sleep(0.2)
    logs = "".join(f"\n{path}:\n{path.read_text()[-3000:]}" for path in shell.working_directory.glob("*.log"))
    pytest.fail(f"the last forecast was {forecast}{logs}")


def get_risks(forecast):
    return {plot["plot_id"]: plot["risk"] for plot in forecast["plots"]}


def read_decisions(shell):
    """Return the (sensor id, mode) and (sensor id, reason) pairs that the sensors have logged."""
    lines = (shell.working_directory / "sensors.log").read_text().splitlines()
    events = [json.loads(line) for line in lines if '"checked_in"' in line]
    return {(event["sensor_id"], event[key]) for event in events for key in ("mode", "reason")}


def parse_losses(output):
    return [float(loss) for loss in re.findall(r"Loss on 120 examples: ([\d.]+)", output)]


def read_labels(shell, file_name):
    return np.loadtxt(shell.working_directory / file_name, delimiter=",", skiprows=1, usecols=2)


def test_tutorial_yields_a_forecast_with_lower_loss_than_the_untrained_model(tmp_path):
    with GuideShell("docs/tutorial.md", tmp_path, DOCUMENTED_PORTS) as shell:
        assert "'nursery'" in shell.run_blocks(4)
        wait_for_forecast(shell, lambda forecast: forecast["model_version"] >= 2)
        assert "published" in shell.run_blocks()
        expected = {"s1": "local", "s2": "offload", "s3": "local", "s4": "low_energy", "s5": "no_labels"}
        assert read_decisions(shell) >= set(expected.items())

        # No constant prediction, the untrained model's included, has a loss below the labels' entropy.
        rate = read_labels(shell, "held_out_observations.csv").mean()
        (loss,) = parse_losses(shell.run_blocks())
        assert loss < -rate * np.log(rate) - (1 - rate) * np.log(1 - rate)
        by_sensor = json.loads(
            shell.run_script("joulefed model predict readings.csv --config $operator --json")
        )
        assert by_sensor["model_version"] >= 2 and get_risks(by_sensor).keys() == expected.keys()

        shell.run_blocks()
        check_forecast_without_backhaul(shell)
        shell.run_blocks()
        assert not shell.blocks


def check_forecast_without_backhaul(shell):
    """Restart the gateway alone, and then one sensor with other readings."""
    risks = get_risks(wait_for_forecast(shell, lambda _: True))
    assert None not in risks.values()
    shell.run_script("kill $(jobs -p); wait; joulefed gateway run --config $gateway 2>> gateway.log &")
    assert get_risks(wait_for_forecast(shell, lambda _: True)) == risks

    path = shell.working_directory / "readings.csv"
    path.write_text(re.sub(r",[\d.]+$", ",100", path.read_text(), flags=re.MULTILINE))
    shell.run_script("joulefed sensor run --config sensors/hillside/s4.toml 2>> sensors.log &")
    wait_for_forecast(shell, lambda forecast: get_risks(forecast)["meadow"] > risks["meadow"])


def test_dense_custom_model_trains_from_its_initial_weights(tmp_path):
    with GuideShell("docs/how-to/custom-model.md", tmp_path, DOCUMENTED_PORTS) as shell:
        shell.run_blocks(2)
        wait_for_forecast(
            shell, lambda forecast: forecast["model_version"] >= 1 and get_risks(forecast)["creek"]
        )
        initial_loss, loss = parse_losses(shell.run_blocks())
        assert loss < min(initial_loss, read_labels(shell, "held_out_minimums.csv").var())
        assert read_decisions(shell) >= {("s1", "local"), ("s2", "offload")}
        given, exported = (
            load_model(shell.working_directory / name) for name in ("initial.npz", "version0.npz")
        )
        np.testing.assert_array_equal(exported.weights, given.weights)
        assert not shell.blocks


def test_pytorch_network_trains_and_exports_its_state_dictionary(tmp_path):
    with GuideShell("docs/how-to/train-a-network.md", tmp_path, DOCUMENTED_PORTS) as shell:
        shell.run_blocks(2)
        wait_for_forecast(shell, lambda forecast: forecast["model_version"] >= 2)
        output = shell.run_blocks()
        assert "unvalidated" in output and "hyperparameters.decay_rate" in output
        (loss,) = parse_losses(output)
        assert loss < 0.69  # The untrained network's is log(2).
        initial, trained = (
            load_file(shell.working_directory / f"{name}.safetensors") for name in ("initial", "trained")
        )
        assert {name: item.shape for name, item in trained.items()} == {
            name: item.shape for name, item in initial.items()
        }
        assert not shell.blocks
