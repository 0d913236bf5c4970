"""Limits on a farm: its gateway names, its sensors, and its weight in a version."""

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_log
from joulefed.coordinator.log.history import read_model
from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state.batches import find_member_indexes, refuse_batch
from joulefed.coordinator.state.partition import Partition
from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import Accepted, Connected, Decisions, Declare
from joulefed.protocol.outcomes import DecisionReason, ErrorCode, LabelPolicy, Mode, RefusalReason
from tests.support.memory_log import GATEWAY, MemoryLog, start_round
from tests.support.messages import (
    CONNECT,
    GATEWAY_PROFILE,
    MODEL,
    SENSOR_PROFILE,
    build_check_ins,
    build_constant_batch,
)

MONTH_S = 31 * 86400.0


def build_gateway(number):
    return Identity(Role.GATEWAY, f"g{number}", "farm", f"{number + 1:x}")


@pytest.mark.parametrize("is_revoked", [True, False])
async def test_new_gateway_takes_the_place_of_a_revoked_or_long_silent_one(is_revoked):
    log = MemoryLog()
    for number in range(16):
        log.connect_gateway(build_gateway(number))
        log.send_request(build_check_ins([f"s{number}"]), build_gateway(number))
    assert log.send_request(CONNECT, build_gateway(16)).code is ErrorCode.LIMIT_EXCEEDED
    if is_revoked:
        log.control = replace(log.control, revoked_serials=frozenset({build_gateway(3).serial}))
    else:
        log.now_s += MONTH_S
        for number in set(range(16)) - {3}:
            log.send_request(build_check_ins([f"s{number}"], sequence=1), build_gateway(number))

    assert isinstance(log.send_request(CONNECT, build_gateway(16)), Connected)
    log.connect_gateway(build_gateway(16))
    assert log.send_request(CONNECT, build_gateway(17)).code is ErrorCode.LIMIT_EXCEEDED
    follower = await replay_log(log.read_blob, Partition(0), log.partition.position.newest)
    assert follower.registry.find_gateway("farm", "g16").slot == 3
    assert follower.registry.find_gateway("farm", "g3") is None


@pytest.mark.parametrize("sensor_id", "cd")
async def test_long_silent_sensor_is_forgotten_and_it_or_a_successor_starts_afresh(monkeypatch, sensor_id):
    monkeypatch.setattr("joulefed.coordinator.state.declarations.MAX_SENSORS_PER_FARM", 3)
    monkeypatch.setattr("joulefed.planner.ledger.ledger.EXPIRY_ROUND_COUNT", 2)
    log = start_round("abc")
    for _ in range(3):
        await log.end_round()
        log.open_round()
    assert log.send_request(build_check_ins("d")).code is ErrorCode.LIMIT_EXCEEDED
    log.now_s += MONTH_S
    log.send_request(build_check_ins("ab", sequence=9, profile=None))

    reply = log.send_request(build_check_ins(sensor_id, energy_j=7.0))

    assert reply.decisions[0].budget_j == 7.0
    (decision,) = log.send_request(build_check_ins("c", sequence=9, profile=None)).decisions
    assert (decision.reason is DecisionReason.UNREGISTERED) == (sensor_id != "c")
    follower = await replay_log(log.read_blob, Partition(0), log.partition.position.newest)
    assert follower.registry.farms[GATEWAY.farm_id].sensors == {"a": 0, "b": 1, sensor_id: 2}


@pytest.mark.parametrize("other_weight", [1.0, 1000.0])
async def test_farm_that_inflates_its_weights_moves_each_block_by_only_its_share(other_weight):
    """Five farms train blocks 0 and 1. Three more, with `other_weight`, train only block 0."""

    def create_update(block_count, value, weight):
        delta = np.full((block_count, MODEL.block_size), value, np.float32)
        return Update(np.arange(block_count, dtype=np.uint32), delta, weight)

    updates = [create_update(2, 0.25, 1000.0), *[create_update(2, 0, 1.0)] * 4]
    updates += [create_update(1, 0, other_weight)] * 3
    log, senders = MemoryLog(quorum=8), [Identity(Role.GATEWAY, "g", f"farm-{n}", "1") for n in range(8)]
    for sender in senders:
        log.connect_gateway(sender)
        log.send_request(build_check_ins("a"), sender)
    log.open_round()
    for sender in senders:
        assert log.send_request(build_check_ins("a", sequence=1), sender).decisions[0].mode != Mode.SIT_OUT
    for sender, update in zip(senders, updates, strict=True):
        assert isinstance(log.send_request(build_batch(1, 0, {"a": update}), sender), Accepted)

    await log.end_round()

    weights = (await read_model(log.read_blob, log.entry.model)).get_weights()
    assert weights[0, 0] == pytest.approx(0.25 * min(1 / 3, 1000 / (1004 + 3 * other_weight)))
    assert weights[1, 0] == pytest.approx(0.25 / 3)
    assert (await audit_log(log.read_blob, log.view)).violations == []


def test_farm_keeps_its_first_label_key_until_a_successor_names_it():
    def declare_key(number, *key_ids):
        sender = build_gateway(number)
        connection_number = log.send_request(CONNECT, sender).connection_number
        request = Declare(connection_number, 1, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, None, *key_ids)
        (farm_key_id,) = {log.send_request(request, sender).label_key_id for _ in range(2)}
        return farm_key_id

    log = MemoryLog()
    assert [declare_key(*item) for item in enumerate([7, 8, None])] == [7, 7, None]
    assert log.partition.registry.find_gateway("farm", "g1").entry.label_policy is LabelPolicy.MISSING_KEY
    # A replacement under the same name, before and after its first import.
    assert [declare_key(0, None), declare_key(0, 8)] == [None, 7]
    log.control = replace(log.control, revoked_serials=frozenset(build_gateway(i).serial for i in range(3)))
    assert [declare_key(3, 9), declare_key(3, 9, 8), declare_key(3, 9, 7)] == [7, 7, 9]
    assert [declare_key(4, 7), declare_key(4, 10, 7), declare_key(4, 9, 7)] == [9, 9, 9]


def test_check_ins_between_connect_and_declare_are_rejected_so_that_sensors_retry():
    log = MemoryLog()
    log.send_request(CONNECT)
    log.open_round()
    assert log.send_request(build_check_ins("a")).code is ErrorCode.STALE_CONNECTION
    assert log.partition.registry.sensor_count == 0


def test_gateway_must_declare_again_after_another_replaces_the_label_key():
    def declare_key(number, sequence, *key_ids):
        request = Declare(1, sequence, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, None, *key_ids)
        return log.send_request(request, build_gateway(number)).label_key_id

    log = MemoryLog()
    for number in range(2):
        log.connect_gateway(build_gateway(number))
    declare_key(0, 5, 7)
    for number in range(2):
        assert isinstance(log.send_request(build_check_ins("a"), build_gateway(number)), Decisions)
    declare_key(1, 5, 9, 7)
    assert log.send_request(build_check_ins("a"), build_gateway(0)).code is ErrorCode.STALE_CONNECTION
    assert declare_key(0, 6, 7) == 9
    assert isinstance(log.send_request(build_check_ins("a"), build_gateway(0)), Decisions)


@pytest.mark.parametrize("mode", [Mode.LOCAL, Mode.OFFLOAD])
@pytest.mark.parametrize(
    ("policy", "key_id", "expected_gateway_id"),
    [
        (LabelPolicy.RANDOMIZED, 7, "g1"),
        (None, None, "g1"),
        (LabelPolicy.RANDOMIZED, 8, "g0"),
        (LabelPolicy.MISSING_KEY, None, "g0"),
        (LabelPolicy.NO_OBSERVATIONS, None, "g0"),
        (LabelPolicy.UNSUPPORTED_TRAINER, None, "g0"),
    ],
)
def test_gateway_that_withholds_labels_gets_no_job(mode, policy, key_id, expected_gateway_id):
    """The sensor checks in through g0, which has labels, but has a far better link to g1."""
    log = MemoryLog(quorum=1)
    for number, fields in enumerate([(LabelPolicy.RANDOMIZED, None, 7), (policy, None, key_id)]):
        sender = build_gateway(number)
        log.send_request(Declare(log.connect_gateway(sender), 1, GATEWAY_PROFILE, *fields), sender)
    log.open_round()
    log.send_request(build_check_ins("b", energy_j=0.0), build_gateway(1))  # So g1 is heard in this round.
    profile = replace(SENSOR_PROFILE, **({"raw_bytes": 10**8} if mode is Mode.LOCAL else {"train_j": 99.0}))
    request = build_check_ins("a", profile=profile)
    request.check_ins[0].goodput_bps.update(g0=1e4, g1=1e6)

    while (decision := log.send_request(request, build_gateway(0)).decisions[0]).mode is Mode.SIT_OUT:
        log.now_s += decision.wait_s

    assert (decision.mode, decision.gateway_id) == (mode, expected_gateway_id)


async def test_silent_sensor_keeps_its_index_while_a_retained_receipt_names_it(monkeypatch):
    monkeypatch.setattr("joulefed.planner.ledger.ledger.EXPIRY_ROUND_COUNT", 2)
    log = start_round("abc")
    log.send_request(build_constant_batch(1, 0, "c"))
    partition, receipts = log.partition, dict(log.partition.receipts)
    for _ in range(3):
        await log.end_round()
        log.open_round()
    log.now_s += MONTH_S  # A pause, which deletes no round.
    log.send_request(build_check_ins("ab", sequence=9, profile=None))
    log.send_request(build_check_ins("d"))

    batch = build_constant_batch(1, 0, "cd")
    sensors = find_member_indexes(partition.registry, GATEWAY.farm_id, batch)
    refusals = refuse_batch(batch, sensors, receipts, RefusalReason.LATE).refusals
    assert [item.reason for item in refusals] == [RefusalReason.DUPLICATE, RefusalReason.LATE]

    partition.position = replace(partition.position, retained_round_id=2)
    log.send_request(build_check_ins("e"))
    assert partition.registry.farms[GATEWAY.farm_id].sensors == {"a": 0, "b": 1, "d": 3, "e": 2}


def test_gateway_without_sensors_is_replaced_only_after_its_declarations_end():
    log = MemoryLog()
    for number in range(16):
        log.send_request(CONNECT, build_gateway(number))
    log.connect_gateway(build_gateway(5))
    assert log.send_request(CONNECT, build_gateway(16)).code is ErrorCode.LIMIT_EXCEEDED
    log.now_s += MONTH_S
    for number in set(range(16)) - {3, 5}:
        log.connect_gateway(build_gateway(number))

    replies = [log.send_request(CONNECT, build_gateway(number)) for number in (16, 17, 18)]

    assert [isinstance(reply, Connected) for reply in replies] == [True, True, False]
    assert log.partition.registry.farms["farm"].gateways.keys().isdisjoint({"g3", "g5"})
