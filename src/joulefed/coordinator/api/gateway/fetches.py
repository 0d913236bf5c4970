"""Answers to `FetchModel`: the steps since the gateway's version, or else its blocks in float32.

Near a round's end, every gateway sends a *held* fetch, which waits here for the publication. The time from
then until the last reply is part of the round's delay. So a fetch is parsed on arrival, and one task and one
read of the metadata store answer all that were held. All dense gateways get the same encoded reply.
"""

import asyncio
import dataclasses
import math
from bisect import bisect_left
from dataclasses import dataclass
from functools import partial
from itertools import accumulate
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.coordinator.api.gateway.forwarding import UNAVAILABLE_REPLY
from joulefed.coordinator.api.gateway.replies import (
    ModelReply,
    ModelSelection,
    PackedSelection,
    ReplyCallback,
    ServiceReply,
    StepSelection,
    measure_steps,
)
from joulefed.coordinator.log.blob_cache import BlobCache
from joulefed.coordinator.log.catalog import ModelState
from joulefed.coordinator.log.formats import BlobReader, Model, get_version_id
from joulefed.coordinator.log.history import find_model
from joulefed.coordinator.log.records import ROUND_KEY, View, decode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import InputError, UnavailableError
from joulefed.learning.blocks import VALUE_DTYPE, Blocks, parse_block_gaps, parse_blocks
from joulefed.learning.packed_values import PACKED_FRACTION, PackedValues
from joulefed.learning.steps import StepParts, extend_to_chunk_end
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import MAX_FETCH_BYTES, FetchModel, ModelStep, Rejected, Step
from joulefed.protocol.outcomes import ErrorCode
from joulefed.protocol.settings import ModelLayout
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.refs import BlobRef

MAX_STEP_COUNT = 64  # Behind the newest version. At 1 bit, about 50 steps are as large as a copy.
MAX_UNCHUNKED_STEP_COUNT = 16  # Each costs a compression per reply, and memory until the next version.
MAX_COMBINED_REPLY_COUNT = 32  # Farms differ in their models, but most have the same few.


class _Link(NamedTuple):
    """A version's step from its predecessor."""

    version_id: int
    base: BlobRef
    step: StepParts
    parts: tuple[Step, ...]  # For the whole model.


class FetchService:
    def __init__(self, read_blob: BlobReader) -> None:
        self._read_blob = read_blob
        self._servers: dict[int, _VersionServer] = {}  # By model id.
        # Shared replies with the steps of other models, by the ids of all their versions.
        self._combined_replies: dict[tuple[tuple[int, int], ...], StepSelection] = {}
        self._record: BlobRef | None = None

    async def build_reply(self, view: View, request: FetchModel, blocks: Blocks) -> ModelReply:
        """Return the `blocks` of `request`, in the version of `view`."""
        if view.round.record != self._record:
            self._record = view.round.record
            self._combined_replies.clear()
            self._servers = {
                key: item for key, item in self._servers.items() if key in view.control.active_models
            }
        server = self._get_server(request.model_id)
        reply = await server.build_reply(view, request, blocks)
        if not request.other_models or not isinstance(reply, StepSelection):
            return reply
        steps = await self._list_other_steps(view, request)
        if not steps:
            return reply
        combined = dataclasses.replace(reply, other_models=steps)
        if not server.is_shared(reply, request) or len(self._combined_replies) >= MAX_COMBINED_REPLY_COUNT:
            return combined
        versions = ((step.model_id, step.version_id) for step in steps)
        key = ((request.base_id or 0, reply.version_id), *versions)
        return self._combined_replies.setdefault(key, combined)

    async def _list_other_steps(self, view: View, request: FetchModel) -> tuple[ModelStep, ...]:
        steps = []
        remaining_bytes = MAX_FETCH_BYTES
        for item in request.other_models:
            if item.model_id in view.control.active_models:
                step = await self._get_server(item.model_id).find_newest_step(view, item.base_id)
                size_bytes = measure_steps(step.steps) if step else 0
                if step and size_bytes <= remaining_bytes:
                    steps.append(step)
                    remaining_bytes -= size_bytes
        return tuple(steps)

    def _get_server(self, model_id: int) -> "_VersionServer":
        if model_id not in self._servers:
            self._servers[model_id] = _VersionServer(self._read_blob, model_id)
        return self._servers[model_id]


class _VersionServer:
    """The cached versions and steps of one model."""

    def __init__(self, read_blob: BlobReader, model_id: int) -> None:
        self._read_blob = read_blob
        self._model_id = model_id
        self._models = BlobCache(partial(_read_values, VersionReader(read_blob)), capacity=1)
        self._kept_models = BlobCache(partial(_read_values, VersionReader(read_blob)), capacity=2)
        self._kept_refs: dict[int, BlobRef] = {}  # By version.
        self._links = BlobCache(self._read_link, MAX_STEP_COUNT)
        self._newest: BlobRef | None = None
        # The newest step of the whole model, which every dense gateway gets. By version and `base_id`.
        self._shared_replies: dict[tuple[int, int], StepSelection] = {}

    async def build_reply(self, view: View, request: FetchModel, blocks: Blocks) -> ModelReply:
        state = self._follow_newest(view)
        entry = view.control.models[self._model_id]
        if entry.is_deleted:
            raise InputError(f"every version of model {entry.name!r} has been pruned")
        layout = entry.specification.layout
        version = state.version if request.version is None else request.version
        is_newest = version == state.version
        ref = state.blob if is_newest else await self._find_kept_model(view, version)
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
            if reply and is_newest and _is_last_step(reply) and len(reply.blocks) == layout.block_count:
                self._shared_replies[key] = reply
            if reply:
                return reply
            block_bytes = layout.block_size * VALUE_DTYPE.itemsize
            blocks = blocks[: math.ceil((request.max_bytes or MAX_FETCH_BYTES) / block_bytes)]
        values = await (self._models if is_newest else self._kept_models).get_value(ref)
        span = range(blocks.item(0), blocks.item(-1) + 1)
        if request.accepts_packed_values and version_id and len(span) == len(blocks):
            return PackedSelection(version, values, span, version_id, request.is_urgent)
        return ModelSelection(version, values.weights, blocks, version_id, request.is_urgent)

    def is_shared(self, reply: StepSelection, request: FetchModel) -> bool:
        return reply is self._shared_replies.get((reply.version, request.base_id or 0))

    async def find_newest_step(self, view: View, base_id: int) -> ModelStep | None:
        """Return the newest version's step, if it has one that starts at `base_id`."""
        state = self._follow_newest(view)
        if get_version_id(state.blob) == base_id:
            return None
        link = await self._links.get_value(state.blob)
        if link is None or get_version_id(link.base) != base_id:
            return None
        return ModelStep(self._model_id, state.version, link.version_id, link.parts)

    def _follow_newest(self, view: View) -> ModelState:
        state = view.round.models[self._model_id]
        if state.blob != self._newest:
            self._newest = state.blob
            self._links.clear()
            self._shared_replies.clear()
        return state

    async def _find_kept_model(self, view: View, version: int) -> BlobRef:
        kept_versions = view.round.models[self._model_id].training.kept_versions
        if version not in kept_versions:
            raise InputError(f"version={version} is not the newest, the best or the pinned one")
        ref = self._kept_refs.get(version) or await find_model(self._read_blob, view, version, self._model_id)
        self._kept_refs = {key: item for key, item in self._kept_refs.items() if key in kept_versions}
        self._kept_refs[version] = ref
        return ref

    async def _list_links(self, view: View, ref: BlobRef, base_id: int) -> list[_Link] | None:
        """Return the steps after `base_id`, oldest first, or None if they do not reach back to it."""
        layout = view.control.models[self._model_id].specification.layout
        min_round_id = view.control.get_retention(self._model_id).round_id
        remaining_bytes = float(layout.block_count * layout.block_size * VALUE_DTYPE.itemsize)
        unchunked_count = 0
        links: list[_Link] = []
        while get_version_id(ref) != base_id:
            has_room = len(links) < MAX_STEP_COUNT and unchunked_count < MAX_UNCHUNKED_STEP_COUNT
            if not has_room or remaining_bytes <= 0 or ref.round_id < min_round_id:
                return None
            link = await self._links.get_value(ref)
            if link is None:
                return None
            links.append(link)
            remaining_bytes -= measure_steps(link.parts)
            unchunked_count += not link.step.is_chunked
            ref = link.base
        return links[::-1]

    async def _read_link(self, ref: BlobRef) -> _Link | None:
        model = decode_stored(await self._read_blob(ref), Model)
        if model.step is None:
            return None
        parts = model.step.parts
        return _Link(get_version_id(ref), model.step.base, StepParts(parts, model.layout), parts)


async def _read_values(reader: VersionReader, ref: BlobRef) -> PackedValues:
    return PackedValues((await reader.read_model(ref)).get_weights())


def _is_last_step(reply: StepSelection) -> bool:
    return len(reply.steps) <= 1 and not reply.reached_id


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
    copy_fraction = PACKED_FRACTION if has_chunks and request.accepts_packed_values else 1.0
    if size_bytes >= copy_fraction * len(blocks) * layout.block_size * VALUE_DTYPE.itemsize:
        return None
    if has_chunks and not request.accepts_chunks:
        return None
    max_bytes = request.max_bytes or MAX_FETCH_BYTES
    is_urgent = request.is_urgent or len(steps) <= 1
    if size_bytes <= max_bytes:
        return StepSelection(version, steps, blocks, version_id, is_urgent=is_urgent)
    block_count = math.ceil(max_bytes * len(blocks) / size_bytes)
    if not has_chunks:
        return StepSelection(version, steps, blocks[:block_count], version_id, is_urgent=is_urgent)
    # A chunk cannot be divided, so a gateway that is far behind gets only its oldest steps at a time.
    blocks = blocks[: extend_to_chunk_end(blocks, block_count, layout)]
    totals_bytes = list(accumulate(step.estimate_size(blocks) for step in steps))
    step_count = bisect_left(totals_bytes, max_bytes) + 1
    reached_id = links[step_count - 1].version_id if step_count < len(steps) else 0
    return StepSelection(version, steps[:step_count], blocks, version_id, reached_id, is_urgent=is_urgent)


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
        view = self._tracker.view
        entry = view.round
        if request.model_id not in entry.models:
            self._tasks.start_task(self._add_fetch_after_read(request, send_reply))
            return
        try:
            blocks = parse_requested_blocks(
                request, view.control.models[request.model_id].specification.layout
            )
        except InputError as error:
            send_reply(Rejected(ErrorCode.MALFORMED, str(error)))
            return
        fetch = _Fetch(replace(request, block_gaps=()), blocks, send_reply)
        if (
            not request.hold_s
            or entry.has_ended
            or entry.models[request.model_id].version != request.min_version
        ):
            self._release_fetch(fetch)
            return
        self._held[fetch] = asyncio.get_running_loop().call_later(request.hold_s, self._release_fetch, fetch)
        if self._held_round_id != entry.round_id:
            self._held_round_id = entry.round_id
            self._tasks.start_task(self._answer_after_round(entry.round_id))

    async def _add_fetch_after_read(self, request: FetchModel, send_reply: ReplyCallback) -> None:
        """The model may be newer than this process's view."""
        try:
            view = await self._tracker.read_view()
        except UnavailableError:
            send_reply(UNAVAILABLE_REPLY)
            return
        if request.model_id in view.round.models:
            self.add_fetch(request, send_reply)
        else:
            send_reply(Rejected(ErrorCode.MALFORMED, f"no model has model_id={request.model_id}"))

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
        """After an `UnavailableError`, the remaining `fetches` are told to retry, like one that is ahead."""
        try:
            view = await self._tracker.read_view()
            for fetch in fetches:
                if view.round.models[fetch.request.model_id].version < fetch.request.min_version:
                    continue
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


def parse_requested_blocks(request: FetchModel, layout: ModelLayout) -> Blocks:
    if request.block_gaps and request.blocks is not None:
        raise InputError("FetchModel has both blocks and block_gaps")
    if request.block_gaps:
        return parse_block_gaps(request.block_gaps, layout)
    if request.blocks is None:
        return get_table(layout).all_blocks
    return parse_blocks(request.blocks, layout)
