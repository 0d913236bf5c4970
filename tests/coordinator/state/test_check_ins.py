import gc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from joulefed.planner.ledger.batteries import BatteryKind
from joulefed.protocol.messages import CheckIn, CheckIns
from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.support.memory_log import GATEWAY, MemoryLog, build_segment, start_round
from tests.support.messages import SENSOR_PROFILE, build_check_ins

SENDERS = [GATEWAY, replace(GATEWAY, name="second"), replace(GATEWAY, farm_id="other")]
CHECK_IN = st.builds(
    CheckIn,
    sensor_id=st.sampled_from(["a", "b", "c", "unknown"]),
    boot_count=st.sampled_from([0, 1, 2**31 - 1]),
    sequence=st.sampled_from([2, 3, 2**31 - 1]),
    energy_j=st.floats(0, 15),
    age_s=st.floats(0, 100),
    last_job_round_id=st.integers(0, 1),
    goodput_bps=st.dictionaries(st.sampled_from(["g", "second", "unknown"]), st.floats(1e3, 1e6)),
    has_labels=st.booleans(),
    profile=st.just(SENSOR_PROFILE),
)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.sampled_from(SENDERS), st.lists(CHECK_IN, max_size=4)), max_size=5))
def test_each_check_in_is_answered_from_its_sensors_newest_report(groups):
    log = start_round()
    for sender in SENDERS[1:]:
        log.connect_gateway(sender)
    log.send_request(build_check_ins("abc"), SENDERS[2])
    requests = [
        (
            sender,
            CheckIns(
                0, [replace(item, profile=None) if item.sensor_id == "unknown" else item for item in items]
            ),
        )
        for sender, items in groups
    ]

    segment, outcomes = build_segment(log.partition, log.view, requests, log.now_s)

    candidates = {}
    for (sender, items), outcome in zip(groups, outcomes, strict=True):
        farm = log.partition.registry.farms[sender.farm_id]
        for item, decision in zip(items, outcome.decisions, strict=True):
            assert (decision.reason is DecisionReason.UNREGISTERED) == (item.sensor_id == "unknown")
            if item.sensor_id in farm.sensors:
                candidates.setdefault(farm.sensors[item.sensor_id], []).append((item, decision, farm, sender))
    if not groups:
        return
    reports, plan = segment.plan.unpack_arrays()
    assert sorted(reports.rows["sensor"]) == sorted(candidates)
    for row, goodput_bps, planned in zip(reports.rows, reports.goodput_bps, plan.decisions, strict=True):
        entries = candidates[row["sensor"]]
        item, _, farm, sender = max(entries, key=lambda entry: (entry[0].boot_count, entry[0].sequence))
        assert row["gateway"] == farm.gateways[sender.name].index
        defaults = {"battery_kind": BatteryKind.UNSTATED}
        assert all(row[name] == getattr(item, name, defaults.get(name, 0)) for name in row.dtype.names[2:-1])
        expected_bps = [item.goodput_bps.get(name, 0.0) for name in farm.gateways]
        assert goodput_bps.tolist() == [*expected_bps, 0.0][: len(goodput_bps)]
        assert {entry[1].budget_j for entry in entries} == {planned["budget_j"]}


def test_check_in_uses_a_profile_from_another_request_of_its_group():
    outcome, _ = start_round().send_requests([build_check_ins("az", profile=None), build_check_ins("z")])
    assert outcome.decisions[1].reason is not DecisionReason.UNREGISTERED


def test_sensor_counts_once_per_round():
    log = start_round()
    log.send_request(build_check_ins("abzz"))
    assert log.partition.position.counts.check_in_count == 4


def count_stored_values(root):
    """Return the number of references and array elements that are reachable from `root`."""
    seen, pending, count = {}, [root], 0
    while pending:
        value = pending.pop()
        count += 1
        if id(value) not in seen and not callable(value):
            seen[id(value)] = value
            count += value.size if isinstance(value, np.ndarray) else 0
            pending += gc.get_referents(value)
    return count


async def test_state_of_a_paused_cluster_does_not_grow_with_check_ins():
    log, counts = start_round(), []
    await log.end_round()
    log.control = replace(log.control, is_paused=True)
    log.now_s += 5 * log.control.settings.period_s
    for sequence in range(2, 40):
        log.now_s += log.control.settings.period_s
        log.send_request(build_check_ins("abc", sequence=sequence, profile=None))
        counts.append(count_stored_values(log.partition))
    assert counts[-1] == counts[1]


async def test_log_of_a_paused_cluster_grows_only_with_new_sensors():
    log = start_round()
    await log.end_round()
    log.control = replace(log.control, is_paused=True)
    log.now_s += 5 * log.control.settings.period_s
    log.send_request(build_check_ins("z"))
    position = log.partition.position
    for sequence in range(2, 6):
        reply = log.send_request(build_check_ins("abcz", sequence=sequence, profile=None))
        assert {decision.reason for decision in reply.decisions} == {DecisionReason.ROUND_NOT_OPEN}
    assert log.partition.position == position
    assert log.partition.ledger.get_budgets(np.array([3]), log.now_s) > 0


@pytest.mark.parametrize(("missing_bytes", "expected_limit"), [(0, 0), (20, 20), (2**31 - 1, 96_000)])
def test_offload_names_the_bytes_that_its_estimate_covers(missing_bytes, expected_limit):
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    log.open_round()
    profile = replace(SENSOR_PROFILE, train_j=100.0, raw_bytes=96_000)
    (item,) = build_check_ins("a", profile=profile).check_ins

    def request_decision(byte_count):
        return log.send_request(CheckIns(0, [replace(item, missing_bytes=byte_count)])).decisions[0]

    while (decision := request_decision(missing_bytes)).mode is Mode.SIT_OUT:
        log.now_s += decision.wait_s
    assert decision.upload_limit_bytes == expected_limit
    transfer_j = (expected_limit or profile.raw_bytes) * 8 / 1e6 * profile.tx_power_w
    assert 0.999 * transfer_j < decision.estimated_j < 2 * transfer_j + 0.05
    assert request_decision(5000).upload_limit_bytes == (expected_limit or profile.raw_bytes)
