"""The enrolled sensors and the observations of one gateway. A running gateway reloads them on change."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from joulefed.errors import InputError
from joulefed.gateway.store.database import Database
from joulefed.learning.series import MAX_OBSERVATION_COUNT, MAX_TIME_S, Observations, encode_observations
from joulefed.protocol.fields import Count, Name
from joulefed.protocol.sensor_energy import EnergyStorage
from joulefed.protocol.sensor_keys import Algorithm, compute_key_id

_MAX_VALUE = float(np.finfo(np.float32).max)
_MIGRATIONS = [
    """
CREATE TABLE IF NOT EXISTS sensors (
    sensor_id TEXT PRIMARY KEY, key_id BLOB NOT NULL UNIQUE, record BLOB NOT NULL
);
CREATE TABLE IF NOT EXISTS observations (
    plot_id TEXT NOT NULL, time_s INTEGER NOT NULL, value REAL NOT NULL, PRIMARY KEY (plot_id, time_s)
) WITHOUT ROWID;
""",
]


class SensorRecord(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What one gateway holds about one sensor."""

    sensor_id: Name
    plot_id: str
    blocks: bytes  # uint32 (k,), little-endian, strictly increasing.
    master_secret: bytes  # derive_master_secret(sensor_secret, gateway_id, key_generation)
    key_generation: Count = 0
    algorithm: Algorithm = Algorithm.CCM
    energy: EnergyStorage = EnergyStorage()
    is_mqtt: bool = False  # The sensor speaks no CoAP: the gateway checks in for it and runs its jobs.


_decode_record = msgspec.msgpack.Decoder(SensorRecord).decode


@dataclass(frozen=True, slots=True)
class Farm:
    """A snapshot of the store."""

    sensors: list[SensorRecord] = field(default_factory=list)
    observations: dict[str, bytes] = field(default_factory=dict)  # By plot: the newest ones, encoded.


class FarmStore:
    """`farm.sqlite` in a gateway's `data_directory`. Each method is one transaction."""

    def __init__(self, data_directory: Path) -> None:
        self._database = Database(data_directory / "farm.sqlite", _MIGRATIONS)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._database.close()

    def add_sensors(self, sensors: Iterable[SensorRecord]) -> None:
        """Enroll `sensors`, replacing the records that have the same `sensor_id`."""
        rows = []
        for sensor in sensors:
            record = msgspec.msgpack.encode(sensor)
            try:
                _decode_record(record)
            except msgspec.ValidationError as error:
                raise InputError(f"sensor_id={sensor.sensor_id!r}: {error}") from error
            rows.append((sensor.sensor_id, compute_key_id(sensor.sensor_id), record))
        with self._database.begin_transaction() as connection:
            connection.executemany(
                "INSERT INTO sensors VALUES (?, ?, ?) "
                "ON CONFLICT (sensor_id) DO UPDATE SET record = excluded.record",
                rows,
            )

    def remove_sensors(self, sensor_ids: Iterable[str]) -> int:
        """Remove `sensor_ids` and their keys, and return how many of them were enrolled."""
        with self._database.begin_transaction() as connection:
            return connection.executemany("DELETE FROM sensors WHERE sensor_id = ?", zip(sensor_ids)).rowcount

    def list_sensors(self) -> list[SensorRecord]:
        with self._database.begin_transaction() as connection:
            rows = connection.execute("SELECT record FROM sensors ORDER BY sensor_id").fetchall()
        return [_decode_record(record) for (record,) in rows]

    def add_observations(self, observations: Iterable[tuple[str, int, float]]) -> None:
        """Store (plot_id, time_s, value) rows, replacing those that have the same plot and time."""
        rows = [(plot_id, int(time_s), float(value)) for plot_id, time_s, value in observations]
        for plot_id, time_s, value in rows:
            if not (0 <= time_s <= MAX_TIME_S and abs(value) <= _MAX_VALUE):
                raise InputError(f"plot_id={plot_id!r}: time_s={time_s} or value={value} is out of range")
        with self._database.begin_transaction() as connection:
            connection.executemany("INSERT OR REPLACE INTO observations VALUES (?, ?, ?)", rows)

    def read_observations(self, plot_id: str) -> Observations:
        """Return the newest MAX_OBSERVATION_COUNT observations of `plot_id`, oldest first."""
        with self._database.begin_transaction() as connection:
            rows = connection.execute(
                "SELECT time_s, value FROM observations WHERE plot_id = ? ORDER BY time_s DESC LIMIT ?",
                (plot_id, MAX_OBSERVATION_COUNT),
            ).fetchall()
        table = np.array(rows[::-1]).reshape(-1, 2)
        return Observations(table[:, 0].astype(np.int64), table[:, 1].astype(np.float32))

    def load_farm(self) -> Farm:
        sensors = self.list_sensors()
        plot_ids = {sensor.plot_id for sensor in sensors}
        return Farm(sensors, {plot: encode_observations(self.read_observations(plot)) for plot in plot_ids})

    def read_data_version(self) -> int:
        """Return a number that changes whenever another FarmStore commits to the same file."""
        with self._database.begin_transaction() as connection:
            return int(connection.execute("PRAGMA data_version").fetchone()[0])
