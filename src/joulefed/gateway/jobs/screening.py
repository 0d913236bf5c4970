"""The readings behind observations, as jobs, scores and corrections get them.

Each function returns only the channels of its trainer.
"""

import math
from functools import partial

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


def read_newest_rows(trainer: ChannelDeclarations, store: ReadingsStore, sensor_id: str) -> Readings:
    """Return as many of the sensor's newest rows as `screen_readings` needs to find its present faults."""
    span_s = compute_screening_span(trainer)
    rows = store.select_channels(store.read_newest(sensor_id, span_s), trainer.channel_names)
    if further_s := compute_saturation_span(trainer, rows):
        return store.select_channels(store.read_newest(sensor_id, span_s + further_s), trainer.channel_names)
    return rows


def read_screened_windows(
    trainer: ChannelDeclarations,
    store: ReadingsStore,
    placement: Placement,
    times_s: Times,
    max_bytes: float = math.inf,
) -> Readings:
    """Return the rows of `placement` in the `history_s` up to each of `times_s`. A faulty value is NaN.

    Past `max_bytes`, older windows may be left out.
    """
    sensor_id = placement.sensor.sensor_id
    ranges_s = merge_windows(times_s, trainer.history_s)
    parts = []
    if stored := store.read_days(sensor_id, ranges_s + np.array((-MARGIN_S, MARGIN_S)), max_bytes):
        stored = store.select_channels(stored, trainer.channel_names)
        is_contained = find_self_contained_ranges(trainer, stored, ranges_s, MARGIN_S)
        screened = screen_readings(trainer, stored).readings
        bounds = screened.times_s.searchsorted(ranges_s[is_contained], side="right").tolist()
        parts = [
            Readings(screened.times_s[start:stop], screened.values[start:stop]) for start, stop in bounds
        ]
        times_s = times_s[~is_contained[ranges_s[:, 1].searchsorted(times_s)]]
    if len(times_s) or not parts:
        mask = partial(mask_faulty_values, trainer, store, sensor_id)
        parts.append(store.read_windows(sensor_id, times_s, trainer.history_s, max_bytes, mask))
    return placement.select_rows(merge_readings(*parts))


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
