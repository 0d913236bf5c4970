"""Answers to `FetchModel`: the steps since the gateway's version, or else its blocks in float32.

Near a round's end, every gateway sends a *held* fetch, which waits here for the publication. The time from
then until the last reply is part of the round's delay. So a fetch is parsed on arrival, and one task and one
read of the metadata store answer all that were held. All dense gateways get the same encoded reply.
"""

import asyncio
import math
from bisect import bisect_left
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.coordinator.api.gateway.forwarding import UNAVAILABLE_REPLY
from joulefed.coordinator.api.gateway.replies import (
    ModelReply,
    ModelSelection,
    ReplyCallback,
    ServiceReply,
    StepSelection,
)
from joulefed.coordinator.log.blob_cache import BlobCache
from joulefed.coordinator.log.formats import BlobReader, Model
from joulefed.coordinator.log.history import find_model
from joulefed.coordinator.log.records import ROUND_KEY, View, decode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import InputError, UnavailableError
from joulefed.learning.blocks import VALUE_DTYPE, Blocks, parse_block_gaps, parse_blocks
from joulefed.learning.steps import StepParts, extend_to_chunk_end
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import MAX_FETCH_BYTES, FetchModel, Rejected
from joulefed.protocol.outcomes import ErrorCode
from joulefed.protocol.settings import ModelLayout
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.refs import BlobRef

MAX_STEP_COUNT = 64  # Behind the newest version. At 1 bit, about 50 steps are as large as a copy.
MAX_UNCHUNKED_STEP_COUNT = 16  # Each costs a compression per reply, and memory until the next version.


class _Link(NamedTuple):
    """A version's step from its predecessor."""

    version_id: int
    base: BlobRef
    step: StepParts
    size_bytes: float  # For the whole model.


class FetchService:
    def __init__(self, read_blob: BlobReader) -> None:
        self._read_blob = read_blob
        self._models = BlobCache(VersionReader(read_blob).read_model, capacity=1)
        self._kept_models = BlobCache(VersionReader(read_blob).read_model, capacity=2)
        self._kept_refs: dict[int, BlobRef] = {}  # By version.
        self._links = BlobCache(self._read_link, MAX_STEP_COUNT)
        self._newest: BlobRef | None = None
        # The newest step of the whole model, which every dense gateway gets. By version and `base_id`.
        self._shared_replies: dict[tuple[int, int], StepSelection] = {}

    async def build_reply(self, view: View, request: FetchModel, blocks: Blocks) -> ModelReply:
        """Return the `blocks` of `request`, in the version of `view`."""
        if view.round.model != self._newest:
            self._newest = view.round.model
            self._links.clear()
            self._shared_replies.clear()
        layout = view.control.model.layout
        version = view.round.version if request.version is None else request.version
        is_newest = version == view.round.version
        ref = view.round.model if is_newest else await self._find_kept_model(view, version)
        version_id = 0
        if request.base_id is not None:
            key = (version, request.base_id)
            shared = self._shared_replies.get(key)
            if shared and is_newest and _can_share_reply(shared, request, blocks):
                return shared
            version_id = get_version_id(ref)
            links = await self._list_links(view, ref, request.base_id)
            reply = (
                None if links is None else _select_steps(version, version_id, links, request, blocks, layout)
            )
            if reply and is_newest and reply.is_urgent and len(reply.blocks) == layout.block_count:
                self._shared_replies[key] = reply
            if reply:
                return reply
            block_bytes = layout.block_size * VALUE_DTYPE.itemsize
            blocks = blocks[: math.ceil((request.max_bytes or MAX_FETCH_BYTES) / block_bytes)]
        model = await (self._models if is_newest else self._kept_models).get_value(ref)
        return ModelSelection(version, model.get_weights(), blocks, version_id)

    async def _find_kept_model(self, view: View, version: int) -> BlobRef:
        kept_versions = view.round.training.kept_versions
        if version not in kept_versions:
            raise InputError(f"version={version} is not the newest, the best or the pinned one")
        ref = self._kept_refs.get(version) or await find_model(self._read_blob, view, version)
        self._kept_refs = {key: item for key, item in self._kept_refs.items() if key in kept_versions}
        self._kept_refs[version] = ref
        return ref

    async def _list_links(self, view: View, ref: BlobRef, base_id: int) -> list[_Link] | None:
        """Return the steps after `base_id`, oldest first, or None if they do not reach back to it."""
        layout = view.control.model.layout
        remaining_bytes = float(layout.block_count * layout.block_size * VALUE_DTYPE.itemsize)
        unchunked_count = 0
        links: list[_Link] = []
        while get_version_id(ref) != base_id:
            has_room = len(links) < MAX_STEP_COUNT and unchunked_count < MAX_UNCHUNKED_STEP_COUNT
            if not has_room or remaining_bytes <= 0 or ref.round_id < view.control.pruned_round_id:
                return None
            link = await self._links.get_value(ref)
            if link is None:
                return None
            links.append(link)
            remaining_bytes -= link.size_bytes
            unchunked_count += not link.step.is_chunked
            ref = link.base
        return links[::-1]

    async def _read_link(self, ref: BlobRef) -> _Link | None:
        model = decode_stored(await self._read_blob(ref), Model)
        if model.step is None:
            return None
        parts = model.step.parts
        size_bytes = sum(len(part.data) + len(part.buffers) for part in parts)
        return _Link(get_version_id(ref), model.step.base, StepParts(parts, model.layout), size_bytes)


def _can_share_reply(reply: StepSelection, request: FetchModel, blocks: Blocks) -> bool:
    return (
        len(blocks) == len(reply.blocks)
        and reply.estimated_bytes <= (request.max_bytes or MAX_FETCH_BYTES)
        and (request.accepts_chunks or not any(step.is_chunked for step in reply.steps))
    )


def _select_steps(
    version: int,
    version_id: int,
    links: list[_Link],
    request: FetchModel,
    blocks: Blocks,
    layout: ModelLayout,
) -> StepSelection | None:
    """Return as much of `links` as fits about `request.max_bytes`, or None if a copy must be sent."""
    steps = [link.step for link in links]
    size_bytes = sum(step.estimate_size(blocks) for step in steps)
    has_chunks = any(step.is_chunked for step in steps)
    if size_bytes >= len(blocks) * layout.block_size * VALUE_DTYPE.itemsize:
        return None
    if has_chunks and not request.accepts_chunks:
        return None
    max_bytes = request.max_bytes or MAX_FETCH_BYTES
    if size_bytes <= max_bytes:
        return StepSelection(version, steps, blocks, version_id)
    block_count = math.ceil(max_bytes * len(blocks) / size_bytes)
    if not has_chunks:
        return StepSelection(version, steps, blocks[:block_count], version_id)
    # A chunk cannot be divided, so a gateway that is far behind gets only its oldest steps at a time.
    blocks = blocks[: extend_to_chunk_end(blocks, block_count, layout)]
    totals_bytes = list(accumulate(step.estimate_size(blocks) for step in steps))
    step_count = bisect_left(totals_bytes, max_bytes) + 1
    reached_id = links[step_count - 1].version_id if step_count < len(steps) else 0
    return StepSelection(version, steps[:step_count], blocks, version_id, reached_id)


@dataclass(eq=False, slots=True)
class _Fetch:
    request: FetchModel
    blocks: Blocks
    send_reply: ReplyCallback
    reply: ServiceReply = UNAVAILABLE_REPLY


class FetchQueue:
    def __init__(self, tracker: ViewTracker, service: FetchService) -> None:
        self._tracker = tracker
        self._service = service
        self._held: dict[_Fetch, asyncio.TimerHandle] = {}
        self._held_round_id: int | None = None  # A task waits for the end of this round.
        self._tasks = BackgroundTasks()

    def add_fetch(self, request: FetchModel, send_reply: ReplyCallback) -> None:
        view, entry = self._tracker.view, self._tracker.view.round
        try:
            blocks = parse_requested_blocks(request, view.control.model.layout)
        except InputError as error:
            send_reply(Rejected(ErrorCode.MALFORMED, str(error)))
            return
        fetch = _Fetch(replace(request, block_gaps=()), blocks, send_reply)
        if not request.hold_s or entry.has_ended or entry.version != request.min_version:
            self._release_fetch(fetch)
            return
        self._held[fetch] = asyncio.get_running_loop().call_later(request.hold_s, self._release_fetch, fetch)
        if self._held_round_id != entry.round_id:
            self._held_round_id = entry.round_id
            self._tasks.start_task(self._answer_after_round(entry.round_id))

    def _release_fetch(self, fetch: _Fetch) -> None:
        self._held.pop(fetch, None)
        self._tasks.start_task(self._answer_fetches([fetch]))

    async def _answer_after_round(self, round_id: int) -> None:
        while (view := self._tracker.view).round.round_id == round_id and not view.round.has_ended:
            await self._tracker.wait_for_change(view, ROUND_KEY)
        held, self._held = self._held, {}
        for timer in held.values():
            timer.cancel()
        await self._answer_fetches(list(held))

    async def _answer_fetches(self, fetches: list[_Fetch]) -> None:
        """After an `UnavailableError`, the remaining `fetches` are told to retry."""
        try:
            view = await self._tracker.read_view()
            for fetch in fetches:
                require_version(view, fetch.request.min_version)
                try:
                    fetch.reply = await self._service.build_reply(view, fetch.request, fetch.blocks)
                except InputError as error:
                    fetch.reply = Rejected(ErrorCode.MALFORMED, str(error))
        finally:
            for fetch in fetches:
                fetch.send_reply(fetch.reply)


def require_version(view: View, min_version: int) -> View:
    if view.round.version < min_version:
        raise UnavailableError(
            f"version={view.round.version} is below the client's min_version={min_version}"
        )
    return view


def get_version_id(ref: BlobRef) -> int:
    """Return 52 bits of the blob's digest: unlike a version number, they differ between two clusters."""
    return int(ref.digest[:13], 16) or 1


def parse_requested_blocks(request: FetchModel, layout: ModelLayout) -> Blocks:
    if request.block_gaps and request.blocks is not None:
        raise InputError("FetchModel has both blocks and block_gaps")
    if request.block_gaps:
        return parse_block_gaps(request.block_gaps, layout)
    if request.blocks is None:
        return get_table(layout).all_blocks
    return parse_blocks(request.blocks, layout)
