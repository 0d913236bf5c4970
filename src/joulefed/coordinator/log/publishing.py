"""Ending a round: store its model and record on a majority, then swap `round`."""

import asyncio
import time
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from joulefed.coordinator.log.formats import Model
from joulefed.coordinator.log.history import build_record, find_model, read_model
from joulefed.coordinator.log.records import ROUND_KEY, RoundEntry, View, encode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.isolation.loading import has_built_in_slices
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.disease import clear_correction_blocks
from joulefed.learning.tensors import get_model_table
from joulefed.protocol.operator import RoundKind, RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.training import TrainingState
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore


class Publisher:
    """Any number of publishers may race: each swap compares the fence of the view that it started from."""

    def __init__(self, tracker: ViewTracker, blobs: ReplicatedBlobStore) -> None:
        self._tracker = tracker
        self._blobs = blobs
        self._versions = VersionReader(blobs.read_blob)

    async def store_model(self, view: View, round_id: int, weights: NDArray[np.float32]) -> BlobRef:
        """Store a full copy of `weights` as the version that follows the one in `view`."""
        model = Model(
            round_id=round_id,
            version=view.round.version + 1,
            layout=view.control.model.layout,
            values=weights.tobytes(),
        )
        return await self._blobs.write_to_majority(BlobKind.MODEL, round_id, encode_stored(model))

    async def store_successor(self, view: View, sums: Accumulator) -> BlobRef:
        """Store the version that the closed round in `view` yields, at the round's precision."""
        entry = view.round
        table = get_model_table(view.control.model)
        model = await self._versions.build_successor(
            entry.model, sums, table, entry.settings.precision_bits, entry.round_id
        )
        return await self._blobs.write_to_majority(BlobKind.MODEL, entry.round_id, encode_stored(model))

    async def commit_outcome(
        self,
        view: View,
        entry: RoundEntry,
        summary: RoundSummary,
        model: BlobRef,
        update_segments: Sequence[BlobRef] = (),
    ) -> bool:
        """End the round `entry` as `summary` says. Return False if `view` is no longer current."""
        record = await build_record(self._blobs.read_blob, entry, summary, model, update_segments)
        ref = await self._blobs.write_to_majority(BlobKind.RECORD, entry.round_id, encode_stored(record))
        ended = replace(entry, phase=summary.phase, version=summary.version, model=model, record=ref)
        return await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: ended}) is not None

    async def publish_cleanup(self, view: View) -> None:
        """Republish the newest version without the plot and farm blocks of release 0.1.0, if it has any."""
        entry = replace(view.round, outdated_gateway_count=0)
        if await asyncio.to_thread(has_built_in_slices, view.control.model):
            entry = replace(entry, cleanup_round_id=entry.round_id + 1)
            weights = (await read_model(self._blobs.read_blob, entry.model)).get_weights()
            if not np.array_equal(weights, clear_correction_blocks(weights)):
                await self.republish_version(
                    replace(view, round=entry), entry.version, RoundKind.CLEANUP, entry.training
                )
                return
        await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: entry})

    async def republish_version(
        self, view: View, version: int, kind: RoundKind, training: TrainingState
    ) -> bool:
        """Publish the weights of `version` as the next version, in a round of its own without updates.

        `training` is the state after it. The blocks that a cleanup has removed stay removed.
        """
        assert view.round.has_ended
        source = await read_model(
            self._blobs.read_blob, await find_model(self._blobs.read_blob, view, version)
        )
        now_s = self._tracker.clock.get_time()
        entry = replace(
            view.round,
            round_id=view.round.round_id + 1,
            quorum=0,
            opened_at_s=now_s,
            opened_unix_s=time.time(),
            closed_at_s=now_s,
        )
        summary = RoundSummary(
            round_id=entry.round_id,
            kind=kind,
            phase=RoundPhase.PUBLISHED,
            version=entry.version + 1,
            opened_unix_s=entry.opened_unix_s,
            source_version=version,
            has_cleared_blocks=source.round_id < entry.cleanup_round_id,
        )
        weights = source.get_weights()
        if summary.has_cleared_blocks:
            weights = clear_correction_blocks(weights)
        else:
            training = replace(training, last_copy=(summary.version, version))
        entry = replace(entry, training=training)
        model = await self.store_model(view, entry.round_id, weights)
        return await self.commit_outcome(view, entry, summary, model)
