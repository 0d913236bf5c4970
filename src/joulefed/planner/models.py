"""Which of a round's models get jobs, and when the round may close (journal/several-models-plan.md).

The models share the sensors and the gateways' slots. In order of priority, a model is *pursued* if the fleet
can supply its quorum on top of those of the pursued models before it. Any other gets no job, and the round
does not wait for it. The owners and the leader decide this alike, from the partitions' forecasts.
"""

import math
from collections.abc import Sequence

from joulefed.planner.types import ModelForecast, ModelQuota, PartitionForecast

MARGIN_SIGMA_COUNT = 2.5
PREDICTION_ERROR = (
    0.08  # Of a model's missing updates: by so many the count of possible jobs may be too high.
)
# A model's jobs fail if they succeed at less than this fraction of the best model's rate.
MIN_RELATIVE_SUCCESS_RATE = 0.25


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
        success_rate=weighted_rate / sum(weights),
    )


def collect_forecasts(
    round_id: int, model_count: int, forecasts: Sequence[PartitionForecast]
) -> list[Sequence[ModelForecast]]:
    """Return each partition's forecasts of the models. One that has yet to send them may supply any count."""
    return [
        forecast.models
        if forecast.round_id == round_id and forecast.models
        else [ModelForecast()] * model_count
        for forecast in forecasts
        if forecast.farm_count
    ]


def find_failing_models(totals: Sequence[ModelForecast]) -> list[bool]:
    best_rate = max(total.success_rate for total in totals)
    return [total.success_rate < MIN_RELATIVE_SUCCESS_RATE * best_rate for total in totals]


def find_pursued_models(models: Sequence[ModelQuota], totals: Sequence[ModelForecast]) -> list[bool]:
    """`models` and their `totals` are in the order of `order_models`."""
    is_pursued = []
    claims: list[tuple[ModelQuota, float, float]] = []  # Each with its missing updates, and their margin.
    claimed_loss = 0.0
    for model, total, is_failing in zip(models, totals, find_failing_models(totals), strict=True):
        missing_count = model.quorum - total.expected_count
        job_count = total.possible_count
        rate = max(total.success_rate, 1e-9)
        # A model must not take the margin of one with a higher priority.
        earlier = [
            (other, count + margin * (other.priority > model.priority)) for other, count, margin in claims
        ]
        claimed_count = sum(count for _, count in earlier)
        offload_count = sum(count for other, count in earlier if not other.is_local)
        pending_loss = max(total.accepted_count + total.pending_count - total.expected_count, 0.0)
        supplies = [(job_count, 0.0), (total.joint_count, claimed_count)]
        if not model.is_local:
            supplies.append((total.joint_offload_count, offload_count))
        is_reachable = not is_failing and all(
            _can_supply(count, rate, pending_loss + claimed_loss * (claimed > 0), missing_count + claimed)
            for count, claimed in supplies
        )
        is_pursued.append(is_reachable or total.accepted_count + total.pending_count >= model.quorum)
        if is_pursued[-1] and missing_count > 0:
            margin = MARGIN_SIGMA_COUNT * math.sqrt(missing_count * (1 - rate) + pending_loss)
            claims.append((model, missing_count, margin + PREDICTION_ERROR * missing_count))
            claimed_loss += pending_loss
    return is_pursued


def _can_supply(job_count: float, success_rate: float, pending_loss: float, update_count: float) -> bool:
    """Return whether `update_count` is within one standard deviation of what `job_count` jobs yield."""
    if job_count == math.inf:
        return True
    lost_count = pending_loss + (1 - success_rate) * job_count
    return success_rate * job_count + min(math.sqrt(lost_count), lost_count) >= update_count - 1e-6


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
    partitions = collect_forecasts(round_id, len(models), forecasts)
    totals = [sum_forecasts(parts) for parts in zip(*partitions, strict=True)]
    if not totals:
        return False
    is_pursued = find_pursued_models(ordered, totals)
    return not any(is_pursued[ordered.index(model)] for model in lacking)
