from msgspec.structs import replace

from joulefed.coordinator.worker.queueing import (
    MAX_ITEMS_FOR_CHECK_INS,
    MAX_QUEUED_ITEMS,
    MAX_SEGMENT_ITEMS,
    SHARED_ITEM_COUNT,
    RequestQueue,
    compact_request,
)
from joulefed.protocol.compression import compress_bytes
from joulefed.protocol.messages import Batch, Member
from joulefed.protocol.outcomes import RetryCause
from tests.support.memory_log import GATEWAY
from tests.support.messages import build_check_ins

ITEMS_PER_REQUEST = 1000
CHECK_INS = compact_request(build_check_ins(map(str, range(ITEMS_PER_REQUEST - 1))))
BATCH = Batch(1, 0, [Member("a", 1.0)] * ITEMS_PER_REQUEST, b"", b"", b"")


def fill_queue(queue, serials, request):
    """Add `request` once per serial, and return the number of queued items afterwards."""
    replies = []
    for serial in serials:
        queue.add_request(replace(GATEWAY, serial=str(serial)), request, replies.append)
    assert {reply.cause for reply in replies} == {RetryCause.OVERLOADED}
    return queue.item_count


def test_full_queue_answers_with_a_retry_and_keeps_its_order():
    queue = RequestQueue()
    fill_queue(queue, range(500), CHECK_INS)
    queue.restore_requests(queue.take_requests())
    serials = [int(queued.sender.serial) for queued in queue.take_requests()]
    assert serials == list(range(MAX_SEGMENT_ITEMS // ITEMS_PER_REQUEST))


def test_gateway_that_fills_the_queue_does_not_exclude_another():
    queue = RequestQueue()
    assert fill_queue(queue, ["a"] * 500, CHECK_INS) == SHARED_ITEM_COUNT
    assert fill_queue(queue, ["b"] * 500, CHECK_INS) == SHARED_ITEM_COUNT * 1.5


def test_updates_are_queued_after_check_ins_have_reached_their_limit():
    queue = RequestQueue()
    assert fill_queue(queue, range(500), CHECK_INS) == MAX_ITEMS_FOR_CHECK_INS
    assert fill_queue(queue, range(500), BATCH) == MAX_QUEUED_ITEMS


def test_check_ins_are_not_queued_behind_an_overdue_request(monkeypatch):
    monkeypatch.setattr("joulefed.coordinator.worker.queueing.MAX_WAIT_FOR_CHECK_INS_S", 1e-9)
    queue = RequestQueue()
    assert fill_queue(queue, range(3), CHECK_INS) == ITEMS_PER_REQUEST
    assert fill_queue(queue, range(500), BATCH) == MAX_QUEUED_ITEMS


def test_preferred_batches_pass_a_backlog_of_reports():
    queue = RequestQueue()
    fill_queue(queue, range(500), CHECK_INS)
    queue.add_request(GATEWAY, BATCH, print)
    assert BATCH not in [queued.request for queued in queue.take_requests()]
    assert queue.take_requests(prefers_batches=True)[0].request is BATCH


def test_burst_of_compressed_batches_is_queued_whole_and_committed_in_parts():
    queue, replies = RequestQueue(), []
    batch = Batch(1, 0, [Member("a", 1.0)], b"", b"", compress_bytes(bytes(2**18)), precision_bits=4)
    for _ in range(1250):
        queue.add_request(GATEWAY, batch, replies.append)
    assert (replies, len(queue.take_requests())) == ([], 64)
