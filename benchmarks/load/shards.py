"""Generators on several machines. Each *shard* acts as an equal share of the farms."""

import asyncio
from collections.abc import Awaitable, Callable
from multiprocessing.connection import Client, Connection, Listener

from load.farm_round import StormGateway
from load.pool import GeneratorPool
from load.records import RoundRecord
from load.replica_host import get_clock_origin
from load.resources import ProcessUsage
from load.testbed import READY_TIMEOUT_S

CONNECT_INTERVAL_S = 0.5


async def connect_shards(address: tuple[str, int], secret: bytes, index: int, count: int) -> list[Connection]:
    """On shard 0, return a connection from each other shard. Elsewhere, return the one to shard 0."""
    if index == 0:
        with Listener(address, backlog=count, authkey=secret) as listener:
            return [listener.accept() for _ in range(1, count)]
    async with asyncio.timeout(READY_TIMEOUT_S):
        while True:
            try:
                return [Client(address, authkey=secret)]
            except ConnectionRefusedError:
                await asyncio.sleep(CONNECT_INTERVAL_S)


class ShardedPool:
    """Replaces a `GeneratorPool`. Every shard makes the same calls, and shard 0 gets the results of all.

    Shard 0 sends the others only each round's id and opening time, and when to connect.
    """

    def __init__(self, pool: GeneratorPool, index: int, count: int, connections: list[Connection]) -> None:
        self._pool = pool
        self._index = index
        self._count = count
        self._connections = connections

    async def create_actors(self, factory: Callable[[list], list], specifications: list) -> None:
        """Return on all shards at once, so that their gateways connect together."""
        await self._pool.create_actors(factory, specifications[self._index :: self._count])
        await self.measure_usage()
        for connection in self._connections:
            if self._index:
                await asyncio.to_thread(connection.recv)
            else:
                connection.send(None)

    async def measure_usage(self) -> list[ProcessUsage]:
        return await self._gather_results(self._pool.measure_usage())

    async def call_actors(self, method: Callable, *arguments: object) -> list:
        if self._index == 0 and method is StormGateway.run_round:
            round_id, opening_s = arguments
            for connection in self._connections:
                connection.send((round_id, get_clock_origin() + opening_s))
        return await self._gather_results(self._pool.call_actors(method, *arguments))

    async def follow_round(self, report_timeout_s: float) -> None:
        """Make the calls of `measure_round`, for the round that shard 0 schedules."""
        await self.call_actors(StormGateway.prepare_round)
        await self.measure_usage()
        round_id, opening_unix_s = await asyncio.to_thread(self._connections[0].recv)
        await self.call_actors(StormGateway.run_round, round_id, opening_unix_s - get_clock_origin())
        await self.call_actors(StormGateway.finish_period, report_timeout_s)
        await self.measure_usage()
        await self.call_actors(StormGateway.take_saved_sums)
        await self.call_actors(StormGateway.get_version_digest)

    async def _gather_results(self, call: Awaitable[list]) -> list:
        results = await call
        for connection in self._connections:
            if self._index:
                await asyncio.to_thread(connection.send, (get_clock_origin(), results))
                continue
            clock_origin_s, others = await asyncio.to_thread(connection.recv)
            offset_s = clock_origin_s - get_clock_origin()
            for result in others:
                if isinstance(result, RoundRecord):
                    result.shift_times(offset_s)
            results += others
        return results
