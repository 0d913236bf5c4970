"""The daemon's round core, kept up to date with the coordinator's status."""

import random
import zlib
from collections.abc import Callable
from typing import cast

from msgspec.structs import replace

from joulefed.clock import Clock
from joulefed.gateway.change_signal import ChangeSignal
from joulefed.gateway.config import ModelConfig
from joulefed.gateway.hooks import Backhaul
from joulefed.gateway.round.core import RoundCore
from joulefed.learning.tensors import TensorTable
from joulefed.protocol.messages import (
    MAX_WATCH_TIMEOUT_S,
    PROTOCOL_VERSION,
    FetchModel,
    GatewayProfile,
    ModelTerms,
    Reply,
    RoundChanged,
    RoundStatus,
    WatchRound,
)
from joulefed.protocol.settings import PrecisionBits

BACKHAUL_TIMEOUT_S = 15.0  # Real seconds until sensors are sent to other gateways: longer than a failover.
# Of the time from a version to the next round: after the fleet's fetches, and before the leader's decision.
SCORING_DELAY_FRACTIONS = (0.05, 0.3)


class RoundTracker:
    def __init__(
        self, backhaul: Backhaul, clock: Clock, gateway_id: str, profile: GatewayProfile, farm_id: str = ""
    ) -> None:
        self.core = RoundCore(gateway_id, profile, BACKHAUL_TIMEOUT_S * clock.time_scale, farm_id)
        self.changes = ChangeSignal()  # Of the status and of the cached model.
        self.core_changes = ChangeSignal()  # Follows every event, since it may change a due time.
        # The newest, by the id of each unretired model. None until the cluster has answered a watch.
        self.terms: dict[int, ModelTerms] | None = None
        self._view = self.core.view
        self._backhaul = backhaul
        self._clock = clock
        self._watched = RoundChanged(self.status)
        self._scoring_delay_fraction = random.uniform(*SCORING_DELAY_FRACTIONS)

    @property
    def status(self) -> RoundStatus:
        return self._view.status

    @property
    def min_version(self) -> int:
        """The highest known version of the default model."""
        return self._view.min_version

    @property
    def catalog_revision(self) -> int:
        return self._watched.catalog_revision

    def record_status(self, status: RoundStatus) -> None:
        self.core.record_status(status, self._clock.get_time())
        self.changes.notify_waiters()
        self.core_changes.notify_waiters()

    def get_precision(self, round_id: int) -> PrecisionBits:
        """Return the precision of the round's batches. If it is unknown, every round accepts float32."""
        return self._watched.precision_bits if self._watched.status.round_id == round_id else 32

    def has_terms(self, round_id: int) -> bool:
        """Return whether the watch has delivered that round. Other replies can announce it sooner."""
        return self._watched.status.round_id == round_id

    def get_idle_time(self) -> float:
        return self.core.get_idle_time(self._clock.get_time())

    def get_time_to_opening(self) -> float:
        return self._view.opens_at_s - self._clock.get_time()

    def get_time_to_deadline(self) -> float:
        return self._view.deadline_at_s - self._clock.get_time()

    def get_time_to_next_round(self) -> float:
        return self._view.next_round_at_s - self._clock.get_time()

    def is_taking_part(self) -> bool:
        return self.core.is_taking_part(self._clock.get_time())

    def is_open(self, round_id: int) -> bool:
        return self._view.is_open(round_id, self._clock.get_time())

    async def wait_until_due(self, get_due_time: Callable[[], float]) -> None:
        while (wait_s := get_due_time() - self._clock.get_time()) > 0:
            await self.core_changes.wait_for_change(wait_s / self._clock.time_scale)

    async def wait_for_scoring_time(self) -> None:
        """Spread the fleet's declarations. A gateway's models wait equally long, so that they share one."""
        await self._clock.sleep(self._scoring_delay_fraction * self.get_idle_time())

    async def wait_for_round_after(self, round_id: int) -> None:
        await self.changes.wait_until(lambda: self.status.round_id > round_id)

    async def watch_rounds(self) -> None:
        """Follow the status, forever. The client sends the subscription once per stream."""
        revision = 0
        while True:
            request = WatchRound(
                self.min_version, revision, MAX_WATCH_TIMEOUT_S, PROTOCOL_VERSION, is_subscription=True
            )
            reply = cast(RoundChanged, await self._backhaul.send_request(request))
            watched = self._watched.status
            if (reply.status.round_id, reply.status.revision) >= (watched.round_id, watched.revision):
                self._watched = reply
                self.terms = reply.get_models()
            self.record_status(reply.status)
            revision = reply.status.revision


class ModelView:
    """One model's part of the rounds. The status has the values of the default model."""

    tensors: TensorTable  # The default model's come with the answer to `Connect`, which precedes every job.

    def __init__(self, rounds: RoundTracker, backhaul: Backhaul, config: ModelConfig) -> None:
        self.rounds = rounds
        self.config = config
        self._backhaul = backhaul
        self._held_version = 0

    @property
    def terms(self) -> ModelTerms | None:
        """The newest. None until the cluster has answered a watch, and once the model is retired."""
        return (self.rounds.terms or {}).get(self.config.model_id)

    @property
    def min_version(self) -> int:
        """The highest known version."""
        if self.config.is_default:
            return self.rounds.min_version
        return max(self._held_version, self.terms.version if self.terms else 0)

    def is_retired(self) -> bool:
        return self.rounds.terms is not None and self.terms is None

    def is_due(self) -> bool:
        """Return whether the newest round trains the model."""
        return self.terms.is_due if self.terms else self.config.is_default and not self.is_retired()

    def is_scored_here(self) -> bool:
        """Return whether the farm is in the sample that scores the model's versions."""
        return (
            self.terms is not None
            and zlib.crc32(self.config.farm_id.encode()) % self.terms.scoring_modulus == 0
        )

    def find_terms(self, round_id: int) -> ModelTerms | None:
        return self.terms if self.rounds.has_terms(round_id) else None

    def find_base_version(self) -> int | None:
        """Return the version on which the newest round trains, if that is known."""
        status = self.rounds.status
        if self.config.is_default:
            return status.version
        terms = self.find_terms(status.round_id)
        return None if terms is None else terms.version

    def adapt_status(self, status: RoundStatus) -> RoundStatus:
        """Return `status` with this model's newest `version` and `clip_norm`."""
        if self.config.is_default or self.terms is None:
            return status
        return replace(status, version=self.terms.version, clip_norm=self.terms.clip_norm)

    def record_version(self, version: int) -> None:
        """Note that the model's cache holds new blocks of `version`."""
        self._held_version = max(self._held_version, version)
        if self.config.is_default:
            self.rounds.core.view.min_version = max(self.min_version, version)
        self.rounds.changes.notify_waiters()

    async def send_request(self, request: FetchModel) -> Reply:
        return await self._backhaul.send_request(replace(request, model_id=self.config.model_id))
