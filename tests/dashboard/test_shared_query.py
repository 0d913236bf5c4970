"""The dashboard's requests share one expensive query."""

import asyncio
from types import SimpleNamespace

import pytest

from joulefed.dashboard import shared_query
from joulefed.errors import UnavailableError


async def test_result_is_reused_by_its_duration_and_never_hides_an_error(monkeypatch):
    async def run_query():
        outcome = await outcomes.get()
        clock.now_s += 2.0
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(shared_query, "time", clock)
    monkeypatch.setattr(shared_query, "MAX_REFRESH_WAIT_S", 0.01)
    outcomes = asyncio.Queue()
    query = shared_query.SharedQuery(run_query)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(query.get_result(), 0.01)
    outcomes.put_nowait("first")
    assert await asyncio.gather(query.get_result(), query.get_result()) == ["first", "first"]

    outcomes.put_nowait("second")
    clock.now_s += 19.0
    assert await query.get_result() == "first"
    clock.now_s += 2.0
    assert await query.get_result() == "second"

    clock.now_s += 21.0
    assert await query.get_result() == "second"  # Its refresh is slow.
    outcomes.put_nowait(UnavailableError("no replica answered"))
    with pytest.raises(UnavailableError):
        await query.get_result()
