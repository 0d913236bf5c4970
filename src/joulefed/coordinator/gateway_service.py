"""Answers to gateway requests, whatever transport carries them."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable
from typing import cast

import msgspec
import structlog

from joulefed.coordinator.batches import find_member_indexes, refuse_batch
from joulefed.coordinator.blob_cache import BlobCache
from joulefed.coordinator.formats import Model, RoundReceipts
from joulefed.coordinator.metrics import count_reply
from joulefed.coordinator.partition import Partition
from joulefed.coordinator.queueing import build_overload_reply
from joulefed.coordinator.records import View, decode_stored
from joulefed.coordinator.replies import ModelSelection, ServiceReply
from joulefed.coordinator.rounds import build_round_status
from joulefed.coordinator.worker import Worker
from joulefed.errors import InputError, UnavailableError
from joulefed.learning.blocks import parse_blocks
from joulefed.protocol.codec import decode_request
from joulefed.protocol.messages import (
    Batch,
    CheckIns,
    Expired,
    FetchModel,
    Receipt,
    Refused,
    Rejected,
    Request,
    Retry,
    RoundChanged,
    WatchRound,
)
from joulefed.protocol.outcomes import ErrorCode, RefusalReason, RetryCause
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.timeouts import wait_for_event
from joulefed.tls import Identity

MAX_REQUESTS_PER_GATEWAY = 64  # Unanswered at one time.
RETRY_AFTER_S = 0.2
_UNAVAILABLE = Retry(RetryCause.UNAVAILABLE, RETRY_AFTER_S)


class GatewayService:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._tracker = worker.tracker
        self._tasks = BackgroundTasks()
        self._models = BlobCache(worker.blobs.read_blob, lambda data: decode_stored(data, Model), capacity=2)
        self._receipts = BlobCache(worker.blobs.read_blob, _decode_receipts, capacity=4)
        self._request_counts: Counter[str] = Counter()

    @property
    def max_request_bytes(self) -> int:
        """The size of a dense batch, plus 8 MiB for its members or for the largest list of check-ins."""
        layout = self._tracker.view.control.model.layout
        return layout.block_count * (4 * layout.block_size + 12) + 8 * 2**20

    def submit_message(self, sender: Identity, data: bytes | memoryview) -> asyncio.Future[ServiceReply]:
        """Start on the encoded request `data`. A future, unlike a coroutine, costs no task per check-in."""
        outcome = self._route_message(sender, data)
        if isinstance(outcome, asyncio.Future):
            future = outcome
        else:
            future = asyncio.Future()
            future.set_result(outcome)

        def finish_request(_: object) -> None:
            self._request_counts[sender.serial] -= 1
            if not future.cancelled():
                _record_reply(sender, future.result())

        self._request_counts[sender.serial] += 1
        future.add_done_callback(finish_request)
        return future

    def _route_message(
        self, sender: Identity, data: bytes | memoryview
    ) -> ServiceReply | asyncio.Future[ServiceReply]:
        if sender.serial in self._tracker.view.control.revoked_serials:
            return Rejected(ErrorCode.FORBIDDEN, f"certificate {sender.serial} is revoked")
        if self._request_counts[sender.serial] >= MAX_REQUESTS_PER_GATEWAY:
            return build_overload_reply()
        try:
            request = decode_request(data)
        except (msgspec.DecodeError, ValueError, OverflowError, RecursionError) as error:
            return Rejected(ErrorCode.MALFORMED, str(error)[:300])
        return self._route_request(sender, request)

    def _route_request(
        self, sender: Identity, request: Request
    ) -> ServiceReply | asyncio.Future[ServiceReply]:
        owner, view = self._worker.owner, self._tracker.view
        if isinstance(request, FetchModel):
            return self._start_read(self._fetch_model(request))
        if owner is None:
            return Retry(RetryCause.NOT_OWNER, RETRY_AFTER_S, self._get_owner_hint())
        if isinstance(request, WatchRound):
            return self._start_read(self._watch_round(request))
        if isinstance(request, Batch) and (
            owner.partition.is_round_archived(request.round_id)
            or request.round_id < view.control.restored_round_id
        ):
            return self._start_read(self._refuse_archived_batch(owner.partition, sender, request))
        if isinstance(request, CheckIns) and request.min_version > view.round.version:
            return self._start_read(self._route_after_read(sender, request))
        return cast("asyncio.Future[ServiceReply]", owner.submit_request(sender, request))

    def _get_owner_hint(self) -> str | None:
        """Return no name from an outdated view, which could keep a gateway away from the real owner."""
        config, owner = self._worker.config, self._tracker.view.heads[self._worker.index].owner
        is_current = time.monotonic() - self._tracker.current_at_s < config.failover_timeout_s
        return owner if is_current and owner != config.name else None

    def _start_read(self, operation: Awaitable[ServiceReply]) -> asyncio.Future[ServiceReply]:
        async def convert_errors() -> ServiceReply:
            try:
                return await operation
            except UnavailableError:
                return _UNAVAILABLE
            except InputError as error:
                return Rejected(ErrorCode.MALFORMED, str(error))

        return self._tasks.start_task(convert_errors())

    async def _route_after_read(self, sender: Identity, request: CheckIns) -> ServiceReply:
        require_version(await self._tracker.read_view(), request.min_version)
        outcome = self._route_request(sender, request)
        return await outcome if isinstance(outcome, asyncio.Future) else outcome

    async def _fetch_model(self, request: FetchModel) -> ServiceReply:
        layout = self._tracker.view.control.model.layout
        blocks = None if request.blocks is None else parse_blocks(request.blocks, layout)
        view = require_version(await self._tracker.read_view(), request.min_version)
        model = await self._models.get_value(view.round.model)
        return ModelSelection(model.version, model.get_weights(), blocks)

    async def _watch_round(self, request: WatchRound) -> ServiceReply:
        arrived_at_s = time.monotonic()
        if self._tracker.view.status_revision == request.revision:
            await wait_for_event(self._tracker.status_changed, request.timeout_s)
        view = require_version(await self._tracker.read_view(arrived_at_s), request.min_version)
        return RoundChanged(build_round_status(view, self._tracker.clock.get_time()))

    async def _refuse_archived_batch(
        self, partition: Partition, sender: Identity, batch: Batch
    ) -> ServiceReply:
        """An archived round's receipts are final, so even a former owner can answer without a swap."""
        restored_round_id = self._tracker.view.control.restored_round_id
        if batch.round_id < max(partition.position.retained_round_id, restored_round_id):
            return Expired()
        retained = partition.retained_rounds.get(batch.round_id)
        receipts = await self._receipts.get_value(retained.receipts) if retained and retained.receipts else {}
        sensors = find_member_indexes(partition.registry, sender.farm_id, batch)
        return refuse_batch(batch, sensors, receipts, RefusalReason.LATE)


def require_version(view: View, min_version: int) -> View:
    if view.round.version < min_version:
        raise UnavailableError(
            f"version={view.round.version} is below the client's min_version={min_version}"
        )
    return view


def _record_reply(sender: Identity, reply: ServiceReply) -> None:
    count_reply(reply)
    refusals = reply.refusals if isinstance(reply, Refused) else ()
    if refusals and any(refusal.reason is RefusalReason.INVALID_UPDATE for refusal in refusals):
        structlog.get_logger().warning("invalid_update", farm_id=sender.farm_id, gateway_id=sender.name)


def _decode_receipts(data: bytes) -> dict[int, Receipt]:
    batches = decode_stored(data, RoundReceipts).batches
    return {sensor: receipt for receipt, sensors in batches for sensor in sensors}
