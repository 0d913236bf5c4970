"""The progress of a rebuild. A learner answers no status request until it has the leader's whole log.

Until the learner acknowledges a message, the leader queues a copy of it, up to 1 MB, at each heartbeat. On a
slow link, those copies can take an hour. A restart of the learner discards them, and keeps its data.
etcd promotes a learner that has 90% of the entries, so copies can also follow the promotion.
"""

import time

from joulefed.supervisor.etcd.member import EtcdMember

MIN_TRANSFER_BYTES_PER_S = 30_000  # Heartbeats and probes average 7,000 in a small cluster, and peak higher.
MIN_STORED_FRACTION = 0.25  # Of the input. A learner that writes less is receiving copies.
# It doubles at each restart, because the next message has copies too, and a long message looks like copies.
FIRST_RESTART_POLL_COUNT = 20


class TransferMonitor:
    def __init__(self, member: EtcdMember) -> None:
        self._member = member
        self._read_bytes = self._written_bytes = self._unstored_poll_count = 0
        self._restart_poll_count = FIRST_RESTART_POLL_COUNT
        self._polled_at_s = time.monotonic()

    def poll_transfer(self) -> bool:
        """Return whether the member has received data since the last call. Restart it if it stores none."""
        now_s, (read_bytes, written_bytes) = time.monotonic(), self._member.measure_io_bytes()
        input_bytes, output_bytes = read_bytes - self._read_bytes, written_bytes - self._written_bytes
        is_receiving = input_bytes > MIN_TRANSFER_BYTES_PER_S * (now_s - self._polled_at_s)
        self._polled_at_s, self._read_bytes, self._written_bytes = now_s, read_bytes, written_bytes
        if is_receiving:
            is_stored = output_bytes >= MIN_STORED_FRACTION * input_bytes
            self._unstored_poll_count = 0 if is_stored else self._unstored_poll_count + 1
        if self._unstored_poll_count >= self._restart_poll_count:
            self._unstored_poll_count, self._restart_poll_count = 0, 2 * self._restart_poll_count
            self._member.discard_queued_messages()
        return is_receiving
