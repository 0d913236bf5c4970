"""A scenario's added models: their place in the cluster, and the gateways that also train and fetch them.

All are dense, so a process's gateways share payloads and decoded versions as in `dense_gateway.py`.
"""

import asyncio
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.client.versions import CachedModel, VersionFetcher
from joulefed.clock import Clock
from joulefed.config import ClientConfig
from joulefed.learning.blocks import VALUE_DTYPE
from joulefed.protocol import messages
from joulefed.protocol.messages import Batch, CheckIn, Decision, FetchModel, ModelBlocks, RoundStatus
from joulefed.protocol.operator import NewModel
from joulefed.protocol.outcomes import LabelPolicy, Mode
from joulefed.protocol.settings import ModelLayout
from joulefed.simulation.world.scenario import Scenario
from load.dense_gateway import NETWORK_TRAINER, PooledUpdates, draw_initial_weights
from load.farm_round import StormGateway
from load.farms import GeneratedFarm, list_all_blocks
from load.shared_versions import SharedDownload, get_shared_versions

_first_fetch_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
_first_versions: dict[int, CachedModel] = {}  # By model id.


async def add_models(operator: OperatorClient, scenario: Scenario) -> None:
    """Each model gets its own kind of label, and the id that the scenario gives it."""
    for model_id, model in enumerate(scenario.added_model, 1):
        specification = replace(model.specification, trainer=NETWORK_TRAINER)
        weights = draw_initial_weights(specification.parameter_count, scenario.seed + model_id)
        request = NewModel(
            model.name,
            model.trial,
            specification=specification,
            weights=weights.astype(VALUE_DTYPE).tobytes(),
            settings=model.round_values,
            label_kind=model.name,
        )
        await operator.add_model(request)


class _AddedModel:
    """One gateway's updates and version of one model."""

    def __init__(self, gateway: "SeveralModelsGateway", model_id: int, layout: ModelLayout) -> None:
        farm = gateway.farm
        self.model_id = model_id
        self.layout = layout
        self.held: CachedModel | None = None
        self._gateway = gateway
        self._blocks = list_all_blocks(layout.block_count)
        self._fetcher = VersionFetcher(
            self._send_fetch, layout, Clock(), gateway.get_idle_time, SharedDownload
        )
        slices = np.broadcast_to(self._blocks, (len(farm.sensor_ids), layout.block_count))
        seed = farm.gateway_indexes[gateway.slot]
        self.updates = gateway.added_source_type(farm.sensor_ids, slices, layout, seed, model_id)

    @property
    def terms(self) -> messages.ModelTerms:
        return self._gateway.model_terms[self.model_id]

    @property
    def is_outdated(self) -> bool:
        return self.held.version < self.terms.version

    async def fetch_first_version(self) -> None:
        async with _first_fetch_locks[self.model_id]:
            if self.model_id not in _first_versions:
                await self.fetch_version()
                _first_versions[self.model_id] = self.held
        self.held = _first_versions[self.model_id]
        await self.fetch_version()

    async def fetch_version(self) -> None:
        self.held = await self._fetcher.fetch_blocks(self._blocks, self.terms.version, self.held)

    def apply_step(self, step: messages.ModelStep) -> None:
        reply = ModelBlocks(step.version, b"", step.version_id, len(self._blocks), step.steps)
        values = get_shared_versions(self.layout).apply_reply(self.held.version_id, self._blocks, reply)
        self.held = CachedModel(step.version, self._blocks, values, step.version_id)

    async def _send_fetch(self, request: FetchModel) -> ModelBlocks:
        return await self._gateway.send_fetch(replace(request, model_id=self.model_id))


class SeveralModelsGateway(StormGateway):
    """As in the daemon, the held fetch of model 0 also asks for the other models' steps."""

    added_source_type = PooledUpdates

    def __init__(self, config: ClientConfig, farm: GeneratedFarm, siblings: list[StormGateway]) -> None:
        super().__init__(config, farm, siblings)
        model_bits = farm.world.model_bits.item(farm.gateway_indexes[self.slot])
        self._added = {
            model_id: _AddedModel(self, model_id, model.specification.layout)
            for model_id, model in enumerate(farm.scenario.added_model, 1)
            if model_bits >> model_id & 1
        }

    async def declare_profile(self, profile: messages.GatewayProfile) -> messages.Declare:
        declaration = await super().declare_profile(profile)
        await self.client.send_request(messages.FetchCatalog(0))
        scales = self.farm.world.job_cpu_scales
        models = tuple(
            messages.ModelDeclaration(
                key, LabelPolicy.RANDOMIZED, job_cpu_s=profile.job_cpu_s * scales.item(key)
            )
            for key in self._added
        )
        declaration = replace(declaration, sequence=declaration.sequence + 1, models=models)
        await self.client.send_request(declaration)
        return declaration

    async def fetch_first_version(self) -> None:
        async with self.connection_slots:
            for model in self._added.values():
                await model.fetch_first_version()
        await super().fetch_first_version()

    async def prepare_round(self) -> None:
        settings = self.farm.scenario.list_model_settings()
        for model_id, model in self._added.items():
            model.updates.pool.prepare_payloads(
                self._round_id, self.status, self.precision_bits, settings[model_id].quorum
            )
        await super().prepare_round()

    async def fetch_version(self, hold_s: float = 0.0) -> None:
        fetches = [model.fetch_version() for model in self._added.values() if model.is_outdated]
        if not fetches or super()._is_outdated():
            fetches.append(super().fetch_version(hold_s))
        await asyncio.gather(*fetches)

    async def send_fetch(self, request: FetchModel) -> ModelBlocks:
        if request.hold_s:
            due = [model for model in self._added.values() if model.terms.is_due]
            steps = tuple(messages.StepRequest(model.model_id, model.held.version_id) for model in due)
            request = replace(request, other_models=steps)
        reply = await super().send_fetch(request)
        for step in reply.other_models:
            self.fetched_bytes += sum(len(part.data) for part in step.steps)
            self._added[step.model_id].apply_step(step)
        return reply

    def record_update(self, sensor: int, now_s: float) -> None:
        if model := self._added.get(self.farm.job_model_ids[sensor]):
            self._add_update(sensor, model.terms.version, model.held.blocks, model.layout, model.model_id)
        else:
            super().record_update(sensor, now_s)

    def list_held_models(self) -> dict[int, tuple[ModelLayout, CachedModel | None]]:
        return super().list_held_models() | {
            key: (item.layout, item.held) for key, item in self._added.items()
        }

    def get_decoding_delay(self) -> float:
        added_s = sum(get_shared_versions(model.layout).decoding_s for model in self._added.values())
        return super().get_decoding_delay() + added_s

    def _is_outdated(self) -> bool:
        return super()._is_outdated() or any(model.is_outdated for model in self._added.values())

    def _build_batch(self, status: RoundStatus, sensors: list[int]) -> Batch:
        if model := self._added.get(self.farm.job_model_ids[sensors[0]]):
            return model.updates.build_batch(status, sensors, self.precision_bits)
        return super()._build_batch(status, sensors)

    async def upload_batch(self, batch: Batch) -> bool:
        if batch.model_id:
            await asyncio.sleep(self._added[batch.model_id].updates.sealing_s)
        return await super().upload_batch(batch)

    def _answer_check_in(self, sensor: int, check_in: CheckIn, now_s: float) -> Decision | None:
        decision = super()._answer_check_in(sensor, check_in, now_s)
        if decision and decision.mode is not Mode.SIT_OUT:
            self.farm.job_model_ids[sensor] = self._core.find_job_model(check_in.sensor_id)
        return decision
