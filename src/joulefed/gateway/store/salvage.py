"""Reading the intact chunks of a damaged `readings.sqlite` (journal/gateway-file-damage.md).

A chunk's checksum does not cover the sensor that it belongs to. So that key counts only if most of its
readable copies, in the table and in the indexes, agree.
"""

import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

from joulefed.gateway.store.database import StorageError, is_damage

_SERIES_SOURCES = ("NOT INDEXED", "INDEXED BY sqlite_autoindex_series_1", "INDEXED BY series_copy")
_CHUNK_SOURCES = ("NOT INDEXED", "INDEXED BY sqlite_autoindex_chunks_1")
_PAGE_COUNT_FIELD = slice(28, 32)  # Of SQLite's header. With 0, the file's size counts.

_Row = tuple[Any, ...]


class SalvagedChunk(NamedTuple):
    sensor_id: str
    channels: str
    content: bytes


def read_intact_chunks(path: Path, migrations: Sequence[str]) -> Iterator[SalvagedChunk]:
    """Yield the chunks that were created last first. Raises StorageError if `path` cannot be read now."""
    try:
        _restore_first_page(path, migrations)
        with closing(_open_file(path)) as connection:
            rows = _read_agreed_keys(connection, "sensor_id, channels FROM series", _SERIES_SOURCES)
            series = {series_id: key for series_id, *key in rows}
            for row_id, series_id, _ in _read_agreed_keys(
                connection, "series_id, 0 FROM chunks", _CHUNK_SOURCES
            ):
                query = f"SELECT series_id, checksum, content FROM chunks WHERE rowid = {row_id}"
                match series.get(series_id), list(_read_until_damage(connection, query)):
                    case (str(sensor_id), str(channels)), [(row_series_id, checksum, bytes(content))]:
                        if row_series_id == series_id and content and zlib.crc32(content) == checksum:
                            yield SalvagedChunk(sensor_id, channels, content)
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"{path}: {error}") from error


def serialize_first_page(connection: sqlite3.Connection) -> bytes:
    """Return the header and the schema of `connection`, as the first page of a file of any size."""
    page = bytearray(connection.serialize()[: connection.execute("PRAGMA page_size").fetchone()[0]])
    page[_PAGE_COUNT_FIELD] = bytes(4)
    return bytes(page)


def _open_file(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)
    connection.text_factory = lambda text: text.decode(errors="replace")
    return connection


def _restore_first_page(path: Path, migrations: Sequence[str]) -> None:
    """Replace a damaged header or schema. Every file has the roots of its tables on the same pages."""
    query = (
        "SELECT name, rootpage, sql FROM sqlite_master WHERE name NOT IN ('series_copy', 'frames') ORDER BY 1"
    )
    with closing(sqlite3.connect(":memory:")) as intact:
        intact.executescript(migrations[0])
        with closing(_open_file(path)) as damaged:
            if list(_read_until_damage(damaged, query)) == intact.execute(query).fetchall():
                return
        page = serialize_first_page(intact)
    with path.open("r+b") as file:
        file.write(page)


def _read_agreed_keys(
    connection: sqlite3.Connection, selection: str, sources: Sequence[str]
) -> Iterator[_Row]:
    """Yield each rowid, highest first, with the two values of `selection` that most of its `sources` have."""
    with closing(
        sqlite3.connect(":memory:")
    ) as votes:  # A million Python objects would need too much memory.
        votes.execute("CREATE TABLE votes (id, a, b, source, PRIMARY KEY (id, a, b, source)) WITHOUT ROWID")
        for index, source in enumerate(sources):
            for is_reversed in (False, True):  # From both ends, up to a damaged page.
                connection.execute(f"PRAGMA reverse_unordered_selects = {is_reversed}")
                rows = _read_until_damage(connection, f"SELECT rowid, {selection} {source}")
                votes.executemany(f"INSERT OR IGNORE INTO votes VALUES (?, ?, ?, {index})", rows)
        yield from votes.execute(
            "SELECT id, a, b FROM votes AS vote WHERE typeof(id) = 'integer' GROUP BY id, a, b "
            "HAVING 2 * count(*) > (SELECT count(*) FROM votes WHERE id = vote.id) ORDER BY id DESC"
        )


def _read_until_damage(connection: sqlite3.Connection, query: str) -> Iterator[_Row]:
    try:
        yield from connection.execute(query)
    except (sqlite3.Error, UnicodeDecodeError) as error:
        if not is_damage(error):
            raise
