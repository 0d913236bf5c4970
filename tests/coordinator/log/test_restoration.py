import random
from codecs import BOM_UTF8
from types import SimpleNamespace

import pytest
from msgspec.structs import asdict, replace

from joulefed.config import DOWNGRADE_GUARD, ReplicaConfig, load_config
from joulefed.coordinator.log import restoration
from joulefed.coordinator.log.records import ROUND_KEY, BackupView, RoundEntry, decode_stored
from joulefed.coordinator.worker.high_water import guard_restored_numbers
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobRef
from tests.support.in_process_cli import run_for_json
from tests.support.memory_log import MemoryLog


@pytest.fixture
def log():
    """Of a cluster that was created at time 0."""
    return MemoryLog()


@pytest.fixture
def restore_backup(log, monkeypatch):
    async def write_blob(kind, round_id, data):
        log.blobs[ref := BlobRef(0, kind, round_id, compute_digest(data))] = data
        return ref

    async def restore_backup(backup, unix_s, *highest_round_id):
        """Return a backup of the restored cluster."""
        monkeypatch.setattr(restoration, "time", SimpleNamespace(time=lambda: unix_s))
        blobs = SimpleNamespace(read_blob=log.read_blob, write_to_majority=write_blob)
        values = await restoration.store_restored_round(backup, blobs, 1.0, *highest_round_id)
        return replace(backup, round=decode_stored(values[ROUND_KEY], RoundEntry))

    return restore_backup


async def test_versions_rise_whichever_backups_are_restored_in_turn(log, restore_backup):
    generator, backups = random.Random(0), [BackupView(**asdict(log.view))]
    for _ in range(50):
        unix_s, previous = generator.choice((-3600.0, 0.0, 9000.0, 1e9)), backups[-1].round
        backups.append(await restore_backup(generator.choice(backups), unix_s, previous.round_id))
        assert backups[-1].round.version > previous.version + 100_000


async def test_versions_rise_without_a_mark_if_the_periods_differ(log, restore_backup):
    season = BackupView(**asdict(log.view))
    settings = replace(season.control.settings, period_s=2.0, deadline_s=1.0)
    first = await restore_backup(replace(season, control=replace(season.control, settings=settings)), 9000.0)
    assert (await restore_backup(season, 9060.0)).round.version > first.round.version + 30


async def test_versions_rise_if_the_mark_is_lost_after_two_restores(log, restore_backup):
    backup = BackupView(**asdict(log.view))
    first = await restore_backup(backup, 9000.0)
    second = await restore_backup(backup, 9030.0, first.round.round_id)
    assert (await restore_backup(backup, 9060.0)).round.version > second.round.version


async def test_versions_rise_under_right_clocks_with_any_earlier_mark_and_any_period(log, restore_backup):
    generator, backups = random.Random(0), [BackupView(**asdict(log.view))]
    unix_s, used_round_id = 9000.0, 0
    for _ in range(100):
        mark = generator.choice((backups[-1], generator.choice(backups))).round.round_id
        backups.append(await restore_backup(generator.choice(backups), unix_s, mark))
        assert backups[-1].round.version > used_round_id
        uptime_s = generator.choice((2.0, 2.0, 60.0, 1e7))
        unix_s += uptime_s
        used_round_id = backups[-1].round.round_id + uptime_s / 0.001  # The shortest `period_s`.


async def test_clock_in_the_year_2262_leaves_half_of_the_numbers(log, restore_backup):
    backup = BackupView(**asdict(log.view))
    assert 7 < (await restore_backup(backup, 2**63 / 1e9, 7)).round.version < 2**52


@pytest.mark.parametrize("prefix", [b"", BOM_UTF8])
async def test_only_a_restore_by_this_release_forbids_a_downgrade(log, tmp_path, prefix):
    run_for_json("cluster", "init", tmp_path, "--replica=127.0.0.1:1000", "--sensors=4")
    path = tmp_path / "replicas/replica-1/replica.toml"
    path.write_bytes(prefix + (content := path.read_bytes()))
    view = replace(log.view, commands=replace(log.view.commands, count=3))
    guard_restored_numbers(path, view)
    guard_restored_numbers(path, view := replace(view, control=replace(view.control, restored_round_id=1041)))
    assert path.read_bytes() == prefix + content and b"downgrade" not in content
    for _ in range(2):
        guard_restored_numbers(path, replace(view, commands=replace(view.commands, count=1041)))
    assert path.read_bytes() == DOWNGRADE_GUARD + content
    assert load_config(path, ReplicaConfig).forbids_downgrade_after_restore
