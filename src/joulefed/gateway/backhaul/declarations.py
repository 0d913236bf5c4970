"""Declaration of a gateway's resources to the coordinator."""

import asyncio
import itertools
from collections.abc import Callable
from typing import cast

from msgspec.structs import replace

from joulefed import __version__
from joulefed.client.gateway import RequestRejectedError
from joulefed.clock import Clock
from joulefed.gateway.backhaul.declared_model import DeclaredModel
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.hooks import Backhaul
from joulefed.gateway.store.farm_store import LabelKeyState
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import (
    PROTOCOL_VERSION,
    Connect,
    Connected,
    Declare,
    Declared,
    GatewayHealth,
    GatewayProfile,
)
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.outcomes import ErrorCode

GATHERING_FRACTION = 0.1  # Of the time until the next round.
MAX_GATHERING_S = 60.0  # Real seconds.


class Declarer:
    """Declares the newest profile, on a connection number that the coordinator issues at every start."""

    def __init__(
        self,
        backhaul: Backhaul,
        default_view: ModelView,
        clock: Clock,
        profile: GatewayProfile,
        withholds_results: bool,
    ) -> None:
        settings = default_view.config.settings
        self.is_declared = asyncio.Event()
        self.on_declared: Callable[[Declared], None] = lambda _: None
        self.take_health: Callable[[], GatewayHealth | None] = lambda: None
        self.withholds_results = withholds_results  # A formal budget does not cover scores and validations.
        self._backhaul = backhaul
        self._default_view = default_view
        self._rounds = default_view.rounds
        self._connect_request = Connect(settings.layout, PROTOCOL_VERSION, settings.trainer)
        self._profile = profile
        self._clock = clock
        self._is_due = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._models: list[DeclaredModel] = []
        self.default = self.add_model(DEFAULT_MODEL_ID)
        self._declared_capacity = profile.capacity
        self._peak = (0, 0)  # (round_id, the highest capacity that was replaced during that round)

    def add_model(self, model_id: int) -> DeclaredModel:
        """The model is declared from its first fault or label policy on."""
        model = DeclaredModel(model_id, self._is_due.set, self._schedule_declaration, self.withholds_results)
        self._models.append(model)
        return model

    def remove_model(self, model: DeclaredModel) -> None:
        self._models.remove(model)
        self._is_due.set()

    def _schedule_declaration(self) -> None:
        """Gather the results of several models: each declaration repeats all, and costs a commit."""
        if len(self._models) == 1:
            self._is_due.set()
        elif self._timer is None:
            delay_s = GATHERING_FRACTION * self._rounds.get_idle_time() / self._clock.time_scale
            self._timer = asyncio.get_running_loop().call_later(
                min(delay_s, MAX_GATHERING_S), self._end_gathering
            )

    def _end_gathering(self) -> None:
        self._timer = None
        self._is_due.set()

    def set_profile(self, profile: GatewayProfile) -> None:
        """Declare the resources in `profile`. Its other fields come from `set_sensors`."""
        self._replace_profile(
            replace(
                profile,
                sensor_count=self._profile.sensor_count,
                slice_parameter_count=self._profile.slice_parameter_count,
            )
        )

    def set_sensors(self, sensor_count: int, slice_parameter_count: int) -> None:
        profile = replace(
            self._profile, sensor_count=sensor_count, slice_parameter_count=slice_parameter_count
        )
        if profile != self._profile:
            self._replace_profile(profile)

    def _replace_profile(self, profile: GatewayProfile) -> None:
        self._profile = self._rounds.core.profile = profile
        self._is_due.set()

    def repeat_declaration(self) -> None:
        """Declare again, because the coordinator may have been restored from a backup."""
        self._is_due.set()

    def get_job_limit(self, round_id: int) -> int:
        """Return the most offloads that round `round_id` can have assigned: a lower capacity revokes none."""
        peak_round_id, peak_capacity = self._peak
        replaced_capacity = peak_capacity if peak_round_id == round_id else 0
        return max(self._profile.capacity, self._declared_capacity, replaced_capacity)

    async def send_declarations(self) -> None:
        """Declare the profile now and after every change, forever."""
        while True:
            connected = await self._open_connection()
            self._default_view.tensors = get_table(self._connect_request.layout, connected.tensors)
            try:
                await self._declare_on_connection(connected.connection_number)
            except RequestRejectedError as error:
                if error.code is not ErrorCode.STALE_CONNECTION:
                    raise

    async def _open_connection(self) -> Connected:
        try:
            return cast(Connected, await self._backhaul.send_request(self._connect_request))
        except RequestRejectedError as error:
            if error.code is not ErrorCode.MALFORMED:
                raise
            detail = f"{error.detail}; upgrade the replicas to this gateway's release {__version__} first"
            raise RequestRejectedError(error.code, detail) from error

    async def _declare_on_connection(self, connection_number: int) -> None:
        for sequence in itertools.count(1):
            self._is_due.clear()
            # All models have the farm's one key, except for a moment after its replacement.
            key = next((model.label_key for model in self._models if model.label_key), None)
            keyed_results = {model: model.results for model in self._models if key and model.label_key == key}
            key_ids: tuple[int | None, int | None] = (
                (key.key_id, key.replaced_key_id) if key else (None, None)
            )
            request = Declare(
                connection_number,
                sequence,
                self._profile,
                self.default.label_policy,
                self.default.sendable_results.scores,
                *key_ids,
                health=self.take_health(),
                is_label_key_new=bool(key) and all(model.is_key_new() for model in keyed_results),
                validation=self.default.sendable_results.validation,
                models=tuple(
                    model.build_declaration()
                    for model in self._models[1:]
                    if model.fault or model.label_policy
                ),
            )
            reply = cast(Declared, await self._backhaul.send_request(request))
            self.on_declared(reply)
            for model, results in keyed_results.items():
                assert key is not None
                model.on_key_answer(LabelKeyState(key, reply.label_key_id))
                if reply.label_key_id == key.key_id:
                    model.confirm_results(results)
            status = reply.status
            self._peak = (status.round_id, self.get_job_limit(status.round_id))
            self._declared_capacity = request.profile.capacity
            self._rounds.core.record_connection(connection_number)
            self._rounds.record_status(status)
            self.is_declared.set()
            await self._is_due.wait()
