"""The check-ins that each gateway of a farm makes on behalf of an MQTT sensor."""

import pytest
from msgspec.structs import replace

from joulefed.gateway.mqtt.sensors import GOODPUT_BPS, PROFILE
from joulefed.planner.ledger.tables import JobPhase
from joulefed.protocol.messages import CheckIns
from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.support.memory_farm import LOCAL_PROFILE, SENDERS, MemoryFarm


def build_fields(farm, gateway_id):
    counters = {"boot_count": 0, "sequence": farm.log.entry.round_id, "last_job_round_id": 0}
    return counters | {"energy_j": 1e6, "goodput_bps": {gateway_id: GOODPUT_BPS}, "profile": PROFILE}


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
