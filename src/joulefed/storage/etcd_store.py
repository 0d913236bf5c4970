"""The metadata store of several replicas: etcd, through its JSON API."""

import asyncio
import ssl
import time
from collections import deque
from collections.abc import AsyncGenerator, Mapping, Sequence
from typing import Any

import aiohttp
import msgspec
from aiohttp.http import HttpProcessingError

from joulefed.errors import UnavailableError
from joulefed.runtime.http import create_session, send_http_request
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.timeouts import limit_wait
from joulefed.storage.metadata import Entry, Snapshot, SwapResult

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
WATCH_BUFFER_BYTES = 2**22  # A response is one line, whose length aiohttp limits.

ALL_KEYS = {"key": b"\0", "range_end": b"\0"}
# etcd serves a transaction without a write as a read, which can be stale (journal/library-assumptions.md).
_NO_OP_WRITE = {"request_delete_range": {"key": b"absent"}}
# With this header, a member that knows no leader fails the request instead of queueing it.
_REQUIRE_LEADER = {"Grpc-Metadata-Hasleader": "true"}


class _KeyValue(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""  # The JSON API omits every field that has its zero value.


class _Range(msgspec.Struct):
    kvs: list[_KeyValue] = []


class _Operation(msgspec.Struct):
    response_range: _Range = msgspec.field(default_factory=_Range)


class _Transaction(msgspec.Struct):
    responses: list[_Operation]
    succeeded: bool = False


class _Event(msgspec.Struct):
    kv: _KeyValue


class _Header(msgspec.Struct):
    raft_term: int = 0


class _WatchResponse(msgspec.Struct):
    header: _Header = msgspec.field(default_factory=_Header)
    events: list[_Event] = []
    canceled: bool = False


class _WatchLine(msgspec.Struct):
    result: _WatchResponse | None = None  # An error has none.


class EtcdStore:
    """A `MetadataStore` on the members at `urls`. It starts with the first, and moves on if one fails."""

    def __init__(self, urls: Sequence[str], ssl_context: ssl.SSLContext) -> None:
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
        content = await self._send_request(
            "/v3/kv/range", {**ALL_KEYS, "min_mod_revision": after_revision + 1}
        )
        return _build_snapshot(msgspec.json.decode(content, type=_Range, strict=False).kvs)

    async def compare_and_swap(
        self, expected: Mapping[str, int], values: Mapping[str, bytes], after_revision: int = 0
    ) -> SwapResult:
        read = {"request_range": {**ALL_KEYS, "min_mod_revision": after_revision + 1}}
        puts = [{"request_put": {"key": key.encode(), "value": value}} for key, value in values.items()]
        comparisons = [
            {"key": key.encode(), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in expected.items()
        ]
        content = await self._send_request(
            "/v3/kv/txn",
            {"compare": comparisons, "success": [*(puts or [_NO_OP_WRITE]), read], "failure": [read]},
        )
        response = msgspec.json.decode(content, type=_Transaction, strict=False)
        return SwapResult(response.succeeded, _build_snapshot(response.responses[-1].response_range.kvs))

    async def watch_changes(self, after_revision: int) -> AsyncGenerator[Snapshot, None]:
        """etcd ends the watch if `after_revision` is compacted, or if its member has lost the leader."""
        url = self._urls[self._url_index] + "/v3/watch"
        body = msgspec.json.encode({"create_request": {**ALL_KEYS, "start_revision": after_revision + 1}})
        try:
            async with self._session.post(
                url, data=body, headers=_REQUIRE_LEADER, read_bufsize=WATCH_BUFFER_BYTES
            ) as response:
                async for line in response.content:
                    result = msgspec.json.decode(line, type=_WatchLine, strict=False).result
                    if result is None or result.canceled:
                        break
                    self._record_term(result.header.raft_term)
                    if result.events:
                        yield _build_snapshot([event.kv for event in result.events])
        except (aiohttp.ClientError, HttpProcessingError, OSError, ValueError, msgspec.DecodeError) as error:
            raise UnavailableError(f"{url}: {error}") from error
        raise UnavailableError(f"{url}: etcd ended the watch after revision {after_revision}")

    async def call_api(
        self, path: str, body: Mapping[str, Any], timeout_s: float | None = None
    ) -> dict[str, Any]:
        """POST `body` to `path`, such as `/v3/maintenance/status`, on one member. Bytes become base64.

        The message of an `UnavailableError` includes etcd's own.
        """
        return msgspec.json.decode(await self._send_request(path, body, timeout_s), type=dict[str, Any])

    async def close(self) -> None:
        await self._session.close()

    async def _send_request(
        self, path: str, body: Mapping[str, Any], timeout_s: float | None = None
    ) -> bytes:
        url_index, started_at_s = self._url_index, time.monotonic()
        url = self._urls[url_index] + path
        try:
            if timeout_s or (self._sample and not self._sample.done()):
                content = await self._post_request(url, body, timeout_s or self.timeout_s)
            else:
                content = await self._post_sampled_request(url, body)
        except UnavailableError:
            if url_index == self._url_index:
                self._record_failure(started_at_s)
            raise
        self._failing_since_s = None
        return content

    @property
    def timeout_s(self) -> float:
        """Ignores the slowest sample: samples never overlap, so an election delays at most one."""
        timeout_s = TIMEOUT_LATENCY_FACTOR * sorted(self._latencies_s)[-2]
        return min(max(timeout_s, REQUEST_TIMEOUT_S), MAX_REQUEST_TIMEOUT_S)

    async def _post_request(self, url: str, body: Mapping[str, Any], timeout_s: float) -> bytes:
        headers = _REQUIRE_LEADER if "/v3/kv/" in url else None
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
        if self._url_index > 0 or time.monotonic() - self._failing_since_s > PREFERRED_MEMBER_TIMEOUT_S:
            self._url_index = (self._url_index + 1) % len(self._urls)
            self._failing_since_s = None


def _build_snapshot(items: Sequence[_KeyValue]) -> Snapshot:
    return {item.key.decode(): Entry(item.value, item.mod_revision) for item in items}
