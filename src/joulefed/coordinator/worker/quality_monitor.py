"""The leader's assessment of the model's quality. It runs beside a round, so it never delays one."""

import asyncio
import math
from collections.abc import Awaitable, Callable

import msgspec

from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.quality import assess_quality
from joulefed.coordinator.state.rounds import get_announcement_time
from joulefed.coordinator.state.validation import merge_figures
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.protocol.quality import GatewayFigures, Quality
from joulefed.protocol.training import ValidationFigures
from joulefed.runtime.timeouts import wait_for_event

RETRY_INTERVAL_S = 2.0  # Real seconds.
MAX_FAILURE_COUNT = 3  # In a row. A failover causes no more.
COLLECTION_LEAD_S = 5.0  # Before the announcement, whose swap records the scores.
COLLECTIONS_PER_SUSPENDED_PERIOD = 4


class QualityMonitor:
    def __init__(self, tracker: ViewTracker, fetch_figures: Callable[[int], Awaitable[bytes]]) -> None:
        """`fetch_figures` asks the owner of a partition."""
        self.quality: Quality | None = None
        self.validations: dict[int, ValidationFigures] = {}  # By model id.
        self._has_new_figures = asyncio.Event()
        self._failure_count = 0
        self._tracker = tracker
        self._fetch_figures = fetch_figures

    async def follow_rounds(self) -> None:
        """Collect the figures now, whenever a round opens, and when scores are due, until cancelled."""
        while True:
            view = self._tracker.view
            started_at_s = self._tracker.clock.get_time()
            try:
                parts = await self._fetch_parts(view)
            except UnavailableError:
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            figures = [msgspec.msgpack.decode(part, type=GatewayFigures) for part in parts]
            self.quality = assess_quality(figures)
            self.validations = {
                model_id: merge_figures([item.validations[model_id] for item in figures])
                for model_id in figures[0].validations
                if all(model_id in item.validations for item in figures)  # An owner's view may lag.
            }
            self._has_new_figures.set()
            await self._wait_until_due(view.round.round_id, started_at_s)

    async def _fetch_parts(self, view: View) -> list[bytes]:
        """Leave out a group whose owners keep failing, or it would stop the validation of all other farms."""
        parts = []
        lost_groups = set()
        for partition in range(len(view.heads)):
            group = view.membership.find_group(partition) if view.membership else None
            if group in lost_groups:
                continue
            try:
                parts.append(await self._fetch_figures(partition))
            except UnavailableError:
                self._failure_count += 1
                if group is None or self._failure_count <= MAX_FAILURE_COUNT:
                    raise
                lost_groups.add(group)
        if not lost_groups:
            self._failure_count = 0
        return parts

    async def wait_for_figures(self) -> None:
        """Return once there are figures that arrived after the last call returned."""
        await self._has_new_figures.wait()
        self._has_new_figures.clear()

    async def _wait_until_due(self, round_id: int, collected_at_s: float) -> None:
        tracker = self._tracker
        while tracker.view.round.round_id == round_id:
            delay_s = _get_collection_time(tracker.view, collected_at_s) - tracker.clock.get_time()
            if delay_s <= 0:
                return
            await wait_for_event(tracker.view_changed, delay_s / tracker.clock.time_scale)


def _get_collection_time(view: View, collected_at_s: float) -> float:
    is_validated = any(model.specification.is_validated for model in view.control.active_models.values())
    if not (is_validated and view.round.has_ended):
        return math.inf
    if view.is_suspended:
        return collected_at_s + max(view.control.settings.period_s / COLLECTIONS_PER_SUSPENDED_PERIOD, 0.1)
    announcement_s = get_announcement_time(view)
    due_s = announcement_s - min(COLLECTION_LEAD_S, (announcement_s - view.round.closed_at_s) / 4)
    return due_s if collected_at_s < due_s else math.inf
