"""Fetching a trainer's wheel, at the pace of a version and in parts that a break does not lose."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import cast

from joulefed.client.fetch_window import FetchWindow, PendingRequest
from joulefed.clock import Clock
from joulefed.errors import InputError
from joulefed.protocol.messages import FetchPackage, PackagePart, Reply
from joulefed.protocol.packages import SignedPackage


async def fetch_package_parts(
    send_request: Callable[[FetchPackage], Awaitable[Reply]],
    package: SignedPackage,
    offset: int,
    clock: Clock,
    get_idle_time: Callable[[], float],
) -> AsyncGenerator[bytes, None]:
    """Yield the bytes from `offset` on, in order and unverified. `get_idle_time` is 0 during a round."""
    window = FetchWindow()
    tasks: deque[asyncio.Task[bytes]] = deque()

    async def fetch_part(request: FetchPackage, pending: PendingRequest) -> bytes:
        data = cast(PackagePart, await send_request(request)).data
        if len(data) != request.size_bytes:
            raise InputError(f"a part of the package has {len(data)} bytes, expected {request.size_bytes}")
        window.record_reply(pending, len(data), clock.get_time())
        return data

    try:
        while tasks or offset < package.size_bytes:
            while offset < package.size_bytes:
                pending = window.start_request(clock.get_time(), get_idle_time())
                if pending is None:
                    break
                size_bytes = min(pending.max_bytes, package.size_bytes - offset)
                request = FetchPackage(package.digest, offset, size_bytes)
                tasks.append(asyncio.create_task(fetch_part(request, pending)))
                offset += size_bytes
            yield await tasks.popleft()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
