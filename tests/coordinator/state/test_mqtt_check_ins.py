"""The check-ins that each gateway of a farm makes on behalf of an MQTT sensor."""

import random

import pytest
from msgspec.structs import replace

from joulefed.gateway.mqtt.sensors import PROFILE
from joulefed.planner.ledger.tables import JobPhase
from joulefed.protocol.messages import Accepted, CheckIns, Declare
from joulefed.protocol.outcomes import DecisionReason, Mode, PolicyName
from joulefed.protocol.sensor_energy import MQTT_GOODPUT_BPS
from joulefed.protocol.settings import RoundSettings
from tests.support.memory_farm import LOCAL_PROFILE, SENDERS, MemoryFarm
from tests.support.memory_log import build_segment
from tests.support.messages import GATEWAY_PROFILE, build_constant_batch


def build_fields(farm, gateway_id):
    counters = {"boot_count": 0, "sequence": farm.log.entry.round_id, "last_job_round_id": 0}
    return counters | {"energy_j": 1e6, "goodput_bps": {gateway_id: MQTT_GOODPUT_BPS}, "profile": PROFILE}


@pytest.mark.parametrize("is_offer", [False, True])
async def test_job_runs_on_one_gateway_and_is_not_lost_by_the_check_in_of_the_other(is_offer):
    farm = MemoryFarm(PROFILE)
    if is_offer:
        farm.request_decision("g", **build_fields(farm, "g"))
        await farm.start_next_round()
    modes = [farm.request_decision(name, **build_fields(farm, name)).mode for name in SENDERS]
    assert modes == [Mode.OFFLOAD, Mode.SIT_OUT]
    assert farm.log.partition.ledger.jobs.phase[0] != JobPhase.LOST


def test_gateway_reports_no_loss_of_a_job_that_runs_on_its_sibling():
    farm = MemoryFarm(PROFILE)
    farm.log.now_s = 500.0
    farm.send_check_in("sibling", **build_fields(farm, "sibling"))
    farm.take_report("sibling")
    # Check-ins with equal counters in one commit get the same decision.
    reply = farm.log.send_request(CheckIns(0, [replace(farm.report, **build_fields(farm, "g"))]))
    assert reply.decisions[0].gateway_id == "g"
    farm.cores["sibling"].record_reply(reply, 500.0)
    assert farm.send_check_in("sibling", **build_fields(farm, "sibling")).reason is DecisionReason.NO_LINK
    assert farm.cores["sibling"].take_report(501.0) is None


@pytest.mark.parametrize(("round_id", "expected_mode"), [(2, Mode.OFFLOAD), (1, Mode.SIT_OUT)])
async def test_only_a_check_in_of_the_newest_round_replaces_the_report_of_the_device(round_id, expected_mode):
    farm = MemoryFarm(LOCAL_PROFILE)
    farm.request_decision()
    await farm.start_next_round()
    assert farm.request_decision(**build_fields(farm, "g") | {"sequence": round_id}).mode is expected_mode
    await farm.start_next_round()
    device = {"boot_count": 1, "sequence": 99, "energy_j": 8.0, "profile": LOCAL_PROFILE}
    assert farm.request_decision(goodput_bps={"g": 1e6}, **device).estimated_j >= LOCAL_PROFILE.train_j


@pytest.mark.parametrize("policy", [PolicyName.INCREMENTAL, PolicyName.BATCH])
@pytest.mark.parametrize(("capacity", "has_labels"), [(2, True), (60, False)])
async def test_sibling_without_slots_or_readings_hides_no_sensor(policy, capacity, has_labels):
    farm, generator = MemoryFarm(PROFILE), random.Random(0)
    log = farm.log
    log.control = replace(log.control, settings=RoundSettings(quorum=28, policy=policy))
    log.send_request(Declare(1, 1, replace(GATEWAY_PROFILE, capacity=capacity)), SENDERS["sibling"])
    for _ in range(2):
        await farm.start_next_round()
        requests = [
            (log.now_s + generator.uniform(0, 3), name, f"s{index}")
            for name in SENDERS
            for index in range(30)
        ]
        while log.partition.ledger.accepted_count < 28:
            assert requests and log.now_s < log.entry.close_by_s
            requests.sort()
            due_s, name = min((core.get_report_time(), name) for name, core in farm.cores.items())
            if due_s <= requests[0][0]:
                farm.exchange_report(name)
                continue
            log.now_s, name, sensor_id = requests.pop(0)
            fields = build_fields(farm, name) | {"has_labels": has_labels or name == "g"}
            decision = farm.send_check_in(name, sensor_id=sensor_id, **fields)
            if decision.gateway_id == name:
                batch = build_constant_batch(log.entry.round_id, log.entry.version, [sensor_id])
                assert isinstance(log.send_request(batch, SENDERS[name]), Accepted)
            elif decision.mode is Mode.SIT_OUT and decision.wait_s:
                requests.append((log.now_s + decision.wait_s, name, sensor_id))


def test_gateway_polls_again_if_its_check_in_shares_a_commit_with_a_sibling_without_readings():
    farm = MemoryFarm(PROFILE)
    log, report = farm.log, replace(farm.report, **build_fields(farm, "g"))
    unlabeled = replace(report, **build_fields(farm, "sibling"), has_labels=False)
    log.send_request(CheckIns(0, [unlabeled]), SENDERS["sibling"])
    requests = [(SENDERS["sibling"], CheckIns(0, [unlabeled])), (SENDERS["g"], CheckIns(0, [report]))]
    _, replies = build_segment(log.partition, log.view, requests, log.now_s)
    assert [reply.decisions[0].wait_s is None for reply in replies] == [True, False]
