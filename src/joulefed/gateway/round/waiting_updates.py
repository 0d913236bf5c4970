"""When a gateway sums its waiting updates into a batch."""

from collections.abc import Iterator, Sequence

from joulefed.protocol.messages import MAX_ITEMS_PER_REQUEST

MAX_BATCHES_IN_FLIGHT = 4
MAX_PIPELINED_BYTES = 2**16  # Behind a larger upload, a batch would only queue, and could not grow.
# Past this many slices of distinct blocks, summing saves little, and the batch takes long to send.
MAX_HELD_SLICE_COUNT = 16


def has_free_slot(in_flight_bytes: Sequence[int]) -> bool:
    """Return whether another batch may follow the unanswered ones, whose sizes are `in_flight_bytes`."""
    return len(in_flight_bytes) < MAX_BATCHES_IN_FLIGHT and sum(in_flight_bytes) <= MAX_PIPELINED_BYTES


class WaitingUpdates:
    """The updates that are in no batch."""

    def __init__(self) -> None:
        self.may_wait = True
        self._groups: dict[tuple[int, int], list[str]] = {}  # Sensor ids by (round_id, base_version).
        self._blocks: set[int] = set()

    def __len__(self) -> int:
        return sum(map(len, self._groups.values()))

    def add_update(self, round_id: int, base_version: int, sensor_id: str, blocks: bytes) -> None:
        self._groups.setdefault((round_id, base_version), []).append(sensor_id)
        self._blocks.update(indexes := memoryview(blocks).cast("I"))
        self.may_wait &= len(self._blocks) < MAX_HELD_SLICE_COUNT * len(indexes)

    def take_groups(self) -> Iterator[tuple[int, int, list[str]]]:
        """Remove all updates, and return the (round_id, base_version, sensor_ids) of each batch."""
        groups, self._groups, self._blocks, self.may_wait = self._groups, {}, set(), True
        return (
            (*key, sensor_ids[start : start + MAX_ITEMS_PER_REQUEST])
            for key, sensor_ids in groups.items()
            for start in range(0, len(sensor_ids), MAX_ITEMS_PER_REQUEST)
        )
