"""`min_quorum` keeps rounds publishing while the fleet's energy falls."""

from joulefed.protocol.outcomes import PolicyName
from tests.support.worlds import build_world, run_rounds

SCENARIO = """
seed = 1
round_count = 8
round = {quorum = 93, min_quorum = 18}
fleet = {farm_sizes = [30, 200, 3], gateways_per_farm = 2, farm_radius_m = 100}
gateway = {capacity = 5, core_count = 1, job_cpu_s = 30.0}
sensor = {harvest_j = [0.4, 1.0], dropout_probability = 0.3, train_j = [1.0, 8.0]}
link.min_bps = 20000.0
model.parameter_count = 16384
"""


def test_rounds_publish_at_a_lower_quorum_while_energy_falls():
    measures, _ = run_rounds(build_world(SCENARIO), PolicyName.INCREMENTAL, 8)
    assert measures.published_count >= 7
