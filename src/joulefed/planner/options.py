"""The jobs that each sensor can afford and finish in time, and the reason if there is none."""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.budget import Balances
from joulefed.planner.costs import compute_costs
from joulefed.planner.fleet import DeclaredFleet, GatewayTable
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

    @property
    def is_feasible(self) -> Mask:
        mask: Mask = self.reasons == DecisionReason.NOT_NEEDED.value
        return mask

    def select_rows(self, rows: Indexes) -> "Options":
        return Options._make(column.take(rows, axis=0) for column in self)

    def get_home_offloads(self) -> tuple[Indexes, Floats, Floats]:
        """Return the gateway, airtime and energy of each sensor's offload to its home gateway."""
        return (
            _select_slots(self.gateways, self.home_slots),
            _select_slots(self.offload_airtime_s, self.home_slots),
            _select_slots(self.offload_j, self.home_slots),
        )


def build_options(
    fleet: DeclaredFleet, table: GatewayTable, balances: Balances, reserve_j: float, remaining_s: float
) -> Options:
    """Return the options that fit each budget and the capacity in `table`, and take at most `remaining_s`."""
    costs = compute_costs(fleet, balances)
    spendable_j = balances.budget_j - (reserve_j + ROUNDING_MARGIN_J)
    train_s = fleet.sensors.train_s[balances.sensors]
    slot_count = costs.gateways.shape[1]
    local_slots = np.where(costs.local_j < np.inf, costs.local_airtime_s, np.inf).argmin(axis=1)
    local_j = _select_slots(costs.local_j, local_slots)
    local_airtime_s = _select_slots(costs.local_airtime_s, local_slots)

    affords_local = (local_j <= spendable_j) & balances.has_labels
    affords_offload = (costs.offload_j <= spendable_j[:, None]) & balances.has_labels[:, None]
    has_slot = affords_offload & (table.count_free_slots(costs.gateways) > 0)
    can_offload = has_slot & (costs.offload_airtime_s + table.job_cpu_s[costs.gateways] <= remaining_s)
    can_train = affords_local & (local_airtime_s + train_s <= remaining_s)
    offload_airtime_s = np.where(can_offload, costs.offload_airtime_s, np.inf)

    # Each line overrides the lines before it.
    reasons = np.where(local_j < np.inf, DecisionReason.LOW_ENERGY.value, DecisionReason.NO_LINK.value)
    reasons[~balances.has_labels] = DecisionReason.NO_LABELS.value
    reasons[affords_offload.any(axis=1)] = DecisionReason.NO_CAPACITY.value
    reasons[affords_local | has_slot.any(axis=1)] = DecisionReason.DEADLINE.value
    has_offload = can_offload.any(axis=1)
    reasons[can_train | has_offload] = DecisionReason.NOT_NEEDED.value

    home_slots = local_slots
    if slot_count > 1:
        preferred = _choose_home_slots(table, balances.sensors, costs.gateways, offload_airtime_s)
        home_slots = np.where(has_offload, preferred, local_slots)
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
        local_airtime_s=np.where(can_train, local_airtime_s, np.inf),
        train_s=train_s,
    )


def _choose_home_slots(
    table: GatewayTable, sensors: Indexes, gateways: Indexes, airtime_s: Floats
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
