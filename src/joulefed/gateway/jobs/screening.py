"""The readings behind observations, as jobs, scores and corrections get them.

Each function returns only the channels of its trainer.
"""

import math
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

import numpy as np

from joulefed.gateway.store.placements import Placement
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.plausibility import (
    STUCK_SPAN_S,
    ChannelDeclarations,
    compute_saturation_span,
    compute_screening_span,
    find_self_contained_ranges,
    screen_readings,
)
from joulefed.learning.series import Readings, Times, merge_readings, merge_windows

# A stuck run can lie mostly outside a window. This holds STUCK_ROW_COUNT readings that are 6 hours apart.
CONTEXT_S = 3 * STUCK_SPAN_S
MARGIN_S = 6 * 3600  # The context of all windows of a sensor, which are first read and screened together.
_MARGINS_S = np.array((-MARGIN_S, MARGIN_S))


def read_newest_rows(trainer: ChannelDeclarations, store: ReadingsStore, sensor_id: str) -> Readings:
    """Return as many of the sensor's newest rows as `screen_readings` needs to find its present faults."""
    span_s = compute_screening_span(trainer)
    rows = store.select_channels(store.read_newest(sensor_id, span_s), trainer.channel_names)
    if further_s := compute_saturation_span(trainer, rows):
        return store.select_channels(store.read_newest(sensor_id, span_s + further_s), trainer.channel_names)
    return rows


class _ContainedWindows(NamedTuple):
    rows: Readings  # Screened.
    other_times_s: Times  # Their windows need more context than MARGIN_S.


class WindowCache:
    """The screened windows of the last call for each placement, while their stored days are unchanged."""

    def __init__(self) -> None:
        self._entries: dict[Placement, tuple[object, _ContainedWindows]] = {}

    def keep_placements(self, placements: Iterable[Placement]) -> None:
        self._entries = {key: self._entries[key] for key in placements if key in self._entries}

    def read_contained_windows(
        self, trainer: ChannelDeclarations, store: ReadingsStore, placement: Placement, times_s: Times
    ) -> _ContainedWindows:
        sensor_id = placement.sensor.sensor_id
        error_count = store.error_count
        # First, so that a concurrent write leaves an outdated digest.
        digest = store.compute_digest(sensor_id, merge_windows(times_s, trainer.history_s) + _MARGINS_S)
        inputs = (digest, times_s.tobytes())
        cached_inputs, windows = self._entries.pop(placement, (None, None))
        if windows is None or cached_inputs != inputs:
            windows = _read_contained_windows(trainer, store, sensor_id, times_s, math.inf)
        if digest is not None and store.error_count == error_count:
            self._entries[placement] = (inputs, windows)
        return windows


def read_screened_windows(
    trainer: ChannelDeclarations,
    store: ReadingsStore,
    placement: Placement,
    times_s: Times,
    max_bytes: float = math.inf,
    cache: WindowCache | None = None,
) -> Readings:
    """Return the rows of `placement` in the `history_s` up to each of `times_s`. A faulty value is NaN.

    Past `max_bytes`, older windows may be left out.
    """
    sensor_id = placement.sensor.sensor_id
    if cache:
        rows, times_s = cache.read_contained_windows(trainer, store, placement, times_s)
    else:
        rows, times_s = _read_contained_windows(trainer, store, sensor_id, times_s, max_bytes)
    if len(times_s):
        mask = partial(mask_faulty_values, trainer, store, sensor_id)
        rows = merge_readings(
            rows, store.read_windows(sensor_id, times_s, trainer.history_s, max_bytes, mask)
        )
    return placement.select_rows(rows)


def _read_contained_windows(
    trainer: ChannelDeclarations, store: ReadingsStore, sensor_id: str, times_s: Times, max_bytes: float
) -> _ContainedWindows:
    parts = [Readings(np.empty(0, np.int64), np.empty((0, len(trainer.channel_names)), np.float32))]
    ranges_s = merge_windows(times_s, trainer.history_s)
    stored = store.read_days(sensor_id, ranges_s + _MARGINS_S, max_bytes)
    if stored is None:
        return _ContainedWindows(parts[0], times_s)
    stored = store.select_channels(stored, trainer.channel_names)
    is_contained = find_self_contained_ranges(trainer, stored, ranges_s, MARGIN_S)
    screened = screen_readings(trainer, stored).readings
    for start, stop in screened.times_s.searchsorted(ranges_s[is_contained], side="right").tolist():
        parts.append(Readings(screened.times_s[start:stop], screened.values[start:stop]))
    other_times_s = times_s[~is_contained[ranges_s[:, 1].searchsorted(times_s)]]
    return _ContainedWindows(merge_readings(*parts), other_times_s)


def mask_faulty_values(
    trainer: ChannelDeclarations, store: ReadingsStore, sensor_id: str, rows: Readings
) -> Readings:
    """Screen the consecutive `rows`, which have the store's channels, with the stored rows around them."""
    if not len(rows.times_s):
        return store.select_channels(rows, trainer.channel_names)
    after_s, until_s = int(rows.times_s[0]) - 1, int(rows.times_s[-1])

    def add_context(span_s: int) -> Readings:
        earlier = store.read_range(sensor_id, after_s - span_s, after_s)
        later = store.read_range(sensor_id, until_s, until_s + span_s)
        return store.select_channels(merge_readings(earlier, rows, later), trainer.channel_names)

    extended = add_context(CONTEXT_S)
    if further_s := compute_saturation_span(trainer, extended):
        extended = add_context(CONTEXT_S + further_s)
    screened = screen_readings(trainer, extended).readings
    times_s, values = screened.select_range(after_s, until_s)
    return Readings(times_s.copy(), values.copy())  # Views would keep the context in memory.
