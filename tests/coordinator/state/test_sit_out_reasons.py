"""The reasons that a round's checkpoint keeps for the sensors that waited for a job."""

import heapq

import pytest
from msgspec.structs import replace

from joulefed.archive.rounds import collect_facts, explain_facts
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.operator import RoundLimit
from joulefed.protocol.outcomes import Mode
from tests.support.memory_log import MemoryLog
from tests.support.messages import SENSOR_PROFILE, build_check_ins, build_constant_batch

SLOW_PROFILE = replace(SENSOR_PROFILE, raw_bytes=125_000, train_s=60.0)
SENSOR_IDS = [f"s{index}" for index in range(10)]
SENDERS = [Identity(Role.GATEWAY, "g", f"farm{index}", str(index + 1)) for index in range(3)]


async def run_round(log, senders, profile, poll_lag_s):
    """Each sensor polls `poll_lag_s` later than its decision states, and delivers its job at once."""
    log.open_round()
    close_at_s = log.now_s + log.entry.settings.close_after_s
    polls = [
        (log.now_s + index, name, senders.index(sender))
        for index, name in enumerate(SENSOR_IDS)
        for sender in senders
    ]
    while polls:
        log.now_s, name, index = heapq.heappop(polls)
        request = build_check_ins([name], sequence=log.entry.round_id, profile=profile)
        (decision,) = log.send_request(request, senders[index]).decisions
        if decision.mode != Mode.SIT_OUT:
            log.send_request(
                build_constant_batch(log.entry.round_id, log.entry.version, [name]), senders[index]
            )
        elif decision.wait_s is not None and log.now_s < close_at_s - 0.1:
            heapq.heappush(
                polls, (min(log.now_s + decision.wait_s + poll_lag_s, close_at_s - 0.1), name, index)
            )
    log.now_s = max(log.now_s, close_at_s * (len(senders) < len(SENDERS)))
    return await log.end_round()


@pytest.mark.parametrize("poll_lag_s", [0.0, 600.0])
@pytest.mark.parametrize(("policy", "profile"), [("incremental", SENSOR_PROFILE), ("batch", SLOW_PROFILE)])
async def test_dark_farm_leaves_the_others_with_an_unreachable_quorum(poll_lag_s, policy, profile):
    log = MemoryLog(quorum=25)
    log.control = replace(log.control, settings=replace(log.control.settings, policy=policy))
    for sender in SENDERS:
        log.connect_gateway(sender)
    await run_round(log, SENDERS, profile, 0.0)
    summary = await run_round(log, SENDERS[1:], profile, poll_lag_s)
    explanation = explain_facts(collect_facts([log.partition], summary, log.entry.opened_at_s), None, None)
    assert {reason for farm in explanation.farms for reason in farm.sit_out_counts} == {"quorum_unreachable"}
    assert (explanation.limit, explanation.limiting_farm_ids) == (RoundLimit.SILENT, ("farm0",))
