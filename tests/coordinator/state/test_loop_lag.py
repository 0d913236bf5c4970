from joulefed.coordinator.state.loop_lag import MAX_DELAY_S, LoopLag


def test_only_repeated_lag_delays_a_takeover_and_the_delay_ends_with_it():
    lag = LoopLag()
    lag.record_lag(3600.0, 0.0)
    assert lag.compute_takeover_delay(0.0) == 0
    for now_s in range(1, 4):
        lag.record_lag(1.0, now_s)
    assert 10 < lag.compute_takeover_delay(3.0) < 20
    assert lag.compute_takeover_delay(30.0) == 0
    for now_s in range(30, 40):
        lag.record_lag(100.0, now_s)
    assert lag.compute_takeover_delay(40.0) == MAX_DELAY_S


def test_full_link_delays_a_takeover_until_the_version_has_been_sent():
    lag = LoopLag()
    lag.record_full_link(100.0)
    assert [lag.compute_takeover_delay(now_s) > 0 for now_s in (101.0, 200.0, 300.0)] == [True, True, False]
