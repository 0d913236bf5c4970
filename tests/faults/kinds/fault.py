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

    def shuffle_peers(self) -> list[Replica]:
        peers = [replica for replica in self.harness.replicas.values() if replica is not self.target]
        return self.generator.sample(peers, len(peers))

    async def sleep_for_duration(self) -> None:
        await asyncio.sleep(self.duration_s)

    async def keep_paused(self, process: psutil.Process) -> None:
        process.suspend()
        await self.sleep_for_duration()
        process.resume()

    async def wait_for_progress(self) -> None:
        """Wait for a whole round, unless an overlapping fault prevents one."""
        try:
            await asyncio.wait_for(self.harness.wait_for_new_versions(), _PROGRESS_TIMEOUT_S)
        except TimeoutError:
            self.harness.log_event("no round was published during the fault")

    @contextlib.asynccontextmanager
    async def lock_all_replicas(self) -> AsyncIterator[list[Replica]]:
        async with contextlib.AsyncExitStack() as stack:
            for replica in self.harness.replicas.values():
                await stack.enter_async_context(replica.lock)
            yield list(self.harness.replicas.values())
