"""The hardware of `sensor run`: readings from a CSV file, state in a JSON file, and a constant gauge."""

import random
import time
from contextlib import suppress
from typing import Annotated

import msgspec
import numpy as np
import structlog

from joulefed.clock import Clock
from joulefed.csv_files.ids import normalize_id
from joulefed.csv_files.last_line import (
    LINE_BREAKS,
    UnterminatedContent,
    describe_unterminated_content,
    is_being_written,
    remove_unterminated_line,
)
from joulefed.csv_files.readings import load_sensor_readings
from joulefed.csv_files.spreadsheet import read_content
from joulefed.csv_files.time_zones import parse_zone_option
from joulefed.errors import InputError, JoulefedError, translate_errors
from joulefed.learning.plausibility import ChannelDeclarations
from joulefed.learning.series import (
    MAX_TIME_S,
    Readings,
    Times,
    count_fitting_rows,
    decode_readings,
    encode_readings,
    merge_readings,
    subtract_readings,
)
from joulefed.protocol.messages import Decision, SensorProfile
from joulefed.protocol.sensor_messages import MAX_RECENT_READINGS_BYTES, CheckInReply, JobState
from joulefed.runtime.fsync import replace_file
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.hardware import EnergyMeasurement, PersistentState

FORMAT_VERSION = 1
BOOT_COUNT_EPOCH_UNIX_S = 1_735_689_600  # 2025-01-01; seconds since then fit 31 bits until 2093.
MAX_CORRECTED_ROW_COUNT = 4
MIN_FILE_AGE_S = 10.0  # Real seconds without a change, after which a last line needs no newline.

logger = structlog.get_logger()


class _StateFile(msgspec.Struct, omit_defaults=True):
    format_version: int
    state: PersistentState
    corrected_times_s: tuple[Annotated[int, msgspec.Meta(ge=0, le=MAX_TIME_S)], ...] = ()
    unterminated: UnterminatedContent | None = None
    withdrawals: dict[str, bytes] = {}


class FileHardware:
    """Rereads `readings_file` whenever it changes, so that a data logger can append to it."""

    def __init__(self, config: FileSensorConfig, trainer: ChannelDeclarations) -> None:
        self._config = config
        self._trainer = trainer
        self._clock = Clock(config.time_scale)
        self._state = PersistentState()
        self._file_version: tuple[int, int] | None = None
        self._recent_row_count = count_fitting_rows(MAX_RECENT_READINGS_BYTES, len(trainer.channel_names))
        self._corrected_times_s: Times = np.zeros(0, np.int64)
        self._unterminated: UnterminatedContent | None = None  # Of `_readings`.
        self._withdrawals: dict[str, bytes] = {}  # Encoded readings, by gateway id.
        self._saved_content: bytes | None = None  # Of `state_file`, at the last `save_state`.
        self._content = b""  # Of the last valid file.
        self._is_newline_required = False
        self._is_newline_omitted = False
        self._is_writer_awaited = False  # The last line is left out until the file's writer has finished.
        self._farm_id = config.farm_id  # Otherwise the gateway's, if it has named one.
        self._has_farm_reply = False
        self._file_farm_ids: set[str] = set()  # Normalized. A valid file has at most one.
        self._readings = self._load_readings()

    async def wait_for_power(self) -> None:
        """Return at once: a running process has power."""

    def load_state(self) -> PersistentState:
        """Read `state_file`. The wall clock keeps `boot_count` increasing if that file is old or absent."""
        path = self._config.state_file
        try:
            stored = msgspec.json.decode(path.read_bytes(), type=_StateFile)
        except FileNotFoundError:
            stored = _StateFile(FORMAT_VERSION, PersistentState())
        except (OSError, msgspec.DecodeError) as error:
            raise InputError(f"state_file={path}: {error}") from error
        if stored.format_version != FORMAT_VERSION:
            raise InputError(f"{path} has format version {stored.format_version}, expected {FORMAT_VERSION}")
        self._add_corrected_times(np.array(stored.corrected_times_s, np.int64))
        gateway_ids = {gateway.gateway_id for gateway in self._config.gateways}
        self._withdrawals |= {key: stored.withdrawals[key] for key in stored.withdrawals.keys() & gateway_ids}
        self._withdraw_truncated_values(stored.unterminated, self._content, self._readings)
        boot_count = max(stored.state.boot_count, int(time.time()) - BOOT_COUNT_EPOCH_UNIX_S)
        return msgspec.structs.replace(stored.state, boot_count=boot_count)

    def save_state(self, state: PersistentState) -> None:
        path = self._config.state_file
        content = self._encode_state(state)
        with translate_errors(OSError, f"cannot write state_file={path}", JoulefedError):
            path.parent.mkdir(parents=True, exist_ok=True)
            replace_file(path, content, path.with_name(f"{path.name}.tmp"))
        self._state = state
        self._saved_content = content

    def _encode_state(self, state: PersistentState) -> bytes:
        times_s = tuple(self._corrected_times_s.tolist())
        return msgspec.json.encode(
            _StateFile(FORMAT_VERSION, state, times_s, self._unterminated, self._withdrawals)
        )

    async def sleep(self, duration_s: float) -> None:
        await self._clock.sleep(duration_s)

    async def sleep_until_round(self, round_id: int, opening_after_s: float) -> None:
        await self._clock.sleep(max(opening_after_s, 0.0) + random.uniform(0, self._config.wake_window_s))

    def get_profile(self) -> SensorProfile:
        return SensorProfile(*(getattr(self._config, name) for name in SensorProfile.__struct_fields__))

    def measure_energy(self) -> EnergyMeasurement:
        level, unit = self._config.get_energy_level()
        return EnergyMeasurement(level, 0.0, self._state.started_round_id, unit)

    def measure_goodput(self) -> dict[str, float]:
        return {gateway.gateway_id: gateway.goodput_bps for gateway in self._config.gateways}

    def read_readings(self) -> bytes:
        return encode_readings(self._reload_readings(), self._config.raw_bytes)

    def get_oldest_reading_time(self) -> int:
        times_s = decode_readings(self.read_readings(), len(self._trainer.channel_names)).times_s
        return int(times_s.min(initial=MAX_TIME_S))

    def read_recent_readings(self) -> bytes:
        """Return the corrected rows, and the newest others that fit."""
        times_s, values = self._reload_readings()
        by_priority = np.isin(times_s, self._corrected_times_s).argsort(kind="stable")[::-1]
        rows = np.sort(by_priority[: self._recent_row_count])
        return encode_readings(Readings(times_s[rows], values[rows]))

    def needs_farm_id(self) -> bool:
        if self._farm_id is None:
            self._reload_readings()
        return self._farm_id is None and bool(self._file_farm_ids)

    def set_farm_id(self, farm_id: str | None) -> None:
        self._farm_id, self._has_farm_reply = farm_id, True

    def get_withdrawals(self) -> dict[str, bytes]:
        return self._withdrawals.copy()

    def confirm_withdrawal(self, gateway_id: str) -> None:
        del self._withdrawals[gateway_id]
        self._save_changes()

    def count_upload_bytes(self, gateway_id: str, payload_bytes: int) -> int:
        return payload_bytes

    async def send_message(self) -> None:
        """Do nothing: the operating system drives the radio."""

    async def transmit_bytes(self, gateway_id: str, byte_count: int) -> None:
        """Do nothing: the operating system drives the radio."""

    async def receive_bytes(self, gateway_id: str, byte_count: int) -> None:
        """Do nothing: the operating system drives the radio."""

    async def power_training(self) -> None:
        """Do nothing: the processor is always on."""

    def record_reply(self, reply: CheckInReply) -> None:
        logger.info(
            "checked_in",
            round_id=reply.round_id,
            mode=reply.decision.mode.name.lower(),
            reason=reply.decision.reason.name.lower(),
            last_job_round_id=reply.last_job.round_id,
            last_job_state=reply.last_job.state.name.lower(),
            last_job_detail=reply.last_job.detail,
        )

    def start_job(self, round_id: int, decision: Decision) -> None:
        logger.info("job_started", round_id=round_id, estimated_j=decision.estimated_j)

    def end_job(self, round_id: int, state: JobState) -> None:
        logger.info("job_ended", round_id=round_id, state=state.name.lower())

    def _load_readings(self) -> Readings:
        path = self._config.readings_file
        content = read_content(path)
        is_newline_required, is_terminated = self._requires_newline(content), content.endswith(LINE_BREAKS)
        is_undecided = not (is_terminated or is_newline_required)
        is_newline_omitted = is_undecided and self._omits_newline(content)
        is_awaited = is_undecided and is_being_written(path, MIN_FILE_AGE_S)
        lines = remove_unterminated_line(content) if is_newline_required or is_awaited else content
        try:
            readings = self._parse_readings(lines)
        except InputError:
            if not is_awaited:
                raise
            readings = self._parse_readings(content)  # That line has the only row.
            if is_newline_omitted:  # The next replacement can come before MIN_FILE_AGE_S, every time.
                lines, is_awaited = content, False
            else:
                readings = readings.select_range(0, 0)
        if len(lines) < len(content):
            logger.info("last_line_awaits_newline", readings_file=str(path))
        elif not is_terminated:  # The line may be completed while the sensor is stopped.
            self._add_corrected_times(readings.times_s[-1:])
        self._withdraw_truncated_values(self._unterminated, content, readings)
        self._unterminated = describe_unterminated_content(lines)
        self._content, self._is_newline_required = content, is_newline_required
        self._is_writer_awaited, self._is_newline_omitted = is_awaited, is_newline_omitted
        return readings

    def _withdraw_truncated_values(
        self, earlier: UnterminatedContent | None, content: bytes, readings: Readings
    ) -> None:
        """If `content` continues a last line that was read, withdraw the values that its `readings` lack."""
        prefix = earlier.find_truncated_prefix(content) if earlier else None
        if prefix is None:
            return
        farm_ids = self._file_farm_ids
        with suppress(InputError):  # The configuration has changed since, or the state file is damaged.
            wrong = subtract_readings(self._parse_readings(prefix), readings)
            for gateway in self._config.gateways if len(wrong.times_s) else ():
                pending = self._withdrawals.get(gateway.gateway_id) or encode_readings(wrong)
                merged = merge_readings(decode_readings(pending, wrong.values.shape[1]), wrong)
                self._withdrawals[gateway.gateway_id] = encode_readings(merged, MAX_RECENT_READINGS_BYTES)
        self._file_farm_ids = farm_ids

    def _parse_readings(self, content: bytes) -> Readings:
        config = self._config
        farm_ids: set[str] = set()
        readings = load_sensor_readings(
            config.readings_file,
            self._trainer,
            config.sensor_id,
            config.columns or (),
            config.farm_id,
            content,
            farm_ids,
            parse_zone_option(config.time_zone) if config.time_zone else None,
        )
        self._file_farm_ids = farm_ids
        return readings

    def _requires_newline(self, content: bytes) -> bool:
        """Return True if the file's changes show that a last line without a newline is incomplete.

        A writer that omits the final newline starts each addition with one. A replaced file shows nothing.
        """
        shorter, longer = sorted((self._content, content), key=len)
        if not shorter or not longer.startswith(shorter):
            return False
        next_byte = longer[len(shorter) : len(shorter) + 1]
        return self._is_newline_required or next_byte not in (b"", *LINE_BREAKS)

    def _omits_newline(self, content: bytes) -> bool:
        """Return True if the unterminated `content` has replaced a file that was unterminated too."""
        if self._is_newline_required or self._content.endswith(LINE_BREAKS):
            return False
        shorter, longer = sorted((self._content, content), key=len)
        return self._is_newline_omitted or not longer.startswith(shorter)

    def _record_corrections(self, readings: Readings) -> None:
        """Record the newest rows that have other values in `readings`, as a line that was incomplete has."""
        times_s, rows, earlier_rows = np.intersect1d(
            readings.times_s, self._readings.times_s, assume_unique=True, return_indices=True
        )
        values = readings.values[rows]
        is_changed = ((values != self._readings.values[earlier_rows]) & ~np.isnan(values)).any(axis=1)
        self._add_corrected_times(times_s[is_changed])

    def _add_corrected_times(self, times_s: Times) -> None:
        max_count = min(MAX_CORRECTED_ROW_COUNT, self._recent_row_count // 2)
        self._corrected_times_s = np.union1d(self._corrected_times_s, times_s)[::-1][:max_count]

    def _reload_readings(self) -> Readings:
        """Return the file's readings, or the last valid ones while it is being rewritten."""
        path = self._config.readings_file
        try:
            metadata = path.stat()
            if (file_version := (metadata.st_mtime_ns, metadata.st_size)) != self._file_version or (
                self._is_writer_awaited and not is_being_written(path, MIN_FILE_AGE_S)
            ):
                readings = self._load_readings()
                self._record_corrections(readings)
                self._readings, self._file_version = readings, file_version
        except (OSError, InputError) as error:
            logger.warning("readings_not_reloaded", error=str(error))
        self._save_changes()
        return self._readings if self._is_own_farm() else self._readings.select_range(0, 0)

    def _is_own_farm(self) -> bool:
        """Return False if the file names another farm, or any farm before the gateway has answered."""
        if self._farm_id is None:
            return self._has_farm_reply or not self._file_farm_ids
        if other_ids := self._file_farm_ids - {normalize_id(self._farm_id)}:
            logger.warning(
                "readings_of_another_farm",
                error=f"{self._config.readings_file} has farm_id={min(other_ids)!r}, expected the gateway's "
                f"{self._farm_id!r}: replace the file, or set farm_id in the sensor's configuration",
            )
        return not other_ids

    def _save_changes(self) -> None:
        """Persist what corrects a possibly incomplete row, before the row is sent."""
        if self._saved_content in (None, self._encode_state(self._state)):
            return
        try:
            self.save_state(self._state)
        except JoulefedError as error:
            logger.warning("corrected_times_not_saved", error=str(error))
