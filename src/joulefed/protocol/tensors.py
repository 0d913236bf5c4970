"""The named tensors of a model, as the coordinator describes them to gateways."""

from enum import StrEnum

import msgspec

from joulefed.protocol.fields import Count

TENSOR_PROTOCOL_VERSION = 4  # The first whose gateways know the kinds of tensors, and dithering.


class TensorKind(StrEnum):
    """How a tensor's updates are bounded, coded and applied (docs/reference/rounding.md)."""

    GRADIENT = "gradient"
    MEAN = "mean"  # A running mean, in units of the standard deviation that its sibling variance gives.
    VARIANCE = "variance"  # A running statistic that is never negative.
    STATISTIC = "statistic"  # Any other running statistic.
    COUNTER = "counter"
    CONSTANT = "constant"  # A mask, a table of indexes, or padding.


STATISTIC_KINDS = (TensorKind.MEAN, TensorKind.VARIANCE, TensorKind.STATISTIC)


class Tensor(msgspec.Struct, frozen=True, array_like=True):
    name: str
    shape: tuple[Count, ...]
    kind: TensorKind = TensorKind.GRADIENT
    # A statistic's updates have the unit 1 in a cluster created before release 0.5.0, as its gateways assume.
    is_absolute: bool = False
