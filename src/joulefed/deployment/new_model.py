"""The request that adds a model. It is built on the workstation, so no replica imports the trainer."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from joulefed.deployment.certificates import Authority
from joulefed.deployment.trainer_packages import sign_package
from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import VALUE_DTYPE
from joulefed.learning.job_context import get_hyperparameter_defaults
from joulefed.learning.trainer import Trainer
from joulefed.modelfile import create_initial_weights, read_tensor_kinds, read_tensor_shapes
from joulefed.protocol.models import DEFAULT_LABEL_KIND, Trial
from joulefed.protocol.operator import NewModel
from joulefed.protocol.settings import ModelSettings


def build_new_model(
    name: str,
    model: ModelSettings,
    settings: Mapping[str, Any],
    label_kind: str = DEFAULT_LABEL_KIND,
    trial: Trial | None = None,
    trainer: Trainer | None = None,
) -> NewModel:
    """`settings` are the model's own round settings, with at least `quorum`. See also `attach_package`."""
    trainer = trainer or load_trainer(model)
    specification = replace(
        model,
        initial_weights=None,
        tensor_shapes=read_tensor_shapes(model),
        tensor_kinds=read_tensor_kinds(model),
    )
    return NewModel(
        name,
        trial,
        specification=specification,
        weights=create_initial_weights(model, trainer).astype(VALUE_DTYPE).tobytes(),
        settings=dict(settings),
        label_kind=label_kind,
        channel_names=tuple(trainer.channel_names),
        hyperparameter_defaults=get_hyperparameter_defaults(trainer),
    )


def attach_package(request: NewModel, wheel: bytes, authority: Authority) -> NewModel:
    """Return `request` with the signed `wheel`, which the cluster then delivers to the gateways."""
    package = sign_package(authority, wheel, request.name, request.label_kind, request.specification)
    return replace(request, package=package, wheel=wheel)
