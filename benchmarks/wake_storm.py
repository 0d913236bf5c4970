"""Whole rounds of a scenario in real time, with an open-loop generator that acts as every gateway.

The first round also registers every sensor. After each round, standard error gets a table of where its time
went. The top-level figures are those of the last round. Each fault option applies to one of the last rounds,
in order. The last round without a fault is followed by `--idle` seconds, from which the CPU time of the rest
of the period is extrapolated.
"""

import argparse
from pathlib import Path

from joulefed.deployment.specification import choose_partition_count
from joulefed.errors import InputError
from load.command_line import run_benchmark
from load.scenario_rounds import (
    add_scenario_options,
    build_scenario,
    describe_settings,
    measure_scenario,
    prepare_model,
)
from load.testbed import add_testbed_options, start_testbed


def check_options(options: argparse.Namespace) -> None:
    if options.profile_dir and options.profile_dir.exists():
        raise InputError(f"--profile-dir={options.profile_dir} already exists")


async def measure_wake_storm(options: argparse.Namespace) -> dict:
    check_options(options)
    scenario = build_scenario(options)
    settings = scenario.build_round_settings(options.policy)
    partition_count = options.partitions or choose_partition_count(scenario.sensor_count, options.replicas)
    with prepare_model(scenario) as model:
        async with start_testbed(options, settings, model, partition_count) as testbed:
            connection, rounds = await measure_scenario(testbed, scenario, options, options.profile_dir)
            return {
                **describe_settings(scenario, settings),
                "partition_count": partition_count,
                "connection": connection,
                "earlier_rounds": rounds[:-1],
                **rounds[-1],
                "audit": None if options.skip_audit else await testbed.run_audit(),
            }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_options(parser, round_count=2, idle_s=50.0)
    parser.add_argument("--profile-dir", type=Path, help="attribute CPU time to causes; requires py-spy")
    parser.add_argument("--skip-audit", action="store_true", help="each version is still verified")
    add_testbed_options(parser)
    run_benchmark(parser, measure_wake_storm)
