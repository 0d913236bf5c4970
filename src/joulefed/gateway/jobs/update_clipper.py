"""Bounds each update, and notices when clipping removes most of what the jobs learn."""

import statistics
from collections import deque

import structlog

from joulefed.gateway.connection_faults import ConnectionFault, FaultCause
from joulefed.learning.aggregation import Update
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.clipping import bound_update, find_largest_gradient
from joulefed.learning.tensors import TensorTable
from joulefed.protocol.messages import RoundStatus

WINDOW_UPDATE_COUNT = 32
MIN_UPDATE_COUNT = 3
HEAVY_CLIPPING_RATIO = 2.0  # Of the median gradient norm to `clip_norm`.

logger = structlog.get_logger()


class UpdateClipper:
    """The threads of concurrent jobs may call `clip_update`."""

    def __init__(self) -> None:
        self._ratios: deque[float] = deque(maxlen=WINDOW_UPDATE_COUNT)
        self._fault: ConnectionFault | None = None

    def clip_update(
        self, update: Update, base: ModelSlice | None, table: TensorTable, status: RoundStatus
    ) -> Update:
        """Raises InputError as `bound_update` does."""
        bounded, gradient_norm = bound_update(update, base, table, status.clip_norm, status.max_weight)
        self._ratios.append(gradient_norm / status.clip_norm)
        ratio = statistics.median_low(self._ratios.copy())
        if ratio < HEAVY_CLIPPING_RATIO or len(self._ratios) < MIN_UPDATE_COUNT:
            self._fault = None
        elif self._fault is None:
            self._fault = _describe_clipping(ratio, status.clip_norm, find_largest_gradient(update, table))
            logger.warning("heavy_clipping", error=self._fault.error, fix=self._fault.fix)
        return bounded

    def find_fault(self) -> ConnectionFault | None:
        return self._fault


def _describe_clipping(ratio: float, clip_norm: float, tensor_name: str) -> ConnectionFault:
    error = f"the median update's norm is {ratio:.3g} times round.clip_norm={clip_norm:g}"
    fix = "raise round.clip_norm, or lower the trainer's learning rate"
    if tensor_name:
        error += f"; the tensor that changes most is {tensor_name!r}"
        fix += "; a buffer needs `cluster init --tensor-kind`"
    return ConnectionFault(FaultCause.HEAVY_CLIPPING, error, fix)
