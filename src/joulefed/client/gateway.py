"""The gateway's client: finds the partition's owner and retries until the reply is final."""

import time
from typing import overload

from msgspec.structs import replace

from joulefed.client.routing import MIN_BACKOFF_S, OwnerRouter, is_overload_reply, sleep_with_backoff
from joulefed.client.transport import GatewayTransport
from joulefed.config import ClientConfig
from joulefed.errors import JoulefedError
from joulefed.protocol import messages
from joulefed.protocol.messages import Reply, Request, Retry
from joulefed.protocol.outcomes import ErrorCode
from joulefed.runtime.closing import AsyncClosable


class RequestRejectedError(JoulefedError):
    def __init__(self, code: ErrorCode, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code
        self.detail = detail


class GatewayClient(AsyncClosable):
    """Create the client inside the event loop that uses it."""

    def __init__(self, config: ClientConfig, farm_id: str, transport: GatewayTransport | None = None) -> None:
        self._transport = transport or GatewayTransport(config.tls)
        self._router = OwnerRouter(config, farm_id, self._transport)

    @property
    def last_error(self) -> str | None:
        """Why the last attempt failed; None after a final reply."""
        return self._router.last_error

    async def close(self) -> None:
        self._router.cancel_tasks()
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
    async def send_request(self, request: messages.WatchRound) -> messages.RoundChanged: ...
    @overload
    async def send_request(self, request: messages.FetchModel) -> messages.ModelBlocks: ...
    async def send_request(self, request: Request) -> Reply:
        """Return the final reply, however long that takes, or raise `RequestRejectedError`."""
        router, started_at_s = self._router, time.monotonic()
        attempt, failure_count = request, 0
        while True:
            if await router.wait_for_search() or failure_count:
                attempt = _add_report_age(request, time.monotonic() - started_at_s)
            target = router.target
            reply = await router.send_attempt(attempt, failure_count)
            if isinstance(reply, messages.Rejected):
                raise RequestRejectedError(reply.code, reply.detail)
            if reply is not None and not isinstance(reply, Retry):
                return reply
            is_overloaded = is_overload_reply(reply)
            if not is_overloaded and router.target == target:
                router.start_search()
            if is_overloaded or failure_count:
                await sleep_with_backoff(started_at_s, reply.retry_after_s if reply else MIN_BACKOFF_S)
            failure_count += 1


def _add_report_age(request: Request, elapsed_s: float) -> Request:
    if not isinstance(request, messages.CheckIns):
        return request
    return replace(
        request, check_ins=[replace(item, age_s=item.age_s + elapsed_s) for item in request.check_ins]
    )
