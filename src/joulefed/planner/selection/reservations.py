"""Keeps the sensors and slots that a model needs from the models that have others.

A job cannot be undone, and the forecast knows only roughly which sensors will ask for one and how many jobs
they will lose. So while a model's possible jobs exceed its need by little, the models with a wider choice get
none of them, unless their own quorums depend on it (journal/bug-scarce-slots-go-to-the-wrong-model.md).
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from joulefed.planner.estimates.round_state import Reservation
from joulefed.planner.models import MARGIN_SIGMA_COUNT, PREDICTION_ERROR
from joulefed.planner.selection.supply import Supply
from joulefed.planner.types import Mask, ModelForecast, ModelQuota

SCARCE_SUPPLY_RATIO = 1.5  # Of a model's possible jobs to the needed ones, with their margin.
# A farm is short of both sensors and slots if their counts differ by less than this factor.
BALANCED_FARM_RATIO = 1.25
CONTAINED_SUPPLY_RATIO = 1.05  # A model that raises another's possible jobs by less has the same sensors.


def choose_reservations(
    models: Sequence[ModelQuota], totals: Sequence[ModelForecast], is_served: Mask, supply: Supply
) -> list[Reservation]:
    """`models`, their `totals` and `is_served` are in the order of `order_models`."""
    served = is_served.nonzero()[0].tolist()
    needs = {position: _count_needed_jobs(models[position], totals[position]) for position in served}
    totals = _replace_unknown_counts(totals)
    joint_count = totals[served[-1]].joint_count
    reservations = []
    barred_from: dict[int, list[int]] = {position: [] for position in served}
    for position in sorted(served, key=lambda position: -totals[position].possible_count):
        possible_count = totals[position].possible_count
        if models[position].is_local or not possible_count:
            continue
        wider = [other for other in served if _has_other_sensors(totals, other, position)]
        # The others compete for these jobs, each in proportion to their part of its own possible ones.
        competing_count = sum(needs[other] for other in served if other not in wider)
        spare_count = joint_count - BALANCED_FARM_RATIO * possible_count
        barred = []
        for other in wider:
            if not all(_has_other_sensors(totals, position, earlier) for earlier in barred_from[other]):
                spare_count -= needs[other]  # An earlier reservation includes these jobs.
            elif needs[other] <= min(
                spare_count, _count_other_jobs(totals, other, position, barred_from[other])
            ):
                spare_count -= needs[other]
                barred.append(other)
            else:
                competing_count += needs[other] * min(
                    possible_count / max(totals[other].possible_count, 1), 1
                )
        if barred and possible_count <= SCARCE_SUPPLY_RATIO * competing_count:
            for other in barred:
                barred_from[other].append(position)
            reservations.append(
                _build_reservation(models[position], [models[other] for other in barred], supply)
            )
    return reservations


def _replace_unknown_counts(totals: Sequence[ModelForecast]) -> Sequence[ModelForecast]:
    """While sensors are unknown, the counts are only upper bounds, on which no model may lose a job."""
    if all(total.capped_count < math.inf for total in totals):
        return totals
    counts = [total.known_count for total in totals]
    return [
        replace(
            total,
            possible_count=counts[position],
            capped_count=min(total.capped_count, counts[position]),
            joint_count=max(counts[: position + 1]),
            pair_counts=tuple(max(count, counts[position]) for count in counts[:position]),
        )
        for position, total in enumerate(totals)
    ]


def _count_needed_jobs(model: ModelQuota, total: ModelForecast) -> float:
    missing_count = model.quorum - total.expected_count
    pending_loss = max(total.accepted_count + total.pending_count - total.expected_count, 0.0)
    variance = max(missing_count, 0.0) * (1 - total.success_rate) + pending_loss
    update_count = missing_count * (1 + PREDICTION_ERROR) + MARGIN_SIGMA_COUNT * math.sqrt(variance)
    return max(update_count, 0.0) / max(total.success_rate, 0.1)


def _get_pair_count(totals: Sequence[ModelForecast], first: int, second: int) -> float:
    if first == second:
        return totals[first].possible_count
    return totals[max(first, second)].pair_counts[min(first, second)]


def _has_other_sensors(totals: Sequence[ModelForecast], position: int, other: int) -> bool:
    """Return whether the model at `position` can get jobs that the one at `other` cannot."""
    return _get_pair_count(totals, position, other) > CONTAINED_SUPPLY_RATIO * totals[other].possible_count


def _count_other_jobs(
    totals: Sequence[ModelForecast], position: int, other: int, earlier: list[int]
) -> float:
    """Return a lower bound on the jobs at `position`, without those of `other` and `earlier`."""
    reserved_count = BALANCED_FARM_RATIO * sum(totals[item].possible_count for item in (other, *earlier))
    return min(_get_pair_count(totals, position, other), totals[position].capped_count) - reserved_count


def _build_reservation(model: ModelQuota, wider: Sequence[ModelQuota], supply: Supply) -> Reservation:
    sensor_counts = supply.count_farm_sensors(model.bit)
    slot_counts = supply.slot_counts
    is_able = (sensor_counts > 0) & (slot_counts > 0)
    return Reservation(
        model_bit=model.bit,
        barred_bits=sum(other.bit for other in wider),
        slot_farms=(is_able & (slot_counts <= BALANCED_FARM_RATIO * sensor_counts)).nonzero()[0],
        sensor_farms=(is_able & (sensor_counts <= BALANCED_FARM_RATIO * slot_counts)).nonzero()[0],
    )
