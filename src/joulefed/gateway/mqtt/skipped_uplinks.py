"""Evidence that another client consumes the messages of the gateway's persistent MQTT session.

The broker queues a session's messages in order. However often its only client reconnects, each connection
therefore continues where the previous one ended. The control connection shows whether it did.
"""

from itertools import pairwise

MAX_MESSAGE_COUNT = 100_000


class SkipDetector:
    """Takes the hashes of queued messages, which excludes QoS 0. Each connection has its own thread."""

    def __init__(self) -> None:
        self._control_indexes: dict[int, int] = {}  # By hash.
        self._connection_numbers: dict[int, int] = {}  # By hash, in the order of first delivery.
        self._connection_number = 0

    def record_control_message(self, payload_hash: int) -> None:
        if len(self._control_indexes) >= MAX_MESSAGE_COUNT:
            self._control_indexes = {}
        self._control_indexes.setdefault(payload_hash, len(self._control_indexes))

    def record_session_message(self, payload_hash: int) -> None:
        if len(self._connection_numbers) >= MAX_MESSAGE_COUNT:
            self._connection_numbers = {}
        self._connection_numbers.setdefault(payload_hash, self._connection_number)

    def record_disconnection(self) -> None:
        self._connection_number += 1

    def count_skips(self) -> int:
        """Return how many reconnections have skipped messages that the control connection received.

        Any other difference restarts the count: the broker then drops, shares or reorders messages, or the
        session has a backlog. A count above 0 thus also shows that the control connection covers the queue.
        """
        indexes = self._control_indexes.copy()
        messages = [(indexes.get(key), number) for key, number in self._connection_numbers.items()]
        while messages and messages[-1][0] is None:  # The control connection may lag.
            messages.pop()
        skip_count = 0
        for (earlier_index, earlier_number), (index, number) in pairwise(messages):
            if earlier_index is None or index is None or index < earlier_index:
                skip_count = 0
            elif index > earlier_index + 1:
                skip_count = skip_count + 1 if number > earlier_number else 0
        return skip_count
