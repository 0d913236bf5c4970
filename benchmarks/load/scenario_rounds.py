"""What `wake_storm.py` and `separate_machines.py` share: their options, and the sequence of rounds."""

import argparse
import asyncio
import multiprocessing
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from joulefed.archive.reader import explain_round
from joulefed.deployment.specification import choose_batch_interval
from joulefed.protocol.codec import rank_owners
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.simulation.experiment import run_policy
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import EventKind, Scenario
from load.added_models import SeveralModelsGateway, add_models
from load.command_line import parse_count, parse_duration, report_progress
from load.dense_gateway import NETWORK_TRAINER, PooledNormalUpdates, SharingGateway, draw_initial_weights
from load.farm_round import StormGateway
from load.farms import is_dense, scale_reference_fleet
from load.fleet import GatewayKind, connect_fleet
from load.gateway_events import EventfulGateway
from load.replica_faults import add_fault_options, check_faults
from load.returning_gateways import NewGateway, ReturningGateway
from load.storm import PhaseDurations, measure_round
from load.testbed import READY_TIMEOUT_S, AbandonedRoundError, Testbed
from load.time_table import format_time_table
from load.updates import NormalUpdates

SETTLE_S = 25.0  # Includes the checkpoints.


def add_scenario_options(parser: argparse.ArgumentParser, round_count: int, idle_s: float) -> None:
    parser.add_argument("--scenario", default="hulda_field", help="a built-in name or a file")
    parser.add_argument("--sensors", type=parse_count, help="scale the fleet and the quorum to this many")
    parser.add_argument("--rounds", type=parse_count, default=round_count)
    parser.add_argument("--seed", type=parse_count, help="default: the scenario's")
    parser.add_argument("--policy", type=PolicyName, choices=[PolicyName.INCREMENTAL, PolicyName.BATCH])
    parser.add_argument("--wake-window", type=parse_duration, help="seconds; less is more load")
    parser.add_argument("--batch-interval", type=parse_duration, help="seconds; default: as in cluster init")
    parser.add_argument("--incompressible", action="store_true", help="send normal values at 4 bits")
    parser.add_argument(
        "--fetch-first-copy", action="store_true", help="all gateways connect at once, and download version 0"
    )
    add_fault_options(parser)
    parser.add_argument("--explain", action="store_true", help="add each round's explanation")
    parser.add_argument(
        "--settle",
        type=float,
        default=SETTLE_S,
        help="the least seconds of deferred work to count per round; 0 does not await the deferred reports",
    )
    parser.add_argument("--lead", type=parse_duration, default=30.0, help="seconds before each opening")
    parser.add_argument("--idle", type=float, default=idle_s, help="seconds of the idle cluster to measure")
    parser.add_argument(
        "--link-setting-mbps", type=parse_count, help="`round.link_bps`; default: --link-mbps"
    )
    parser.add_argument("--skip-limit", action="store_true", help="do not simulate the rounds first")


def build_scenario(options: argparse.Namespace) -> Scenario:
    check_faults(options)
    scenario = scale_reference_fleet(options.sensors, options.seed, options.scenario, options.wake_window)
    table = replace(
        scenario.round,
        batch_interval_s=options.batch_interval or choose_batch_interval(scenario.sensor_count),
        precision_bits=4 if options.incompressible else scenario.round.precision_bits,
    )
    link_mbps = options.link_setting_mbps or options.link_mbps
    link_bps = 1e6 * link_mbps if link_mbps else scenario.coordinator.link_bps
    coordinator = replace(scenario.coordinator, link_bps=link_bps)
    return replace(scenario, round_count=options.rounds, round=table, coordinator=coordinator)


@contextmanager
def prepare_model(scenario: Scenario) -> Iterator[ModelSettings]:
    """Yield the cluster's model. A dense one has a user's trainer, since the built-in one takes no noise."""
    if not is_dense(scenario) or scenario.model.trainer != ModelSettings().trainer:
        yield scenario.model
        return
    with tempfile.TemporaryDirectory(prefix="joulefed-benchmark-") as directory:
        path = Path(directory, "initial-weights.npz")
        np.savez(path, weights=draw_initial_weights(scenario.model.parameter_count, scenario.seed))
        yield replace(scenario.model, trainer=NETWORK_TRAINER, initial_weights=str(path))


def choose_gateway_kind(scenario: Scenario, options: argparse.Namespace) -> GatewayKind:
    bases: list[type[StormGateway]] = []
    if any(event.kind not in (EventKind.HARVEST_SCALE, EventKind.DRAIN) for event in scenario.event):
        bases.append(EventfulGateway)
    attributes: dict[str, object] = {}
    faults = enumerate(options.faults, options.rounds - len(options.faults))
    return_delays_s = {index: fault.after_s for index, fault in faults if fault.kind == "return"}
    if return_delays_s:
        bases.append(ReturningGateway)
        attributes["return_delays_s"] = return_delays_s
    if scenario.added_model:
        bases.append(SeveralModelsGateway)
    if options.fetch_first_copy:
        bases.append(NewGateway)
    if is_dense(scenario):
        bases.append(SharingGateway)
    if options.incompressible:
        attributes["update_source_type"] = PooledNormalUpdates if is_dense(scenario) else NormalUpdates
        attributes["added_source_type"] = PooledNormalUpdates
    return GatewayKind((*bases, StormGateway), attributes)


def list_durations(options: argparse.Namespace) -> list[PhaseDurations]:
    """The idle time is measured after the last round without a fault."""
    durations = [
        PhaseDurations(options.lead, options.settle, outage_s=options.power_cut_duration)
    ] * options.rounds
    healthy_count = options.rounds - len(options.faults)
    if healthy_count and options.idle:
        durations[healthy_count - 1] = PhaseDurations(
            options.lead, max(options.settle, SETTLE_S), options.idle
        )
    return durations


def _simulate_delays(
    scenario: Scenario, policy: PolicyName | None
) -> list[tuple[float | None, float | None]]:
    return [(item.publish_delay_s, item.round_delay_s) for item in run_policy(World(scenario), policy).rounds]


def _compute_limit(
    figures: dict, publish_s: float | None, delay_s: float | None, link_mbps: int | None
) -> dict[str, float]:
    """The simulator's coordinator costs nothing, but no replica sends faster than its link."""
    if publish_s is None or delay_s is None:
        return {}
    replica_count = len(figures["replicas"]) - len(figures["failed_replicas"])
    version_bits = 8 * figures["version_bytes_per_gateway"] * figures["gateway_count"]
    sending_s = version_bits / (1e6 * link_mbps * replica_count) if link_mbps else 0.0
    return {
        "limit_s": max(delay_s, publish_s + sending_s),
        "simulated_publish_s": publish_s,
        "simulated_delay_s": delay_s,
        "min_sending_s": sending_s,
    }


async def _wait_for_recovery(testbed: Testbed, reconnection_s: float) -> None:
    """Wait until the replica has its partitions back, and then for the gateways to reconnect."""
    while True:
        owners = (await testbed.operator.get_status(include_replicas=False)).owners
        membership = testbed.operator.membership
        if all(owner == rank_owners(membership, index)[0] for index, owner in enumerate(owners)):
            return await asyncio.sleep(reconnection_s)
        await asyncio.sleep(0.5)


async def measure_scenario(
    testbed: Testbed, scenario: Scenario, options: argparse.Namespace, profile_directory: Path | None = None
) -> tuple[dict, list[dict]]:
    """Return the figures of connecting the fleet, and those of each round."""
    await add_models(testbed.operator, scenario)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        simulation = (
            None if options.skip_limit else executor.submit(_simulate_delays, scenario, options.policy)
        )
        connection = await connect_fleet(testbed, scenario, choose_gateway_kind(scenario, options))
        delays_s = await asyncio.wrap_future(simulation) if simulation else [(None, None)] * options.rounds
    rounds = []
    faults = [None] * (options.rounds - len(options.faults)) + options.faults
    for index, durations in enumerate(list_durations(options)):
        directory = profile_directory and profile_directory / f"round-{index + 1}"
        try:
            figures = await measure_round(testbed, StormGateway, faults[index], durations, directory)
        except AbandonedRoundError as error:
            figures = error.figures
            report_progress(str(error))
        else:
            figures |= {"is_abandoned": False} | _compute_limit(figures, *delays_s[index], testbed.link_mbps)
            report_progress(format_time_table(figures, testbed.link_mbps))
        if options.explain:
            figures["explanation"] = (await explain_round(testbed.operator, figures["round_id"])).summary
            report_progress(figures["explanation"])
        rounds.append(figures)
        if faults[index]:
            await testbed.operator.pause()  # The replica's host starts it again when it sees the pause.
            if testbed.cluster:
                testbed.cluster.start()
            await testbed.operator.wait_until_ready(READY_TIMEOUT_S)
            if index + 1 < options.rounds:
                await _wait_for_recovery(testbed, options.recovery)
    return connection, rounds


def describe_settings(scenario: Scenario, settings: RoundSettings) -> dict:
    return {
        "sensor_count": scenario.sensor_count,
        "gateway_count": scenario.farm_count * scenario.fleet.gateways_per_farm,
        "policy": settings.policy,
        "batch_interval_s": settings.batch_interval_s,
    }
