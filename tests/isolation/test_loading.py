import math

import pytest

from joulefed.errors import InputError
from joulefed.isolation.loading import load_trainer
from joulefed.learning.disease import DiseaseTrainer
from joulefed.protocol.settings import ModelSettings


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("joulefed.learning.disease", "module:factory"),
        ("absent_module:create_trainer", "PYTHONPATH"),
        ("joulefed.learning.disease:absent", "no attribute 'absent'"),
        ("builtins:repr", "without channel_names, .*train_slice"),
    ],
)
def test_invalid_trainer_setting_is_explained(name, message):
    with pytest.raises(InputError, match=message):
        load_trainer(ModelSettings(trainer=name))


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("channel_names", "temperature_c", "is not a tuple"),
        ("channel_names", (), "is not a tuple"),
        ("history_s", -5, "is not between"),
        ("history_s", 10**30, "is not between"),
        ("observation_range", (1.0, 0.0), "is not .lowest, highest."),
        ("observation_range", (0.0, math.nan), "is not .lowest, highest."),
        ("observation_range", (0.0, math.inf), "must be finite"),
    ],
)
def test_invalid_attribute_is_explained(monkeypatch, name, value, message):
    monkeypatch.setattr(DiseaseTrainer, name, value)
    with pytest.raises(InputError, match=f"{name}=.* {message}"):
        load_trainer(ModelSettings())


def test_trainer_of_true_labels_may_have_an_infinite_range(monkeypatch):
    monkeypatch.setattr(DiseaseTrainer, "observation_range", (0.0, math.inf))
    monkeypatch.setattr(DiseaseTrainer, "accepts_randomized_labels", False)
    assert load_trainer(ModelSettings()).observation_range == (0.0, math.inf)
