import pytest
from msgspec.structs import replace

from joulefed.protocol.messages import Accepted
from joulefed.protocol.outcomes import DecisionReason, Mode, PolicyName, RoundPhase
from tests.support.memory_farm import LOCAL_PROFILE, OFFLOAD_PROFILE, SENDERS, MemoryFarm
from tests.support.memory_log import GATEWAY, MemoryLog, start_round
from tests.support.messages import build_check_ins, build_constant_batch

SUSPECT = replace(GATEWAY, farm_id="suspect", serial="2")


def set_quarantine(log, *farm_ids):
    log.control = replace(log.control, quarantined_farm_ids=frozenset(farm_ids))


@pytest.mark.parametrize("sequence", [4, 5, 6])
async def test_quarantined_farm_sits_out_with_the_reason(sequence):
    log = MemoryLog(quorum=2)
    log.connect_gateway()
    log.connect_gateway(SUSPECT)
    log.send_request(build_check_ins("xyz", sequence=5), SUSPECT)
    set_quarantine(log, "suspect")
    log.open_round()
    decisions = log.send_request(build_check_ins("xyz", sequence=sequence), SUSPECT).decisions
    assert {(decision.mode, decision.reason) for decision in decisions} == {
        (Mode.SIT_OUT, DecisionReason.QUARANTINED)
    }
    log.assign_jobs("ab")
    assert log.partition.position.counts.assigned_count == 2


async def test_jobs_from_before_the_quarantine_are_published_and_a_release_restores_jobs():
    log = start_round()
    assert isinstance(log.send_request(build_constant_batch(1, 0, "ab")), Accepted)
    set_quarantine(log, GATEWAY.farm_id)
    assert isinstance(log.send_request(build_constant_batch(1, 0, "c")), Accepted)
    summary = await log.end_round()
    assert (summary.phase, summary.update_count) == (RoundPhase.PUBLISHED, 3)

    log.open_round()
    log.send_request(build_check_ins("abc", sequence=2))
    assert (await log.end_round()).assigned_count == 0
    set_quarantine(log)
    log.open_round()
    assert len(log.assign_jobs("abc")) == 3


def test_sensors_that_wait_for_a_batch_plan_get_no_job_after_a_quarantine():
    log = MemoryLog(quorum=2)
    log.control = replace(log.control, settings=replace(log.control.settings, policy=PolicyName.BATCH))
    for sender in (SUSPECT, GATEWAY):
        log.connect_gateway(sender)
        log.send_request(build_check_ins("abc"), sender)
    log.open_round()
    log.send_request(build_check_ins("abc", sequence=1), SUSPECT)
    set_quarantine(log, "suspect")
    log.send_request(build_check_ins("abc", sequence=1))
    assert log.partition.position.counts.assigned_count >= 2
    decisions = log.send_request(build_check_ins("abc", sequence=1), SUSPECT).decisions
    assert {decision.mode for decision in decisions} == {Mode.SIT_OUT}


@pytest.mark.parametrize("relay_id", SENDERS)
@pytest.mark.parametrize("profile", [OFFLOAD_PROFILE, LOCAL_PROFILE], ids=["offload", "local"])
def test_retry_in_a_quarantine_gets_its_assigned_job_if_it_is_affordable(profile, relay_id):
    farm = MemoryFarm(profile)
    assert (job := farm.request_decision()).mode is not Mode.SIT_OUT
    set_quarantine(farm.log, GATEWAY.farm_id)
    retry = farm.request_decision(relay_id, energy_j=farm.report.energy_j + 0.1)
    assert (retry.mode, retry.gateway_id, retry.estimated_j) == (job.mode, job.gateway_id, job.estimated_j)
    assert farm.request_decision(relay_id, energy_j=0.1).reason is DecisionReason.LOW_ENERGY


def test_retry_in_a_quarantine_gets_no_job_at_a_revoked_gateway():
    farm = MemoryFarm(OFFLOAD_PROFILE)
    assert farm.request_decision().gateway_id == "g"
    set_quarantine(farm.log, GATEWAY.farm_id)
    farm.log.control = replace(farm.log.control, revoked_serials=frozenset({SENDERS["g"].serial}))
    assert farm.request_decision("sibling").reason is DecisionReason.NO_LINK
