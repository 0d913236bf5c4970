"""The rounds of `wake_storm.py`, with the replicas and the generators on separate machines.

1. Run with one `--replica` each and the options of the measurement. That only writes DIRECTORY, which keeps
   those options. Copy it to every machine. The machines' clocks must be synchronized.
2. On each replica's machine, run with `--run-replica replica-N`, until the end. It starts the replica, serves
   its resource samples, and injects each fault that applies to it. A slow link is limited by the machine's
   own queues, which requires root.
3. On each of the `--shard-count` generator machines, run with `--shard INDEX`.

Shard 0 schedules the rounds, receives the other shards' results at `--collector`, verifies each version, and
prints the figures.
"""

import argparse
import asyncio
import dataclasses
import json
import signal
import sys
from contextlib import suppress
from pathlib import Path

from joulefed.config import get_seed_fields
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.placement import place_replicas
from joulefed.deployment.specification import (
    ClusterSpecification,
    choose_partition_count,
    parse_replica_address,
)
from joulefed.errors import InputError, translate_errors
from load.command_line import parse_count, run_benchmark
from load.fleet import connect_fleet
from load.replica_faults import assign_zones
from load.replica_host import BundleCluster, HostClient, ReplicaHost
from load.scenario_rounds import (
    add_scenario_options,
    build_scenario,
    choose_gateway_kind,
    describe_settings,
    list_durations,
    measure_scenario,
    prepare_model,
)
from load.shards import ShardedPool, connect_shards
from load.testbed import connect_testbed, write_remote_bundles

ARGUMENTS_FILE_NAME = "benchmark.json"
MIN_FAULT_LEAD_S = 25.0  # A replica's host must see the schedule before the announcement replaces it.
MIN_NOTICE_S = 5.0  # Each host polls the status for the start and the end of a fault.


def write_cluster_directory(options: argparse.Namespace) -> dict[str, str]:
    if options.shard_count > 1 and not options.collector:
        raise InputError(f"--shard-count={options.shard_count} requires --collector")
    for fault in options.faults:
        if fault.kind in ("cut", "peer-cut", "slow-disk", "rolling-restart"):
            raise InputError(f"--{fault.kind}-after is available only in wake_storm.py")
        if options.lead < MIN_FAULT_LEAD_S:
            raise InputError(f"--lead={options.lead:g} is below the {MIN_FAULT_LEAD_S:g} s of a faulty round")
        if min(options.recovery, options.lead + fault.after_s) < MIN_NOTICE_S:
            raise InputError(
                f"--recovery, and the time from --lead to a fault, must be at least {MIN_NOTICE_S:g} s"
            )
    scenario = build_scenario(options)
    replicas = tuple(
        parse_replica_address(text, f"replica-{number}") for number, text in enumerate(options.addresses, 1)
    )
    partition_count = options.partitions or choose_partition_count(scenario.sensor_count, len(replicas))
    membership = place_replicas(replicas, partition_count, assign_zones(item.name for item in replicas))
    with prepare_model(scenario) as model, translate_errors(ValueError, "--replica"):
        specification = ClusterSpecification(
            **get_seed_fields(membership),
            round=scenario.build_round_settings(options.policy),
            model=model,
        )
        paths = write_remote_bundles(options.directory, specification)
    (options.directory / ARGUMENTS_FILE_NAME).write_text(json.dumps(sys.argv[1:]))
    return paths


async def run_replica(options: argparse.Namespace, stored: argparse.Namespace) -> dict:
    cluster = BundleCluster(Deployment(options.directory), options.log_dir or options.directory)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    with suppress(asyncio.CancelledError):
        await ReplicaHost(cluster, options.run_replica).run_replica(stored)
    return {}


async def run_shard(options: argparse.Namespace, stored: argparse.Namespace) -> dict:
    if not 0 <= options.shard < stored.shard_count:
        raise InputError(f"--shard={options.shard} is not in 0..{stored.shard_count - 1}")
    scenario = build_scenario(stored)
    async with connect_testbed(options.directory) as testbed:
        secret = testbed.client_config.tls.key.read_bytes()
        connections = []
        if stored.shard_count > 1:
            collector = parse_replica_address(stored.collector, "collector")
            address = (collector.host, collector.port)
            connections = await connect_shards(address, secret, options.shard, stored.shard_count)
        pool = ShardedPool(testbed.generators, options.shard, stored.shard_count, connections)
        hosts = {
            address.name: HostClient((address.host, stored.report_port), secret)
            for address in testbed.client_config.all_replicas
            if options.shard == 0
        }
        testbed = dataclasses.replace(testbed, generators=pool, hosts=hosts, link_mbps=stored.link_mbps)
        if options.shard == 0:
            connection, rounds = await measure_scenario(testbed, scenario, stored)
            return describe_settings(scenario, scenario.build_round_settings(stored.policy)) | {
                "connection": connection,
                "rounds": rounds,
            }
        await connect_fleet(testbed, scenario, choose_gateway_kind(scenario, stored))
        for durations in list_durations(stored):
            await pool.follow_round(durations.report_timeout_s)
        return {}


async def measure_separate_machines(options: argparse.Namespace) -> dict:
    if options.addresses:
        return write_cluster_directory(options)
    path = options.directory / ARGUMENTS_FILE_NAME
    with translate_errors(OSError, path):
        stored = parser.parse_args(json.loads(path.read_text()))
    if options.run_replica:
        return await run_replica(options, stored)
    return await run_shard(options, stored)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="the cluster's directory")
    setup = parser.add_argument_group("step 1")
    setup.add_argument("--replica", dest="addresses", action="append", metavar="HOST[:PORT]")
    setup.add_argument("--partitions", type=parse_count, help="default: derived from the load")
    setup.add_argument("--link-mbps", type=parse_count, default=1000, help="each replica's")
    setup.add_argument("--report-port", type=parse_count, default=7099, help="of each replica's samples")
    setup.add_argument("--shard-count", type=parse_count, default=1)
    setup.add_argument("--collector", metavar="HOST:PORT", help="the address at which shard 0 listens")
    add_scenario_options(parser, round_count=3, idle_s=0.0)
    machine = parser.add_argument_group("steps 2 and 3")
    machine.add_argument("--run-replica", metavar="NAME")
    machine.add_argument("--log-dir", type=Path, help="for the replica's log; default: the directory")
    machine.add_argument("--shard", type=int, default=0, help="this machine's index")
    run_benchmark(parser, measure_separate_machines)
