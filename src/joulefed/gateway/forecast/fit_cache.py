"""The last few fits of a forecast's versions.

Each new version is compared with the served one and the reference. Those were fitted a round earlier, and the
evidence changes only with a new observation or with the readings behind one.
"""

from collections.abc import Sequence
from typing import Any

import msgspec
from blake3 import blake3
from numpy.typing import NDArray

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.evidence import FittedModel, SensorEvidence, fit_model
from joulefed.learning.trainer import Trainer

MAX_FIT_COUNT = 4  # The three versions of a comparison, and the one that the next replaces.


class FitCache:
    """For one trainer."""

    def __init__(self) -> None:
        self._fits: dict[bytes, FittedModel] = {}  # By the digest of their inputs, least recently used first.

    def fit_model(
        self, trainer: Trainer, model: CachedModel, evidence: Sequence[SensorEvidence]
    ) -> FittedModel:
        """A fit with an error is repeated, since the failure may be transient."""
        digest = compute_fit_digest(model, evidence)
        fitted = self._fits.pop(digest, None) or fit_model(trainer, model, evidence)
        if not (fitted.loss_errors or fitted.correction_errors):
            self._fits[digest] = fitted
        self._fits = dict(list(self._fits.items())[-MAX_FIT_COUNT:])
        return fitted


def compute_fit_digest(model: CachedModel, evidence: Sequence[SensorEvidence]) -> bytes:
    arrays: list[NDArray[Any]] = [model.blocks, model.values]
    for _, readings, observations in evidence:
        arrays += (*readings, *observations)
    sensors = [(sensor.plot_id, sensor.blocks) for sensor, _, _ in evidence]
    hasher = blake3(msgspec.msgpack.encode((model.version, sensors, [array.shape for array in arrays])))
    for array in arrays:
        hasher.update(array.tobytes())
    return hasher.digest()
