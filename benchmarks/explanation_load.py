"""Whether `rounds --round` slows an open round.

After three rounds of warm-up, rounds without queries alternate with rounds during which the command runs
again as soon as it ends. The fleet is that of wake_storm.py.
"""

import argparse

from joulefed.deployment.specification import choose_partition_count
from joulefed.runtime.tasks import wait_for_first
from load.command_line import parse_count, run_benchmark
from load.farm_round import StormGateway
from load.farms import scale_reference_fleet
from load.fleet import connect_fleet
from load.storm import PhaseDurations, measure_round
from load.testbed import Testbed, add_testbed_options, start_testbed
from operator_commands import time_command

WARM_UP_ROUND_COUNT = 3
REPORTED_KEYS = ("round_delay_s", "wait_p99_s", "round_cpu_s")
DURATIONS = PhaseDurations(lead_s=20.0, settle_s=3.0)


async def repeat_explanation(testbed: Testbed, durations_s: list[float]) -> dict:
    while True:
        durations_s.append(await time_command(testbed, f"rounds --round {WARM_UP_ROUND_COUNT}"))


async def measure_load(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(options.sensors, options.seed, "hulda_field")
    settings, partition_count = scenario.build_round_settings(), choose_partition_count(options.sensors)
    rounds, durations_s = {"without_queries": [], "with_queries": []}, []
    async with start_testbed(options, settings, scenario.model, partition_count) as testbed:
        await connect_fleet(testbed, scenario, StormGateway)
        for _ in range(WARM_UP_ROUND_COUNT):
            await measure_round(testbed, StormGateway, None, DURATIONS)
        for _ in range(options.repeats):
            rounds["without_queries"].append(await measure_round(testbed, StormGateway, None, DURATIONS))
            run = measure_round(testbed, StormGateway, None, DURATIONS)
            rounds["with_queries"].append(await wait_for_first(run, repeat_explanation(testbed, durations_s)))
    figures = {
        name: {key: [item[key] for item in items] for key in REPORTED_KEYS} for name, items in rounds.items()
    }
    return figures | {"query_durations_s": sorted(durations_s)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--repeats", type=parse_count, default=3)
    parser.add_argument("--seed", type=int, default=1)
    add_testbed_options(parser)
    run_benchmark(parser, measure_load)
