"""Every job and offer that the coordinator committed in one round, as the measures need them."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.reporting.measures import JobColumns, Outcome
from joulefed.simulation.virtual.sensors import SensorState
from joulefed.simulation.world.model import World


class Jobs(NamedTuple):
    """Firm jobs, offers or hand-overs of distinct sensors."""

    sensors: Indexes
    gateways: Indexes
    is_local: Mask
    estimated_j: Floats  # Of an offer: its limit.
    budget_j: Floats
    models: Indexes


def extract_jobs(rows: Records, cost_field: str) -> Jobs:
    is_local = rows["mode"] == Mode.LOCAL.value
    return Jobs(
        rows["sensor"].copy(),
        rows["gateway"].copy(),
        is_local,
        rows[cost_field],
        rows["budget_j"],
        rows["model"].copy(),
    )


class JobLog:
    """It keeps its own record of reports and slots, so that it does not trust the planner's ledger."""

    def __init__(self, world: World, state: SensorState, capacities: Indexes) -> None:
        """`capacities` is a view of each gateway's last declaration."""
        self._world = world
        self._state = state
        self._capacities = capacities
        self._parts: list[JobColumns] = []
        self._has_slot = np.zeros(world.sensors.goodput_bps.shape, np.bool_)  # By sensor and link.
        self._released_counts = np.zeros(len(capacities), np.int64)
        none = world.all_sensors[:0]
        self.add_jobs(Jobs(none, none, none > 0, np.empty(0), np.empty(0), none))

    def add_jobs(self, jobs: Jobs, *, is_offer: bool = False) -> None:
        """Each of `jobs` replaces its sensor's offer at the same gateway, and takes over its slot."""
        state, sensors, gateways = self._state, jobs.sensors, jobs.gateways
        links = self._world.find_links(sensors, gateways)
        has_slot, capacities = self._has_slot.take(links), self._capacities[gateways]
        self._has_slot.put(links, has_slot | ~jobs.is_local)
        replacements = (has_slot & ~jobs.is_local).nonzero()[0]
        capacities[replacements] = np.iinfo(np.int32).max
        np.add.at(self._released_counts, gateways[replacements], 1)
        self._parts.append(
            {
                "sensor": sensors,
                "gateway": gateways,
                "mode": np.where(jobs.is_local, Mode.LOCAL.value, Mode.OFFLOAD.value),
                "model": jobs.models,
                "capacity": capacities,
                "released_count": self._released_counts[gateways],
                "ended_s": np.full(len(sensors), -np.inf if is_offer else np.inf),
                "budget_j": jobs.budget_j,
                "estimated_j": jobs.estimated_j,
            }
            # An offer rests on the recorded report. `finish_jobs` fills in the report of any other job.
            | {
                name: column[sensors] if is_offer else np.empty(len(sensors))
                for name, column in state.recorded.items()
            }
        )

    def release_offers(self, sensors: Indexes) -> None:
        rows, slots = self._has_slot.take(sensors, axis=0).nonzero()
        first_gateways = self._world.farms.first_gateway[self._world.sensors.farm[sensors[rows]]]
        np.add.at(self._released_counts, first_gateways + slots, 1)
        self._has_slot[sensors] = False

    def finish_jobs(self, results: JobColumns) -> JobColumns:
        """Return all jobs and offers. `results` has, by sensor, the remaining fields of the jobs."""
        jobs = {name: np.concatenate([part[name] for part in self._parts]) for name in self._parts[0]}
        jobs["outcome"] = np.full(len(jobs["sensor"]), Outcome.CANCELLED.value, np.int8)
        jobs["actual_j"], jobs["charge"] = np.zeros((2, len(jobs["sensor"])))
        sensors = jobs["sensor"][rows := (jobs["ended_s"] == np.inf).nonzero()[0]]
        for name, column in results.items():
            jobs[name][rows] = column[sensors]
        return jobs
