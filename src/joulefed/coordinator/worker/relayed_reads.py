"""The leader's reads of a group's log, which go through another voter if its own links to that group fail.

Such a group goes on accepting updates, and no standby replaces the leader, whose own partition is healthy.
Every round with an update there would otherwise be abandoned.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import aiohttp
from msgspec.structs import astuple

from joulefed.client.calls import call_endpoint
from joulefed.coordinator.log.formats import BlobReader
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.protocol.endpoints import BLOB
from joulefed.protocol.membership import Membership
from joulefed.protocol.operator import BlobQuery
from joulefed.storage.local_replica import compute_digest_async
from joulefed.storage.refs import BlobRef

TIMEOUT_S = 8.0  # For the relay's own read, and then for each chunk of its response.


class RelayingReader:
    def __init__(
        self,
        name: str,
        read_directly: BlobReader,
        session: aiohttp.ClientSession,
        get_membership: Callable[[], Membership],
    ) -> None:
        self._name = name
        self._read_directly = read_directly
        self._session = session
        self._get_membership = get_membership
        self._relay_urls: dict[tuple[int, int], str] = {}  # By partition and round id.

    async def read_blob(self, ref: BlobRef) -> bytes:
        """A direct read may fail only at its timeout, so a relay serves the rest of that round's log too."""
        key = (ref.partition, ref.round_id)
        if url := self._relay_urls.get(key):
            with suppress(JoulefedError):
                return (await self._read_through(ref, url))[1]
        try:
            return await self._read_directly(ref)
        except UnavailableError:
            result = await self._read_through_any_voter(ref)
            if result is None:
                raise
        self._relay_urls = {item: url for item, url in self._relay_urls.items() if item[1] == ref.round_id}
        self._relay_urls[key], data = result
        return data

    async def _read_through_any_voter(self, ref: BlobRef) -> tuple[str, bytes] | None:
        membership = self._get_membership()
        if membership.find_group(ref.partition) is None:
            return None
        urls = (address.get_worker_url(0) for address in membership.addresses if address.name != self._name)
        reads = [asyncio.create_task(self._read_through(ref, url)) for url in urls]
        try:
            for read in asyncio.as_completed(reads):
                with suppress(JoulefedError):
                    return await read
            return None
        finally:
            for task in reads:
                task.cancel()
            await asyncio.gather(*reads, return_exceptions=True)

    async def _read_through(self, ref: BlobRef, url: str) -> tuple[str, bytes]:
        query = BlobQuery(*astuple(ref))
        data = await call_endpoint(self._session, url, BLOB, query, TIMEOUT_S, idle_timeout_s=TIMEOUT_S)
        if await compute_digest_async(data) != ref.digest:
            raise UnavailableError(f"{url} sent data that does not match digest={ref.digest}")
        return url, data
