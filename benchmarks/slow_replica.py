"""What `rounds --round` says about rounds in which one replica is slow or all are down. Real processes.

Three rounds without a fault come first. Each further argument is the fault of one round, from its opening:
`throttle:ROLE:FRACTION` leaves a replica that fraction of the time, `link:ROLE:MBPS` slows its link (with
`--link-mbps`), `outage:START_S:DURATION_S` kills every replica, and `none` does nothing. ROLE is `leader` or
`follower`.
"""

import argparse
import asyncio
import signal
import threading
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from joulefed.archive.reader import explain_round
from joulefed.coordinator.state.scheduling import CHECKPOINT_DELAY_S
from joulefed.deployment.specification import choose_partition_count
from load.command_line import report_progress, run_benchmark
from load.farm_round import StormGateway
from load.fleet import connect_fleet
from load.links import set_link_rate
from load.scenario_rounds import add_scenario_options, build_scenario, choose_gateway_kind, prepare_model
from load.testbed import READY_TIMEOUT_S, Testbed, add_testbed_options, start_testbed

HEALTHY_ROUND_COUNT = 3
THROTTLE_PERIOD_S = 0.1


@asynccontextmanager
async def throttle_replica(testbed: Testbed, name: str, fraction: float) -> AsyncIterator[None]:
    is_stopped = threading.Event()

    def run_duty_cycle() -> None:
        while not is_stopped.is_set():
            testbed.cluster.signal_replica(name, signal.SIGSTOP)
            time.sleep(THROTTLE_PERIOD_S * (1 - fraction))
            testbed.cluster.signal_replica(name, signal.SIGCONT)
            time.sleep(THROTTLE_PERIOD_S * fraction)

    throttling = asyncio.create_task(asyncio.to_thread(run_duty_cycle))
    try:
        yield
    finally:
        is_stopped.set()
        await throttling


@asynccontextmanager
async def apply_fault(testbed: Testbed, fault: str, leader: str) -> AsyncIterator[str | None]:
    """Yield the name of the slowed replica."""
    cluster = testbed.cluster
    names = {"leader": leader, "follower": min(cluster.processes.keys() - {leader}, default=leader)}
    match fault.split(":"):
        case ["throttle", role, fraction]:
            async with throttle_replica(testbed, names[role], float(fraction)):
                yield names[role]
        case ["link", role, rate_mbps]:
            set_link_rate(names[role], float(rate_mbps))
            yield names[role]
            set_link_rate(names[role], testbed.link_mbps)
        case ["outage", start_s, duration_s]:
            await asyncio.sleep(float(start_s))
            await asyncio.gather(
                *(asyncio.to_thread(cluster.kill_replica, name) for name in cluster.processes)
            )
            await asyncio.sleep(float(duration_s))
            cluster.start()
            yield None
        case _:
            yield None


async def run_round(testbed: Testbed, fault: str, lead_s: float) -> dict:
    generators, operator = testbed.generators, testbed.operator
    await generators.call_actors(StormGateway.prepare_round)
    owners = (await operator.wait_until_ready(READY_TIMEOUT_S)).owners
    round_id, opening_s = await testbed.schedule_round(lead_s)
    run = asyncio.create_task(generators.call_actors(StormGateway.run_round, round_id, opening_s))
    await asyncio.sleep(opening_s - time.monotonic())
    async with apply_fault(testbed, fault, owners[0]) as replica:
        await run
    await asyncio.gather(
        generators.call_actors(StormGateway.finish_period, CHECKPOINT_DELAY_S),
        asyncio.sleep(CHECKPOINT_DELAY_S + 2),
    )
    await generators.call_actors(StormGateway.take_saved_sums)
    explanation = await explain_round(operator, round_id)
    report_progress(f"{fault} of {replica}, owners={owners}: {explanation.summary}")
    return {
        "fault": fault,
        "replica": replica,
        "limit": explanation.limit,
        "named_farm_count": len(explanation.limiting_farm_ids),
        "summary": explanation.summary,
    }


async def measure_explanations(options: argparse.Namespace) -> dict:
    scenario = build_scenario(options)
    settings = scenario.build_round_settings(options.policy)
    partition_count = options.partitions or choose_partition_count(scenario.sensor_count, options.replicas)
    faults = ["none"] * HEALTHY_ROUND_COUNT + options.round_faults
    with prepare_model(scenario) as model:
        async with start_testbed(options, settings, model, partition_count) as testbed:
            await connect_fleet(testbed, scenario, choose_gateway_kind(scenario, options))
            return {"rounds": [await run_round(testbed, fault, options.lead) for fault in faults]}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("round_faults", nargs="+", metavar="FAULT")
    add_scenario_options(parser, round_count=100, idle_s=0.0)
    add_testbed_options(parser)
    run_benchmark(parser, measure_explanations)
