"""The operator's directory of sensor configurations, which hold the sensors' secrets."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.parse import unquote

import msgspec

from joulefed.config import encode_config, load_config
from joulefed.errors import InputError, JoulefedError, translate_errors
from joulefed.gateway.store.database import inherit_directory_owner
from joulefed.gateway.store.label_periods import LabelPeriods
from joulefed.runtime.filenames import encode_file_name
from joulefed.runtime.fsync import replace_file, sync_path
from joulefed.runtime.locks import lock_directory
from joulefed.sensor.config import FileSensorConfig

WRITER_COUNT = 32
PERIODS_FILE_NAME = "label-periods.json"


class SensorFiles:
    """The files `root`/<farm_id>/<sensor_id>.toml."""

    def __init__(self, root: Path, farm_id: str) -> None:
        self.directory = root / encode_file_name(farm_id)

    def get_path(self, sensor_id: str, suffix: str = ".toml") -> Path:
        return self.directory / f"{encode_file_name(sensor_id)}{suffix}"

    def list_ids(self) -> list[str]:
        return [unquote(path.stem) for path in self.directory.glob("*.toml")]

    def find_config(self, sensor_id: str, *, include_retired: bool = False) -> FileSensorConfig | None:
        config = self._read_config(sensor_id, ".toml")
        return config or (self.find_retired_config(sensor_id) if include_retired else None)

    def find_retired_config(self, sensor_id: str) -> FileSensorConfig | None:
        return self._read_config(sensor_id, ".retired")

    def _read_config(self, sensor_id: str, suffix: str) -> FileSensorConfig | None:
        path = self.get_path(sensor_id, suffix)
        if not path.exists():
            return None
        config = load_config(path, FileSensorConfig)
        if config.sensor_id != sensor_id:
            raise InputError(f"{path} has sensor_id={config.sensor_id!r}, expected {sensor_id!r}")
        return config

    def is_id_reused(self, sensor_id: str) -> bool:
        """Return True if the sensor's present or next secret follows a retired one.

        An id that release 0.3.0 or earlier has reused has no `.reused` file: its periods are under that id.
        """
        return self.get_path(sensor_id, ".reused").exists() or (
            self.get_path(sensor_id, ".retired").exists() and not self.get_path(sensor_id).exists()
        )

    def store_config(self, config: FileSensorConfig) -> None:
        """Write `config` atomically, durably and with mode 0600."""
        if self.find_config(config.sensor_id) == config:  # Also detects ids that the file system conflates.
            return
        path = self.get_path(config.sensor_id)
        with translate_errors(OSError, self.directory, JoulefedError):
            self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            if self.is_id_reused(config.sensor_id):
                replace_file(self.get_path(config.sensor_id, ".reused"), b"")
            replace_file(path, encode_config(config, path))

    def store_configs(self, configs: Sequence[FileSensorConfig]) -> None:
        """Write concurrently, so that the fsync calls share commits, unless two ids may be one file."""
        is_distinct = len({config.sensor_id.casefold() for config in configs}) == len(configs)
        with ThreadPoolExecutor(WRITER_COUNT if is_distinct else 1) as executor:
            list(executor.map(self.store_config, configs))

    def read_label_periods(self) -> LabelPeriods:
        """Return the periods of the last enrollment, which `<farm>.labels.json` may lack."""
        if not (path := self.directory / PERIODS_FILE_NAME).exists():
            return LabelPeriods()
        with (
            translate_errors(OSError, path),
            translate_errors(
                (msgspec.DecodeError, UnicodeError), f"{path} is damaged, so restore or remove it"
            ),
        ):
            return msgspec.json.decode(path.read_bytes(), type=LabelPeriods)

    def store_label_periods(self, periods: LabelPeriods) -> None:
        """Merge `periods` into the file, which a concurrent import may have changed."""
        with lock_directory(self.directory):
            stored, merged = self.read_label_periods(), LabelPeriods()
            for source in (stored, periods):
                merged.add_periods(source)
            if merged != stored:
                with suppress(OSError):  # An import of unchanged sensors from a read-only directory succeeds.
                    replace_file(path := self.directory / PERIODS_FILE_NAME, msgspec.json.encode(merged))
                    inherit_directory_owner(path)

    def retire_config(self, sensor_id: str) -> None:
        """Rename the sensor's file, if it has one, so that no later import enrolls its secret again."""
        try:
            self.get_path(sensor_id).replace(self.get_path(sensor_id, ".retired"))
        except FileNotFoundError:
            return
        except OSError as error:
            raise JoulefedError(f"{self.directory}: {error.strerror}") from error
        sync_path(self.directory)
