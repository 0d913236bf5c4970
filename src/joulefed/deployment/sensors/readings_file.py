"""Importing a CSV file of readings into a gateway's store, and undoing that."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import tzinfo
from pathlib import Path

import msgspec
import numpy as np

from joulefed.csv_files.ids import normalize_id, resolve_spellings
from joulefed.csv_files.last_line import (
    UnterminatedContent,
    describe_unterminated_content,
    read_complete_lines,
)
from joulefed.csv_files.readings import NoKnownSensorError, load_readings
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import Values
from joulefed.learning.plausibility import Mask, find_implausible_values
from joulefed.learning.series import MAX_TIME_S, Readings, subtract_readings
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.state_files import read_state_file

UNTERMINATED_FILE_NAME = "unterminated-imports.json"
MAX_UNTERMINATED_COUNT = 256


@dataclass
class ReadingsFile:
    gateway: GatewayConfig
    path: Path
    sensor_id: str | None  # The only sensor to read.
    mappings: Sequence[str]
    notes: list[str]
    time_zone: tzinfo | None = None

    def __post_init__(self) -> None:
        self._trainer = load_trainer(self.gateway.model)
        self._store = ReadingsStore(
            self.gateway.data_directory, self._trainer.channel_names, self.gateway.readings_quota_bytes
        )
        with FarmStore(self.gateway.data_directory) as farm_store:
            enrolled_ids = {record.sensor_id for record in farm_store.list_sensors()}
            enrolled_keys = set(map(normalize_id, enrolled_ids))
            self._retirement_times_s = {
                sensor_id: items[-1].time_s
                for sensor_id, items in farm_store.read_retirements().items()
                if normalize_id(sensor_id) not in enrolled_keys
            }
        self._enrolled_ids = enrolled_ids
        self._content: bytes | None = None

    def import_rows(self) -> dict[str, Readings]:
        """Store and return the readings. A missing or implausible value never replaces a usable one."""
        all_rows = self._load_complete_rows()
        by_sensor = self._remove_later_rows(all_rows)
        changed_count = 0
        with self._store:
            self._delete_truncated_values(all_rows)
            for sensor_id, readings in by_sensor.items():
                stored = self._read_stored_values(sensor_id, readings)
                is_stored = self._find_usable_values(stored)
                is_usable = self._find_usable_values(readings.values)
                changed_count += int((is_stored & is_usable & (stored != readings.values)).any(axis=1).sum())
                readings.values[is_stored & ~is_usable] = np.nan
            evicted_times_s = self._store.import_readings(by_sensor)
        if changed_count:
            self.notes.append(f"{self.path}: {changed_count} stored reading(s) now have other values")
        kept = {
            key: rows.select_range(evicted_times_s.get(key, -1), MAX_TIME_S)
            for key, rows in by_sensor.items()
        }
        if row_count := _count_rows(by_sensor) - _count_rows(kept):
            self.notes.append(
                f"{self.path}: skipped the {row_count} oldest row(s), which exceed "
                f"readings_quota_bytes={self.gateway.readings_quota_bytes}"
            )
        return {key: rows for key, rows in kept.items() if len(rows.times_s)}

    def delete_rows(self) -> tuple[int, int]:
        """Delete the values of each row whose values all are stored. Return their count, and the file's."""
        by_sensor = self._load_rows(allow_skipped_times=True)
        with self._store:
            deleted_count = self._store.delete_readings(by_sensor)
        return deleted_count, _count_rows(by_sensor)

    def _delete_truncated_values(self, by_sensor: dict[str, Readings]) -> None:
        """Delete what an import took from a last line that this file continues, and record its own."""
        content = self._content or b""
        path = self.gateway.data_directory / UNTERMINATED_FILE_NAME
        recorded = read_state_file(path, list[UnterminatedContent]) or []
        remaining = []
        for earlier in recorded:
            prefix = earlier.find_truncated_prefix(content)
            if prefix is None:
                remaining.append(earlier)
                continue
            earlier_file = replace(self, notes=[])
            earlier_file._content = prefix
            with suppress(InputError):  # That import had other options.
                wrong = {
                    key: subtract_readings(rows, by_sensor.get(key) or rows.select_range(0, 0))
                    for key, rows in earlier_file._load_rows(allow_skipped_times=True).items()
                }
                if self._store.delete_readings(wrong):
                    self.notes.append(f"{self.path}: deleted what an import took from an incomplete line")
        unterminated = describe_unterminated_content(content)
        if unterminated and unterminated not in remaining:
            remaining.append(unterminated)
        if remaining != recorded:
            with translate_errors(OSError, path):
                replace_file(path, msgspec.json.encode(remaining[-MAX_UNTERMINATED_COUNT:]))

    def _load_complete_rows(self) -> dict[str, Readings]:
        """A skipped last line can be the cause of an error, after which no note is printed."""
        line_notes: list[str] = []
        self._content = read_complete_lines(self.path, line_notes)
        self.notes += line_notes
        try:
            return self._load_rows(allow_skipped_times=False)
        except InputError as error:
            if not line_notes:
                raise
            raise InputError("; ".join([str(error), *line_notes])) from error

    def _load_rows(self, allow_skipped_times: bool) -> dict[str, Readings]:
        """A retired device may be broken, so its invalid rows must not refuse those of enrolled sensors."""
        note_count = len(self.notes)
        try:
            return self._parse_rows(self._enrolled_ids | self._retirement_times_s.keys(), allow_skipped_times)
        except InputError as error:
            if self._retirement_times_s:
                del self.notes[note_count:]
                with suppress(NoKnownSensorError):
                    by_sensor = self._parse_rows(self._enrolled_ids, allow_skipped_times)
                    self.notes.append(f"skipped the rows of all retired sensors, because of {error}")
                    return by_sensor
            raise

    def _parse_rows(self, known_ids: set[str], allow_skipped_times: bool) -> dict[str, Readings]:
        (default_id,) = resolve_spellings([self.sensor_id or self.path.stem], known_ids).values()
        by_sensor = load_readings(
            self.path,
            self._trainer,
            default_id,
            self.mappings,
            known_ids=[default_id] if self.sensor_id else known_ids,
            skip_unknown=True,
            farm_id=self.gateway.farm_id,
            latest_s=self._store.get_latest_time(),
            allow_skipped_times=allow_skipped_times,
            notes=self.notes,
            content=self._content,
            time_zone=self.time_zone,
        )
        if not by_sensor.keys() <= known_ids:
            raise InputError(
                f"sensor {default_id!r} is not enrolled on gateway {self.gateway.gateway_id!r}: "
                "run `sensor import` first, or name the file's sensor with --sensor"
            )
        return by_sensor

    def _remove_later_rows(self, by_sensor: dict[str, Readings]) -> dict[str, Readings]:
        """An export may go on listing a retired device, which may stand elsewhere by then."""
        selected = {}
        for sensor_id, readings in by_sensor.items():
            rows = readings.select_range(-1, self._retirement_times_s.get(sensor_id, MAX_TIME_S))
            if len(rows.times_s):
                selected[sensor_id] = rows
            if row_count := len(readings.times_s) - len(rows.times_s):
                self.notes.append(
                    f"{self.path}: skipped {row_count} row(s) from after the retirement of {sensor_id!r}"
                )
        if not selected:
            raise InputError(f"{self.notes[-1]}, and no other row is left: run `sensor import` first")
        return selected

    def _read_stored_values(self, sensor_id: str, readings: Readings) -> Values:
        """Return the stored values at the times of `readings`, with NaN where there is no row."""
        stored = self._store.read_range(sensor_id, int(readings.times_s[0]) - 1, int(readings.times_s[-1]))
        _, rows, stored_rows = np.intersect1d(readings.times_s, stored.times_s, return_indices=True)
        values = np.full_like(readings.values, np.nan)
        values[rows] = stored.values[stored_rows]
        return values

    def _find_usable_values(self, values: Values) -> Mask:
        is_usable: Mask = ~(np.isnan(values) | find_implausible_values(self._trainer, values))
        return is_usable


def _count_rows(by_sensor: dict[str, Readings]) -> int:
    return sum(len(rows.times_s) for rows in by_sensor.values())
