"""Storing the readings in a sensor's requests, and taking a job's readings from the store."""

from dataclasses import dataclass

import numpy as np

from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.series import (
    MAX_TIME_S,
    Observations,
    Readings,
    decode_readings,
    describe_readings,
    encode_readings,
    merge_readings,
)
from joulefed.protocol.sensor_messages import CheckInRequest, JobRefusedError, JobState, ReadingsUpload
from joulefed.protocol.sensor_readings import StoredReadings

UNKNOWN_MISSING_BYTES = 2**31 - 1  # The planner then budgets the sensor's `raw_bytes`.


@dataclass(frozen=True)
class JobReadings:
    store: ReadingsStore
    max_bytes: int  # Of the stored rows in one job.
    history_s: int

    def store_check_in(self, sensor_id: str, request: CheckInRequest) -> bool:
        """Store the recent readings, and return True if the store then holds `request.stored`."""
        if request.recent_readings:
            self._store_encoded(sensor_id, request.recent_readings)
        return request.stored is not None and self._find_rows(sensor_id, request.stored) is not None

    def store_upload(self, sensor_id: str, request: ReadingsUpload) -> bytes:
        """Store the upload, and return the readings of its job. Raises JobRefusedError if some are lost."""
        uploaded = self._store_encoded(sensor_id, request.readings)
        if request.stored is None:
            return request.readings
        if (stored := self._find_rows(sensor_id, request.stored)) is None:
            raise JobRefusedError(request.round_id, JobState.MISSING_READINGS, "the checksum differs")
        return encode_readings(merge_readings(stored, uploaded))

    def select_covered(self, sensor_id: str, observations: Observations) -> Observations:
        """Return those of `observations` that lie within the span of the sensor's stored readings."""
        span_s, times_s = self.store.read_span(sensor_id), observations.times_s
        is_covered = (times_s >= span_s.min(initial=MAX_TIME_S) + self.history_s) & (
            times_s <= span_s.max(initial=0)
        )
        return Observations(times_s[is_covered], observations.values[is_covered])

    def read_examples(self, sensor_id: str, observations: Observations) -> bytes:
        """Return the stored readings behind `observations`, and the newest, which show any fault."""
        times_s = np.append(observations.times_s, self.store.read_span(sensor_id)[-1:])
        return encode_readings(self.store.read_windows(sensor_id, times_s, self.history_s), self.max_bytes)

    def _store_encoded(self, sensor_id: str, encoded: bytes) -> Readings:
        readings = decode_readings(encoded, len(self.store.channel_names))
        self.store.queue_readings(sensor_id, readings)
        return readings

    def _find_rows(self, sensor_id: str, expected: StoredReadings) -> Readings | None:
        rows = self.store.read_range(
            sensor_id, expected.oldest_unix_s - 1, expected.newest_unix_s, self.max_bytes
        )
        return rows if describe_readings(rows) == expected else None
