"""The parameters of one fault."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator
from dataclasses import dataclass

import psutil

from tests.faults.harness import Harness
from tests.faults.injection.replica import Replica

_PROGRESS_TIMEOUT_S = 30.0


@dataclass
class Fault:
    harness: Harness
    target: Replica
    duration_s: float
    generator: random.Random
    is_alone: bool = False  # No other fault of the cluster overlaps this one.

    def shuffle_peers(self) -> list[Replica]:
        peers = [replica for replica in self.harness.replicas.values() if replica is not self.target]
        return self.generator.sample(peers, len(peers))

    def split_peers(self) -> tuple[list[Replica], list[Replica]]:
        """Return two halves of the peers, each of which forms a majority with the target."""
        peers = self.shuffle_peers()
        return peers[: len(peers) // 2], peers[len(peers) // 2 :]

    async def sleep_for_duration(self) -> None:
        await asyncio.sleep(self.duration_s)

    async def keep_paused(self, process: psutil.Process) -> None:
        process.suspend()
        await self.sleep_for_duration()
        process.resume()

    async def require_progress(self, version_count: int = 1) -> None:
        """Keep the fault until rounds publish despite it, which they must if it is alone."""
        wait = self.harness.wait_for_new_versions if self.is_alone else self.wait_for_progress
        await wait(version_count)

    async def wait_for_progress(self, version_count: int = 1) -> None:
        """Wait for whole rounds, unless an overlapping fault prevents them."""
        try:
            await asyncio.wait_for(self.harness.wait_for_new_versions(version_count), _PROGRESS_TIMEOUT_S)
        except TimeoutError:
            self.harness.log_event("no round was published during the fault")

    @contextlib.asynccontextmanager
    async def lock_all_replicas(self) -> AsyncIterator[list[Replica]]:
        async with contextlib.AsyncExitStack() as stack:
            for replica in self.harness.replicas.values():
                await stack.enter_async_context(replica.lock)
            yield list(self.harness.replicas.values())
