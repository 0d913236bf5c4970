"""`batch`: greedy, then repair, once per round."""

import math

import numpy as np

from joulefed.planner.greedy import Ranking, build_pool, choose_modes, compute_tolerance
from joulefed.planner.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.options import Options
from joulefed.planner.policies.windowed import OVER_SELECTION, WindowedPolicy
from joulefed.planner.types import Records

BISECTION_STEP_COUNT = 8
EXPECTED_NEED = 1.15  # Jobs per update of the quorum. The plan minimizes the time of that many.


class BatchPolicy(WindowedPolicy):
    def choose_jobs(self, options: Options, job_count: int, now_s: float) -> Records:
        """Choose the cheapest of the jobs that finish by the round's expected end, and then the earliest."""
        pool, queues = build_pool(options, now_s), self.state.get_queues()
        needed_count = min(math.ceil(job_count * EXPECTED_NEED / OVER_SELECTION), len(options.sensors))
        high_s = self.state.limit_at_s - now_s
        low_s = high_s / 1000
        best = Ranking(pool, queues, now_s, now_s + high_s, DEFAULT_SUCCESS_RATE).finish_times
        for _ in range(BISECTION_STEP_COUNT):
            middle_s = abs(low_s * high_s) ** 0.5
            times = Ranking(pool, queues, now_s, now_s + middle_s, DEFAULT_SUCCESS_RATE).finish_times
            if np.count_nonzero(np.minimum(*times) <= now_s + middle_s) >= needed_count:
                best, high_s = times, middle_s
            else:
                low_s = middle_s

        finish_at_s, offload_j = np.minimum(*best), options.get_home_offloads()[2]
        end_at_s = float(np.partition(finish_at_s, needed_count - 1)[needed_count - 1])
        tolerance_s = compute_tolerance(self.state.get_elapsed_time(end_at_s))
        # The tolerance takes at most half of the time that is left.
        end_at_s = min(
            end_at_s + tolerance_s, (min(end_at_s, self.state.limit_at_s) + self.state.limit_at_s) / 2
        )
        prefers_local = choose_modes(*best, options.local_j < offload_j, end_at_s)
        costs_j = np.where(prefers_local, options.local_j, offload_j)
        priorities = np.where(finish_at_s <= end_at_s, -1 / (1 + costs_j), finish_at_s - now_s)
        return self.repair_best_jobs(options, priorities, prefers_local, job_count, now_s)
