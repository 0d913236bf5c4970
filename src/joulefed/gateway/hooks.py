"""The interfaces through which a host program observes a gateway or models its hardware."""

from typing import Protocol

from joulefed.protocol.messages import Reply, Request


class Backhaul(Protocol):
    """The link to the coordinator. `GatewayClient` implements it."""

    async def send_request(self, request: Request) -> Reply:
        """Retry `request` until its reply is final. Raises RequestRejectedError for `Rejected`."""


class GatewayHooks:
    """Callbacks that do nothing. A subclass overrides those that it needs."""

    async def occupy_core(self, round_id: int, sensor_id: str) -> None:
        """Run concurrently with the training of an offloaded job, which holds its core until both end."""

    def record_version(self, version: int) -> None:
        """Called when the gateway has fetched its sensors' blocks of `version`."""
