"""The part of a scripted gateway that the benchmarks and the fault tests share."""

import asyncio
import time
from collections.abc import Callable

from joulefed.client.gateway import RequestRejectedError
from joulefed.protocol.messages import (
    MAX_WATCH_TIMEOUT_S,
    PROTOCOL_VERSION,
    Connect,
    Declare,
    GatewayProfile,
    ModelDeclaration,
    ModelTerms,
    Rejected,
    RoundChanged,
    RoundStatus,
    WatchRound,
)
from joulefed.protocol.outcomes import ErrorCode, LabelPolicy
from joulefed.protocol.settings import ModelLayout


class ScriptedGateway:
    protocol_version = PROTOCOL_VERSION
    model_declarations: tuple[ModelDeclaration, ...] = ()

    def __init__(self, client, layout: ModelLayout) -> None:
        self.client = client
        self.layout = layout
        self.status: RoundStatus | None = None
        self.precision_bits = 32
        self.model_terms: dict[int, ModelTerms] = {}
        self._status_changed = asyncio.Event()

    async def declare_profile(self, profile: GatewayProfile) -> Declare:
        """Like the daemon, connect again if a delayed copy of `Connect` has outdated the number."""
        while True:
            connected = await self.client.send_request(Connect(self.layout, self.protocol_version))
            declaration = Declare(
                connected.connection_number,
                1,
                profile,
                LabelPolicy.RANDOMIZED,
                models=self.model_declarations,
            )
            try:
                reply = await self.client.send_request(declaration)
            except RequestRejectedError as error:
                if error.code is not ErrorCode.STALE_CONNECTION:
                    raise
            else:
                if not isinstance(reply, Rejected) or reply.code is not ErrorCode.STALE_CONNECTION:
                    return declaration

    async def watch_rounds(self, timeout_s: float | None = None) -> None:
        """Subscribe, or with `timeout_s`, send long polls as release 0.2.0 does."""
        while True:
            version, revision = (self.status.version, self.status.revision) if self.status else (0, 0)
            reply = await self.client.send_request(
                WatchRound(
                    version, revision, timeout_s or MAX_WATCH_TIMEOUT_S, self.protocol_version, not timeout_s
                )
            )
            self.record_terms(reply)
            self.model_terms = reply.get_models()
            self.record_status(reply.status)

    def record_terms(self, reply: RoundChanged) -> None:
        self.precision_bits = reply.precision_bits

    def record_status(self, status: RoundStatus) -> None:
        self.status = status
        self._status_changed.set()

    async def wait_for_status(self, condition: Callable[[RoundStatus], bool]) -> float:
        """Return the monotonic time at which the watched status first satisfied `condition`."""
        while self.status is None or not condition(self.status):
            self._status_changed.clear()
            await self._status_changed.wait()
        return time.monotonic()
