"""The readings that sensors send with their check-ins. They serve the forecast and stay on the gateway."""

import asyncio
import time
from collections.abc import Container
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import structlog

from joulefed.gateway.hooks import GatewayHooks
from joulefed.learning.series import Readings, decode_readings, encode_readings
from joulefed.learning.trainer import Trainer

FILE_NAME = "recent-readings.bin"
MAX_ROW_COUNT = 2048  # Per sensor.
MAX_CLOCK_SKEW_S = 900

logger = structlog.get_logger()


class _ReadingsFile(msgspec.Struct):
    format_version: Literal[1]
    sensors: dict[str, bytes]


class RecentReadings(GatewayHooks):
    """Each sensor's last `trainer.history_s` of readings.

    Later check-ins replace them, so the file is written without fsync and a damaged one is ignored.
    """

    def __init__(self, data_directory: Path, trainer: Trainer) -> None:
        self._path = data_directory / FILE_NAME
        self._channel_count = len(trainer.channel_names)
        self._history_s = trainer.history_s
        self._is_dirty = False
        self.by_sensor = self._load_file()

    def record_readings(self, sensor_id: str, readings: bytes) -> None:
        # A row from a sensor's wrong clock would otherwise evict every correct row until its time came.
        latest_s = int(time.time()) + MAX_CLOCK_SKEW_S
        new = decode_readings(readings, self._channel_count).select_range(0, latest_s)
        if len(new.times_s) == 0:
            return
        old = self.by_sensor.get(sensor_id, new)
        times_s, rows = np.unique(np.concatenate((new.times_s, old.times_s)), return_index=True)
        is_kept = times_s >= times_s[-1] - self._history_s
        is_kept[:-MAX_ROW_COUNT] = False
        values = np.concatenate((new.values, old.values))[rows[is_kept]]
        self.by_sensor[sensor_id] = Readings(times_s[is_kept], values)
        self._is_dirty = True

    async def save_changes(self, enrolled_ids: Container[str]) -> None:
        """Drop the sensors that are not in `enrolled_ids`, and write the file if anything has changed."""
        kept = {sensor_id: rows for sensor_id, rows in self.by_sensor.items() if sensor_id in enrolled_ids}
        if not self._is_dirty and len(kept) == len(self.by_sensor):
            return
        self.by_sensor, self._is_dirty = kept, False
        try:
            await asyncio.to_thread(self._write_file, kept.copy())
        except OSError as error:
            self._is_dirty = True
            logger.warning("recent_readings_not_stored", error=str(error))

    def _write_file(self, by_sensor: dict[str, Readings]) -> None:
        sensors = {sensor_id: encode_readings(readings) for sensor_id, readings in by_sensor.items()}
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.touch(mode=0o600)
        temporary_path.write_bytes(msgspec.msgpack.encode(_ReadingsFile(1, sensors)))
        temporary_path.replace(self._path)

    def _load_file(self) -> dict[str, Readings]:
        try:
            sensors = msgspec.msgpack.decode(self._path.read_bytes(), type=_ReadingsFile).sensors
            return {
                sensor_id: decode_readings(data, self._channel_count) for sensor_id, data in sensors.items()
            }
        except FileNotFoundError:
            return {}
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("recent_readings_ignored", path=str(self._path), error=str(error))
            return {}
