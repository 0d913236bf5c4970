"""Importing the trainer that the settings name into this process."""

import pkgutil

from joulefed.errors import InputError
from joulefed.learning.disease import DiseaseTrainer
from joulefed.learning.job_context import get_hyperparameter_defaults
from joulefed.learning.metrics import get_metric_ranges
from joulefed.learning.plausibility import get_channel_ranges
from joulefed.learning.trainer import Trainer
from joulefed.protocol.settings import ModelSettings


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
    get_channel_ranges(trainer)
    get_hyperparameter_defaults(trainer)
    get_metric_ranges(trainer)
    return trainer


def has_built_in_slices(settings: ModelSettings) -> bool:
    """Return whether the trainer chooses slices as `DiseaseTrainer` does. In 0.1.0 they had plot blocks."""
    return getattr(load_trainer(settings).choose_blocks, "__func__", None) is DiseaseTrainer.choose_blocks
