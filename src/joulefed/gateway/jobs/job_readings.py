"""Storing the readings in a sensor's requests, and completing an incremental upload from the store."""

from dataclasses import dataclass

from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.series import (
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

    def _store_encoded(self, sensor_id: str, encoded: bytes) -> Readings:
        readings = decode_readings(encoded, len(self.store.channel_names))
        self.store.queue_readings(sensor_id, readings)
        return readings

    def _find_rows(self, sensor_id: str, expected: StoredReadings) -> Readings | None:
        rows = self.store.read_range(
            sensor_id, expected.oldest_unix_s - 1, expected.newest_unix_s, self.max_bytes
        )
        return rows if describe_readings(rows) == expected else None
