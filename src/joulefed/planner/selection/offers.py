"""Offers: jobs that are committed before their sensors ask for them.

A sensor may turn out absent, poorer or on a worse link, so the offers exceed the need. They cover every
sensor that the forecast would choose, and as *spares* those just behind. The terms (terms.py) then select
among them at the gateway. Each reply renews a gateway's offers: it keeps those that still qualify, cancels
the others, and fills the free slots.
"""

import numpy as np

from joulefed.planner.arrays import build_records, concatenate_records, match_keys
from joulefed.planner.ledger.costs import compute_costs
from joulefed.planner.ledger.guard import MAX_LIMIT_RATIO
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.admission import Admission, Choice
from joulefed.planner.selection.candidates import gather_candidates
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.options import ROUNDING_MARGIN_J, Availability, Options, select_slots
from joulefed.planner.types import OFFER_DTYPE, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode

SPARE_SIGMA_COUNT = 1.0  # An offload is also a spare if its link must fade up by this many deviations.
MIN_LIMIT_RATIO = 1.3  # An offer is replaced once its limit is less than this multiple of the expected cost.
# While drains recur, a job needs this part of the spare energy that its price assumed.
HEADROOM_FRACTION = 0.7


def find_promising_sensors(forecast: Forecast) -> Indexes:
    """Return the ranked sensors that could qualify for an offer. Most are far from it."""
    state, pool, table = forecast.state, forecast.pool, forecast.state.ledger.gateways
    max_airtime_s = forecast.ranking.find_max_airtimes(
        pool, np.full(table.row_count, forecast.spare_limit_at_s)
    )
    siblings = state.ledger.farms.gateways[table.farm]  # Repair may move a sensor to any of them.
    max_airtime_s = np.where(siblings >= 0, max_airtime_s[siblings], 0.0).max(axis=1)
    max_airtime_s *= np.exp(SPARE_SIGMA_COUNT * state.statistics.fading_sigma)
    is_promising = pool.offload_airtime_s * pool.priority_scales < max_airtime_s[pool.gateways]
    is_promising |= (
        forecast.ranking.finish_times.local_at_s <= forecast.target.limit_at_s + state.arrivals.window_s
    )
    sensors: Indexes = forecast.supply.sensors[is_promising.nonzero()]
    return sensors


def renew_offers(
    forecast: Forecast, availability: Availability, admission: Admission, is_candidate: Mask, now_s: float
) -> tuple[Records, Mask]:
    """Return the offers that the candidates should have, and which of them are new or changed."""
    state, ledger = forecast.state, forecast.state.ledger
    options, arrived_count = gather_candidates(state, is_candidate, availability, now_s)
    sensors, reserve_j = options.sensors, state.spec.settings.reserve_j
    # The promise holds for the recorded report, whatever the prediction says. A silent gateway gets no
    # offers.
    recorded = ledger.get_balances(sensors, now_s)
    costs = compute_costs(
        ledger,
        recorded,
        ledger.gateways.takes_offers | (ledger.gateways.contact_at_s > state.spec.opened_at_s),
    )
    offload_j = np.maximum(options.offload_j, costs.offload_j)
    local_j = np.maximum(
        options.local_j, select_slots(costs.local_j, ledger.gateways.slot[options.local_gateways])
    )
    spendable_j = recorded.budget_j - (reserve_j + ROUNDING_MARGIN_J)
    affordable = options.restrict_options(offload_j <= spendable_j[:, None], local_j <= spendable_j)
    choice = _choose_offers(forecast, affordable, arrived_count, now_s)

    rows = (ledger.jobs.phase[sensors] == JobPhase.OFFERED.value).nonzero()[0]
    old = ledger.get_jobs(sensors[rows])
    is_local = old["mode"] == Mode.LOCAL.value
    can_offload = choice.options.offload_airtime_s[rows, ledger.gateways.slot[old["gateway"]]] < np.inf
    is_kept = np.where(is_local, old["gateway"] == options.local_gateways[rows], can_offload)
    is_kept &= is_local == choice.prefers_local[rows]
    is_kept &= ledger.jobs.holder[sensors[rows]] == recorded.relays[rows]
    quotas = np.where(options.is_last_resort, 0.0, np.inf)
    quotas[rows[is_kept]] = 0.0
    # The gateway's real queues will test the time, so only slots and the farms' limits count here.
    admission.fill_quota(choice, np.inf, quotas)
    jobs = concatenate_records((old.compress(is_kept), admission.get_jobs()))

    rows, slots = match_keys(jobs["sensor"], sensors)[1], ledger.gateways.slot[jobs["gateway"]]
    is_local, cells = jobs["mode"] == Mode.LOCAL.value, rows * offload_j.shape[1] + slots
    estimated_j, expected_j, prices = (
        np.where(is_local, local[rows], offload.take(cells))
        for local, offload in (
            (local_j, offload_j),
            (options.local_j, options.offload_j),
            (options.local_prices, options.offload_prices),
        )
    )
    limit_j = np.minimum(MAX_LIMIT_RATIO * estimated_j, spendable_j[rows])
    old_limit_j = ledger.jobs.limit_j[sensors[rows]]
    offers = build_records(
        OFFER_DTYPE,
        len(jobs),
        **{name: jobs[name] for name in ("sensor", "mode", "gateway")},
        holder=recorded.relays[rows],
        estimated_j=estimated_j,
        limit_j=limit_j,
        budget_j=recorded.budget_j[rows],
        priority_scale=(prices + 1e-12) / (expected_j + 1e-12),
        headroom_j=np.minimum(
            HEADROOM_FRACTION * (options.budget_j[rows] - reserve_j - expected_j), state.safe_headroom_j
        ),
    )
    ratios = np.where(rows < arrived_count, 1.0, MIN_LIMIT_RATIO)
    is_new = (np.arange(len(jobs)) >= np.count_nonzero(is_kept)) | (
        old_limit_j < np.minimum(ratios * expected_j, limit_j / ratios)
    )
    return offers, is_new


def _choose_offers(forecast: Forecast, options: Options, arrived_count: int, now_s: float) -> Choice:
    state, reports, row_count = forecast.state, forecast.state.ledger.reports, len(options.sensors)
    ready_at_s, discounts = np.full(row_count, max(now_s, state.spec.opened_at_s)), np.ones((row_count, 1))
    ready_at_s[:arrived_count] = reports.poll_at_s[options.sensors[:arrived_count]]
    discounts[arrived_count:] = np.exp(-SPARE_SIGMA_COUNT * state.statistics.fading_sigma)
    verdict = forecast.judge_options(
        options._replace(offload_prices=options.offload_prices * discounts), ready_at_s, discounts
    )
    # A holder does not know a sibling's queues, so it could not turn down a spare for those.
    is_own = options.gateways == reports.relay[options.sensors, None]
    return forecast.choose_jobs(
        options, verdict, np.where(is_own, forecast.spare_limit_at_s, forecast.target.limit_at_s)
    )
