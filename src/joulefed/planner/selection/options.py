"""The first step: the jobs that each sensor can afford and finish in time, and the price of each.

A price is in joules: the job's energy, plus the expected loss from a brown-out, times the sensor's priority
scale. Among jobs that end the round equally soon, those with the lowest prices are chosen.
"""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from joulefed.planner.arrays import find_row_minimums, hash_to_unit_interval
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.costs import compute_costs
from joulefed.planner.ledger.energy import compute_full_level, estimate_drain_risks
from joulefed.planner.ledger.ledger import Balances
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.outcomes import DecisionReason

Scalar = TypeVar("Scalar", bound=np.generic)

ROUNDING_MARGIN_J = 1e-9  # Keeps `cost <= budget - reserve` true in any order of evaluation.
# A gateway that takes 10% longer per job attracts 1.1 ** -12, about a third, as many sensors.
AFFINITY_EXPONENT = 12.0
# Only its own relay can test an offer against the real queues, so it attracts e ** 4 times as many sensors,
# unless it relays this multiple of its share of the farm.
RELAY_AFFINITY, MAX_RELAY_SHARE = 4.0, 1.5
NEW_OBSERVATION_SCALE = 0.9
# While energy is scarce, it is cheap in a full store, which turns its harvest away.
FULL_STORAGE_SCALE = 0.2
BROWNOUT_PRICE = 10.0  # In multiples of the sensor's `storage_j`.
# A round waits for safer jobs: each ranks later by its risk of a brown-out, times this multiple of the time
# by which the last round outlasted the wake window, up to this fraction of the time left.
RISK_DELAY_FACTOR, MAX_RISK_DELAY_FRACTION = 30.0, 0.3


class Options(NamedTuple):
    """One row per sensor. The airtime of an infeasible option is infinite."""

    sensors: Indexes
    budget_j: Floats
    reasons: Indexes  # NOT_NEEDED if an option is feasible; otherwise why none is.
    is_last_resort: Mask
    gateways: Indexes  # (n, slot_count), as are the next four.
    offload_bytes: Floats
    offload_j: Floats
    offload_prices: Floats
    offload_airtime_s: Floats
    home_slots: Indexes  # The slot of the gateway that an offload tries first.
    local_gateways: Indexes
    local_j: Floats
    local_prices: Floats
    local_airtime_s: Floats
    train_s: Floats
    local_delay_s: Floats  # These two are only for the ranking; see RISK_DELAY_FACTOR.
    offload_delay_s: Floats
    priority_scales: Floats  # Multiplies the airtime in the order of service.
    duration_s: Floats  # Of the shortest feasible option on an idle gateway.

    @property
    def is_feasible(self) -> Mask:
        mask: Mask = self.reasons == DecisionReason.NOT_NEEDED.value
        return mask

    def select_rows(self, rows: Indexes) -> "Options":
        return Options._make(column.take(rows, axis=0) for column in self)

    def restrict_options(self, can_offload: Mask, can_train: Mask) -> "Options":
        return self._replace(
            offload_airtime_s=np.where(can_offload, self.offload_airtime_s, np.inf),
            local_airtime_s=np.where(can_train, self.local_airtime_s, np.inf),
        )

    def select_home(self, values: NDArray[Scalar]) -> NDArray[Scalar]:
        return select_slots(values, self.home_slots)


class Availability(NamedTuple):
    """What the gateways can take. The arrays are by gateway."""

    is_live: Mask
    slot_counts: Indexes  # Free, or held by an offer.
    remaining_s: float


def build_options(state: RoundState, balances: Balances, availability: Availability) -> Options:
    ledger, sensors, (is_live, slot_counts, remaining_s) = state.ledger, balances.sensors, availability
    costs, table = compute_costs(ledger, balances, is_live), ledger.gateways
    reserve_j = state.spec.settings.reserve_j + ROUNDING_MARGIN_J
    spendable_j = np.where(balances.has_labels, balances.budget_j - reserve_j, -1.0)
    train_s, slot_count = ledger.sensors.train_s[sensors], costs.gateways.shape[1]
    home_slots = local_slots = np.zeros(len(sensors), np.int64)
    if slot_count > 1:
        # The loss of a local job shows only after minutes, so it prefers a gateway heard in this round.
        is_heard = table.contact_at_s >= state.started_at_s
        airtime_s = costs.local_airtime_s + np.where(is_heard, 0.0, max(remaining_s, 0.0))[costs.gateways]
        local_slots = np.where(costs.local_j < np.inf, airtime_s, np.inf).argmin(axis=1)
    local_j = select_slots(costs.local_j, local_slots)
    local_airtime_s = select_slots(costs.local_airtime_s, local_slots)

    affords_offload = costs.offload_j <= spendable_j[:, None]
    unqueued_s = np.where(affords_offload, costs.offload_airtime_s + table.job_cpu_s[costs.gateways], np.inf)
    offload_s = unqueued_s + np.where(slot_counts > 0, 0.0, np.inf)[costs.gateways]
    local_s = np.where(local_j <= spendable_j, local_airtime_s + train_s, np.inf)
    duration_s = np.minimum(find_row_minimums(offload_s), local_s)
    offload_airtime_s = np.where(offload_s <= remaining_s, costs.offload_airtime_s, np.inf)

    reasons = np.full(len(sensors), DecisionReason.NOT_NEEDED.value)
    if len(rows := (~(duration_s <= remaining_s)).nonzero()[0]):
        shortest_s = find_row_minimums(unqueued_s)[rows]
        conditions = {
            DecisionReason.NO_LABELS: ~balances.has_labels[rows],
            DecisionReason.NO_CAPACITY: shortest_s <= remaining_s,
            DecisionReason.DEADLINE: np.minimum(shortest_s, local_s[rows]) < np.inf,
            DecisionReason.LOW_ENERGY: local_j[rows] < np.inf,
        }
        reasons[rows] = np.select(list(conditions.values()), list(conditions), DecisionReason.NO_LINK.value)

    if slot_count > 1:
        preferred = _choose_home_slots(state, balances, costs.gateways, offload_airtime_s)
        home_slots = np.where(find_row_minimums(offload_airtime_s) < np.inf, preferred, local_slots)
    options = Options(
        sensors=sensors,
        budget_j=balances.budget_j,
        reasons=reasons,
        is_last_resort=balances.is_last_resort,
        gateways=costs.gateways,
        offload_bytes=costs.offload_bytes,
        offload_j=costs.offload_j,
        offload_prices=costs.offload_j,
        offload_airtime_s=offload_airtime_s,
        home_slots=home_slots,
        local_gateways=select_slots(costs.gateways, local_slots),
        local_j=local_j,
        local_prices=local_j,
        local_airtime_s=np.where(local_s <= remaining_s, local_airtime_s, np.inf),
        train_s=train_s,
        local_delay_s=np.zeros(len(sensors)),
        offload_delay_s=np.zeros(len(sensors)),
        priority_scales=compute_priority_scales(state, sensors),
        duration_s=duration_s,
    )
    return _add_prices(state, options, remaining_s)


def compute_priority_scales(state: RoundState, sensors: Indexes) -> Floats:
    reports, scales = state.ledger.reports, state.sensors.priority_scale[sensors]
    is_new = reports.observation_tag[sensors] != reports.served_observation_tag[sensors]
    scales[is_new.nonzero()] *= NEW_OBSERVATION_SCALE
    return scales


def select_slots(values: NDArray[Scalar], slots: Indexes) -> NDArray[Scalar]:
    return values[:, 0] if values.shape[1] == 1 else values[np.arange(len(slots)), slots]


def _add_prices(state: RoundState, options: Options, remaining_s: float) -> Options:
    ledger, sensors, scales = state.ledger, options.sensors, options.priority_scales
    if state.has_drains:
        # The age at the first check-in counts, so that a sensor's price does not rise while it waits.
        age_s = ledger.reports.woke_at_s[sensors] - ledger.reports.measured_at_s[sensors]
        age_s = np.where(age_s < np.inf, np.maximum(age_s, 0.0), state.statistics.report_age_s)
        rates = state.drain_rates
        budget_j = options.budget_j
        offload_j = options.select_home(options.offload_j)
        offload_risks = estimate_drain_risks(rates, budget_j - offload_j, age_s)
        local_risks = estimate_drain_risks(rates, budget_j - options.local_j, age_s + options.train_s)
        # A drain that empties the store by itself keeps the sensor from checking in, so no wait avoids it.
        empty_risks = estimate_drain_risks(rates, budget_j, age_s)
        loss_j = BROWNOUT_PRICE * ledger.sensors.storage_j[sensors]
        delay_s = RISK_DELAY_FACTOR * max((state.statistics.close_delay_s or 0) - state.arrivals.window_s, 0)
        max_delay_s = MAX_RISK_DELAY_FRACTION * max(remaining_s, 0.0)
        options = options._replace(
            offload_prices=options.offload_j + (loss_j * offload_risks)[:, None],
            local_prices=options.local_j + loss_j * local_risks,
            local_delay_s=np.minimum(delay_s * (local_risks - empty_risks), max_delay_s),
            offload_delay_s=np.minimum(delay_s * (offload_risks - empty_risks), max_delay_s),
            priority_scales=scales * (1 + loss_j * offload_risks / (offload_j + 1e-9)),
        )
    elif state.was_energy_scarce:  # The price of a drain already favors full stores.
        is_full = options.budget_j >= compute_full_level(ledger.sensors.storage_j[sensors])
        scales = scales * np.where(is_full, FULL_STORAGE_SCALE, 1.0)
    return options._replace(
        offload_prices=options.offload_prices * scales[:, None], local_prices=options.local_prices * scales
    )


def _choose_home_slots(
    state: RoundState, balances: Balances, gateways: Indexes, airtime_s: Floats
) -> Indexes:
    """Choose by weighted rendezvous hashing.

    Equally good gateways share a farm's sensors in proportion to capacity, so sensors do not herd. The
    choice ignores last round's load, so it does not oscillate.
    """
    table, capacities = state.ledger.gateways, np.maximum(state.ledger.gateways.capacity, 1)
    service_s = airtime_s + (table.job_cpu_s / table.core_count + 1e-6)[gateways]
    draws = -np.log(hash_to_unit_interval((balances.sensors[:, None] << 8) + np.arange(gateways.shape[1]), 0))
    scores = AFFINITY_EXPONENT * np.log(service_s) + np.log(draws / capacities[gateways])
    if table.takes_offers.any():
        farms = table.farm + 1
        relay_counts = np.bincount(state.ledger.reports.relay + 1, None, len(table.farm) + 1)[1:]
        shares = (
            capacities * (np.bincount(farms, relay_counts) / np.bincount(farms, capacities).clip(1))[farms]
        )
        affinities = RELAY_AFFINITY * (relay_counts <= MAX_RELAY_SHARE * shares)
        scores -= affinities[gateways] * (gateways == balances.relays[:, None])
    slots: Indexes = scores.argmin(axis=1)
    return slots
