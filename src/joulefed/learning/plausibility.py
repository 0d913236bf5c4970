"""Detection of readings that only a faulty sensor gives: values out of range, and stuck channels."""

import math
from collections.abc import Mapping
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from joulefed.errors import InputError
from joulefed.learning.blocks import Values
from joulefed.learning.series import Readings, Times

# A channel is stuck if it repeats one value in this many consecutive readings, over this span.
STUCK_ROW_COUNT = 12
STUCK_SPAN_S = 24 * 3600
# What a gap of STUCK_SPAN_S or more adds to a run's span. A job's rows are windows that can be weeks apart.
COUNTED_GAP_S = 3 * 3600
MAX_FAULTY_FRACTION = 0.25  # Of a usable sensor's rows in its newest `history_s`.

Mask = NDArray[np.bool_]


class ChannelRange(NamedTuple):
    """The values that a working sensor reports. A plain (lowest, highest) pair is also accepted."""

    lowest: float
    highest: float
    # From this value up, and at either limit, a channel can be constant for days: fog, or no rain.
    saturation: float = math.inf
    # A file with many days above this mean is taken to be in another unit.
    highest_daily_mean: float = math.inf
    # A value from `saturation` up is stuck once it has been repeated for this long.
    max_saturated_s: float = math.inf


class ChannelDeclarations(Protocol):
    """The members of `Trainer` that describe readings, besides the optional `channel_ranges`."""

    @property
    def channel_names(self) -> tuple[str, ...]: ...

    @property
    def history_s(self) -> int: ...


class ScreenedReadings(NamedTuple):
    readings: Readings  # With NaN for each implausible or stuck value.
    fault: str | None  # Describes the last such value, if it is in the newest `history_s`.
    is_usable: bool  # False if the sensor must neither train nor count towards a forecast.


def get_channel_ranges(trainer: ChannelDeclarations) -> dict[int, ChannelRange]:
    """Return the ranges that `trainer.channel_ranges` states, by channel index, or raise InputError."""
    stated: Mapping[str, tuple[float, float]] = getattr(trainer, "channel_ranges", {})
    try:
        ranges = {trainer.channel_names.index(name): ChannelRange(*limits) for name, limits in stated.items()}
        if all(limits.lowest < limits.highest for limits in ranges.values()):
            return ranges
    except (AttributeError, TypeError, ValueError):
        pass
    raise InputError(
        f"channel_ranges={stated!r} does not map names of channel_names={trainer.channel_names} "
        "to (lowest, highest)"
    )


def find_implausible_values(trainer: ChannelDeclarations, values: Values) -> Mask:
    """Return which of `values` (n, channel_count) are outside their channel's range. NaN is not."""
    is_implausible = np.zeros(values.shape, np.bool_)
    for channel, (lowest, highest, *_) in get_channel_ranges(trainer).items():
        is_implausible[:, channel] = (values[:, channel] < lowest) | (values[:, channel] > highest)
    return is_implausible


def compute_screening_span(trainer: ChannelDeclarations) -> int:
    """Return the span of a sensor's newest readings that `screen_readings` needs to find its faults."""
    return trainer.history_s + STUCK_SPAN_S


def compute_saturation_span(trainer: ChannelDeclarations, readings: Readings) -> int:
    """Return the further seconds of rows that it takes to judge a saturated run in `readings`, or 0."""
    span_s = 0
    for channel, limits in get_channel_ranges(trainer).items():
        is_saturated = readings.values[:, channel] >= limits.saturation
        if math.isfinite(limits.max_saturated_s) and is_saturated.any():
            is_repeated = _find_stuck_rows(readings, channel, limits._replace(max_saturated_s=STUCK_SPAN_S))
            if is_repeated[is_saturated].any():
                span_s = max(span_s, int(limits.max_saturated_s))
    return span_s


def screen_readings(trainer: ChannelDeclarations, readings: Readings) -> ScreenedReadings:
    """Mask one sensor's faulty values. It is unusable if the newest row, or many recent rows, have one."""
    times_s, values = readings
    ranges = get_channel_ranges(trainer)
    is_implausible = find_implausible_values(trainer, values)
    is_faulty = is_implausible.copy()
    for channel, limits in ranges.items():
        is_faulty[:, channel] |= _find_stuck_rows(readings, channel, limits)
    if not is_faulty.any():
        return ScreenedReadings(readings, None, True)

    masked = Readings(times_s, np.where(is_faulty, np.float32(np.nan), values))
    is_recent = times_s >= times_s[-1] - trainer.history_s
    faulty_rows = np.flatnonzero(is_faulty.any(axis=1) & is_recent)
    if len(faulty_rows) == 0:
        return ScreenedReadings(masked, None, True)
    row = faulty_rows[-1]
    channel = int(is_faulty[row].argmax())
    name, value, limits = trainer.channel_names[channel], values[row, channel], ranges[channel]
    fault = f"{name} is stuck at {value:g}"
    if is_implausible[row, channel]:
        fault = f"{name}={value:g} is outside the plausible range {limits.lowest:g} to {limits.highest:g}"
    is_usable = row < len(times_s) - 1 and len(faulty_rows) <= MAX_FAULTY_FRACTION * is_recent.sum()
    return ScreenedReadings(masked, fault, bool(is_usable))


def find_self_contained_ranges(
    trainer: ChannelDeclarations, readings: Readings, ranges_s: Times, margin_s: int
) -> Mask:
    """Return which of `ranges_s` (n, 2), as (after, until), need no rows beyond `margin_s` to be screened.

    That is so if every run that reaches into the range ends within the margin, or cannot be stuck.
    """
    is_contained = np.ones(len(ranges_s), np.bool_)
    bounds_s = ranges_s.repeat(2, axis=1) + np.array((-margin_s, 0, 0, margin_s))
    for channel, limits in get_channel_ranges(trainer).items():
        values = readings.values[:, channel]
        is_plausible = (values >= limits.lowest) & (values <= limits.highest)
        values = values[is_plausible]
        indexes = readings.times_s[is_plausible].searchsorted(bounds_s, side="right")
        rows = np.flatnonzero(indexes[:, 1] < indexes[:, 2])
        indexes = indexes[rows] - (0, 0, 1, 1)  # The first and last rows of the margins and the range.
        run_ids = np.flatnonzero(values[1:] != values[:-1]).searchsorted(indexes)
        is_open = run_ids[:, ::3] == run_ids[:, 1:3]
        is_open &= _get_stuck_spans(values[indexes[:, 1:3]], limits) < math.inf
        is_contained[rows] &= ~is_open.any(axis=1)
    return is_contained


def find_newest_complete_time(readings: Readings) -> int:
    """Return the time of the newest row with every channel that has any value. `readings` is not empty.

    If no row has them all, return the newest time that each of those channels reaches.
    """
    is_present = ~np.isnan(readings.values)
    is_present = is_present[:, is_present.any(axis=0)]
    if len(times_s := readings.times_s[is_present.all(axis=1)]):
        return int(times_s[-1])
    return min(int(readings.times_s[column][-1]) for column in is_present.T)


def _find_stuck_rows(readings: Readings, channel: int, limits: ChannelRange) -> Mask:
    """A missing or implausible value does not end a run."""
    values = readings.values[:, channel]
    is_stuck: Mask = (values >= limits.lowest) & (values <= limits.highest)
    rows = np.flatnonzero(is_stuck)
    is_stuck[rows] = _find_stuck_values(readings.times_s[rows], values[rows], limits)
    return is_stuck


def _find_stuck_values(times_s: Times, values: Values, limits: ChannelRange) -> Mask:
    is_change = values[1:] != values[:-1]
    repeats = np.flatnonzero(~is_change)
    step = STUCK_ROW_COUNT - 2  # From the first to the last repeat of the shortest stuck run.
    if not (repeats[step:] - repeats[:-step] == step).any():
        return np.zeros(len(values), np.bool_)
    starts = np.flatnonzero(np.append(True, is_change))
    row_counts = np.diff(starts, append=len(values))
    gaps_s = np.diff(times_s, prepend=times_s[0])
    elapsed_s = np.where(gaps_s < STUCK_SPAN_S, gaps_s, COUNTED_GAP_S).cumsum()
    spans_s, run_values = elapsed_s[starts + row_counts - 1] - elapsed_s[starts], values[starts]
    is_stuck: Mask = (row_counts >= STUCK_ROW_COUNT) & (spans_s >= _get_stuck_spans(run_values, limits))
    return is_stuck.repeat(row_counts)


def _get_stuck_spans(values: Values, limits: ChannelRange) -> NDArray[np.float64]:
    """Return the span from which a run of each of `values` is stuck; infinite if it never is."""
    spans_s = np.where((values > limits.lowest) & (values < limits.highest), STUCK_SPAN_S, math.inf)
    return np.where(values >= limits.saturation, limits.max_saturated_s, spans_s)
