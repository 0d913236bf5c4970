"""Charges the activities of one round's jobs to the energy ledger."""

import math

import numpy as np

from joulefed.planner.types import Floats, Indexes
from joulefed.simulation.energy import EnergyLedger
from joulefed.simulation.measures import rank_within_groups
from joulefed.simulation.world import World


class JobEnergyMeter:
    """A ledger call costs about 60 µs for one sensor or for hundreds. So only jobs that could brown out are
    charged as they run; the others are charged together by `settle_activities`, with the same result."""

    def __init__(self, world: World, ledger: EnergyLedger, round_index: int) -> None:
        self._ledger = ledger
        self._worst_loss_j = world.sensors.idle_j.copy()
        for sensors, _, drain_j in world.draw_drains(round_index):
            self._worst_loss_j[sensors] += drain_j
        self._at_risk_sensors: set[int] = set()
        self._deferred_values: list[float] = []
        self.spent_j = np.zeros(len(world.all_sensors))

    def admit_jobs(self, sensors: Indexes, cost_j: Floats) -> None:
        """Declare that `sensors` begin jobs that will spend at most `cost_j`."""
        is_at_risk = self._ledger.energy_j[sensors] <= (cost_j + self._worst_loss_j[sensors]) * (1 + 1e-9)
        self._at_risk_sensors.update(sensors[is_at_risk].tolist())

    def charge_activity(
        self, sensor: int, start_s: float, duration_s: float, power_w: float, message_j: float
    ) -> float:
        """Charge as `EnergyLedger.consume` does, and return the time of a brown-out, or infinity."""
        if sensor in self._at_risk_sensors:
            spent_j, lost_s = self._ledger.consume(
                np.array([sensor]), start_s, duration_s, power_w, message_j
            )
            self.spent_j[sensor] += spent_j[0]
            return lost_s.item(0)
        self._deferred_values += (sensor, start_s, duration_s, power_w, message_j)
        return math.inf

    def settle_activities(self) -> None:
        activities = np.array(self._deferred_values).reshape(-1, 5)
        sensors = activities[:, 0].astype(np.int64)
        ranks = rank_within_groups(sensors)
        for rank in range(ranks.max(initial=-1) + 1):
            rows = np.flatnonzero(ranks == rank)
            self.spent_j[sensors[rows]] += self._ledger.consume(sensors[rows], *activities[rows, 1:].T)[0]
