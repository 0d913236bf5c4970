"""Field types with the limits that decoding enforces. Every bounded float rejects NaN and infinity."""

from typing import Annotated

from msgspec import Meta

MAX_QUANTITY = 1e12

Name = Annotated[str, Meta(min_length=1, max_length=64)]
Count = Annotated[int, Meta(ge=0, lt=2**31)]
PositiveCount = Annotated[int, Meta(ge=1, lt=2**31)]
Counter = Annotated[int, Meta(ge=0, lt=2**53)]
NonNegative = Annotated[float, Meta(ge=0, le=MAX_QUANTITY)]
Positive = Annotated[float, Meta(gt=0, le=MAX_QUANTITY)]
