"""The enrolled sensors and the observations of one gateway. A running gateway reloads them on change."""

import itertools
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.csv_files.observations import Observation
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.store.database import Database
from joulefed.gateway.store.scores import ScoreStore
from joulefed.isolation.loading import has_built_in_slices
from joulefed.learning.blocks import BLOCK_DTYPE, Floats
from joulefed.learning.labels import LABEL_KEY_BYTES, LabelKey
from joulefed.learning.series import MAX_TIME_S, Observations, Times
from joulefed.protocol.fields import Count, Name
from joulefed.protocol.sensor_energy import EnergyStorage
from joulefed.protocol.sensor_keys import Algorithm, compute_key_id
from joulefed.protocol.settings import ModelSettings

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
    """
ALTER TABLE observations ADD COLUMN epsilon REAL;
ALTER TABLE observations ADD COLUMN local_time_s INTEGER;
CREATE INDEX observations_by_local_time ON observations (plot_id, local_time_s);
ALTER TABLE sensors ADD COLUMN may_have_plot_blocks INTEGER NOT NULL DEFAULT 1;
CREATE TABLE label_key (id INTEGER PRIMARY KEY, record BLOB NOT NULL, farm_key_id INTEGER);
""",
    """
CREATE TABLE scores (
    plot_id TEXT NOT NULL, time_s INTEGER NOT NULL, label REAL, loss REAL, untrained_loss REAL,
    scored_unix_s REAL, PRIMARY KEY (plot_id, time_s)
) WITHOUT ROWID;
INSERT INTO scores (plot_id, time_s) SELECT plot_id, time_s FROM observations;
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


class LabelKeyState(NamedTuple):
    key: LabelKey
    farm_key_id: int | None  # What the coordinator answered to `key`; None until it has.

    @property
    def is_accepted(self) -> bool:
        return self.farm_key_id == self.key.key_id

    @property
    def is_refused(self) -> bool:
        return self.farm_key_id is not None and not self.is_accepted


class History(NamedTuple):
    """True observations, oldest first, and what randomizes each."""

    observations: Observations
    draw_times_s: Times  # `local_time_s` if the observation has one, so that no draw depends on a time zone.
    epsilons: Floats


class FarmStore:
    """`farm.sqlite` in a gateway's `data_directory`. Each method is one transaction."""

    def __init__(self, data_directory: Path) -> None:
        self._database = Database(data_directory / "farm.sqlite", _MIGRATIONS)
        self.scores = ScoreStore(self._database)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._database.close()

    def add_sensors(self, sensors: Iterable[SensorRecord]) -> None:
        """Enroll `sensors`, replacing the records that have the same `sensor_id`."""
        rows = []
        for sensor in sensors:
            record = msgspec.msgpack.encode(sensor)
            with translate_errors(msgspec.ValidationError, f"sensor_id={sensor.sensor_id!r}"):
                _decode_record(record)
            rows.append((sensor.sensor_id, compute_key_id(sensor.sensor_id), record))
        with self._database.begin_transaction() as connection:
            connection.executemany(
                "INSERT INTO sensors VALUES (?, ?, ?, FALSE) "
                "ON CONFLICT (sensor_id) "
                "DO UPDATE SET record = excluded.record, may_have_plot_blocks = FALSE",
                rows,
            )

    def remove_sensors(self, sensor_ids: Iterable[str]) -> int:
        """Remove `sensor_ids` and their keys, and return how many of them were enrolled."""
        with self._database.begin_transaction() as connection:
            return connection.executemany("DELETE FROM sensors WHERE sensor_id = ?", zip(sensor_ids)).rowcount

    def list_sensors(self) -> list[SensorRecord]:
        with self._database.begin_transaction() as connection:
            rows = connection.execute("SELECT record FROM sensors ORDER BY sensor_id")
            return [_decode_record(record) for (record,) in rows]

    def list_plot_ids(self) -> set[str]:
        return {sensor.plot_id for sensor in self.list_sensors()}

    def add_observations(self, observations: Iterable[Observation | tuple[str, int, float]]) -> None:
        """Store `observations`. Each replaces the one of its plot with the same local time, or else time.

        A replaced observation keeps its epsilon and its draw.
        """
        rows = []
        with self._database.begin_transaction() as connection:
            for plot_id, time_s, value, local_time_s in itertools.starmap(Observation, observations):
                if not (0 <= time_s <= MAX_TIME_S and abs(value) <= _MAX_VALUE):
                    raise InputError(f"plot_id={plot_id!r}: time_s={time_s} or value={value} is out of range")
                # All deletions come first: in another zone, a row can take its neighbour's former time.
                source, key = "observations WHERE plot_id = ? AND local_time_s = ?", (plot_id, local_time_s)
                (epsilon,) = connection.execute(f"SELECT epsilon FROM {source}", key).fetchone() or (None,)
                connection.execute(f"DELETE FROM {source}", key)
                rows.append((plot_id, int(time_s), float(value), epsilon, local_time_s))
            connection.executemany(
                "INSERT INTO observations VALUES (?, ?, ?, ?, ?) "
                "ON CONFLICT (plot_id, time_s) DO UPDATE SET value = excluded.value",
                rows,
            )

    def remove_observations(self, observations: Iterable[Observation]) -> int:
        """Remove the observations with the same plot and local time, or else time. Return their count."""
        with self._database.begin_transaction() as connection:
            return connection.executemany(
                "DELETE FROM observations WHERE plot_id = ? AND COALESCE(local_time_s = ?, time_s = ?)",
                [(item.plot_id, item.local_time_s, item.time_s) for item in observations],
            ).rowcount

    def read_observations(self, plot_id: str) -> Observations:
        """Return the true observations of `plot_id`, oldest first."""
        return self._select_observations(plot_id, "TRUE").observations

    def assign_epsilon(self, epsilon: float) -> None:
        """Give `epsilon` to each observation that has none yet."""
        with self._database.begin_transaction() as connection:
            connection.execute("UPDATE observations SET epsilon = ? WHERE epsilon IS NULL", (epsilon,))

    def read_history(self, plot_id: str, start_s: int) -> History:
        """Return the plot's true observations from `start_s` on that have an epsilon."""
        return self._select_observations(plot_id, f"epsilon IS NOT NULL AND time_s >= {start_s:d}")

    def _select_observations(self, plot_id: str, condition: str) -> History:
        with self._database.begin_transaction() as connection:
            rows = connection.execute(
                "SELECT time_s, value, COALESCE(local_time_s, time_s), epsilon FROM observations "
                f"WHERE plot_id = ? AND {condition} ORDER BY time_s",
                (plot_id,),
            ).fetchall()
        times_s, values, draw_times_s, epsilons = np.array(rows, np.float64).reshape(-1, 4).T
        observations = Observations(times_s.astype(np.int64), values.astype(np.float32))
        return History(observations, draw_times_s.astype(np.int64), epsilons)

    def read_label_key(self) -> LabelKeyState | None:
        """Return the key that randomizes the labels, which is created if there are observations but no key.

        So a bundle that the operator prepares has no key.
        """
        new_record = msgspec.msgpack.encode(LabelKey(secrets.token_bytes(LABEL_KEY_BYTES)))
        with self._database.begin_transaction() as connection:
            connection.execute(
                "INSERT OR IGNORE INTO label_key SELECT 1, ?, NULL FROM observations LIMIT 1", (new_record,)
            )
            row = connection.execute("SELECT record, farm_key_id FROM label_key").fetchone()
            return LabelKeyState(msgspec.msgpack.decode(row[0], type=LabelKey), row[1]) if row else None

    def set_label_key(self, key: LabelKey) -> None:
        record = msgspec.msgpack.encode(key)
        with self._database.begin_transaction() as connection:
            connection.execute("INSERT OR REPLACE INTO label_key VALUES (1, ?, NULL)", (record,))

    def record_farm_key_id(self, state: LabelKeyState) -> None:
        """Store the coordinator's answer, unless `state.key` has been replaced."""
        values = (state.farm_key_id, msgspec.msgpack.encode(state.key))
        with self._database.begin_transaction() as connection:
            connection.execute("UPDATE label_key SET farm_key_id = ? WHERE record = ?", values)

    def remove_plot_blocks(self, model: ModelSettings) -> None:
        """Reduce each sparse slice that the built-in trainer of release 0.1.0 chose to block 0."""
        with self._database.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            rows = connection.execute("SELECT record FROM sensors WHERE may_have_plot_blocks").fetchall()
            if rows and has_built_in_slices(model):
                for sensor in (_decode_record(record) for (record,) in rows):
                    if len(sensor.blocks) < model.layout.block_count * BLOCK_DTYPE.itemsize:
                        record = msgspec.msgpack.encode(replace(sensor, blocks=bytes(BLOCK_DTYPE.itemsize)))
                        connection.execute(
                            "UPDATE sensors SET record = ? WHERE sensor_id = ?", (record, sensor.sensor_id)
                        )
            connection.execute("UPDATE sensors SET may_have_plot_blocks = FALSE WHERE may_have_plot_blocks")

    def read_data_version(self) -> int:
        """Return a number that changes whenever another FarmStore commits to the same file."""
        return self._database.read_data_version()
