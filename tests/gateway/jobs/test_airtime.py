import pytest

from joulefed.gateway.jobs.airtime import AirtimeSchedule
from joulefed.protocol.sensor_messages import AirtimeRequest, JobRefusedError, Transfer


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
