import pytest

from joulefed.errors import UnavailableError
from joulefed.gateway.jobs.airtime import AirtimeSchedule
from joulefed.protocol.sensor_messages import AirtimeReply, AirtimeRequest, JobRefusedError, Transfer
from joulefed.sensor.requests import send_request


def reserve_airtime(schedule, sensor_id, now_s, airtime_s=4.0, round_id=1):
    request = AirtimeRequest(round_id, Transfer.READINGS, airtime_s)
    return schedule.reserve_airtime(sensor_id, request, now_s, deadline_s=100.0)


def test_reservations_follow_each_other_in_order_of_request():
    schedule = AirtimeSchedule()
    requests = [("a", 1.0), ("b", 2.0), ("c", 3.0), ("d", 50.0)]
    assert [reserve_airtime(schedule, *request) for request in requests] == [1.0, 5.0, 9.0, 50.0]


def test_retry_keeps_its_reservation_until_it_has_passed():
    schedule = AirtimeSchedule()
    requests = [("a", 0.0), ("b", 0.0), ("b", 1.0), ("c", 1.0), ("b", 5.0)]
    assert [reserve_airtime(schedule, *request) for request in requests] == [0.0, 4.0, 4.0, 8.0, 12.0]


def test_transfer_past_the_deadline_reserves_nothing():
    schedule = AirtimeSchedule()
    with pytest.raises(JobRefusedError, match="late: airtime_s=101 would end 1 s after the deadline"):
        reserve_airtime(schedule, "a", 0.0, airtime_s=101.0)
    assert reserve_airtime(schedule, "b", 0.0) == 0.0


def test_new_round_starts_with_a_free_channel():
    schedule = AirtimeSchedule()
    reserve_airtime(schedule, "a", 0.0, airtime_s=90.0)
    assert reserve_airtime(schedule, "b", 10.0, round_id=2) == 10.0


def reserve_for_unknown_job(schedule, now_s, airtime_s=90.0):
    request = AirtimeRequest(1, Transfer.READINGS, airtime_s)
    return schedule.reserve_airtime("unknown", request, now_s, deadline_s=100.0, is_job_known=False)


@pytest.mark.parametrize(("has_started", "expected_start_s"), [(True, 90.0), (False, 15.0)])
def test_long_reservation_for_an_unknown_job_holds_only_if_its_transfer_starts(has_started, expected_start_s):
    schedule = AirtimeSchedule()
    reserve_for_unknown_job(schedule, 0.0)
    with pytest.raises(UnavailableError):
        reserve_airtime(schedule, "a", 1.0)
    if has_started:
        schedule.record_transfer("unknown")
    else:
        reserve_for_unknown_job(schedule, 14.0, airtime_s=80.0)
    assert reserve_airtime(schedule, "a", 15.0) == expected_start_s


def test_short_reservations_for_an_unknown_job_add_up():
    schedule = AirtimeSchedule()
    for now_s in range(0, 70, 21):
        reserve_for_unknown_job(schedule, now_s, airtime_s=24.0)
    assert reserve_airtime(schedule, "a", 64.0) == 64.0


async def test_sensor_without_a_job_cannot_reserve_the_rest_of_the_round(farm):
    await farm.start_gateway()
    request = AirtimeRequest(1, Transfer.UPDATE, 0.6 * farm.coordinator.status.deadline_after_s)
    await send_request(farm.open_channel("a"), request, AirtimeReply)
    with pytest.raises(UnavailableError, match="has not started"):
        await send_request(farm.open_channel("b"), request, AirtimeReply)
