import random
from bisect import insort

import pytest

from joulefed.client.routing import BACKUP_CHECK_INTERVAL_S, Close, Exchange, Probe, Router, SetTimer
from joulefed.protocol.streams import OwnerNotice


class Scenario:
    """A router in virtual time. Each replica of `reachable` answers a probe after `latency_s`."""

    def __init__(self, reachable="abc", latency_s=0.01, handshake_s=0.0, names="abc", reconnection_s=0):
        self.router = Router(names, random.Random(1))
        self.reachable, self.latency_s, self.owner = reachable, latency_s, "a"
        self.now_s = 0.0
        self.handshake_s = handshake_s
        self.reconnection_s = reconnection_s
        self._answers = []
        self._connected_at_s = {}

    def connect(self):
        exchange = self.send_request()
        self.advance_time(self.handshake_s + 1.01 * self.latency_s)
        self.router.finish_exchange(exchange)
        self.advance_time(self.handshake_s + 2 * self.latency_s)
        return self

    def send_request(self, size_bytes=500, hold_s=0.0, **fields):
        exchange = Exchange(size_bytes, self.now_s + hold_s, **fields)
        self.router.start_exchange(exchange, self.now_s)
        return exchange

    def send_notice(self, replica, status_revision=1, answers_probe=False):
        notice = OwnerNotice(
            self.owner, int(1000 * self.now_s), status_revision, answers_probe, self.reconnection_s
        )
        self.router.record_notice(replica, notice, self.now_s)

    def advance_time(self, duration_s):
        """Return the router's actions during `duration_s`."""
        end_s, actions = self.now_s + duration_s, []
        while self.now_s < end_s:
            while self._answers and self._answers[0][0] <= self.now_s:
                self.send_notice(self._answers.pop(0)[1], answers_probe=True)
            while not isinstance(action := self.router.choose_next_action(self.now_s), SetTimer):
                actions.append(action)
                if isinstance(action, Close):
                    self._connected_at_s.pop(action.replica, None)
                    self._answers = [answer for answer in self._answers if answer[1] != action.replica]
                if isinstance(action, Probe) and action.replica in self.reachable:
                    connected_s = self._connected_at_s.setdefault(
                        action.replica, self.now_s + self.handshake_s
                    )
                    insort(self._answers, (max(connected_s, self.now_s) + self.latency_s, action.replica))
            self.now_s = min(action.until_s, end_s, *(time_s for time_s, _ in self._answers))
        return [(type(action), action.replica) for action in actions]


def test_first_request_opens_streams_to_the_owner_and_its_successor():
    scenario = Scenario()
    scenario.send_request()
    assert scenario.advance_time(0.5) == [(Probe, "a"), (Probe, "b")]


def test_unreachable_owner_is_replaced_by_a_relay_and_used_again_once_it_answers():
    scenario = Scenario().connect()
    scenario.reachable = "bc"
    scenario.send_request()
    assert scenario.advance_time(1.8) == [(Probe, "a"), (Probe, "b"), (Close, "a")]
    assert scenario.router.primary == "b"
    assert (Probe, "c") in scenario.advance_time(2 * BACKUP_CHECK_INTERVAL_S)
    scenario.reachable = "abc"
    assert (Close, "c") in scenario.advance_time(2 * BACKUP_CHECK_INTERVAL_S)
    assert scenario.router.primary == "a"


@pytest.mark.parametrize("is_connected", [False, True])
@pytest.mark.parametrize("replica", "bc")
def test_one_reachable_replica_is_found(replica, is_connected):
    scenario = Scenario().connect() if is_connected else Scenario()
    scenario.reachable = replica
    for _ in range(100):
        exchange = scenario.send_request()
        scenario.advance_time(2.0)
        scenario.router.finish_exchange(exchange)
    assert scenario.router.primary == replica


def test_new_owner_is_used_at_once_and_an_older_notice_is_ignored():
    scenario = Scenario().connect()
    scenario.owner = "b"
    scenario.send_notice("b")
    scenario.router.record_notice("a", OwnerNotice("a", 1, 1), scenario.now_s)
    assert scenario.router.primary == "b"


def test_closed_stream_moves_requests_to_the_open_one_without_a_handshake():
    scenario = Scenario().connect()
    scenario.router.record_close("a", scenario.now_s)
    assert scenario.router.primary == "b"
    assert scenario.advance_time(BACKUP_CHECK_INTERVAL_S / 3) == []


@pytest.mark.parametrize("is_read", [False, True])
def test_slow_takeover_makes_only_a_writer_connect_to_the_third_replica(is_read):
    scenario = Scenario(reconnection_s=5).connect()
    scenario.advance_time(BACKUP_CHECK_INTERVAL_S)
    scenario.reachable = ""  # The successor answers a probe only when there is an owner again.
    scenario.router.record_close("a", scenario.now_s)
    scenario.send_request(**({"watched_version": 2} if is_read else {}))
    assert ((Probe, "c") in scenario.advance_time(8.0)) != is_read
    assert ((Probe, "c") in scenario.advance_time(5.0)) == is_read


def test_backup_stream_of_a_large_fleet_follows_all_first_handshakes():
    scenario = Scenario(reconnection_s=5).connect()
    assert scenario.advance_time(9.0) == []
    assert scenario.advance_time(22.0) == [(Probe, "b")]


def cut_power(scenario):
    """Leave the router with a standby as its primary, and no stream."""
    scenario.advance_time(BACKUP_CHECK_INTERVAL_S)
    for replica in "abca":
        scenario.now_s += 1.0
        scenario.router.record_close(replica, scenario.now_s)
        scenario.router.record_failure(replica, scenario.now_s)
    scenario._connected_at_s.clear()


@pytest.mark.parametrize("reconnection_s", [0, 5])
def test_queued_handshake_of_a_large_fleet_starts_no_other(reconnection_s):
    scenario = Scenario(reconnection_s=reconnection_s).connect()
    cut_power(scenario)
    assert scenario.router.get_reconnection_delay(is_read=True) == 3 * reconnection_s
    assert scenario.router.get_reconnection_delay(is_read=False) == reconnection_s / 5
    scenario.handshake_s = 2.5
    scenario.send_request()
    assert (scenario.advance_time(2.6) == [(Probe, "b")]) == (reconnection_s > 0)
    assert scenario.router.get_reconnection_delay(is_read=True) == 0


@pytest.mark.parametrize("is_read", [False, True])
def test_only_a_writer_that_returns_to_a_standby_soon_moves_to_the_owner(is_read):
    scenario = Scenario().connect()
    cut_power(scenario)
    scenario.send_request(hold_s=60.0, **({"watched_version": 2} if is_read else {}))
    scenario.advance_time(7.0)
    assert scenario.router.primary == ("b" if is_read else "a")


def test_backup_stream_after_a_power_cut_of_a_large_fleet_follows_the_round():
    scenario = Scenario(reconnection_s=10).connect()
    cut_power(scenario)
    scenario.router.prefer_owner(scenario.now_s)
    scenario.send_request(hold_s=300.0)
    assert scenario.advance_time(74.0) == [(Probe, "a")]
    assert (Probe, "b") in scenario.advance_time(152.0)


def test_owner_is_preferred_only_after_all_replicas_have_failed():
    scenario = Scenario().connect()
    scenario.router.record_close("a", scenario.now_s)
    assert not scenario.router.prefer_owner(scenario.now_s)
    cut_power(scenario)
    assert scenario.router.prefer_owner(scenario.now_s)
    assert scenario.router.primary == "a"
    assert not scenario.router.prefer_owner(scenario.now_s)


@pytest.mark.parametrize("reconnection_s", [0, 5])
def test_large_fleet_withdraws_the_handshake_that_the_primary_has_overtaken(reconnection_s):
    scenario = Scenario(handshake_s=6.0, reconnection_s=reconnection_s)
    scenario.send_request(hold_s=60.0)
    assert scenario.advance_time(5.0) == [(Probe, "a"), (Probe, "b")]
    assert scenario.advance_time(4.0) == ([(Close, "b")] if reconnection_s else [])
    assert (Probe, "c") not in scenario.advance_time(2 * BACKUP_CHECK_INTERVAL_S)


def test_requests_after_a_probe_do_not_postpone_the_failover():
    scenario = Scenario().connect()
    scenario.reachable = "bc"
    scenario.send_request()
    scenario.advance_time(1.2)
    scenario.send_request(500_000)
    scenario.advance_time(0.6)
    assert scenario.router.primary == "b"


def test_busy_owner_keeps_its_requests():
    scenario = Scenario().connect()
    scenario.latency_s = 5.0
    scenario.send_request()
    actions = [item for item in scenario.advance_time(25.0) if item[0] is not Probe]
    assert actions == [(Close, "c")]  # A gateway keeps only one backup stream.
    assert scenario.router.primary == "a"


def test_upload_at_one_kilobit_per_second_is_neither_probed_nor_resent():
    scenario = Scenario(latency_s=2.0, handshake_s=50.0).connect()
    scenario.reachable = "bc"  # The upload blocks the primary's stream.
    scenario.send_request(30_000)
    assert [action for action in scenario.advance_time(30_000 / 125) if action[1] == "a"] == []
    assert scenario.router.primary == "a"


def test_link_that_becomes_slow_costs_one_resend():
    scenario = Scenario().connect()
    scenario.latency_s, scenario.reachable = 2.0, "bc"
    scenario.send_request(30_000)
    scenario.advance_time(10.0)
    scenario.handshake_s, scenario.reachable = 25.0, "c"
    scenario.send_request(30_000)
    scenario.advance_time(30_000 / 125)
    assert scenario.router.primary == "b"


def test_newer_status_on_the_backup_makes_the_long_poll_overdue():
    scenario = Scenario().connect()
    scenario.reachable = "bc"
    scenario.send_request(hold_s=25.0, watched_revision=1)
    assert scenario.advance_time(5.0) == []
    scenario.send_notice("b", status_revision=2)
    scenario.advance_time(1.8)
    assert scenario.router.primary == "b"


@pytest.mark.parametrize("gap_s", [0.0, 5.0, 65.0, 200.0])
@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_unreachable_owner_and_paused_relay_stall_requests_for_under_five_seconds(names, gap_s):
    scenario = Scenario(names, names=names).connect()
    scenario.reachable = names[1:]
    if gap_s:
        scenario.send_request()
        scenario.advance_time(gap_s)
        scenario.router.link.record_reply(500, 0.1)
    scenario.reachable = names[2:]
    scenario.send_request()
    scenario.advance_time(4.0)
    assert scenario.router.primary == "c"


def test_idle_gateway_probes_a_healthy_backup_at_most_twice_in_fifteen_minutes():
    assert len(Scenario().connect().advance_time(900.0)) <= 2


def test_held_request_returns_from_a_backup_that_is_frozen():
    scenario = Scenario().connect()
    scenario.reachable = "ac"
    scenario.router.record_failure("a", scenario.now_s)
    scenario.send_request(hold_s=60.0)
    assert scenario.router.primary == "b"
    scenario.advance_time(4.0)
    assert scenario.router.primary != "b"


def test_newer_version_makes_a_held_fetch_overdue():
    scenario = Scenario().connect()
    scenario.reachable = "bc"
    scenario.send_request(hold_s=60.0, watched_version=1)
    scenario.router.record_version(2, scenario.now_s)
    scenario.advance_time(1.8)
    assert scenario.router.primary == "b"


def test_held_fetch_does_not_postpone_the_failover_of_a_later_request():
    scenario = Scenario().connect()
    scenario.reachable = "bc"
    scenario.send_request(500_000, hold_s=60.0)
    scenario.send_request()
    scenario.advance_time(1.8)
    assert scenario.router.primary == "b"
