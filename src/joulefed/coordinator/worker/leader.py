"""The leader's loop, which opens, closes and ends rounds. It keeps no state, so a successor can resume."""

import time

import msgspec
import structlog

from joulefed.coordinator.log.publishing import Publisher
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, View
from joulefed.coordinator.state import rounds
from joulefed.coordinator.worker.quality_monitor import QualityMonitor
from joulefed.coordinator.worker.sums_collector import SumsCollector
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.outcomes import RoundPhase
from joulefed.runtime.timeouts import wait_for_event
from joulefed.storage.refs import BlobRef
from joulefed.storage.replication import ReplicatedBlobStore

logger = structlog.get_logger()


class Leader:
    def __init__(
        self,
        tracker: ViewTracker,
        blobs: ReplicatedBlobStore,
        collector: SumsCollector,
        monitor: QualityMonitor,
    ) -> None:
        self._tracker = tracker
        self._publisher = Publisher(tracker, blobs)
        self._collector = collector
        self._monitor = monitor

    async def run_rounds(self) -> None:
        """Run until cancelled or `UnavailableError`."""
        tracker = self._tracker
        while True:
            view, now_s = tracker.view, tracker.clock.get_time()
            if rounds.is_cleanup_due(view):
                await self._publisher.publish_cleanup(view)
            elif (hold := view.control.hold) and hold[
                1
            ] > now_s + rounds.HOLD_S:  # From a worker's fast clock.
                control = msgspec.structs.replace(view.control, hold=(hold[0], now_s))
                await tracker.swap_values(view.select_fence(), {CONTROL_KEY: control})
            elif rounds.is_announcement_due(view, now_s):
                opened = rounds.open_round(view, now_s, time.time(), tracker.clock.time_scale)
                await tracker.swap_values(view.select_fence(), {ROUND_KEY: opened})
            elif rounds.is_closing_due(view, now_s):
                await tracker.swap_values(view.select_fence(), {ROUND_KEY: rounds.close_round(view, now_s)})
            elif view.round.phase is RoundPhase.CLOSED:
                await self._end_round(view)
            elif view.round.has_ended and view.control.is_paused:
                await tracker.view_changed.wait()
            else:
                due_s = rounds.get_announcement_time(view) if view.round.has_ended else view.round.close_by_s
                await wait_for_event(tracker.view_changed, (due_s - now_s) / tracker.clock.time_scale)

    async def _end_round(self, view: View) -> None:
        model = await self._store_version(view) if rounds.has_quorum(view) else view.round.model
        summary = rounds.summarize_round(view, self._tracker.clock.get_time())
        summary = msgspec.structs.replace(summary, quality=self._monitor.quality)
        if await self._publisher.commit_outcome(view, view.round, summary, model, view.get_update_segments()):
            logger.info("round_ended", **msgspec.to_builtins(summary))

    async def _store_version(self, view: View) -> BlobRef:
        total = await self._collector.collect_sums(view.get_update_segments(), rounds.count_farms(view))
        return await self._publisher.store_successor(view, total)
