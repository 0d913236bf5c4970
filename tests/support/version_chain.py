"""A chain of versions in memory, each from a random update of every block."""

import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.formats import Model
from joulefed.coordinator.log.records import Control, View, encode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.coordinator.state.rounds import build_initial_round
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.steps import compute_version
from joulefed.learning.tensors import get_table
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from tests.faults.checker.steps import round_step


class VersionChain:
    """`weights` holds each version as the documented rule gives it."""

    def __init__(self, layout, seed=0):
        self.layout = layout
        self.blobs, self.refs = {}, []
        self._random = np.random.default_rng(seed)
        self.weights = [self._random.normal(size=(layout.block_count, layout.block_size)).astype(np.float32)]
        self._store_model(Model(round_id=0, version=0, layout=layout, values=self.weights[0].tobytes()))

    @property
    def view(self):
        settings = RoundSettings(quorum=1)
        layout = self.layout
        model = ModelSettings(
            parameter_count=layout.block_count * layout.block_size, block_size=layout.block_size
        )
        control = Control(partition_count=1, model=model, settings=settings, is_paused=False)
        entry = build_initial_round(settings, self.refs[-1], self.refs[-1], 0.0)
        return View(
            revisions={},
            round=replace(entry, version=len(self.refs) - 1),
            control=replace(control, pruned_round_id=min(ref.round_id for ref in self.blobs)),
            heads=[],
        )

    async def read_blob(self, ref):
        return self.blobs[ref]

    async def publish_versions(self, *precisions):
        for precision_bits in precisions:
            sums, round_id = Accumulator(self.layout), len(self.refs)
            sums.sums[1:], sums.weights[1:] = self._random.normal(size=sums.sums[1:].shape), 4.0
            reader = VersionReader(self.read_blob)
            self._store_model(
                await reader.build_successor(
                    self.refs[-1], sums, get_table(self.layout), precision_bits, round_id
                )
            )
            step = round_step(sums.sums / 4, precision_bits, round_id)
            self.weights.append((self.weights[-1] + step).astype(np.float32))

    async def publish_dense_versions(self, count):
        """Every block has the same weight, so each step is dithered, in chunks."""
        table = get_table(self.layout)
        for _ in range(count):
            sums, round_id = Accumulator(self.layout), len(self.refs)
            sums.sums[:], sums.weights[:] = self._random.normal(size=sums.sums.shape), 4.0
            reader = VersionReader(self.read_blob)
            self._store_model(await reader.build_successor(self.refs[-1], sums, table, 1, round_id))
            self.weights.append(compute_version(self.weights[-1], sums, table, 1, round_id))

    def _store_model(self, model):
        data = encode_stored(model)
        self.refs.append(BlobRef(0, BlobKind.MODEL, model.round_id, compute_digest(data)))
        self.blobs[self.refs[-1]] = data
