"""Charges one round's messages and jobs to the energy ledger."""

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.simulation.reporting.statistics import count_earlier_duplicates
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World


class EnergyMeter:
    """Only sensors that could brown out are charged as they act, since each ledger call has a fixed cost.

    `settle_activities` charges the others together, with the same result.
    """

    def __init__(self, world: World, ledger: EnergyLedger, round_index: int) -> None:
        self.ledger = ledger
        # What each sensor can spend without any risk, whatever it loses to idle use and drains.
        self._spare_j = ledger.energy_j * (1 - 1e-9) - world.sensors.idle_j
        for sensors, _, drain_j in world.draw_drains(round_index):
            self._spare_j[sensors] -= drain_j
        self._is_at_risk = np.ones(len(world.all_sensors), dtype=np.bool_)
        self._activities: list[Floats] = [np.zeros((5, 0))]
        self._unsettled_j = np.zeros(len(world.all_sensors))  # Of check-ins and polls.
        self.spent_j = np.zeros(len(world.all_sensors))  # On jobs.
        self.message_energy_j = 0.0  # On check-ins and polls, with listening.
        self.message_count = 0  # Of all requests that cost `message_j`.

    def charge_messages(self, sensors: Indexes, sent_s: Floats, energy_j: Floats) -> Indexes:
        """Charge check-ins or polls, and return the rows of the sensors that brown out."""
        self._unsettled_j[sensors] += energy_j
        if len(rows := self._could_brown_out(sensors, 0.0).nonzero()[0]):
            rows = rows[self._settle_messages(sensors[rows], sent_s[rows]) < np.inf]
        return rows

    def admit_jobs(self, sensors: Indexes, cost_j: Floats) -> None:
        """Declare that `sensors` begin jobs that will spend at most `cost_j`."""
        self._is_at_risk[sensors] = is_at_risk = self._could_brown_out(sensors, cost_j)
        if is_at_risk.any():
            self._settle_messages(sensors[is_at_risk], 0.0)

    def charge_activities(
        self,
        sensors: Indexes,
        start_s: Floats,
        duration_s: Floats | float,
        power_w: Floats | float,
        message_j: Floats | float,
    ) -> Floats:
        """Charge as `EnergyLedger.consume_energy` does; return the brown-out times (infinity if none)."""
        activities = np.empty((5, len(sensors)))
        for row, values in enumerate((sensors, start_s, duration_s, power_w, message_j)):
            activities[row] = values
        self._activities.append(activities)
        lost_s = np.full(len(sensors), np.inf)
        if len(at_risk := self._is_at_risk[sensors].nonzero()[0]):
            spent_j, lost_s[at_risk] = self.ledger.consume_energy(sensors[at_risk], *activities[1:, at_risk])
            self.spent_j[sensors[at_risk]] += spent_j
        return lost_s

    def settle_activities(self) -> None:
        self._settle_messages(np.flatnonzero(self._unsettled_j > 0), 0.0)
        activities = np.concatenate(self._activities, axis=1)
        sensors = activities[0].astype(np.int64)
        ranks = np.where(self._is_at_risk[sensors], -1, count_earlier_duplicates(sensors))
        for rank in range(ranks.max(initial=-1) + 1):
            columns = np.flatnonzero(ranks == rank)
            self.spent_j[sensors[columns]] += self.ledger.consume_energy(
                sensors[columns], *activities[1:].take(columns, axis=1)
            )[0]

    def _could_brown_out(self, sensors: Indexes, cost_j: Floats | float) -> Mask:
        return self._spare_j[sensors] <= cost_j + self._unsettled_j[sensors]

    def _settle_messages(self, sensors: Indexes, time_s: Floats | float) -> Floats:
        spent_j, lost_s = self.ledger.consume_energy(sensors, time_s, message_j=self._unsettled_j[sensors])
        self._unsettled_j[sensors] = 0
        self._spare_j[sensors] -= spent_j
        self.message_energy_j += float(spent_j.sum())
        return lost_s
