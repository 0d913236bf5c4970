"""Where `model predict` gets its model: a gateway's disk, the cluster, or an exported file."""

from collections.abc import Callable, Sequence
from datetime import tzinfo
from functools import partial
from pathlib import Path
from typing import NamedTuple, cast

import msgspec
import numpy as np

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import check_default_model, fetch_model_status
from joulefed.client.versions import CachedModel
from joulefed.config import ConfigKind, load_config
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig, ModelConfig
from joulefed.gateway.forecast.guard import IDENTITY_FILE_NAME, SERVED_FILE_NAME
from joulefed.gateway.forecast.prediction import Predictor
from joulefed.gateway.jobs.delivered_code import DeliveredCode
from joulefed.gateway.jobs.model_trainers import find_local_code
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord, assign_slices
from joulefed.gateway.store.model_cache import load_cached_model
from joulefed.gateway.store.model_catalog import load_catalog
from joulefed.gateway.store.package_serials import PackageSerials
from joulefed.isolation.trainer import IsolatedTrainer
from joulefed.learning.blocks import Values
from joulefed.learning.trainer import Trainer
from joulefed.modelfile import load_model
from joulefed.protocol.messages import CatalogEntry
from joulefed.protocol.models import DEFAULT_MODEL_NAME
from joulefed.protocol.operator import ModelStatus
from joulefed.protocol.settings import ModelSettings
from joulefed.runtime.file_identity import is_file_copy


class ModelSource(NamedTuple):
    settings: ModelSettings
    model: CachedModel
    sensors: tuple[SensorRecord, ...] = ()
    gateway: GatewayConfig | None = None
    gateway_model: ModelConfig | None = None
    trainer: Trainer | None = None  # Of an added model. The default one's is imported from `settings`.

    @property
    def farm_id(self) -> str | None:
        return self.gateway.farm_id if self.gateway else None

    def create_predictor(
        self, readings_path: Path, mappings: Sequence[str], time_zone: tzinfo | None
    ) -> Predictor:
        return Predictor(
            self.settings,
            self.model,
            self.sensors,
            readings_path,
            mappings,
            self.farm_id,
            time_zone,
            self.trainer,
        )


def load_model_source(
    config_path: Path | None, model_path: Path | None, trainer: str | None, name: str = DEFAULT_MODEL_NAME
) -> ModelSource:
    """Take the settings from `config_path` and the weights from `model_path`. Either alone gives both."""
    settings = gateway = gateway_model = None
    load_trainer: Callable[[], IsolatedTrainer] | None = None
    if config_path and load_config(config_path, ConfigKind).gateway_id is not None:
        gateway = load_config(config_path, GatewayConfig)
        gateway_model = gateway.default_model
        if name == DEFAULT_MODEL_NAME and model_path is None and load_catalog(gateway).models:
            _find_catalog_entry(gateway, name)  # The files of a retired one remain.
        if name != DEFAULT_MODEL_NAME:
            entry = _find_catalog_entry(gateway, name)
            gateway_model = gateway.describe_model(entry)
            load_trainer = partial(_load_gateway_trainer, gateway, entry)
        settings = gateway_model.settings
    elif config_path:
        status = fetch_model_status(config_path, name)
        check_default_model(config_path, name, may_be_retired=True)
        settings = status.specification
        if status.package is not None:
            load_trainer = partial(_fetch_trainer, config_path, status)
    elif name != DEFAULT_MODEL_NAME:
        raise InputError("--name needs --config; for a file alone, pass --trainer")
    if model_path:
        settings, model = _load_file(model_path, settings, checks_trainer=trainer is None)
    elif config_path is None or settings is None:
        raise InputError(
            "pass --config with a gateway's or an operator's file, or --model with an exported model"
        )
    else:
        model = _load_newest_model(gateway_model) if gateway_model else _fetch_newest_model(config_path, name)
    settings = msgspec.structs.replace(settings, trainer=trainer or settings.trainer)
    added_trainer = cast(Trainer, load_trainer()) if load_trainer and trainer is None else None
    if gateway is None or gateway_model is None:
        return ModelSource(settings, model, trainer=added_trainer)
    with FarmStore(gateway.data_directory) as store:
        store.remove_plot_blocks(gateway.model)
        sensors = assign_slices(gateway_model, store.list_sensors())
    return ModelSource(settings, model, tuple(sensors), gateway, gateway_model, added_trainer)


def _find_catalog_entry(gateway: GatewayConfig, name: str) -> CatalogEntry:
    entries = {entry.name: entry for entry in load_catalog(gateway).models}
    if name not in entries:
        raise InputError(
            f"the gateway has no model with name={name!r}, only {', '.join(entries)}: pass --name"
        )
    return entries[name]


def _load_gateway_trainer(gateway: GatewayConfig, entry: CatalogEntry) -> IsolatedTrainer:
    """The same checks and sandbox apply as in the daemon."""
    settings = gateway.describe_model(entry).settings
    if entry.package is None:
        return IsolatedTrainer(settings, find_local_code(gateway, settings)).load_attributes()
    delivered = DeliveredCode(gateway, entry, entry.package)
    delivered.check_signature(PackageSerials(gateway))
    return IsolatedTrainer(settings, delivered.unpack_code()).load_attributes()


def _fetch_trainer(config_path: Path, model: ModelStatus) -> IsolatedTrainer:
    from joulefed.deployment.trainer_packages import fetch_package, load_packaged_trainer  # Slow to import.

    wheel = call_cluster(config_path, lambda client: fetch_package(client, model))
    return load_packaged_trainer(wheel, model.specification)


def _fetch_newest_model(config_path: Path, name: str) -> CachedModel:
    return wrap_weights(*call_cluster(config_path, lambda client: client.fetch_model(name=name)))


def _load_newest_model(config: ModelConfig) -> CachedModel:
    directory = config.directory
    if is_file_copy(directory / IDENTITY_FILE_NAME):
        raise InputError(
            f"{directory} is a copy, so its model may be older than one already shown: "
            "run the gateway with forecast_port until its forecast has a version, or pass --model"
        )
    model = load_cached_model(directory, config.settings) or load_cached_model(
        directory, config.settings, SERVED_FILE_NAME
    )
    if model is None:
        raise InputError(f"{directory} holds no model yet: run the gateway, or pass --model")
    return model


def _load_file(
    path: Path, settings: ModelSettings | None, checks_trainer: bool
) -> tuple[ModelSettings, CachedModel]:
    """Without `settings`, the trainer is the built-in one and the layout is the file's."""
    trainer = (settings or ModelSettings()).trainer if checks_trainer else None
    weights, version = load_model(path, settings.layout if settings else None, trainer)
    if weights.ndim != 2 or weights.size == 0:
        raise InputError(f"{path}: weights have shape {weights.shape}, expected (block_count, block_size)")
    settings = settings or ModelSettings(parameter_count=weights.size, block_size=weights.shape[1])
    return settings, wrap_weights(version, weights)


def wrap_weights(version: int | None, weights: Values) -> CachedModel:
    return CachedModel(version or 0, np.arange(len(weights), dtype=np.uint32), weights)
