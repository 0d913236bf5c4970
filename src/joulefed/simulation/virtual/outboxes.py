"""When the gateways send their updates: the array form of gateway/backhaul/waiting_updates.py."""

import numpy as np

from joulefed.gateway.backhaul.waiting_updates import (
    MAX_BATCHES_IN_FLIGHT,
    MAX_HELD_SLICE_COUNT,
    MAX_PIPELINED_BYTES,
)
from joulefed.planner.types import Floats, Indexes
from joulefed.simulation.virtual.backhaul import VirtualBackhaul
from joulefed.simulation.world.model import World


class Outboxes:
    """A gateway sums all its waiting updates once one of them is due and it has a free request slot."""

    def __init__(self, world: World, backhaul: VirtualBackhaul) -> None:
        self._backhaul = backhaul
        self._max_held_block_count = MAX_HELD_SLICE_COUNT * world.scenario.slice_block_count
        self._sensors = self._gateways = np.zeros(0, dtype=np.int64)  # Of the waiting updates.
        gateway_count = len(world.gateways.ids)
        self._due_s = np.full(gateway_count, np.inf)
        self._slot_free_s = np.zeros(gateway_count)
        # Of each gateway's last batches, newest first.
        self._answered_s = np.zeros((gateway_count, MAX_BATCHES_IN_FLIGHT))
        self._byte_counts = np.zeros(self._answered_s.shape)
        self.next_due_s = np.inf

    def add_updates(self, sensors: Indexes, gateways: Indexes, hold_until_s: Floats) -> None:
        self._sensors = np.concatenate((self._sensors, sensors))
        self._gateways = np.concatenate((self._gateways, gateways))
        is_full = (
            self._backhaul.count_blocks(np.bincount(self._gateways)[gateways]) >= self._max_held_block_count
        )
        np.minimum.at(self._due_s, gateways, np.where(is_full, 0.0, hold_until_s))
        self.next_due_s = float(np.maximum(self._due_s, self._slot_free_s).min())

    def send_batches(self, now_s: float) -> tuple[Indexes, Floats]:
        """Send the batches that are due. Return their sensors, and when each reaches the coordinator."""
        backhaul, is_due = self._backhaul, np.maximum(self._due_s, self._slot_free_s) <= now_s
        senders = is_due.nonzero()[0]
        byte_counts = backhaul.count_batch_bytes(np.bincount(self._gateways)[senders])
        arrival_s = backhaul.send_requests(senders, byte_counts, now_s)
        self._record_batches(senders, byte_counts, arrival_s + backhaul.acknowledgement_delay_s[senders])
        self._due_s[senders] = np.inf
        self.next_due_s = float(np.maximum(self._due_s, self._slot_free_s).min())
        is_sent = is_due[self._gateways]
        sent = self._sensors[is_sent], arrival_s[senders.searchsorted(self._gateways[is_sent])]
        self._sensors, self._gateways = self._sensors[~is_sent], self._gateways[~is_sent]
        return sent

    def _record_batches(self, senders: Indexes, byte_counts: Floats, answered_s: Floats) -> None:
        for history, values in ((self._byte_counts, byte_counts), (self._answered_s, answered_s)):
            history[senders, 1:] = history[senders, :-1]
            history[senders, 0] = values
        must_end = self._byte_counts[senders].cumsum(axis=1) > MAX_PIPELINED_BYTES
        must_end[:, -1] = True
        self._slot_free_s[senders] = self._answered_s[senders, must_end.argmax(axis=1)]
