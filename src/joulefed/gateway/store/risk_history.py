"""Each plot's risk, once an hour. It is for display only, so a damaged file is replaced."""

from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from sqlite3 import Connection

import msgspec
import structlog

from joulefed.gateway.store.database import CorruptDatabaseError, Database, rename_corrupt_files

FILE_NAME = "risk-history.sqlite"
INTERVAL_S = 3600
RETENTION_S = 200 * 86400  # A growing season. A plot takes about 150 kB per kind of label.
# The key starts with the time, so that one hour's rows share their pages.
_MIGRATIONS = [
    """
CREATE TABLE risks (
    unix_time_s INTEGER NOT NULL, label_kind TEXT NOT NULL, plot_id TEXT NOT NULL, risk REAL NOT NULL,
    model_version INTEGER NOT NULL, PRIMARY KEY (unix_time_s, label_kind, plot_id)
) WITHOUT ROWID;
"""
]

logger = structlog.get_logger()


class RiskRow(msgspec.Struct, frozen=True):
    unix_time_s: int  # The start of the hour.
    label_kind: str
    plot_id: str
    risk: float
    model_version: int  # The forecast number.


class RiskHistory:
    """Its methods block, and raise StorageError."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / FILE_NAME

    def add_rows(self, rows: Iterable[RiskRow], expired_before_s: int) -> int:
        """Store those of `rows` that are the first of their hour, and return their count."""
        with self._begin_transaction() as connection:
            connection.execute("DELETE FROM risks WHERE unix_time_s < ?", (expired_before_s,))
            values = map(msgspec.structs.astuple, rows)
            return connection.executemany(
                "INSERT OR IGNORE INTO risks VALUES (?, ?, ?, ?, ?)", values
            ).rowcount

    def read_rows(
        self, since_s: int, label_kind: str | None = None, plot_id: str | None = None, max_count: int = -1
    ) -> list[RiskRow]:
        """Return the first `max_count` rows from `since_s` on, or all for -1. None selects every value."""
        with self._begin_transaction() as connection:
            rows = connection.execute(
                "SELECT * FROM risks WHERE unix_time_s >= ? AND label_kind = IFNULL(?, label_kind) "
                "AND plot_id = IFNULL(?, plot_id) ORDER BY unix_time_s, label_kind, plot_id LIMIT ?",
                (since_s, label_kind, plot_id, max_count),
            )
            return [RiskRow(*row) for row in rows]

    @contextmanager
    def _begin_transaction(self) -> Iterator[Connection]:
        try:
            with (
                closing(Database(self._path, _MIGRATIONS, is_replaceable=True)) as database,
                database.begin_transaction() as connection,
            ):
                yield connection
        except CorruptDatabaseError as error:
            logger.warning("risk_history_replaced", error=str(error))
            rename_corrupt_files(self._path, f"corrupt-{FILE_NAME}", error.inode)
            raise
