"""The pages of the dashboard's long lists. A browser cannot poll 75,000 farms, which are 50 MB of JSON."""

import math
import time
from collections import Counter
from collections.abc import Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from joulefed.gateway.wall_clock import format_duration
from joulefed.protocol.operator import (
    MAX_GATEWAY_SILENCE_S,
    FarmStatus,
    Fleet,
    GatewayLoad,
    GatewayRound,
    RoundExplanation,
)
from joulefed.protocol.ordering import compute_natural_key

ItemT = TypeVar("ItemT")

PAGE_ROW_COUNT = 500  # As in `static/dom.js`.


class FarmRow(msgspec.Struct, frozen=True):
    farm: FarmStatus
    faults: list[str | None]  # By gateway.


class FarmPage(msgspec.Struct, frozen=True, kw_only=True):
    rows: list[FarmRow]
    offset: int
    match_count: int
    farm_count: int
    full_count: int
    silent_count: int
    revoked_count: int
    energy_counts: list[int]
    energy_bin_edges_j: tuple[float, ...]


class RoundPage(msgspec.Struct, frozen=True, kw_only=True):
    explanation: RoundExplanation  # Without its farms.
    rows: list[tuple[str, GatewayRound]]  # With the farm's id.
    offset: int
    row_count: int


class FarmList:
    """The farms with a fault first, then by their busiest gateway."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._farms = sorted(fleet.farms, key=_rank_farm)
        self._full_count = sum(_compute_peak_load(farm) >= 1 for farm in fleet.farms)
        self._silent_count = sum(farm.is_silent for farm in fleet.farms)
        self._revoked_count = sum(
            bool(farm.gateways) and all(item.is_revoked for item in farm.gateways) for farm in fleet.farms
        )

    def select_page(self, filter_text: str, warned_farm_ids: Sequence[str], offset: int) -> FarmPage:
        """`warned_farm_ids` has one entry per warning. Those farms come first, even unconnected ones."""
        warning_counts = Counter(warned_farm_ids)
        unlisted_ids = warning_counts.keys() - {farm.farm_id for farm in self._farms}
        unconnected = [
            FarmStatus(farm_id, 0, 0, None, True, [])
            for farm_id in sorted(unlisted_ids)
            if not self._fleet.is_missing(farm_id)
        ]
        farms = unconnected + self._farms
        text = filter_text.lower()
        matches = [farm for farm in farms if text in farm.farm_id.lower()]
        matches.sort(key=lambda farm: -warning_counts.get(farm.farm_id, 0))
        offset, listed = _select_rows(matches, offset)
        return FarmPage(
            rows=[FarmRow(farm, list(map(_find_gateway_fault, farm.gateways))) for farm in listed],
            offset=offset,
            match_count=len(matches),
            farm_count=len(farms),
            full_count=self._full_count,
            silent_count=self._silent_count + len(unconnected),
            revoked_count=self._revoked_count,
            energy_counts=self._fleet.energy_counts,
            energy_bin_edges_j=self._fleet.energy_bin_edges_j,
        )


def select_round_page(explanation: RoundExplanation, offset: int) -> RoundPage:
    rows = [(farm.farm_id, gateway) for farm in explanation.farms for gateway in farm.gateways]
    offset, listed = _select_rows(rows, offset)
    listed_ids = {farm_id for farm_id, _ in listed}
    limiting_ids = tuple(filter(listed_ids.__contains__, explanation.limiting_farm_ids))
    explanation = replace(explanation, farms=(), limiting_farm_ids=limiting_ids)
    return RoundPage(explanation=explanation, rows=listed, offset=offset, row_count=len(rows))


def _select_rows(items: list[ItemT], offset: int) -> tuple[int, list[ItemT]]:
    """Return the start and the items of the page at `offset`, or else of the last page."""
    start = min(offset, PAGE_ROW_COUNT * (max(len(items) - 1, 0) // PAGE_ROW_COUNT))
    return start, items[start : start + PAGE_ROW_COUNT]


def _rank_farm(farm: FarmStatus) -> tuple[bool, float, list[str | int]]:
    has_fault = farm.is_silent or any(map(_find_gateway_fault, farm.gateways))
    return not has_fault, -_compute_peak_load(farm), compute_natural_key(farm.farm_id)


def _compute_peak_load(farm: FarmStatus) -> float:
    loads = (item.job_count / (item.capacity or 1) for item in farm.gateways if not item.is_revoked)
    return max(loads, default=0.0)


def _find_gateway_fault(gateway: GatewayLoad) -> str | None:
    """Return why an unrevoked gateway does not work."""
    if gateway.is_revoked:
        return None
    if (gateway.certificate_expiry_unix_s or math.inf) < time.time():
        return "its certificate has expired"
    if gateway.last_contact_s is not None and gateway.last_contact_s > MAX_GATEWAY_SILENCE_S:
        return f"no contact for {format_duration(gateway.last_contact_s)}"
    if gateway.broker_fault:
        return f"MQTT fault ({gateway.broker_fault.replace('_', ' ')})"
    for model in gateway.models:
        if model.fault:
            return f"cannot run {model.name} ({model.fault.replace('_', ' ')})"
    return None
