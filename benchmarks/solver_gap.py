"""The planner's delay over an exact solver's, on small loss-free instances."""

import argparse
import json
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from tests.support.exact_schedule import compute_policy_delay, create_instance, solve_exactly


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instances", type=int, default=100)
    parser.add_argument("--first-seed", type=int, default=1000)
    options = parser.parse_args()
    instances = [create_instance(options.first_seed + index) for index in range(options.instances)]
    optima_s = np.array([solve_exactly(instance) for instance in instances])
    for policy in ("incremental", "batch"):
        ratios = np.array([compute_policy_delay(instance, policy) for instance in instances]) / optima_s
        figures = {"median": np.median(ratios), "mean": ratios.mean(), "max": ratios.max()}
        print(json.dumps({"policy": policy, "optimal_fraction": np.mean(ratios < 1.001), **figures}))


if __name__ == "__main__":
    main()
