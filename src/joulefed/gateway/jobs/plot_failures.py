"""Confines a fault in the user's trainer to the plot on which it occurs."""

import time
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

from joulefed.learning.trainer import TrainerError

# Real seconds per pass over the plots, so that a trainer that always hangs cannot stop the forecast.
MAX_FAILURE_DURATION_S = 60.0

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")


class PlotFailures:
    """The failures of one pass over a farm's plots."""

    def __init__(self) -> None:
        self.errors: dict[str, str] = {}  # By plot id.
        self._duration_s = 0.0

    def run_call(
        self, plot_id: str, function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT | None:
        """Return the result of `function`, or None if this or an earlier call for `plot_id` has failed."""
        if plot_id in self.errors:
            return None
        if self._duration_s > MAX_FAILURE_DURATION_S:
            self.errors[plot_id] = f"skipped after {self._duration_s:.0f} s of failures on other plots"
            return None
        start_s = time.monotonic()
        try:
            return function(*arguments)
        except Exception as error:
            self._duration_s += time.monotonic() - start_s
            self.errors[plot_id] = describe_failure(error)
            return None


def describe_failure(error: Exception) -> str:
    return str(error) if isinstance(error, TrainerError) else f"the trainer failed: {error!r}"
