"""The requests with which the leader collects a closed round's sums.

Each names a partition's last segment with updates, which the close has frozen. An owner answers only if its
own sums end there, so the leader can trust even a deposed one.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from joulefed.protocol.fields import Count, Counter
from joulefed.protocol.models import DEFAULT_MODEL_ID, ModelId
from joulefed.protocol.operator import Parameters

_Digest = Annotated[str, Meta(max_length=64)]
_Factor = Annotated[float, Meta(ge=0, le=1)]


class SharesQuery(Parameters, frozen=True):
    digest: _Digest
    model_id: ModelId = DEFAULT_MODEL_ID


class SharesReply(msgspec.Struct, frozen=True):
    process_id: int  # Distinguishes the worker processes of one replica.
    summed_batch_count: int
    shares: bytes | None  # `learning.farm_weights.Shares`; None while the owner is still summing.


class SumsQuery(Parameters, frozen=True):
    """A tree. The process that owns the partitions of `digests` adds their sums and those of `children`."""

    digests: Annotated[dict[Count, _Digest], Meta(min_length=1)]  # By partition.
    children: tuple["SumsQuery", ...] = ()
    model_id: ModelId = DEFAULT_MODEL_ID  # The same in the whole tree.


class CorrectionQuery(Parameters, frozen=True):
    digest: _Digest
    scales: dict[Counter, _Factor | dict[Counter, _Factor]]  # `learning.farm_weights.FarmScales`.
    model_id: ModelId = DEFAULT_MODEL_ID
