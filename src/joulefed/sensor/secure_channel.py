"""The sensor's side of OSCORE: RFC 8613, appendix B.2, and the change to a replacement gateway's key."""

import secrets
from collections.abc import Awaitable, Callable

from aiocoap import Code, Message, error, oscore

from joulefed.errors import UnavailableError
from joulefed.protocol.sensor_keys import compute_key_id, derive_master_secret
from joulefed.protocol.sensor_messages import KeyGenerationHint, MalformedPayloadError, decode_payload
from joulefed.protocol.sensor_security import NONCE_BYTES, SecurityContext, parse_nonces, parse_option
from joulefed.sensor.config import GatewayAddress, SensorConfig
from joulefed.sensor.transport import SensorTransport


class SecureChannel:
    """Protects one sensor's requests to one gateway, one at a time.

    `record_rekey` is awaited with the gateway's authenticated key generation before a request is resent
    under new keys.
    """

    def __init__(
        self,
        config: SensorConfig,
        gateway: GatewayAddress,
        transport: SensorTransport,
        key_generation: int,
        record_rekey: Callable[[int], Awaitable[None]],
    ) -> None:
        self.config = config
        self.gateway = gateway
        self._transport = transport
        self._key_generation = key_generation
        self._record_rekey = record_rekey
        self._context = self._derive_context(key_generation, secrets.token_bytes(NONCE_BYTES))

    async def exchange_message(self, request: Message) -> Message:
        """Return the authenticated response to `request`, or raise UnavailableError."""
        try:
            return await self._exchange_with_rekeying(request)
        except (ValueError, error.UnparsableMessage) as failure:
            raise UnavailableError(f"{self.gateway.uri} is not authenticated: {failure}") from failure

    async def _exchange_with_rekeying(self, request: Message) -> Message:
        generation, context = self._key_generation, self._context
        response, request_id = await self._send_protected(context, request)
        if (hinted_generation := _parse_generation_hint(response)) > generation:
            # Anyone can send a hint, so it changes no state until a response under its key is verified.
            generation = hinted_generation
            context = self._derive_context(generation, secrets.token_bytes(NONCE_BYTES))
            response, request_id = await self._send_protected(context, request)
        if (kid_context := _parse_kid_context(response)) is not None:
            gateway_nonce = parse_nonces(kid_context)
            self._derive_context(generation, gateway_nonce, context.nonces).unprotect(response, request_id)
            await self._record_rekey(generation)
            context = self._derive_context(generation, gateway_nonce + secrets.token_bytes(NONCE_BYTES))
            self._key_generation, self._context = generation, context
            response, request_id = await self._send_protected(context, request)
            _parse_kid_context(response)
        return context.unprotect(response, request_id)[0]

    async def _send_protected(
        self, context: SecurityContext, request: Message
    ) -> tuple[Message, oscore.RequestIdentifiers]:
        protected, request_id = context.protect(request)
        return await self._transport.exchange_message(self.gateway.uri, protected), request_id

    def _derive_context(
        self, generation: int, nonces: bytes, implicit_suffix: bytes = b""
    ) -> SecurityContext:
        return SecurityContext(
            derive_master_secret(self.config.secret, self.gateway.gateway_id, generation),
            self.config.algorithm,
            sender_id=compute_key_id(self.config.sensor_id),
            nonces=nonces,
            implicit_suffix=implicit_suffix,
        )


def _parse_generation_hint(response: Message) -> int:
    if response.opt.oscore is not None or response.code != Code.BAD_REQUEST:
        return 0
    try:
        return decode_payload(response.payload, KeyGenerationHint).key_generation
    except MalformedPayloadError:
        return 0


def _parse_kid_context(response: Message) -> bytes | None:
    """Return the 'kid context' of a protected `response`. Raises ValueError if it is not protected."""
    if response.opt.oscore is None:
        cause = "wrong key" if response.code == Code.BAD_REQUEST else repr(response.payload[:100])
        raise ValueError(f"{response.code}, {cause}; check that the sensor is enrolled on this gateway")
    return parse_option(response).kid_context
