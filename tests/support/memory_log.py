"""One partition and its round, driven through the pure state machines with blobs in memory."""

import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.formats import Model, RoundEnd, RoundRecord, Segment
from joulefed.coordinator.log.history import build_record, read_model
from joulefed.coordinator.log.records import Control, Head, RoundEntry, View, encode_stored
from joulefed.coordinator.log.summing import RoundSummer
from joulefed.coordinator.state import rounds
from joulefed.coordinator.state.outcomes import summarize_round
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.segments import build_registration, propose_segment
from joulefed.learning.farm_weights import compute_farm_scales
from joulefed.planner.quorum import compute_farm_fraction
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import Declare
from joulefed.protocol.operator import RoundKind, RoundSummary
from joulefed.protocol.outcomes import Mode, RoundPhase
from joulefed.protocol.settings import RoundSettings
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from tests.support.messages import CONNECT, GATEWAY_PROFILE, MODEL, build_check_ins

GATEWAY = Identity(Role.GATEWAY, "g", "farm", "1")


def build_segment(*arguments):
    """Return the segment and the replies of a proposal that is then undone."""
    with propose_segment(*arguments) as (segment, replies):
        return segment, list(replies)


class MemoryLog:
    def __init__(self, quorum=3):
        self.blobs = {}
        self.now_s = 0.0
        self.clock_stepped_at_s = -np.inf
        self.partition = Partition(0)
        settings = RoundSettings(quorum=quorum)
        self.control = Control(partition_count=1, model=MODEL, settings=settings, is_paused=False)
        model = self.store_model(0, 0, np.zeros(MODEL.parameter_count, np.float32))
        common = {"round_id": 0, "phase": RoundPhase.PUBLISHED, "version": 0, "opened_unix_s": 0.0}
        record = RoundRecord(
            summary=RoundSummary(kind=RoundKind.INITIAL, **common), settings=settings, model=model
        )
        times = dict.fromkeys(["opened_at_s", "closed_at_s", "next_open_at_s"], 0.0)
        ref = self.store_blob(BlobKind.RECORD, 0, record)
        self.entry = RoundEntry(quorum=quorum, settings=settings, model=model, record=ref, **common, **times)

    @property
    def view(self):
        head = Head(
            position=self.partition.position,
            sensor_count=self.partition.registry.sensor_count,
            forecast=self.partition.planner.get_partition_forecast(self.now_s),
        )
        return View(
            revisions={"round": self.entry.round_id + 1, "control": 1},
            round=self.entry,
            control=self.control,
            heads=[head],
        )

    def store_blob(self, kind, round_id, value):
        data = encode_stored(value)
        ref = BlobRef(0, kind, round_id, compute_digest(data))
        self.blobs[ref] = data
        return ref

    def store_model(self, round_id, version, weights, layout=MODEL.layout):
        model = Model(round_id=round_id, version=version, layout=layout, values=weights.tobytes())
        return self.store_blob(BlobKind.MODEL, round_id, model)

    async def read_blob(self, ref):
        return self.blobs[ref]

    def commit_segment(self, segment):
        self.partition.apply_segment(segment, self.store_blob(BlobKind.SEGMENT, segment.round_id, segment))

    def commit_fields(self, **fields):
        previous = self.partition.position.newest
        self.commit_segment(
            Segment(round_id=self.entry.round_id, previous=previous, now_s=self.now_s, **fields)
        )

    def send_requests(self, requests, sender=GATEWAY):
        """Commit `requests` as one segment, and return their replies."""
        pairs = [(sender, request) for request in requests]
        if not (registration := build_registration(self.partition, pairs, self.now_s)).is_empty:
            self.commit_segment(registration)
        with propose_segment(
            self.partition, self.view, pairs, self.now_s, clock_stepped_at_s=self.clock_stepped_at_s
        ) as (segment, replies):
            if not segment.is_empty:
                self.commit_segment(segment)
        if error := self.partition.planner.pop_error():
            raise error
        return list(replies)

    def send_request(self, request, sender=GATEWAY):
        return self.send_requests([request], sender)[0]

    def connect_gateway(self, sender=GATEWAY):
        number = self.send_request(CONNECT, sender).connection_number
        self.send_request(Declare(number, 0, GATEWAY_PROFILE), sender)
        return number

    def open_round(self, lead_s=0.0):
        """Announce the next round `lead_s` before its opening."""
        self.now_s = self.entry.next_open_at_s - lead_s
        self.entry = entry = rounds.open_round(self.view, self.now_s, 0.0)
        self.commit_fields(opened=entry.build_spec())

    def assign_jobs(self, sensor_ids, sender=GATEWAY):
        """Poll until each of `sensor_ids` has a job."""
        for _ in range(100):
            reply = self.send_request(build_check_ins(sensor_ids, sequence=self.entry.round_id), sender)
            if all(decision.mode != Mode.SIT_OUT for decision in reply.decisions):
                return reply.decisions
            self.now_s += 5.0
        raise AssertionError(reply)

    async def sum_updates(self):
        """Return the summer that an owner would have."""
        layouts = {model_id: model.specification.layout for model_id, model in self.control.models.items()}
        summer = RoundSummer(self.read_blob, layouts, self.partition.update_sizes)
        for ref in self.partition.update_segments:
            summer.add_segment(ref)
        await summer.wait_until_summed()
        return summer

    async def collect_sums(self, farm_count, model_id=0):
        summer = await self.sum_updates()
        total, shares = await summer.summarize_sums(model_id)
        (scales,) = compute_farm_scales([shares], farm_count, compute_farm_fraction)
        total.merge(await summer.compute_correction(model_id, scales))
        return total

    async def end_round(self, weight_error=0.0, **summary_changes):
        """Close and end the round. The parameters falsify the outcome, for tests of the audit."""
        self.entry = entry = rounds.close_round(self.view, self.now_s)
        summary = replace(summarize_round(self.view, self.now_s), **summary_changes)
        is_published = summary.phase is RoundPhase.PUBLISHED
        for model_id, outcome in summary.get_outcomes().items():
            if outcome.phase is RoundPhase.PUBLISHED:
                state = entry.models[model_id]
                base = await read_model(self.read_blob, state.blob)
                total = await self.collect_sums(summary.farm_count, model_id)
                weights = total.compute_version(base.get_weights()) + np.float32(weight_error)
                blob = self.store_model(entry.round_id, outcome.version, weights, base.layout)
                state = replace(state, version=outcome.version, blob=blob, trained_at_s=entry.opened_at_s)
                entry = entry.replace_models(state)
        record = await build_record(self.read_blob, entry, summary, self.view.get_update_segments())
        ref = self.store_blob(BlobKind.RECORD, entry.round_id, record)
        self.entry = replace(entry, phase=summary.phase, record=ref)
        self.partition.planner.learn_round(is_published, self.now_s)
        self.commit_fields(ended=RoundEnd(is_published, self.now_s))
        checkpoint = self.partition.build_checkpoint(None, 0)
        self.partition.apply_checkpoint(
            checkpoint, self.store_blob(BlobKind.CHECKPOINT, entry.round_id, checkpoint)
        )
        return summary


def start_round(sensor_ids=("a", "b", "c")):
    """Return a log in round 1, in which each of `sensor_ids` has a job."""
    log = MemoryLog(quorum=len(sensor_ids))
    log.connect_gateway()
    log.open_round()
    log.assign_jobs(sensor_ids)
    return log
