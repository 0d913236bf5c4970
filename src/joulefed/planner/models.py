"""Which of a round's models get jobs, and when the round may close (journal/several-models-plan.md).

The models share the sensors and the gateways' slots. In order of priority, a model is *pursued* if the fleet
can supply its quorum on top of those of the pursued models before it. Any other gets no job, and the round
does not wait for it. The owners and the leader decide this alike, from the partitions' forecasts.
"""

import math
from collections.abc import Sequence
from itertools import zip_longest

import numpy as np

from joulefed.planner.types import Indexes, ModelForecast, ModelQuota, PartitionForecast

MARGIN_SIGMA_COUNT = 2.5
PREDICTION_ERROR = (
    0.08  # Of a model's missing updates: by so many the count of possible jobs may be too high.
)
# A model's jobs fail if they succeed at less than this fraction of the best model's rate.
MIN_RELATIVE_SUCCESS_RATE = 0.25
MAX_SLOT_GROUP_COUNT = 8  # A forecast is stored in etcd, so it must not grow with the trials' combinations.


def order_models(models: Sequence[ModelQuota], round_id: int) -> list[ModelQuota]:
    """Return `models` by falling priority, serving ones first. Equal ones take turns at being first."""
    ordered: list[ModelQuota] = []
    for rank in sorted({(-model.priority, model.is_candidate) for model in models}):
        equal = sorted(model for model in models if (-model.priority, model.is_candidate) == rank)
        start = round_id % len(equal)
        ordered += equal[start:] + equal[:start]
    return ordered


def sum_forecasts(parts: Sequence[ModelForecast]) -> ModelForecast:
    """Return one model's forecast for all partitions, from the forecast of each."""
    # A partition that has no jobs to offer says nothing about the rate of further ones.
    weights = [min(part.possible_count, 1e9) + 1e-9 for part in parts]
    weighted_rate = sum(weight * part.success_rate for weight, part in zip(weights, parts, strict=True))
    return ModelForecast(
        accepted_count=sum(part.accepted_count for part in parts),
        pending_count=sum(part.pending_count for part in parts),
        expected_count=sum(part.expected_count for part in parts),
        committed_count=sum(part.committed_count for part in parts),
        possible_count=sum(part.possible_count for part in parts),
        joint_count=sum(part.joint_count for part in parts),
        joint_offload_count=sum(part.joint_offload_count for part in parts),
        capped_count=sum(part.capped_count for part in parts),
        pair_counts=tuple(map(sum, zip_longest(*(part.pair_counts for part in parts), fillvalue=math.inf))),
        success_rate=weighted_rate / sum(weights),
        known_count=sum(part.known_count for part in parts),
    )


def collect_forecasts(
    round_id: int, models: Sequence[ModelQuota], forecasts: Sequence[PartitionForecast]
) -> list[Sequence[ModelForecast]]:
    """Return each partition's forecasts of the ordered `models`, or bounds if it has yet to send them."""
    return [
        forecast.models
        if forecast.round_id == round_id and forecast.models
        else bound_forecasts(models, forecast)
        for forecast in forecasts
        if forecast.farm_count
    ]


def count_model_slots(model_bits: Indexes, capacities: Indexes) -> tuple[tuple[int, int], ...]:
    """Return `PartitionForecast.model_slot_counts` for the gateways' `model_bits` and `capacities`."""
    counts = np.bincount(model_bits, capacities + 1e-9)
    patterns = np.flatnonzero(counts)
    patterns = patterns[(-counts[patterns]).argsort(kind="stable")]
    # The smallest groups are merged, and then count for every model that one of them runs.
    groups = [*patterns[: MAX_SLOT_GROUP_COUNT - 1, None], patterns[MAX_SLOT_GROUP_COUNT - 1 :]]
    return tuple((int(np.bitwise_or.reduce(bits)), int(counts[bits].sum())) for bits in groups if len(bits))


def bound_forecasts(models: Sequence[ModelQuota], forecast: PartitionForecast) -> list[ModelForecast]:
    """Return the most that a partition can supply which has yet to count the round's ordered `models`."""

    def count_slots(*members: ModelQuota) -> int:
        member_bits = sum(model.bit for model in members)
        return sum(count for bits, count in forecast.model_slot_counts if bits & member_bits)

    def count_jobs(*members: ModelQuota) -> float:
        is_bounded = forecast.model_slot_counts and not any(model.is_local for model in members)
        return count_slots(*members) if is_bounded else math.inf

    return [
        ModelForecast(
            possible_count=count_jobs(model),
            joint_count=count_jobs(*models[: position + 1]),
            joint_offload_count=count_jobs(*(item for item in models[: position + 1] if not item.is_local)),
            capped_count=count_jobs(model),
            pair_counts=tuple(count_jobs(model, other) for other in models[:position]),
            known_count=count_slots(model),
        )
        for position, model in enumerate(models)
    ]


def find_failing_models(totals: Sequence[ModelForecast]) -> list[bool]:
    best_rate = max(total.success_rate for total in totals)
    return [total.success_rate < MIN_RELATIVE_SUCCESS_RATE * best_rate for total in totals]


def find_pursued_models(models: Sequence[ModelQuota], totals: Sequence[ModelForecast]) -> list[bool]:
    """`models` and their `totals` are in the order of `order_models`."""
    is_failing = find_failing_models(totals)
    is_pursued: list[bool] = []
    for position, (model, total) in enumerate(zip(models, totals, strict=True)):
        earlier = [other for other in range(position) if is_pursued[other]]
        # The possible jobs of a set of models must supply this model and the pursued ones in that set.
        sets = [(total.possible_count, []), (total.joint_count, earlier)]
        if total.pair_counts:
            sets += [_find_competitors(models, totals, position, other, earlier) for other in earlier]
        if not model.is_local:
            sets.append(
                (total.joint_offload_count, [other for other in earlier if not models[other].is_local])
            )
        is_reachable = not is_failing[position] and all(
            _can_supply(job_count, [(models[index], totals[index]) for index in (position, *others)])
            for job_count, others in sets
        )
        is_pursued.append(is_reachable or total.accepted_count + total.pending_count >= model.quorum)
    return is_pursued


def _find_competitors(
    models: Sequence[ModelQuota],
    totals: Sequence[ModelForecast],
    position: int,
    other: int,
    earlier: list[int],
) -> tuple[float, list[int]]:
    """Return a bound on the jobs of a set of models, and its members besides the one at `position`.

    The set has `other`, and each of `earlier` that lacks more updates than its further sensors can supply.
    A model adds no more jobs to the set than to any one member, so the counts of pairs suffice.
    """
    job_count = totals[position].pair_counts[other]
    members = [other]
    if job_count == math.inf:
        return job_count, members
    largest = max(position, other, key=lambda member: totals[member].possible_count)
    for third in earlier:
        if third != other:
            pair_count = totals[max(third, largest)].pair_counts[min(third, largest)]
            added_count = max(pair_count - totals[largest].possible_count, 0)
            if added_count < models[third].quorum - totals[third].expected_count:
                job_count += added_count
                members.append(third)
    return job_count, members


def _can_supply(job_count: float, models: Sequence[tuple[ModelQuota, ModelForecast]]) -> bool:
    """Return whether what `models` lack is within one standard deviation of the yield of `job_count` jobs.

    The first of `models` must not take the margin of one with a higher priority.
    """
    if job_count == math.inf:
        return True
    first, rate = models[0][0], models[0][1].success_rate
    lost_count = (1 - rate) * job_count
    needed_count = 0.0
    for model, total in models:
        if (missing_count := model.quorum - total.expected_count) > 0:
            pending_loss = max(total.accepted_count + total.pending_count - total.expected_count, 0.0)
            lost_count += pending_loss
            needed_count += missing_count
            if model.priority > first.priority:
                deviation = math.sqrt(missing_count * (1 - total.success_rate) + pending_loss)
                needed_count += MARGIN_SIGMA_COUNT * deviation + PREDICTION_ERROR * missing_count
    return rate * job_count + min(math.sqrt(lost_count), lost_count) >= needed_count - 1e-6


def is_round_complete(
    round_id: int,
    models: Sequence[ModelQuota],
    accepted_counts: Sequence[int],
    forecasts: Sequence[PartitionForecast],
) -> bool:
    """Return whether some of `models` have their quorums, and none of the others can reach its own.

    `accepted_counts` has the updates of each of `models`, and `forecasts` one item per partition.
    """
    lacking = [model for model, count in zip(models, accepted_counts, strict=True) if count < model.quorum]
    if len(lacking) == len(models):
        return False
    if not lacking:
        return True
    ordered = order_models(models, round_id)
    partitions = collect_forecasts(round_id, ordered, forecasts)
    totals = [sum_forecasts(parts) for parts in zip(*partitions, strict=True)]
    if not totals:
        return False
    is_pursued = find_pursued_models(ordered, totals)
    return not any(is_pursued[ordered.index(model)] for model in lacking)
