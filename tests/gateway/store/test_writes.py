"""A write changes only the values that it states, and evicts only what the quota requires."""

import contextlib
import sqlite3

import numpy as np
import pytest
import structlog.testing

from joulefed.gateway.store import readings as readings_module
from joulefed.gateway.store.database import StorageError
from joulefed.learning.series import Readings
from tests.gateway.store.test_readings import DAY_S, START_S, create_readings, list_offsets, open_store

STEP_S = 120  # A day then takes 8,640 bytes.


def create_days(*days):
    return create_readings(np.concatenate([day * DAY_S + np.arange(0, DAY_S, STEP_S) for day in days]))


def list_days(store):
    return sorted({offset_s // DAY_S for offset_s in list_offsets(store.read_range("s"))})


@pytest.mark.parametrize("is_flushed", [False, True])
def test_row_with_one_channel_keeps_the_other(tmp_path, is_flushed):
    with open_store(tmp_path) as store:
        store.queue_readings("s", create_readings([0], (10, np.nan)))
        if is_flushed:
            store.flush_queue()
        store.queue_readings("s", create_readings([0], (np.nan, 60)))
        assert store.read_range("s").values.tolist() == [[10, 60]]
    with open_store(tmp_path) as store:
        assert store.read_range("s").values.tolist() == [[10, 60]]


@pytest.mark.parametrize("is_import", [False, True])
def test_write_at_the_quota_evicts_only_the_oldest_day(tmp_path, is_import):
    with open_store(tmp_path) as store, structlog.testing.capture_logs() as events:
        for day in range(20):
            if is_import:
                store.import_readings({"s": create_days(day)})
            else:
                store.queue_readings("s", create_days(day))
                assert store.flush_queue()
            assert list_days(store)[-10:] == list(range(day + 1))[-10:]
        assert len(list_days(store)) <= 12
    assert any(event["event"] == "readings_evicted" for event in events)


def test_eviction_keeps_the_rows_of_the_write_that_caused_it(tmp_path):
    with open_store(tmp_path) as store:
        store.import_readings({"s": create_days(*range(10))})
        late_offsets_s = range(1, DAY_S, STEP_S // 3)
        store.queue_readings("s", create_readings(late_offsets_s))
        assert store.flush_queue()
        assert list_offsets(store.read_range("s", until_s=START_S + DAY_S)) == list(late_offsets_s)
        assert list_days(store)[-7:] == list(range(3, 10))


def raise_disk_full(_):
    raise sqlite3.OperationalError("database or disk is full")


def list_values(readings):
    """Return a {(time_s, channel): value} for each row, without its missing values."""
    return [
        {(time_s, channel): value for channel, value in enumerate(row) if not np.isnan(value)}
        for time_s, row in zip(readings.times_s.tolist(), readings.values.tolist(), strict=True)
    ]


@pytest.mark.parametrize("seed", range(4))
def test_store_equals_a_dictionary_after_any_sequence_of_operations(tmp_path, monkeypatch, seed):
    generator, expected = np.random.default_rng(seed), {"s": {}, "t": {}}
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(open_store(tmp_path))
        for _ in range(150):
            sensor_id = str(generator.choice(list(expected)))
            times_s = START_S + DAY_S // 3 * np.unique(generator.integers(0, 9, 4))
            values = generator.choice(np.float32([1, 2, np.nan]), (len(times_s), 2))
            values[np.isnan(values).all(axis=1), 0] = 1
            rows = Readings(times_s, values)
            operation = generator.choice(["uplink", "flush", "import", "delete", "restart"])
            if operation in ("import", "delete"):
                assert store.flush_queue()  # A command is ordered only after acknowledged uplinks.
            with monkeypatch.context() as patch, contextlib.suppress(StorageError):
                if is_failing := operation != "restart" and generator.random() < 0.3:
                    patch.setattr(readings_module, "_measure_used_bytes", raise_disk_full)
                match operation:
                    case "uplink":
                        store.queue_readings(sensor_id, rows)
                    case "flush":
                        assert store.flush_queue() or is_failing
                    case "restart":
                        stack.close()
                        store = stack.enter_context(open_store(tmp_path))
                    case _:
                        with open_store(tmp_path) as command_store:
                            getattr(command_store, f"{operation}_readings")({sensor_id: rows})
                for row in list_values(rows):
                    if operation in ("uplink", "import"):
                        expected[sensor_id] |= row
                    elif operation == "delete" and row.items() <= expected[sensor_id].items():
                        expected[sensor_id] = dict(expected[sensor_id].items() - row.items())
            for sensor_id, expected_values in expected.items():
                stored = list_values(store.read_range(sensor_id))
                assert all(stored)
                assert {key: value for row in stored for key, value in row.items()} == expected_values
