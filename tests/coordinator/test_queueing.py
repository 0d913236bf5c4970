from joulefed.coordinator.queueing import MAX_QUEUED_ITEMS, MAX_SEGMENT_ITEMS, RequestQueue
from joulefed.protocol.outcomes import RetryCause
from tests.support.memory_log import GATEWAY
from tests.support.messages import build_check_ins


def test_full_queue_answers_with_a_retry_and_keeps_its_order():
    queue, replies = RequestQueue(), []
    requests = [
        build_check_ins(map(str, range(999)), energy_j=float(index))
        for index in range(MAX_QUEUED_ITEMS // 1000 + 1)
    ]
    for request in requests:
        queue.add_request(GATEWAY, request, replies.append)
    assert [reply.cause for reply in replies] == [RetryCause.OVERLOADED]

    queue.restore_requests(queue.take_requests())

    assert [queued.request for queued in queue.take_requests()] == requests[: MAX_SEGMENT_ITEMS // 1000]
