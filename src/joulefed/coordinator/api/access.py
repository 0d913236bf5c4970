"""Authorization of HTTP requests and streams by the role in the client's certificate."""

import asyncio
import time
from collections.abc import Collection
from pathlib import Path

from aiohttp import web
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from joulefed.protocol.endpoints import GATEWAY_PATH
from joulefed.protocol.identity import Identity, Role
from joulefed.runtime.timeouts import wait_for_event
from joulefed.storage.refs import LOG_KINDS
from joulefed.tls import parse_identity

PEER_PATH_PREFIX = "/v1/peer/"
MIN_SWEEP_SIZE = 64
MAX_EXPIRY_CHECK_INTERVAL_S = 60.0  # The wall clock can jump.


class AccessDeniedError(Exception):
    """The client's certificate does not permit the request."""


def require_unrevoked(identity: Identity, revoked_serials: frozenset[str]) -> Identity:
    if identity.serial in revoked_serials:
        raise AccessDeniedError(f"certificate {identity.serial} is revoked")
    return identity


def is_signed_by_authority(authority_path: Path, statement: bytes, signature: str) -> bool:
    """Return whether the hexadecimal `signature` is that of the root that signs the clients."""
    key = x509.load_pem_x509_certificates(authority_path.read_bytes())[-1].public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    try:
        key.verify(bytes.fromhex(signature), statement, ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, ValueError):
        return False
    return True


def get_allowed_roles(method: str, route_path: str) -> Collection[Role]:
    if route_path.startswith(PEER_PATH_PREFIX):
        return (Role.REPLICA,)
    if route_path.startswith(GATEWAY_PATH):
        return (Role.GATEWAY,)
    if route_path == "/health":
        return tuple(Role)
    return (Role.OPERATOR,) if method == "POST" else (Role.OPERATOR, Role.READ_ONLY, Role.REPLICA)


class AccessControl:
    """Parses each connection's certificate once, and closes the connection if that is revoked or expires."""

    def __init__(self) -> None:
        self.removed_names: frozenset[str] = frozenset()  # `restore --alone` knows no serial numbers.
        self._identities: dict[asyncio.Transport, Identity] = {}
        self._revoked_serials: frozenset[str] = frozenset()
        self._sweep_size = MIN_SWEEP_SIZE
        self._has_earlier_expiry = asyncio.Event()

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
        if identity.role is Role.REPLICA and identity.name in self.removed_names:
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
            if self._identities[transport].expiry_unix_s < time.time() + MAX_EXPIRY_CHECK_INTERVAL_S:
                self._has_earlier_expiry.set()
        return self._identities[transport]

    def set_revoked_serials(self, serials: frozenset[str]) -> None:
        self._revoked_serials = serials
        for transport, identity in self._identities.items():
            if identity.serial in serials and not transport.is_closing():
                transport.abort()

    async def close_expiring_connections(self) -> None:
        """Run until cancelled. A connection that began after its expiry only carries a renewal, and stays."""
        checked_unix_s = 0.0
        while True:
            now_unix_s, delay_s = time.time(), MAX_EXPIRY_CHECK_INTERVAL_S
            for transport, identity in self._identities.items():
                if identity.expiry_unix_s > now_unix_s:
                    delay_s = min(delay_s, identity.expiry_unix_s - now_unix_s)
                elif identity.expiry_unix_s > checked_unix_s and not transport.is_closing():
                    transport.abort()
            checked_unix_s = now_unix_s
            self._has_earlier_expiry.clear()
            await wait_for_event(self._has_earlier_expiry, delay_s)
