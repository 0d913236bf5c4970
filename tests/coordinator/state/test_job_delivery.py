"""A job reaches its sensor only at a charged price that covers the fresh check-in, on every path."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_log
from joulefed.gateway.round.hand_over import compute_price
from joulefed.planner.ledger.tables import JobPhase
from joulefed.protocol.messages import Battery, CheckIns, HandOver
from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.support.memory_farm import LOCAL_PROFILE, OFFLOAD_PROFILE, SENDERS, MemoryFarm

FADED_LINKS = {"g": 2e3, "sibling": 5e5}
EACH_MODE = pytest.mark.parametrize("profile", [OFFLOAD_PROFILE, LOCAL_PROFILE], ids=["offload", "local"])
EACH_GATEWAY = pytest.mark.parametrize("gateway_id", SENDERS)


async def start_with_offer(profile, **fields):
    """Return a farm in round 2, whose gateway "g" holds the sensor's offer."""
    farm = MemoryFarm(profile, **fields)
    assert farm.request_decision().mode is not Mode.SIT_OUT
    await farm.start_next_round()
    assert farm.log.partition.ledger.jobs.phase[0] == JobPhase.OFFERED
    return farm


@EACH_MODE
@EACH_GATEWAY
def test_job_is_withheld_from_a_poll_whose_link_has_faded(profile, gateway_id):
    farm = MemoryFarm(profile)
    farm.wait_for_assignment()
    for _ in range(2):
        decision = farm.request_decision(gateway_id, goodput_bps=FADED_LINKS)
        assert (decision.mode, decision.reason) == (Mode.SIT_OUT, DecisionReason.LOW_ENERGY)
    assert farm.log.partition.ledger.jobs.phase[0] == JobPhase.LOST


async def test_job_for_a_report_of_the_previous_round_is_withheld_from_a_retry():
    farm = MemoryFarm(OFFLOAD_PROFILE)
    farm.send_check_in()
    delayed = farm.take_report("g")
    await farm.log.end_round()
    farm.log.open_round()
    farm.log.now_s += 300
    assert farm.exchange_report("g", delayed).decisions[0].mode is Mode.OFFLOAD
    for _ in range(2):
        assert farm.request_decision(goodput_bps=FADED_LINKS).reason is DecisionReason.LOW_ENERGY


@pytest.mark.parametrize("changes", [{"goodput_bps": FADED_LINKS}, {"energy_j": 2.4}])
def test_coordinator_withholds_the_job_for_a_gateway_of_an_earlier_release(changes):
    farm = MemoryFarm(OFFLOAD_PROFILE)
    farm.wait_for_assignment()
    reply = farm.log.send_request(CheckIns(0, [replace(farm.report, sequence=99, **changes)]))
    assert reply.decisions[0].reason is DecisionReason.LOW_ENERGY


@EACH_GATEWAY
@pytest.mark.parametrize("is_offer", [False, True])
async def test_job_on_a_slower_link_is_charged_its_new_price_before_delivery(gateway_id, is_offer):
    farm = await start_with_offer(OFFLOAD_PROFILE) if is_offer else MemoryFarm(OFFLOAD_PROFILE)
    first = farm.request_decision()
    if is_offer:
        farm.exchange_report("g")
    second = farm.request_decision(gateway_id, goodput_bps={"g": 2.5e5})
    assert (second.mode, second.gateway_id) == (first.mode, first.gateway_id)
    assert farm.get_charge() >= second.estimated_j == pytest.approx(4 * first.estimated_j)
    await farm.log.end_round()
    assert not (await audit_log(farm.log.read_blob, farm.log.view)).violations


async def test_audit_finds_a_job_that_was_repeated_at_an_outdated_price(monkeypatch):
    def repeat_unchanged(ledger, decisions, _):
        decisions[:] = ledger.get_jobs(decisions["sensor"])

    farm = MemoryFarm(OFFLOAD_PROFILE)
    farm.wait_for_assignment()
    monkeypatch.setattr("joulefed.planner.selector.repeat_jobs", repeat_unchanged)
    monkeypatch.setattr("joulefed.coordinator.state.planning.check_plan", lambda *_: None)
    assert farm.request_decision("sibling", goodput_bps=FADED_LINKS).mode is Mode.SIT_OUT
    await farm.log.end_round()
    (violation,) = (await audit_log(farm.log.read_blob, farm.log.view)).violations
    assert "is below the cost" in violation


async def test_delay_of_a_report_does_not_shift_the_start_of_its_hand_overs():
    farm = await start_with_offer(OFFLOAD_PROFILE)
    expected_s = farm.log.now_s + farm.send_check_in().wait_s
    report = farm.take_report("g")
    farm.log.now_s += 15
    farm.exchange_report("g", report)
    assert farm.log.partition.ledger.jobs.wake_at_s[0] == pytest.approx(expected_s)


def test_sensor_whose_link_fades_at_every_poll_stops_polling():
    farm = MemoryFarm(OFFLOAD_PROFILE)
    farm.wait_for_assignment()
    for index in range(1, 10):
        if (decision := farm.send_check_in(goodput_bps={"g": 1e6 * 0.8**index})).wait_s is None:
            break
        farm.wait_for_poll("g", decision)
    assert (decision.mode, decision.wait_s) == (Mode.SIT_OUT, None)


@pytest.mark.parametrize(("has_limit", "expected"), [(True, (Mode.OFFLOAD, 8)), (False, (Mode.SIT_OUT, 0))])
async def test_repeated_offload_keeps_the_upload_limit_of_its_hand_over(has_limit, expected):
    farm = await start_with_offer(OFFLOAD_PROFILE, goodput_bps={"g": 2e4}, missing_bytes=8)
    assert farm.send_check_in().upload_limit_bytes == 8
    report = farm.take_report("g")
    if not has_limit:  # As a gateway of release 0.3.0 reports it.
        (row,) = report.hand_overs
        report = replace(report, hand_overs=(HandOver(2, "a", row.mode, "g", row.estimated_j, 0.0),))
    retry = CheckIns(0, [replace(farm.report, sequence=99, poll_after_s=30.0, has_labels=False)])
    farm.log.send_request(retry, SENDERS["sibling"])
    farm.exchange_report("g", report)
    decision = farm.request_decision("sibling", sequence=100)
    assert (decision.mode, decision.upload_limit_bytes) == expected


@EACH_GATEWAY
def test_incremental_offload_is_withheld_from_a_poll_that_would_upload_everything(gateway_id):
    farm = MemoryFarm(OFFLOAD_PROFILE, goodput_bps={"g": 2e4}, missing_bytes=8)
    farm.wait_for_assignment()
    assert farm.request_decision(gateway_id, missing_bytes=0).reason is DecisionReason.LOW_ENERGY


@pytest.mark.parametrize(("charge", "is_handed_over"), [(0.21, True), (0.01, False)])
async def test_offer_is_released_if_the_battery_has_become_a_last_resort(charge, is_handed_over):
    farm = await start_with_offer(LOCAL_PROFILE, energy_j=7500.0, battery=Battery(30_000.0))
    assert (farm.send_check_in(energy_j=charge * 30_000).mode is Mode.LOCAL) is is_handed_over


@pytest.mark.parametrize("sequence_step", [2, -1])
def test_sensor_with_one_link_is_asked_for_its_profile_after_unseen_check_ins(sequence_step):
    farm = MemoryFarm(LOCAL_PROFILE)
    farm.request_decision()
    decision = farm.send_check_in(profile=None, sequence=farm.report.sequence + sequence_step)
    assert decision.reason is DecisionReason.UNREGISTERED


@EACH_MODE
@pytest.mark.parametrize("has_restarted", [False, True])
async def test_retry_at_a_sibling_gets_no_other_job_than_the_unreported_hand_over(profile, has_restarted):
    farm = await start_with_offer(profile)
    first = farm.send_check_in()
    if has_restarted:
        farm.restart_gateway("g")
        farm.exchange_report("g")
    second = farm.request_decision("sibling", goodput_bps={"g": 1e6, "sibling": 2e6})
    assert first.gateway_id == "g"
    assert (second.mode, second.gateway_id) in ((first.mode, "g"), (Mode.SIT_OUT, None))


@EACH_MODE
@pytest.mark.parametrize("has_run_job", [False, True])
async def test_offer_of_a_revoked_gateway_is_replaced_unless_the_sensor_has_run_it(profile, has_run_job):
    farm = await start_with_offer(profile)
    assert farm.send_check_in().gateway_id == "g"
    farm.log.control = replace(farm.log.control, revoked_serials=frozenset([SENDERS["g"].serial]))
    decision = farm.request_decision(
        "sibling", goodput_bps={"sibling": 2e6}, last_job_round_id=2 if has_run_job else 1
    )
    assert decision.gateway_id == (None if has_run_job else "sibling")


@EACH_MODE
async def test_sensor_that_moves_to_a_sibling_gets_a_job_there_once_its_offer_is_released(profile):
    farm = await start_with_offer(profile)
    while (decision := farm.send_check_in("sibling", goodput_bps={"sibling": 1e6})).mode is Mode.SIT_OUT:
        poll_at_s = farm.log.now_s + decision.wait_s
        while (due := min((core.get_report_time(), name) for name, core in farm.cores.items()))[
            0
        ] <= poll_at_s:
            farm.exchange_report(due[1])
        farm.log.now_s = poll_at_s
    assert decision.gateway_id == "sibling"
    assert farm.log.now_s - farm.log.entry.opened_at_s < 10


@EACH_MODE
def test_job_reaches_a_sensor_that_skips_a_sequence_number_before_each_poll(profile):
    farm = MemoryFarm(profile)
    decision = farm.send_check_in()
    for _ in range(20):
        farm.wait_for_poll("g", decision)
        decision = farm.send_check_in(profile=None, sequence=farm.report.sequence + 2)
        assert decision.reason is DecisionReason.UNREGISTERED
        if (decision := farm.send_check_in(profile=profile)).mode is not Mode.SIT_OUT:
            break
    assert decision.mode is not Mode.SIT_OUT


def test_changed_profile_after_a_skipped_sequence_number_gets_no_job_at_the_old_price():
    farm = MemoryFarm(LOCAL_PROFILE)
    farm.wait_for_assignment()
    farm.send_check_in(profile=None, sequence=farm.report.sequence + 2)
    assert farm.request_decision(profile=replace(LOCAL_PROFILE, train_j=9.0)).mode is Mode.SIT_OUT


@EACH_MODE
@pytest.mark.parametrize("factor", [0.999999, 0.97])
def test_affordable_job_is_delivered_although_the_link_fades_slowly_at_every_poll(profile, factor):
    farm = MemoryFarm(profile)
    farm.wait_for_assignment()
    for index in range(1, 10):
        decision = farm.send_check_in(goodput_bps={"g": 1e6 * factor**index})
        if decision.mode is not Mode.SIT_OUT or decision.wait_s is None:
            break
        farm.wait_for_poll("g", decision)
    assert decision.mode is not Mode.SIT_OUT
    cost_j = compute_price(decision.mode, "g", "g", farm.report, profile).cost_j
    assert cost_j <= decision.estimated_j * (1 + 1e-9) <= farm.get_charge() * (1 + 1e-6)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-new-sibling-lacks-dead-gateway-jobs.md"
)
async def test_sensor_gets_a_job_at_a_new_sibling_if_the_holder_of_its_offer_has_died():
    farm = await start_with_offer(LOCAL_PROFILE)
    assert farm.request_decision("sibling", goodput_bps={"sibling": 1e6}).gateway_id == "sibling"


async def test_new_sibling_cannot_tell_a_dead_holder_from_a_lost_hand_over():
    """A job at the sibling would be right in the first history, and a second job in the other."""
    histories = []
    for is_holder_dead in (True, False):
        farm = await start_with_offer(LOCAL_PROFILE)
        farm.log.send_request = send_request = Mock(wraps=farm.log.send_request)
        if is_holder_dead:
            farm.report = replace(farm.report, sequence=farm.report.sequence + 1)  # It gets no reply.
        else:
            assert farm.send_check_in().gateway_id == "g"  # The radio loses this, and the backhaul stalls.
        decision = farm.request_decision("sibling", goodput_bps={"sibling": 1e6})
        assert send_request.called and decision.mode is Mode.SIT_OUT
        histories.append((farm.report, send_request.call_args_list, farm.log.now_s, farm.log.blobs))
    assert histories[0] == histories[1]


async def start_with_known_sibling():
    """Return a farm in round 2, whose gateways were both known at the announcement."""
    farm = MemoryFarm(LOCAL_PROFILE)
    farm.has_late_sibling = False
    assert farm.request_decision().gateway_id == "g"
    await farm.start_next_round()
    return farm


async def test_sensor_gets_a_job_at_a_sibling_if_its_gateway_has_died_since_the_announcement():
    farm = await start_with_known_sibling()
    assert farm.request_decision("sibling", goodput_bps={"sibling": 1e6}).gateway_id == "sibling"


async def test_sensor_that_has_run_its_offer_gets_no_second_job_if_the_holder_has_died():
    farm = await start_with_offer(LOCAL_PROFILE)
    assert farm.send_check_in().gateway_id == "g"
    decision = farm.request_decision("sibling", goodput_bps={"sibling": 1e6}, last_job_round_id=2)
    assert decision.mode is Mode.SIT_OUT


@pytest.mark.parametrize("is_sibling_late", [False, True])
async def test_retry_behind_a_stalled_backhaul_gets_no_other_job(is_sibling_late):
    farm = await (start_with_offer(LOCAL_PROFILE) if is_sibling_late else start_with_known_sibling())
    first = farm.request_decision()  # The radio loses this reply.
    second = farm.request_decision("sibling", goodput_bps={"sibling": 1e4})
    assert first.gateway_id == "g" and second.gateway_id in ("g", None)
    assert first.estimated_j <= farm.get_charge()
    await farm.log.end_round()
    assert not (await audit_log(farm.log.read_blob, farm.log.view)).violations


async def test_hand_over_to_a_cell_states_its_allowance_as_the_budget():
    battery = Battery(3000.0, 0.0, MemoryFarm(LOCAL_PROFILE).log.entry.written_unix_s + 100 * 86400.0)
    farm = await start_with_offer(LOCAL_PROFILE, energy_j=3000.0, battery=battery)
    for _ in range(2):
        job = farm.send_check_in()
        assert job.mode is Mode.LOCAL and job.estimated_j + 2 <= job.budget_j <= 30


@EACH_MODE
@pytest.mark.parametrize(
    ("is_delivered", "age_s", "is_settled"), [(False, 0.0, True), (False, 1e5, False), (True, 0.0, False)]
)
async def test_undelivered_job_is_settled_by_a_measurement_after_the_deadline(
    profile, is_delivered, age_s, is_settled
):
    farm = MemoryFarm(profile, energy_j=2.7 if profile is OFFLOAD_PROFILE else 5.0)
    farm.request_decision() if is_delivered else farm.wait_for_assignment()
    for _ in range(2):
        await farm.log.end_round()
        farm.open_round()
    assert (farm.request_decision(age_s=age_s).mode is not Mode.SIT_OUT) == is_settled
