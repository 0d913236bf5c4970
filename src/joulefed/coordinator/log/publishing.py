"""Ending a round: store its model and record on a majority, then swap `round`."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.catalog import ModelState
from joulefed.coordinator.log.formats import Model
from joulefed.coordinator.log.history import build_record, find_model, read_model
from joulefed.coordinator.log.records import ROUND_KEY, RoundEntry, View, encode_stored
from joulefed.coordinator.log.versions import VersionReader
from joulefed.coordinator.state.outcomes import summarize_republication
from joulefed.coordinator.state.rounds import keep_schedule
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.isolation.loading import has_built_in_slices
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.disease import clear_correction_blocks
from joulefed.learning.tensors import get_model_table
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import RoundKind, RoundSummary
from joulefed.protocol.training import TrainingState
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore


class Publisher:
    """Any number of publishers may race: each swap compares the fence of the view that it started from."""

    def __init__(self, tracker: ViewTracker, blobs: ReplicatedBlobStore) -> None:
        self._tracker = tracker
        self._blobs = blobs
        self._readers: defaultdict[int, VersionReader] = defaultdict(lambda: VersionReader(blobs.read_blob))

    async def store_successor(self, view: View, state: ModelState, sums: Accumulator) -> ModelState:
        """Store the model's version that the closed round in `view` yields, and return its new state."""
        entry = view.round
        for model_id in self._readers.keys() - view.control.active_models.keys():
            del self._readers[model_id]
        table = get_model_table(view.control.models[state.model_id].specification)
        model = await self._readers[state.model_id].build_successor(
            state.blob, sums, table, entry.settings.precision_bits, entry.round_id
        )
        blob = await self._blobs.write_to_majority(state.blob.kind, entry.round_id, encode_stored(model))
        return replace(state, version=model.version, blob=blob, trained_at_s=entry.opened_at_s)

    async def commit_outcome(
        self, view: View, entry: RoundEntry, summary: RoundSummary, update_segments: Sequence[BlobRef] = ()
    ) -> bool:
        """End the round `entry`, which has the new versions. Return False if `view` is no longer current."""
        record = await build_record(self._blobs.read_blob, entry, summary, update_segments)
        ref = await self._blobs.write_to_majority(BlobKind.RECORD, entry.round_id, encode_stored(record))
        ended = replace(entry, phase=summary.phase, record=ref)
        return await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: ended}) is not None

    async def publish_cleanup(self, view: View) -> None:
        """Republish the newest version without the plot and farm blocks of release 0.1.0, if it has any."""
        entry = replace(view.round, outdated_gateway_count=0)
        if await asyncio.to_thread(has_built_in_slices, view.control.model):
            entry = replace(entry, cleanup_round_id=entry.round_id + 1)
            weights = (await read_model(self._blobs.read_blob, entry.model)).get_weights()
            if not np.array_equal(weights, clear_correction_blocks(weights)):
                await self.republish_version(
                    replace(view, round=entry),
                    DEFAULT_MODEL_ID,
                    entry.version,
                    RoundKind.CLEANUP,
                    entry.training,
                )
                return
        await self._tracker.swap_values(view.select_fence(), {ROUND_KEY: entry})

    async def republish_version(
        self, view: View, model_id: int, version: int, kind: RoundKind, training: TrainingState
    ) -> bool:
        """Publish the weights of `version` as the model's next version, in a round without updates.

        `training` is the state after it. The blocks that a cleanup has removed stay removed.
        """
        assert view.round.has_ended
        read_blob = self._blobs.read_blob
        source = await read_model(read_blob, await find_model(read_blob, view, version, model_id))
        state = view.round.models[model_id]
        round_id = view.round.round_id + 1
        new_version = state.version + 1
        weights = source.get_weights()
        has_cleared_blocks = model_id == DEFAULT_MODEL_ID and source.round_id < view.round.cleanup_round_id
        if has_cleared_blocks:
            weights = clear_correction_blocks(weights)
        else:
            training = replace(training, last_copy=(new_version, version))
        model = Model(round_id=round_id, version=new_version, layout=source.layout, values=weights.tobytes())
        blob = await self._blobs.write_to_majority(state.blob.kind, round_id, encode_stored(model))
        now_s = self._tracker.clock.get_time()
        entry = view.round.replace_models(replace(state, version=new_version, blob=blob, training=training))
        entry = replace(
            keep_schedule(view, entry, now_s).clear_quorums(),
            round_id=round_id,
            opened_at_s=now_s,
            opened_unix_s=time.time(),
            closed_at_s=now_s,
        )
        summary = summarize_republication(entry, view.control, kind, {model_id: version})
        return await self.commit_outcome(view, entry, replace(summary, has_cleared_blocks=has_cleared_blocks))
