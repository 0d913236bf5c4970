import math
from pathlib import Path

import numpy as np
import pytest

from joulefed.csv_files.readings import load_sensor_readings
from joulefed.errors import InputError
from joulefed.modelfile import save_model
from tests.support.gateway_farm import TRAINER

ARGUMENTS = ("model", "predict", "readings.csv")


@pytest.fixture(autouse=True)
def create_files(run_command):
    """Create a model whose risk is 0.75 with block 0 alone, and 0.9 with a variety's block."""
    weights = np.zeros((2048, 256), np.float32)
    weights[:, 0] = math.log(3)
    save_model(Path("model.npz"), weights, 7)
    Path("sensors.csv").write_text(
        "sensor_id,plot_id,farm_id,variety\ns,north,farm,Merlot\nshort,south,farm,\nx,north,other,Merlot\n"
    )
    run_command("sensor", "import", "sensors.csv")
    rows = [f"{name},2025-06-30 {hour}:00,20,95" for name in ("s", "unknown") for hour in range(24)]
    header = "sensor_id,time,temperature_c,humidity_percent"
    Path("readings.csv").write_text("\n".join([header, "short,2025-06-30,20,95", *rows]))


def get_risks(result):
    return {plot["plot_id"]: plot["risk"] for plot in result["plots"]}


def test_gateway_supplies_plots_and_slices(run_command):
    result = run_command(*ARGUMENTS, "--model", "model.npz")
    assert get_risks(result) == pytest.approx({"north": 0.9, "unknown": 0.75, "south": None})
    assert (result["model_version"], result["unenrolled_sensors"]) == (7, ["unknown"])


def test_gateways_observations_correct_their_plot_more_than_the_others(run_command):
    Path("labels.csv").write_text("plot_id,time,value\nnorth,2025-06-30 20:00,0\nnorth,2025-06-30 21:00,0\n")
    run_command("gateway", "observations", "import", "labels.csv")
    risks = get_risks(run_command(*ARGUMENTS, "--model", "model.npz"))
    odds = {plot_id: risks[plot_id] / (1 - risks[plot_id]) for plot_id in ("north", "unknown")}
    assert odds["north"] / 9 < 0.8 * odds["unknown"] / 3 < 0.4


def test_exported_model_needs_no_configuration(run_command):
    result = run_command(*ARGUMENTS, "--model", "model.npz", gateway=None)
    assert get_risks(result) == pytest.approx({"s": 0.75, "unknown": 0.75, "short": None})


@pytest.mark.parametrize("options", [{}, {"gateway": None}])
def test_model_of_another_trainer_is_refused_unless_a_trainer_is_named(run_command, options):
    save_model(Path("frost.npz"), np.zeros((2048, 256)), 3, trainer="frost_model:FrostTrainer")
    arguments = (*ARGUMENTS, "--model", "frost.npz")
    with pytest.raises(InputError, match="trainer is 'frost_model:FrostTrainer'"):
        run_command(*arguments, **options)
    result = run_command(*arguments, "--trainer", "joulefed.learning.disease:create_trainer", **options)
    assert result["model_version"] == 3


def test_score_is_the_log_loss_on_covered_observations(run_command):
    Path("labels.csv").write_text(
        "plot_id,time,value\nnorth,2025-06-30 20:00,0\nnorth,2025-05-01,1\nnrth,2025-06-30,1\n"
    )
    score = run_command(*ARGUMENTS, "--model", "model.npz", "--observations", "labels.csv")["score"]
    assert score.pop("plots_without_readings") == ["nrth"]
    assert score == pytest.approx({"example_count": 1, "loss": math.log(10), "untrained_loss": math.log(2)})


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ((), "holds no model yet"),
        (("--model", "small.npz"), r"shape \(4, 4\), expected \(2048, 256\)"),
        (("--model", "model.npz", "--observations", "labels.csv"), "no observation"),
    ],
)
def test_unusable_input_is_explained(run_command, options, message):
    save_model(Path("small.npz"), np.zeros((4, 4)), 1)
    Path("labels.csv").write_text("plot_id,time,value\nnorth,2025-05-01,1\n")
    with pytest.raises(InputError, match=message):
        run_command(*ARGUMENTS, *options)


def write_rows_of_two_farms():
    rows = [f"other,s,2025-06-30 {hour}:00,20,95" for hour in range(24)]
    header = "farm_id,sensor_id,time,temperature_c,humidity_percent"
    Path("readings.csv").write_text("\n".join([header, "farm,s,2025-06-29 23:30,20,95", *rows]))


def test_rows_of_other_farms_are_skipped_or_refused(run_command):
    write_rows_of_two_farms()
    assert get_risks(run_command(*ARGUMENTS, "--model", "model.npz")) == {"north": None}
    with pytest.raises(InputError, match="rows of farm_id='farm' and of 'other'"):
        run_command(*ARGUMENTS, "--model", "model.npz", gateway=None)


def test_sensor_refuses_a_file_in_which_two_farms_have_its_id():
    write_rows_of_two_farms()
    with pytest.raises(InputError, match="rows of farm_id='farm' and of 'other'"):
        load_sensor_readings(Path("readings.csv"), TRAINER, "s")
