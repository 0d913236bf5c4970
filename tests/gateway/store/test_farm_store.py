import sqlite3

import pytest

from joulefed.errors import InputError
from joulefed.gateway.store.database import Database, StorageError
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord


def test_observations_are_returned_in_order_with_corrections(tmp_path):
    plot_id = "north'; DROP TABLE observations; --"
    with FarmStore(tmp_path) as store:
        store.add_observations((plot_id, time_s, 0.0) for time_s in reversed(range(100)))
        store.add_observations([(plot_id, 99, 1.0), ("south", 500, 1.0)])
        observations = store.read_observations(plot_id)
    assert observations.times_s.tolist() == list(range(100))
    assert observations.values[-2:].tolist() == [0.0, 1.0]


@pytest.mark.parametrize(("time_s", "value"), [(-1, 0.0), (2**32, 0.0), (5, float("nan")), (5, 1e39)])
def test_invalid_observation_stores_no_row(tmp_path, time_s, value):
    with FarmStore(tmp_path) as store:
        with pytest.raises(InputError, match=f"plot_id='north': time_s={time_s}"):
            store.add_observations([("north", 1, 1.0), ("north", time_s, value)])
        assert len(store.read_observations("north").times_s) == 0


def test_overlong_sensor_id_is_refused(tmp_path):
    with FarmStore(tmp_path) as store, pytest.raises(InputError, match="length <= 64"):
        store.add_sensors([SensorRecord(sensor_id="x" * 65, plot_id="", blocks=b"", master_secret=b"")])


def test_files_with_keys_are_private(tmp_path):
    with FarmStore(tmp_path):
        assert {path.stat().st_mode & 0o077 for path in tmp_path.iterdir()} == {0}


def test_open_store_follows_an_import_after_its_file_was_removed(tmp_path):
    with FarmStore(tmp_path) as running:
        running.add_observations([("north", 1, 0.0)])
        data_version = running.read_data_version()
        (tmp_path / "farm.sqlite").unlink()
        with FarmStore(tmp_path) as importing:
            importing.add_observations([("north", 2, 0.0)])
        assert running.read_data_version() != data_version
        running.add_observations([("north", 3, 0.0)])
        assert running.read_observations("north").times_s.tolist() == [2, 3]
    with FarmStore(tmp_path) as restarted:
        assert restarted.read_observations("north").times_s.tolist() == [2, 3]


def test_first_import_after_the_loss_of_the_file_restores_the_retirements(tmp_path):
    def enroll_sensors(store, plot_id, *sensor_ids):
        store.add_sensors(
            SensorRecord(sensor_id=item, plot_id=plot_id, blocks=b"", master_secret=b"")
            for item in sensor_ids
        )

    with FarmStore(tmp_path) as store:
        enroll_sensors(store, "north", "a", "b")
        store.remove_sensors(["a"])
        enroll_sensors(store, "creek", "b")
        expected = store.read_retirements()
    assert [item.plot_id for item in expected["a"]] == ["creek"]
    (tmp_path / "farm.sqlite").unlink()
    with FarmStore(tmp_path) as store:
        store.remove_sensors([])  # As `gateway install --replace-sensors` does.
        enroll_sensors(store, "ridge", "a")
        assert store.read_retirements() == expected


def test_file_that_is_moved_away_and_back_beside_an_open_store_keeps_its_rows(tmp_path):
    with FarmStore(tmp_path) as running:
        running.add_observations(("north", time_s, 0.0) for time_s in range(1000))
        moved_path = (tmp_path / "farm.sqlite").rename(tmp_path / "moved.sqlite")
        assert len(running.read_observations("north").times_s) == 0
        moved_path.rename(tmp_path / "farm.sqlite")
        assert len(running.read_observations("north").times_s) == 1000


def test_retirement_whose_commit_failed_is_not_restored(tmp_path, monkeypatch):
    def fail_commit(*_):
        raise sqlite3.OperationalError("database or disk is full")

    sensor = SensorRecord(sensor_id="a", plot_id="north", blocks=b"", master_secret=b"")
    with FarmStore(tmp_path) as store:
        store.add_sensors([sensor])
        with monkeypatch.context() as patch:
            patch.setattr(Database, "_commit_transaction", fail_commit)
            with pytest.raises(StorageError, match="disk is full"):
                store.remove_sensors(["a"])
        store.add_sensors([sensor])
        assert store.read_retirements() == {}
