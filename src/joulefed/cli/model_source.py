"""Where `model predict` gets its model: a gateway's disk, the cluster, or an exported file."""

from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from joulefed.cli.connection import call_cluster
from joulefed.client.versions import CachedModel
from joulefed.config import ConfigKind, load_config
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.model_cache import load_cached_model
from joulefed.learning.blocks import Values
from joulefed.modelfile import load_model
from joulefed.protocol.settings import ModelSettings


class ModelSource(NamedTuple):
    settings: ModelSettings
    model: CachedModel
    sensors: tuple[SensorRecord, ...] = ()
    gateway: GatewayConfig | None = None

    @property
    def farm_id(self) -> str | None:
        return self.gateway.farm_id if self.gateway else None


def load_model_source(config_path: Path | None, model_path: Path | None, trainer: str | None) -> ModelSource:
    """Take the settings from `config_path` and the weights from `model_path`. Either alone gives both."""
    if config_path is not None:
        is_gateway = load_config(config_path, ConfigKind).gateway_id is not None
        source = (_load_gateway_source if is_gateway else _load_cluster_source)(config_path, model_path)
    elif model_path is not None:
        source = _load_file_source(model_path)
    else:
        raise InputError(
            "pass --config with a gateway's or an operator's file, or --model with an exported model"
        )
    return source._replace(
        settings=msgspec.structs.replace(source.settings, trainer=trainer or source.settings.trainer)
    )


def _load_gateway_source(config_path: Path, model_path: Path | None) -> ModelSource:
    gateway = load_config(config_path, GatewayConfig)
    model = (
        _load_file(model_path, gateway.model)
        if model_path
        else load_cached_model(gateway.data_directory, gateway.model)
    )
    if model is None:
        raise InputError(f"{gateway.data_directory} holds no model yet: run the gateway, or pass --model")
    with FarmStore(gateway.data_directory) as store:
        store.remove_plot_blocks(gateway.model)
        return ModelSource(gateway.model, model, tuple(store.list_sensors()), gateway)


def _load_cluster_source(config_path: Path, model_path: Path | None) -> ModelSource:
    settings = call_cluster(config_path, lambda client: client.get_status(include_replicas=False)).model
    if model_path is not None:
        return ModelSource(settings, _load_file(model_path, settings))
    return ModelSource(
        settings, wrap_weights(*call_cluster(config_path, lambda client: client.fetch_model()))
    )


def _load_file_source(model_path: Path) -> ModelSource:
    weights, version = load_model(model_path)
    if weights.ndim != 2 or weights.size == 0:
        raise InputError(
            f"{model_path}: weights have shape {weights.shape}, expected (block_count, block_size)"
        )
    settings = ModelSettings(parameter_count=weights.size, block_size=weights.shape[1])
    return ModelSource(settings, wrap_weights(version, weights))


def _load_file(model_path: Path, settings: ModelSettings) -> CachedModel:
    weights, version = load_model(model_path, settings.layout)
    return wrap_weights(version, weights)


def wrap_weights(version: int | None, weights: Values) -> CachedModel:
    return CachedModel(version or 0, np.arange(len(weights), dtype=np.uint32), weights)
