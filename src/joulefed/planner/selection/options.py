"""The first step: the jobs that each sensor can afford and finish in time, and the price of each.

A price is in joules: the job's energy, plus the expected loss from a brown-out, times the sensor's priority
scale. Among jobs that end the round equally soon, those with the lowest prices are chosen.
"""

import copy
import functools
from typing import Any, TypeVar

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

# A gateway that takes 10% longer per job attracts 1.1 ** -12, about a third, as many sensors.
AFFINITY_EXPONENT = 12.0
NEW_OBSERVATION_SCALE = 0.9
FULL_STORAGE_SCALE = 0.2  # While energy is scarce, it is cheap in a full battery, which loses its harvest.
BROWNOUT_PRICE = 10.0  # In multiples of the sensor's `storage_j`.
# A round waits for safer jobs: each ranks later by its risk of a brown-out, times this multiple of the time
# by which the last round outlasted the wake window, up to this fraction of the time left.
RISK_DELAY_FACTOR, MAX_RISK_DELAY_FRACTION = 30.0, 0.3


class Options:
    """Arrays with one row per sensor. The airtime of an infeasible option is infinite.

    `gateways` and an offload's bytes, energy, airtime and price have a column per gateway slot of the farm,
    as have the `local_slot_` arrays. The other values of a local job are those at its first choice.
    """

    def __init__(
        self, state: RoundState, balances: Balances, now_s: float, farms: Indexes | None = None
    ) -> None:
        """`farms` is by row of `balances`. Default: each sensor's own."""
        ledger, table, sensors = state.ledger, state.ledger.gateways, balances.sensors
        self.farms = ledger.sensors.farm.take(sensors) if farms is None else farms
        costs = compute_costs(ledger, balances, state.is_live, self.farms)
        remaining_s = max(state.limit_at_s - max(now_s, state.opened_at_s), 0.0)
        # By slot. Without added models, one column of booleans stands for the bit of model 0.
        due_bits: NDArray[Any] = balances.has_labels.view(np.int8)[:, None]
        self._model_bits = due_bits
        if state.spec.models:
            due_bits = due_bits * (ledger.get_model_bits().take(costs.gateways) & state.due_bits)
            due_bits &= ~ledger.reports.excluded_model_bits.take(sensors)[:, None]
            self._model_bits = due_bits & state.served_bits
        spendable_j = (balances.budget_j - state.reserve_j)[:, None]
        self._offload_bits = local_bits = self._model_bits
        if state.reservations:
            affordable_bits = _merge_slots(self._model_bits * (costs.offload_j <= spendable_j))
            barred_offload_bits, barred_local_bits = state.find_barred_bits(self.farms, affordable_bits)
            self._offload_bits = self._model_bits & ~barred_offload_bits[:, None]
            local_bits = self._model_bits & ~barred_local_bits[:, None]
        self.sensors, self.budget_j, self.is_last_resort = sensors, balances.budget_j, balances.is_last_resort
        self.gateways = costs.gateways
        self.offload_j = costs.offload_j
        self.offload_bytes, self.train_s = costs.offload_bytes, ledger.sensors.train_s.take(sensors)
        # An update for an earlier offer can still be accepted, so a job adds nothing to the farm's count.
        self.is_in_farm_count: Mask = ledger.jobs.update_slots.take(sensors) != 0

        self.home_slots = local_slots = np.zeros(len(sensors), np.int64)  # An offload tries its home first.
        if has_siblings := costs.gateways.shape[1] > 1:
            # The loss of a local job shows only after minutes, so it prefers a gateway heard in this round.
            penalties_s = np.where(state.find_heard_gateways(), 0.0, remaining_s)
            airtime_s = costs.local_airtime_s + penalties_s[costs.gateways]
            local_slots = np.where(costs.local_j < np.inf, airtime_s, np.inf).argmin(axis=1)
        slot_s = costs.local_airtime_s + self.train_s[:, None]
        slot_s[~(costs.local_j <= spendable_j) | (local_bits & state.local_bits == 0)] = np.inf
        self.local_slot_j = costs.local_j
        self.local_slot_airtime_s = np.where(slot_s <= remaining_s, costs.local_airtime_s, np.inf)
        if has_siblings:
            airtime_s = self.local_slot_airtime_s + penalties_s[costs.gateways]
            local_slots = np.where(
                find_row_minimums(airtime_s) < np.inf, airtime_s.argmin(axis=1), local_slots
            )
        self._set_local_slots(local_slots)
        local_s = select_slots(slot_s, local_slots)

        unqueued_s = costs.offload_airtime_s + state.job_cpu_s.take(costs.gateways)
        unqueued_s[~(costs.offload_j <= spendable_j) | (self._offload_bits == 0)] = np.inf
        max_bytes = np.where(table.max_readings_bytes > 0, table.max_readings_bytes, np.inf)
        max_bytes = np.where(state.slot_counts > 0, max_bytes, -1.0)
        offload_s = np.where(costs.offload_bytes <= max_bytes.take(costs.gateways), unqueued_s, np.inf)
        self.offload_airtime_s = np.where(offload_s <= remaining_s, costs.offload_airtime_s, np.inf)
        self.duration_s = np.minimum(find_row_minimums(offload_s), local_s)  # The shortest, without queues.
        self.is_feasible: Mask = self.duration_s <= remaining_s
        self._has_labels = _merge_slots(due_bits) != 0
        self._is_served = _merge_slots(self._offload_bits | (local_bits & state.local_bits)) != 0
        self._fits_time = find_row_minimums(unqueued_s) <= remaining_s
        self.lacks_energy = np.minimum(find_row_minimums(unqueued_s), local_s) == np.inf
        self.lacks_energy &= self._is_served & (self.local_j < np.inf)
        if has_siblings:
            can_offload = find_row_minimums(offload_s) <= remaining_s
            self.home_slots = np.where(can_offload, self._choose_home_slots(state), local_slots)
        self._set_prices(state, remaining_s)

    def find_reasons(self) -> Indexes:
        """Return why each sensor has no feasible option, or NOT_NEEDED."""
        reasons = np.where(self.local_j < np.inf, DecisionReason.DEADLINE, DecisionReason.NO_LINK)
        reasons[self.lacks_energy] = DecisionReason.LOW_ENERGY.value
        reasons[self._fits_time] = DecisionReason.NO_CAPACITY.value
        reasons[self.is_feasible | ~self._is_served] = DecisionReason.NOT_NEEDED.value
        reasons[~self._has_labels] = DecisionReason.NO_LABELS.value
        return reasons

    def find_offload_bits(self) -> Indexes:
        """Return the models that each sensor has a feasible offload for."""
        return _merge_slots(self._offload_bits * (self.offload_airtime_s < np.inf))

    def select_rows(self, rows: Indexes) -> "Options":
        options = copy.copy(self)
        vars(options).update((name, column.take(rows, axis=0)) for name, column in vars(self).items())
        return options

    def restrict_options(self, can_offload: Mask, can_train: Mask) -> "Options":
        options = copy.copy(self)
        options.offload_airtime_s = np.where(can_offload, self.offload_airtime_s, np.inf)
        options.local_airtime_s = np.where(can_train, self.local_airtime_s, np.inf)
        return options

    def prefer_slots(self, slots: Indexes) -> None:
        """Make `slots` the first choice of each offload, and of each local job that is feasible there."""
        self.home_slots, is_feasible = slots, select_slots(self.local_slot_airtime_s, slots) < np.inf
        self._set_local_slots(np.where(is_feasible, slots, self.local_slots))

    def select_home(self, values: NDArray[Scalar]) -> NDArray[Scalar]:
        return select_slots(values, self.home_slots)

    def _set_local_slots(self, slots: Indexes) -> None:
        self.local_slots, self.local_gateways = slots, select_slots(self.gateways, slots)
        self.local_j: Floats = select_slots(self.local_slot_j, slots)
        self.local_airtime_s: Floats = select_slots(self.local_slot_airtime_s, slots)

    def _set_prices(self, state: RoundState, remaining_s: float) -> None:
        reports, sensors, storage_j = state.ledger.reports, self.sensors, state.ledger.sensors.storage_j
        # In the order of service, this also multiplies the airtime.
        self.priority_scales = scales = state.sensors.priority_scale.take(sensors)
        is_new = reports.observation_tag.take(sensors) != reports.served_observation_tag.take(sensors)
        scales[is_new.nonzero()] *= NEW_OBSERVATION_SCALE
        for bit, scale in state.preferences:
            scales[_merge_slots(self._model_bits) & bit != 0] *= scale
        self.offload_delay_s = self.local_delay_s = np.zeros(len(sensors))  # See RISK_DELAY_FACTOR.
        offload_prices, local_prices = self.offload_j, self.local_j
        if state.has_drains:
            # The age at the first check-in counts, so that a sensor's price does not rise while it waits.
            age_s = reports.woke_at_s[sensors] - reports.measured_at_s[sensors]
            age_s = np.where(age_s < np.inf, np.maximum(age_s, 0.0), state.statistics.report_age_s)
            rates, offload_j = state.drain_rates, self.select_home(self.offload_j)
            offload_risks = estimate_drain_risks(rates, self.budget_j - offload_j, age_s)
            local_risks = estimate_drain_risks(rates, self.budget_j - self.local_j, age_s + self.train_s)
            loss_j = BROWNOUT_PRICE * storage_j[sensors]
            offload_prices = offload_prices + (loss_j * offload_risks)[:, None]
            local_prices = local_prices + loss_j * local_risks
            self.priority_scales = scales * (1 + loss_j * offload_risks / (offload_j + 1e-9))
            # A drain that empties the battery by itself prevents the check-in, so no wait avoids it.
            risks = np.stack((offload_risks, local_risks)) - estimate_drain_risks(rates, self.budget_j, age_s)
            excess_s = max((state.statistics.close_delay_s or 0) - state.arrivals.window_s, 0)
            delays_s = np.minimum(RISK_DELAY_FACTOR * excess_s * risks, MAX_RISK_DELAY_FRACTION * remaining_s)
            self.offload_delay_s, self.local_delay_s = delays_s
        elif state.was_energy_scarce:  # The price of a drain already favors full batteries.
            is_full = self.budget_j >= compute_full_level(storage_j[sensors])
            scales = scales * np.where(is_full, FULL_STORAGE_SCALE, 1.0)
        self.offload_prices: Floats = offload_prices * scales[:, None]
        self.local_prices: Floats = local_prices * scales

    def _choose_home_slots(self, state: RoundState) -> Indexes:
        """Choose by weighted rendezvous hashing.

        Equally good gateways share a farm's sensors in proportion to capacity, so sensors do not herd. The
        choice ignores last round's load, so it does not oscillate.
        """
        table, gateways = state.ledger.gateways, self.gateways
        capacities = np.maximum(table.capacity, 1)
        service_s = self.offload_airtime_s + (state.job_cpu_s / table.core_count + 1e-6)[gateways]
        draws = -np.log(hash_to_unit_interval((self.sensors[:, None] << 8) + np.arange(gateways.shape[1]), 0))
        scores = AFFINITY_EXPONENT * np.log(service_s) + np.log(draws / capacities[gateways])
        return np.asarray(scores.argmin(axis=1))


def _merge_slots(bits: Indexes) -> Indexes:
    merged: Indexes = functools.reduce(np.bitwise_or, bits.T)
    return merged


def select_slots(values: NDArray[Scalar], slots: Indexes | int) -> NDArray[Scalar]:
    return values[:, 0] if values.shape[1] == 1 else values[np.arange(len(values)), slots]
