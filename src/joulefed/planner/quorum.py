"""The choice of a round's quorum."""

from collections.abc import Sequence

from joulefed.planner.types import PartitionForecast
from joulefed.protocol.settings import RoundSettings


def choose_quorum(settings: RoundSettings, forecasts: Sequence[PartitionForecast]) -> int:
    """Return `settings.quorum`, lowered towards `min_quorum` only if the forecast cannot reach it.

    `forecasts` holds each partition's forecast from between the rounds.
    """
    if not any(forecast.has_forecast for forecast in forecasts):
        return settings.quorum
    # Silent sensors add nothing to the forecast, and any round that can publish has some of them back.
    known_count = sum(forecast.arrived_count for forecast in forecasts)
    if known_count < min(settings.lowest_quorum, sum(forecast.sensor_count for forecast in forecasts)):
        return settings.quorum
    if round(sum(forecast.reachable_count for forecast in forecasts)) >= settings.quorum:
        return settings.quorum
    return max(settings.lowest_quorum, int(sum(forecast.sustainable_count for forecast in forecasts)))
