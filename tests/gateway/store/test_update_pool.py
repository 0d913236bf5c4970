import tracemalloc

import numpy as np
import pytest

from joulefed.gateway.store import update_pool
from joulefed.gateway.store.update_pool import UpdatePool
from joulefed.learning.aggregation import Update, sum_updates

UPDATE_BYTES = 2**18


def create_update(index):
    """Return an update of 16 out of 32 blocks."""
    generator = np.random.default_rng(index)
    blocks = np.sort(generator.permutation(32)[:16]).astype(np.uint32)
    return Update(blocks, generator.standard_normal((16, 4096), np.float32), index + 1.0)


def fill_pool(pool, count, round_id=1):
    for index in range(count):
        pool.add_update(round_id, str(index), create_update(index), 32)
    return list(map(str, range(count)))


def list_members(parts):
    return ["".join(part.members) for part in parts]


@pytest.fixture(autouse=True)
def limit_pool_to_two_updates(monkeypatch):
    monkeypatch.setattr(update_pool, "MAX_SEPARATE_BYTES", 2 * UPDATE_BYTES)


def test_memory_does_not_grow_with_the_updates_and_their_sum_is_right():
    pool = UpdatePool()
    tracemalloc.start()
    try:
        sensor_ids = fill_pool(pool, 100)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 20 * UPDATE_BYTES
    actual = sum_updates([part.content for part in pool.freeze_parts(1, sensor_ids)])
    expected = sum_updates([create_update(index) for index in range(100)])
    assert np.array_equal(actual.weights, expected.weights)
    assert np.allclose(actual.sums, expected.sums, atol=1e-3)


def test_refused_member_costs_only_the_updates_in_its_own_sum():
    pool = UpdatePool()
    fill_pool(pool, 5)
    pool.remove_update(1, "0")
    assert list_members(pool.freeze_parts(1, list("1234"))) == ["1", "234"]
    pool.remove_update(1, "3")
    assert list_members(pool.freeze_parts(1, list("124"))) == ["1"]


def test_later_update_does_not_join_a_sealed_sum():
    pool = UpdatePool()
    sealed = pool.freeze_parts(1, fill_pool(pool, 4))
    pool.add_update(1, "9", create_update(9), 32)
    assert list_members(sealed + pool.freeze_parts(1, ["9"])) == ["0", "1", "23", "9"]


def test_answered_updates_free_their_memory():
    pool = UpdatePool()
    for sensor_id in fill_pool(pool, 4):
        pool.remove_update(1, sensor_id)
    assert list_members(pool.freeze_parts(2, fill_pool(pool, 3, round_id=2))) == ["0", "1", "2"]
