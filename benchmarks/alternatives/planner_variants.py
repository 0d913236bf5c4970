"""`incremental` with one mechanism removed or replaced. journal/planner-ablations.md has the results."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from unittest.mock import patch

import numpy as np
from joulefed.planner.forecast.candidates import Candidate, Candidates
from joulefed.planner.greedy import FinishTimes

from tests.support.partitioned_planner import PartitionedPlanner


def rank_without_competition(ranking, pool):
    """Admit first come, first served: a job only has to fit the live queues by the target time."""
    local_s = pool.local_airtime_s + pool.train_s
    return FinishTimes(pool.ready_at_s + local_s, pool.ready_at_s + pool.offload_airtime_s)


def price_by_charge(candidates, sensors, values, ready_at_s, price_sensors=Candidates.price_sensors):
    """While a fleet that was short of energy recharges, a joule from a full store costs least."""
    priced, state = price_sensors(candidates, sensors, values, ready_at_s), candidates._state
    if not state.was_energy_scarce or state.ledger.energy.income_w.sum() <= 0:
        return priced
    scales = (
        np.maximum(1 - Candidate._make(values).budget_j / state.fleet.sensors.storage_j[sensors], 0.05) ** 2
    )
    return priced._replace(
        local_prices=priced.local_prices * scales, offload_prices=priced.offload_prices * scales
    )


def choose_nearest_slots(table, sensors, gateways, airtime_s):
    return np.argmin(airtime_s, axis=1)


def replace_attribute(name: str, value: object) -> Callable[[], AbstractContextManager]:
    return partial(patch, f"joulefed.planner.{name}", value)


VARIANTS = {
    "product": nullcontext,
    "first_come_first_served": replace_attribute(
        "greedy.Ranking.estimate_finish_times", rank_without_competition
    ),
    "replan_every_batch": replace_attribute(
        "forecast.round_forecast.RoundForecast.is_current", lambda *_: False
    ),
    "no_forecast": replace_attribute("policies.incremental.Candidates", lambda _: None),
    "price_by_charge": replace_attribute("forecast.candidates.Candidates.price_sensors", price_by_charge),
    "no_full_store_discount": replace_attribute("forecast.candidates.FULL_STORE_SCALE", 1.0),
    "no_idle_bonus": replace_attribute("forecast.admission.IDLE_PRIORITY_SCALE", 1.0),
    "no_deferral": replace_attribute("forecast.admission.DEFERRAL_FRACTION", 0.0),
    "no_latency_estimate": replace_attribute("round_end.store_latencies", lambda _: None),
    "no_fairness": replace_attribute("forecast.candidates.choose_overdue_sensors", lambda *_: []),
    "no_quorum_margin": replace_attribute("forecast.target.MARGIN_SIGMA_COUNT", 0.0),
    "no_saving_tolerance": replace_attribute("forecast.target.SAVING_WINDOW_FRACTION", 0.0),
    "no_straggler_margin": replace_attribute("forecast.progress.LOCAL_ON_TIME_PROBABILITY", 1.0),
    "fixed_success_rates": replace_attribute("forecast.progress.update_rate", lambda prior, _: prior),
    "no_outage_detection": replace_attribute("forecast.progress.OUTAGE_EVIDENCE", np.inf),
    "no_drain_model": replace_attribute("forecast.candidates.BROWNOUT_PRICE", 0.0),
    "no_learned_costs": replace_attribute("energy.MAX_COST_RATIO", 1.0),
    "immediate_uploads": replace_attribute("queues.REQUEST_LEAD_FRACTION", 1.0),
    "nearest_gateway": replace_attribute("options._choose_home_slots", choose_nearest_slots),
    "four_partitions": partial(
        patch, "joulefed.simulation.virtual.runner.Planner", partial(PartitionedPlanner, 4)
    ),
    "sixteen_partitions": partial(
        patch, "joulefed.simulation.virtual.runner.Planner", partial(PartitionedPlanner, 16)
    ),
}
