"""The settings of a custom trainer. Every gateway gets them in every round, so they are small."""

from typing import Annotated

from msgspec import Meta

from joulefed.protocol.fields import MAX_QUANTITY

MAX_HYPERPARAMETER_COUNT = 16

HyperparameterName = Annotated[str, Meta(pattern=r"^[a-z][a-z0-9_]{0,31}\Z")]
HyperparameterValue = (
    bool
    | Annotated[int, Meta(gt=-(2**53), lt=2**53)]
    | Annotated[float, Meta(ge=-MAX_QUANTITY, le=MAX_QUANTITY)]
    | Annotated[str, Meta(max_length=32)]
)
Hyperparameters = Annotated[
    dict[HyperparameterName, HyperparameterValue], Meta(max_length=MAX_HYPERPARAMETER_COUNT)
]
