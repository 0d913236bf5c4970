"""A gateway's sealer without the gateway, for tests and benchmarks."""

from importlib.util import find_spec

import pytest

from joulefed.config import ReplicaAddress, TlsFiles
from joulefed.gateway.backhaul.sealing import BatchSealer
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.update_pool import PartialSum
from joulefed.learning.noise import WeightedDays
from joulefed.protocol.settings import ModelSettings

needs_accountant = pytest.mark.skipif(not find_spec("opendp"), reason="needs joulefed[accountant]")


def create_sealer(data_directory, get_unix_time=lambda: 1e9, **settings):
    """Return the sealer of a custom model. `settings` are those of gateway.toml."""
    data_directory.mkdir(exist_ok=True)
    config = GatewayConfig(
        partition_count=1,
        replicas=(ReplicaAddress("unused", "127.0.0.1", 1),),
        tls=TlsFiles(data_directory, data_directory, data_directory),
        farm_id="farm",
        gateway_id="gateway",
        data_directory=data_directory,
        **{"model": ModelSettings(trainer="custom:Trainer")} | settings,
    )
    return BatchSealer(config, get_unix_time)


def create_zero_bytes(count):
    """Return bytes for which `draw_normals` yields zeros."""
    return b"\xff" * count


def create_parts(updates, day_count=32):
    """Return the input of `seal_batch` for `updates`, whose sensors are s0, s1 and so on."""
    return [
        PartialSum({f"s{index}": WeightedDays(update.weight, day_count)}, update)
        for index, update in enumerate(updates)
    ]
