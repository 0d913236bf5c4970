"""The fleet's loss, and the gateways whose loss or updates stand out (journal/model-quality.md). No I/O."""

import math
from collections.abc import Iterable, Sequence
from itertools import chain, zip_longest
from statistics import NormalDist

import numpy as np
from msgspec.structs import astuple, replace

from joulefed.coordinator.log.records import Control
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.validation import collect_comparisons, collect_validations
from joulefed.learning.blocks import Floats
from joulefed.planner.types import Records
from joulefed.protocol.messages import LossSums
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.quality import MAX_LISTED_OUTLIER_COUNT, GatewayFigures, Outlier, OutlierCause, Quality

_SUMS_DTYPE = np.dtype([(name, "<f8") for name in LossSums.__struct_fields__])
_NO_SUMS = (0,) * len(LossSums.__struct_fields__)
FIGURES_DTYPE = np.dtype([("week", _SUMS_DTYPE), ("newest", _SUMS_DTYPE)])
SIZES_DTYPE = np.dtype([("updated_sensor_count", "<f8"), ("update_norm", "<f8")])

MIN_COMPARED_GATEWAY_COUNT = 5  # For a median that one farm cannot move far.
MIN_OBSERVATION_COUNT = 16
MAX_LOSS_RATIO = 2.0  # To the median loss.
MAX_MAGNITUDE_RATIO = 10.0  # To the median magnitude. The fleet's loss counts a larger one as this.
STANDARD_ERROR_COUNT = 3.0
MAX_INDEPENDENT_COUNT = 96  # More observations would only measure an honest farm's difference exactly.
SENSOR_VARIANCE_RATIO = 4.0  # Of one sensor's update around its farm's, to a farm's around the fleet's.
FALSE_ALARM_PROBABILITY = 0.001  # Per round, that the updates of any honest farm stand out.


def collect_figures(partition: Partition, control: Control, now_s: float) -> GatewayFigures:
    registry = partition.registry
    names = []
    rows = []
    indexes = []
    sensor_counts = []
    has_randomized_labels = False
    for gateway in registry.list_active_gateways(control.revoked_serials, now_s):
        entry = gateway.entry
        if entry.farm_id not in control.quarantined_farm_ids:
            sums = map(astuple, (entry.scores.week, entry.scores.newest)) if entry.scores else (_NO_SUMS,) * 2
            has_randomized_labels |= bool(entry.scores) and entry.label_policy is LabelPolicy.RANDOMIZED
            names.append((entry.farm_id, entry.gateway_id))
            rows.append(tuple(sums))
            indexes.append(gateway.index)
            sensor_counts.append(len(registry.farms[entry.farm_id].sensors))
    models = control.active_models.values()
    update_sizes = {}
    for model in models:
        update_counts, norms = partition.update_sizes.measure_sizes(model.model_id, registry.gateway_count)
        sizes = np.column_stack((np.minimum(update_counts[indexes], sensor_counts), norms[indexes]))
        update_sizes[model.name if control.added_models else ""] = sizes.astype("<f8").tobytes()
    return GatewayFigures(
        names,
        np.array(rows, FIGURES_DTYPE).tobytes(),
        has_randomized_labels,
        update_sizes,
        {
            model.model_id: collect_validations(registry, control, model, now_s)
            for model in models
            if model.specification.is_validated
        },
        {model.model_id: collect_comparisons(registry, control, model, now_s) for model in models},
    )


def assess_quality(parts: Sequence[GatewayFigures]) -> Quality:
    names = [name for part in parts for name in part.names]
    rows = np.frombuffer(b"".join(part.rows for part in parts), FIGURES_DTYPE)
    newest, week = (np.array(_compare_losses(rows[window])) for window in ("newest", "week"))
    comparisons: list[tuple[OutlierCause, str | None, Iterable[Floats]]] = [
        (OutlierCause.LOSS, None, np.where(newest[0] > newest[2], newest, week))
    ]
    for model_name in parts[0].update_sizes:
        if all(model_name in part.update_sizes for part in parts):  # An owner's view may lag.
            sizes = np.frombuffer(b"".join(part.update_sizes[model_name] for part in parts), SIZES_DTYPE)
            comparison = _compare_updates(sizes["update_norm"], sizes["updated_sensor_count"])
            comparisons.append((OutlierCause.UPDATES, model_name or None, comparison))
    by_cause = []
    for cause, name, (values, typical_values, limits) in comparisons:
        indexes = np.argsort(limits - values)[: np.count_nonzero(values > limits)].tolist()
        by_cause.append(
            [
                Outlier(names[i][0], names[i][1], cause, float(values[i]), float(typical_values[i]), name)
                for i in indexes
            ]
        )
    outliers = tuple(filter(None, chain(*zip_longest(*by_cause))))
    return replace(
        _summarize_losses(_clip_sums(rows["week"]), any(part.has_randomized_labels for part in parts)),
        outlier_count=len(outliers),
        outliers=outliers[:MAX_LISTED_OUTLIER_COUNT],
    )


def _clip_sums(sums: Records) -> Records:
    """Bound the effect of one gateway's declared sums on the fleet's loss."""
    sums = sums[sums["observation_count"] > 0]
    if len(sums) >= MIN_COMPARED_GATEWAY_COUNT:
        counts = sums["observation_count"]
        magnitudes = np.sqrt(sums["squared_loss_sum"] / counts) + np.abs(sums["untrained_loss_sum"]) / counts
        limit = MAX_MAGNITUDE_RATIO * np.median(magnitudes)
        for name, bound in (
            ("loss_sum", limit),
            ("untrained_loss_sum", limit),
            ("squared_loss_sum", limit**2),
        ):
            sums[name] = sums[name].clip(-bound * counts, bound * counts)
    return sums


def _summarize_losses(sums: Records, has_randomized_labels: bool) -> Quality:
    count = int(sums["observation_count"].sum())
    if count < 2:
        return Quality(observation_count=count)
    loss = float(sums["loss_sum"].sum() / count)
    # A farm's observations share its weather, so the spread between gateways can be the larger one.
    between_observations = (sums["squared_loss_sum"].sum() - count * loss**2) * count / (count - 1)
    between_gateways = np.square(sums["loss_sum"] - loss * sums["observation_count"]).sum()
    standard_error = math.sqrt(max(between_observations, between_gateways)) / count
    untrained_loss = float(sums["untrained_loss_sum"].sum() / count)
    if has_randomized_labels and loss < 0 < untrained_loss:
        # Debiased labels make the estimate negative if few were flipped. It is then off by at least as much.
        standard_error = max(standard_error, -loss)
        loss = 0.0
    return Quality(
        observation_count=count,
        loss=loss,
        loss_standard_error=standard_error,
        untrained_loss=untrained_loss,
    )


def _compare_losses(sums: Records) -> tuple[Floats, Floats, Floats]:
    """Return each gateway's loss, typical loss and limit.

    Honest farms differ, so the limit is well above the untrained model's loss or a multiple of the median.
    """
    is_scored, counts = sums["observation_count"] >= MIN_OBSERVATION_COUNT, sums["observation_count"].clip(1)
    losses = sums["loss_sum"] / counts
    variances = (sums["squared_loss_sum"] / counts - losses**2).clip(0)
    typical_losses = limits = sums["untrained_loss_sum"] / counts
    if is_scored.sum() >= MIN_COMPARED_GATEWAY_COUNT:
        typical_losses = np.full(len(sums), np.median(losses[is_scored]))
        limits = np.minimum(limits, MAX_LOSS_RATIO * np.abs(typical_losses))
        variances = variances.clip(np.median(variances[is_scored]))
    limits = limits + STANDARD_ERROR_COUNT * np.sqrt(variances / counts.clip(max=MAX_INDEPENDENT_COUNT))
    return losses, typical_losses, np.where(is_scored, limits, np.inf)


def _compare_updates(norms: Floats, sensor_counts: Floats) -> tuple[Floats, Floats, Floats]:
    """Return each gateway's norm, typical norm and limit.

    Farms differ mainly in one direction, so a norm is treated as the absolute value of a normal variable.
    """
    is_recent = sensor_counts > 0.5
    if (gateway_count := int(is_recent.sum())) < MIN_COMPARED_GATEWAY_COUNT:
        return norms, norms, np.full(len(norms), np.inf)
    spreads = np.sqrt(1 + SENSOR_VARIANCE_RATIO / sensor_counts.clip(1))
    typical_norms = spreads * np.median((norms / spreads)[is_recent])
    ratio = NormalDist().inv_cdf(1 - FALSE_ALARM_PROBABILITY / 2 / gateway_count) / NormalDist().inv_cdf(0.75)
    return norms, typical_norms, np.where(is_recent, ratio * typical_norms, np.inf)
