"""The jobs that each sensor can afford and finish in time, and the reason if there is none."""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from joulefed.planner.arrays import find_row_minimums, hash_to_unit_interval
from joulefed.planner.budget import Balances
from joulefed.planner.costs import compute_costs
from joulefed.planner.fleet import DeclaredFleet, GatewayColumns
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.outcomes import DecisionReason

Scalar = TypeVar("Scalar", bound=np.generic)

ROUNDING_MARGIN_J = 1e-9  # Keeps `cost <= budget - reserve` true in any order of evaluation.
# A gateway that takes 10% longer per job attracts 1.1 ** -12, about a third, as many sensors.
AFFINITY_EXPONENT = 12.0


class Options(NamedTuple):
    """One row per sensor. The airtime of an infeasible option is infinite."""

    sensors: Indexes
    budget_j: Floats
    measured_at_s: Floats
    reasons: Indexes  # NOT_NEEDED if an option is feasible; otherwise why none is.
    gateways: Indexes  # (n, slot_count)
    offload_bytes: Floats  # (n, slot_count)
    offload_j: Floats  # (n, slot_count)
    offload_airtime_s: Floats  # (n, slot_count)
    home_slots: Indexes  # The slot of the gateway that an offload tries first.
    local_gateways: Indexes
    local_j: Floats
    local_airtime_s: Floats
    train_s: Floats
    duration_s: Floats  # Of the shortest feasible option on an idle gateway.

    @property
    def is_feasible(self) -> Mask:
        mask: Mask = self.reasons == DecisionReason.NOT_NEEDED.value
        return mask

    def select_rows(self, rows: Indexes) -> "Options":
        return Options._make(column.take(rows, axis=0) for column in self)

    def limit_to_budget(self, reserve_j: float) -> "Options":
        """Return the options without those that `budget_j` cannot pay for."""
        spendable_j = self.budget_j - reserve_j
        return self._replace(
            offload_airtime_s=np.where(
                self.offload_j <= spendable_j[:, None], self.offload_airtime_s, np.inf
            ),
            local_airtime_s=np.where(self.local_j <= spendable_j, self.local_airtime_s, np.inf),
        )

    def get_home_offloads(self) -> tuple[Indexes, Floats, Floats]:
        """Return the gateway, airtime and energy of each sensor's offload to its home gateway."""
        return (
            _select_slots(self.gateways, self.home_slots),
            _select_slots(self.offload_airtime_s, self.home_slots),
            _select_slots(self.offload_j, self.home_slots),
        )


def build_options(
    fleet: DeclaredFleet,
    balances: Balances,
    free_slot_counts: Indexes,
    is_live: Mask,
    is_heard: Mask,
    reserve_j: float,
    remaining_s: float,
) -> Options:
    """Return the options that fit each budget and take at most `remaining_s`. The masks are by gateway.

    The loss of a local job shows only after minutes, so it prefers a gateway that `is_heard` in this round.
    """
    costs, table = compute_costs(fleet, balances, is_live), fleet.gateways
    spendable_j = np.where(balances.has_labels, balances.budget_j - (reserve_j + ROUNDING_MARGIN_J), -1.0)
    train_s, slot_count = fleet.sensors.train_s[balances.sensors], costs.gateways.shape[1]
    home_slots = local_slots = np.zeros(len(train_s), np.int64)
    if slot_count > 1:
        airtime_s = costs.local_airtime_s + np.where(is_heard, 0.0, max(remaining_s, 0.0))[costs.gateways]
        local_slots = np.where(costs.local_j < np.inf, airtime_s, np.inf).argmin(axis=1)
    local_j = _select_slots(costs.local_j, local_slots)
    local_airtime_s = _select_slots(costs.local_airtime_s, local_slots)

    affords_offload = costs.offload_j <= spendable_j[:, None]
    offload_s = np.where(affords_offload, costs.offload_airtime_s + table.job_cpu_s[costs.gateways], np.inf)
    unlimited_s = find_row_minimums(offload_s)  # If every gateway had a free slot.
    offload_s = np.where((free_slot_counts > 0)[costs.gateways], offload_s, np.inf)
    local_s = np.where(local_j <= spendable_j, local_airtime_s + train_s, np.inf)
    duration_s = np.minimum(find_row_minimums(offload_s), local_s)
    offload_airtime_s = np.where(offload_s <= remaining_s, costs.offload_airtime_s, np.inf)

    # Each line overrides the lines before it.
    reasons = np.where(local_j < np.inf, DecisionReason.LOW_ENERGY.value, DecisionReason.NO_LINK.value)
    reasons[~balances.has_labels] = DecisionReason.NO_LABELS.value
    reasons[np.minimum(unlimited_s, local_s) < np.inf] = DecisionReason.DEADLINE.value
    reasons[unlimited_s <= remaining_s] = DecisionReason.NO_CAPACITY.value
    reasons[duration_s <= remaining_s] = DecisionReason.NOT_NEEDED.value
    if len(rows := (balances.is_last_resort & (duration_s <= remaining_s)).nonzero()[0]):
        reasons[rows], offload_airtime_s[rows], local_s[rows] = (
            DecisionReason.LAST_RESORT.value,
            np.inf,
            np.inf,
        )

    if slot_count > 1:
        preferred = _choose_home_slots(table, balances.sensors, costs.gateways, offload_airtime_s)
        home_slots = np.where(find_row_minimums(offload_airtime_s) < np.inf, preferred, local_slots)
    return Options(
        sensors=balances.sensors,
        budget_j=balances.budget_j,
        measured_at_s=balances.measured_at_s,
        reasons=reasons,
        gateways=costs.gateways,
        offload_bytes=costs.offload_bytes,
        offload_j=costs.offload_j,
        offload_airtime_s=offload_airtime_s,
        home_slots=home_slots,
        local_gateways=_select_slots(costs.gateways, local_slots),
        local_j=local_j,
        local_airtime_s=np.where(local_s <= remaining_s, local_airtime_s, np.inf),
        train_s=train_s,
        duration_s=duration_s,
    )


def _choose_home_slots(
    table: GatewayColumns, sensors: Indexes, gateways: Indexes, airtime_s: Floats
) -> Indexes:
    """Choose by weighted rendezvous hashing.

    Equally good gateways share a farm's sensors in proportion to capacity, so sensors do not herd. The
    choice ignores last round's load, so it does not oscillate.
    """
    service_s = airtime_s + table.job_cpu_s[gateways] / table.core_count[gateways] + 1e-6
    draws = -np.log(hash_to_unit_interval((sensors[:, None] << 8) + np.arange(gateways.shape[1]), 0))
    scores = AFFINITY_EXPONENT * np.log(service_s) + np.log(draws / np.maximum(table.capacity[gateways], 1))
    slots: Indexes = scores.argmin(axis=1)
    return slots


def _select_slots(values: NDArray[Scalar], slots: Indexes) -> NDArray[Scalar]:
    return values[:, 0] if values.shape[1] == 1 else values[np.arange(len(slots)), slots]
