"""A trainer's hyperparameters and its own metrics."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.learning.job_context import change_hyperparameters, get_hyperparameter_defaults
from joulefed.learning.metrics import compute_metric_means, get_metric_ranges
from joulefed.learning.trainer import TrainerError

TRAINER = SimpleNamespace(hyperparameter_defaults={"rate": 0.1, "steps": 4, "is_warm": False, "kind": "sgd"})


def test_changes_take_the_types_of_the_defaults_and_none_removes_one():
    changes = {"rate": "1", "is_warm": "true", "kind": "007", "steps": None}
    result = change_hyperparameters(TRAINER.hyperparameter_defaults, {"steps": 8}, changes)
    assert repr(result) == repr({"rate": 1.0, "is_warm": True, "kind": "007"})


@pytest.mark.parametrize("changes", [{"rat": "1"}, {"steps": "1.5"}, {"rate": "fast"}, "rate=1"])
def test_unknown_name_or_wrong_type_is_refused(changes):
    with pytest.raises(InputError, match="hyperparameter"):
        change_hyperparameters(TRAINER.hyperparameter_defaults, {}, changes)


@pytest.mark.parametrize("defaults", [3, {"Rate": 1}, {"rate": math.nan}, {"rate": [1]}])
def test_invalid_defaults_are_refused(defaults):
    with pytest.raises(InputError, match="hyperparameter_defaults"):
        get_hyperparameter_defaults(SimpleNamespace(hyperparameter_defaults=defaults))


def compute_means(arrays):
    trainer = SimpleNamespace(
        observation_range=(0, 1), metric_ranges={"error": (-1, 1)}, compute_metrics=lambda *_: arrays
    )
    return compute_metric_means(trainer, np.zeros(4), np.zeros(4, np.float32))


def test_only_declared_metrics_leave_and_each_label_is_clipped():
    assert compute_means({"error": [1e30, -1, -1, -1], "reading": [21.5] * 4}) == {"error": 0.25}


@pytest.mark.parametrize("values", [17.25, [0, 0, 0], [0, 0, 0, math.nan]])
def test_metric_needs_a_number_per_label(values):
    with pytest.raises(TrainerError, match="4 numbers"):
        compute_means({"error": values})


@pytest.mark.parametrize(
    "ranges", [{"a": (1, 1)}, {"a": (0, math.inf)}, {"a b": (0, 1)}, dict.fromkeys("abcde", (0, 1)), ["a"]]
)
def test_invalid_metric_ranges_are_refused(ranges):
    with pytest.raises(InputError, match="metric"):
        get_metric_ranges(SimpleNamespace(metric_ranges=ranges, compute_metrics=None))
