"""Damage and contention that SQLite's own error codes do not report."""

import sqlite3
import threading
from contextlib import closing

import pytest

from joulefed.gateway.store.database import CorruptDatabaseError
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.outbox import Outbox, OutboxChanges
from joulefed.protocol.sensor_messages import JobState, JobStatus
from tests.support.waiting import wait_until


def execute_sql(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)


def test_file_whose_schema_is_not_text_is_set_aside(tmp_path):
    Outbox(tmp_path).close()
    path = tmp_path / "outbox.sqlite"
    path.write_bytes(path.read_bytes().replace(b"TABLE jobs", b"T\xc1BLE jobs"))
    Outbox(tmp_path).close()
    assert (tmp_path / "corrupt-outbox.sqlite").exists()


def test_damaged_job_state_counts_as_missing(tmp_path):
    with closing(Outbox(tmp_path)) as outbox:
        jobs = [(sensor_id, JobStatus(1, JobState.SAVED)) for sensor_id in "ab"]
        outbox.commit_changes(OutboxChanges(finished_jobs=jobs))
        execute_sql(tmp_path / "outbox.sqlite", "UPDATE jobs SET state = 34 WHERE sensor_id = 'b'")
        assert outbox.load_jobs() == {"a": JobStatus(1, JobState.SAVED)}


def test_damaged_sensor_record_is_an_error_that_names_the_file(tmp_path):
    with FarmStore(tmp_path) as store:
        execute_sql(tmp_path / "farm.sqlite", "INSERT INTO sensors VALUES ('a', x'00', x'80', FALSE)")
        with pytest.raises(CorruptDatabaseError, match=r"farm\.sqlite is damaged"):
            store.list_sensors()


async def test_event_loop_does_not_wait_for_the_connection_to_the_farm_store(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.daemon.RELOAD_INTERVAL_S", 0.01)
    await farm.start_gateway()
    threads = []
    monkeypatch.setattr(FarmStore, "read_data_version", lambda _: threads.append(threading.current_thread()))
    await wait_until(lambda: threads)
    assert threading.current_thread() not in threads
