"""Importing the trainer that the settings name into this process."""

import math
import os
import pkgutil
from pathlib import Path

from joulefed.errors import InputError
from joulefed.isolation.calls import TrainerDescription
from joulefed.learning.disease import DiseaseTrainer
from joulefed.learning.job_context import get_hyperparameter_defaults
from joulefed.learning.labels import accepts_randomized_labels
from joulefed.learning.metrics import get_metric_ranges
from joulefed.learning.plausibility import get_channel_ranges
from joulefed.learning.series import MAX_TIME_S
from joulefed.learning.trainer import Trainer
from joulefed.protocol.settings import ModelSettings

REQUIRED_METHOD_NAMES = tuple(
    name for name, member in vars(Trainer).items() if callable(member) and not name.startswith("_")
)
OPTIONAL_METHOD_NAMES = ("fit_corrections", "compute_metrics")


def load_trainer(settings: ModelSettings) -> Trainer:
    """Import `settings.trainer`, a `module:factory`, and call the factory with the model's layout."""
    setting = f"model.trainer={settings.trainer!r}"
    if ":" not in settings.trainer:
        raise InputError(f"{setting} is not of the form module:factory")
    try:
        trainer: Trainer = pkgutil.resolve_name(settings.trainer)(settings.layout)
    except ModuleNotFoundError as error:
        raise InputError(f"{setting}: {error}; install it or add its directory to PYTHONPATH") from error
    except (AttributeError, ImportError, TypeError, ValueError) as error:
        raise InputError(f"{setting}: {error}") from error
    missing = [name for name in vars(Trainer) if not name.startswith("_") and not hasattr(trainer, name)]
    if missing:
        raise InputError(f"{setting} returned an object without {', '.join(missing)}")
    check_attributes(trainer)
    return trainer


def check_attributes(trainer: Trainer) -> None:
    """Raise InputError if an attribute is invalid."""
    channel_names = trainer.channel_names
    if isinstance(channel_names, str) or len(channel_names) == 0:
        raise InputError(f"channel_names={channel_names!r} is not a tuple of one or more names")
    if not 0 <= trainer.history_s <= MAX_TIME_S:
        raise InputError(f"history_s={trainer.history_s} is not between 0 and {MAX_TIME_S}")
    low, high = trainer.observation_range
    if not low < high:
        raise InputError(f"observation_range=({low}, {high}) is not (lowest, highest)")
    if accepts_randomized_labels(trainer) and math.isinf(high - low):
        raise InputError(f"observation_range=({low}, {high}) must be finite with accepts_randomized_labels")
    get_channel_ranges(trainer)
    get_hyperparameter_defaults(trainer)
    get_metric_ranges(trainer)


def is_in_directory(trainer_name: str, directory: Path) -> bool:
    """Return whether `trainer_name` is MODULE:FACTORY, with a module or package of `directory`.

    A dotted FACTORY could reach any module that MODULE imports.
    """
    module_name, _, factory_name = trainer_name.partition(":")
    names = module_name.split(".")
    if not all(name.isidentifier() for name in (*names, factory_name)):
        return False
    paths = (directory / f"{names[0]}.py", directory / names[0] / "__init__.py")
    return any(map(os.path.isfile, paths))


def describe_trainer(trainer: Trainer) -> TrainerDescription:
    low, high = trainer.observation_range
    return TrainerDescription(
        channel_names=tuple(map(str, trainer.channel_names)),
        history_s=int(trainer.history_s),
        observation_range=(float(low), float(high)),
        accepts_randomized_labels=accepts_randomized_labels(trainer),
        channel_ranges={
            str(trainer.channel_names[index]): tuple(map(float, limits))
            for index, limits in get_channel_ranges(trainer).items()
        },
        metric_ranges={
            str(name): (float(limits[0]), float(limits[1]))
            for name, limits in get_metric_ranges(trainer).items()
        },
        hyperparameter_defaults=get_hyperparameter_defaults(trainer),
        optional_method_names=tuple(
            name for name in OPTIONAL_METHOD_NAMES if callable(getattr(trainer, name, None))
        ),
    )


def has_built_in_slices(settings: ModelSettings) -> bool:
    """Return whether the trainer chooses slices as `DiseaseTrainer` does. In 0.1.0 they had plot blocks."""
    return getattr(load_trainer(settings).choose_blocks, "__func__", None) is DiseaseTrainer.choose_blocks
