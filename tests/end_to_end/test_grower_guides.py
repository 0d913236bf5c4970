"""The tutorial and the custom models' guides, run as written on real processes."""

import http.client
import json
import re
import time
from contextlib import closing, suppress

import numpy as np
import pytest
from safetensors.numpy import load_file

from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.labels import randomize_labels
from joulefed.learning.series import Observations, Readings
from joulefed.learning.trainer import compute_update
from joulefed.modelfile import load_model
from joulefed.protocol.settings import ModelSettings
from joulefed.simulation.weather import load_weather
from tests.support.guide_shell import REPOSITORY, GuideShell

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
        wait_for_forecast(shell, lambda forecast: forecast["model_version"] >= 4)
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


def has_served_model(forecast, name):
    return any(model["model_name"] == name and model["plots"][0]["risk"] for model in forecast["models"])


def list_trained_models(summary):
    return [model["name"] for model in summary["models"] if model["assigned_count"]]


def wait_for_output(shell, command, predicate):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not predicate(
        output := json.loads(shell.run_script(f"joulefed {command} --config $operator --json"))
    ):
        assert time.monotonic() < deadline_s, output
        time.sleep(1)
    return output


def test_models_are_added_and_replaced_without_a_restart_or_a_lost_round(tmp_path):
    with GuideShell("docs/how-to/run-several-models.md", tmp_path, (7400, 5683, 5693, 8080, 8090)) as shell:
        shell.run_blocks()
        first = wait_for_forecast(shell, lambda forecast: has_served_model(forecast, "default"))
        directory = shell.working_directory
        configs = {path: path.read_bytes() for path in directory.rglob("*.toml")}
        process_ids = shell.run_script("jobs -rp")

        shell.run_blocks()
        wait_for_forecast(shell, lambda forecast: has_served_model(forecast, "frost"))
        shell.run_blocks()
        wait_for_output(
            shell, "model list", lambda output: any(item["version"] for item in output["comparisons"])
        )
        assert "against 'default'" in shell.run_blocks()
        assert not (directory / "cluster/gateways/hillside/shed/data/models/network").exists()
        before = wait_for_forecast(shell, lambda forecast: forecast["model_name"] == "default")

        shell.run_blocks()
        promoted = wait_for_forecast(shell, lambda forecast: has_served_model(forecast, "network"))
        assert promoted["model_version"] > before["model_version"] > first["model_version"]
        shell.run_blocks()
        rounds = wait_for_output(
            shell,
            "rounds --limit 100",
            lambda output: set(list_trained_models(output["rounds"][0])) - {"frost"} == {"network"},
        )["rounds"][::-1]
        assert any(list_trained_models(item) == ["default", "frost", "network"] for item in rounds)
        phases = [item["phase"] for item in rounds if item["round_id"]]
        assert set(phases[phases.index("published") :]) == {"published"}
        outcomes = [model for item in rounds for model in item["models"] if model["assigned_count"]]
        assert {model["phase"] for model in outcomes} == {"published"}, rounds
        assert shell.run_script("jobs -rp") == process_ids
        assert all(path.read_bytes() == content for path, content in configs.items())
        assert not list(directory.glob("cluster/gateways/*/shed/data/trainers"))
        output = shell.run_blocks()
        assert len(parse_losses(output)) == 1 and "0 violations" in output
        assert not shell.blocks


def test_frost_trainer_learns_from_randomized_labels(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "examples/frost")
    settings = ModelSettings(trainer="frost_risk:FrostRiskTrainer", parameter_count=4, block_size=4)
    trainer = load_trainer(settings)
    weather = load_weather()
    hours = np.arange(24 * 150, 24 * 270)
    readings = Readings(3600 * hours, weather.temperature_c[hours, None].astype(np.float32))
    evenings = hours[42:-24:24]
    is_cold = [weather.temperature_c[hour : hour + 14].min() < 19 for hour in evenings]
    observations = Observations(3600 * evenings, np.array(is_cold, np.float32))
    labels = randomize_labels(observations, "plot", bytes(32), 2.0, (0, 1))
    model_slice = ModelSlice(np.zeros(1, np.uint32), trainer.initialize_weights())
    for _ in range(5):
        model_slice.values[:] += compute_update(trainer, model_slice, readings, labels).delta
    loss_sum, example_count = trainer.evaluate_slice(model_slice, readings, observations)
    rate = np.mean(is_cold)
    assert loss_sum / example_count < 0.9 * (-rate * np.log(rate) - (1 - rate) * np.log(1 - rate))
