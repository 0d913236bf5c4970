"""The PyTorch example, in the benchmarks' federated loop."""

from pathlib import Path

import numpy as np
import pytest

from joulefed.learning.blocks import ModelSlice
from joulefed.learning.series import Readings
from joulefed.protocol.settings import RoundSettings


@pytest.fixture
def federation(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    from quality.federation import Federation
    from quality.synthetic_farms import generate_farms

    return Federation(generate_farms(5, seed=1, plot_count=2), settings=RoundSettings(quorum=10))


def test_rounds_lower_the_loss_on_later_days(federation):
    weights = federation.trainer.initialize_weights()
    initial_loss = federation.compute_test_loss(weights)
    for round_id in range(1, 6):
        weights = federation.run_round(weights, round_id)
    assert federation.compute_test_loss(weights) < initial_loss - 0.02


def test_times_without_readings_have_no_prediction(federation):
    trainer = federation.trainer
    model_slice = ModelSlice(trainer.choose_blocks({}, 1), trainer.initialize_weights())
    times_s, values = federation.plots[0].readings
    is_kept = (times_s < times_s[100]) | (times_s > times_s[110])
    requested_s = times_s[[10, 90, 120, 200]]
    risks = trainer.predict_values(model_slice, Readings(times_s[is_kept], values[is_kept]), requested_s)
    assert np.isfinite(risks).tolist() == [False, True, False, True]
    assert np.isnan(trainer.predict_values(model_slice, Readings(times_s[:0], values[:0]), requested_s)).all()
