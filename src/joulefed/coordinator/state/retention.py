"""Choice of the oldest round whose log a partition keeps."""

from collections.abc import Mapping

from joulefed.coordinator.state.partition import Partition


def choose_retained_round(
    partition: Partition, round_sizes: Mapping[int, int], retention_s: float, quota_bytes: float
) -> int:
    """Return the oldest round that is within `retention_s` and fits `quota_bytes` with all newer ones.

    A round expires only if the clock and the count of later rounds agree, so a clock that jumps ahead
    deletes nothing. The newest round is always kept, with the previous one, whose checkpoint a standby may
    be reading.
    """
    newest, retained_round_id = partition.spec, partition.position.retained_round_id
    if newest is None:
        return retained_round_id
    total_bytes = sum(size for round_id, size in round_sizes.items() if round_id >= retained_round_id)
    for round_id in sorted(partition.retained_rounds)[:-1]:
        age_s = min(
            newest.opened_at_s - partition.retained_rounds[round_id].opened_at_s,
            (newest.round_id - round_id) * newest.settings.period_s,
        )
        if age_s <= retention_s and total_bytes <= quota_bytes:
            break
        total_bytes -= round_sizes.get(round_id, 0)
        retained_round_id = round_id + 1
    return retained_round_id
