from msgspec.structs import replace

from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state import declarations
from joulefed.coordinator.state.inspection import explain_sensors
from joulefed.coordinator.state.partition import Partition
from joulefed.planner.ledger.checkpoint import encode_ledger
from joulefed.planner.selector import Selector
from joulefed.protocol.messages import (
    MAX_GATEWAYS_PER_FARM,
    Accepted,
    CheckIns,
    Decisions,
    Declare,
    LostJob,
    Rejected,
)
from joulefed.protocol.operator import SensorQuery
from joulefed.protocol.outcomes import DecisionReason, ErrorCode
from joulefed.protocol.settings import ModelLayout
from tests.support.memory_log import GATEWAY, MemoryLog, build_segment, start_round
from tests.support.messages import (
    CONNECT,
    GATEWAY_PROFILE,
    SENSOR_PROFILE,
    build_check_ins,
    build_constant_batch,
)


def test_repeated_check_in_repeats_the_job():
    log = start_round()
    assert log.assign_jobs("aa")[0].gateway_id == "g"
    assert log.partition.position.counts.assigned_count == 3


def test_job_that_a_sibling_withheld_does_not_mark_its_gateway_as_down():
    log, profile = MemoryLog(quorum=1), replace(SENSOR_PROFILE, train_j=100.0)
    log.connect_gateway()
    log.connect_gateway(replace(GATEWAY, name="sibling"))
    log.send_request(build_check_ins("a", "sibling", profile=profile))
    log.open_round()
    assert (
        log.send_request(build_check_ins("a", "sibling", profile=None)).decisions[0].gateway_id == "sibling"
    )
    log.send_request(CheckIns(0, [], (LostJob(1, "a"),)))
    log.now_s += 400.0
    assert (
        log.send_request(build_check_ins("b", "sibling", profile=profile)).decisions[0].gateway_id
        == "sibling"
    )


def test_discarded_segment_leaves_no_trace():
    log, batch = start_round(), build_constant_batch(1, 0, "a")
    build_segment(log.partition, log.view, [(GATEWAY, batch), (GATEWAY, build_check_ins("z"))], log.now_s)
    assert isinstance(log.send_request(batch), Accepted)
    assert (
        log.send_request(build_check_ins("z", profile=None)).decisions[0].reason
        is DecisionReason.UNREGISTERED
    )


def test_discarded_check_ins_do_not_count_as_arrivals():
    log = MemoryLog()
    log.connect_gateway()
    log.send_request(build_check_ins("abc"))
    log.open_round()
    before = encode_ledger(log.partition.ledger)
    segment, _ = build_segment(
        log.partition, log.view, [(GATEWAY, build_check_ins("abc", profile=None))], 0.0
    )
    assert len(segment.plan.unpack_arrays()[1].assignments) == 3
    assert encode_ledger(log.partition.ledger) == before


def test_delayed_declaration_replaces_nothing_newer():
    log = MemoryLog()
    old_number, number = log.connect_gateway(), log.connect_gateway()
    log.send_request(Declare(number, 5, replace(GATEWAY_PROFILE, capacity=1)))
    log.send_request(Declare(number, 4, GATEWAY_PROFILE))
    assert log.send_request(Declare(old_number, 9, GATEWAY_PROFILE)).code is ErrorCode.STALE_CONNECTION
    assert log.partition.registry.find_gateway("farm", "g").entry.profile.capacity == 1


def test_delayed_profile_replaces_nothing_newer():
    log = start_round()
    log.send_request(build_check_ins("a", sequence=9, profile=replace(SENSOR_PROFILE, train_j=7.0)))
    log.send_request(build_check_ins("a", sequence=8))
    assert log.partition.ledger.sensors.train_j[0] == 7.0


async def test_saved_update_is_explained_until_the_next_decision():
    def explain_sensor():
        query = SensorQuery(sensor_id="a")
        (explanation,) = explain_sensors(log.partition, query, log.control.settings, log.now_s).sensors
        return explanation.round_id, explanation.has_saved_update

    log = start_round()
    log.send_request(build_constant_batch(1, 0, "abc"))
    await log.end_round()
    log.open_round()
    assert explain_sensor() == (1, True)
    log.assign_jobs("abc")
    assert explain_sensor() == (2, False)


def test_profiles_past_the_sensor_limit_are_rejected(monkeypatch):
    monkeypatch.setattr(declarations, "MAX_SENSORS_PER_FARM", 4)
    log = start_round()
    replies = log.send_requests([build_check_ins("axy"), build_check_ins("az"), build_check_ins("w")])
    assert [type(reply) for reply in replies] == [Rejected, Decisions, Rejected]
    assert replies[0].code is ErrorCode.LIMIT_EXCEEDED
    assert list(log.partition.registry.farms["farm"].sensors) == list("abcz")


def test_invalid_connections_are_rejected():
    log = MemoryLog()
    assert log.send_request(build_check_ins("a")).code is ErrorCode.STALE_CONNECTION
    assert log.send_request(replace(CONNECT, layout=ModelLayout(1, 1))).code is ErrorCode.LAYOUT_MISMATCH
    for index in range(MAX_GATEWAYS_PER_FARM):
        log.connect_gateway(replace(GATEWAY, name=str(index)))
    assert log.send_request(CONNECT).code is ErrorCode.LIMIT_EXCEEDED


async def test_replay_rebuilds_the_state_of_the_owner():
    log = start_round()
    follower = await replay_log(log.read_blob, Partition(0), log.partition.position.newest)
    log.send_request(build_constant_batch(1, 0, "abc"))
    await log.end_round()
    log.open_round()
    log.assign_jobs("abc")
    log.send_request(build_constant_batch(2, 1, "ab", 0.125))
    owner = log.partition

    follower = await replay_log(log.read_blob, follower, owner.position.newest)

    assert (follower.position, follower.registry, follower.receipts) == (
        owner.position,
        owner.registry,
        owner.receipts,
    )
    assert encode_ledger(follower.ledger) == encode_ledger(owner.ledger)
    assert follower.update_segments == owner.update_segments == [owner.position.update_segment]


async def test_defect_of_the_selector_stops_neither_the_owner_nor_a_successor(monkeypatch):
    log = start_round()
    log.send_requests([build_check_ins("d", energy_j=0.0)])
    monkeypatch.setattr(Selector, "follow_ledger", lambda *_: 1 / 0)
    segment, (reply,) = build_segment(
        log.partition, log.view, [(GATEWAY, build_check_ins("ad", sequence=1))], log.now_s
    )
    # The first sensor's running job is repeated, and the second has none.
    assert [item.reason for item in reply.decisions] == [DecisionReason.FASTEST, DecisionReason.NOT_NEEDED]
    assert "ZeroDivisionError" in segment.planner_error
    log.commit_segment(segment)
    assert isinstance(log.partition.planner.pop_error(), ZeroDivisionError)
    follower = await replay_log(log.read_blob, Partition(0), log.partition.position.newest)
    assert follower.planner.pop_error() is None and follower.position == log.partition.position
    assert (await log.end_round()).assigned_count == 3
