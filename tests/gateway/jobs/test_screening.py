"""Reading a sensor's windows together gives the same rows as screening each with its whole context."""

from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest

from joulefed.gateway.jobs.screening import WindowCache, mask_faulty_values, read_screened_windows
from joulefed.gateway.store import readings as readings_module
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.gateway.store.placements import Placement
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.disease import DiseaseTrainer
from joulefed.learning.series import Readings

DAY_S = 86400
START_S = 19_000 * DAY_S
DAY_COUNT = 120
PLACEMENT = Placement(SensorRecord(sensor_id="s", plot_id="p", blocks=b"", master_secret=b""))


def draw_readings(generator, interval_s, fault_count):
    """Each fault is a run of a stuck, saturated, implausible or missing value, or a gap."""
    times_s = START_S + np.arange(0, DAY_COUNT * DAY_S, interval_s)
    values = generator.uniform((12, 70), (30, 96), (len(times_s), 2)).astype(np.float32)
    is_kept = np.ones(len(times_s), bool)
    for _ in range(fault_count):
        start = generator.integers(len(times_s))
        rows = slice(start, start + int(generator.choice((0.2, 0.9, 1.1, 2, 16)) * DAY_S / interval_s))
        if generator.random() < 0.15:
            is_kept[rows] = False
        else:
            values[rows, generator.integers(2)] = generator.choice((20, 20, 60, 100, 100, 999, np.nan))
    return Readings(times_s[is_kept], values[is_kept])


@pytest.mark.parametrize("max_query_bytes", [2**22, 5000])
@pytest.mark.parametrize("interval_s", [900, 3600, 6 * 3600])
def test_windows_equal_those_screened_one_by_one(tmp_path, monkeypatch, interval_s, max_query_bytes):
    monkeypatch.setattr(readings_module, "_MAX_QUERY_BYTES", max_query_bytes)
    generator = np.random.default_rng(interval_s)
    readings = draw_readings(generator, interval_s, fault_count=25)
    with ReadingsStore(tmp_path, DiseaseTrainer.channel_names, 2**26) as store:
        store.import_readings({"s": readings.select_range(0, START_S + 110 * DAY_S)})
        store.queue_readings("s", readings.select_range(START_S + 110 * DAY_S, 2**32))
        mask = partial(mask_faulty_values, DiseaseTrainer, store, "s")
        for count in range(30):
            times_s = START_S + generator.integers(-DAY_S, (DAY_COUNT + 2) * DAY_S, count)
            expected = store.read_windows("s", times_s, DiseaseTrainer.history_s, transform_rows=mask)
            actual = read_screened_windows(DiseaseTrainer, store, PLACEMENT, times_s)
            np.testing.assert_equal(actual, expected)


def test_windows_of_a_working_sensor_take_one_query(tmp_path):
    readings = draw_readings(np.random.default_rng(1), 900, fault_count=0)
    with ReadingsStore(tmp_path, DiseaseTrainer.channel_names, 2**26) as store:
        store.import_readings({"s": readings})
        store._read_chunks = Mock(wraps=store._read_chunks)
        rows = read_screened_windows(DiseaseTrainer, store, PLACEMENT, START_S + DAY_S * np.arange(7, 100, 7))
        assert len(rows.times_s) == 14 * 97
        assert store._read_chunks.call_count == 1


def test_cached_windows_follow_every_change_of_the_stored_rows(tmp_path):
    readings = draw_readings(np.random.default_rng(2), 3600, fault_count=10)
    times_s = START_S + DAY_S * np.arange(7, 100, 7)
    cache = WindowCache()
    read_windows = partial(read_screened_windows, DiseaseTrainer, placement=PLACEMENT, times_s=times_s)

    def create_row(index):
        return Readings(times_s[index : index + 1] - 1, np.full((1, 2), 33, np.float32))

    with (
        ReadingsStore(tmp_path, DiseaseTrainer.channel_names, 2**26) as store,
        ReadingsStore(tmp_path, DiseaseTrainer.channel_names, 2**26) as importer,
    ):
        for change_rows in (
            lambda: store.import_readings({"s": readings}),
            lambda: importer.import_readings({"s": create_row(2)}),
            lambda: store.queue_readings("s", create_row(5)),
            store.flush_queue,
            lambda: importer.delete_readings({"s": create_row(2)}),
        ):
            change_rows()
            np.testing.assert_equal(read_windows(store, cache=cache), read_windows(store))
        store.read_days = Mock(wraps=store.read_days)
        read_windows(store, cache=cache)
        assert not store.read_days.called


def test_windows_of_a_failed_read_are_not_cached(tmp_path, monkeypatch):
    read_windows = partial(read_screened_windows, DiseaseTrainer, cache=WindowCache())
    times_s = np.array([START_S + 7 * DAY_S])
    with ReadingsStore(tmp_path, DiseaseTrainer.channel_names, 2**26) as store:
        store.import_readings({"s": draw_readings(np.random.default_rng(1), 3600, fault_count=0)})
        with monkeypatch.context() as patch:
            patch.setattr(readings_module, "_select_chunks", Mock(side_effect=StorageError("I/O error")))
            assert len(read_windows(store, PLACEMENT, times_s).times_s) == 0
        assert len(read_windows(store, PLACEMENT, times_s).times_s) == 25
