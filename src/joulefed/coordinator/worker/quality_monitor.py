"""The leader's assessment of the model's quality. It runs beside a round, so it never delays one."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from joulefed.coordinator.state.quality import assess_quality
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.protocol.quality import GatewayFigures, Quality

RETRY_INTERVAL_S = 2.0  # Real seconds.


class QualityMonitor:
    def __init__(self, tracker: ViewTracker, fetch_figures: Callable[[int], Awaitable[bytes]]) -> None:
        """`fetch_figures` asks the owner of a partition."""
        self.quality: Quality | None = None
        self._tracker = tracker
        self._fetch_figures = fetch_figures

    async def follow_rounds(self) -> None:
        """Update `quality` now and whenever a round opens, until cancelled."""
        while True:
            view = self._tracker.view
            try:
                parts = [await self._fetch_figures(partition) for partition in range(len(view.heads))]
            except UnavailableError:
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            self.quality = assess_quality(
                [msgspec.msgpack.decode(part, type=GatewayFigures) for part in parts]
            )
            while self._tracker.view.round.round_id == view.round.round_id:
                await self._tracker.view_changed.wait()
