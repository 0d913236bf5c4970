"""Bytes that one round stores on a replica and moves over the farms' backhauls, on real processes.

By default, a generator acts as the gateways of the reference fleet. With `--daemons`, that many `gateway run`
processes train the example network instead, each for a farm of the mean size.
`--added-models` adds networks of 256 kB, each with its own kind of label and a part of the quorum.
A few farms must each serve every model, unlike those of a large fleet. With `--beside`, the daemons join the
generated fleet of that scenario, which sets the added models and the quorums.

The stored bytes are the mean of the last four rounds, which have one checkpoint, and the traffic that of
all rounds but the first. The traffic between rounds is measured for `--idle`, and extrapolated.
"""

import argparse
import asyncio
import os
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from functools import cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec.structs import replace

from joulefed.client.stream import KEEPALIVE_OPTIONS
from joulefed.coordinator.state.checkpoints import CHECKPOINT_DELAY_S, CHECKPOINT_ROUND_COUNT
from joulefed.deployment.new_model import build_new_model
from joulefed.deployment.ports import reserve_ports
from joulefed.deployment.specification import choose_batch_interval, choose_partition_count
from joulefed.errors import JoulefedError
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.simulation.world.scenario import Scenario
from load.added_models import SeveralModelsGateway
from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.daemons import build_gateway_config, run_gateway
from load.dense_gateway import SharingGateway
from load.farm_round import StormGateway
from load.farms import scale_reference_fleet
from load.fleet import GatewayKind, connect_fleet
from load.history import shorten_jobs
from load.scenario_rounds import prepare_model
from load.storm import PhaseDurations, measure_round
from load.testbed import Testbed, add_testbed_options, start_testbed
from load.traffic import read_tcp_counters

IDLE_S = 2 * KEEPALIVE_OPTIONS["TCP_KEEPIDLE"] + 2  # Two per stream.
DAY_S = 86400
PERIOD_S = RoundSettings(quorum=1).period_s
# The rest of PERIOD_S counts as idle. Batches are held for a third of it at most, so long rounds need more.
DAEMON_PERIOD_S = 150.0
SETTLE_S = 20.0  # After a round, for the fetches and the last reports of the daemons.
CHECKPOINT_SETTLE_S = CHECKPOINT_DELAY_S + 5.0
MEAN_FARM_SIZE = 133
HEADER_BYTES = 52  # IPv4, and TCP with timestamps.
SEGMENT_BYTES = 1448  # Loopback sends larger packets, so their number is raised by one per this many bytes.


@cache
def _read_process_counters(sample_time_s: float) -> dict:
    return read_tcp_counters()


async def _sample_counters(_: StormGateway, sample_time_s: float) -> dict:
    return _read_process_counters(sample_time_s)


async def sample_generators(testbed: Testbed) -> dict:
    samples = await testbed.generators.call_actors(_sample_counters, time.monotonic())
    return {key: counters for sample in samples for key, counters in sample.items()}


def sum_traffic(counters: dict) -> np.ndarray:
    """Return the gateways' sent bytes, received bytes and header bytes so far."""
    sent_bytes, received_bytes, *packet_counts = np.sum(list(counters.values()), axis=0)
    packet_count = sum(packet_counts) + (sent_bytes + received_bytes) / SEGMENT_BYTES
    return np.array([sent_bytes, received_bytes, HEADER_BYTES * packet_count])


def average_blob_sizes(testbed: Testbed, round_ids: range) -> Counter:
    sizes = Counter()
    for round_id in round_ids:
        for path in testbed.cluster.replica_configs["replica-1"].data_directory.glob(f"blobs/*/{round_id}/*"):
            sizes[path.stem] += path.stat().st_size / len(round_ids)
    return sizes


async def measure_period(
    testbed: Testbed,
    run_round: Callable[[], Awaitable[object]],
    stop_rounds: Callable[[], Awaitable[object]],
    read_counters: Callable[[], Awaitable[dict]],
    farm_count: int,
    options: argparse.Namespace,
) -> dict:
    counters = await read_counters()
    totals = [sum_traffic(counters)]
    for _ in range(options.rounds):
        started_at_s = time.monotonic()
        await run_round()
        counters |= await read_counters()
        totals.append(sum_traffic(counters))
        report_progress(
            f"bytes per farm (sent, received, headers): {(totals[-1] - totals[-2]) // farm_count}"
        )
    idle_s = PERIOD_S - (time.monotonic() - started_at_s)
    await stop_rounds()
    counters |= await read_counters()
    before_idle = sum_traffic(counters)
    await asyncio.sleep(options.idle)
    idle = (sum_traffic(counters | await read_counters()) - before_idle) * idle_s / options.idle / farm_count
    round_traffics = np.diff(totals, axis=0)[min(1, options.rounds - 1) :]
    sent, received, headers = (round_traffics.mean(axis=0) / farm_count + idle).tolist()
    (summary,) = await testbed.operator.list_rounds(1)
    if summary.phase is not RoundPhase.PUBLISHED:
        raise JoulefedError(f"the last round did not publish: {summary}")
    stored_round_count = min(max(options.rounds - 1, 1), CHECKPOINT_ROUND_COUNT)
    stored = average_blob_sizes(testbed, range(summary.round_id, summary.round_id - stored_round_count, -1))
    rounds_per_day = DAY_S / PERIOD_S
    return {
        "update_count": summary.update_count,
        "stored_bytes_per_round": stored.total(),
        "stored_bytes_by_kind": dict(stored),
        "model_bytes_per_year": stored["model"] * 365 * rounds_per_day,  # Without the periodic full copies.
        "farm_sent_bytes_per_round": sent,
        "farm_received_bytes_per_round": received,
        "farm_idle_bytes_per_round": float(idle[:2].sum()),
        "farm_bytes_per_30_days": (sent + received) * 30 * rounds_per_day,
        "farm_header_bytes_per_30_days": headers * 30 * rounds_per_day,
        "audit": await testbed.run_audit(),
    }


async def measure_generated_fleet(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(options.sensors, options.seed, wake_window_s=options.wake_window)
    if options.short_jobs:
        scenario = shorten_jobs(scenario)
    gateway_type = StormGateway
    if options.dense_parameters:
        gateway_type = SharingGateway
        model = replace(scenario.model, parameter_count=options.dense_parameters)
        sensor = replace(scenario.sensor, slice_bytes=4 * options.dense_parameters)
        scenario = replace(scenario, model=model, sensor=sensor)
    settings = replace(
        scenario.build_round_settings(), batch_interval_s=choose_batch_interval(options.sensors)
    )
    partition_count = choose_partition_count(options.sensors)
    async with AsyncExitStack() as stack:
        model = stack.enter_context(prepare_model(scenario))
        testbed = await stack.enter_async_context(start_testbed(options, settings, model, partition_count))
        await connect_fleet(testbed, scenario, gateway_type)
        run_round = partial(
            measure_round, testbed, gateway_type, durations=PhaseDurations(settle_s=options.settle)
        )
        read_counters = partial(sample_generators, testbed)
        return await measure_period(
            testbed, run_round, testbed.operator.pause, read_counters, scenario.farm_count, options
        )


async def wait_for_next_round(testbed: Testbed, read_counters: Callable[[], Awaitable[dict]]) -> None:
    """Reads the counters every second, so that a connection that closes is counted."""
    (previous,) = await testbed.operator.list_rounds(1)
    while (summary := (await testbed.operator.list_rounds(1))[0]).round_id == previous.round_id:
        await read_counters()
        await asyncio.sleep(1.0)
    report_progress(f"round {summary.round_id}: {summary.phase}, {summary.update_count} updates")
    for outcome in summary.models:
        report_progress(f"model {outcome.name}: {outcome.phase}, {outcome.update_count} updates")
    await asyncio.sleep(SETTLE_S)


def fit_scenario(options: argparse.Namespace, model: ModelSettings, small_model: ModelSettings) -> Scenario:
    """Return the scenario of `--beside`, with the sizes of the daemons' models."""
    scenario = scale_reference_fleet(options.sensors, options.seed, options.beside)
    size = small_model.parameter_count
    return replace(
        scenario,
        model=replace(scenario.model, parameter_count=model.parameter_count),
        sensor=replace(scenario.sensor, slice_bytes=4 * model.parameter_count),
        added_model=tuple(replace(added, parameter_count=size) for added in scenario.added_model),
    )


async def run_generated_round(testbed: Testbed) -> None:
    """Follow the cluster's own schedule, by which the daemons' sensors wake."""
    generators = testbed.generators
    status = await testbed.operator.get_status(include_replicas=False)
    opening_s = time.monotonic() + status.next_round_after_s
    if not status.phase.has_ended:
        raise JoulefedError(f"round {status.round_id} was announced too early: raise --period")
    await generators.call_actors(StormGateway.prepare_round)
    await generators.call_actors(StormGateway.run_round, status.round_id + 1, opening_s)
    await generators.call_actors(StormGateway.finish_period, SETTLE_S)


async def measure_daemons(options: argparse.Namespace) -> dict:
    from load import daemon_farms  # It imports PyTorch.
    from quality.synthetic_farms import generate_farms

    os.environ["PYTHONPATH"] = str(Path(__file__).parent)
    total_quorum = options.daemons * MEAN_FARM_SIZE // 4
    added_quorum = total_quorum // (3 + options.added_models)
    quorum = total_quorum - options.added_models * added_quorum
    quorum, added_quorum = options.quorums or (quorum, added_quorum)
    added_quorums = {f"added-{index}": added_quorum for index in range(options.added_models)}
    generator = np.random.default_rng(options.seed)
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))
        model = daemon_farms.create_model(directory)
        small_model = daemon_farms.create_model(directory, is_small=True)
        scenario = options.beside and fit_scenario(options, model, small_model)
        if scenario:
            quorum = scenario.build_round_settings().quorum
            added_quorums = {added.name: added.quorum for added in scenario.added_model}
        settings = RoundSettings(
            quorum=quorum, period_s=options.period, deadline_s=options.period, force_rounds=True
        )
        testbed = await stack.enter_async_context(start_testbed(options, settings, model, 1))
        names = list(added_quorums)
        for name, added_quorum in added_quorums.items():
            small_settings = {"quorum": added_quorum, "force_rounds": True}
            await testbed.operator.add_model(build_new_model(name, small_model, small_settings, name))
        if scenario:
            kind = GatewayKind((SeveralModelsGateway, SharingGateway, StormGateway), {})
            await connect_fleet(testbed, scenario, kind)
        pids = set()
        sensor_configs = []
        for farm in generate_farms(options.daemons, options.seed, MEAN_FARM_SIZE):
            port = stack.enter_context(reserve_ports("127.0.0.1"))
            fields = {"listen_port": port, "job_cpu_s": daemon_farms.JOB_S, "model": model}
            config = build_gateway_config(
                testbed.cluster, f"daemon-{farm.farm_id}", trainer_directory=Path(__file__).parent, **fields
            )
            sensor_configs += daemon_farms.enroll_farm(config, farm, options.mqtt, generator, names)
            pids.add(stack.enter_context(run_gateway(config)).pid)
        await asyncio.sleep(2 * SETTLE_S)
        sensors = await stack.enter_async_context(AsyncExitStack())
        await daemon_farms.start_sensors(sensor_configs, sensors)
        await asyncio.sleep(SETTLE_S)
        await testbed.operator.resume(2 * SETTLE_S if scenario else None)

        async def stop_rounds() -> None:
            await testbed.operator.pause()
            await sensors.aclose()
            # A daemon declares its scores up to twice more, which must not be extrapolated as idle traffic.
            await asyncio.sleep(options.period)

        read_counters = partial(asyncio.to_thread, daemon_farms.read_daemon_counters, pids, {})

        async def run_round() -> None:
            generated_rounds = [run_generated_round(testbed)] if scenario else []
            await asyncio.gather(wait_for_next_round(testbed, read_counters), *generated_rounds)

        return await measure_period(testbed, run_round, stop_rounds, read_counters, options.daemons, options)


async def measure_running_costs(options: argparse.Namespace) -> dict:
    return await (measure_daemons(options) if options.daemons else measure_generated_fleet(options))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument(
        "--dense-parameters", type=parse_count, help="every sensor trains a model of this size"
    )
    parser.add_argument("--daemons", type=parse_count, help="number of farms; requires PyTorch and ss")
    parser.add_argument("--added-models", type=parse_count, default=0, help="for the daemons")
    parser.add_argument("--beside", metavar="SCENARIO", help="the daemons join this dense generated fleet")
    parser.add_argument(
        "--quorums",
        type=parse_count,
        nargs=2,
        help="the first model's and each added one's; default: a quarter in all",
    )
    parser.add_argument(
        "--period", type=parse_duration, default=DAEMON_PERIOD_S, help="seconds; for the daemons"
    )
    parser.add_argument("--mqtt", action="store_true", help="the daemons have MQTT sensors, not CoAP ones")
    parser.add_argument("--rounds", type=parse_count, default=CHECKPOINT_ROUND_COUNT + 1)
    parser.add_argument("--idle", type=parse_duration, default=IDLE_S, help="seconds, within the period")
    parser.add_argument("--wake-window", type=parse_duration, help="seconds; default: the scenario's")
    parser.add_argument("--short-jobs", action="store_true", help="offloads take no time")
    parser.add_argument(
        "--settle", type=parse_duration, default=CHECKPOINT_SETTLE_S, help="seconds after a generated round"
    )
    parser.add_argument("--seed", type=parse_count, default=1)
    add_testbed_options(parser)
    run_benchmark(parser, measure_running_costs)
