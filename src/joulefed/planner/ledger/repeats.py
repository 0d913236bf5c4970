"""The answer to a sensor that already has a job in this round.

The job was priced on an earlier report, which may have had another link or more energy. It is therefore
priced again on the newest one. A higher price is charged by the commit that carries the answer.
"""

import numpy as np

from joulefed.planner.arrays import overwrite_records
from joulefed.planner.ledger.costs import compute_costs
from joulefed.planner.ledger.guard import RELATIVE_TOLERANCE
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import Mask, Records
from joulefed.protocol.outcomes import DecisionReason, Mode

# A price rises by at least this factor if the budget has room, since the link may fade again before the poll.
MIN_REPRICING_FACTOR = 1.1


def find_conflicting_offers(ledger: Ledger, offers: Records) -> Mask:
    """Return which of the new `offers` differ from one that may have been handed over by another holder."""
    sensors, jobs = offers["sensor"].copy(), ledger.jobs
    differs: Mask = (offers["mode"] != jobs.mode[sensors]) | (offers["gateway"] != jobs.gateway[sensors])
    return differs & ledger.find_bound_sensors(sensors)


def repeat_jobs(ledger: Ledger, decisions: Records, now_s: float) -> None:
    """Overwrite the `decisions` of sensors with a job: with that job if it is affordable, else a sit-out."""
    if ledger.spec is None or not len(rows := ledger.find_repeated_jobs(decisions["sensor"]).nonzero()[0]):
        return
    sensors = decisions["sensor"][rows]
    jobs, balances = ledger.get_jobs(sensors), ledger.get_balances(sensors, now_s)
    # The job keeps its upload limit at any relay, but a report without `missing_bytes` receives no limit.
    limits_bytes = jobs["upload_limit_bytes"] * (balances.missing_bytes > 0)
    balances = balances._replace(relays=jobs["gateway"], missing_bytes=limits_bytes)
    with ledger.trial():
        ledger.gateways.write_rows(ledger.quarantined_gateways, is_disabled=False)
        costs = compute_costs(ledger, balances, np.ones(ledger.gateways.row_count, bool))
    cells = np.arange(len(rows)), ledger.gateways.slot[jobs["gateway"]]
    is_offload = jobs["mode"] == Mode.OFFLOAD.value
    cost_j = np.where(is_offload, costs.offload_j[cells], costs.local_j[cells])
    budget_j = ledger.get_job_budgets(sensors, now_s)

    is_repriced = cost_j * (1 - RELATIVE_TOLERANCE / 2) > jobs["estimated_j"]
    spendable_j = budget_j - ledger.spec.settings.reserve_j
    min_price_j = np.minimum(MIN_REPRICING_FACTOR * jobs["estimated_j"], (cost_j + spendable_j) / 2)
    price_j = np.where(is_repriced, np.fmax(cost_j, min_price_j), jobs["estimated_j"])
    is_withheld = ~(price_j <= spendable_j)
    is_withheld |= is_repriced & ledger.find_settled_jobs(sensors)  # A settled charge cannot be raised.
    jobs["budget_j"] = np.where(is_repriced | is_withheld, budget_j, jobs["budget_j"])
    jobs["estimated_j"], jobs["upload_limit_bytes"] = price_j, costs.offload_bytes[cells] * is_offload
    if len(withheld := is_withheld.nonzero()[0]):
        fields = ["mode", "gateway", "estimated_j", "upload_limit_bytes", "wake_at_s"]
        jobs[fields][withheld] = (Mode.SIT_OUT.value, -1, 0.0, 0, np.inf)
        jobs["reason"][withheld] = np.where(
            cost_j[withheld] < np.inf, DecisionReason.LOW_ENERGY.value, DecisionReason.NO_LINK.value
        )
    overwrite_records(decisions, rows, jobs)
