import asyncio

import pytest

from joulefed.coordinator.log.records import Head
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.storage.metadata import SwapResult


async def swap_concurrently(store, *swaps):
    """Each swap is (expected revisions, the key to write)."""
    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    calls = (tracker.swap_values(expected, {key: Head()}) for expected, key in swaps)
    return await asyncio.gather(*calls, return_exceptions=True)


async def test_independent_swaps_share_one_transaction(store):
    views = await swap_concurrently(store, *(({key: 0, "round": 1}, key) for key in "abc"))
    assert [view.revisions[key] for view, key in zip(views, "abc", strict=True)] == [2, 2, 2]


@pytest.mark.parametrize(
    ("swaps", "expected"),
    [
        ([({"a": 0}, "a"), ({"b": 7}, "b"), ({"c": 0}, "c")], [True, False, True]),
        ([({"a": 0}, "a"), ({"a": 0}, "a")], [True, False]),
        ([({}, "a"), ({"a": 0}, "b")], [True, False]),
        ([({"round": 0}, "a"), ({"round": 1}, "b")], [False, True]),
    ],
)
async def test_each_swap_has_the_outcome_of_a_serial_execution(store, swaps, expected):
    assert [view is not None for view in await swap_concurrently(store, *swaps)] == expected


async def test_every_swap_of_a_failed_transaction_raises(store):
    store.compare_and_swap.side_effect = UnavailableError("no leader")
    errors = await swap_concurrently(store, ({}, "a"), ({}, "b"))
    assert [isinstance(error, UnavailableError) for error in errors] == [True, True]


async def test_swap_that_fails_with_an_unchanged_view_is_not_repeated(store):
    store.compare_and_swap.side_effect = 3 * [SwapResult(False, {})]  # The store's revision has gone back.
    (error,) = await swap_concurrently(store, ({"round": 1}, "a"))
    assert isinstance(error, UnavailableError) and store.compare_and_swap.await_count == 1
