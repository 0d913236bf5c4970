"""Offers in simulated farms with two gateways. All times are virtual."""

import pytest

from joulefed.simulation.experiment import run_policy
from tests.support.worlds import build_world

# After the offers of the second round have arrived, and before its first hand-over is reported.
HOLDER_FAILURE = 'event = [{kind = "gateway_outage", start_round = 1, offset_s = 0.5, gateway_index = 0}]\n'


def simulate_rounds(round_count, keys, gateway_count=2):
    world = build_world(keys, f"round_count = {round_count}\nfleet.gateways_per_farm = {gateway_count}")
    measures = run_policy(world).measures
    assert measures.budget_violation_count == measures.capacity_violation_count == 0
    assert measures.published_count == round_count
    return measures


@pytest.mark.parametrize("farm_sizes", [[130], [260, 140, 120, 80]])
@pytest.mark.parametrize("slice_bytes", [4096, 2**21])
def test_second_gateway_adds_few_requests_per_gateway(farm_sizes, slice_bytes):
    keys = f"fleet.farm_sizes = {farm_sizes}\nsensor.slice_bytes = {slice_bytes}"
    single = simulate_rounds(4, keys, gateway_count=1)
    double = simulate_rounds(4, keys)
    assert double.first_reply_job_fraction > 0.5
    assert double.backhaul_requests_per_round < 1.5 * single.backhaul_requests_per_round


@pytest.mark.parametrize("quorum", [10, 30, 40, 50])
def test_failure_of_a_holder_does_not_cost_the_round_of_a_single_farm(quorum):
    keys = f"fleet.farm_sizes = [70]\nround.quorum = {quorum}\nsensor.initial_charge = 1.0\n"
    simulate_rounds(2, keys + HOLDER_FAILURE)


@pytest.mark.parametrize(("farm_sizes", "quorum"), [([120, 30, 30], 120), ([130] * 4, 130), ([130] * 4, 300)])
def test_failure_of_a_holder_in_every_farm_does_not_cost_the_round(farm_sizes, quorum):
    keys = f"fleet.farm_sizes = {farm_sizes}\nround.quorum = {quorum}\nsensor.initial_charge = 1.0\n"
    simulate_rounds(2, keys + HOLDER_FAILURE)
