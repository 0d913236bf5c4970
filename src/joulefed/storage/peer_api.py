"""The HTTP endpoints through which replicas store, read and list each other's blobs."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Annotated

import msgspec
from aiohttp import web
from blake3 import blake3

from joulefed.errors import UnavailableError
from joulefed.protocol.fields import Counter
from joulefed.protocol.membership import MAX_PARTITION_COUNT
from joulefed.runtime.http import ChunkedBody
from joulefed.storage.blobs import (
    BlobNotFoundError,
    BlobPermissionError,
    DiskFullError,
    compute_digest,
    parse_file_name,
)
from joulefed.storage.local_replica import LocalReplica
from joulefed.storage.refs import FILE_NAME_PATTERN, BlobRef

BLOBS_PATH = "/v1/peer/blobs"
ROUNDS_PATH = "/v1/peer/blob-rounds"
LISTING_PATH = "/v1/peer/blob-listing"
CLUSTER_HEADER = "Joulefed-Etcd-Cluster"  # The id of the etcd cluster in which the sending worker started.
MAX_BLOB_BYTES = 2**30
MAX_ROUNDS_PER_LISTING = 32

_BLOB_ROUTE = BLOBS_PATH + "/{partition:[0-9]{1,4}}/{round_id:[0-9]{1,16}}/{file_name}"
_Partition = Annotated[int, msgspec.Meta(ge=0, lt=MAX_PARTITION_COUNT)]
_ListingRequest = Annotated[dict[Counter, str], msgspec.Meta(max_length=MAX_ROUNDS_PER_LISTING)]


def compute_listing_digest(file_names: Sequence[str]) -> str:
    return compute_digest("/".join(file_names).encode())


class RoundListing(msgspec.Struct, frozen=True):
    round_ids: list[int]
    is_complete: bool  # The replica has every blob that it ever acknowledged.
    is_round_active: bool = False


class ReadApi:
    """Lists and reads the blobs of any partition. The supervisor serves it while workers are down."""

    def __init__(self, get_local: Callable[[int], LocalReplica]) -> None:
        self._get_local = get_local

    def get_routes(self) -> list[web.RouteDef]:
        return [
            _create_route("GET", _BLOB_ROUTE, self._read_blob),
            _create_route("GET", ROUNDS_PATH, self._list_round_ids),
            _create_route("POST", LISTING_PATH, self._list_differing_rounds),
        ]

    def _select_local(self, request: web.Request) -> LocalReplica:
        return self._get_local(msgspec.convert(request.query.get("partition", 0), _Partition, strict=False))

    async def _read_blob(self, request: web.Request) -> bytes:
        return await self._select_local(request).read_blob(_parse_ref(request))

    async def _list_round_ids(self, request: web.Request) -> bytes:
        local = self._select_local(request)
        listing = RoundListing(await local.list_round_ids(), local.is_complete, local.is_round_active())
        return msgspec.msgpack.encode(listing)

    async def _list_differing_rounds(self, request: web.Request) -> bytes:
        """Given a listing digest per round, return the file names of each round whose digest differs."""
        digests = msgspec.msgpack.decode(await request.read(), type=_ListingRequest)
        listings = await self._select_local(request).list_file_names(digests)
        return msgspec.msgpack.encode(
            {
                round_id: file_names
                for round_id, file_names in listings.items()
                if compute_listing_digest(file_names) != digests[round_id]
            }
        )


class PeerApi(ReadApi):
    """A worker's endpoints, which also store the blobs of its partition.

    A worker without etcd can outlive a restore, and its supervisor then sets all of its blobs aside. So it
    must neither store nor copy the blobs of a worker with another `cluster_id`.
    """

    def __init__(self, local: LocalReplica, cluster_id: str | None = None) -> None:
        super().__init__(lambda _: local)
        self._local = local
        self._cluster_id = cluster_id

    def get_routes(self) -> list[web.RouteDef]:
        return [_create_route("PUT", _BLOB_ROUTE, self._write_blob), *super().get_routes()]

    def _select_local(self, request: web.Request) -> LocalReplica:
        cluster_id = request.headers.get(CLUSTER_HEADER)
        if self._cluster_id and cluster_id not in (None, self._cluster_id):
            raise UnavailableError(f"the request has cluster_id={cluster_id}, expected {self._cluster_id}")
        return super()._select_local(request)

    async def _write_blob(self, request: web.Request) -> bytes:
        ref = _parse_ref(request)
        if ref.partition != self._select_local(request).partition:
            raise web.HTTPBadRequest(text=f"partition={ref.partition}, expected {self._local.partition}")
        if request.content_length is None:
            raise web.HTTPLengthRequired
        if request.content_length > MAX_BLOB_BYTES:
            raise web.HTTPRequestEntityTooLarge(MAX_BLOB_BYTES, request.content_length)
        data, hasher, offset = bytearray(request.content_length), blake3(), 0
        async for chunk in request.content.iter_any():
            hasher.update(chunk)
            memoryview(data)[offset : offset + len(chunk)] = chunk
            offset += len(chunk)
        if offset != len(data) or hasher.hexdigest() != ref.digest:
            raise web.HTTPBadRequest(text=f"the body does not match digest={ref.digest}")
        await self._local.write_blob(ref, data)
        return msgspec.msgpack.encode(self._local.get_disk_space())


def _create_route(method: str, path: str, handler: Callable[[web.Request], Awaitable[bytes]]) -> web.RouteDef:
    async def handle_request(request: web.Request) -> web.Response:
        try:
            body = await handler(request)
            return web.Response(body=ChunkedBody(body))
        except (msgspec.DecodeError, ConnectionError) as error:
            return web.Response(status=400, text=str(error))
        except BlobNotFoundError as error:
            return web.Response(status=410, text=str(error))  # 404 would also match an unknown route.
        except (BlobPermissionError, PermissionError) as error:
            return web.Response(status=423, text=str(error))  # 403 would also match a revoked peer.
        except DiskFullError as error:
            return web.Response(status=507, text=str(error))
        except UnavailableError as error:
            return web.Response(status=503, text=str(error))

    return web.route(method, path, handle_request)


def _parse_ref(request: web.Request) -> BlobRef:
    fields = request.match_info
    if not FILE_NAME_PATTERN.fullmatch(fields["file_name"]):
        raise web.HTTPBadRequest(text=f"file_name={fields['file_name']!r} is not <kind>.<digest>")
    return parse_file_name(int(fields["partition"]), int(fields["round_id"]), fields["file_name"])
