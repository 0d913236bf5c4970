"""Farm and plot corrections: fitted from the true labels, so they never leave the gateway."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from joulefed.learning.blocks import ModelSlice, Values
from joulefed.learning.series import Observations, Readings
from joulefed.learning.trainer import Trainer, TrainerError


class SensorExamples(NamedTuple):
    """One sensor's slice of the shared model and its readings, with the observations of its plot."""

    model_slice: ModelSlice
    readings: Readings
    observations: Observations


UNSCOUTED_PLOT_ID = ""  # Stands for every plot without examples, which gets only the farm's correction.
PlotExamples = Mapping[str, Sequence[SensorExamples]]  # By plot id.
Corrections = Mapping[str, Values]  # By plot id: float32 (block_size,), which includes the farm's part.


def fit_corrections(trainer: Trainer, plots: PlotExamples, block_size: int) -> Corrections:
    """Call the trainer's optional method of the same name. Raises TrainerError for an invalid result."""
    if not hasattr(trainer, "fit_corrections") or not any(plots.values()):
        return {}
    corrections = trainer.fit_corrections(plots)
    if not isinstance(corrections, Mapping) or not all(
        np.shape(values) == (block_size,) and np.isfinite(values).all() for values in corrections.values()
    ):
        raise TrainerError(f"fit_corrections did not return {block_size} finite values per plot")
    return corrections


def apply_correction(model_slice: ModelSlice, corrections: Corrections, plot_id: str) -> ModelSlice:
    """Return `model_slice` with the correction of `plot_id` added to its first block."""
    correction = corrections.get(plot_id, corrections.get(UNSCOUTED_PLOT_ID))
    if correction is None:
        return model_slice
    values = model_slice.values.copy()
    values[0] += correction
    return ModelSlice(model_slice.blocks, values)
