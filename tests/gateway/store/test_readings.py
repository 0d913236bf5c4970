import sqlite3
import time
from contextlib import closing

import msgspec
import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.gateway.store import readings as readings_module
from joulefed.gateway.store.readings import FILE_NAME, MAX_UNWRITTEN_ROW_COUNT, ReadingsStore
from joulefed.learning.series import Readings, encode_readings

DAY_S = 86400
START_S = 20_000 * DAY_S
QUOTA_BYTES = 2**17


def create_readings(offsets_s, value=20.0):
    return Readings(START_S + np.array(offsets_s), np.full((len(offsets_s), 2), value, np.float32))


def open_store(directory, channel_names=("a", "b")):
    return ReadingsStore(directory, channel_names, QUOTA_BYTES)


def list_offsets(readings):
    return (readings.times_s - START_S).tolist()


def test_rows_from_every_source_are_merged_and_survive_a_restart(tmp_path):
    with open_store(tmp_path) as store, open_store(tmp_path) as importer:
        importer.import_readings({"s": create_readings([-1, 0, DAY_S], 1), "other": create_readings([7])})
        store.queue_readings("s", create_readings([0, 5], 2))
        store.flush_queue()
        store.queue_readings("s", create_readings([3, 5, 5], 3))
        store.queue_readings("s", create_readings([int(time.time()) - START_S + 10**6]))
        queued = store.read_range("s")
    with open_store(tmp_path) as store:
        for rows in (queued, store.read_range("s")):
            assert list_offsets(rows) == [-1, 0, 3, 5, DAY_S]
            assert rows.values[:, 1].tolist() == [1, 2, 3, 3, 1]


def test_reads_select_ranges_windows_and_the_newest_history(tmp_path):
    with open_store(tmp_path) as store:
        store.import_readings({"s": create_readings(range(0, 10 * DAY_S, DAY_S // 2))})
        assert list_offsets(store.read_range("s", START_S, START_S + DAY_S)) == [DAY_S // 2, DAY_S]
        windows = store.read_windows("s", START_S + DAY_S * np.array([8, 2, 30]), DAY_S)
        assert list_offsets(windows) == [DAY_S * day for day in (1, 1.5, 2, 7, 7.5, 8)]
        assert list_offsets(store.read_newest("s", DAY_S)) == [DAY_S * day for day in (8.5, 9, 9.5)]
        assert store.read_newest("unknown", DAY_S).values.shape == (0, 2)


def test_quota_evicts_the_oldest_days_and_refuses_an_import_whole(tmp_path):
    with open_store(tmp_path) as store:
        for day in range(0, 200, 10):
            for sensor_id in "ab":
                store.queue_readings(sensor_id, create_readings(day * DAY_S + np.arange(0, 10 * DAY_S, 900)))
            assert store.flush_queue()
        for sensor_id in "ab":
            offsets_s = list_offsets(store.read_range(sensor_id))
            assert 150 * DAY_S < offsets_s[0] < 185 * DAY_S
            assert offsets_s == list(range(offsets_s[0], 200 * DAY_S, 900))
        with pytest.raises(InputError, match=f"readings_quota_bytes={QUOTA_BYTES}: nothing was stored"):
            store.import_readings({"b": create_readings(range(0, 100 * DAY_S, 900))})
        assert list_offsets(store.read_range("b")) == offsets_s
    assert (tmp_path / FILE_NAME).stat().st_size < 1.5 * QUOTA_BYTES


def test_readings_of_other_channels_are_kept_apart(tmp_path):
    with open_store(tmp_path) as store, open_store(tmp_path, ("b", "a")) as swapped:
        store.import_readings({"s": create_readings([1])})
        swapped.import_readings({"s": create_readings([2])})
        assert [list_offsets(each.read_range("s")) for each in (store, swapped)] == [[1], [2]]


def test_failed_write_keeps_the_newest_rows_for_the_next_flush(tmp_path, monkeypatch):
    def raise_disk_full(_):
        raise sqlite3.OperationalError("database or disk is full")

    with open_store(tmp_path) as store, monkeypatch.context() as patch:
        patch.setattr(readings_module, "_measure_used_bytes", raise_disk_full)
        store.queue_readings("s", create_readings(range(5000)))
        assert not store.flush_queue()
    with open_store(tmp_path) as store:
        assert list_offsets(store.read_range("s")) == list(range(5000))[-MAX_UNWRITTEN_ROW_COUNT:]


def test_damaged_chunk_counts_as_missing(tmp_path):
    with open_store(tmp_path) as store:
        store.import_readings({"s": create_readings([0, DAY_S])})
        with closing(sqlite3.connect(tmp_path / FILE_NAME)) as connection, connection:
            connection.execute("UPDATE chunks SET content = zeroblob(12) WHERE day = 20000")
        assert list_offsets(store.read_range("s")) == [DAY_S]


@pytest.mark.parametrize("intact_bytes", [0, 4096])
def test_damaged_file_is_set_aside(tmp_path, intact_bytes):
    with open_store(tmp_path) as store:
        store.import_readings({"s": create_readings([0])})
    content = (tmp_path / FILE_NAME).read_bytes()
    (tmp_path / FILE_NAME).write_bytes(content[:intact_bytes].ljust(len(content), b"x"))
    with open_store(tmp_path) as store:
        store.queue_readings("s", create_readings([1]))
        assert list_offsets(store.read_range("s")) == [1]
    with open_store(tmp_path) as store:
        assert list_offsets(store.read_range("s")) == [1]
    assert (tmp_path / f"corrupt-{FILE_NAME}").exists()


def test_recent_readings_of_the_first_release_are_migrated(tmp_path):
    content = {"format_version": 1, "sensors": {"s": encode_readings(create_readings([1, 2]))}}
    (tmp_path / "recent-readings.bin").write_bytes(msgspec.msgpack.encode(content))
    with open_store(tmp_path):
        assert not (tmp_path / "recent-readings.bin").exists()
    with open_store(tmp_path) as store:
        assert list_offsets(store.read_range("s")) == [1, 2]


def test_rows_that_arrive_while_the_clock_is_behind_are_read_once_it_is_set(tmp_path, monkeypatch):
    offsets_s = [-3 * DAY_S, -DAY_S, 3600, 2 * DAY_S]
    with open_store(tmp_path) as store:
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: START_S)
            store.queue_readings("s", create_readings(offsets_s))
            store.flush_queue()
            assert list_offsets(store.read_newest("s", 0)) == [-DAY_S]
        assert list_offsets(store.read_range("s")) == offsets_s
