"""`random` and `fedcs`: budget-aware baselines in which every selected sensor trains locally."""

from abc import abstractmethod

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.options import Options
from joulefed.planner.policies.windowed import WindowedPolicy
from joulefed.planner.types import Floats, Records


class LocalOnlyPolicy(WindowedPolicy):
    allows_offload = False

    @abstractmethod
    def compute_priorities(self, options: Options) -> Floats:
        """Return one value per sensor; the lowest are selected."""

    def choose_jobs(self, options: Options, job_count: int, now_s: float) -> Records:
        options = options._replace(offload_airtime_s=np.full_like(options.offload_airtime_s, np.inf))
        prefers_local = np.ones(len(options.sensors), bool)
        return self.repair_best_jobs(
            options, self.compute_priorities(options), prefers_local, job_count, now_s
        )


class RandomPolicy(LocalOnlyPolicy):
    """Uniform selection among the sensors that can afford a job and finish it by the deadline."""

    def compute_priorities(self, options: Options) -> Floats:
        return hash_to_unit_interval(options.sensors, self.state.salt)


class FedCsPolicy(LocalOnlyPolicy):
    """The fastest sensors that can afford a job, after FedCS."""

    def compute_priorities(self, options: Options) -> Floats:
        return options.local_airtime_s + options.train_s
