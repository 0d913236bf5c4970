"""When the gateways send their updates: the array form of gateway/round/waiting_updates.py."""

import numpy as np

from joulefed.gateway.round.core import FETCH_LEAD_S
from joulefed.gateway.round.waiting_updates import (
    AWAITED_JOB_FRACTION,
    LATE_JOB_FRACTION,
    MAX_BATCHES_IN_FLIGHT,
    MAX_HELD_SLICE_COUNT,
    MAX_PIPELINED_BYTES,
)
from joulefed.planner.types import Floats, Indexes, Records
from joulefed.simulation.virtual.backhaul import VirtualBackhaul
from joulefed.simulation.virtual.hand_overs import BookedQueues
from joulefed.simulation.world.model import World


class Outboxes:
    """A gateway sums its waiting updates, by model, once one is due and it has a free request slot."""

    def __init__(
        self, world: World, backhaul: VirtualBackhaul, bookings: BookedQueues, close_s: float
    ) -> None:
        self._bookings = bookings
        self._close_s = close_s
        self._job_cpu_s = world.gateways.job_cpu_s
        self._result_s = np.full(len(world.all_sensors), np.inf)  # When a job's update or loss is known.
        self._backhaul = backhaul
        self._interval_s = world.scenario.round.batch_interval_s
        member_counts = np.arange(world.farms.sensor_count.max() + 1)
        self._batch_bytes = backhaul.count_batch_bytes(member_counts)  # By model and member count.
        max_held_block_count = MAX_HELD_SLICE_COUNT * world.scenario.slice_block_count
        self._full_member_count = backhaul.count_blocks(member_counts).searchsorted(max_held_block_count)
        self._sensors = self._gateways = np.zeros(0, dtype=np.int64)  # Of the waiting updates.
        gateway_count = len(world.gateways.ids)
        self._due_s = np.full(gateway_count, np.inf)
        self._slot_free_s = np.zeros(gateway_count)
        self._hold_until_s = np.zeros(gateway_count)
        self._gap_s = np.zeros(gateway_count)
        self._sent_at_s = np.full(gateway_count, -np.inf)  # Of the last batch.
        self._not_before_s = np.zeros(gateway_count)
        self.has_large_batches = False
        self._batch_counts = np.zeros(gateway_count, dtype=np.int64)
        self._sent_bytes = np.zeros(gateway_count)
        # Ring buffers of each gateway's last batches: when it is answered, and `_sent_bytes` before it.
        self._answered_s = np.zeros((MAX_BATCHES_IN_FLIGHT, gateway_count))
        self._offset_bytes = np.zeros(self._answered_s.shape)
        self.next_due_s, self.first_hold_end_s = np.inf, 0.0

    def add_updates(self, sensors: Indexes, gateways: Indexes) -> None:
        self._sensors = np.concatenate((self._sensors, sensors))
        self._gateways = np.concatenate((self._gateways, gateways))
        self.update_due_times()

    def set_holds(self, gateways: Indexes, hold_until_s: Floats) -> None:
        """Of several holds for one gateway, the shortest counts."""
        self._hold_until_s[gateways] = np.inf
        np.minimum.at(self._hold_until_s, gateways, hold_until_s)
        self.first_hold_end_s = float(self._hold_until_s.min())
        self.update_due_times()

    def set_large_holds(self, holds: Records) -> None:
        """`holds` has HOLD_DTYPE."""
        gateways = holds["gateway"]
        self._gap_s[gateways] = holds["gap_s"]
        next_s = np.maximum(self._sent_at_s[gateways], holds["hold_until_s"]) + holds["gap_s"]
        self._not_before_s[gateways] = np.minimum(self._not_before_s[gateways], next_s)
        self.has_large_batches = True
        self.set_holds(gateways, holds["hold_until_s"])

    def record_results(self, sensors: Indexes, known_s: Floats) -> None:
        self._result_s[sensors] = known_s

    def get_fetch_times(self) -> Floats:
        return np.where(self._gap_s > 0, self._hold_until_s - FETCH_LEAD_S, np.inf)

    def send_batches(self, now_s: float) -> tuple[Indexes, Floats]:
        """Send the batches that are due. Return their sensors, and when each reaches the coordinator."""
        backhaul, is_due = self._backhaul, self._due_s <= now_s
        senders = is_due.nonzero()[0]
        model_count = len(self._batch_bytes)
        cells = self._gateways * model_count + self._bookings.models[self._sensors]
        member_counts = np.bincount(cells, minlength=len(is_due) * model_count).reshape(-1, model_count)[
            senders
        ]
        has_batch = member_counts > 0
        byte_counts = (self._batch_bytes[np.arange(model_count), member_counts] * has_batch).sum(axis=1)
        arrival_s = backhaul.send_batches(senders, byte_counts, has_batch.sum(axis=1), now_s)
        next_s = np.maximum(now_s, self._hold_until_s[senders]) + self._gap_s[senders]
        self._not_before_s[senders] = np.minimum(next_s, (now_s + self._close_s) / 2)
        self._sent_at_s[senders] = now_s
        answered_s = arrival_s + backhaul.acknowledgement_delay_s[senders]
        if np.count_nonzero(answered_s > now_s + self._interval_s):  # Otherwise they delay no later batch.
            self._record_batches(senders, byte_counts, answered_s)
        self._due_s[senders] = np.inf
        self.next_due_s = self._due_s.item(self._due_s.argmin())
        is_sent = is_due[self._gateways]
        sent, kept = is_sent.nonzero()[0], (~is_sent).nonzero()[0]
        sensors, gateways = self._sensors[sent], self._gateways[sent]
        self._sensors, self._gateways = self._sensors[kept], self._gateways[kept]
        return sensors, arrival_s[senders.searchsorted(gateways)]

    def update_due_times(self) -> None:
        counts = np.bincount(self._gateways, minlength=len(self._due_s))
        due_s = self._hold_until_s
        if self.has_large_batches:
            due_s = np.where(self._gap_s > 0, self._compute_large_due_times(), due_s)
        is_sliced = self._bookings.models[self._sensors] == 0  # The other models' updates share their blocks.
        slice_counts = np.bincount(self._gateways, is_sliced, len(self._due_s))
        due_s = np.maximum(due_s * (slice_counts < self._full_member_count), self._slot_free_s)
        self._due_s = np.where(counts > 0, due_s, np.inf)
        self.next_due_s = self._due_s.item(self._due_s.argmin())

    def _compute_large_due_times(self) -> Floats:
        due_s = self._hold_until_s - self._job_cpu_s
        end_s = self._hold_until_s + AWAITED_JOB_FRACTION * self._job_cpu_s
        sensors, gateways = self._bookings.find_awaited_jobs(end_s)
        np.maximum.at(due_s, gateways, self._result_s[sensors])
        due_s = np.minimum(due_s, self._hold_until_s + LATE_JOB_FRACTION * self._job_cpu_s)
        return np.maximum(due_s, self._not_before_s)

    def _record_batches(self, senders: Indexes, byte_counts: Floats, answered_s: Floats) -> None:
        """Set when each of `senders` is next within the limits on unanswered batches and their bytes."""
        counts, sent_bytes = self._batch_counts[senders], self._sent_bytes[senders]
        self._batch_counts[senders], self._sent_bytes[senders] = counts + 1, sent_bytes + byte_counts
        cells = counts % MAX_BATCHES_IN_FLIGHT * len(self._due_s) + senders
        self._answered_s.put(cells, answered_s)
        self._offset_bytes.put(cells, sent_bytes)
        self._offset_bytes.put(cells + len(self._due_s), -np.inf, mode="wrap")  # The oldest must end.
        must_end = self._offset_bytes < self._sent_bytes - MAX_PIPELINED_BYTES
        self._slot_free_s = np.where(must_end, self._answered_s, 0.0).max(axis=0)
