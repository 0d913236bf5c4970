"""CPU time of the planner per check-in, in simulated rounds of a scaled reference fleet.

The time covers every planner call of a round and the guard. A check-in is a first report or a poll.
"""

import argparse
import json
import resource
import sys
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import msgspec

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from alternatives.planner_variants import VARIANTS
from joulefed.planner.ledger.checkpoint import encode_ledger
from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import FleetTable, Scenario

PLANNER_METHODS = ("open_round", "commit_reports", "record_updates", "end_round")


class CallTimer:
    def __init__(self) -> None:
        self.cpu_s: Counter[str] = Counter()
        self.longest_call_s = 0.0
        self.check_in_count = 0

    def patch_function(self, owner: object, name: str):
        function = getattr(owner, name)

        def call_function(*arguments, **keywords):
            started_s = time.process_time()
            result = function(*arguments, **keywords)
            duration_s = time.process_time() - started_s
            self.cpu_s[name] += duration_s
            self.longest_call_s = max(self.longest_call_s, duration_s)
            if name == "commit_reports":
                self.check_in_count += len(result.decisions)
            return result

        return patch.object(owner, name, call_function)


def measure_cost(sensor_count: int, round_count: int, variant: str) -> dict[str, object]:
    farm_count = max(sensor_count * FleetTable().farm_count // FleetTable().sensor_count, 1)
    scenario = msgspec.convert({"fleet": {"sensor_count": sensor_count, "farm_count": farm_count}}, Scenario)
    simulation, timer = Simulation(World(scenario), PolicyName.INCREMENTAL), CallTimer()
    with ExitStack() as stack:
        stack.enter_context(VARIANTS[variant]())
        for name in PLANNER_METHODS:
            stack.enter_context(timer.patch_function(VirtualPartition, name))
        delays_s = [simulation.run_round().publish_delay_s for _ in range(round_count)]
    started_s = time.process_time()
    checkpoint = encode_ledger(simulation.planner.ledger) + simulation.planner.selector.export_estimates()
    return {
        "sensor_count": sensor_count,
        "variant": variant,
        "checkpoint_s": time.process_time() - started_s,
        "checkpoint_bytes": len(checkpoint),
        "microseconds_per_check_in": 1e6 * timer.cpu_s.total() / timer.check_in_count,
        "microseconds_per_sensor_round": 1e6 * timer.cpu_s.total() / (sensor_count * round_count),
        "longest_call_s": timer.longest_call_s,
        "cpu_s": dict(timer.cpu_s),
        "publish_delays_s": delays_s,
        "peak_rss_bytes": 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=40_000)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--variant", choices=("product", "replan_every_batch"), default="product")
    options = parser.parse_args()
    print(json.dumps(measure_cost(options.sensors, options.rounds, options.variant)))


if __name__ == "__main__":
    main()
