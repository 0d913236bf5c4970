"""`batch`: greedy, then repair, once per round."""

import numpy as np

from joulefed.planner.greedy import Ranking, build_pool
from joulefed.planner.options import Options
from joulefed.planner.policies.windowed import WindowedPolicy
from joulefed.planner.types import Records

BISECTION_STEP_COUNT = 8


class BatchPolicy(WindowedPolicy):
    def choose_jobs(self, options: Options, job_count: int, now_s: float) -> Records:
        ranking = self._rank_sensors(options, job_count, now_s)
        prefers_local = ranking.local_finish_at_s < ranking.offload_finish_at_s
        return self.repair_best_jobs(options, ranking.finish_at_s, prefers_local, job_count, now_s)

    def _rank_sensors(self, options: Options, job_count: int, now_s: float) -> Ranking:
        """Return the ranking for the earliest target time by which `job_count` jobs finish."""
        pool, queues = build_pool(options, now_s), self.state.queues
        high_s = self.state.limit_at_s - now_s
        low_s = high_s / 1000
        best = Ranking(pool, queues, now_s, now_s + high_s)
        for _ in range(BISECTION_STEP_COUNT):
            middle_s = (low_s * high_s) ** 0.5
            ranking = Ranking(pool, queues, now_s, now_s + middle_s)
            if np.count_nonzero(ranking.finish_at_s <= now_s + middle_s) >= job_count:
                best, high_s = ranking, middle_s
            else:
                low_s = middle_s
        return best
