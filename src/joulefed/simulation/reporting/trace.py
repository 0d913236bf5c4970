"""The job trace: one CSV row per job."""

from typing import TextIO

from joulefed.csv_files.writer import SpreadsheetWriter
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.reporting.measures import Outcome, RoundResult
from joulefed.simulation.world.model import World

ENERGY_COLUMNS = ("reported_j", "budget_j", "estimated_j", "actual_j")


class TraceWriter:
    def __init__(self, world: World, file: TextIO) -> None:
        self._world = world
        self._writer = SpreadsheetWriter(
            file, ("round_id", "sensor_id", "gateway_id", "mode", *ENERGY_COLUMNS, "outcome", "model")
        )

    def add_round(self, result: RoundResult) -> None:
        jobs, world = result.jobs, self._world
        mode_names = [mode.name.lower() for mode in Mode]
        outcome_names = [outcome.name.lower() for outcome in Outcome]
        model_names = world.scenario.model_names
        self._writer.write_columns(
            [result.round_index] * len(jobs),
            [world.sensors.ids[sensor] for sensor in jobs["sensor"].tolist()],
            [world.gateways.ids[gateway] for gateway in jobs["gateway"].tolist()],
            [mode_names[mode] for mode in jobs["mode"].tolist()],
            *(jobs[name].round(7).tolist() for name in ENERGY_COLUMNS),
            [outcome_names[outcome] for outcome in jobs["outcome"].tolist()],
            [model_names[model_id] for model_id in jobs["model"].tolist()],
        )
