"""The metadata store of several replicas: etcd, through its JSON API.

One member's response is never enough. Its database may be corrupt, so that it also evaluates swaps wrongly.
After a pause, it can answer a read from stale state. After a restore, its address may belong to another etcd
cluster. So a second member, the *witness*, must have the same entries before a read or a swap returns.
Any minority can be stale, so a read needs half of the members.

Two machines that resume from snapshots can be a majority of an earlier list, with the same cluster id. So the
witnesses are never those of an older list than the known one. A swap at another machine's member needs as
many as a read, unless it has compared the member list (journal/voters.md).
"""

import asyncio
import math
import ssl
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Any

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError

from joulefed.errors import UnavailableError
from joulefed.protocol.membership import Membership, count_required_witnesses
from joulefed.protocol.speed import SlowReplica
from joulefed.runtime.http import create_session, send_http_request
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.timeouts import limit_wait
from joulefed.storage.etcd_records import Header, KeyRange, Record, append_checksum, build_snapshot
from joulefed.storage.metadata import MEMBERS_KEY, Snapshot, SwapResult, get_newest_revision, parse_membership
from joulefed.storage.slow_replicas import parse_slow_states

# A proposal that a member forwards to a dead leader is dropped, and etcd reports that only after 5 s
# plus two election timeouts.
REQUEST_TIMEOUT_S = 1.0
# The timeout follows the latency, so that a slow etcd is no outage (journal/slow-etcd-leader.md).
MAX_REQUEST_TIMEOUT_S = 8.0
TIMEOUT_LATENCY_FACTOR = 2.0
LATENCY_SAMPLE_COUNT = 8
# Longer than an election, during which every member fails.
PREFERRED_MEMBER_TIMEOUT_S = 3.0
# After the first event of a new leader. A proposal that has survived the election precedes that event.
NEW_LEADER_TIMEOUT_S = 0.05
# The shortest delay finds the fastest witness, but sends a slow etcd each request once per member. So for
# `WITNESS_SEARCH_INTERVAL_S` after it has expired, the delay follows the latency.
NEXT_WITNESS_DELAY_S = 0.1
MAX_NEXT_WITNESS_DELAY_S = 1.0
WITNESS_SEARCH_INTERVAL_S = 10.0
WATCH_BUFFER_BYTES = 2**22  # A response is one line, whose length aiohttp limits.

ALL_KEYS = {"key": b"\0", "range_end": b"\0"}
# etcd serves a transaction without a write as a read, which can be stale (journal/library-assumptions.md).
_NO_OP_WRITE = {"request_delete_range": {"key": b"absent"}}
# With this header, a member that knows no leader fails the request instead of queueing it.
_REQUIRE_LEADER = {"Grpc-Metadata-Hasleader": "true"}


class _Operation(msgspec.Struct):
    response_range: KeyRange = msgspec.field(default_factory=KeyRange)


class _Transaction(msgspec.Struct):
    header: Header
    responses: list[_Operation]
    succeeded: bool = False


class _Event(msgspec.Struct):
    kv: Record


class _WatchResponse(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    events: list[_Event] = []
    canceled: bool = False


class _WatchLine(msgspec.Struct):
    result: _WatchResponse | None = None  # An error has none.


class EtcdStore:
    """A `MetadataStore` on the members at `urls`. It starts with the first, and moves on if one fails.

    The witnesses are the members of `membership`, and of each later list. Without one, nothing is confirmed.

    A restore replaces the etcd cluster, and starts the revisions again. With `has_own_member`, the first of
    `urls` is this machine's, whose supervisor then stops the caller. Any other store stays with the etcd
    cluster of its first confirmed response: asked for later revisions, a new one would report no change.
    """

    def __init__(
        self,
        urls: Sequence[str],
        ssl_context: ssl.SSLContext,
        membership: Membership | None = None,
        has_own_member: bool = True,
    ) -> None:
        self.membership = membership
        self.cluster_id = 0  # Until it is known.
        self._has_own_member = has_own_member
        self._witness_priorities: dict[str, int] = {}  # By URL. The highest is asked first.
        self._witness_search_at_s = -math.inf
        self._slow_states: dict[str, SlowReplica | None] = {}  # The slow replicas are asked last.
        self._urls = list(urls)
        self._url_index = 0
        self._latencies_s = deque([0.0, 0.0], LATENCY_SAMPLE_COUNT)
        self._sample: asyncio.Task[bytes] | None = None
        self._tasks = BackgroundTasks()
        self._failing_since_s: float | None = None
        self._raft_term = 0
        self._interruptions: set[asyncio.Timeout] = set()  # Of the requests that were sent in that term.
        self._session = create_session(ssl_context)

    def set_urls(self, urls: Sequence[str]) -> None:
        if list(urls) != self._urls:
            self._urls, self._url_index = list(urls), 0

    async def read_snapshot(self, after_revision: int = 0) -> Snapshot:
        async def confirm_read(witness_url: str) -> KeyRange:
            witnessed = await self._read_range(witness_url, after_revision)
            if witnessed.header.revision < own.header.revision:
                raise UnavailableError(f"{witness_url} lacks revision={own.header.revision}")
            if own.has_same_entries(witnessed):
                return witnessed
            # Either a swap fell between the two reads, or the first was stale.
            repeated = await self._read_range(url, after_revision, witnessed.header.revision)
            return _require_same_entries(repeated, witnessed, witness_url)

        with self._use_member() as url:
            own = await self._read_range(url, after_revision)
            return await self._confirm_response(url, own, confirm_read, can_be_stale=True)

    async def compare_and_swap(
        self, expected: Mapping[str, int], values: Mapping[str, bytes], after_revision: int = 0
    ) -> SwapResult:
        async def confirm_swap(witness_url: str) -> KeyRange:
            witnessed = await self._read_range(witness_url, after_revision, own.header.revision)
            if witnessed.header.revision > own.header.revision and not (values and response.succeeded):
                # This fails on a member that has stopped at an earlier revision, with the right keys for it.
                await self._read_range(url, witnessed.header.revision, witnessed.header.revision)
            return _require_same_entries(own, witnessed, witness_url)

        read = {"request_range": {**ALL_KEYS, "min_mod_revision": after_revision + 1}}
        puts = _build_puts(values)
        comparisons = [
            {"key": key.encode(), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in expected.items()
        ]
        body = {"compare": comparisons, "success": [*(puts or [_NO_OP_WRITE]), read], "failure": [read]}
        with self._use_member() as url:
            content = await self._send_request(url + "/v3/kv/txn", body)
            response = msgspec.json.decode(content, type=_Transaction, strict=False)
            own = KeyRange(response.header, response.responses[-1].response_range.records)
            is_current = self._is_own_member(url) or (response.succeeded and bool(expected.get(MEMBERS_KEY)))
            snapshot = await self._confirm_response(url, own, confirm_swap, can_be_stale=not is_current)
            return SwapResult(response.succeeded, snapshot)

    async def write_unconfirmed(self, values: Mapping[str, bytes]) -> None:
        with self._use_member() as url:
            await self._send_request(url + "/v3/kv/txn", {"success": _build_puts(values)})

    async def watch_changes(self, after_revision: int) -> AsyncGenerator[Snapshot, None]:
        """etcd ends the watch if `after_revision` is compacted, or if its member has lost the leader."""
        member_url = self._urls[self._url_index]
        url = member_url + "/v3/watch"
        body = msgspec.json.encode({"create_request": {**ALL_KEYS, "start_revision": after_revision + 1}})
        try:
            async with self._session.post(
                url, data=body, headers=_REQUIRE_LEADER, read_bufsize=WATCH_BUFFER_BYTES
            ) as response:
                async for line in response.content:
                    result = msgspec.json.decode(line, type=_WatchLine, strict=False).result
                    if result is None or result.canceled:
                        break
                    self._check_cluster_id(member_url, result.header)
                    self._record_term(result.header.raft_term)
                    if result.events:
                        yield build_snapshot(event.kv for event in result.events)
        except (aiohttp.ClientError, HttpProcessingError, OSError, ValueError, msgspec.DecodeError) as error:
            raise UnavailableError(f"{url}: {error}") from error
        raise UnavailableError(f"{url}: etcd ended the watch after revision {after_revision}")

    async def call_api(
        self, path: str, body: Mapping[str, Any], timeout_s: float | None = None
    ) -> dict[str, Any]:
        """POST `body` to `path`, such as `/v3/maintenance/status`, on one member. Bytes become base64.

        The message of an `UnavailableError` includes etcd's own.
        """
        with self._use_member() as url:
            return msgspec.json.decode(
                await self._send_request(url + path, body, timeout_s), type=dict[str, Any]
            )

    async def read_range(self, revision: int = 0, is_local: bool = False) -> KeyRange:
        """Return one member's unconfirmed records at `revision` (0: the newest).

        With `is_local` the member needs no leader, and may lag.
        """
        with self._use_member() as url:
            return await self._read_range(url, 0, revision, is_local)

    async def wait_until_current(self) -> None:
        """Return when the member has applied every log entry that was committed before this call."""
        await self.call_api("/v3/kv/txn", {"success": [_NO_OP_WRITE]})

    async def close(self) -> None:
        await self._session.close()

    @contextmanager
    def _use_member(self) -> Iterator[str]:
        """Yield the current member's URL, and count an `UnavailableError` as its failure."""
        url_index, started_at_s = self._url_index, time.monotonic()
        try:
            yield self._urls[url_index]
        except UnavailableError:
            if url_index == self._url_index:
                self._record_failure(started_at_s)
            raise
        self._failing_since_s = None

    async def _confirm_response(
        self,
        url: str,
        own: KeyRange,
        ask_witness: Callable[[str], Coroutine[Any, Any, KeyRange]],
        can_be_stale: bool = False,
    ) -> Snapshot:
        """Return the newest entries from enough calls of `ask_witness`. `own` is the response of `url`."""
        self._check_cluster_id(url, own.header)
        memberships = self._list_memberships(url, own)
        witness_urls = self._list_witness_urls(url, memberships)
        if not witness_urls:
            self._adopt_cluster_id(url, own.header)
            return build_snapshot(own.records)
        member_count = count_required_witnesses(len(memberships[0].addresses))
        witness_count = max(member_count - 1, 1) if can_be_stale else 1
        snapshots: list[Snapshot] = []
        requests: dict[asyncio.Task[KeyRange], str] = {}
        errors = []
        preferred_urls = witness_urls[:witness_count]
        is_search = time.monotonic() >= self._witness_search_at_s + WITNESS_SEARCH_INTERVAL_S
        max_delay_s = NEXT_WITNESS_DELAY_S if is_search else MAX_NEXT_WITNESS_DELAY_S
        request_count = witness_count
        while witness_urls or requests:  # A request is never cancelled, which would close its connection.
            while witness_urls and len(requests) + len(snapshots) < request_count:
                if is_search and request_count > witness_count:
                    self._witness_search_at_s = time.monotonic()
                witness_url = witness_urls.pop(0)
                requests[self._tasks.start_task(ask_witness(witness_url))] = witness_url
            delay_s = self._compute_timeout(NEXT_WITNESS_DELAY_S, max_delay_s) if witness_urls else None
            completed, _ = await asyncio.wait(requests, timeout=delay_s, return_when="FIRST_COMPLETED")
            request_count += not completed
            for task in completed:
                witness_url = requests.pop(task)
                try:
                    snapshots.append(build_snapshot(task.result().records))
                except UnavailableError as error:
                    errors.append(str(error))
                else:
                    if witness_url not in preferred_urls:  # A concurrent search may have replaced those.
                        priorities = self._witness_priorities
                        priorities[witness_url] = max(priorities.values(), default=0) + 1
                if len(snapshots) == witness_count:
                    self._adopt_cluster_id(url, own.header)
                    snapshot = max(snapshots, key=get_newest_revision)
                    self.membership = parse_membership(snapshot) or self.membership
                    self._slow_states |= parse_slow_states(snapshot)
                    return snapshot
        ordinal = "further" if snapshots else "second"
        raise UnavailableError(
            f"no {ordinal} etcd member confirms the response of {url}: {'; '.join(errors)}"
        )

    def _is_own_member(self, url: str) -> bool:
        return self._has_own_member and url == self._urls[0]

    def _list_memberships(self, url: str, own: KeyRange) -> list[Membership]:
        """Return the list in `own`, which may be newer, and then the known one.

        This machine's member may have an older one, which the start gate must be able to read.
        """
        if self.membership is None:
            return []
        memberships = [self.membership]
        with suppress(msgspec.DecodeError, UnicodeError):  # No witness will confirm such a value.
            snapshot = build_snapshot(item for item in own.records if item.key == MEMBERS_KEY.encode())
            stated = parse_membership(snapshot) or self.membership
            if stated.generation >= self.membership.generation or self._is_own_member(url):
                memberships.insert(0, stated)
        return memberships

    def _list_witness_urls(self, url: str, memberships: Sequence[Membership]) -> list[str]:
        """Return none if `url` can be a quorum alone."""
        if all(len(membership.owner_names) == 1 for membership in memberships):
            return []
        addresses = [address for item in memberships for address in item.addresses]
        are_slow = {item.etcd_client_url: bool(self._slow_states.get(item.name)) for item in addresses}
        urls = list(are_slow)
        start = urls.index(url) + 1 if url in urls else 0  # So that each member is the witness of one other.
        return sorted(
            (item for item in urls[start:] + urls[:start] if item != url),
            key=lambda item: (are_slow[item], -self._witness_priorities.get(item, 0)),
        )

    def _check_cluster_id(self, url: str, header: Header) -> None:
        if self._has_own_member and (url == self._urls[0] or not self.cluster_id):
            self.cluster_id = header.cluster_id
        elif self.cluster_id and header.cluster_id != self.cluster_id:
            raise UnavailableError(f"{url} has cluster_id={header.cluster_id}, expected {self.cluster_id}")

    def _adopt_cluster_id(self, url: str, confirmed: Header) -> None:
        if not self._has_own_member:
            self._check_cluster_id(url, confirmed)  # A concurrent request may have ended first.
            self.cluster_id = confirmed.cluster_id

    async def _read_range(
        self, url: str, after_revision: int, revision: int = 0, is_local: bool = False
    ) -> KeyRange:
        options = {"min_mod_revision": after_revision + 1, "revision": revision, "serializable": is_local}
        content = await self._send_request(url + "/v3/kv/range", {**ALL_KEYS, **options})
        return msgspec.json.decode(content, type=KeyRange, strict=False)

    async def _send_request(self, url: str, body: Mapping[str, Any], timeout_s: float | None = None) -> bytes:
        if timeout_s or (self._sample and not self._sample.done()):
            return await self._post_request(url, body, timeout_s or self.timeout_s)
        return await self._post_sampled_request(url, body)

    @property
    def timeout_s(self) -> float:
        return self._compute_timeout(REQUEST_TIMEOUT_S, MAX_REQUEST_TIMEOUT_S)

    def _compute_timeout(self, min_timeout_s: float, max_timeout_s: float) -> float:
        """Ignores the slowest sample: samples never overlap, so an election delays at most one."""
        timeout_s = TIMEOUT_LATENCY_FACTOR * sorted(self._latencies_s)[-2]
        return min(max(timeout_s, min_timeout_s), max_timeout_s)

    async def _post_request(self, url: str, body: Mapping[str, Any], timeout_s: float) -> bytes:
        headers = _REQUIRE_LEADER if "/v3/kv/" in url and not body.get("serializable") else None
        try:
            async with asyncio.timeout(None) as interruption:
                if headers:
                    self._interruptions.add(interruption)
                status, content = await send_http_request(
                    self._session, url, timeout_s, msgspec.json.encode(body), headers=headers
                )
        except TimeoutError:
            raise UnavailableError(f"{url}: no response before raft_term={self._raft_term}") from None
        finally:
            self._interruptions.discard(interruption)
        if status != 200:
            raise UnavailableError(f"{url}: {content.decode(errors='replace').strip()}")
        return content

    async def _post_sampled_request(self, url: str, body: Mapping[str, Any]) -> bytes:
        """The request outlives its timeout, because only a response tells a slow etcd from an outage."""

        async def measure_latency() -> bytes:
            started_at_s = time.monotonic()
            content = await self._post_request(url, body, MAX_REQUEST_TIMEOUT_S)
            self._latencies_s.append(time.monotonic() - started_at_s)
            return content

        self._sample, timeout_s = self._tasks.start_task(measure_latency()), self.timeout_s
        try:
            async with limit_wait(timeout_s):
                return await asyncio.shield(self._sample)
        except TimeoutError:
            raise UnavailableError(f"{url}: no response within {timeout_s:g} s") from None

    def _record_term(self, raft_term: int) -> None:
        """Fail the requests that an election has dropped, without waiting for their timeouts."""
        while 0 < self._raft_term < raft_term and self._interruptions:
            self._interruptions.pop().reschedule(asyncio.get_running_loop().time() + NEW_LEADER_TIMEOUT_S)
        self._raft_term = max(self._raft_term, raft_term)

    def _record_failure(self, started_at_s: float) -> None:
        if self._failing_since_s is None:
            self._failing_since_s = started_at_s
        is_preferred = self._has_own_member and self._url_index == 0
        if not is_preferred or time.monotonic() - self._failing_since_s > PREFERRED_MEMBER_TIMEOUT_S:
            self._url_index = (self._url_index + 1) % len(self._urls)
            self._failing_since_s = None


def _build_puts(values: Mapping[str, bytes]) -> list[dict[str, Any]]:
    return [
        {"request_put": {"key": key.encode(), "value": append_checksum(key.encode(), value)}}
        for key, value in values.items()
    ]


def _require_same_entries(own: KeyRange, witnessed: KeyRange, witness_url: str) -> KeyRange:
    if not own.has_same_entries(witnessed):
        raise UnavailableError(f"{witness_url} has other entries")
    return witnessed
