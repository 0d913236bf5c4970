"""The aiocoap sites that identify the sensor of each request.

A gateway stores no OSCORE state. After a restart it can still derive a sensor's keys from the ID Context in
the request, but it cannot tell a fresh request from a replay. It normally starts a new negotiation (RFC 8613,
appendix B.2). libcoap accepts that only at the start of a session, and sends nothing more if it comes later.
Such a client, which shows itself by a bare ID Context, is first asked to prove freshness with an Echo option
(appendix B.1.2), and keeps its keys.

So two running copies of a gateway can have the same keys. Each therefore executes only consecutive sequence
numbers, starting at a request with its own nonce or Echo value. It cannot get past another copy's Echo value.
"""

import math
import secrets
import time
from collections.abc import Iterable
from contextlib import suppress

import structlog
from aiocoap import Code, Message, error, oscore
from aiocoap.pipe import Pipe

from joulefed.gateway.coap.blockwise import TransferBuffers
from joulefed.gateway.coap.options import check_options
from joulefed.gateway.coap.resources import Resources
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.protocol.sensor_keys import compute_key_id
from joulefed.protocol.sensor_messages import KeyGenerationHint, encode_payload
from joulefed.protocol.sensor_security import (
    DATAGRAM_BLOCK_BYTES,
    NONCE_BYTES,
    SecurityContext,
    parse_nonces,
    parse_option,
)

MAX_UNKNOWN_KEY_COUNT = 256
FAULT_DURATION_S = 3600.0  # How long a refused request counts as a fault, and is not logged again.
_NONCE_MODULUS = 1 << 8 * NONCE_BYTES
# In a row. After a start, each takes a random 39-bit sequence number under a key that earlier starts have
# used, so replays must not be able to draw many (journal/oscore-restarts.md).
MAX_ECHO_CHALLENGES = 3
# Outer blocks are unauthenticated until the last one, so they cannot evict the sensors' inner transfers.
MAX_UNFRAGMENTED_BYTES = 2**20
MAX_OUTER_BUFFERED_BYTES = 8 * 2**20


class _PendingNonces:
    """Consecutive nonces from a random start. They need no memory, so replays cannot evict one."""

    def __init__(self) -> None:
        self._start = self._count = 0

    def draw_nonce(self) -> bytes:
        if not self._count:
            self._start = int.from_bytes(secrets.token_bytes(NONCE_BYTES))
        self._count += 1
        return ((self._start + self._count - 1) % _NONCE_MODULUS).to_bytes(NONCE_BYTES)

    def __contains__(self, nonce: bytes) -> bool:
        return (int.from_bytes(nonce) - self._start) % _NONCE_MODULUS < self._count


class _Session:
    """The gateway's side of RFC 8613, appendix B.2, for one sensor."""

    def __init__(self, sensor: SensorRecord) -> None:
        self.sensor = sensor
        self.context: SecurityContext | None = None
        # Each nonce establishes at most one context, so a replay can never reset a replay window.
        self.pending_nonces = _PendingNonces()
        self.echo = secrets.token_bytes(NONCE_BYTES)
        self.echo_challenge_count = 0
        self.next_sequence_number = 0  # Of `context`.

    def derive_context(self, nonces: bytes, implicit_suffix: bytes = b"") -> SecurityContext:
        return SecurityContext(
            self.sensor.master_secret,
            self.sensor.algorithm,
            recipient_id=compute_key_id(self.sensor.sensor_id),
            nonces=nonces,
            implicit_suffix=implicit_suffix,
        )

    def select_context(self, kid_context: bytes | None) -> SecurityContext:
        """Return the established context, or else a temporary one for `kid_context`."""
        if self.context is not None and kid_context is None:
            return self.context
        kid_context = kid_context or b""
        nonces = parse_nonces(kid_context)
        context = (
            self.context if self.context and self.context.nonces == nonces else self.derive_context(nonces)
        )
        context.id_context = kid_context  # `unprotect` compares it with the option, wrapped or not.
        if self.context is None and kid_context == nonces and nonces[:NONCE_BYTES] not in self.pending_nonces:
            context.require_echo(self.echo)
        return context

    def admit_request(self, verified: SecurityContext, sequence_number: int, echo: bytes | None) -> bool:
        """Return whether a request under `verified` is fresh and for this process alone. If so, record it."""
        if verified is self.context:
            if echo != self.echo and (echo is not None or sequence_number != self.next_sequence_number):
                return False
        else:
            has_echoed = self.context is None and verified.echo_recovery is not None
            if not has_echoed and verified.nonces[:NONCE_BYTES] not in self.pending_nonces:
                return False
            self.context, self.pending_nonces = verified, _PendingNonces()
        self.next_sequence_number, self.echo_challenge_count = sequence_number + 1, 0
        return True

    def build_challenge(self, verified: SecurityContext, request_id: oscore.RequestIdentifiers) -> Message:
        """Return a protected 4.01 with an Echo option, or with a new nonce as its 'kid context' (B.2)."""
        request_id.can_reuse_nonce = False
        is_resumable = verified is self.context or verified.echo_recovery is not None
        is_bare = verified.id_context == verified.nonces
        if is_resumable and is_bare and self.echo_challenge_count < MAX_ECHO_CHALLENGES:
            self.echo_challenge_count += 1
            return verified.protect(Message(code=Code.UNAUTHORIZED, echo=self.echo), request_id)[0]
        context = self.derive_context(self.pending_nonces.draw_nonce(), implicit_suffix=verified.nonces)
        response, _ = context.protect(Message(code=Code.UNAUTHORIZED), request_id)
        # aiocoap writes a 'kid context' only into requests. RFC 8613, section 6.1, gives the option's layout.
        flags, *partial_iv = response.opt.oscore
        header = bytes([flags | oscore.COMPRESSION_BIT_H, *partial_iv, len(context.id_context)])
        response.opt.oscore = header + context.id_context
        return response


class ProtectedSite:
    """Serves only the requests that OSCORE authenticates as fresh messages of an enrolled sensor."""

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._sessions: dict[bytes, _Session] = {}
        self._outer_buffers = TransferBuffers(MAX_OUTER_BUFFERED_BYTES)
        self._refused_at_s: dict[str, float] = {}  # By sensor. The empty id stands for all unknown ones.
        self._unknown_at_s: dict[bytes, float] = {}  # Their last requests by key id, oldest first.

    def find_fault(self) -> ConnectionFault | None:
        """Return why a sensor was recently refused, unless it has been authenticated since."""
        since_s = time.monotonic() - FAULT_DURATION_S
        sensor_ids = [sensor_id for sensor_id, at_s in self._refused_at_s.items() if at_s > since_s]
        return _describe_refusal(max(sensor_ids)) if sensor_ids else None

    def set_sensors(self, sensors: Iterable[SensorRecord]) -> None:
        """Admit exactly `sensors`. One whose record is unchanged keeps its context."""
        previous = {session.sensor: session for session in self._sessions.values()}
        self._sessions = {
            compute_key_id(sensor.sensor_id): previous.get(sensor) or _Session(sensor) for sensor in sensors
        }
        self._unknown_at_s = {
            key: at_s for key, at_s in self._unknown_at_s.items() if key not in self._sessions
        }
        enrolled_ids = {session.sensor.sensor_id for session in self._sessions.values()}
        self._refused_at_s = {key: at_s for key, at_s in self._refused_at_s.items() if key in enrolled_ids}
        if self._unknown_at_s:
            self._refused_at_s[""] = max(self._unknown_at_s.values())

    def find_claimed_sensor(self, outer: Message) -> str:
        """Return the id of the sensor that the unverified `outer` names; empty if it names none."""
        with suppress(oscore.DecodeError, oscore.NotAProtectedMessage):
            if session := self._sessions.get(parse_option(outer).key_id):
                return session.sensor.sensor_id
        return ""

    async def render_to_pipe(self, pipe: Pipe) -> None:
        pipe.add_response(self.render_message(pipe.request), is_last=True)

    def render_message(self, outer: Message) -> Message:
        """Process the outer Block options, which fragment an OSCORE message (RFC 8613, section 4.1.3.4.2)."""
        check_options(outer)
        if outer.opt.oscore is None or outer.code != Code.POST:
            raise error.Unauthorized("OSCORE is required")
        block1, block2 = outer.opt.block1, outer.opt.block2
        if block1 is None and block2 is None:
            return self._render_request(outer)
        # The OSCORE option has the key id and the sequence number, so it identifies the message.
        buffers, sender = self._outer_buffers, (outer.remote.blockwise_key, hash(outer.opt.oscore))
        if block2 is not None and block2.block_number > 0:
            return buffers.continue_response(sender, outer, DATAGRAM_BLOCK_BYTES).copy(code=Code.CHANGED)
        outer.payload = buffers.assemble_request(sender, outer, MAX_UNFRAGMENTED_BYTES)
        response = self._render_request(outer)
        response.opt.block1 = block1
        if block2 is not None:
            first = buffers.start_response(sender, outer, response.payload, DATAGRAM_BLOCK_BYTES)
            response.payload, response.opt.block2 = first.payload, first.opt.block2
        return response

    def _render_request(self, outer: Message) -> Message:
        # The codes and texts are those of RFC 8613, section 8.2.
        try:
            option = parse_option(outer)
            session = self._sessions.get(option.key_id)
            if session is None:
                self._record_unknown_sensor(option.key_id)
                raise error.Unauthorized("Security context not found")
            context = session.select_context(option.kid_context)
        except oscore.DecodeError as failure:
            raise error.BadOption(f"Failed to decode COSE: {failure}") from failure
        try:
            request, request_id = context.unprotect(outer)
        except oscore.ReplayErrorWithEcho as challenge:
            return session.build_challenge(context, challenge.request_id)
        except oscore.ReplayError as failure:
            raise error.Unauthorized("Replay detected") from failure
        except (ValueError, error.UnparsableMessage):
            # The sensor of a replaced gateway learns from this payload which key generation to try.
            self._record_refusal(session.sensor.sensor_id)
            hint = KeyGenerationHint(session.sensor.key_generation)
            return Message(code=Code.BAD_REQUEST, payload=encode_payload(hint))
        self._refused_at_s.pop(session.sensor.sensor_id, None)
        if not session.admit_request(context, int.from_bytes(request_id.partial_iv), request.opt.echo):
            return session.build_challenge(context, request_id)
        request.remote = outer.remote
        response, _ = context.protect(self._resources.render_request(session.sensor, request), request_id)
        return response

    def _record_unknown_sensor(self, key_id: bytes) -> None:
        self._unknown_at_s.pop(key_id, None)
        self._unknown_at_s[key_id] = time.monotonic()
        if len(self._unknown_at_s) > MAX_UNKNOWN_KEY_COUNT:
            del self._unknown_at_s[next(iter(self._unknown_at_s))]
        self._record_refusal("")

    def _record_refusal(self, sensor_id: str) -> None:
        now_s = time.monotonic()
        if now_s > self._refused_at_s.get(sensor_id, -math.inf) + FAULT_DURATION_S:
            fault = _describe_refusal(sensor_id)
            structlog.get_logger().warning("sensor_refused", error=fault.error, fix=fault.fix)
        self._refused_at_s[sensor_id] = now_s


def _describe_refusal(sensor_id: str) -> ConnectionFault:
    if sensor_id:
        fix = "provision it from its file in the sensor directory, unless the gateway was just replaced"
        return ConnectionFault(FaultCause.WRONG_KEY, f"sensor {sensor_id!r} uses another key", fix)
    fix = "run `joulefed sensor import` for this gateway, or switch off a retired sensor"
    return ConnectionFault(FaultCause.UNKNOWN_SENSOR, "a sensor that is not enrolled sends requests", fix)


class UnprotectedSite:
    """Serves requests without OSCORE, for the sensor that the query `sensor=<sensor_id>` names."""

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._sensors_by_query: dict[tuple[str], SensorRecord] = {}

    def set_sensors(self, sensors: Iterable[SensorRecord]) -> None:
        self._sensors_by_query = {(f"sensor={sensor.sensor_id}",): sensor for sensor in sensors}

    async def render_to_pipe(self, pipe: Pipe) -> None:
        sensor = self._sensors_by_query.get(pipe.request.opt.uri_query)
        if sensor is None:
            raise error.Unauthorized("expected the query sensor=<sensor_id> of an enrolled sensor")
        pipe.add_response(self._resources.render_request(sensor, pipe.request), is_last=True)
