import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.rounds import close_round
from joulefed.protocol.messages import Accepted, Member, Retry
from tests.support.memory_log import GATEWAY, start_round
from tests.support.messages import build_constant_batch


def get_reasons(reply):
    return {refusal.sensor_id: refusal.reason for refusal in reply.refusals}


def test_retry_after_lost_ack_is_refused_as_duplicate_with_the_original_receipt():
    log, batch = start_round(), build_constant_batch(1, 0, ["a", "b"])
    receipt = log.send_request(batch).receipt
    refusals = log.send_request(batch).refusals
    assert [(item.reason, item.receipt) for item in refusals] == [("duplicate", receipt)] * 2
    assert log.partition.position.counts.update_count == 2


async def test_overlapping_batch_in_the_same_segment_is_refused_whole():
    log = start_round()
    first, second = log.send_requests(
        [build_constant_batch(1, 0, "ab"), build_constant_batch(1, 0, "bc", 0.1)]
    )
    assert [(item.sensor_id, item.receipt) for item in second.refusals] == [("b", first.receipt)]
    assert (await log.sum_updates()).get_total(0).weights[0] == 2
    assert isinstance(log.send_request(build_constant_batch(1, 0, "c")), Accepted)


def test_each_member_gets_the_first_reason_that_applies():
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "a"))
    stale = replace(build_constant_batch(1, 7, "abx"), sums=b"")
    assert get_reasons(log.send_request(stale)) == {"a": "duplicate", "b": "stale_model", "x": "not_assigned"}
    log.entry = close_round(log.view, log.now_s)
    assert get_reasons(log.send_request(stale)) == {"a": "duplicate", "b": "late", "x": "late"}


@pytest.mark.parametrize(
    "changes",
    [
        {"sums": np.full(512, np.nan, np.float32).tobytes()},
        {"sums": np.full(512, 1e30, np.float32).tobytes()},
        {"sums": b"abc"},
        {"blocks": b"", "weights": b"", "sums": b""},
        {"blocks": np.array([0, 8], np.uint32).tobytes()},
        {"weights": np.array([1.0, 1e9]).tobytes()},
        {"members": [Member("a", float("inf"))]},
        {"members": [Member("a", 1.0), Member("a", 1.0)]},
    ],
)
def test_invalid_update_is_refused_and_changes_nothing(changes):
    log = start_round()
    position = log.partition.position
    reply = log.send_request(replace(build_constant_batch(1, 0, "a"), **changes))
    assert get_reasons(reply) == {"a": "invalid_update"}
    assert log.partition.position == position


@pytest.mark.parametrize("changes", [{"farm_id": "other"}, {"name": "other"}])
def test_only_the_gateway_of_the_job_can_send_its_update(changes):
    log, sender = start_round(), replace(GATEWAY, **changes)
    log.connect_gateway(sender)
    assert get_reasons(log.send_request(build_constant_batch(1, 0, "a"), sender)) == {"a": "not_assigned"}


def test_update_of_a_future_round_is_not_assigned():
    assert get_reasons(start_round().send_request(build_constant_batch(2, 0, "a"))) == {"a": "not_assigned"}


def test_update_after_the_deadline_of_an_unclosed_round_has_no_final_answer():
    log = start_round()
    log.now_s = 601.0
    assert isinstance(log.send_request(build_constant_batch(1, 0, "a")), Retry)
