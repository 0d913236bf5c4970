"""What every generated gateway does: connect, follow the round, fetch versions and deliver batches."""

import asyncio
import time
from collections.abc import Callable

from joulefed.client.gateway import GatewayClient
from joulefed.config import ClientConfig
from joulefed.errors import JoulefedError
from joulefed.protocol import messages
from joulefed.protocol.codec import compute_batch_digest, compute_partition, rank_replicas
from joulefed.protocol.messages import GatewayProfile, RoundStatus
from joulefed.protocol.outcomes import RefusalReason
from joulefed.protocol.settings import ModelLayout
from load.updates import UpdateSource

REPLY_TIMEOUT_S = 60.0  # For requests that are not retried.
# Gateways connect before the measurement. The limit is per generator process.
_connection_slots = asyncio.Semaphore(128)


def get_preferred_owner_url(config: ClientConfig, farm_id: str) -> str:
    partition = compute_partition(farm_id, config.partition_count)
    urls = {replica.name: replica.get_worker_url(partition) for replica in config.replicas}
    return urls[rank_replicas(list(urls), partition)[0]]


class GeneratedGateway:
    """A gateway with its own certificate and its own connections."""

    def __init__(
        self,
        config: ClientConfig,
        farm_id: str,
        profile: GatewayProfile,
        layout: ModelLayout,
        updates: UpdateSource,
    ) -> None:
        self.client = GatewayClient(config, farm_id)
        self.profile = profile
        self.updates = updates
        self.status: RoundStatus
        self._layout = layout
        self._status_changed = asyncio.Event()

    async def connect(self) -> None:
        async with _connection_slots:
            connected = await self.client.send_request(messages.Connect(self._layout))
            declaration = messages.Declare(connected.connection_number, 1, self.profile)
            self.status = (await self.client.send_request(declaration)).status
            self._watcher = asyncio.create_task(self._watch_rounds())
            await self.fetch_version()

    async def wait_for_status(self, condition: Callable[[RoundStatus], bool]) -> float:
        """Return the monotonic time at which the watched status first satisfied `condition`."""
        while not condition(self.status):
            self._status_changed.clear()
            await self._status_changed.wait()
        return time.monotonic()

    async def wait_for_round_end(self, round_id: int) -> float:
        return await self.wait_for_status(
            lambda status: status.round_id == round_id and status.phase.has_ended
        )

    async def fetch_version(self) -> None:
        blocks = self.updates.used_blocks
        request = messages.FetchModel(self.status.version, blocks.tobytes())
        reply = await self.client.send_request(request)
        if (
            reply.version < request.min_version
            or len(reply.values) != 4 * len(blocks) * self._layout.block_size
        ):
            raise JoulefedError(
                f"received {len(reply.values)} bytes of version {reply.version} "
                f"for {len(blocks)} blocks with min_version={request.min_version}"
            )

    async def deliver_batch(self, open_status: RoundStatus, sensors: list[int]) -> bool:
        """Send the updates of `sensors`. Return True if they are saved, and False if they are late."""
        batch = self.updates.build_batch(open_status, sensors)
        reply = await self.client.send_request(batch)
        if isinstance(reply, messages.Accepted):
            return True
        if isinstance(reply, messages.Refused) and len(reply.refusals) == len(sensors):
            if all(refusal.reason is RefusalReason.LATE for refusal in reply.refusals):
                return False
            digests = {refusal.receipt and refusal.receipt.batch_digest for refusal in reply.refusals}
            if digests == {compute_batch_digest(batch)}:
                return True  # An earlier attempt was saved, and its acknowledgement was lost.
        raise JoulefedError(f"a valid batch was answered with {reply}")

    async def _watch_rounds(self) -> None:
        while True:
            request = messages.WatchRound(self.status.version, self.status.revision)
            self.status = (await self.client.send_request(request)).status
            self._status_changed.set()
