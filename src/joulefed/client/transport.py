"""One attempt at a gateway request."""

import ssl

import msgspec

from joulefed.client.calls import create_session, send_http_request
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.endpoints import GATEWAY_PATH
from joulefed.protocol.messages import Reply, Request


class GatewayTransport:
    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._session = create_session(ssl_context)

    async def exchange(self, worker_url: str, request: Request, timeout_s: float) -> Reply:
        """Send `request` once. After `UnavailableError`, it may or may not have taken effect."""
        url = worker_url + GATEWAY_PATH
        status, content = await send_http_request(self._session, url, timeout_s, encode_message(request))
        try:
            return decode_reply(content)
        except msgspec.DecodeError as error:
            raise UnavailableError(f"{url}: HTTP status {status} without a reply") from error

    async def close(self) -> None:
        await self._session.close()
