"""The scripted gateways' UDP sockets: CoAP's message layer, with injected faults and the rules on timing.

Every timing rule is a lower bound, measured from just before the response that allowed the request. A slow
link or a busy host therefore never causes a violation.
"""

import select
import socket
import time
from collections.abc import Mapping
from enum import Enum, auto
from typing import NamedTuple

from aiocoap import Code, Message, Type, error

from joulefed.conformance.endpoint import Endpoint
from joulefed.conformance.rules import Findings, Rule
from joulefed.protocol.sensor_messages import KeyGenerationHint, encode_payload
from joulefed.protocol.sensor_security import DATAGRAM_BLOCK_BYTES

ACK_TIMEOUT_S = 2.0  # RFC 7252, section 4.8.
RESPONSE_DELAY_S = 3.0  # Below the 4 s after which a check-in may move to another gateway.
MIN_WAIT_FRACTION = 0.9  # A sleep timer may run fast.
MAX_DATAGRAM_BYTES = 65535
MAX_CACHED_RESPONSE_COUNT = 64


class Fault(Enum):
    """What happens to one request. A retransmission of it is then handled normally."""

    DROP_REQUEST = auto()
    DROP_RESPONSE = auto()
    DELAY_RESPONSE = auto()
    REPEAT_RESPONSES = auto()
    CORRUPT_RESPONSE = auto()
    RESTART = auto()
    HINT_HIGHER_GENERATION = auto()
    HINT_LOWER_GENERATION = auto()


class _Remote(NamedTuple):
    """The members of aiocoap's EndpointAddress that the gateway's code reads."""

    blockwise_key: object
    maximum_payload_size: int = DATAGRAM_BLOCK_BYTES


class _Wait(NamedTuple):
    rule: Rule
    start_s: float
    duration_s: float  # On the sensor's clock.


class Link:
    def __init__(
        self, sockets: Mapping[socket.socket, Endpoint], findings: Findings, time_scale: float
    ) -> None:
        self.silent_endpoints: set[Endpoint] = set()
        self.resend_count = 0  # Of responses to retransmissions.
        self._sockets = sockets
        self._findings = findings
        self._time_scale = time_scale
        self._fault: Fault | None = None
        self._skipped_count = 0
        self._wait: _Wait | None = None
        self._lost_request: bytes | None = None
        self._unacknowledged_id: int | None = None
        self._ignored_hashes: set[int] = set()  # Of the datagrams that came to a silent gateway.
        self._responses: dict[bytes, bytes] = {}  # By request, oldest first.

    def inject_fault(self, fault: Fault | None, skipped_count: int = 0) -> None:
        """Apply `fault` to the request after the next `skipped_count`. Each block is a request."""
        self._fault = fault
        self._skipped_count = skipped_count

    def require_wait(self, rule: Rule, duration_s: float) -> None:
        """Require that the next request follows the current one's response by `duration_s`."""
        self._wait = _Wait(rule, time.monotonic(), duration_s)

    def process_datagram(self, deadline_s: float) -> None:
        """Receive and answer one datagram. Raises TimeoutError at the monotonic time `deadline_s`."""
        timeout_s = deadline_s - time.monotonic()
        readable = select.select(list(self._sockets), [], [], timeout_s)[0] if timeout_s > 0 else []
        if not readable:
            raise TimeoutError
        data, address = readable[0].recvfrom(MAX_DATAGRAM_BYTES)
        endpoint = self._sockets[readable[0]]
        if endpoint in self.silent_endpoints:
            self._ignored_hashes.add(hash(data))
            return
        try:
            message = Message.decode(data, _Remote(address))
        except (error.UnparsableMessage, ValueError) as failure:
            self._findings.check_rule(Rule.MESSAGE_FORMAT, False, f"a datagram is not CoAP: {failure}")
            return
        for response, delay_s in self._handle_message(endpoint, message, data):
            time.sleep(delay_s / self._time_scale)
            readable[0].sendto(response, address)

    def _handle_message(self, endpoint: Endpoint, message: Message, data: bytes) -> list[tuple[bytes, float]]:
        """Return the datagrams to send, each with the delay before it."""
        if not message.code.is_request():
            if message.mtype == Type.ACK and message.mid == self._unacknowledged_id:
                self._unacknowledged_id = None
            return []
        if hash(data) in self._ignored_hashes:  # A CoAP stack may retransmit what its caller has abandoned.
            return [(_encode_message(Message(code=Code.EMPTY), Type.ACK, message.mid, b""), 0.0)]
        self._check_retransmission(data)
        if data in self._responses:
            self.resend_count += 1
            return [(self._responses[data], 0.0)]
        if self._unacknowledged_id is not None:
            self._findings.check_rule(Rule.SEPARATE_RESPONSE, False, "a confirmable response got no ACK")
            self._unacknowledged_id = None
        wait = self._check_wait()
        fault = self._take_fault()
        if fault is Fault.DROP_REQUEST:
            datagrams = []
        else:
            datagrams = self._answer_request(endpoint, message, data, fault)
            if len(self._responses) > MAX_CACHED_RESPONSE_COUNT:
                del self._responses[next(iter(self._responses))]
        if fault in (Fault.DROP_REQUEST, Fault.DROP_RESPONSE) and wait is not None:
            self._lost_request = data
            self._wait = _Wait(Rule.RETRANSMISSION, wait.start_s, wait.duration_s + ACK_TIMEOUT_S)
        return datagrams

    def _check_retransmission(self, data: bytes) -> None:
        if self._lost_request is not None:
            violation = "another message followed a lost one"
            self._findings.check_rule(Rule.RETRANSMISSION, data == self._lost_request, violation)
            self._check_wait()
            self._lost_request = None

    def _check_wait(self) -> _Wait | None:
        wait = self._wait
        self._wait = None
        if wait is not None and wait.duration_s > 0:
            elapsed_s = (time.monotonic() - wait.start_s) * self._time_scale
            violation = f"a request came after {elapsed_s:.1f} s, expected at least {wait.duration_s:g} s"
            self._findings.check_rule(wait.rule, elapsed_s >= MIN_WAIT_FRACTION * wait.duration_s, violation)
        return wait

    def _take_fault(self) -> Fault | None:
        self._skipped_count -= 1
        return self._fault if self._skipped_count == -1 else None

    def _answer_request(
        self, endpoint: Endpoint, request: Message, data: bytes, fault: Fault | None
    ) -> list[tuple[bytes, float]]:
        if fault is Fault.RESTART:
            endpoint.restart()
        if fault in (Fault.HINT_HIGHER_GENERATION, Fault.HINT_LOWER_GENERATION):
            generation = endpoint.key_generation + (1 if fault is Fault.HINT_HIGHER_GENERATION else -1)
            response = Message(code=Code.BAD_REQUEST, payload=encode_payload(KeyGenerationHint(generation)))
        else:
            response = endpoint.answer_request(request)
        previous = next(reversed(self._responses.values()), b"")
        response_type = Type.ACK if request.mtype == Type.CON else Type.NON
        encoded = _encode_message(response, response_type, request.mid, request.token)
        self._responses[data] = encoded
        match fault:
            case Fault.DROP_RESPONSE:
                return []
            case Fault.CORRUPT_RESPONSE:  # Only the tag differs.
                return [(encoded[:-1] + bytes([encoded[-1] ^ 1]), 0.0)]
            case Fault.REPEAT_RESPONSES:
                return [(previous, 0.0), (encoded, 0.0), (encoded, 0.0)]
            case Fault.DELAY_RESPONSE if request.mtype == Type.CON:
                message_id = request.mid ^ 0x8000
                self._unacknowledged_id = message_id
                self._responses[data] = _encode_message(Message(code=Code.EMPTY), Type.ACK, request.mid, b"")
                separate = _encode_message(response, Type.CON, message_id, request.token)
                return [(self._responses[data], 0.0), (separate, RESPONSE_DELAY_S)]
        return [(encoded, 0.0)]


def _encode_message(message: Message, message_type: Type, message_id: int, token: bytes) -> bytes:
    message.mtype = message_type
    message.mid = message_id
    message.token = token
    return bytes(message.encode())
