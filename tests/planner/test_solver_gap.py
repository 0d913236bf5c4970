import numpy as np

from tests.support.exact_schedule import compute_policy_delay, create_instance, solve_exactly


def test_plans_of_small_instances_are_near_the_exact_optimum():
    instances = [create_instance(seed) for seed in range(10)]
    optima_s = np.array([solve_exactly(instance) for instance in instances])
    for policy in ("incremental", "batch"):
        ratios = np.array([compute_policy_delay(instance, policy) for instance in instances]) / optima_s
        assert ratios.min() > 0.999
        assert ratios.mean() < 1.1
