import math

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.records import Head, StallTotals
from joulefed.coordinator.state.stalls import extend_stall_totals, list_stalls
from joulefed.protocol.outcomes import RoundPhase
from tests.support.memory_log import start_round


def list_durations(writes, closed_at_s, time_scale=1.0, totals=StallTotals()):  # noqa: B008
    """`writes` has the writer, the time and the reply's due time of each head. The round opens at 100 s."""
    view = start_round().view
    entry = replace(view.round, opened_at_s=100.0)
    closed = replace(entry, phase=RoundPhase.CLOSED, closed_at_s=closed_at_s)
    for writer, now_s, due_s in writes:
        current = entry if now_s < closed_at_s else closed
        totals = extend_stall_totals(totals, current, writer, now_s, time_scale, due_s)
    view = replace(view, round=closed, heads=[Head(owner=totals.writer or "a", stalls=totals)])
    return {stall.replica: stall.duration_s for stall in list_stalls(view, time_scale)}


def build_writes(writer, start_s, end_s, interval_s=3, due_s=math.inf):
    return [(writer, now_s, due_s) for now_s in range(start_s, end_s + 1, interval_s)]


@pytest.mark.parametrize(
    ("writes", "expected"),
    [
        pytest.param(build_writes("a", 80, 160), {}, id="healthy"),
        pytest.param([("a", 10, 0), ("a", 99, 0), *build_writes("a", 100, 160)], {}, id="before the opening"),
        pytest.param([*build_writes("a", 100, 160), ("a", 200, 161)], {}, id="after the close"),
        pytest.param([("a", 100, math.inf), *build_writes("b", 130, 160)], {"a": 26}, id="takeover"),
        pytest.param(build_writes("a", 100, 130), {"a": 26}, id="down until the close"),
        pytest.param([], {"a": 56}, id="down throughout"),
        pytest.param(build_writes("a", 100, 160, due_s=120), {"a": 40}, id="backlog"),
        pytest.param(build_writes("a", 100, 160, 20, due_s=100), {"a": 60}, id="pause with a backlog"),
    ],
)
def test_stall_is_charged_to_the_replica_that_owned_the_partition(writes, expected):
    assert list_durations(writes, closed_at_s=160.0) == expected


def test_stalls_of_the_previous_round_do_not_count():
    totals = StallTotals(0, "a", 50.0, {"a": 40.0})
    assert list_durations(build_writes("a", 100, 160), 160.0, totals=totals) == {}


def test_tolerance_is_in_real_seconds():
    assert list_durations(build_writes("a", 100, 160, 20), 160.0, time_scale=30.0) == {}
