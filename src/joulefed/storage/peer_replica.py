"""Another replica's copy of a partition: the client of `peer_api`."""

from collections.abc import Mapping
from http import HTTPStatus

import aiohttp
import msgspec

from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.runtime.bodies import ChunkedBody
from joulefed.runtime.timeouts import limit_wait
from joulefed.storage.backlog import Backlog
from joulefed.storage.blobs import BlobNotFoundError
from joulefed.storage.local_replica import compute_digest_async
from joulefed.storage.peer_api import BLOBS_PATH, LISTING_PATH, ROUNDS_PATH, compute_listing_digest
from joulefed.storage.refs import BlobRef

RESPONSE_TIMEOUT_S = 3.0
MIN_TRANSFER_BYTES_PER_S = 4e6

_NO_SESSION_TIMEOUT = aiohttp.ClientTimeout()


class PeerReplica:
    """Every network error is raised as `UnavailableError`."""

    def __init__(self, address: ReplicaAddress, partition: int, session: aiohttp.ClientSession) -> None:
        self.name = address.name
        self._address = address
        self._worker_url = address.get_worker_url(partition)
        self._session = session
        self._backlog = Backlog(address.name)

    async def write_blob(self, ref: BlobRef, data: bytes, timeout_s: float) -> None:
        with self._backlog.admit_write(len(data)):
            await self._send_request("PUT", self._get_blob_url(ref), data, timeout_s)

    async def read_blob(self, ref: BlobRef) -> bytes:
        data = await self._send_request("GET", self._get_blob_url(ref))
        if await compute_digest_async(data) != ref.digest:
            raise UnavailableError(f"{self.name} sent data that does not match digest={ref.digest}")
        return data

    async def list_round_ids(self) -> list[int]:
        content = await self._send_request("GET", self._worker_url + ROUNDS_PATH)
        return msgspec.msgpack.decode(content, type=list[int])

    async def list_file_names(self, local_listings: Mapping[int, list[str]]) -> dict[int, list[str]]:
        """Return the peer's listing of each round of `local_listings`. Equal listings are not sent."""
        digests = {round_id: compute_listing_digest(names) for round_id, names in local_listings.items()}
        body = msgspec.msgpack.encode(digests)
        content = await self._send_request("POST", self._worker_url + LISTING_PATH, body)
        return {**local_listings, **msgspec.msgpack.decode(content, type=dict[int, list[str]])}

    def _get_blob_url(self, ref: BlobRef) -> str:
        worker_url = self._address.get_worker_url(ref.partition)
        return f"{worker_url}{BLOBS_PATH}/{ref.partition}/{ref.round_id}/{ref.file_name}"

    async def _send_request(
        self, method: str, url: str, body: bytes = b"", timeout_s: float | None = None
    ) -> bytes:
        timeout_s = timeout_s or RESPONSE_TIMEOUT_S
        try:
            async with limit_wait(timeout_s):
                response = await self._session.request(
                    method, url, data=ChunkedBody(body), timeout=_NO_SESSION_TIMEOUT
                )
            transfer_s = (response.content_length or 0) / MIN_TRANSFER_BYTES_PER_S
            async with response, limit_wait(timeout_s + transfer_s):
                content = await response.read()
        except TimeoutError as error:
            raise UnavailableError(f"{self.name} did not respond within {timeout_s:.1f} s") from error
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{self.name} is unreachable: {error}") from error
        if response.status == HTTPStatus.OK:
            return content
        error_type = BlobNotFoundError if response.status == HTTPStatus.GONE else UnavailableError
        raise error_type(f"{self.name} answered {response.status}: {content.decode(errors='replace')}")
