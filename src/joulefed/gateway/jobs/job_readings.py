"""The readings of a sensor: storing those in its requests, screening them, and selecting those of a job."""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
import structlog

from joulefed.gateway.config import MAX_READINGS_BYTES
from joulefed.gateway.jobs.screening import mask_faulty_values, read_newest_rows, read_screened_windows
from joulefed.gateway.store.farm_store import Retirement, SensorRecord
from joulefed.gateway.store.placements import Placement, find_current_placement
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.plausibility import ChannelDeclarations, screen_readings
from joulefed.learning.series import (
    MAX_TIME_S,
    Observations,
    Readings,
    Times,
    decode_readings,
    describe_readings,
    encode_readings,
    match_values,
    merge_readings,
)
from joulefed.learning.trainer import Trainer
from joulefed.protocol.sensor_messages import CheckInRequest, JobRefusedError, JobState, ReadingsUpload
from joulefed.protocol.sensor_readings import StoredReadings

UNKNOWN_MISSING_BYTES = 2**31 - 1  # The planner then budgets the sensor's `raw_bytes`.
# A repaired sensor that sends readings only in offloads needs a job to show that it works.
FAULT_EXPIRY_S = 24 * 3600

logger = structlog.get_logger()


@dataclass(frozen=True)
class JobReadings:
    store: ReadingsStore
    max_bytes: int  # Of one job's readings.
    get_retirements: Callable[[], dict[str, list[Retirement]]] = dict
    oldest_times_s: dict[str, int] = field(default_factory=dict)  # From each sensor's check-in; 0 if unknown.
    # The rows that a sensor has sent without a value that the store has from elsewhere.
    incomplete_rows: dict[str, Readings] = field(default_factory=dict)
    # The times of the stored rows that a sensor has left out of a range that it sent.
    omitted_times_s: dict[str, Times] = field(default_factory=dict)

    def store_check_in(self, sensor: SensorRecord, request: CheckInRequest, is_brief: bool = False) -> bool:
        """Store the recent readings, and return True if the store then holds `request.stored`.

        `is_brief` saves the comparison with the stored rows. If they differ, one later upload is whole.
        """
        sensor_id = sensor.sensor_id
        if request.recent_readings and is_brief:
            self._queue_encoded(sensor, request.recent_readings)
        elif request.recent_readings:
            self.store_encoded(sensor, request.recent_readings)
        self.oldest_times_s[sensor_id] = request.oldest_reading_unix_s
        return request.stored is not None and self._find_rows(sensor_id, request.stored) is not None

    def withdraw_values(self, sensor: SensorRecord, encoded: bytes) -> bool:
        """Queue the deletion of each stored value that `encoded` has. Return True if there is any."""
        rows = decode_readings(encoded, len(self.store.channel_names))
        rows = merge_readings(find_current_placement(sensor, self.get_retirements()).select_rows(rows))
        is_stored = match_values(rows, self.store.read_windows(sensor.sensor_id, rows.times_s, 0))
        if is_stored.any():
            values = np.where(is_stored, rows.values, np.float32(np.nan))
            self.store.queue_deletion(sensor.sensor_id, Readings(rows.times_s, values))
        return bool(is_stored.any())

    def select_covered(
        self, trainer: ChannelDeclarations, sensor: SensorRecord, history: Observations, is_offload: bool
    ) -> Observations:
        """Return the part of `history` within the sensor's readings, and for an offload the stored ones."""
        oldest_s, newest_s = self.oldest_times_s.get(sensor.sensor_id, 0), MAX_TIME_S
        if not (sensor.is_mqtt or oldest_s):
            return history
        if sensor.is_mqtt or is_offload:
            span_s = self.store.read_span(sensor.sensor_id)
            stored_oldest_s = max(int(span_s.min(initial=MAX_TIME_S)), self._get_retirement_time(sensor) + 1)
            oldest_s = stored_oldest_s if sensor.is_mqtt else min(oldest_s, stored_oldest_s)
            newest_s = int(span_s.max(initial=0)) if sensor.is_mqtt else newest_s
        return history.select_range(oldest_s + trainer.history_s - 1, newest_s)

    def collect_readings(
        self, trainer: ChannelDeclarations, sensor: SensorRecord, request: ReadingsUpload, times_s: Times
    ) -> bytes:
        """Store the upload, and return the newest `max_bytes` of readings for the observations at `times_s`.

        Raises JobRefusedError if the store has lost readings that an incremental upload omits.
        """
        sensor_id = sensor.sensor_id
        retired_s = self._get_retirement_time(sensor)
        if sensor.is_mqtt:  # The newest readings show any fault.
            readings = self.store.read_newest(sensor_id, trainer.history_s, self.max_bytes)
            readings = readings.select_range(retired_s, MAX_TIME_S)
        else:
            readings = self.store_encoded(sensor, request.readings)
        if request.stored is not None:
            if (stored := self._find_rows(sensor_id, request.stored)) is None:
                raise JobRefusedError(request.round_id, JobState.MISSING_READINGS, "the checksum differs")
            readings = merge_readings(stored, readings)
        if not len(readings.times_s) and 0 < self.oldest_times_s.get(sensor_id, 0) < MAX_TIME_S:
            # The checksum of a poll has differed, and the job's `upload_limit_bytes` holds no row.
            raise JobRefusedError(request.round_id, JobState.MISSING_READINGS, "no rows and no checksum")
        # From here on, the sensor's own rows count, and the store may have others.
        oldest_s = int(readings.times_s.min(initial=MAX_TIME_S))
        stored_channels = readings
        readings = self.store.select_channels(stored_channels, trainer.channel_names)
        if screen_readings(trainer, readings).is_usable:  # Otherwise the job fails, and names the fault.
            readings = mask_faulty_values(trainer, self.store, sensor_id, stored_channels)
        older_times_s = times_s[times_s - trainer.history_s < oldest_s]
        if len(older_times_s) and len(readings.times_s):
            placement = Placement(sensor, retired_s, oldest_s - 1)
            older = read_screened_windows(trainer, self.store, placement, older_times_s, self.max_bytes)
            readings = merge_readings(older, readings)
        return encode_readings(readings, self.max_bytes)

    def _get_retirement_time(self, sensor: SensorRecord) -> int:
        """Return the time up to which the stored rows of the sensor's id are those of earlier devices."""
        return max((item.time_s for item in self.get_retirements().get(sensor.sensor_id, ())), default=-1)

    def store_encoded(self, sensor: SensorRecord, encoded: bytes) -> Readings:
        readings, queued = self._queue_encoded(sensor, encoded)
        self._record_incomplete_rows(sensor.sensor_id, queued)
        self._record_omitted_times(sensor.sensor_id, queued.times_s)
        return readings

    def _queue_encoded(self, sensor: SensorRecord, encoded: bytes) -> tuple[Readings, Readings]:
        """Return the decoded rows, and those of them that are stored."""
        sensor_id = sensor.sensor_id
        readings = decode_readings(encoded, len(self.store.channel_names))
        # The gateway sets the sensor's clock, so a later row has a wrong time, unless the gateway's own
        # clock may be wrong. The store then withholds the row until its time.
        is_clock_confirmed = self.store.wall_clock.get_offset() is not None
        rows = readings.select_range(-1, self.store.get_latest_time() if is_clock_confirmed else MAX_TIME_S)
        if dropped_count := len(readings.times_s) - len(rows.times_s):
            logger.warning("readings_ahead_of_clock", sensor_id=sensor_id, dropped_count=dropped_count)
        # Earlier rows would enter the history of the plot on which the id was before.
        rows = find_current_placement(sensor, self.get_retirements()).select_rows(rows)
        self.store.queue_readings(sensor_id, rows)
        return readings, rows

    def _record_omitted_times(self, sensor_id: str, sent_times_s: Times) -> None:
        """Those rows stay stored, since they may be imported ones, but no checksum covers them."""
        if len(sent_times_s):
            after_s, until_s = int(sent_times_s[0]) - 1, int(sent_times_s[-1])
            stored = self.store.read_range(sensor_id, after_s, until_s, self.max_bytes)
            times_s = np.union1d(self.omitted_times_s.pop(sensor_id, sent_times_s), stored.times_s)
            times_s = times_s[times_s >= min(self.oldest_times_s.get(sensor_id, 0), after_s)]
            if len(omitted_s := np.setdiff1d(times_s, sent_times_s)):
                self.omitted_times_s[sensor_id] = omitted_s

    def _record_incomplete_rows(self, sensor_id: str, rows: Readings) -> None:
        """Without them, the sensor's checksum would never again match, and every upload would be whole."""
        times_s, values = merge_readings(self.incomplete_rows.pop(sensor_id, rows), rows)
        if len(incomplete_times_s := times_s[np.isnan(values).any(axis=1)]):
            after_s, until_s = int(incomplete_times_s[0]) - 1, int(incomplete_times_s[-1])
            stored = self.store.read_range(sensor_id, after_s, until_s, self.max_bytes)
            _, indexes, stored_indexes = np.intersect1d(times_s, stored.times_s, return_indices=True)
            is_filled = np.isnan(values[indexes]) & ~np.isnan(stored.values[stored_indexes])
            if len(indexes := indexes[is_filled.any(axis=1)]):
                self.incomplete_rows[sensor_id] = Readings(times_s[indexes], values[indexes])

    def _find_rows(self, sensor_id: str, expected: StoredReadings) -> Readings | None:
        span_s = (expected.oldest_unix_s - 1, expected.newest_unix_s)
        rows = self.store.read_range(sensor_id, *span_s, MAX_READINGS_BYTES)  # Of several uploads.
        if sensor_id in self.omitted_times_s:
            is_sent = ~np.isin(rows.times_s, self.omitted_times_s[sensor_id])
            rows = Readings(rows.times_s[is_sent], rows.values[is_sent])
        if incomplete := self.incomplete_rows.get(sensor_id):
            rows = merge_readings(rows, incomplete.select_range(*span_s))
        return rows if describe_readings(rows) == expected else None


class SensorHealth:
    """Screens a sensor's readings once per round, and again when a check-in adds to them."""

    def __init__(self, trainer: Trainer, store: ReadingsStore) -> None:
        self._trainer = trainer
        self._store = store
        self._results: dict[str, tuple[int | None, bool]] = {}  # (round_id, is_faulty)

    def is_faulty(
        self, sensor_id: str, round_id: int, has_new_readings: bool, is_brief: bool = False
    ) -> bool:
        """With `is_brief`, return the last result, and leave the screening to the next call."""
        screened_round_id, was_faulty = self._results.get(sensor_id, (None, False))
        if is_brief:
            self._results[sensor_id] = (None, was_faulty)
            return was_faulty
        if screened_round_id == round_id and not has_new_readings:
            return was_faulty
        readings = read_newest_rows(self._trainer, self._store, sensor_id)
        screened = screen_readings(self._trainer, readings)
        is_faulty = not screened.is_usable and (
            has_new_readings
            or int(readings.times_s[-1]) > self._store.wall_clock.get_unix_time() - FAULT_EXPIRY_S
        )
        if is_faulty and not was_faulty:
            logger.warning("sensor_faulty", sensor_id=sensor_id, fault=screened.fault)
        self._results[sensor_id] = (round_id, is_faulty)
        return is_faulty
