"""A damaged file of a gateway causes no failed start, no failed write and no wrong answer."""

import random
import re
import shutil
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from joulefed.gateway.store.database import StorageError, rename_corrupt_files
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.outbox import Outbox, OutboxChanges, SealedBatch, StoredUpdate
from joulefed.gateway.store.readings import FILE_NAME
from joulefed.gateway.wall_clock import WallClock
from joulefed.learning.aggregation import Update, build_batch
from joulefed.learning.series import encode_rows
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.sensor_messages import JobState, JobStatus
from tests.gateway.store.test_readings import DAY_S, create_readings, list_offsets, open_store
from tests.gateway.store.test_writes import raise_disk_full
from tests.support.gateway_farm import LABEL_KEY, OBSERVATIONS, GatewayFarm

FLIP_COUNT = 60
JOBS = {"s1": JobStatus(2, JobState.SAVED), "s3": JobStatus(2, JobState.DUPLICATE)}
SENSOR_VALUES = {"s1": 1.0, "s2": 2.0, "s3": 3.0}
OFFSETS_S = [day * DAY_S for day in range(4)]


def flip_bit(path, offset, mask):
    content = bytearray(path.read_bytes())
    content[offset] ^= mask
    path.write_bytes(content)


def generate_damaged_directories(path):
    """Yield directories with a copy of `path` in which one bit of the header, or near content, is flipped."""
    content = path.read_bytes()
    offsets = [offset for offset in range(len(content)) if offset < 100 or any(content[offset : offset + 2])]
    flips = [(offset, 1 << bit) for offset in offsets for bit in range(8)]
    for offset, mask in random.Random(1).sample(flips, min(FLIP_COUNT, len(flips))):
        directory = path.parent / f"offset-{offset}-mask-{mask}"
        directory.mkdir()
        flip_bit(shutil.copy(path, directory / path.name), offset, mask)
        yield directory
        shutil.rmtree(directory)


def seal_update(outbox, round_id, **changes):
    update = Update(np.array([0], "<u4"), np.zeros((1, 256), "<f4"), 2.0)
    stored = StoredUpdate.pack_update(round_id, 0, "s2", update)
    batch = build_batch(round_id, 0, {"s2": update})
    sealed = SealedBatch(compute_batch_digest(batch), batch)
    outbox.commit_changes(OutboxChanges([stored], batches=[sealed], **changes))
    return sealed


def create_outbox(directory):
    with closing(Outbox(directory)) as outbox:
        return seal_update(outbox, 3, finished_jobs=list(JOBS.items()))


def check_outbox(directory, sealed):
    jobs = dict.fromkeys(("s1", "s2", "s3"), JobStatus(3, JobState.LATE))
    with closing(Outbox(directory)) as outbox:
        assert all(JOBS.get(sensor_id) == job for sensor_id, job in outbox.load_jobs().items())
        assert outbox.load_batches() in ([], [sealed])
        assert [(item.round_id, item.sensor_id) for item in outbox.read_updates()] in ([], [(3, "s2")])
        newer = seal_update(outbox, 4, answered_digests=[sealed.digest], finished_jobs=list(jobs.items()))
    with closing(Outbox(directory)) as outbox:
        assert (outbox.load_jobs(), outbox.load_batches()) == (jobs, [newer])


def test_outbox_survives_any_flipped_bit(tmp_path):
    sealed = create_outbox(tmp_path)
    for directory in generate_damaged_directories(tmp_path / "outbox.sqlite"):
        check_outbox(directory, sealed)


@pytest.mark.parametrize(
    ("pattern", "offset", "mask"),
    [(b"s1\2\2", 2, 4), (b"state INTEGER", 0, 1), (None, 0, 1), (b"SQLite", 18, 4), (b"SQLite", 63, 8)],
    ids=["job_row", "schema", "index", "write_version", "format_version"],
)
def test_outbox_survives_a_flipped_bit_in(tmp_path, pattern, offset, mask):
    sealed, path = create_outbox(tmp_path), tmp_path / "outbox.sqlite"
    content = path.read_bytes()
    flip_bit(path, (content.index(pattern) if pattern else content.rindex(sealed.digest)) + offset, mask)
    check_outbox(tmp_path, sealed)


def create_store(directory):
    with open_store(directory) as store:
        store.import_readings(
            {key: create_readings(OFFSETS_S, value) for key, value in SENSOR_VALUES.items()}
        )
    return directory / FILE_NAME


def count_lost_days(directory):
    """Check that the store can be written and has no wrong row."""
    with open_store(directory) as store:
        for sensor_id, value in SENSOR_VALUES.items():
            store.queue_readings(sensor_id, create_readings([1], value))
        assert store.flush_queue()
    lost_count = 0
    with open_store(directory) as store:
        assert list_offsets(store.read_range("s0")) == []
        for sensor_id, value in SENSOR_VALUES.items():
            rows = store.read_range(sensor_id)
            assert (rows.values == value).all() and (np.diff(rows.times_s) > 0).all()
            assert set(list_offsets(rows)) - set(OFFSETS_S) == {1}
            lost_count += len(OFFSETS_S) + 1 - len(rows.times_s)
    return lost_count


def test_readings_survive_any_flipped_bit(tmp_path):
    lost_counts = [count_lost_days(item) for item in generate_damaged_directories(create_store(tmp_path))]
    # All chunks share one page, so a flip in its header can cost more than one.
    assert np.quantile(lost_counts, 0.95) <= 1


@pytest.mark.parametrize(
    ("pattern", "offset", "mask"),
    [(b"checksum INTEGER", 0, 1), (b"SQLite", 0, 1), (b"SQLite", 63, 8), (b"s1[", 1, 1), (b"s1[", 1, 2)],
    ids=["schema", "header", "format_version", "unused_sensor_id", "other_sensor_id"],
)
def test_no_reading_is_lost_to_a_flipped_bit_in(tmp_path, pattern, offset, mask):
    path = create_store(tmp_path)
    flip_bit(path, path.read_bytes().index(pattern) + offset, mask)
    assert count_lost_days(tmp_path) == 0
    assert (tmp_path / f"corrupt-{FILE_NAME}").exists()


def erase_index(path):
    with closing(sqlite3.connect(path)) as connection:
        query = "SELECT rootpage FROM sqlite_master WHERE name = 'chunks_by_day'"
        (page_number,) = connection.execute(query).fetchone()
    flip_bit(path, (page_number - 1) * 4096, 0xFF)


def test_rows_are_durable_after_a_command_has_replaced_the_file(tmp_path):
    path = create_store(tmp_path)
    with open_store(tmp_path) as store:
        erase_index(path)
        with open_store(tmp_path) as command_store:
            command_store.queue_readings("s1", create_readings([5 * DAY_S]))
            command_store.flush_queue()
        assert (tmp_path / f"corrupt-{FILE_NAME}").exists()
        store.queue_readings("s1", create_readings([3 * DAY_S + 1]))
        assert store.flush_queue()
        live_offsets_s = list_offsets(store.read_range("s1"))
    with open_store(tmp_path) as store:
        assert 3 * DAY_S + 1 in list_offsets(store.read_range("s1"))
        assert (
            list_offsets(store.read_range("s1")) == live_offsets_s == [*OFFSETS_S, 3 * DAY_S + 1, 5 * DAY_S]
        )


def test_interrupted_salvage_goes_on_and_replaces_no_newer_value(tmp_path, monkeypatch):
    erase_index(create_store(tmp_path))
    with monkeypatch.context() as patch:
        patch.setattr("joulefed.gateway.store.readings._measure_used_bytes", raise_disk_full)
        with open_store(tmp_path) as store:
            assert list_offsets(store.read_range("s1")) == []
            patch.undo()
            store.import_readings({"s1": create_readings([0], 9)})
    with open_store(tmp_path) as store:
        assert store.read_range("s1").values[:, 0].tolist() == [9, 1, 1, 1]


def test_chunk_with_the_rowid_of_another_is_not_salvaged_for_that_sensor(tmp_path):
    path = create_store(tmp_path)
    content = path.read_bytes()
    for value in SENSOR_VALUES.values():
        for offset_s in (OFFSETS_S[0], OFFSETS_S[-1]):
            chunk_offset = content.index(encode_rows(*create_readings([offset_s], value)))
            path.write_bytes(content)
            flip_bit(path, content.rindex(b"\2\4\x24", 0, chunk_offset) - 3, 1)  # Before the record's header.
            assert count_lost_days(tmp_path) <= 2


def test_file_is_not_replaced_while_a_connection_opens_or_deletes_its_journal(tmp_path, monkeypatch):
    class CheckedConnection(sqlite3.Connection):
        def __init__(self, name, *arguments, **options):
            super().__init__(name, *arguments, **options)
            self.name = name
            self.check_lock()

        def close(self):
            self.check_lock()
            self.name = None
            super().close()

        def check_lock(self):
            if self.name == path:
                with pytest.raises(StorageError, match="has locked it"):
                    rename_corrupt_files(path, "renamed", path.stat().st_ino)

    path = create_store(tmp_path)
    monkeypatch.setattr("joulefed.gateway.store.database.BUSY_TIMEOUT_S", 0.01)
    monkeypatch.setattr(sqlite3, "connect", CheckedConnection)
    assert count_lost_days(tmp_path) == 0


async def test_flipped_bit_of_the_clock_file_gives_no_wrong_time(tmp_path):
    await WallClock(tmp_path).adopt_time(time.time(), None)
    for directory in generate_damaged_directories(tmp_path / "clock.json"):
        assert WallClock(directory).get_unix_time() == pytest.approx(time.time(), abs=60)


def read_farm(directory):
    with FarmStore(directory) as store:
        store.scores.record_new_labels({"plot": store.read_observations("plot")})
        return repr(
            (
                store.list_sensors(),
                store.read_history("plot", 0),
                store.read_label_key(),
                store.scores.sum_losses(),
            )
        )


def create_farm(directory):
    GatewayFarm(directory).enroll_sensors("a", "b", gateway_id=".")
    with FarmStore(directory) as store:
        store.assign_epsilon(2.0, "plot", [OBSERVATIONS[0][1]], 30)
        labels = store.scores.record_new_labels({"plot": store.read_observations("plot")})
        store.scores.add_losses([(label, 0.3, 0.7) for label in labels[:2]], 1000)
    return read_farm(directory)


def test_farm_is_whole_after_any_flipped_bit(tmp_path):
    expected = create_farm(tmp_path)
    for directory in generate_damaged_directories(tmp_path / "farm.sqlite"):
        assert read_farm(directory) == expected


def read_tables(directory):
    with FarmStore(directory), closing(sqlite3.connect(directory / "farm.sqlite")) as connection:
        names = connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall()
        return {name: set(connection.execute(f"SELECT * FROM {name}")) for (name,) in names}


def test_farm_of_the_previous_release_is_repaired_before_its_migration(tmp_path):
    kit = Path(__file__).parents[2] / "compatibility/release-0.4.0/kits/cluster/gateways/hillside/shed"
    (tmp_path / "intact").mkdir()
    for directory in (tmp_path, tmp_path / "intact"):
        shutil.copy(kit / "data/farm.sqlite", directory)
    expected = read_tables(tmp_path / "intact")
    for directory in generate_damaged_directories(tmp_path / "farm.sqlite"):
        assert read_tables(directory) == expected
    path = tmp_path / "farm.sqlite"
    content = path.read_bytes()
    _, plot_id, time_s, *_ = min(expected["observations"])
    row = plot_id.encode() + time_s.to_bytes(4)
    for match in re.finditer(re.escape(row), content):  # In the table, and in each index.
        path.write_bytes(content)
        flip_bit(path, match.end() - 1, 1)
        assert read_tables(tmp_path) == expected
    assert (tmp_path / "corrupt-farm.sqlite").exists()


def test_farm_whose_header_states_an_earlier_format_keeps_its_kinds_of_label(tmp_path):
    create_farm(tmp_path)
    with FarmStore(tmp_path) as store:
        store.add_label_kind("frost", (0.0, 1.0))
        store.add_observations(OBSERVATIONS, kind="frost")
    expected = read_tables(tmp_path)
    flip_bit(tmp_path / "farm.sqlite", 63, 1)
    assert read_tables(tmp_path) == expected


def test_farm_with_two_damaged_copies_is_refused_and_left_unchanged(tmp_path):
    create_farm(tmp_path)
    path = tmp_path / "farm.sqlite"
    for mask in (1, 2):
        flip_bit(path, path.read_bytes().index(LABEL_KEY), mask)
    content = path.read_bytes()
    with pytest.raises(StorageError, match="import the sensors and observations again"):
        FarmStore(tmp_path)
    assert path.read_bytes() == content


def test_farm_is_not_repaired_under_a_running_gateway(tmp_path):
    expected, path = create_farm(tmp_path), tmp_path / "farm.sqlite"
    with FarmStore(tmp_path):
        flip_bit(path, path.read_bytes().index(LABEL_KEY), 1)
        with pytest.raises(StorageError, match="restart the gateway"):
            FarmStore(tmp_path)
    assert read_farm(tmp_path) == expected
