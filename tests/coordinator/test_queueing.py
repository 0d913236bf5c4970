from joulefed.coordinator.queueing import MAX_QUEUED_ITEMS, MAX_SEGMENT_ITEMS, RequestQueue
from joulefed.protocol.outcomes import RetryCause
from tests.support.memory_log import GATEWAY
from tests.support.messages import build_check_ins


async def test_full_queue_answers_with_a_retry_and_keeps_its_order():
    queue, request = RequestQueue(), build_check_ins(map(str, range(999)))
    replies = [queue.add_request(GATEWAY, request) for _ in range(MAX_QUEUED_ITEMS // 1000 + 1)]
    assert replies.pop().result().cause is RetryCause.OVERLOADED
    assert not any(reply.done() for reply in replies)

    queue.restore_unanswered(queue.take_requests())

    assert [queued.reply for queued in queue.take_requests()] == replies[: MAX_SEGMENT_ITEMS // 1000]
