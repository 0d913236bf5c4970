"""`greedy`: simultaneous best responses without repair. It can exceed capacity, so it is only simulated."""

from joulefed.planner.decisions import (
    build_local_jobs,
    build_offloads,
    concatenate_decisions,
    keep_best_jobs,
)
from joulefed.planner.options import Options
from joulefed.planner.policies.windowed import WindowedPolicy
from joulefed.planner.types import Records


class GreedyPolicy(WindowedPolicy):
    """Each sensor takes the affordable option that finishes first at last round's mean queueing delay."""

    def choose_jobs(self, options: Options, job_count: int, now_s: float) -> Records:
        table = self.state.fleet.gateways
        service_s = table.job_cpu_s * (1 + table.previous_job_count / (2 * table.core_count))
        offload_at_s = now_s + options.offload_airtime_s + service_s[options.gateways]
        slots, best_at_s = offload_at_s.argmin(axis=1), offload_at_s.min(axis=1)
        local_at_s = now_s + options.local_airtime_s + options.train_s
        local, offload = (local_at_s < best_at_s).nonzero()[0], (local_at_s >= best_at_s).nonzero()[0]
        parts = [
            build_local_jobs(options, local, now_s, local_at_s[local]),
            build_offloads(options, offload, slots[offload], now_s, best_at_s[offload]),
        ]
        jobs = concatenate_decisions(parts)
        return keep_best_jobs(jobs, jobs["finish_at_s"], job_count)
