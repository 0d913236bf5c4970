"""The sensors' check-ins and polls during one round, in virtual time."""

import numpy as np

from joulefed.planner.types import REPORT_DTYPE, Floats, Indexes, Reports
from joulefed.simulation.energy import EnergyLedger
from joulefed.simulation.world import World

MIN_RETRY_DELAY_S = 5.0
MAX_RETRY_DELAY_S = 120.0


class CheckInQueue:
    """When each sensor next sends its report of the round. A poll repeats the report, with a higher age."""

    def __init__(self, world: World, ledger: EnergyLedger, round_index: int) -> None:
        self._world = world
        self._ledger = ledger
        self._round_index = round_index
        self.times = world.draw_report_times(round_index)
        self._relays = world.nearest_gateways
        self._latency_s = world.gateways.backhaul_rtt_s[self._relays] / 2
        self._retry_delay_s = np.zeros(len(world.all_sensors))
        self._has_reported = np.zeros(len(world.all_sensors), dtype=np.bool_)
        self.has_browned_out = np.zeros(len(world.all_sensors), dtype=np.bool_)
        self.message_energy_j = 0.0
        ledger.advance(world.all_sensors, self.times.wake_s)
        self._arrival_s = np.where(ledger.is_live, self.times.wake_s + self._latency_s, np.inf)

    def get_next_time(self) -> float:
        """Return when the next check-in would reach the coordinator without a batching wait."""
        return float(self._arrival_s.min())

    def schedule_polls(self, sensors: Indexes, send_s: Floats) -> None:
        self._arrival_s[sensors] = send_s + self._latency_s[sensors]

    def collect_reports(self, now_s: float, closed_s: float) -> Reports | None:
        """Send every check-in that is due by `now_s`, and return those that reach the coordinator.

        After `closed_s`, a gateway answers a poll itself.
        """
        world, ledger = self._world, self._ledger
        if not len(sensors := np.flatnonzero(self._arrival_s <= now_s)):
            return None
        send_s = self._arrival_s[sensors] - self._latency_s[sensors]
        self._arrival_s[sensors] = np.inf
        farms = world.sensors.farm[sensors]
        goodput_bps = world.get_goodput(sensors, send_s)
        is_reachable = (
            goodput_bps.any(axis=1)
            & (world.events.gateway_power.get_values(farms, send_s) > 0)
            & (world.events.backhaul_scale.get_values(farms, now_s) > 0)
        )
        # A sensor that gets no answer tries each gateway of its farm.
        message_count = np.where(
            is_reachable, 1, np.count_nonzero(world.sensors.goodput_bps[sensors], axis=1)
        )
        spent_j, lost_s = ledger.consume(
            sensors, send_s, message_j=world.sensors.message_j[sensors] * message_count
        )
        self.message_energy_j += float(spent_j.sum())
        is_live = np.isinf(lost_s)
        self.has_browned_out[sensors] = ~is_live
        if (must_retry := is_live & ~is_reachable).any():
            retrying = sensors[must_retry]
            self._retry_delay_s[retrying] = np.clip(
                2 * self._retry_delay_s[retrying], MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S
            )
            self.schedule_polls(retrying, send_s[must_retry] + self._retry_delay_s[retrying])
        is_delivered = is_live & is_reachable & ~(self._has_reported[sensors] & (send_s > closed_s))
        if not len(sensors := sensors[is_delivered]):
            return None
        self._has_reported[sensors] = True
        rows = np.zeros(len(sensors), dtype=REPORT_DTYPE)
        rows["sensor"] = sensors
        rows["gateway"] = self._relays[sensors]
        rows["boot_count"] = ledger.boot_count[sensors]
        rows["sequence"] = self._round_index + 1
        rows["energy_j"], rows["last_job_round_id"] = ledger.get_report(sensors, self._round_index)
        rows["age_s"] = np.maximum(now_s - self._latency_s[sensors] - self.times.measured_s[sensors], 0)
        rows["has_labels"] = 1
        return Reports(rows, goodput_bps[is_delivered])
