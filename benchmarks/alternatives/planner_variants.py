"""`incremental` with one mechanism removed or replaced. journal/planner-ablations.md has the results."""

from collections.abc import Callable
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from unittest.mock import patch

import numpy as np

from joulefed.planner.selection.offers import OfferPlanner
from joulefed.planner.selection.options import select_slots
from joulefed.planner.selection.ranking import FinishTimes, Ranking
from joulefed.planner.selection.terms import Terms
from joulefed.planner.types import OFFER_DTYPE
from joulefed.simulation.virtual.report_forwarder import ReportForwarder
from tests.support.partitioned_planner import PartitionedPlanner

QUEUE_FRACTION = 1 / 3


def rank_without_competition(
    ranking, options, slots, ready_at_s, *weights, rank=Ranking.estimate_finish_times
):
    """Admit first come, first served: a job only has to fit the live queues by the target time."""
    if len(weights) > 1:  # The forecast's own ranking.
        return rank(ranking, options, slots, ready_at_s, *weights)
    offload_s = select_slots(options.offload_airtime_s, slots)
    return FinishTimes(ready_at_s + options.local_airtime_s + options.train_s, ready_at_s + offload_s)


def defer_by_backlog(builder, holders, now_s, build_terms=Terms.build_terms):
    """The alternative to offers: every sensor waits for a decision, and a busy gateway reports less often.

    A gateway sends its check-ins after a third of the work in its queues. Each sensor polls for the reply.
    """
    terms, queues = build_terms(builder, holders, now_s), builder.forecast.tally.progress.queues
    cores_free_at_s = np.minimum.reduceat(queues.cores.free_at_s, queues.cores.first_servers)
    backlog_s = np.maximum(np.maximum(queues.channel_free_at_s, cores_free_at_s)[holders] - now_s, 0.0)
    terms["report_at_s"] = np.minimum(now_s + QUEUE_FRACTION * backlog_s, terms["report_by_s"])
    terms["poll_at_s"] = terms["report_at_s"][:, None]
    return terms


@contextmanager
def grow_batch_intervals():
    no_offers = np.empty(0, OFFER_DTYPE), np.empty(0, np.int64)
    with (
        patch.object(OfferPlanner, "renew_offers", lambda *_: no_offers),
        patch.object(Terms, "build_terms", defer_by_backlog),
    ):
        yield


def collect_reports_without_offers(forwarder, until_s, collect_reports=ReportForwarder.collect_reports):
    """No gateway takes offers, so each relays every check-in at once."""
    batch = collect_reports(forwarder, until_s)
    batch.reports.takes_offers[:] = False
    return batch


def choose_nearest_slots(options, state):
    return np.argmin(options.offload_airtime_s, axis=1)


def replace_attribute(name: str, value: object) -> Callable[[], AbstractContextManager]:
    return partial(patch, f"joulefed.planner.{name}", value)


VARIANTS = {
    "product": nullcontext,
    "growing_batch_interval": grow_batch_intervals,
    "no_offers": partial(patch.object, ReportForwarder, "collect_reports", collect_reports_without_offers),
    "first_come_first_served": replace_attribute(
        "selection.ranking.Ranking.estimate_finish_times", rank_without_competition
    ),
    "replan_every_batch": replace_attribute("selection.snapshot.Snapshot.is_current", lambda *_: False),
    "no_forecast": replace_attribute("selection.snapshot.Snapshot.add_forecast", lambda *_: None),
    "no_full_storage_discount": replace_attribute("selection.options.FULL_STORAGE_SCALE", 1.0),
    "no_idle_bonus": replace_attribute("policies.quotas.IDLE_PRIORITY_SCALE", 1.0),
    "no_fairness": replace_attribute("selector.choose_overdue_sensors", lambda *_: []),
    "no_quorum_margin": replace_attribute("selection.target.MARGIN_SIGMA_COUNT", 0.0),
    "no_saving_tolerance": replace_attribute("selection.target.SAVING_WINDOW_FRACTION", 0.0),
    "no_straggler_margin": replace_attribute("estimates.progress.LOCAL_ON_TIME_PROBABILITY", 1.0),
    "fixed_success_rates": replace_attribute("estimates.progress.update_rate", lambda prior, _: prior),
    "no_outage_detection": replace_attribute("estimates.progress.OUTAGE_EVIDENCE", np.inf),
    "no_drain_model": replace_attribute("estimates.round_state.MIN_DRAIN_PROBABILITY", np.inf),
    "no_learned_costs": replace_attribute("ledger.energy.MAX_COST_RATIO", 1.0),
    "immediate_uploads": replace_attribute("selection.admission.REQUEST_LEAD_FRACTION", 1.0),
    "nearest_gateway": replace_attribute(
        "selection.options.Options._choose_home_slots", choose_nearest_slots
    ),
    "four_partitions": partial(
        patch, "joulefed.simulation.virtual.runner.VirtualPartition", partial(PartitionedPlanner, 4)
    ),
    "sixteen_partitions": partial(
        patch, "joulefed.simulation.virtual.runner.VirtualPartition", partial(PartitionedPlanner, 16)
    ),
}
