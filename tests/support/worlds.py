"""Small worlds, and planners with a known defect, for tests of the simulator."""

import tomllib

import msgspec
import numpy as np

from joulefed.simulation.reporting.measures import MeasureRecorder
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario


def build_world(*texts):
    """Return the world of TOML `texts`. A later text overrides keys of an earlier one."""
    values = {}
    for text in texts:
        for key, value in tomllib.loads(text).items():
            values[key] = {**values.get(key, {}), **value} if isinstance(value, dict) else value
    return World(msgspec.convert(values, Scenario))


def run_rounds(world, policy, round_count, planner=None):
    """Return the measures, and the jobs of all rounds."""
    simulation, recorder = Simulation(world, policy, planner), MeasureRecorder(world)
    results = [simulation.run_round() for _ in range(round_count)]
    for result in results:
        recorder.add_round(result)
    return recorder.compute_measures(), np.concatenate([result.jobs for result in results])


class TrustingPlanner(VirtualPartition):
    """Takes each report as the sensor's present energy."""

    def commit_reports(self, reports, *arguments, **options):
        reports.rows["age_s"] = 0
        reports.rows["last_job_round_id"] = reports.rows["sequence"] - 1
        return super().commit_reports(reports, *arguments, **options)
