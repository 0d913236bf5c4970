"""The choice of a round's quorum, and each farm's share of it."""

import math
from collections.abc import Sequence

from joulefed.planner.types import PartitionForecast
from joulefed.protocol.settings import RoundSettings

# A farm gets at most this fraction of the quorum, or this multiple of an equal share if that is more.
MAX_FARM_FRACTION = 1 / 3
MAX_EQUAL_SHARE_COUNT = 2


def compute_farm_fraction(farm_count: int) -> float:
    """Return the largest fraction of a version that one of `farm_count` farms may supply."""
    return max(MAX_FARM_FRACTION, MAX_EQUAL_SHARE_COUNT / max(farm_count, 1))


def compute_farm_limit(quorum: int, farm_count: int) -> float:
    """Return the most jobs that one farm gets, unless the others cannot supply the rest of `quorum`."""
    fraction = compute_farm_fraction(farm_count)
    return max(math.floor(fraction * quorum + 1e-9), 1) if fraction < 1 else math.inf


def choose_quorums(models: Sequence[RoundSettings], forecasts: Sequence[PartitionForecast]) -> list[int]:
    """Return the quorum of each due model. A model can count on what those with higher priorities leave."""
    quorums = [0] * len(models)
    for position in sorted(range(len(models)), key=lambda position: -models[position].priority):
        quorums[position] = choose_quorum(models[position], forecasts, sum(quorums))
    return quorums


def choose_quorum(
    settings: RoundSettings, forecasts: Sequence[PartitionForecast], claimed_count: int = 0
) -> int:
    """Return `settings.quorum`, lowered towards `min_quorum` only if the forecast cannot reach it.

    `forecasts` holds each partition's forecast from between the rounds. Other models need `claimed_count`
    of those updates.
    """
    if not any(forecast.has_forecast for forecast in forecasts):
        return settings.quorum
    # Silent sensors add nothing to the forecast, and any round that can publish has some of them back.
    known_count = sum(forecast.arrived_count for forecast in forecasts)
    if known_count < min(settings.lowest_quorum, sum(forecast.sensor_count for forecast in forecasts)):
        return settings.quorum
    if round(sum(forecast.reachable_count for forecast in forecasts)) >= claimed_count + settings.quorum:
        return settings.quorum
    sustainable_count = int(sum(forecast.sustainable_count for forecast in forecasts))
    return max(settings.lowest_quorum, sustainable_count - claimed_count)
