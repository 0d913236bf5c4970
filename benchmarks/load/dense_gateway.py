"""Gateways of a dense model, thousands of which share one process's payloads and decoded versions.

Sealing a dense batch costs milliseconds, and a version takes megabytes. So each process seals a few batches
of each size before the round, through the product's functions, and its gateways send those payloads under
their own members. Each distinct part of a version is decoded once. A gateway waits for the CPU time that
these steps took.
"""

import asyncio
import bisect
import tempfile
import time
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from joulefed.gateway.backhaul.sealing import SealTerms
from joulefed.learning.aggregation import Update
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import Batch, Member, ModelTerms, RoundStatus
from joulefed.protocol.settings import ModelLayout
from load.farm_round import StormGateway
from load.shared_versions import SharedDownload, get_shared_versions
from load.updates import NormalUpdates, UpdateSource
from tests.support.sealing import create_parts, create_sealer

STATISTICS_PATH = Path(__file__).with_name("update_statistics.npz")  # From `update_statistics.py`.
MEMBER_COUNTS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32)  # A batch has the payload of the next lower count.
NETWORK_TRAINER = "disease_network:NetworkTrainer"  # The built-in one takes no noise.
VARIANT_COUNT = 3  # Payloads per member count, process and round.


@cache
def _load_statistics() -> dict[str, np.ndarray]:
    with np.load(STATISTICS_PATH) as arrays:
        return dict(arrays)


def draw_initial_weights(parameter_count: int, seed: int) -> np.ndarray:
    return 0.05 * np.random.default_rng(seed).standard_normal(parameter_count, np.float32)


def draw_network_update(random: np.random.Generator, layout: ModelLayout) -> np.ndarray:
    """Draw an update with the block magnitudes and the value distributions of a recorded one."""
    statistics = _load_statistics()
    sample = random.integers(len(statistics["block_rms"]))
    block_rms = statistics["block_rms"][sample].astype(np.float32)
    quantiles = statistics["quantiles"][sample].astype(np.float32)  # (group_count, quantile_count)
    recorded_blocks = np.arange(layout.block_count) * len(block_rms) // layout.block_count
    groups = recorded_blocks * len(quantiles) // len(block_rms)
    ranks = random.integers(quantiles.shape[1], size=(layout.block_count, layout.block_size))
    delta = quantiles[groups[:, None], ranks] * block_rms[recorded_blocks, None]
    return delta * np.float32(np.sqrt(len(block_rms) * 256 / delta.size))  # The recorded norm, at any size.


class NetworkUpdates(UpdateSource):
    """Updates like the example network's, which the gateway's own sealer noises and codes by default."""

    quorum = 1  # It sets the noise.

    def build_batch(self, status: RoundStatus, sensors: list[int], precision_bits: int) -> Batch:
        self._delta = draw_network_update(self._random, self._layout)
        parts = create_parts([self.create_update(self.slices[sensor]) for sensor in sensors])
        table = get_table(self._layout)
        model = ModelTerms(quorum=self.quorum)
        terms = SealTerms(status.round_id, status.version, precision_bits, status.clip_norm, table, model)
        with tempfile.TemporaryDirectory() as directory:
            return create_sealer(Path(directory)).seal_batch(parts, terms)

    def create_update(self, blocks: np.ndarray) -> Update:
        return Update(blocks, self._delta, float(self._random.integers(1, 50)))


class _Payload(NamedTuple):
    batch: Batch
    sealing_s: float


class _PayloadPool:
    """One round's payloads, by member count and variant. A new precision replaces them."""

    def __init__(self, source_type: type[UpdateSource], layout: ModelLayout, seed: int) -> None:
        sensor_ids = [f"sensor-{index}" for index in range(MEMBER_COUNTS[-1])]
        blocks = np.arange(layout.block_count, dtype=np.uint32)
        self._source = source_type(sensor_ids, np.tile(blocks, (len(sensor_ids), 1)), layout, seed)
        self._payloads: dict[tuple, _Payload] = {}
        self._round_index = -1

    def prepare_payloads(
        self, round_index: int, status: RoundStatus, precision_bits: int, quorum: int
    ) -> None:
        if round_index != self._round_index:
            self._source.quorum = quorum
            self._round_index = round_index
            self._payloads.clear()
            for member_count in MEMBER_COUNTS:
                for variant in range(VARIANT_COUNT):
                    self.get_payload(status, member_count, variant, precision_bits)

    def get_payload(
        self, status: RoundStatus, member_count: int, variant: int, precision_bits: int
    ) -> _Payload:
        member_count = MEMBER_COUNTS[bisect.bisect_right(MEMBER_COUNTS, member_count) - 1]
        key = (member_count, variant, precision_bits, status.clip_norm)
        if key not in self._payloads:
            started_at_s = time.thread_time()
            batch = self._source.build_batch(status, list(range(member_count)), precision_bits)
            self._payloads[key] = _Payload(batch, time.thread_time() - started_at_s)
        return self._payloads[key]


_pools: dict[tuple[type[UpdateSource], int], _PayloadPool] = {}  # With the model's id.


class PooledUpdates(UpdateSource):
    payload_source_type: type[UpdateSource] = NetworkUpdates

    def __init__(
        self, sensor_ids: Sequence[str], slices: np.ndarray, layout: ModelLayout, seed: int, model_id: int = 0
    ) -> None:
        super().__init__(sensor_ids, slices[:1], layout, seed)
        self._model_id = model_id
        self.slices = slices
        self.used_blocks = slices[0]
        self.sealing_s = 0.0  # Of the last batch.
        key = (self.payload_source_type, model_id)
        if key not in _pools:
            _pools[key] = _PayloadPool(self.payload_source_type, layout, seed + 2**32 * model_id)
        self.pool = _pools[key]

    def create_update(self, blocks: np.ndarray) -> Update:
        raise TypeError("pooled payloads have no separate updates")

    def build_batch(self, status: RoundStatus, sensors: list[int], precision_bits: int) -> Batch:
        variant = int(self._random.integers(VARIANT_COUNT))
        batch, self.sealing_s = self.pool.get_payload(status, len(sensors), variant, precision_bits)
        weights = [member.weight for member in batch.members]
        while len(weights) < len(sensors):  # Halving a weight keeps the payload's total.
            half_weight = weights.pop(0) / 2
            weights += [half_weight, half_weight]
        members = [
            Member(self._sensor_ids[sensor], weight) for sensor, weight in zip(sensors, weights, strict=True)
        ]
        return replace(
            batch,
            round_id=status.round_id,
            base_version=status.version,
            members=members,
            model_id=self._model_id,
        )


class PooledNormalUpdates(PooledUpdates):
    payload_source_type = NormalUpdates


class SharingGateway(StormGateway):
    """One gateway per process fetches version 0. The others start with its copy, as after a restart."""

    update_source_type = PooledUpdates
    download_type = SharedDownload

    async def fetch_first_version(self) -> None:
        versions = get_shared_versions(self.layout)
        async with versions.first_fetch_lock:
            if versions.first_model is None:
                await self.fetch_version()
                versions.first_model = self.model
        self.model = versions.first_model
        await super().fetch_first_version()

    async def prepare_round(self) -> None:
        quorum = self.farm.scenario.build_round_settings().quorum
        self.updates.pool.prepare_payloads(self._round_id, self.status, self.precision_bits, quorum)
        await super().prepare_round()

    async def upload_batch(self, batch: Batch) -> bool:
        if not batch.model_id:
            await asyncio.sleep(self.updates.sealing_s)
        return await super().upload_batch(batch)

    def get_decoding_delay(self) -> float:
        return get_shared_versions(self.layout).decoding_s
