"""The updates that have no final answer, in bounded memory (journal/dense-updates-in-memory.md).

A refusal can name some members of a batch, and the others are then summed again. That needs each update by
itself, so the pool keeps them apart up to MAX_SEPARATE_BYTES. It adds further ones to one partial sum. If a
member of that sum is refused, its other members are lost, and the coordinator replaces their jobs.
"""

from dataclasses import dataclass

from joulefed.learning.aggregation import Update, sum_updates
from joulefed.learning.block_sums import BlockSums
from joulefed.learning.noise import WeightedDays
from joulefed.protocol.models import DEFAULT_MODEL_ID

MAX_SEPARATE_BYTES = 64 * 2**20  # 32 dense updates of the default size.


@dataclass(eq=False)
class PartialSum:
    """One update, or the sum of several."""

    members: dict[str, WeightedDays]  # By sensor id.
    content: Update | BlockSums


class UpdatePool:
    def __init__(self) -> None:
        self._parts: dict[tuple[int, str], PartialSum] = {}  # By (round_id, sensor_id).
        self._open_sums: dict[tuple[int, int], PartialSum] = {}  # By round and model: those in no batch.
        self._separate_bytes = 0

    def add_update(
        self, round_id: int, sensor_id: str, update: Update, day_count: int, model_id: int = DEFAULT_MODEL_ID
    ) -> None:
        member = WeightedDays(update.weight, day_count)
        if self._separate_bytes + update.delta.nbytes <= MAX_SEPARATE_BYTES:
            self._separate_bytes += update.delta.nbytes
            part = PartialSum({sensor_id: member}, update)
        elif (round_id, model_id) in self._open_sums:
            part = self._open_sums[round_id, model_id]
            part.members[sensor_id] = member
            part.content = sum_updates([part.content, update])
        else:
            part = PartialSum({sensor_id: member}, sum_updates([update]))
            self._open_sums[round_id, model_id] = part
        self._parts[round_id, sensor_id] = part

    def freeze_parts(self, round_id: int, sensor_ids: list[str]) -> list[PartialSum]:
        """Return the parts whose members are all in `sensor_ids`. They no longer change."""
        self._open_sums = {key: part for key, part in self._open_sums.items() if key[0] != round_id}
        requested_ids = set(sensor_ids)
        parts = dict.fromkeys(self._parts.get((round_id, sensor_id)) for sensor_id in sensor_ids)
        return [part for part in parts if part is not None and part.members.keys() <= requested_ids]

    def remove_update(self, round_id: int, sensor_id: str) -> None:
        """Remove the sensor's update, and every update that has been added to the same sum."""
        part = self._parts.get((round_id, sensor_id))
        if part is None:
            return
        for member_id in part.members:
            del self._parts[round_id, member_id]
        if isinstance(part.content, Update):
            self._separate_bytes -= part.content.delta.nbytes
        else:
            self._open_sums = {key: item for key, item in self._open_sums.items() if item is not part}
