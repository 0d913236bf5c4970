"""The daemon's round core, kept up to date with the coordinator's status."""

from collections.abc import Callable
from typing import cast

from joulefed.clock import Clock
from joulefed.gateway.change_signal import ChangeSignal
from joulefed.gateway.hooks import Backhaul
from joulefed.gateway.round.core import RoundCore
from joulefed.learning.tensors import TensorTable
from joulefed.protocol.messages import (
    MAX_WATCH_TIMEOUT_S,
    PROTOCOL_VERSION,
    GatewayProfile,
    ModelTerms,
    RoundChanged,
    RoundStatus,
    WatchRound,
)
from joulefed.protocol.settings import PrecisionBits

BACKHAUL_TIMEOUT_S = 15.0  # Real seconds until sensors are sent to other gateways: longer than a failover.


class RoundTracker:
    tensors: TensorTable  # From the coordinator's answer to `Connect`, which precedes every job.

    def __init__(
        self, backhaul: Backhaul, clock: Clock, gateway_id: str, profile: GatewayProfile, farm_id: str = ""
    ) -> None:
        self.core = RoundCore(gateway_id, profile, BACKHAUL_TIMEOUT_S * clock.time_scale, farm_id)
        self.changes = ChangeSignal()  # Of the status and of the cached model.
        self.core_changes = ChangeSignal()  # Follows every event, since it may change a due time.
        self.terms: ModelTerms | None = None  # The newest; None until the cluster has answered a watch.
        self._view = self.core.view
        self._backhaul = backhaul
        self._clock = clock
        self._watched = RoundChanged(self.status)

    @property
    def status(self) -> RoundStatus:
        return self._view.status

    @property
    def min_version(self) -> int:
        return self._view.min_version

    def record_status(self, status: RoundStatus) -> None:
        self.core.record_status(status, self._clock.get_time())
        self.changes.notify_waiters()
        self.core_changes.notify_waiters()

    def record_version(self, version: int) -> None:
        """Note that the model cache holds new blocks of `version`."""
        self._view.min_version = max(self.min_version, version)
        self.changes.notify_waiters()

    def get_precision(self, round_id: int) -> PrecisionBits:
        """Return the precision of the round's batches. If it is unknown, every round accepts float32."""
        return self._watched.precision_bits if self._watched.status.round_id == round_id else 32

    def find_terms(self, round_id: int) -> ModelTerms | None:
        """Return None until the watch has delivered that round. Other replies can announce it sooner."""
        return self.terms if self._watched.status.round_id == round_id else None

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
                self.terms = reply.models[0] if reply.models else ModelTerms()
            self.record_status(reply.status)
            revision = reply.status.revision
