"""Answers to `FetchModel`: the steps since the gateway's version, or else its blocks in float32."""

import math
from typing import NamedTuple

import numpy as np

from joulefed.coordinator.api.gateway.replies import DecodedStep, ModelReply, ModelSelection, StepSelection
from joulefed.coordinator.log.blob_cache import BlobCache
from joulefed.coordinator.log.formats import BlobReader, Model
from joulefed.coordinator.log.records import View, decode_stored
from joulefed.coordinator.log.versions import VersionReader, decode_step
from joulefed.errors import InputError
from joulefed.learning.blocks import VALUE_DTYPE, Blocks, parse_block_gaps, parse_blocks
from joulefed.protocol.messages import MAX_FETCH_BYTES, FetchModel
from joulefed.protocol.settings import ModelLayout
from joulefed.storage.refs import BlobRef

MAX_STEP_COUNT = 16  # Per reply. Each costs the worker a compression, and memory until the next version.


class _Link(NamedTuple):
    """A version's step from its predecessor."""

    base: BlobRef
    step: DecodedStep
    block_bytes: float  # The mean compressed size of a block that the step changes.


class FetchService:
    def __init__(self, read_blob: BlobReader) -> None:
        self._read_blob = read_blob
        self._models = BlobCache(VersionReader(read_blob).read_model, capacity=1)
        self._links = BlobCache(self._read_link, MAX_STEP_COUNT)
        self._newest: BlobRef | None = None

    async def build_reply(self, view: View, request: FetchModel) -> ModelReply:
        """Return the requested blocks of the version in `view`, or raise InputError."""
        ref, version, layout = view.round.model, view.round.version, view.control.model.layout
        blocks = _select_blocks(request, layout)
        version_id = 0
        if request.base_id is not None:
            version_id, copy_bytes = get_version_id(ref), layout.block_size * VALUE_DTYPE.itemsize
            links = await self._list_links(view, request.base_id, copy_bytes)
            block_bytes = copy_bytes if links is None else sum(link.block_bytes for link in links)
            if block_bytes:
                blocks = blocks[: math.ceil((request.max_bytes or MAX_FETCH_BYTES) / block_bytes)]
            if links is not None:
                return StepSelection(version, [link.step for link in links], blocks, version_id)
        return ModelSelection(version, (await self._models.get_value(ref)).get_weights(), blocks, version_id)

    async def _list_links(self, view: View, base_id: int, max_block_bytes: int) -> list[_Link] | None:
        """Return the steps after `base_id`, oldest first; None if there are none or a copy is smaller."""
        ref = view.round.model
        if ref != self._newest:
            self._newest = ref
            self._links.clear()
        links: list[_Link] = []
        while get_version_id(ref) != base_id:
            is_readable = len(links) < MAX_STEP_COUNT and ref.round_id >= view.control.pruned_round_id
            if not is_readable or (link := await self._links.get_value(ref)) is None:
                return None
            links.append(link)
            ref = link.base
        return links[::-1] if sum(link.block_bytes for link in links) < max_block_bytes else None

    async def _read_link(self, ref: BlobRef) -> _Link | None:
        model = decode_stored(await self._read_blob(ref), Model)
        if model.step is None:
            return None
        rounded = decode_step(model.step, model.layout)
        block_bytes = len(model.step.data) / max(int(np.count_nonzero(rounded.scales)), 1)
        return _Link(model.step.base, DecodedStep(rounded, model.step.data), block_bytes)


def get_version_id(ref: BlobRef) -> int:
    """Return 52 bits of the blob's digest: unlike a version number, they differ between two clusters."""
    return int(ref.digest[:13], 16) or 1


def _select_blocks(request: FetchModel, layout: ModelLayout) -> Blocks:
    if request.block_gaps and request.blocks is not None:
        raise InputError("FetchModel has both blocks and block_gaps")
    if request.block_gaps:
        return parse_block_gaps(request.block_gaps, layout)
    if request.blocks is None:
        return np.arange(layout.block_count, dtype=np.uint32)
    return parse_blocks(request.blocks, layout)
