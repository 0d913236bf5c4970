"""The enrolled sensors and the observations of one gateway. A running gateway reloads them on change."""

import hashlib
import itertools
import math
import secrets
import sqlite3
from collections.abc import Collection, Iterable
from contextlib import suppress
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.csv_files.ids import resolve_spellings
from joulefed.csv_files.observations import Observation
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import ModelConfig
from joulefed.gateway.store import label_periods, retirements
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.label_periods import LabelPeriods
from joulefed.gateway.store.repair import build_copy_indexes, open_repaired_database
from joulefed.gateway.store.retirements import Retirement as Retirement
from joulefed.gateway.store.scores import ScoreStore
from joulefed.gateway.wall_clock import WallClock
from joulefed.isolation.loading import has_built_in_slices
from joulefed.learning.blocks import BLOCK_DTYPE, Floats
from joulefed.learning.labels import LABEL_KEY_BYTES, LabelKey
from joulefed.learning.series import MAX_TIME_S, Observations, Times
from joulefed.protocol.fields import Count, Name
from joulefed.protocol.models import DEFAULT_LABEL_KIND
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
    # Two files can put rows at one instant while the zone of one is wrong. The highest `id` then counts, and
    # the others return when it moves. `first_id` is that of the earliest row that a row has replaced.
    # An observation that has no row in `scores` has not reached a job.
    """
ALTER TABLE observations RENAME TO former_observations;
CREATE TABLE observations (
    id INTEGER PRIMARY KEY, plot_id TEXT NOT NULL, time_s INTEGER NOT NULL, value REAL NOT NULL, epsilon REAL,
    local_time_s INTEGER, first_id INTEGER, max_epsilon REAL, is_earlier_form INTEGER NOT NULL
);
INSERT INTO observations
SELECT NULL, plot_id, time_s, value, CASE WHEN scores.plot_id NOT NULL THEN epsilon END, local_time_s, NULL,
    epsilon, FALSE
FROM former_observations LEFT JOIN scores USING (plot_id, time_s);
DROP TABLE former_observations;
CREATE INDEX observations_by_time ON observations (plot_id, time_s);
CREATE INDEX observations_by_local_time ON observations (plot_id, local_time_s);
DELETE FROM scores
WHERE NOT EXISTS (SELECT 1 FROM observations WHERE plot_id = scores.plot_id AND time_s = scores.time_s);
""",
    build_copy_indexes("sensors", "sensor_id, key_id, record, may_have_plot_blocks")
    + build_copy_indexes(
        "observations",
        "id, plot_id, time_s, value, epsilon, local_time_s, first_id, max_epsilon, is_earlier_form",
    )
    + build_copy_indexes("label_key", "id, record, farm_key_id")
    + build_copy_indexes("scores", "plot_id, time_s, label, loss, untrained_loss, scored_unix_s"),
    """
CREATE TABLE retirements (
    id INTEGER PRIMARY KEY, sensor_id TEXT NOT NULL, plot_id TEXT NOT NULL, time_s INTEGER NOT NULL,
    newest_reading_s INTEGER, boot_id TEXT NOT NULL, uptime_s REAL NOT NULL
);
CREATE TABLE scoring_start (id INTEGER PRIMARY KEY, time_s INTEGER);
"""
    + build_copy_indexes("retirements", retirements.COLUMNS)
    + build_copy_indexes("scoring_start", "id, time_s"),
    "CREATE TABLE retired_keys (id INTEGER PRIMARY KEY, digest BLOB NOT NULL);"
    + build_copy_indexes("retired_keys", "id, digest"),
    """
CREATE TABLE label_periods (
    sensor_id TEXT NOT NULL, end_s INTEGER NOT NULL, plot_id TEXT NOT NULL,
    PRIMARY KEY (sensor_id, end_s, plot_id)
) WITHOUT ROWID;
"""
    + build_copy_indexes("label_periods", label_periods.COLUMNS),
    # `label_kinds` has each kind but the default one. `scores` has only the default one.
    f"""
ALTER TABLE observations ADD COLUMN kind TEXT NOT NULL DEFAULT '{DEFAULT_LABEL_KIND}';
DROP INDEX observations_copy_1;
DROP INDEX observations_copy_2;
CREATE TABLE label_kinds (kind TEXT PRIMARY KEY, low REAL NOT NULL, high REAL NOT NULL) WITHOUT ROWID;
"""
    + build_copy_indexes(
        "observations",
        "id, plot_id, time_s, value, epsilon, local_time_s, first_id, max_epsilon, is_earlier_form, kind",
    )
    + build_copy_indexes("label_kinds", "kind, low, high"),
]
_BY_OBSERVATION = (
    "FROM observations GROUP BY kind, plot_id, local_time_s IS NULL, COALESCE(local_time_s, time_s)"
)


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
    enrollment_id: str = ""  # Set if an earlier device had `sensor_id`. Equal on all gateways of the farm.

    @property
    def period_key(self) -> str:
        """The device's key in `LabelPeriods.by_sensor`."""
        return f"{self.sensor_id}\t{self.enrollment_id}" if self.enrollment_id else self.sensor_id

    @property
    def key_digest(self) -> bytes:
        return hashlib.sha256(self.master_secret).digest()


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
    epsilons: Floats  # NaN until a job or a score has used the observation.
    max_epsilons: Floats  # The lowest epsilon under which a job could have used it; NaN if none could.


class FarmStore:
    """`farm.sqlite` in a gateway's `data_directory`. Each method is one transaction."""

    def __init__(self, data_directory: Path) -> None:
        fix = "move it away, and import the sensors and observations again, with the label key"
        self._database = open_repaired_database(data_directory / "farm.sqlite", _MIGRATIONS, fix)
        self._data_directory = data_directory
        self.scores = ScoreStore(self._database)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._database.close()

    def add_sensors(
        self, sensors: Iterable[SensorRecord], fallback_periods: LabelPeriods | None = None
    ) -> None:
        """Enroll `sensors`, replacing the records that have the same `sensor_id`."""
        rows, sensors = [], list(sensors)
        for sensor in sensors:
            record = msgspec.msgpack.encode(sensor)
            with translate_errors(msgspec.ValidationError, f"sensor_id={sensor.sensor_id!r}"):
                _decode_record(record)
            rows.append((sensor.sensor_id, compute_key_id(sensor.sensor_id), record))
        with self._database.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            retirements.restore_copy(connection, self._data_directory)
            enrolled = _read_records(connection)
            replaced = [  # Within a key generation, only another device has another secret.
                former
                for sensor in sensors
                if (former := enrolled.get(sensor.sensor_id))
                and former.key_generation == sensor.key_generation
                and former.master_secret != sensor.master_secret
            ]
            self._record_retirements(connection, replaced)
            plot_ids = _get_plot_ids(enrolled.values())
            retirements.rename_plots(connection, plot_ids, plot_ids | _get_plot_ids(sensors))
            label_periods.update_periods(connection, index_plot_ids(enrolled.values()))
            present = index_plot_ids([*enrolled.values(), *sensors])
            for sensor in sensors:  # An earlier release has enrolled it, or its `.reused` file is lost.
                if (former := enrolled.get(sensor.sensor_id)) and former not in replaced:
                    present[former.period_key] = sensor.plot_id
            label_periods.update_periods(connection, present, fallback=fallback_periods)
            connection.executemany(
                "INSERT INTO sensors VALUES (?, ?, ?, FALSE) "
                "ON CONFLICT (sensor_id) "
                "DO UPDATE SET record = excluded.record, may_have_plot_blocks = FALSE",
                rows,
            )
        self._copy_retirements()
        self.respell_plot_ids()

    def remove_sensors(self, sensor_ids: Iterable[str], retire_keys: bool = True) -> int:
        """Remove `sensor_ids` and their keys, and return how many of them were enrolled.

        With `retire_keys`, no bundle can bring those keys back.
        """
        with self._database.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            enrolled = _read_records(connection)
            label_periods.update_periods(connection, index_plot_ids(enrolled.values()))
            removed_ids = sorted(enrolled.keys() & set(sensor_ids))
            self._record_retirements(connection, [enrolled[sensor_id] for sensor_id in removed_ids])
            connection.executemany("DELETE FROM sensors WHERE sensor_id = ?", zip(removed_ids))
            digests = [enrolled[sensor_id].key_digest for sensor_id in removed_ids if retire_keys]
            connection.executemany("INSERT INTO retired_keys VALUES (NULL, ?)", zip(digests))
        self._copy_retirements()
        return len(removed_ids)

    def read_retired_keys(self) -> set[bytes]:
        """Return the `key_digest` of each retired sensor."""
        with self._database.begin_transaction() as connection:
            return {digest for (digest,) in connection.execute("SELECT digest FROM retired_keys")}

    def list_sensors(self) -> list[SensorRecord]:
        with self._database.begin_transaction() as connection:
            return list(_read_records(connection).values())

    def read_retirements(self) -> dict[str, list[Retirement]]:
        """Return the retirements of each sensor id that has any, oldest first."""
        with self._database.begin_transaction() as connection:
            return retirements.read_retirements(connection, WallClock(self._data_directory))

    def confirm_retirements(self, clock: WallClock) -> bool:
        """Make each retirement's time final if `clock` has the cluster's. Return True after a change."""
        if clock.get_offset() is None:
            return False
        with self._database.begin_transaction() as connection:
            has_changed = retirements.confirm_retirements(connection, clock)
        if has_changed:
            self._copy_retirements()
        return has_changed

    def list_plot_ids(self) -> set[str]:
        return {sensor.plot_id for sensor in self.list_sensors()}

    def respell_plot_ids(self) -> None:
        """Give the observations of each plot the spelling that its sensors have."""
        with self._database.begin_transaction() as connection:
            if _respell_plot_ids(connection):
                _merge_observations(connection)

    def add_observations(
        self,
        observations: Iterable[Observation | tuple[str, int, float]],
        trained: Collection[Observation] = (),
        earlier_forms: Collection[Observation] = (),
        shared_periods: LabelPeriods | None = None,
        kind: str = DEFAULT_LABEL_KIND,
    ) -> None:
        """Store `observations`. Each replaces the one of its kind, plot and local time, or else time.

        A replaced observation keeps its epsilon and its draw. Those of `trained` that are new get no score.
        Each of `earlier_forms` gives its draw to the observation with its plot and time, and lasts no longer.
        """
        rows: list[tuple[str, int, float, int | None, bool]] = []
        for plot_id, time_s, value, local_time_s in itertools.starmap(
            Observation, [*earlier_forms, *observations]
        ):
            if not (0 <= time_s <= MAX_TIME_S and abs(value) <= _MAX_VALUE):
                raise InputError(f"plot_id={plot_id!r}: time_s={time_s} or value={value} is out of range")
            rows.append((plot_id, int(time_s), float(value), local_time_s, len(rows) < len(earlier_forms)))
        with self._database.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            plot_ids = index_plot_ids(_read_records(connection).values())
            label_periods.update_periods(connection, plot_ids)
            connection.executemany(
                "INSERT INTO observations VALUES (NULL, ?, ?, ?, NULL, ?, NULL, NULL, ?, ?)",
                [(*row, kind) for row in rows],
            )
            _respell_plot_ids(connection)
            spellings = resolve_spellings((item.plot_id for item in trained), _list_observed_ids(connection))
            connection.executemany(
                "INSERT OR IGNORE INTO scores (plot_id, time_s) VALUES (?, ?)",
                [(spellings[item.plot_id], item.time_s) for item in trained],
            )
            _merge_observations(connection)
            label_periods.update_periods(connection, plot_ids, shared_periods)

    def add_label_kind(self, kind: str, value_range: tuple[float, float]) -> None:
        """Fix the range of `kind`, unless it has one. Draws under two ranges would reveal the flips."""
        with self._database.begin_transaction() as connection:
            connection.execute("INSERT OR IGNORE INTO label_kinds VALUES (?, ?, ?)", (kind, *value_range))

    def read_label_ranges(self) -> dict[str, tuple[float, float]]:
        """Return the lowest and highest value of each kind but the default one."""
        with self._database.begin_transaction() as connection:
            return {kind: (low, high) for kind, low, high in connection.execute("SELECT * FROM label_kinds")}

    def read_label_periods(self) -> LabelPeriods:
        with self._database.begin_transaction() as connection:
            return label_periods.read_periods(connection)

    def has_finite_epsilon(self, kind: str = DEFAULT_LABEL_KIND) -> bool:
        """Return True if a job may have had a randomized label of a stored observation."""
        with self._database.begin_transaction() as connection:
            query = "SELECT 1 FROM observations WHERE COALESCE(epsilon, max_epsilon) < ? AND kind = ? LIMIT 1"
            return connection.execute(query, (math.inf, kind)).fetchone() is not None

    def remove_observations(
        self, observations: Collection[Observation], kind: str = DEFAULT_LABEL_KIND
    ) -> int:
        """Remove the observations with the same plot and local time, or else time. Return their count."""
        with self._database.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            label_periods.update_periods(connection, index_plot_ids(_read_records(connection).values()))
            _respell_plot_ids(connection)
            spellings = resolve_spellings(
                (item.plot_id for item in observations), _list_observed_ids(connection)
            )
            removed_count = 0
            for item in observations:
                row_count = sum(
                    connection.execute(
                        f"DELETE FROM observations WHERE plot_id = :plot_id AND kind = :kind AND {condition}",
                        item._asdict() | {"plot_id": spellings[item.plot_id], "kind": kind},
                    ).rowcount
                    for condition in (
                        "local_time_s = :local_time_s",
                        "time_s = :time_s AND (local_time_s = :local_time_s) IS NULL",
                    )
                )
                removed_count += row_count > 0
            _merge_observations(connection)
        return removed_count

    def read_observations(self, plot_id: str, kind: str = DEFAULT_LABEL_KIND) -> Observations:
        """Return the true observations of `plot_id`, oldest first."""
        return self.read_history(plot_id, 0, kind).observations

    def assign_epsilon(
        self,
        epsilon: float,
        plot_id: str,
        draw_times_s: Iterable[int],
        timeout_s: float,
        kind: str = DEFAULT_LABEL_KIND,
    ) -> None:
        """Give `epsilon` for good to those of the plot's observations at `draw_times_s` that have none."""
        with self._database.begin_transaction(timeout_s) as connection:
            for time_s in draw_times_s:
                for condition in ("local_time_s = ?", "time_s = ? AND +local_time_s IS NULL"):
                    connection.execute(
                        "UPDATE observations SET epsilon = MIN(?, COALESCE(max_epsilon, ?)) "
                        f"WHERE epsilon IS NULL AND plot_id = ? AND kind = ? AND {condition}",
                        (epsilon, epsilon, plot_id, kind, time_s),
                    )

    def limit_epsilons(self, epsilon: float, plot_ids: Iterable[str], kind: str = DEFAULT_LABEL_KIND) -> None:
        """Keep the plots' present observations from ever getting more than `epsilon`."""
        with self._database.begin_transaction() as connection:
            connection.executemany(
                "UPDATE observations SET max_epsilon = ? "
                "WHERE plot_id = ? AND kind = ? AND IFNULL(max_epsilon > ?, 1)",
                ((epsilon, plot_id, kind, epsilon) for plot_id in plot_ids),
            )

    def list_first_forms(self, kind: str = DEFAULT_LABEL_KIND) -> list[Observation]:
        """Return the earliest stored row of each plot and time, which determines its draw."""
        with self._database.begin_transaction() as connection:
            rows = connection.execute(
                "SELECT plot_id, time_s, value, local_time_s, MIN(COALESCE(first_id, id)) "
                "FROM observations WHERE kind = ? GROUP BY plot_id, time_s",
                (kind,),
            )
            return [Observation(*row[:4]) for row in rows]

    def read_history(self, plot_id: str, start_s: int, kind: str = DEFAULT_LABEL_KIND) -> History:
        """Return the plot's true observations from `start_s` on."""
        with self._database.begin_transaction() as connection:
            rows = connection.execute(
                "SELECT time_s, value, COALESCE(local_time_s, time_s), epsilon, max_epsilon, "
                "COALESCE(first_id, id), local_time_s "
                "FROM observations WHERE plot_id = ? AND time_s >= ? AND kind = ? ORDER BY time_s, id",
                (plot_id, start_s, kind),
            ).fetchall()
        table = []
        for _, group in itertools.groupby(rows, itemgetter(0)):
            *others, newest = group
            # A row that has gained or lost its zone keeps the draw of its first form.
            forms = [newest, *(row for row in others if (row[-1] is None) != (newest[-1] is None))]
            table.append(newest[:2] + min(forms, key=itemgetter(5))[2:5])
        times_s, values, draw_times_s, *epsilons = np.array(table, np.float64).reshape(-1, 5).T
        observations = Observations(times_s.astype(np.int64), values.astype(np.float32))
        return History(observations, draw_times_s.astype(np.int64), *epsilons)

    def read_label_key(self) -> LabelKeyState | None:
        """Return the key that randomizes the labels, which is created if there are observations but no key.

        So a bundle that the operator prepares has no key.
        """
        new_record = msgspec.msgpack.encode(LabelKey(secrets.token_bytes(LABEL_KEY_BYTES)))
        with self._database.begin_transaction() as connection:
            if connection.execute(  # A read-only disk refuses even a write that changes nothing.
                "SELECT 1 FROM observations WHERE NOT EXISTS (SELECT 1 FROM label_key) LIMIT 1"
            ).fetchone():
                connection.execute("INSERT OR IGNORE INTO label_key VALUES (1, ?, NULL)", (new_record,))
            row = connection.execute("SELECT record, farm_key_id FROM label_key").fetchone()
            return LabelKeyState(msgspec.msgpack.decode(row[0], type=LabelKey), row[1]) if row else None

    def has_own_label_key(self) -> bool:
        """Return whether `set_label_key` was never called, so that any key is one that this store created."""
        with self._database.begin_transaction() as connection:
            return connection.execute("SELECT 1 FROM scoring_start").fetchone() is None

    def set_label_key(self, key: LabelKey) -> None:
        record = msgspec.msgpack.encode(key)
        with self._database.begin_transaction() as connection:
            connection.execute(  # The key comes from another gateway of the farm, or succeeds its key.
                "INSERT OR IGNORE INTO scoring_start SELECT 1, NULL "
                "WHERE NOT EXISTS (SELECT 1 FROM label_key WHERE record = ?)",
                (record,),
            )
            connection.execute("INSERT OR REPLACE INTO label_key VALUES (1, ?, NULL)", (record,))
            connection.execute(
                "UPDATE scores SET scored_unix_s = NULL"
            )  # They are of the former key's draws.

    def record_farm_key_id(self, state: LabelKeyState) -> None:
        """Store the coordinator's answer, unless `state.key` has been replaced."""
        values = (state.farm_key_id, msgspec.msgpack.encode(state.key))
        with self._database.begin_transaction() as connection:
            connection.execute("UPDATE label_key SET farm_key_id = ? WHERE record = ?", values)

    def remove_plot_blocks(self, model: ModelSettings) -> None:
        """Reduce each sparse slice that the built-in trainer of release 0.1.0 chose to block 0."""
        with self._database.begin_transaction() as connection:
            if not connection.execute("SELECT 1 FROM sensors WHERE may_have_plot_blocks LIMIT 1").fetchone():
                return  # Without a write, since the disk may be read-only.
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

    def _copy_retirements(self) -> None:
        """Copy committed rows only. After a failure, the next import of sensors writes the file."""
        with suppress(StorageError), self._database.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            retirements.write_copy(connection, self._data_directory)

    def _record_retirements(self, connection: sqlite3.Connection, sensors: list[SensorRecord]) -> None:
        retirements.record_retirements(connection, self._data_directory, _get_plot_ids(sensors))


def assign_slices(model: ModelConfig, sensors: list[SensorRecord]) -> list[SensorRecord]:
    """Return `sensors` with their slices of `model`. The stored ones are the default model's."""
    if model.is_default:
        return sensors
    blocks = model.encode_all_blocks()
    return [replace(sensor, blocks=blocks) for sensor in sensors]


def index_plot_ids(sensors: Iterable[SensorRecord]) -> dict[str, str]:
    """Return the plot id of each of `sensors` by its `period_key`."""
    return {sensor.period_key: sensor.plot_id for sensor in sensors}


def _get_plot_ids(sensors: Iterable[SensorRecord]) -> dict[str, str]:
    return {sensor.sensor_id: sensor.plot_id for sensor in sensors}


def _read_records(connection: sqlite3.Connection) -> dict[str, SensorRecord]:
    rows = connection.execute("SELECT sensor_id, record FROM sensors ORDER BY sensor_id")
    return {sensor_id: _decode_record(record) for sensor_id, record in rows}


def _list_observed_ids(connection: sqlite3.Connection) -> list[str]:
    rows = connection.execute("SELECT plot_id FROM observations GROUP BY plot_id ORDER BY MIN(id)")
    return [plot_id for (plot_id,) in rows]


def _respell_plot_ids(connection: sqlite3.Connection) -> bool:
    """Give each plot one spelling, that of its sensors if it has any. Return True if a row has changed."""
    known_ids = {
        _decode_record(record).plot_id for (record,) in connection.execute("SELECT record FROM sensors")
    }
    spellings = resolve_spellings(_list_observed_ids(connection), known_ids)
    changes = [(new_id, old_id) for old_id, new_id in spellings.items() if new_id != old_id]
    for table in ("observations", "scores") if changes else ():
        connection.executemany(f"UPDATE OR IGNORE {table} SET plot_id = ? WHERE plot_id = ?", changes)
    return bool(changes)


def _merge_observations(connection: sqlite3.Connection) -> None:
    """Keep the newest row of each observation, with its earlier epsilon, and remove orphaned rows."""
    repeated = connection.execute(
        "SELECT MIN(epsilon), MIN(max_epsilon), MIN(COALESCE(first_id, id)), MAX(id) "
        f"{_BY_OBSERVATION} HAVING COUNT(*) > 1"
    ).fetchall()
    connection.executemany(
        "UPDATE observations SET epsilon = ?, max_epsilon = ?, first_id = ? WHERE id = ?", repeated
    )
    connection.execute(f"DELETE FROM observations WHERE id NOT IN (SELECT MAX(id) {_BY_OBSERVATION})")
    connection.execute(
        "DELETE FROM observations WHERE is_earlier_form AND NOT EXISTS (SELECT 1 FROM observations AS t "
        "WHERE t.plot_id = observations.plot_id AND t.time_s = observations.time_s "
        "AND t.kind = observations.kind AND NOT t.is_earlier_form)"
    )
    connection.execute(
        "DELETE FROM scores WHERE NOT EXISTS "
        "(SELECT 1 FROM observations WHERE plot_id = scores.plot_id AND time_s = scores.time_s AND kind = ?)",
        (DEFAULT_LABEL_KIND,),
    )
