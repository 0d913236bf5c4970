"""The checks of an HTTP request that workers and supervisors share."""

from http import HTTPStatus

import msgspec
from aiohttp import web

from joulefed.errors import UnavailableError, translate_errors
from joulefed.protocol.endpoints import GENERATION_HEADER
from joulefed.protocol.membership import Membership
from joulefed.protocol.operator import ErrorBody


def read_generation(request: web.Request) -> int:
    """Return the generation of the client's member list, or -1 if `request` states none."""
    with translate_errors(msgspec.ValidationError, GENERATION_HEADER):
        return msgspec.convert(request.headers.get(GENERATION_HEADER, -1), int, strict=False)


def check_generation(generation: int, membership: Membership) -> web.Response | None:
    """Return the reply to a client whose `generation` is outdated. Raise UnavailableError if it is newer."""
    if generation > membership.generation:
        raise UnavailableError(
            f"the replica's member list is older than the client's generation={generation}"
        )
    if 0 <= generation < membership.generation:
        return web.json_response(body=msgspec.json.encode(membership), status=HTTPStatus.CONFLICT)
    return None


def require_connection(request: web.Request) -> None:
    """A client that has given up on `request` may have sent a later command, which it must not undo."""
    if request.transport is None or request.transport.is_closing():
        raise UnavailableError("the client has closed the connection")


def build_error_response(error: Exception, status: int) -> web.Response:
    return web.json_response(body=msgspec.json.encode(ErrorBody(str(error))), status=status)
