"""The leader's loop, which opens, closes and ends rounds. It keeps no state, so a successor can resume."""

import time

import msgspec
import structlog

from joulefed.coordinator.log.catalog import ModelState
from joulefed.coordinator.log.formats import BlobReader
from joulefed.coordinator.log.publishing import Publisher
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, RoundEntry, View
from joulefed.coordinator.state import rounds, validation
from joulefed.coordinator.state.outcomes import summarize_round
from joulefed.coordinator.state.stalls import list_stalls
from joulefed.coordinator.worker.quality_monitor import QualityMonitor
from joulefed.coordinator.worker.sums import SumsService
from joulefed.coordinator.worker.sums_collector import SumsCollector
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import RoundPhase
from joulefed.runtime.tasks import gather_or_cancel, wait_for_first
from joulefed.runtime.timeouts import wait_for_event
from joulefed.storage.replication import ReplicatedBlobStore

logger = structlog.get_logger()


class Leader:
    def __init__(
        self,
        tracker: ViewTracker,
        blobs: ReplicatedBlobStore,
        read_log_blob: BlobReader,
        sums: SumsService,
        monitor: QualityMonitor,
    ) -> None:
        self._tracker = tracker
        self._publisher = Publisher(tracker, blobs)
        self._read_blob = read_log_blob
        self._sums = sums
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
                model_id, version, training = renumbering
                await self._publisher.republish_version(view, model_id, version, RoundKind.REVERT, training)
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

    def _review_training(self, view: View) -> RoundEntry:
        """Return the round of `view` with each model's newest scores."""
        states = []
        for model_id, model in view.control.active_models.items():
            state = view.round.models[model_id]
            figures = self._monitor.validations.get(model_id)
            oldest_version = max(model.oldest_version, view.control.restored_round_id)
            training = validation.review_training(
                state.training, figures, model.settings, state.version, oldest_version
            )
            states.append(msgspec.structs.replace(state, training=training))
        return view.round.replace_models(*states)

    async def _announce_round(self, view: View, now_s: float) -> None:
        """The same swap records the newest scores, so that they cost no further message to each gateway."""
        reviewed = self._review_training(view)
        for model_id, model in view.control.active_models.items():
            state = reviewed.models[model_id]
            figures = self._monitor.validations.get(model_id)
            if figures is not None and validation.is_revert_due(state.training, model.settings):
                best_version = state.training.best_version
                assert best_version is not None
                reverted = validation.record_revert(
                    state.training, figures, model.settings, state.version + 1
                )
                await self._publisher.republish_version(
                    view, model_id, best_version, RoundKind.REVERT, reverted
                )
                return
        reviewed_view = msgspec.structs.replace(view, round=reviewed)
        opened = rounds.open_round(reviewed_view, now_s, time.time(), self._tracker.clock.time_scale)
        await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: opened})

    async def _follow_scores(self, view: View, now_s: float) -> None:
        """While rounds are suspended: record new scores or the end of a rest, or wait for a change."""
        reviewed = self._review_training(view)
        if reviewed == view.round:
            await wait_for_first(
                self._tracker.wait_for_change(view, ROUND_KEY, CONTROL_KEY), self._monitor.wait_for_figures()
            )
            return
        next_open_at_s = now_s + rounds.compute_wake_delay(view, now_s)
        entry = msgspec.structs.replace(reviewed, next_open_at_s=next_open_at_s)
        await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: entry})

    async def _end_round(self, view: View) -> None:
        """One swap publishes every model that has its quorum, and abandons the others."""
        complete = [
            state for state in view.round.due_models.values() if rounds.has_quorum(view, state.model_id)
        ]
        results = await gather_or_cancel(*(self._store_version(view, state) for state in complete))
        published = [state for state in results if state is not None]
        unreadable_ids = {state.model_id for state in complete} - {state.model_id for state in published}
        summary = summarize_round(view, self._tracker.clock.get_time(), unreadable_ids)
        summary = msgspec.structs.replace(
            summary, stalls=list_stalls(view, self._tracker.clock.time_scale), quality=self._monitor.quality
        )
        entry = view.round.replace_models(*published)
        if await self._publisher.commit_outcome(view, entry, summary, view.get_update_segments()):
            logger.info("round_ended", **msgspec.to_builtins(summary))

    async def _store_version(self, view: View, state: ModelState) -> ModelState | None:
        """Return None if the model must be abandoned."""
        collector = SumsCollector(self._tracker, self._sums, self._read_blob, state.model_id)
        segments = view.get_update_segments(state.model_id)
        total = await collector.collect_until_deadline(view, segments, rounds.count_farms(view))
        return None if total is None else await self._publisher.store_successor(view, state, total)
