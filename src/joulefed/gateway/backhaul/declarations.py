"""Declaration of a gateway's resources to the coordinator."""

import asyncio
import itertools
from collections.abc import Callable
from typing import NamedTuple, cast

import structlog
from msgspec.structs import replace

from joulefed import __version__
from joulefed.client.gateway import RequestRejectedError
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.hooks import Backhaul
from joulefed.gateway.store.farm_store import LabelKeyState
from joulefed.learning.labels import POLICY_FIXES, LabelKey
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import (
    PROTOCOL_VERSION,
    Connect,
    Connected,
    Declare,
    Declared,
    GatewayHealth,
    GatewayProfile,
    Scores,
)
from joulefed.protocol.outcomes import ErrorCode, LabelPolicy
from joulefed.protocol.settings import ModelSettings
from joulefed.protocol.training import Validation

logger = structlog.get_logger()


class _Results(NamedTuple):
    """All that a declaration derives from the farm's labels and readings."""

    scores: Scores | None = None
    validation: Validation | None = None


class Declarer:
    """Declares the newest profile, on a connection number that the coordinator issues at every start."""

    def __init__(
        self, backhaul: Backhaul, rounds: RoundTracker, model: ModelSettings, profile: GatewayProfile
    ) -> None:
        self.is_declared = asyncio.Event()
        self.on_key_answer: Callable[[LabelKeyState], None] = lambda _: None
        self.on_declared: Callable[[Declared], None] = lambda _: None
        self.take_health: Callable[[], GatewayHealth | None] = lambda: None
        self.is_key_new: Callable[[], bool] = lambda: False
        self.withholds_results = False  # A formal budget does not cover scores and validations.
        self._backhaul = backhaul
        self._rounds = rounds
        self._connect_request = Connect(model.layout, PROTOCOL_VERSION, model.trainer)
        self._profile = profile
        self._label_policy: LabelPolicy | None = None
        self._obstacle: LabelPolicy | None = None
        self._label_key: LabelKey | None = None
        self._results = _Results()
        # `_results`, once the coordinator has accepted the key again: it may have been replaced meanwhile.
        self._sendable_results = _Results()
        self._is_due = asyncio.Event()
        self._declared_capacity = profile.capacity
        self._peak = (0, 0)  # (round_id, the highest capacity that was replaced during that round)

    @property
    def label_policy(self) -> LabelPolicy | None:
        if self._obstacle and self._label_policy and self._label_policy.has_labels:
            return self._obstacle
        return self._label_policy

    def set_obstacle(self, obstacle: LabelPolicy | None) -> None:
        """State why jobs get no labels although the farm has some, or None if they do."""
        previous_policy = self.label_policy
        self._obstacle = obstacle
        if self.label_policy is not previous_policy:
            self._is_due.set()
            if obstacle:
                logger.warning("labels_withheld", cause=obstacle.value, fix=POLICY_FIXES[obstacle])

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

    def set_label_policy(self, policy: LabelPolicy, key: LabelKey | None) -> None:
        if (policy, key) != (self._label_policy, self._label_key):
            self._label_policy, self._label_key = policy, key
            self._results = self._sendable_results = _Results()
            self._is_due.set()

    def set_scores(self, scores: Scores | None) -> None:
        self._set_results(self._results._replace(scores=scores))

    def set_validation(self, validation: Validation) -> None:
        self._set_results(self._results._replace(validation=validation))

    def _set_results(self, results: _Results) -> None:
        if self.withholds_results:
            results = _Results(validation=results.validation and Validation(results.validation.label_tag))
        if results != self._results:
            # The coordinator drops the scores of a declaration that omits them, so unchanged ones stay.
            is_sent = results.scores == self._sendable_results.scores
            self._results = results
            self._sendable_results = _Results(results.scores if is_sent else None)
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
            self._rounds.tensors = get_table(self._connect_request.layout, connected.tensors)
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
            key = self._label_key
            results = self._results
            if self._label_policy is LabelPolicy.OPTED_OUT:
                self._sendable_results = results
            sent_results = self._sendable_results
            key_ids: tuple[int | None, int | None] = (
                (key.key_id, key.replaced_key_id) if key else (None, None)
            )
            request = Declare(
                connection_number,
                sequence,
                self._profile,
                self.label_policy,
                sent_results.scores,
                *key_ids,
                health=self.take_health(),
                is_label_key_new=self.is_key_new(),
                validation=sent_results.validation,
            )
            reply = cast(Declared, await self._backhaul.send_request(request))
            self.on_declared(reply)
            if key:
                self.on_key_answer(LabelKeyState(key, reply.label_key_id))
                if reply.label_key_id == key.key_id and results is self._results != sent_results:
                    self._sendable_results = results
                    self._is_due.set()
            status = reply.status
            self._peak = (status.round_id, self.get_job_limit(status.round_id))
            self._declared_capacity = request.profile.capacity
            self._rounds.core.record_connection(connection_number)
            self._rounds.record_status(status)
            self.is_declared.set()
            await self._is_due.wait()
