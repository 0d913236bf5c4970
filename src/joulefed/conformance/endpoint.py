"""One scripted gateway, on the real gateway's OSCORE and block-wise code. It observes the sensor's keys."""

from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from aiocoap import Code, Message, error, oscore

from joulefed.conformance.rules import Findings, Rule
from joulefed.gateway.coap.authentication import ProtectedSite
from joulefed.gateway.coap.resources import Resources
from joulefed.gateway.config import MAX_READINGS_BYTES
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.protocol.messages import Row
from joulefed.protocol.sensor_keys import Algorithm, compute_key_id, derive_master_secret
from joulefed.protocol.sensor_messages import (
    MAX_SMALL_REQUEST_BYTES,
    ReadingsUpload,
    SensorRequest,
    UpdateUpload,
)
from joulefed.protocol.sensor_security import SecurityContext, parse_nonces, parse_option

# The identity of the published test vectors. The check raises a device's stored key generation, which would
# lock it out of a real gateway if it ran under real ids.
SENSOR_ID = "sensor-1"
SENSOR_SECRET = bytes(range(16))
MAX_KEY_GENERATION = 255  # Each run raises the device's by one, and the next searches for it.
MAX_FORGED_GENERATION_COUNT = 2  # Of messages in a row. More show that the sensor has stored the hint.

RequestHandler = Callable[["Endpoint", SensorRequest], Row]


class UnknownKeyError(Exception):
    """The sensor has another key, so no further rule can be checked."""


class _Key(NamedTuple):
    generation: int
    algorithm: Algorithm


class _ScriptedResources(Resources):
    def __init__(self, endpoint: "Endpoint", findings: Findings, handle_request: RequestHandler) -> None:
        super().__init__()
        self._endpoint = endpoint
        self._findings = findings
        self._handler = handle_request

    def render_request(self, sensor: SensorRecord, request: Message) -> Message:
        self._endpoint.verified_generation = sensor.key_generation
        response = super().render_request(sensor, request)
        if response.code == Code.REQUEST_ENTITY_INCOMPLETE:
            self._endpoint.incomplete_count += 1
        elif response.code != Code.CONFLICT:
            violation = f"/{'/'.join(request.opt.uri_path)} got {response.code}: {response.payload!r}"
            self._findings.check_rule(Rule.MESSAGE_FORMAT, response.code.class_ != 4, violation)
        return response

    def _record_block(self, sensor: SensorRecord, request: Message) -> None:
        block = request.opt.block1
        if block.block_number == 0 and block.more:
            self._findings.check_rule(Rule.SIZE_OPTION, request.opt.size1 is not None, "block 0 has no Size1")

    def _get_size_limit(self, sensor: SensorRecord, request_type: type[SensorRequest]) -> int:
        is_upload = request_type in (ReadingsUpload, UpdateUpload)
        return MAX_SMALL_REQUEST_BYTES + (2 * MAX_READINGS_BYTES if is_upload else 0)

    def _handle_request(self, sensor: SensorRecord, request: SensorRequest) -> Row:
        return self._handler(self._endpoint, request)


class Endpoint:
    def __init__(self, gateway_id: str, findings: Findings, handle_request: RequestHandler) -> None:
        self.gateway_id = gateway_id
        self.verified_generation = 0  # The highest under which the sensor has completed a negotiation.
        self.incomplete_count = 0  # Of 4.08 responses.
        self._findings = findings
        self._handle_request = handle_request
        self._key: _Key | None = None  # Unknown until the sensor's first message.
        self._site: ProtectedSite | None = None
        self._ciphertext_hashes: dict[
            tuple[_Key, bytes, bytes], int
        ] = {}  # By key, ID Context and Partial IV.
        self._forged_generation_count = 0

    @property
    def key_generation(self) -> int:
        return self._key.generation if self._key else 0

    def restart(self, generation_increase: int = 0) -> None:
        """Lose every context and transfer. With `generation_increase`, become a replacement gateway."""
        self._site = None
        if self._key:
            self._key = self._key._replace(generation=self._key.generation + generation_increase)

    def answer_request(self, request: Message) -> Message:
        try:
            self._observe_keys(request)
            response: Message = self._get_site().render_message(request)
        except error.RenderableError as refusal:
            response = refusal.to_message()
            rule = Rule.UNIQUE_NONCES if response.payload == b"Replay detected" else Rule.MESSAGE_FORMAT
            self._findings.check_rule(
                rule, response.code.class_ == 2, f"{response.code}: {response.payload!r}"
            )
        return response

    def _get_site(self) -> ProtectedSite:
        if self._key is None:
            raise error.Unauthorized("the first request must be one whole OSCORE message with an ID Context")
        if self._site is None:
            sensor = SensorRecord(
                sensor_id=SENSOR_ID,
                plot_id="",
                blocks=b"",
                master_secret=derive_master_secret(SENSOR_SECRET, self.gateway_id, self._key.generation),
                key_generation=self._key.generation,
                algorithm=self._key.algorithm,
            )
            self._site = ProtectedSite(_ScriptedResources(self, self._findings, self._handle_request))
            self._site.set_sensors([sensor])
        return self._site

    def _observe_keys(self, request: Message) -> None:
        if request.opt.oscore is None or request.opt.block1 or request.opt.block2:
            return
        try:
            kid_context = parse_option(request).kid_context or b""
            nonces = parse_nonces(kid_context)
        except oscore.DecodeError:
            return  # The site names the cause.
        key, partial_iv = self._find_key(request, kid_context)
        violation = (
            f"a request to {self.gateway_id!r} is not under a key of {SENSOR_ID!r} with the test secret"
        )
        self._findings.check_rule(Rule.KEYS, key is not None, violation)
        if key is None:
            raise UnknownKeyError
        self._key = self._key or key
        first_hash = self._ciphertext_hashes.setdefault((key, nonces, partial_iv), hash(request.payload))
        violation = f"ID Context {nonces.hex()} and Partial IV {partial_iv.hex()} protect two messages"
        self._findings.check_rule(Rule.UNIQUE_NONCES, first_hash == hash(request.payload), violation)
        self._check_generation(key.generation)

    def _check_generation(self, generation: int) -> None:
        if generation < self.verified_generation:
            violation = f"it used key generation {generation} after verifying {self.verified_generation}"
            self._findings.check_rule(Rule.NO_ROLLBACK, False, violation)
        is_forged = generation > self.key_generation
        self._forged_generation_count = self._forged_generation_count + 1 if is_forged else 0
        if self._forged_generation_count > MAX_FORGED_GENERATION_COUNT:
            violation = f"it keeps to key generation {generation}, under which it has had no response"
            self._findings.check_rule(Rule.FORGED_HINT, False, violation)
            self.restart(generation - self.key_generation)  # The remaining rules can then be checked.

    def _find_key(self, request: Message, kid_context: bytes) -> tuple[_Key | None, bytes]:
        """Return the key that decrypts `request`, and the request's Partial IV."""
        keys = [
            _Key(number, algorithm) for number in range(MAX_KEY_GENERATION + 1) for algorithm in Algorithm
        ]
        keys.sort(key=lambda key: abs(key.generation - self.key_generation))
        for key in keys:
            context = SecurityContext(
                derive_master_secret(SENSOR_SECRET, self.gateway_id, key.generation),
                key.algorithm,
                recipient_id=compute_key_id(SENSOR_ID),
                nonces=parse_nonces(kid_context),
            )
            context.id_context = kid_context
            with suppress(ValueError, error.UnparsableMessage):
                return key, context.unprotect(request)[1].partial_iv
        return None, b""
