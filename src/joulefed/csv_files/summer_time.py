"""Local times in the hour that summer time skips, and in the one that its end repeats."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime, timedelta

import numpy as np

from joulefed.csv_files.time_zones import format_standard_zone
from joulefed.learning.series import Times


def describe_skipped_time(moment: datetime, times_s: Iterable[int]) -> str:
    """Return the problem of a skipped `moment`, if any. `times_s` has each distinct cell of its column.

    A logger that follows summer time may still write the instant of the change in the old time. Its next row
    then follows at the usual interval, and that of a logger on standard time an hour sooner.
    """
    previous, ordered_s = moment - timedelta(seconds=1), sorted(times_s)
    index = ordered_s.index(int(moment.timestamp()))
    steps_s = np.diff(ordered_s).tolist()
    neighbours_s = steps_s[max(index - 1, 0) : index] + steps_s[index + 1 : index + 2]
    shift_s = moment.timestamp() - moment.replace(fold=1).timestamp()
    errors_s = [abs(step_s - other_s) for step_s in steps_s[index : index + 1] for other_s in neighbours_s]
    is_regular = steps_s[index : index + 1] != [0] and min(errors_s, default=0) < shift_s / 2
    if is_regular and previous.timestamp() == previous.replace(fold=1).timestamp():
        return ""
    return (
        f"has the time {moment:%R on %F}, which does not exist in {moment.tzinfo or 'the local zone'}: "
        f"if the logger stays on standard time, state its zone as "
        f"{format_standard_zone(moment.tzinfo, moment.year)}, with --time-zone or in the file"
    )


def find_second_pass(
    times_s: Times, shifts_s: Times, series_ids: Sequence[str], add_note: Callable[[str], None]
) -> list[int]:
    """Return the rows that belong to the second pass of a repeated hour.

    `times_s` has every row in the first pass, and `shifts_s` how much later it would be in the second.
    """
    series_rows = defaultdict(list)
    for row, series_id in enumerate(series_ids):
        series_rows[series_id].append(row)
    result: list[int] = []
    undecided_count = 0
    for rows in map(np.array, series_rows.values()):
        if _is_newest_first(times_s[rows]):
            rows = rows[::-1]
        series_s, repeated = times_s[rows], np.flatnonzero(shifts_s[rows])
        while len(repeated):
            shift_s = int(shifts_s[rows[repeated[0]]])
            is_same_hour = abs(series_s[repeated] - series_s[repeated[0]]) < shift_s
            indexes, repeated = repeated[is_same_hour], repeated[~is_same_hour]
            if (start := _find_step_back(series_s, indexes, shift_s)) is not None:
                result += rows[indexes[indexes >= start]].tolist()
            else:
                _, first_indexes = np.unique(series_s[indexes], return_index=True)
                result += rows[np.delete(indexes, first_indexes)].tolist()
                undecided_count += len(indexes)
    if undecided_count:
        add_note(
            f"the order of {undecided_count} row(s) does not show their pass of the hour that the end of "
            "summer time repeats: each time was read as summer time, and its repetition as standard time"
        )
    return result


def _is_newest_first(series_s: Times) -> bool:
    return bool((np.sign(np.diff(series_s)).sum() or series_s[-1] - series_s[0]) < 0)


def _find_step_back(series_s: Times, indexes: Times, shift_s: int) -> int | None:
    """Return the index after the one step, at or beside `indexes`, that is `shift_s` shorter than usual."""
    steps_s, first = np.diff(series_s), max(int(indexes[0]) - 1, 0)
    nearby_s = steps_s[first : indexes[-1] + 1]
    if not len(nearby_s) or (nearby_s < 0).sum() > 1 or nearby_s.min() <= -shift_s:
        return None
    if (nearby_s == nearby_s.min()).sum() > 1:  # Sorting by local time has interleaved the two passes.
        return None
    is_shorter = nearby_s.min() <= max(np.median(steps_s) - shift_s / 2, 0)
    return first + int(nearby_s.argmin()) + 1 if is_shorter else None
