import asyncio
from functools import partial
from unittest.mock import Mock

from joulefed.coordinator.api.gateway import report_intake
from joulefed.coordinator.api.gateway.report_intake import ReportIntake
from tests.support.waiting import wait_until


async def test_reports_beyond_a_turn_wait_in_order_and_other_callbacks_run_between(monkeypatch):
    now_s = [0.0]
    monkeypatch.setattr(report_intake, "time", Mock(monotonic=lambda: now_s[0]))
    intake, events = ReportIntake(lambda: True), []

    def process_report(index):
        events.append(index)
        now_s[0] += 0.6 * report_intake.MAX_TURN_S

    assert all(intake.submit_report(Mock(), 10, partial(process_report, index)) for index in range(6))
    assert events == [0, 1]
    asyncio.get_running_loop().call_soon(events.append, "commit")
    await wait_until(lambda: len(events) == 7)
    assert events == [0, 1, 2, 3, "commit", 4, 5]


async def test_full_queue_holds_one_report_per_stream_and_a_closed_stream_gets_no_work(monkeypatch):
    monkeypatch.setattr(report_intake, "MAX_WAITING_BYTES", 20)
    has_room = Mock(return_value=False)
    intake, processed = ReportIntake(has_room), []
    closing, open_stream = Mock(), Mock()
    results = [
        intake.submit_report(stream, 10, partial(processed.append, stream))
        for stream in (closing, closing, open_stream, Mock())
    ]
    assert results == [True, False, True, False]
    await wait_until(lambda: has_room.call_count > 4)
    assert not processed
    closing.transport = None
    has_room.return_value = True
    await wait_until(lambda: processed)
    assert processed == [open_stream]
