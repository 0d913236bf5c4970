"""The gateway's client: carries out the router's actions, and resends until the reply is final."""

import asyncio
import math
import random
import time
from contextlib import suppress
from typing import overload

from msgspec.structs import replace

from joulefed.client.link_estimate import LinkEstimate
from joulefed.client.routing import Exchange, Probe, Router, SetTimer
from joulefed.client.stream import StreamObserver
from joulefed.client.transport import POST_TIMEOUT_S, GatewayTransport, fits_stream
from joulefed.config import ClientConfig, TlsFiles
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol import messages
from joulefed.protocol.codec import compute_partition, encode_message, rank_owners
from joulefed.protocol.membership import Membership
from joulefed.protocol.messages import Reply, Request, Retry
from joulefed.protocol.outcomes import ErrorCode, RetryCause, UploadAction
from joulefed.protocol.streams import GATHERING_S, OwnerNotice
from joulefed.protocol.uploads import build_upload_request, needs_admission, omit_content
from joulefed.runtime.closing import AsyncClosable
from joulefed.runtime.retries import Backoff

MIN_BACKOFF_S = 0.2
MAX_BACKOFF_S = 15.0
BACKOFF_FRACTION = 0.1  # Of the time since the first failure.
MAX_QUEUED_RENEWALS = 8
BACKOFF_RESET_S = 5.0  # A request that was held for this long has not been failing meanwhile.
LIST_REQUEST_INTERVAL_S = 20.0  # While no replica answers. After a mere failover, it would flood partition 0.
RECONNECT_DELAY_S = 2.0
MAX_SEALING_S = 5.0  # From an admission to its batches.
CONNECT_DEFERRED_ERROR = "the cluster answers, but does not admit this gateway yet"
HEADER_BYTES = 100  # Of the frame, the TLS record and the packet.
TLS_RECORD_BYTES = 2**14  # Nothing of a large reply is readable before this much has arrived.
_READ_TYPES = (messages.WatchRound, messages.FetchModel, messages.FetchCatalog, messages.FetchPackage)


class RequestRejectedError(JoulefedError):
    def __init__(self, code: ErrorCode, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code
        self.detail = detail


def rank_worker_urls(membership: Membership, farm_id: str) -> dict[str, str]:
    """Return the URL of the farm's worker on each replica, by name, the preferred owner's first."""
    partition = compute_partition(farm_id, membership.partition_count)
    addresses = membership.select_partition(partition).addresses
    urls = {replica.name: replica.get_worker_url(partition) for replica in addresses}
    return {name: urls[name] for name in rank_owners(membership, partition)} | urls


class GatewayClient(AsyncClosable, StreamObserver):
    """Create the client inside the event loop that uses it."""

    def __init__(self, config: ClientConfig, farm_id: str, transport: GatewayTransport | None = None) -> None:
        self.last_error: str | None = None  # Why the last attempt failed; None after a final reply.
        self.renewals: asyncio.Queue[bytes] = asyncio.Queue(MAX_QUEUED_RENEWALS)  # Unchecked certificates.
        self._cache, self._farm_id = MembershipCache(config), farm_id
        self.member_generation = self.stored_generation = self._cache.membership.generation
        self._urls = rank_worker_urls(self._cache.membership, farm_id)
        self._replicas = {url: name for name, url in self._urls.items()}
        self._router = Router(list(self._urls), random.Random())
        self._transport = transport or GatewayTransport(config.tls)
        self._transport.observer = self
        self._attempts: dict[asyncio.Timeout, str] = {}  # The replica of each, by what interrupts it.
        self._reconnection_waits: set[asyncio.Timeout] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf
        self._gathering_until_s = -math.inf
        self._admitted_until_s = -math.inf  # The first attempt at a batch then needs no request.
        self._list_request_due_s = math.inf  # Finite from a failure until a replica sends something.
        self._list_urls: set[str] = set()  # Of the streams that only ask for a newer member list.
        self._request_count = 0  # Without a final reply.
        self._is_closed = False

    async def close(self) -> None:
        self._is_closed = True
        if self._timer is not None:
            self._timer.cancel()
        await self._transport.close()

    @overload
    async def send_request(self, request: messages.Connect) -> messages.Connected: ...
    @overload
    async def send_request(self, request: messages.Declare) -> messages.Declared: ...
    @overload
    async def send_request(self, request: messages.CheckIns) -> messages.Decisions: ...
    @overload
    async def send_request(self, request: messages.Batch) -> messages.BatchReply: ...
    @overload
    async def send_request(self, request: messages.RequestUpload) -> messages.Admission: ...
    @overload
    async def send_request(self, request: messages.WatchRound) -> messages.RoundChanged: ...
    @overload
    async def send_request(self, request: messages.FetchModel) -> messages.ModelBlocks: ...
    @overload
    async def send_request(self, request: messages.FetchCatalog) -> messages.Catalog: ...
    @overload
    async def send_request(self, request: messages.FetchPackage) -> messages.PackagePart: ...
    async def send_request(self, request: Request) -> Reply:
        """Return the final reply, however long that takes, or raise `RequestRejectedError`."""
        self._request_count += 1
        try:
            reply = await self._send_until_final(request)
        finally:
            self._request_count -= 1
        is_unsealed = isinstance(request, messages.RequestUpload) and not request.digest
        if is_unsealed and reply == messages.Admission(UploadAction.SEND):
            self._admitted_until_s = time.monotonic() + MAX_SEALING_S
        return reply

    async def _send_until_final(self, request: Request) -> Reply:
        started_at_s, attempt = time.monotonic(), request
        backoff = Backoff(BACKOFF_FRACTION, MAX_BACKOFF_S, BACKOFF_RESET_S)
        is_extra_attempt = False
        send_attempt = self._send_attempt if started_at_s < self._admitted_until_s else self._send_admitted
        while (reply := await send_attempt(attempt)) is None or isinstance(reply, Retry):
            send_attempt = self._send_admitted
            if is_extra_attempt:
                is_extra_attempt = False
            elif reply is None:
                await self._wait_for_reconnection(request, backoff)
                # A write first tries the owner, which saves a handshake if the whole cluster has returned.
                if not isinstance(request, _READ_TYPES):
                    is_extra_attempt = self._router.prefer_owner(time.monotonic())
                    self._run_actions()
            else:
                is_overloaded = reply.cause is RetryCause.OVERLOADED
                if not is_overloaded and isinstance(request, messages.Connect):
                    self.last_error = CONNECT_DEFERRED_ERROR
                await backoff.wait_after_failure(reply.retry_after_s, is_overloaded)
            attempt = _add_report_age(request, time.monotonic() - started_at_s)
        self._close_list_streams()
        self.last_error = None
        if isinstance(reply, messages.Rejected):
            raise RequestRejectedError(reply.code, reply.detail)
        return reply

    async def _wait_for_reconnection(self, request: Request, backoff: Backoff) -> None:
        """Wait after an attempt without a reply, but only until another request has reached the primary."""
        self._list_request_due_s = min(self._list_request_due_s, time.monotonic() + LIST_REQUEST_INTERVAL_S)
        # After the wait, the cluster may be back, and all gateways would ask it.
        if time.monotonic() > self._list_request_due_s:
            self._request_member_list()
        is_read = isinstance(request, _READ_TYPES)
        delay_s = self._router.get_reconnection_delay(is_read)
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as interruption:
                self._reconnection_waits.add(interruption)
                try:
                    await backoff.wait_after_failure(max(delay_s, MIN_BACKOFF_S), is_read and delay_s > 0)
                finally:
                    self._reconnection_waits.discard(interruption)

    def _request_member_list(self) -> None:
        """Ask partition 0: a restore may have lowered the partition count, and closed this farm's port."""
        self._close_list_streams()
        self._list_request_due_s = time.monotonic() + LIST_REQUEST_INTERVAL_S
        # A member that this list has as registered may have joined since.
        self._list_urls = {member.address.get_worker_url(0) for member in self._cache.membership.members}
        for url in self._list_urls - self._replicas.keys():
            self._transport.open_stream(url).send_probe()

    def _close_list_streams(self) -> None:
        while self._list_urls:
            if (url := self._list_urls.pop()) not in self._replicas:
                self._transport.close_stream(url, "it only asked for the member list")

    def record_membership(self, membership: Membership) -> None:
        # Switching may close the stream that is still delivering this frame.
        asyncio.get_running_loop().call_soon(self._adopt_membership, membership)

    def _adopt_membership(self, membership: Membership) -> None:
        if not self._cache.adopt_membership(membership):
            return
        previous_urls, self._urls = self._urls, rank_worker_urls(membership, self._farm_id)
        self._replicas = {url: name for name, url in self._urls.items()}
        self.member_generation, self.stored_generation = membership.generation, self._cache.stored_generation
        self._transport.send_generations()
        moved_urls = {name: url for name, url in previous_urls.items() if self._urls.get(name) != url}
        self._router.set_ranking(list(self._urls), list(moved_urls), time.monotonic())
        for url in moved_urls.values():
            self._transport.close_stream(url, "the member list has changed")
        self._run_actions()

    def record_data(self, url: str) -> None:
        if url in self._replicas:
            self._list_request_due_s = math.inf
            self._router.record_data(self._replicas[url], time.monotonic())

    def record_notice(self, url: str, notice: OwnerNotice) -> None:
        if url not in self._replicas:
            return
        self._router.record_notice(self._replicas[url], notice, time.monotonic())
        self._run_actions()
        if notice.answers_probe and self._replicas[url] == self._router.primary:
            while self._reconnection_waits:
                self._reconnection_waits.pop().reschedule(0)

    def record_renewal(self, certificate: bytes) -> None:
        if not self.renewals.full():
            self.renewals.put_nowait(certificate)

    def reload_certificate(self, tls: TlsFiles) -> bool:
        return self._transport.reload_certificate(tls)

    def record_close(self, url: str, cause: str) -> None:
        if url not in self._replicas:
            return
        if self._replicas[url] == self._router.primary:
            self.last_error = cause
        self._router.record_close(self._replicas[url], time.monotonic())
        self._run_actions()
        membership = self._cache.membership
        if membership.can_be_outgrown or (len(membership.members) == 1 and not self._request_count):
            asyncio.get_running_loop().call_later(RECONNECT_DELAY_S, self._reconnect_if_idle)

    def _reconnect_if_idle(self) -> None:
        """A growth waits until this client has each new list, also if it has no request to send."""
        if not self._is_closed and not self._attempts:
            self._transport.open_stream(self._urls[self._router.primary]).send_probe()

    async def _send_admitted(self, request: Request) -> Reply | None:
        """Make one attempt. A large batch first waits until the owner has room for it."""
        if not (isinstance(request, messages.Batch) and needs_admission(request)):
            return await self._send_attempt(request)
        upload_request = build_upload_request(request)
        while isinstance(reply := await self._send_attempt(upload_request), messages.Admission):
            if reply.action is UploadAction.SEND:
                return await self._send_attempt(request)
            if reply.action is UploadAction.OMIT_CONTENT:
                return await self._send_attempt(omit_content(request))
        return reply

    async def _send_attempt(self, request: Request) -> Reply | None:
        """Send `request` to the primary once. Return None if no reply arrived."""
        if isinstance(request, messages.Connect):
            request = replace(request, unix_time_s=max(int(time.time()), 0))
        router, sent_at_s, size_bytes = self._router, time.monotonic(), len(encode_message(request))
        replica, exchange = router.primary, _describe_exchange(request, size_bytes, sent_at_s)
        exchange.due_at_s = max(exchange.due_at_s, self._gathering_until_s)
        # The router watches the streams, but not a POST request's own connection.
        timeout_s = (
            None
            if fits_stream(request, size_bytes)
            else POST_TIMEOUT_S + router.link.bound_transfer_time(size_bytes)
        )
        may_be_held = isinstance(request, (*_READ_TYPES, messages.RequestUpload))
        reply, is_latency_sample = None, not may_be_held and exchange.due_at_s == sent_at_s
        try:
            async with asyncio.timeout(None) as interruption:
                self._attempts[interruption] = replica
                router.start_exchange(exchange, sent_at_s)
                self._run_actions()
                reply = await self._transport.exchange(self._urls[replica], request, timeout_s)
        except TimeoutError:
            return None  # The primary has changed.
        except UnavailableError as error:
            self.last_error = str(error)
        finally:
            self._attempts.pop(interruption, None)
            exchange.is_abandoned = True
        router.finish_exchange(exchange)
        if isinstance(reply, messages.RoundChanged):
            router.record_version(reply.status.version, time.monotonic())
            self._gathering_until_s = time.monotonic() + min(reply.status.opening_after_s, GATHERING_S)
        if reply is None or (isinstance(reply, Retry) and reply.cause is not RetryCause.OVERLOADED):
            router.record_failure(replica, time.monotonic())
        if reply is None and timeout_s is not None:
            router.link = LinkEstimate()  # The next attempt gets the time that the slowest link needs.
        elif reply is not None and is_latency_sample:
            router.link.record_reply(exchange.size_bytes, time.monotonic() - sent_at_s)
        self._run_actions()
        return reply

    def _run_actions(self) -> None:
        if self._is_closed:
            return
        router = self._router
        while not isinstance(action := router.choose_next_action(time.monotonic()), SetTimer):
            if isinstance(action, Probe):
                self._transport.open_stream(self._urls[action.replica]).send_probe()
            else:
                self._transport.close_stream(self._urls[action.replica], "no response to a probe")
        for interruption in [key for key, replica in self._attempts.items() if replica != router.primary]:
            del self._attempts[interruption]
            interruption.reschedule(0)
        if action.until_s < self._timer_at_s:
            if self._timer is not None:
                self._timer.cancel()
            delay_s, self._timer_at_s = action.until_s - time.monotonic() + 0.001, action.until_s
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer_at_s = math.inf
        self._run_actions()


def _describe_exchange(request: Request, size_bytes: int, now_s: float) -> Exchange:
    exchange = Exchange(HEADER_BYTES + size_bytes, now_s)
    if isinstance(request, messages.WatchRound):
        exchange.due_at_s += request.timeout_s
        exchange.watched_revision = request.revision
    elif isinstance(request, messages.FetchModel):
        exchange.due_at_s += request.hold_s
        exchange.watched_version = request.min_version
        exchange.size_bytes += min(request.max_bytes or TLS_RECORD_BYTES, TLS_RECORD_BYTES)
    elif isinstance(request, messages.FetchPackage):
        exchange.size_bytes += min(request.size_bytes, TLS_RECORD_BYTES)
    return exchange


def _add_report_age(request: Request, elapsed_s: float) -> Request:
    if not isinstance(request, messages.CheckIns):
        return request
    check_ins = [
        replace(item, age_s=item.age_s + elapsed_s, waited_s=item.waited_s + elapsed_s)
        for item in request.check_ins
    ]
    return replace(request, check_ins=check_ins)
