"""What an owner concludes from the first reports after an outage that began at the announcement."""

import numpy as np
import pytest

from joulefed.planner.selection.tally import Tally
from joulefed.planner.types import PartitionForecast
from tests.support.planner_rounds import create_planner, open_round

GATEWAY_COUNT = 4


def create_contacts():
    """Only the last gateway has taken offers before, as in an earlier cohort. The round opened at time 0."""
    planner = create_planner(40, GATEWAY_COUNT)
    open_round(planner, 10, "incremental")
    state = planner.selector.follow_ledger(0.0)
    state.history.gateways.took_offers[-1] = True
    return state


def record_report(state, gateway, now_s):
    state.ledger.gateways.contact_at_s[gateway] = now_s
    state.ledger.gateways.takes_offers[gateway] = True
    state.contacts.record_reports(np.array([gateway]), now_s)


@pytest.mark.parametrize(("is_announced", "heard_at_s"), [(False, 0.0), (True, 11.0)])
def test_first_report_after_the_outage_does_not_show_who_has_woken(is_announced, heard_at_s):
    state = create_contacts()
    if is_announced:
        record_report(state, 0, -18.0)
    record_report(state, 0, 11.0)
    assert state.contacts.estimate_heard_times(11.0)[0] == heard_at_s
    record_report(state, 0, 12.0)
    assert state.contacts.estimate_heard_times(12.0)[0] == 12.0


def test_partition_that_returns_first_leaves_its_peer_a_share_for_a_moment():
    state = create_contacts()
    record_report(state, 0, 11.0)
    state.arrivals.record_check_ins(np.array([0]), np.array([0.0]))
    tally = Tally(state, [PartitionForecast(sensor_count=40)], 11.0)
    assert tally.has_unknown_peers(14.0)
    assert not tally.has_unknown_peers(18.0)


def test_gateway_counts_as_down_only_once_the_others_have_stopped_reconnecting():
    state = create_contacts()
    for gateway, now_s in enumerate((11.0, 16.0, 21.0)):
        record_report(state, gateway, now_s)
        assert state.contacts.find_live_gateways(now_s + 4.0).all()
    assert state.contacts.find_live_gateways(30.0).tolist() == [True, True, True, False]
