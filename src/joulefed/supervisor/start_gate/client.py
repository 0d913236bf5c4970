"""The messages of the supervisor's HTTP API, and its client."""

from typing import TypeVar

import aiohttp
import msgspec

from joulefed import __version__
from joulefed.config import ReplicaAddress, TlsFiles
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import GATE_STATUS_PATH
from joulefed.runtime.closing import AsyncClosable
from joulefed.supervisor.start_gate.gate import Phase, RaftPosition
from joulefed.tls import create_client_context

POSITION_PATH = "/v1/gate/position"
GRANT_PATH = "/v1/gate/grant"
VOUCH_PATH = "/v1/gate/vouch"
RELEASE_HEADER = "Joulefed-Release"
FIRST_RELEASE = "0.1.0"  # It states no release.
ReplyT = TypeVar("ReplyT")


class GateStatus(msgspec.Struct, frozen=True):
    state: Phase
    detail: str
    unix_time_s: float
    release: str = FIRST_RELEASE


class PositionReport(msgspec.Struct, frozen=True):
    position: RaftPosition | None
    generation: int


class Grant(msgspec.Struct, frozen=True):
    """Permission to start under rule 2, valid only while the gate is still in `generation`."""

    generation: int


class GateClient(AsyncClosable):
    """Every call makes one attempt, and raises UnavailableError if it fails or is refused."""

    def __init__(self, tls: TlsFiles, timeout_s: float = 2.0) -> None:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=create_client_context(tls)),
            headers={RELEASE_HEADER: __version__},
            timeout=aiohttp.ClientTimeout(total=timeout_s),
        )

    async def close(self) -> None:
        await self._session.close()

    async def fetch_status(self, replica: ReplicaAddress) -> GateStatus:
        return await self._send_request("GET", replica, GATE_STATUS_PATH, GateStatus)

    async def request_position(self, replica: ReplicaAddress) -> PositionReport:
        return await self._send_request("POST", replica, POSITION_PATH, PositionReport)

    async def grant_start(self, replica: ReplicaAddress, generation: int) -> GateStatus:
        body = msgspec.json.encode(Grant(generation))
        return await self._send_request("POST", replica, GRANT_PATH, GateStatus, body)

    async def vouch_for_disk(self, replica: ReplicaAddress) -> GateStatus:
        return await self._send_request("POST", replica, VOUCH_PATH, GateStatus)

    async def _send_request(
        self, method: str, replica: ReplicaAddress, path: str, reply_type: type[ReplyT], body: bytes = b""
    ) -> ReplyT:
        url = replica.supervisor_url + path
        try:
            async with self._session.request(method, url, data=body or None) as response:
                if not response.ok:
                    raise UnavailableError(f"replica {replica.name}: {await response.text()}")
                return msgspec.json.decode(await response.read(), type=reply_type)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnavailableError(f"replica {replica.name} at {url}: {str(error) or 'timeout'}") from error
