"""The choice of a round's quorum."""

from collections.abc import Sequence

from joulefed.planner.types import PartitionForecast
from joulefed.protocol.settings import RoundSettings


def choose_quorum(settings: RoundSettings, outlooks: Sequence[PartitionForecast]) -> int:
    """Return `settings.quorum`, lowered towards `min_quorum` only if the forecast cannot reach it.

    `outlooks` holds each partition's outlook from between the rounds.
    """
    if not any(outlook.has_forecast for outlook in outlooks):
        return settings.quorum
    # Silent sensors say nothing about the supply, and any round that can publish has some of them back.
    known_count = sum(outlook.arrived_count for outlook in outlooks)
    if known_count < min(settings.lowest_quorum, sum(outlook.sensor_count for outlook in outlooks)):
        return settings.quorum
    if round(sum(outlook.reachable_count for outlook in outlooks)) >= settings.quorum:
        return settings.quorum
    return max(settings.lowest_quorum, int(sum(outlook.sustainable_count for outlook in outlooks)))
