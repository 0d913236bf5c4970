"""A trainer's own metrics. They leave the farm, so they get no readings, and are means of bounded values."""

import re
from collections.abc import Mapping

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.blocks import Floats, Values
from joulefed.learning.labels import decode_label_bits
from joulefed.learning.trainer import Trainer, TrainerError
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.training import MAX_METRIC_COUNT, METRIC_NAME_PATTERN

LEVEL_COUNT = 1025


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


def compute_metric_means(trainer: Trainer, predictions: Floats, labels: Values) -> dict[str, float]:
    """Return the mean of each declared metric over the labels, as a fraction of its range.

    Each label's value is clipped to the range, so one label changes a mean by at most 1 / len(labels).
    """
    ranges = get_metric_ranges(trainer)
    if not ranges or not np.isfinite(predictions).all():
        return {}
    label_bits = decode_label_bits(labels, trainer.observation_range)
    bounded_predictions = predictions.clip(*trainer.observation_range)
    arrays = trainer.compute_metrics(bounded_predictions, label_bits)  # type: ignore[attr-defined]
    means = {}
    for name, (low, high) in ranges.items():
        values = np.asarray(arrays[name], np.float64)
        if values.shape != labels.shape or np.isnan(values).any():
            raise TrainerError(f"compute_metrics did not return {len(labels)} numbers for {name!r}")
        means[name] = float((values.clip(low, high).mean() - low) / (high - low))
    return means


def round_metric(fraction: float, value_range: tuple[float, float]) -> float:
    """Return the nearest of LEVEL_COUNT values of `value_range`."""
    low, high = value_range
    level = round(min(max(fraction, 0.0), 1.0) * (LEVEL_COUNT - 1))
    return float(min(low + (high - low) * level / (LEVEL_COUNT - 1), high))


def _is_valid_range(value_range: object) -> bool:
    match value_range:
        case (int(low) | float(low), int(high) | float(high)):
            return -MAX_QUANTITY <= low < high <= MAX_QUANTITY
    return False
