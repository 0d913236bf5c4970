"""A trainer's own metrics. They leave the farm, so they get no readings, and each is one of 256 values."""

import math
import re
from collections.abc import Mapping

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.blocks import Floats, Values
from joulefed.learning.labels import decode_label_bits
from joulefed.learning.trainer import Trainer
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.training import MAX_METRIC_COUNT, METRIC_NAME_PATTERN

LEVEL_COUNT = 256


def get_metric_ranges(trainer: Trainer) -> Mapping[str, tuple[float, float]]:
    """Return the trainer's optional `metric_ranges`. Raises InputError if they are invalid."""
    ranges = getattr(trainer, "metric_ranges", {})
    if not isinstance(ranges, Mapping) or len(ranges) > MAX_METRIC_COUNT:
        raise InputError(f"metric_ranges={ranges!r} is not a mapping of at most {MAX_METRIC_COUNT} names")
    if ranges and not hasattr(trainer, "compute_metrics"):
        raise InputError("the trainer has metric_ranges, but no method compute_metrics")
    for name, value_range in ranges.items():
        if not isinstance(name, str) or not re.match(METRIC_NAME_PATTERN, name):
            raise InputError(f"metric name {name!r} is not a lowercase identifier of at most 32 characters")
        if not _is_valid_range(value_range):
            raise InputError(f"metric_ranges[{name!r}]={value_range!r} is not a finite (lowest, highest)")
    return ranges


def compute_bounded_metrics(trainer: Trainer, predictions: Floats, labels: Values) -> dict[str, float]:
    """Call the trainer's `compute_metrics`, and keep the declared ones that are finite."""
    ranges = get_metric_ranges(trainer)
    if not ranges:
        return {}
    is_predicted = np.isfinite(predictions)
    label_bits = decode_label_bits(labels[is_predicted], trainer.observation_range)
    bounded_predictions = predictions[is_predicted].clip(*trainer.observation_range)
    values = trainer.compute_metrics(bounded_predictions, label_bits)  # type: ignore[attr-defined]
    metrics = {}
    for name, (low, high) in ranges.items():
        value = float(values.get(name, math.nan))
        if math.isfinite(value):
            level = round((min(max(value, low), high) - low) / (high - low) * (LEVEL_COUNT - 1))
            metrics[name] = float(min(low + (high - low) * level / (LEVEL_COUNT - 1), high))
    return metrics


def _is_valid_range(value_range: object) -> bool:
    match value_range:
        case (int(low) | float(low), int(high) | float(high)):
            return -MAX_QUANTITY <= low < high <= MAX_QUANTITY
    return False
