"""An in-memory coordinator whose decisions and outages a gateway test controls."""

import asyncio
import math

import numpy as np
from msgspec.structs import replace

from joulefed.gateway.change_signal import ChangeSignal
from joulefed.learning.validation import find_batch_errors
from joulefed.protocol import messages
from joulefed.protocol.codec import compute_batch_digest, decode_request, encode_message
from joulefed.protocol.outcomes import DecisionReason, Mode, RefusalReason, RoundPhase, UploadAction
from joulefed.protocol.settings import ModelSettings, RoundSettings
from tests.support.messages import build_job_terms

SIT_OUT = messages.Decision(Mode.SIT_OUT, DecisionReason.NOT_NEEDED)


class FakeCoordinator:
    """Implements `Backhaul`. Round 1 is open at first, and every parameter of version v is v / 1024."""

    def __init__(self, layout):
        self.layout = layout
        self.status = messages.RoundStatus(1, RoundPhase.OPEN, 0, 1, 600.0, 900.0, 0.001, 10.0, 1000.0)
        self.decisions = {}
        self.precision_bits = 32
        self.models = ()
        self.catalog = messages.Catalog(0, ())
        self.wheels = {}  # By digest.
        self.job_model_ids = {}  # By sensor id.
        self.repair = {}  # Further fields of every `Decisions`.
        self.label_key_id = None  # The farm's. None accepts any key.
        self.requests = []
        self.accepted_batches = []
        self.blocked_types = ()  # Requests of these types do not arrive.
        self.unanswered_types = ()  # Requests of these types take effect, but their replies do not arrive.
        self.scripted_replies = {}  # By request type: one reply, or an exception to raise.
        self._profiles = {}
        self._receipts = {}
        self._changes = ChangeSignal()

    def assign_job(self, sensor_id, mode, gateway_id="gateway", model_id=0):
        self.job_model_ids[sensor_id] = model_id
        self.decisions[sensor_id] = messages.Decision(mode, DecisionReason.FASTEST, gateway_id, 1.0, 9.0, 0.0)

    def update_status(self, **changes):
        self.status = replace(self.status, revision=self.status.revision + 1, **changes)
        self._changes.notify_waiters()

    def set_models(self, *entries):
        """Replace the catalog. A model that stays in it keeps its terms."""
        terms = {item.model_id: item for item in self.models}
        self.models = tuple(
            terms.get(item.model_id, messages.ModelTerms(model_id=item.model_id)) for item in entries
        )
        self.catalog = messages.Catalog(self.catalog.revision + 1, entries)
        self.update_status()

    def update_terms(self, model_id, **changes):
        self.models = tuple(
            replace(item, **changes) if item.model_id == model_id else item for item in self.models
        )
        self.update_status()

    def set_outage(self, blocked_types=(), unanswered_types=()):
        self.blocked_types, self.unanswered_types = blocked_types, unanswered_types
        self._changes.notify_waiters()

    def list_requests(self, request_type):
        return [request for request in self.requests if isinstance(request, request_type)]

    def list_check_ins(self):
        return [item for request in self.list_requests(messages.CheckIns) for item in request.check_ins]

    def list_lost_jobs(self):
        return [job for request in self.list_requests(messages.CheckIns) for job in request.lost_jobs]

    def list_saved_sensors(self):
        return sorted(member.sensor_id for batch in self.accepted_batches for member in batch.members)

    async def send_request(self, request):
        request = decode_request(encode_message(request))
        self.requests.append(request)
        await asyncio.sleep(0)
        if isinstance(request, messages.WatchRound) and request.timeout_s:
            await self._changes.wait_until(lambda: self.status.revision != request.revision)
        await self._changes.wait_until(lambda: not isinstance(request, self.blocked_types))
        reply = self.scripted_replies.pop(type(request), None) or self._build_reply(request)
        await self._changes.wait_until(lambda: not isinstance(request, self.unanswered_types))
        if isinstance(reply, Exception):
            raise reply
        return reply

    def _build_reply(self, request):
        match request:
            case messages.Connect():
                return messages.Connected(len(self.requests), self.status)
            case messages.Declare():
                return messages.Declared(self.status, self.label_key_id or request.label_key_id)
            case messages.WatchRound():
                return messages.RoundChanged(
                    self.status, self.precision_bits, self.models, self.catalog.revision
                )
            case messages.RequestUpload():
                return messages.Admission(UploadAction.SEND)
            case messages.FetchCatalog():
                return self.catalog
            case messages.FetchPackage():
                return messages.PackagePart(
                    self.wheels[request.digest][request.offset :][: request.size_bytes]
                )
            case messages.CheckIns():
                decisions = [self.decisions.get(item.sensor_id, SIT_OUT) for item in request.check_ins]
                self._profiles |= {item.sensor_id: item.profile for item in request.check_ins if item.profile}
                job_terms = tuple(
                    replace(
                        build_job_terms(item, decision, self._profiles[item.sensor_id], limit_j=math.inf),
                        model_id=self.job_model_ids.get(item.sensor_id, 0),
                    )
                    for item, decision in zip(request.check_ins, decisions, strict=True)
                    if decision.mode is not Mode.SIT_OUT
                )
                model_ids = {key: self.job_model_ids[key] for key in request.queried_sensor_ids} or None
                return messages.Decisions(
                    decisions, self.status, job_terms=job_terms, job_model_ids=model_ids, **self.repair
                )
            case messages.FetchModel():
                layout = self._get_layout(request.model_id)
                block_count = len(request.block_gaps) or layout.block_count
                versions = {item.model_id: item.version for item in self.models} | {0: self.status.version}
                version = versions[request.model_id]
                values = np.full((block_count, layout.block_size), version / 1024, "<f4")
                return messages.ModelBlocks(version, values.tobytes(), version + 1, block_count)
        return self._decide_batch(request)

    def _get_layout(self, model_id):
        return next((item.layout for item in self.catalog.models if item.model_id == model_id), self.layout)

    def _decide_batch(self, batch):
        layout = self._get_layout(batch.model_id)
        block_count, block_size = layout.block_count, layout.block_size
        model = ModelSettings(
            trainer="custom", parameter_count=block_count * block_size, block_size=block_size
        )
        settings = RoundSettings(quorum=1, clip_norm=self.status.clip_norm, max_weight=self.status.max_weight)
        assert not find_batch_errors([batch], model, settings)
        refusals = []
        for member in batch.members:
            if receipt := self._receipts.get((batch.round_id, member.sensor_id)):
                refusals.append(messages.Refusal(member.sensor_id, RefusalReason.DUPLICATE, receipt))
            elif (batch.round_id, RoundPhase.OPEN) != (self.status.round_id, self.status.phase):
                refusals.append(messages.Refusal(member.sensor_id, RefusalReason.LATE))
            elif (
                member.sensor_id not in self.decisions
                or self.job_model_ids.get(member.sensor_id, 0) != batch.model_id
            ):
                refusals.append(messages.Refusal(member.sensor_id, RefusalReason.NOT_ASSIGNED))
        if refusals:
            return messages.Refused(refusals)
        self.accepted_batches.append(batch)
        receipt = messages.Receipt(batch.round_id, len(self.accepted_batches), compute_batch_digest(batch))
        self._receipts |= {(batch.round_id, member.sensor_id): receipt for member in batch.members}
        return messages.Accepted(receipt)
