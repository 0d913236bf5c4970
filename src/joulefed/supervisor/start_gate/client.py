"""The messages of the supervisor's HTTP API, and its client."""

import asyncio
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import TypeVar

import msgspec

from joulefed import __version__
from joulefed.config import ReplicaAddress, TlsFiles
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import GATE_STATUS_PATH
from joulefed.protocol.endpoints import RELEASE_HEADER as RELEASE_HEADER
from joulefed.protocol.membership import Membership
from joulefed.runtime.closing import AsyncClosable
from joulefed.runtime.http import create_session, send_http_request
from joulefed.supervisor.members.steps import MemberReport
from joulefed.supervisor.start_gate.gate import Disk, Event, Formation, IsolatedStart, Phase, Signal
from joulefed.tls import create_client_context

POSITION_PATH = "/v1/gate/position"
GRANT_PATH = "/v1/gate/grant"
MEMBERS_PATH = "/v1/gate/members"
VOUCH_PATH = "/v1/gate/vouch"
ISSUE_TOKEN_PATH = "/v1/gate/token/issue"
TAKE_TOKEN_PATH = "/v1/gate/token/take"
FIRST_RELEASE = "0.1.0"  # It states no release.
REFUSED_RELEASE_PATTERN = re.compile(r" runs release (\S+), but ")
ReplyT = TypeVar("ReplyT")


class GateStatus(msgspec.Struct, frozen=True):
    state: Phase
    detail: str
    unix_time_s: float
    release: str = FIRST_RELEASE
    membership: Membership | None = None
    stored_generation: int = 0  # Of the member list in the replica's bundle.
    copied_generation: int = -1  # The last one for which its workers have fetched the blobs that they lack.
    pending_serials: frozenset[str] = frozenset()  # Of removed replicas that may still be connected to etcd.
    is_rebuilding: bool = False
    disk_error: str = ""  # Why it cannot store blobs.
    disk: Disk = Disk()  # At its last inspection.
    etcd_error: str = ""  # Why its running etcd member counts in no majority.
    admits_new_gateways: bool = False  # See `storage/pilot_marker.py`.
    zones: dict[str, str] | None = None  # Those in its configuration.
    can_run_etcd: bool = True  # Only a replica that is no voter checks that.


class PositionReport(msgspec.Struct, frozen=True):
    disk: Disk
    is_disk_complete: bool
    generation: int
    member_generation: int
    serial: str  # Of the replica's certificate.


class Grant(msgspec.Struct, frozen=True):
    """Permission to start under rule 2, or else `formation`. Valid only while the gate is in `generation`."""

    generation: int
    formation: Formation | None = None
    isolated_start: IsolatedStart | None = None

    @property
    def event(self) -> Event:
        return self.formation or self.isolated_start or Signal.START_GRANTED


class PeerStatuses(msgspec.Struct):
    """The result of one poll. No rule counts a replica of another release, so its phase is None too."""

    phases: dict[ReplicaAddress, Phase | None]
    replies: dict[ReplicaAddress, GateStatus] = msgspec.field(default_factory=dict)
    other_releases: dict[str, str] = msgspec.field(default_factory=dict)

    @property
    def reports(self) -> dict[str, MemberReport]:
        return {
            replica.name: MemberReport(
                reply.state is Phase.WAITING,
                reply.stored_generation,
                -1 if reply.disk_error or reply.etcd_error else reply.copied_generation,
                reply.can_run_etcd,
            )
            for replica, reply in self.replies.items()
        }

    def select_replicas(self, *phases: Phase) -> list[ReplicaAddress]:
        return [replica for replica, phase in self.phases.items() if phase in phases]


class TokenReply(msgspec.Struct, frozen=True):
    """The calling replica's stop token for rule 4; None if the peer holds none."""

    token: int | None


class GateClient(AsyncClosable):
    """Every call makes one attempt, and raises UnavailableError if it fails or is refused."""

    def __init__(self, tls: TlsFiles, timeout_s: float = 2.0) -> None:
        self.session = create_session(create_client_context(tls), headers={RELEASE_HEADER: __version__})
        self._timeout_s = timeout_s

    async def close(self) -> None:
        await self.session.close()

    async def fetch_status(self, replica: ReplicaAddress) -> GateStatus:
        return await self._send_request(replica, GATE_STATUS_PATH, GateStatus, body=None)

    async def fetch_statuses(self, replicas: Sequence[ReplicaAddress]) -> PeerStatuses:
        statuses = PeerStatuses(dict.fromkeys(replicas))

        async def add_status(replica: ReplicaAddress) -> None:
            try:
                status = await self.fetch_status(replica)
            except UnavailableError as error:
                if refusal := REFUSED_RELEASE_PATTERN.search(str(error)):
                    statuses.other_releases[replica.name] = refusal[1]
                return
            if status.release == __version__:
                statuses.phases[replica], statuses.replies[replica] = status.state, status
            else:
                statuses.other_releases[replica.name] = status.release

        await asyncio.gather(*map(add_status, replicas))
        return statuses

    async def request_position(self, replica: ReplicaAddress) -> PositionReport:
        return await self._send_request(replica, POSITION_PATH, PositionReport)

    async def send_grant(self, replica: ReplicaAddress, grant: Grant) -> GateStatus:
        return await self._send_request(replica, GRANT_PATH, GateStatus, msgspec.json.encode(grant))

    async def send_membership(self, replica: ReplicaAddress, membership: Membership) -> GateStatus:
        return await self._send_request(replica, MEMBERS_PATH, GateStatus, msgspec.json.encode(membership))

    async def request_stop_token(self, replica: ReplicaAddress) -> int | None:
        return (await self._send_request(replica, ISSUE_TOKEN_PATH, TokenReply)).token

    async def take_stop_token(self, replica: ReplicaAddress) -> int | None:
        return (await self._send_request(replica, TAKE_TOKEN_PATH, TokenReply)).token

    async def vouch_for_disk(self, replica: ReplicaAddress) -> GateStatus:
        return await self._send_request(replica, VOUCH_PATH, GateStatus)

    async def _send_request(
        self, replica: ReplicaAddress, path: str, reply_type: type[ReplyT], body: bytes | None = b""
    ) -> ReplyT:
        url = replica.supervisor_url + path
        status, content = await send_http_request(self.session, url, self._timeout_s, body)
        with suppress(msgspec.DecodeError):
            if status == 200:
                return msgspec.json.decode(content, type=reply_type)
        raise UnavailableError(f"replica {replica.name}: {content.decode(errors='replace')}")
