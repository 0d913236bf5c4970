import pytest
from msgspec.structs import replace

from joulefed.protocol.messages import Accepted
from joulefed.protocol.outcomes import DecisionReason, Mode, PolicyName, RoundPhase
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
