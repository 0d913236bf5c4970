"""What every generated gateway does: connect, follow the round, fetch versions and deliver batches."""

import asyncio
import time
import weakref

import numpy as np
from blake3 import blake3

from joulefed.client.gateway import GatewayClient, rank_worker_urls
from joulefed.client.transport import GatewayTransport
from joulefed.client.versions import CachedModel, Download, VersionFetcher, measure_reply
from joulefed.clock import Clock
from joulefed.config import ClientConfig
from joulefed.errors import JoulefedError
from joulefed.learning.farm_weights import PartitionSums
from joulefed.membership_cache import MembershipCache
from joulefed.protocol import messages
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.messages import GatewayProfile, RoundStatus
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.outcomes import RefusalReason
from joulefed.protocol.settings import ModelLayout
from load.updates import UpdateSource, sum_per_process
from tests.support.scripted_gateway import ScriptedGateway

REPLY_TIMEOUT_S = 60.0  # For requests that are not retried.


def get_preferred_owner_url(config: ClientConfig, farm_id: str) -> str:
    return next(iter(rank_worker_urls(MembershipCache(config).membership, farm_id).values()))


class GeneratedGateway(ScriptedGateway):
    """A gateway with its own certificate and its own connections."""

    protocol_version = messages.PROTOCOL_VERSION
    download_type = Download
    # Gateways connect before the measurement. The limit is per generator process.
    connection_slots = asyncio.Semaphore(256)

    def __init__(
        self,
        config: ClientConfig,
        farm_id: str,
        profile: GatewayProfile,
        layout: ModelLayout,
        updates: UpdateSource,
        transport: GatewayTransport | None = None,
    ) -> None:
        super().__init__(GatewayClient(config, farm_id, transport), layout)
        self.profile = profile
        self.updates = updates
        self.saved_batches: list[messages.Batch] = []
        self.fetched_bytes = 0
        self.model: CachedModel | None = None
        self._fetcher = self._create_fetcher()

    def _create_fetcher(self) -> VersionFetcher:
        return VersionFetcher(self.send_fetch, self.layout, Clock(), self.get_idle_time, self.download_type)

    async def measure_connection(self) -> tuple[float, int]:
        """Return the seconds until the gateway holds its first version, and that version's bytes."""
        started_at_s = time.monotonic()
        await self.connect()
        return time.monotonic() - started_at_s, self.fetched_bytes

    async def connect(self) -> None:
        async with self.connection_slots:
            self.declaration = await self.declare_profile(self.profile)
            self._watcher = asyncio.create_task(self.watch_rounds())
            await self.wait_for_status(bool)
        await self.fetch_first_version()

    async def fetch_first_version(self) -> None:
        async with self.connection_slots:
            await self.fetch_version()

    async def wait_for_round_end(self, round_id: int) -> float:
        return await self.wait_for_status(
            lambda status: status.round_id == round_id and status.phase.has_ended
        )

    async def fetch_version(self, hold_s: float = 0.0) -> None:
        self.model = await self._fetcher.fetch_blocks(
            self.updates.used_blocks, self.status.version, self.model, hold_s
        )

    async def send_fetch(self, request: messages.FetchModel) -> messages.ModelBlocks:
        reply = await self.client.send_request(request)
        self.fetched_bytes += measure_reply(reply)
        return reply

    def get_idle_time(self) -> float:
        return self.status.next_round_after_s if self.status.phase.has_ended else 0.0

    async def deliver_batch(self, open_status: RoundStatus, sensors: list[int]) -> bool:
        return await self.upload_batch(self.updates.build_batch(open_status, sensors, self.precision_bits))

    async def upload_batch(self, batch: messages.Batch) -> bool:
        """Return True if the updates of `batch` are saved, and False if they are late."""
        return self.record_batch_reply(batch, await self.client.send_request(batch))

    def record_batch_reply(self, batch: messages.Batch, reply: messages.BatchReply) -> bool:
        is_saved = _is_batch_saved(batch, reply)
        if is_saved:
            self.saved_batches.append(batch)
        return is_saved

    def list_held_models(self) -> dict[int, tuple[ModelLayout, CachedModel | None]]:
        """By model id."""
        return {DEFAULT_MODEL_ID: (self.layout, self.model)}

    async def get_version_digest(self) -> dict[int, tuple[int, bytes]]:
        """Return the version and the digest of its values, by the id of each model that it holds whole."""
        return {
            model_id: (held.version, _hash_values(held.values))
            for model_id, (layout, held) in self.list_held_models().items()
            if held is not None and len(held.blocks) == layout.block_count
        }

    async def take_saved_sums(self) -> dict[int, PartitionSums]:
        batches = self.saved_batches.copy()
        self.saved_batches.clear()
        return await sum_per_process(batches, {key: item[0] for key, item in self.list_held_models().items()})


_digests: dict[int, bytes] = {}  # By the `id` of a live array, which thousands of gateways may share.


def _hash_values(values: np.ndarray) -> bytes:
    """`values` must no longer change."""
    if id(values) not in _digests:
        _digests[id(values)] = blake3(values.tobytes()).digest()
        weakref.finalize(values, _digests.pop, id(values))
    return _digests[id(values)]


def _is_batch_saved(batch: messages.Batch, reply: messages.BatchReply) -> bool:
    if isinstance(reply, messages.Accepted):
        return True
    if isinstance(reply, messages.Refused) and len(reply.refusals) == len(batch.members):
        if all(refusal.reason is RefusalReason.LATE for refusal in reply.refusals):
            return False
        digests = {refusal.receipt and refusal.receipt.batch_digest for refusal in reply.refusals}
        if digests == {compute_batch_digest(batch)}:
            return True  # An earlier attempt was saved, and its acknowledgement was lost.
    raise JoulefedError(f"a valid batch was answered with {reply}")
