"""Machines that return to a snapshot from before a growth."""

import pytest

from tests.supervisor.start_gate.gate_model import LostWriteError
from tests.supervisor.start_gate.growth_model import GrowthModel


def test_no_gateway_trusts_a_tolerated_number_of_old_machines():
    assert GrowthModel(name_count=4).explore_states() > 1000


@pytest.mark.parametrize("rules", [(False, False), (False, True), (True, False)])
def test_exploration_finds_the_write_that_is_lost_without_either_wait(rules):
    with pytest.raises(LostWriteError):
        GrowthModel(3, *rules).explore_states()
