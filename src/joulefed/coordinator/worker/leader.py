"""The leader's loop, which opens, closes and ends rounds. It keeps no state, so a successor can resume."""

import time

import msgspec
import structlog

from joulefed.coordinator.log.publishing import Publisher
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, View
from joulefed.coordinator.state import rounds, validation
from joulefed.coordinator.state.stalls import list_stalls
from joulefed.coordinator.worker.quality_monitor import QualityMonitor
from joulefed.coordinator.worker.sums_collector import SumsCollector
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.training import TrainingState
from joulefed.runtime.tasks import wait_for_first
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
            elif renumbering := validation.find_renumbering(view):
                source_version, training = renumbering
                await self._publisher.republish_version(view, source_version, RoundKind.REVERT, training)
            elif rounds.is_announcement_due(view, now_s):
                await self._announce_round(view, now_s)
            elif rounds.is_closing_due(view, now_s):
                await tracker.swap_values(view.select_fence(), {ROUND_KEY: rounds.close_round(view, now_s)})
            elif view.round.phase is RoundPhase.CLOSED:
                await self._end_round(view)
            elif view.round.has_ended and view.is_suspended:
                await self._follow_scores(view, now_s)
            else:
                due_s = rounds.get_announcement_time(view) if view.round.has_ended else view.round.close_by_s
                await wait_for_event(tracker.view_changed, (due_s - now_s) / tracker.clock.time_scale)

    def _review_training(self, view: View) -> TrainingState:
        figures = self._monitor.validation
        oldest_version = max(view.control.oldest_version, view.control.restored_round_id)
        return validation.review_training(
            view.round.training, figures, view.control.settings, view.round.version, oldest_version
        )

    async def _announce_round(self, view: View, now_s: float) -> None:
        """The same swap records the newest scores, so that they cost no further message to each gateway."""
        training = self._review_training(view)
        figures = self._monitor.validation
        settings = view.control.settings
        if figures is not None and validation.is_revert_due(training, settings):
            assert training.best_version is not None
            reverted = validation.record_revert(training, figures, settings, view.round.version + 1)
            await self._publisher.republish_version(view, training.best_version, RoundKind.REVERT, reverted)
            return
        opened = rounds.open_round(view, now_s, time.time(), self._tracker.clock.time_scale)
        opened = msgspec.structs.replace(opened, training=training)
        await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: opened})

    async def _follow_scores(self, view: View, now_s: float) -> None:
        """While rounds are suspended: record new scores or the end of a rest, or wait for a change."""
        training = self._review_training(view)
        if training == view.round.training:
            await wait_for_first(
                self._tracker.wait_for_change(view, ROUND_KEY, CONTROL_KEY), self._monitor.wait_for_figures()
            )
            return
        next_open_at_s = now_s + rounds.compute_wake_delay(view, now_s)
        entry = msgspec.structs.replace(view.round, training=training, next_open_at_s=next_open_at_s)
        await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: entry})

    async def _end_round(self, view: View) -> None:
        model = await self._store_version(view) if rounds.has_quorum(view) else view.round.model
        summary = rounds.summarize_round(view, self._tracker.clock.get_time())
        summary = msgspec.structs.replace(
            summary, stalls=list_stalls(view, self._tracker.clock.time_scale), quality=self._monitor.quality
        )
        if await self._publisher.commit_outcome(view, view.round, summary, model, view.get_update_segments()):
            logger.info("round_ended", **msgspec.to_builtins(summary))

    async def _store_version(self, view: View) -> BlobRef:
        total = await self._collector.collect_sums(view.get_update_segments(), rounds.count_farms(view))
        return await self._publisher.store_successor(view, total)
