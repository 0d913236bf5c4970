"""Stored versions: each is a full copy, or its predecessor plus a rounded step."""

import asyncio
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.coordinator.log.formats import BlobReader, Model, StoredStep
from joulefed.coordinator.log.records import decode_stored
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.steps import add_whole_step, compute_version, encode_step
from joulefed.learning.tensors import TensorTable
from joulefed.runtime.threads import run_computation
from joulefed.storage.refs import BlobRef

# Bounds the steps that one read adds up. The full copies cost 0.5 bits per parameter and version.
FULL_COPY_INTERVAL = 64


class _Version(NamedTuple):
    ref: BlobRef
    model: Model  # With `values`.


class VersionReader:
    """Keeps the version that it read last, so that reading the next one adds a single step."""

    def __init__(self, read_blob: BlobReader) -> None:
        self._read_blob = read_blob
        self._last: _Version | None = None

    async def read_model(self, ref: BlobRef) -> Model:
        """Return the model of `ref` with its `values`, whether or not its blob holds them."""
        last = self._last
        models: list[Model] = []
        next_ref: BlobRef | None = ref
        while next_ref is not None:
            model = last.model if last and last.ref == next_ref else await self._read_stored(next_ref)
            models.append(model)
            next_ref = None if model.values or model.step is None else model.step.base
        model = models[0]
        if not model.values:
            weights = models.pop().get_weights().copy()
            for step in filter(None, (item.step for item in reversed(models))):
                add_whole_step(weights, step.parts)
                await asyncio.sleep(0)  # The steps of a large model would otherwise delay heartbeats.
            model = replace(model, values=weights.tobytes())
        self._last = _Version(ref, model)
        return model

    async def build_successor(
        self, base_ref: BlobRef, sums: Accumulator, table: TensorTable, precision_bits: int, round_id: int
    ) -> Model:
        """Return what to store for the version that adds the mean of `sums` to `base_ref`."""
        base = await self._read_stored(base_ref)
        model = Model(
            round_id=round_id, version=base.version + 1, layout=base.layout, has_buffers=table.has_buffers
        )
        if precision_bits == 32:
            weights = (await self.read_model(base_ref)).get_weights()
            weights = await run_computation(
                partial(compute_version, weights, sums, table, precision_bits, round_id)
            )
            return replace(model, values=weights.tobytes())
        base_weights = (await self.read_model(base_ref)).get_weights() if table.has_statistics else None
        parts = await run_computation(
            partial(encode_step, sums, base_weights, table, precision_bits, round_id)
        )
        model = replace(model, step=StoredStep.pack_parts(base_ref, parts))
        if step_count := (base.step_count + 1) % FULL_COPY_INTERVAL:
            return replace(model, step_count=step_count)
        weights = (await self.read_model(base_ref)).get_weights().copy()
        add_whole_step(weights, parts)
        return replace(model, values=weights.tobytes())

    async def _read_stored(self, ref: BlobRef) -> Model:
        return decode_stored(await self._read_blob(ref), Model)


async def find_full_copy(read_blob: BlobReader, ref: BlobRef) -> BlobRef:
    """Return the oldest blob that reading the version of `ref` needs."""
    while not (model := decode_stored(await read_blob(ref), Model)).values and model.step is not None:
        ref = model.step.base
    return ref
