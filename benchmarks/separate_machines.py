"""The rounds of `wake_storm.py`, with the replicas and the generator on separate machines.

1. Run with one `--replica` each, which only writes the cluster's directory. Copy it to every machine.
2. Bootstrap and run each replica's bundle on its machine.
3. Run without `--replica` on each of `--shard-count` generator machines, whose clocks must be synchronized.

Each shard acts as an equal share of the gateways. Shard 0 schedules the rounds, receives the other shards'
results at `--collector`, verifies each version, and prints the figures.
"""

import argparse
import asyncio
import dataclasses
import time
from collections.abc import Callable
from multiprocessing.connection import Client, Connection, Listener
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from joulefed.deployment.specification import (
    ClusterSpecification,
    choose_batch_interval,
    choose_partition_count,
    parse_replica_address,
)
from joulefed.errors import InputError, JoulefedError, translate_errors
from joulefed.simulation.world.scenario import Scenario
from load.command_line import parse_count, run_benchmark
from load.farm_round import RoundRecord, StormGateway
from load.farms import connect_fleet, scale_reference_fleet
from load.pool import GeneratorPool
from load.storm import PhaseDurations, measure_round
from load.testbed import READY_TIMEOUT_S, Testbed, connect_testbed, write_remote_bundles

# From scheduling a round until it opens. The other shards must see the schedule before the announcement.
LEAD_S = 22.0
POLL_INTERVAL_S = 0.5


@dataclasses.dataclass
class ShardedPool:
    """Replaces a `GeneratorPool`. Every shard makes the same calls, and shard 0 gets the results of all."""

    pool: GeneratorPool
    shard_index: int
    shard_count: int
    connections: list[Connection]  # On shard 0, from each other shard. Elsewhere, the one to shard 0.

    def __post_init__(self) -> None:
        self.processes = self.pool.processes

    async def create_actors(self, factory: Callable[[list], list], specifications: list) -> None:
        await self.pool.create_actors(factory, specifications[self.shard_index :: self.shard_count])

    async def call_actors(self, method: Callable, *arguments: object) -> list:
        results = await self.pool.call_actors(method, *arguments)
        clock_origin_s = time.time() - time.monotonic()
        for connection in self.connections:
            if self.shard_index:
                await asyncio.to_thread(connection.send, (clock_origin_s, results))
            else:
                other_origin_s, others = await asyncio.to_thread(connection.recv)
                results += [shift_times(result, other_origin_s - clock_origin_s) for result in others]
        return results


def shift_times(result: object, offset_s: float) -> object:
    if isinstance(result, RoundRecord):
        result.version_fetched_at_s += offset_s
        for times_s in (result.check_in_times_s, result.update_times_s):
            np.asarray(times_s)[:] += offset_s
    return result


async def connect_shards(options: argparse.Namespace, secret: bytes) -> list[Connection]:
    if options.shard_count == 1:
        return []
    collector = parse_replica_address(options.collector, "collector")
    address = (collector.host, collector.port)
    if options.shard == 0:
        with Listener(address, backlog=options.shard_count, authkey=secret) as listener:
            return [listener.accept() for _ in range(1, options.shard_count)]
    async with asyncio.timeout(READY_TIMEOUT_S):
        while True:
            try:
                return [Client(address, authkey=secret)]
            except ConnectionRefusedError:
                await asyncio.sleep(POLL_INTERVAL_S)


async def follow_round(testbed: Testbed) -> None:
    """Make the calls of `measure_round`, for the round that shard 0 schedules."""
    await testbed.generators.call_actors(StormGateway.prepare_round)
    while True:
        status = await testbed.operator.get_status(include_replicas=False)
        if not status.phase.has_ended:
            raise JoulefedError(f"round {status.round_id} was announced before this shard was ready")
        if not status.is_paused and status.next_round_after_s <= LEAD_S:
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    opening_s = time.monotonic() + status.next_round_after_s
    await testbed.generators.call_actors(StormGateway.run_round, status.round_id + 1, opening_s)
    await testbed.generators.call_actors(StormGateway.take_saved_sums)


def write_cluster_directory(options: argparse.Namespace, scenario: Scenario) -> dict[str, str]:
    replicas = tuple(
        parse_replica_address(text, f"replica-{number}") for number, text in enumerate(options.addresses, 1)
    )
    with translate_errors(ValueError, "--replica"):
        specification = ClusterSpecification(
            partition_count=choose_partition_count(options.sensors, len(replicas)),
            replicas=replicas,
            round=replace(
                scenario.build_round_settings(None), batch_interval_s=choose_batch_interval(options.sensors)
            ),
            model=scenario.model,
        )
    return write_remote_bundles(options.directory, specification)


async def measure_separate_machines(options: argparse.Namespace) -> dict:
    if not 0 <= options.shard < options.shard_count:
        raise InputError(f"--shard={options.shard} is not in 0..{options.shard_count - 1}")
    if options.shard_count > 1 and not options.collector:
        raise InputError(f"--shard-count={options.shard_count} requires --collector")
    scenario = scale_reference_fleet(options.sensors, options.seed, "hulda_field")
    if options.addresses:
        return write_cluster_directory(options, scenario)
    async with connect_testbed(options.directory) as testbed:
        connections = await connect_shards(options, testbed.client_config.tls.key.read_bytes())
        pool = ShardedPool(testbed.generators, options.shard, options.shard_count, connections)
        testbed, rounds = dataclasses.replace(testbed, generators=pool), []
        await connect_fleet(testbed, scenario, StormGateway)
        for _ in range(options.rounds):
            if options.shard:
                await follow_round(testbed)
            else:
                rounds.append(await measure_round(testbed, StormGateway, None, PhaseDurations(LEAD_S)))
        return {"sensor_count": scenario.sensor_count, "gateway_count": scenario.farm_count, "rounds": rounds}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the cluster's directory")
    parser.add_argument("--replica", dest="addresses", action="append", metavar="HOST[:PORT]")
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--rounds", type=parse_count, default=3)
    parser.add_argument("--seed", type=parse_count, default=1)
    parser.add_argument("--shard", type=int, default=0, help="this machine's index")
    parser.add_argument("--shard-count", type=parse_count, default=1)
    parser.add_argument("--collector", metavar="HOST:PORT", help="the address at which shard 0 listens")
    run_benchmark(parser, measure_separate_machines)
