"""An operator who adds, tries, promotes, demotes and retires models while the faults go on."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from joulefed.deployment.trainer_packages import sign_package
from joulefed.errors import InputError
from joulefed.protocol.messages import Accepted, Batch
from joulefed.protocol.models import ModelRole, Trial
from joulefed.protocol.operator import ClusterStatus, NewModel
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings
from tests.faults.devices import packaged_trainer
from tests.faults.devices.farm import DEVICE_FARM_ID
from tests.faults.harness import Harness, retry_until_available
from tests.faults.history import AddedModel, ModelLimit
from tests.support.packages import create_wheel

_MAX_DELAY_S = 1.5  # Real seconds: about one round.
_TRIAL_FARM_COUNT = 3
_PACKAGE_PADDING_BYTES = 2**21  # So that a download takes several requests.


class ModelOperator:
    def __init__(self, harness: Harness, seed: int) -> None:
        self._harness = harness
        self._client = harness.operator
        self._history = harness.history
        self._generator = random.Random(f"{seed}/models")
        self._is_stopping = False
        self._tasks: list[asyncio.Task] = []

    async def start(self, changes_models: bool) -> None:
        """Add a model that stays, and with `changes_models` begin to replace others."""
        await self._add_model("frost", "frost")
        if changes_models:
            self._start_repeating(self._replace_model, "candidate")

    def start_deliveries(self) -> None:
        self._start_repeating(self._deliver_trainer, "delivered")

    async def stop(self) -> None:
        """Finish the current delivery and replacement, which leaves the default model unretired."""
        self._is_stopping = True
        await asyncio.gather(*self._tasks)

    def _start_repeating(self, change_model: Callable[[str], Awaitable[None]], name_prefix: str) -> None:
        async def repeat_change() -> None:
            for number in itertools.count():
                await change_model(f"{name_prefix}-{number}")
                if self._is_stopping:
                    return

        self._tasks.append(self._harness.fleet.context.start_task(repeat_change()))

    async def _deliver_trainer(self, name: str) -> None:
        """Add a model with a new package, and retire it once a real gateway has saved an update of it."""
        update_value = self._generator.uniform(0.001, 0.01)
        source = Path(packaged_trainer.__file__).read_text()
        source += f"ConstantTrainer.update_value = {update_value}\n"
        padding = self._generator.randbytes(_PACKAGE_PADDING_BYTES)
        wheel = create_wheel({"packaged_trainer.py": source, "padding.bin": padding})
        status = await self._add_model(name, "default", Trial(frozenset([DEVICE_FARM_ID])), wheel)
        model_id = status.get_model(name).model_id
        self._history.added_models[model_id].delivered_update = update_value
        self._history.model_limits.append(ModelLimit(model_id, [DEVICE_FARM_ID], status.round_id))
        while not any(
            item.request.model_id == model_id for item in self._history.select_exchanges(Batch, Accepted)
        ):
            await self._harness.wait_for_status(RoundPhase.PUBLISHED, RoundPhase.ABANDONED)
        self._harness.counts["packages.trained"] += 1
        await self._retire_model(name)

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
        await self._retire_model(name)

    async def _retire_model(self, name: str) -> None:
        retirement = partial(self._client.retire_model, name)
        status = await self._run_command("retire", retirement, name, ModelRole.RETIRED)
        self._history.model_limits.append(ModelLimit(status.get_model(name).model_id, [], status.round_id))

    async def _add_model(
        self, name: str, label_kind: str, trial: Trial | None = None, wheel: bytes = b""
    ) -> ClusterStatus:
        block_size = self._generator.choice((64, 128))
        specification = ModelSettings(
            parameter_count=block_size * self._generator.randint(4, 12), block_size=block_size
        )
        package = None
        if wheel:
            specification = replace(specification, trainer="packaged_trainer:ConstantTrainer")
            package = sign_package(self._harness.cluster.authority, wheel, name, label_kind, specification)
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
            package=package,
            wheel=wheel,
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
