"""Authorization of HTTP requests and streams by the role in the client's certificate."""

import asyncio
from collections.abc import Collection
from datetime import UTC, datetime

from aiohttp import web

from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import GATEWAY_PATH
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.membership import Membership
from joulefed.storage.refs import LOG_KINDS
from joulefed.tls import parse_identity

PEER_PATH_PREFIX = "/v1/peer/"
MIN_SWEEP_SIZE = 64


class AccessDeniedError(Exception):
    """The client's certificate does not permit the request."""


def require_unrevoked(identity: Identity, revoked_serials: frozenset[str]) -> Identity:
    """Also refuse a certificate that has expired since its request arrived."""
    if identity.serial in revoked_serials:
        raise AccessDeniedError(f"certificate {identity.serial} is revoked")
    if 0 < identity.expiry_unix_s <= datetime.now(UTC).timestamp():
        # Its connection ends. A gateway that got `forbidden` would exit instead of waiting for its renewal.
        raise UnavailableError(f"certificate {identity.serial} has expired")
    return identity


def get_allowed_roles(method: str, route_path: str) -> Collection[Role]:
    if route_path.startswith(PEER_PATH_PREFIX):
        return (Role.REPLICA,)
    if route_path.startswith(GATEWAY_PATH):
        return (Role.GATEWAY,)
    if route_path == "/health":
        return tuple(Role)
    return (Role.OPERATOR,) if method == "POST" else (Role.OPERATOR, Role.READ_ONLY, Role.REPLICA)


class AccessControl:
    """Parses each connection's certificate once, and closes the connection if that is revoked."""

    def __init__(self) -> None:
        self._removed_names: frozenset[str] = frozenset()  # `restore --alone` knows no serial numbers.
        # After a restore, until the revocations are back: the list may never have had a former replica.
        self.is_restricted_to_members = False
        self._member_names: set[str] = set()
        self._identities: dict[asyncio.Transport, Identity] = {}
        self._revoked_serials: frozenset[str] = frozenset()
        self._sweep_size = MIN_SWEEP_SIZE

    def authorize_request(self, request: web.Request) -> Identity:
        identity = self._get_valid_identity(request.transport)
        # The matched route's own path decides, so no spelling of the URL can select a weaker rule.
        resource = request.match_info.route.resource
        if resource is not None and identity.role not in get_allowed_roles(
            request.method, resource.canonical
        ):
            raise AccessDeniedError(f"role {identity.role} may not {request.method} {resource.canonical}")
        if identity.role is Role.READ_ONLY and not LOG_KINDS.isdisjoint(request.query.getall("kind", ())):
            raise AccessDeniedError(
                f"role {identity.role} may not read the log, which has the farms' update sums"
            )
        return identity

    def authorize_stream(self, transport: asyncio.Transport, role: Role) -> Identity:
        identity = self._get_valid_identity(transport)
        if identity.role is not role:
            raise AccessDeniedError(f"role {identity.role} may not open a {role} stream")
        return identity

    def _get_valid_identity(self, transport: asyncio.Transport | None) -> Identity:
        identity = require_unrevoked(self.get_identity(transport), self._revoked_serials)
        if identity.role is Role.REPLICA and (
            identity.name in self._removed_names
            or (self.is_restricted_to_members and identity.name not in self._member_names)
        ):
            raise AccessDeniedError(f"{identity.name} was removed from the cluster")
        return identity

    def get_identity(self, transport: asyncio.Transport | None) -> Identity:
        if transport is None:
            raise ConnectionResetError
        if transport not in self._identities:
            if len(self._identities) >= self._sweep_size:
                self._identities = {
                    key: value for key, value in self._identities.items() if not key.is_closing()
                }
                self._sweep_size = len(self._identities) + MIN_SWEEP_SIZE
            try:
                self._identities[transport] = parse_identity(transport.get_extra_info("peercert"))
            except (KeyError, ValueError) as error:
                raise AccessDeniedError("the certificate's subject has no valid role and name") from error
        return self._identities[transport]

    def set_revoked_serials(self, serials: frozenset[str], membership: Membership) -> None:
        """Refuse `serials`, and the replicas that `membership` has removed."""
        self._revoked_serials = serials | membership.revoked_serials
        self._removed_names = membership.removed_names
        self._member_names = {member.name for member in membership.all_members}
        for transport, identity in self._identities.items():
            if identity.serial in self._revoked_serials and not transport.is_closing():
                transport.abort()
