"""CPU time of `joulefed simulate`, start-up included, inside and outside the planner and its guard."""

import argparse
import json
import sys
import time
from contextlib import ExitStack, redirect_stdout

from joulefed.cli.commands.simulate import run_command
from joulefed.simulation.virtual.partition import VirtualPartition
from planning_cost import PLANNER_METHODS, CallTimer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="hulda")
    parser.add_argument("--rounds", type=int)
    options = parser.parse_args()
    timer = CallTimer()
    with ExitStack() as stack, redirect_stdout(sys.stderr):
        for name in PLANNER_METHODS:
            stack.enter_context(timer.patch_function(VirtualPartition, name))
        run_command(options.scenario, rounds=options.rounds)
    total_s, planner_s = time.process_time(), timer.cpu_s.total()
    print(json.dumps({"total_s": total_s, "planner_s": planner_s, "other_s": total_s - planner_s}))


if __name__ == "__main__":
    main()
