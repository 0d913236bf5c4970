"""`incremental` with one mechanism removed or replaced. journal/planner-ablations.md has the results."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from unittest.mock import patch

import numpy as np

from joulefed.planner.greedy import FinishTimes, Ranking
from tests.support.partitioned_planner import PartitionedPlanner


def rank_without_competition(policy, options, ranking, now_s):
    """Admit first come, first served: a job only has to fit the live queues by the target time."""
    return FinishTimes(now_s + options.local_airtime_s + options.train_s, now_s + options.offload_airtime_s)


def rank_with_energy_penalty(ranking, pool, *arguments, estimate=Ranking._estimate_at_positions):
    """Rank an offload later by three times its airtime, unless it is due for fairness."""
    times = estimate(ranking, pool, *arguments)
    penalty_s = np.where(pool.priority_scales > 0.1, 3 * pool.offload_airtime_s, 0.0)
    return times._replace(offload_at_s=times.offload_at_s + penalty_s)


def choose_nearest_slots(table, sensors, gateways, airtime_s):
    return np.argmin(airtime_s, axis=1)


def replace_attribute(name: str, value: object) -> Callable[[], AbstractContextManager]:
    return partial(patch, f"joulefed.planner.{name}", value)


VARIANTS = {
    "product": nullcontext,
    "first_come_first_served": replace_attribute(
        "policies.incremental.IncrementalPolicy._rank_check_ins", rank_without_competition
    ),
    "replan_every_batch": replace_attribute(
        "forecast.round_forecast.RoundForecast._is_stale", lambda *_: True
    ),
    "no_idle_bonus": replace_attribute("policies.incremental.IDLE_PRIORITY_SCALE", 1.0),
    "no_deferral": replace_attribute("policies.incremental.DEFERRAL_FRACTION", 0.0),
    "no_backhaul_model": replace_attribute("forecast.backhaul.MIN_QUEUEING_FRACTION", 1e9),
    "energy_penalty": replace_attribute("greedy.Ranking._estimate_at_positions", rank_with_energy_penalty),
    "no_fairness": replace_attribute("fairness.MAX_SHARE", 0.0),
    "no_standby": replace_attribute("forecast.target.STANDBY_FACTOR", 0.0),
    "no_quorum_margin": replace_attribute("forecast.target.MARGIN_SIGMA_COUNT", 0.0),
    "no_straggler_margin": replace_attribute("forecast.supply.LOCAL_ON_TIME_PROBABILITY", 1.0),
    "fixed_survival": replace_attribute("forecast.progress.PRIOR_JOB_COUNT", 1e12),
    "no_outage_detection": replace_attribute("forecast.supply.OUTAGE_PRIOR_ODDS", 0.0),
    "no_drain_model": replace_attribute("forecast.drains.TOLERATED_RISK", 1e9),
    "immediate_uploads": replace_attribute("queues.REQUEST_LEAD_FRACTION", 1.0),
    "nearest_gateway": replace_attribute("options._choose_home_slots", choose_nearest_slots),
    "four_partitions": partial(
        patch, "joulefed.simulation.virtual.runner.Planner", partial(PartitionedPlanner, 4)
    ),
    "sixteen_partitions": partial(
        patch, "joulefed.simulation.virtual.runner.Planner", partial(PartitionedPlanner, 16)
    ),
}
