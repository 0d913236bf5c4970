import math

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.formats import RoundEnd
from joulefed.coordinator.log.records import Floors, Head
from joulefed.coordinator.state.retention import Quotas, choose_age_floor, choose_floors, compute_quotas
from joulefed.storage.disk_space import DiskSpace
from tests.support.memory_log import MemoryLog

GIB = 2**30
SIZES = [dict.fromkeys(range(1, 7), size_bytes) for size_bytes in (100, 10, 1)]


@pytest.fixture
async def log():
    """Rounds 1 to 5 have a checkpoint, and round 6 is open."""
    log = MemoryLog()
    for _ in range(5):
        log.open_round()
        await log.end_round()
    log.open_round()
    return log


def choose_after_round(log, quota_bytes, sizes=SIZES):
    log.commit_fields(ended=RoundEnd(False, log.now_s))
    return choose_floors(log.partition, Floors(), sizes, Quotas(*3 * [quota_bytes]))


@pytest.mark.parametrize(
    ("quota_bytes", "expected"),
    [(666, (0, 0, 0)), (400, (4, 0, 0)), (66, (7, 0, 0)), (50, (7, 3, 0)), (24, (7, 5, 3)), (0, (7, 5, 5))],
)
def test_payloads_expire_first_then_decisions_then_receipts(log, quota_bytes, expected):
    assert choose_after_round(log, quota_bytes) == expected


def test_newest_version_stays_recomputable_when_the_decisions_fill_the_quota(log):
    sizes = [dict.fromkeys(range(1, 7), size_bytes) for size_bytes in (10, 100, 1)]
    assert choose_after_round(log, 400, sizes) == (6, 4, 0)


def test_open_round_keeps_its_payloads_whatever_the_quota(log):
    assert choose_floors(log.partition, Floors(), SIZES, Quotas(0, 0, 0)) == (6, 5, 5)
    assert choose_floors(log.partition, Floors(), SIZES, Quotas(0)) == (6, 0, 0)


def test_floors_never_fall_and_expired_bytes_do_not_count(log):
    assert choose_floors(log.partition, Floors(4, 2, 1), SIZES, Quotas(*3 * [356])) == (4, 2, 1)


@pytest.mark.parametrize(("retention_s", "expected"), [(4500, 0), (2700, 3), (0, 5)])
def test_rounds_expire_by_age_except_the_two_newest(log, retention_s, expected):
    assert choose_age_floor(log.partition, retention_s) == expected


async def test_clock_jump_deletes_no_round(log):
    await log.end_round()
    log.entry = replace(log.entry, next_open_at_s=30 * 86400.0)
    log.open_round()
    assert choose_age_floor(log.partition, 7 * 86400.0) == 0


def test_orphans_of_a_round_that_never_opened_count_only_until_their_deletion(log):
    del log.partition.retained_rounds[2]  # Every swap of that round failed.
    assert choose_after_round(log, 100, [{}, dict.fromkeys(range(1, 7), 10) | {2: 100}, {}]) == (3, 3, 0)


def test_head_of_an_earlier_release_has_one_floor_for_all_tiers():
    head = Head()
    assert replace(head, position=replace(head.position, retained_round_id=9)).get_floors() == (9, 9, 9)


LARGE = DiskSpace(1000 * GIB, 900 * GIB, 10 * GIB)
SMALL = DiskSpace(15 * GIB, 5 * GIB, 10 * GIB)
FILLED = DiskSpace(1000 * GIB, 0, 0)


@pytest.mark.parametrize(
    ("spaces", "expected_gib"),
    [
        ([LARGE, LARGE, None], (20, 20, 20)),
        ([SMALL], (12, 12, 12)),
        ([LARGE, SMALL, LARGE], (12, 12, 20)),
        ([SMALL, SMALL, LARGE], (12, 12, 12)),
        ([LARGE, LARGE, FILLED], (20, 20, 20)),
        ([replace(LARGE, free_bytes=0)], (5, 5, 5)),
        ([replace(SMALL, log_bytes=None)], (20, 20, 20)),
    ],
)
def test_quota_follows_the_disks(spaces, expected_gib):
    quotas = compute_quotas([Head()], 0, 10 * GIB, 20 * GIB, spaces)
    assert [quota / GIB for quota in quotas] == pytest.approx(expected_gib)


def test_new_small_replica_limits_the_quota_before_it_has_copied_the_logs():
    heads = [Head(log_size_bytes=10 * GIB)] * 2
    spaces = [LARGE, LARGE, DiskSpace(15 * GIB, 15 * GIB, 0)]
    assert compute_quotas(heads, 0, 10 * GIB, math.inf, spaces).decisions == 6 * GIB
