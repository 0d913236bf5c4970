"""Incremental uploads: which of its readings a sensor still has to send to each gateway. No I/O."""

from typing import NamedTuple

from joulefed.learning.series import (
    MAX_TIME_S,
    Readings,
    count_fitting_rows,
    decode_readings,
    describe_readings,
    encode_readings,
)
from joulefed.protocol.sensor_readings import StoredReadings

_NOTHING_STORED_S = -1


class CheckInReadings(NamedTuple):
    recent: bytes
    stored: StoredReadings | None  # What the gateway should hold once it has stored `recent`.
    missing_bytes: int


class UploadReadings(NamedTuple):
    encoded: bytes
    stored: StoredReadings | None
    newest_s: int  # Of the stored and the encoded rows.


class UploadCursors:
    """The time up to which each gateway is assumed to hold the sensor's readings.

    A gateway verifies each assumption by its checksum, so no cursor needs to survive a brown-out. `history`
    arguments are the encoded readings of a whole job.
    """

    def __init__(self, channel_count: int) -> None:
        self._channel_count = channel_count
        self._cursors_s: dict[str, int] = {}

    def prepare_check_in(self, gateway_id: str, history: bytes, recent: bytes) -> CheckInReadings:
        """After a boot, this assumes that the gateway holds everything."""
        readings = decode_readings(history, self._channel_count)
        cursor_s = self._cursors_s.get(gateway_id, MAX_TIME_S)
        if recent and gateway_id in self._cursors_s:
            new_rows = decode_readings(recent, self._channel_count).select_range(cursor_s, MAX_TIME_S)
            recent = encode_readings(new_rows) if len(new_rows.times_s) else b""
            if recent == encode_readings(readings.select_range(cursor_s, MAX_TIME_S)):
                cursor_s = MAX_TIME_S
        missing = encode_readings(readings.select_range(cursor_s, MAX_TIME_S))
        return CheckInReadings(recent, describe_readings(readings.select_range(-1, cursor_s)), len(missing))

    def prepare_upload(self, gateway_id: str, history: bytes, limit_bytes: int) -> UploadReadings:
        """Return the oldest missing rows that fit `limit_bytes`, so that the gateway's rows have no gap."""
        readings = decode_readings(history, self._channel_count)
        cursor_s = self._cursors_s.get(gateway_id, _NOTHING_STORED_S)
        row_count = count_fitting_rows(limit_bytes, self._channel_count)
        times_s, values = readings.select_range(cursor_s, MAX_TIME_S)
        return UploadReadings(
            encode_readings(Readings(times_s[:row_count], values[:row_count])),
            describe_readings(readings.select_range(-1, cursor_s)),
            int(times_s[:row_count].max(initial=cursor_s)),
        )

    def set_cursor(self, gateway_id: str, newest_s: int | None) -> None:
        """Record the gateway's answer. None means that it lacks what was assumed."""
        self._cursors_s[gateway_id] = _NOTHING_STORED_S if newest_s is None else newest_s
