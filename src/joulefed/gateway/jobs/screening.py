"""The readings behind observations, as jobs, scores and corrections get them."""

import math
from functools import partial

from joulefed.gateway.store.placements import Placement
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.plausibility import STUCK_SPAN_S, ChannelDeclarations, screen_readings
from joulefed.learning.series import Readings, Times, merge_readings

# A stuck run can lie mostly outside a window. This holds STUCK_ROW_COUNT readings that are 6 hours apart.
CONTEXT_S = 3 * STUCK_SPAN_S


def read_screened_windows(
    trainer: ChannelDeclarations,
    store: ReadingsStore,
    placement: Placement,
    times_s: Times,
    max_bytes: float = math.inf,
) -> Readings:
    """Return the rows of `placement` in the `history_s` up to each of `times_s`. A faulty value is NaN."""
    mask = partial(mask_faulty_values, trainer, store, placement.sensor.sensor_id)
    rows = store.read_windows(placement.sensor.sensor_id, times_s, trainer.history_s, max_bytes, mask)
    return placement.select_rows(rows)


def mask_faulty_values(
    trainer: ChannelDeclarations, store: ReadingsStore, sensor_id: str, rows: Readings
) -> Readings:
    """Screen the consecutive `rows` together with the stored rows before and after them."""
    if not len(rows.times_s):
        return rows
    after_s, until_s = int(rows.times_s[0]) - 1, int(rows.times_s[-1])
    earlier = store.read_range(sensor_id, after_s - CONTEXT_S, after_s)
    later = store.read_range(sensor_id, until_s, until_s + CONTEXT_S)
    screened = screen_readings(trainer, merge_readings(earlier, rows, later)).readings
    times_s, values = screened.select_range(after_s, until_s)
    return Readings(times_s.copy(), values.copy())  # Views would keep the context in memory.
