"""What a trainer with `hyperparameter_defaults` learns about a job, besides its data."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec

from joulefed.errors import InputError
from joulefed.protocol.hyperparameters import Hyperparameters


class JobContext(NamedTuple):
    round_id: int
    hyperparameters: Mapping[str, Any]  # `train_slice` gets every name of `hyperparameter_defaults`.


FIRST_CONTEXT = JobContext(1, {})


def get_hyperparameter_defaults(trainer: object) -> Hyperparameters | None:
    """Return None for a trainer whose `train_slice` takes no context. Raises InputError if invalid."""
    defaults = getattr(trainer, "hyperparameter_defaults", None)
    try:
        return None if defaults is None else msgspec.convert(dict(defaults), Hyperparameters)
    except (TypeError, ValueError, msgspec.ValidationError) as error:
        raise InputError(f"hyperparameter_defaults={defaults!r} is invalid: {error}") from error


def change_hyperparameters(
    defaults: Hyperparameters | None, current: Hyperparameters, changes: object
) -> Hyperparameters:
    """Return `current` with `changes`, each converted to the type of its default. None removes one."""
    if not isinstance(changes, dict):
        raise InputError(f"hyperparameters={changes!r} is not a table; set hyperparameters.NAME=VALUE")
    defaults = defaults or {}
    result = dict(current)
    for name, value in changes.items():
        if value is None and (name in defaults or name in current):
            result.pop(name, None)
        elif name not in defaults:
            known = ", ".join(defaults) or "none"
            raise InputError(f"{name!r} is not in the trainer's hyperparameter_defaults, which has {known}")
        else:
            try:
                result[name] = msgspec.convert(value, type(defaults[name]), strict=False)
            except msgspec.ValidationError as error:
                raise InputError(f"hyperparameters.{name}={value!r}: {error}") from error
    return result
