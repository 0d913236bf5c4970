"""Answers to gateway requests, whatever transport carries them."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import cache, partial
from operator import eq

import msgspec
import structlog

from joulefed.coordinator.api.gateway.fetches import FetchQueue, FetchService, require_version
from joulefed.coordinator.api.gateway.forwarding import UNAVAILABLE_REPLY, Forwarder
from joulefed.coordinator.api.gateway.link_pacing import LinkPacer
from joulefed.coordinator.api.gateway.replies import PackageSelection, ReplyCallback, ServiceReply
from joulefed.coordinator.api.gateway.uploads import UploadAdmission
from joulefed.coordinator.api.gateway.watches import RoundWatches
from joulefed.coordinator.log.blob_cache import BlobCache
from joulefed.coordinator.log.formats import BlobReader, Checkpoint, RoundReceipts
from joulefed.coordinator.log.records import decode_stored
from joulefed.coordinator.state.batches import find_member_indexes, refuse_batch
from joulefed.coordinator.state.catalog import build_catalog
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import Registry, decode_registry
from joulefed.coordinator.worker.owner import RELEASED_REPLY
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.coordinator.worker.queueing import (
    CompactRequest,
    build_overload_reply,
    compact_request,
    expand_request,
)
from joulefed.protocol.codec import compute_partition, decode_request
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import (
    Batch,
    Catalog,
    CheckIns,
    Connect,
    Decisions,
    Declare,
    Declared,
    Expired,
    FetchCatalog,
    FetchModel,
    FetchPackage,
    Receipt,
    Refused,
    Rejected,
    Reply,
    Request,
    RequestUpload,
    Retry,
    WatchRound,
)
from joulefed.protocol.models import MAX_MODEL_COUNT
from joulefed.protocol.outcomes import ErrorCode, RefusalReason
from joulefed.protocol.streams import decode_forwarded_request
from joulefed.runtime.frames import FrameProtocol
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.pilot_marker import ClockGapDetector
from joulefed.storage.refs import BlobRef

MAX_REQUESTS_PER_GATEWAY = 64  # Unanswered at one time.
_DECODE_ERRORS = (msgspec.DecodeError, ValueError, OverflowError, RecursionError)
_FAILURE_TYPES = (Retry, Rejected, Refused)


class GatewayService:
    def __init__(
        self,
        worker: Worker,
        have_same_key: Callable[[str, str], bool] = eq,
        pacer: LinkPacer | None = None,
    ) -> None:
        self._worker = worker
        self._have_same_key = have_same_key  # Compares the serial numbers of two certificates.
        self._tracker = worker.tracker
        self._tasks = BackgroundTasks()
        self._fetches = FetchQueue(worker.tracker, FetchService(worker.blobs.read_blob))
        self._receipts = BlobCache(partial(_read_receipts, worker.blobs.read_blob), capacity=4)
        self._registries = BlobCache(partial(_read_registry, worker.blobs.read_blob), capacity=1)
        self._wheels = BlobCache(partial(_read_wheel, worker.blobs.read_blob), MAX_MODEL_COUNT)
        self._request_counts: Counter[str] = Counter()
        self.gap_detector = ClockGapDetector(worker.config, lambda: worker.membership)
        self._waiting_serials: set[str] = set()
        self._watches = RoundWatches(worker.tracker, self._find_denial)
        self.uploads = UploadAdmission(worker, pacer or LinkPacer())
        self.forwarder = Forwarder(worker, self._route_request)
        self._get_forwarder = cache(partial(Forwarder, worker, self._route_request))  # By other partition.
        worker.on_takeover = self.forwarder.follow_owner

    @property
    def max_request_bytes(self) -> int:
        """The size of a dense batch, plus 8 MiB for its members or for the largest list of check-ins."""
        layouts = (model.specification.layout for model in self._tracker.view.control.models.values())
        return max(layout.block_count * (4 * layout.block_size + 12) for layout in layouts) + 8 * 2**20

    def has_room_for_reports(self) -> bool:
        return self._worker.owner is None or self._worker.owner.has_room_for_reports

    def submit_message(
        self,
        sender: Identity,
        data: bytes | memoryview,
        send_reply: ReplyCallback,
        stream: FrameProtocol | None = None,
    ) -> None:
        """Start on the encoded request `data`. `send_reply` may be called before this returns.

        It is called once, except for a subscription that arrived on a `stream`.
        """
        request: Request | Rejected
        try:
            request = decode_request(data)
            _require_printable_names(request)
        except _DECODE_ERRORS as error:
            request = Rejected(ErrorCode.MALFORMED, str(error)[:300])
        if isinstance(request, WatchRound) and request.is_subscription and stream is not None:
            self._watches.add_watch(sender, request, send_reply, stream)
        else:
            self._admit_request(sender, request, send_reply)

    def record_clock_offset(self, sender: Identity, offset_s: float) -> None:
        """Record how far the clock of a gateway's stream is ahead, before each of its requests."""
        owner = self._worker.owner
        gateway = owner and owner.partition.registry.find_gateway(sender.farm_id, sender.name)
        declared_offset_s = gateway.entry.health.clock_offset_s if gateway and gateway.entry.health else None
        self.gap_detector.record_gateway_offset(sender.serial, offset_s, declared_offset_s or 0.0)

    def submit_forwarded_message(self, data: memoryview, send_reply: ReplyCallback) -> None:
        """Like `submit_message`, for a `ForwardedRequest`. The caller has checked that a replica sent it."""
        try:
            forwarded = decode_forwarded_request(data)
        except _DECODE_ERRORS as error:
            send_reply(Rejected(ErrorCode.MALFORMED, str(error)[:300]))
            return
        if forwarded.sender.role is not Role.GATEWAY:
            send_reply(
                Rejected(ErrorCode.FORBIDDEN, f"role {forwarded.sender.role} may not send gateway requests")
            )
        elif self._tracker.view.heads[self._worker.index].owner != self._worker.config.name:
            send_reply(RELEASED_REPLY)  # Two outdated views must not pass a request back and forth.
        else:
            self._admit_request(forwarded.sender, forwarded.request, send_reply)

    def _admit_request(
        self, sender: Identity, request: Request | Rejected, send_reply: ReplyCallback
    ) -> None:
        request_count = self._request_counts[sender.serial] = self._request_counts[sender.serial] + 1
        finish_request = partial(self._finish_request, sender, send_reply)
        if denial := self._find_denial(sender):
            finish_request(denial)
        elif request_count > MAX_REQUESTS_PER_GATEWAY:
            finish_request(build_overload_reply())
        elif isinstance(request, Rejected):
            finish_request(request)
        else:
            self._route_request(sender, request, finish_request)

    def _find_denial(self, sender: Identity) -> Rejected | Retry | None:
        control = self._tracker.view.control
        if sender.serial in control.revoked_serials:
            return Rejected(ErrorCode.FORBIDDEN, f"certificate {sender.serial} is revoked")
        return UNAVAILABLE_REPLY if control.awaits_revocations else None

    def _finish_request(self, sender: Identity, send_reply: ReplyCallback, reply: ServiceReply) -> None:
        """Every final reply follows a read or a swap, so the view has each revocation before the request."""
        if not isinstance(reply, Rejected) and self._find_denial(sender):
            reply = UNAVAILABLE_REPLY  # The request may have taken effect. Its retry is rejected.
        self._request_counts[sender.serial] -= 1
        if isinstance(reply, _FAILURE_TYPES):
            self._worker.metrics.count_failure(reply)
            _log_invalid_update(sender, reply)
        elif isinstance(reply, Decisions):
            reply = self.uploads.add_report_gap(reply)
        elif isinstance(reply, Declared):
            reply = msgspec.structs.replace(reply, unix_time_s=time.time())
        send_reply(reply)

    def _route_request(self, sender: Identity, request: Request, send_reply: ReplyCallback) -> None:
        owner, view = self._worker.owner, self._tracker.view
        index = compute_partition(sender.farm_id, len(view.heads))
        if denial := self._find_denial(sender):
            send_reply(denial)
        elif self.gap_detector.is_gateway_blocked(sender.serial) or (
            owner is not None
            and index == self._worker.index
            and self._must_wait_for_witness(owner.partition.registry, sender, request)
        ):
            send_reply(UNAVAILABLE_REPLY)
        elif isinstance(request, FetchModel):
            self._fetches.add_fetch(request, send_reply)
        elif isinstance(request, WatchRound):
            self._watches.add_watch(sender, request, send_reply)
        elif isinstance(request, FetchCatalog):
            self._start_read(self._read_catalog(sender, request), send_reply)
        elif isinstance(request, FetchPackage):
            self._start_read(self._read_package(request), send_reply)
        elif index != self._worker.index:
            self._get_forwarder(index).forward_request(sender, request, send_reply)
        elif owner is None:
            self.forwarder.forward_request(sender, request, send_reply)
        elif isinstance(request, RequestUpload):
            if request.size_bytes > self.max_request_bytes:
                send_reply(build_size_rejection(request.size_bytes, self.max_request_bytes))
            else:
                self.uploads.submit_request(sender, request, send_reply)
        elif isinstance(request, Batch) and (
            owner.partition.is_round_archived(request.round_id)
            or request.round_id < view.control.restored_round_id
        ):
            self._start_read(self._refuse_archived_batch(owner.partition, sender, request), send_reply)
        elif isinstance(request, CheckIns) and request.min_version > view.round.version:
            self._start_read(self._route_after_read(sender, request), send_reply)
        else:
            compact = compact_request(request)
            finish_request: Callable[[Reply], None]
            finish_request = partial(self._reroute_if_released, sender, compact, send_reply)
            if isinstance(request, Batch):
                finish_request = self.uploads.track_batch(sender, request, finish_request)
            owner.submit_request(sender, compact, finish_request)

    def _must_wait_for_witness(self, registry: Registry, sender: Identity, request: Request) -> bool:
        """Return whether `request` is a new gateway's write to a replica that may be an old snapshot."""
        gateway, detector = registry.find_gateway(sender.farm_id, sender.name), self.gap_detector
        # A growth does not wait for a later enrollment, which has another key.
        if gateway is not None and self._have_same_key(gateway.entry.serial, sender.serial):
            # It confirms nothing for others: a growth skips it if it was revoked since.
            must_wait = isinstance(request, CheckIns | Batch) and detector.is_gateway_unconfirmed(sender)
        else:
            if isinstance(request, Connect):
                detector.record_first_time(sender, request.unix_time_s)
            must_wait = (
                not isinstance(request, WatchRound | FetchModel | FetchCatalog | FetchPackage)
                and detector.is_unconfirmed()
            )
        if must_wait and sender.serial not in self._waiting_serials:
            self._waiting_serials.add(sender.serial)
            structlog.get_logger().warning(
                "new_gateway_waits",
                farm_id=sender.farm_id,
                gateway_id=sender.name,
                error="after a restart or a gap in its clock, this could be a snapshot from before a growth",
                fix="run `joulefed status` with the operator's bundle",
            )
        return must_wait

    def _reroute_if_released(
        self, sender: Identity, request: CompactRequest, send_reply: ReplyCallback, reply: ServiceReply
    ) -> None:
        if reply is RELEASED_REPLY:
            self._route_request(sender, expand_request(request), send_reply)
        else:
            send_reply(reply)

    def _start_read(self, operation: Awaitable[ServiceReply], send_reply: ReplyCallback) -> None:
        async def run_operation() -> None:
            reply: ServiceReply = UNAVAILABLE_REPLY
            try:
                reply = await operation
            finally:
                send_reply(reply)

        self._tasks.start_task(run_operation())

    async def _read_catalog(self, sender: Identity, request: FetchCatalog) -> Catalog | Retry:
        view = await self._tracker.read_view()
        if view.control.catalog_revision < request.min_revision:
            return UNAVAILABLE_REPLY
        return build_catalog(view, sender.farm_id)

    async def _read_package(self, request: FetchPackage) -> PackageSelection | Rejected:
        end = request.offset + request.size_bytes
        for model in (await self._tracker.read_view()).control.active_models.values():
            package = model.package
            if (
                model.package_blob
                and package
                and package.digest == request.digest
                and end <= package.size_bytes
            ):
                return PackageSelection(
                    (await self._wheels.get_value(model.package_blob))[request.offset : end]
                )
        return Rejected(
            ErrorCode.MALFORMED, f"no unretired model has {end} bytes with digest={request.digest}"
        )

    async def _route_after_read(self, sender: Identity, request: CheckIns) -> ServiceReply:
        require_version(await self._tracker.read_view(), request.min_version)
        reply: asyncio.Future[ServiceReply] = asyncio.Future()
        self._route_request(sender, request, reply.set_result)
        return await asyncio.shield(reply)

    async def _refuse_archived_batch(
        self, partition: Partition, sender: Identity, batch: Batch
    ) -> ServiceReply:
        """An archived round's receipts are final, so even a former owner can answer without a swap."""
        view = await self._tracker.read_view()
        retained, registry = partition.retained_rounds.get(batch.round_id), partition.registry
        ref = retained.receipts if retained else None
        # After a split, they may be among the blobs of the parent, whose retention can be shorter.
        positions = (partition.position, view.heads[ref.partition if ref else partition.index].position)
        if batch.round_id < max(
            view.control.restored_round_id, *(item.retained_round_id for item in positions)
        ):
            return Expired()
        receipts = await self._receipts.get_value(ref) if ref else {}
        if receipts and retained and retained.registry:
            if view.is_expired(retained.registry):
                return Expired()  # After two splits, it may have been in a third partition.
            registry = await self._registries.get_value(retained.registry)
        sensors = find_member_indexes(registry, sender.farm_id, batch)
        return refuse_batch(batch, sensors, receipts, RefusalReason.LATE)


def _require_printable_names(request: Request) -> None:
    """Check the names that the log stores. A check-in without a profile registers no sensor."""
    names = []
    if isinstance(request, CheckIns):
        names = [item.sensor_id for item in request.check_ins if item.profile]
    elif isinstance(request, Declare) and (health := request.health):
        names = [health.release, health.broker_fault or "", *health.replica_names]
    for name in names:
        if not name.isprintable():
            raise ValueError(f"{name!r} has a non-printing character")


def build_size_rejection(size_bytes: int, max_bytes: int) -> Rejected:
    return Rejected(ErrorCode.TOO_LARGE, f"the request has {size_bytes} bytes; the limit is {max_bytes}")


def _log_invalid_update(sender: Identity, reply: Retry | Rejected | Refused) -> None:
    refusals = reply.refusals if isinstance(reply, Refused) else ()
    if refusals and any(refusal.reason is RefusalReason.INVALID_UPDATE for refusal in refusals):
        structlog.get_logger().warning("invalid_update", farm_id=sender.farm_id, gateway_id=sender.name)


async def _read_wheel(read_blob: BlobReader, ref: BlobRef) -> memoryview:
    return memoryview(await read_blob(ref))


async def _read_registry(read_blob: BlobReader, ref: BlobRef) -> Registry:
    checkpoint = decode_stored(await read_blob(ref), Checkpoint).decompress_state()
    return decode_registry(checkpoint.registry, checkpoint.round_id)[0]


async def _read_receipts(read_blob: BlobReader, ref: BlobRef) -> dict[int, Receipt]:
    batches = decode_stored(await read_blob(ref), RoundReceipts).batches
    return {sensor: receipt for receipt, sensors in batches for sensor in sensors}
