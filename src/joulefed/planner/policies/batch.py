"""`batch`: greedy, then repair, once per round."""

import numpy as np

from joulefed.planner.greedy import FinishTimes, Ranking, build_pool
from joulefed.planner.history import JobSuccessRates
from joulefed.planner.options import Options
from joulefed.planner.policies.windowed import OVER_SELECTION, WindowedPolicy
from joulefed.planner.types import Records

BISECTION_STEP_COUNT = 8
EXPECTED_NEED = 1.15  # Jobs per update of the quorum. The plan minimizes the time of that many.


class BatchPolicy(WindowedPolicy):
    def choose_jobs(self, options: Options, job_count: int, now_s: float) -> Records:
        times = self._rank_sensors(options, job_count * EXPECTED_NEED / OVER_SELECTION, now_s)
        prefers_local = times.local_at_s < times.offload_at_s
        return self.repair_best_jobs(options, np.minimum(*times), prefers_local, job_count, now_s)

    def _rank_sensors(self, options: Options, job_count: float, now_s: float) -> FinishTimes:
        """Return the ranking for the earliest target time by which `job_count` jobs finish."""
        pool, queues, survival = build_pool(options, now_s), self.state.queues, JobSuccessRates().upload
        high_s = self.state.limit_at_s - now_s
        low_s = high_s / 1000
        best = Ranking(pool, queues, now_s, now_s + high_s, survival).finish_times
        for _ in range(BISECTION_STEP_COUNT):
            middle_s = abs(low_s * high_s) ** 0.5
            times = Ranking(pool, queues, now_s, now_s + middle_s, survival).finish_times
            if np.count_nonzero(np.minimum(*times) <= now_s + middle_s) >= job_count:
                best, high_s = times, middle_s
            else:
                low_s = middle_s
        return best
