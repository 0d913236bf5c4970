"""An operator who adds, tries, promotes, demotes and retires models while the faults go on."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from joulefed.errors import InputError
from joulefed.protocol.models import ModelRole, Trial
from joulefed.protocol.operator import ClusterStatus, NewModel
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings
from tests.faults.harness import Harness, retry_until_available
from tests.faults.history import AddedModel, ModelLimit

_MAX_DELAY_S = 1.5  # Real seconds: about one round.
_TRIAL_FARM_COUNT = 3


class ModelOperator:
    def __init__(self, harness: Harness, seed: int) -> None:
        self._harness = harness
        self._client = harness.operator
        self._history = harness.history
        self._generator = random.Random(f"{seed}/models")
        self._is_stopping = False
        self._task: asyncio.Task | None = None

    async def start(self, changes_models: bool) -> None:
        """Add a model that stays, and with `changes_models` begin to replace others."""
        await self._add_model("frost", "frost")
        if changes_models:
            self._task = self._harness.fleet.context.start_task(self._replace_models())

    async def stop(self) -> None:
        """Finish the current replacement, which leaves the default model unretired."""
        self._is_stopping = True
        if self._task is not None:
            await self._task

    async def _replace_models(self) -> None:
        for number in itertools.count():
            await self._replace_model(f"candidate-{number}")
            if self._is_stopping:
                return

    async def _replace_model(self, name: str) -> None:
        client = self._client
        farm_ids = self._generator.sample(self._harness.fleet.farm_ids, _TRIAL_FARM_COUNT)
        status = await self._add_model(name, "default", Trial(frozenset(farm_ids)))
        await self._limit_farms(status, name, farm_ids)
        await self._run_command("promote", partial(client.promote_model, name), name, ModelRole.SERVING)
        if self._generator.random() < 0.5:
            await self._run_command("demote", partial(client.demote_model, name), name, ModelRole.CANDIDATE)
        else:
            retirement = partial(client.retire_model, "default")
            status = await self._run_command("retire_default", retirement, "default", ModelRole.RETIRED)
            await self._limit_farms(status, "default", [])
            await self._run_command(
                "promote", partial(client.promote_model, "default"), "default", ModelRole.SERVING
            )
        status = await self._run_command(
            "retire", partial(client.retire_model, name), name, ModelRole.RETIRED
        )
        self._history.model_limits.append(ModelLimit(status.get_model(name).model_id, [], status.round_id))

    async def _add_model(self, name: str, label_kind: str, trial: Trial | None = None) -> ClusterStatus:
        block_size = self._generator.choice((64, 128))
        specification = ModelSettings(
            parameter_count=block_size * self._generator.randint(4, 12), block_size=block_size
        )
        quorum = max(self._history.settings.quorum // (10 if trial else 5), 1)
        weights = np.random.default_rng(self._generator.getrandbits(32)).random(
            specification.parameter_count, np.float32
        )
        request = NewModel(
            name,
            trial,
            specification=specification,
            weights=weights.tobytes(),
            settings={"quorum": quorum, "priority": self._generator.randint(-1, 0)},
            label_kind=label_kind,
        )
        role = ModelRole.CANDIDATE if trial else ModelRole.SERVING
        status = await self._run_command("add", partial(self._client.add_model, request), name, role)
        self._history.added_models[status.get_model(name).model_id] = AddedModel(
            name, specification.layout, quorum
        )
        return status

    async def _limit_farms(self, status: ClusterStatus, name: str, farm_ids: list[str]) -> None:
        """Keep the limit that `status` confirms for a whole round."""
        limit = ModelLimit(status.get_model(name).model_id, farm_ids, status.round_id)
        self._history.model_limits.append(limit)
        ended_phases = (RoundPhase.PUBLISHED, RoundPhase.ABANDONED)
        while (await self._harness.wait_for_status(*ended_phases)).round_id <= status.round_id + 1:
            pass
        limit.end_s = time.monotonic()

    async def _run_command(
        self, kind: str, command: Callable[[], Awaitable[ClusterStatus]], name: str, role: ModelRole
    ) -> ClusterStatus:
        """Repeat `command` until the model has `role`. A repetition is refused if the first applied."""
        await asyncio.sleep(self._generator.uniform(0, _MAX_DELAY_S))
        self._harness.log_event(f"model command: {kind} {name}")
        with contextlib.suppress(InputError):
            await retry_until_available(command)
        status = await retry_until_available(partial(self._client.get_status, include_replicas=False))
        assert status.get_model(name).role == role, (kind, status.get_model(name))
        self._harness.counts[f"model_commands.{kind}"] += 1
        return status
