"""The sensors' check-ins and polls during one round, in virtual time."""

import numpy as np

from joulefed.planner.types import REPORT_DTYPE, Floats, Indexes, Reports
from joulefed.simulation.virtual.due_queue import DueQueue
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World

MIN_RETRY_DELAY_S = 5.0
MAX_RETRY_DELAY_S = 120.0


class CheckInQueue:
    """When each sensor next sends its report of the round. A poll repeats the report, with a higher age."""

    def __init__(
        self, world: World, ledger: EnergyLedger, round_index: int, keyed_boot_counts: Indexes
    ) -> None:
        """`keyed_boot_counts` holds the boot in which each sensor last rekeyed, and is updated in place."""
        self._keyed_boot_counts = keyed_boot_counts
        self._world = world
        self._ledger = ledger
        self.times = world.draw_report_times(round_index)
        self._latency_s = world.gateways.backhaul_rtt_s[world.nearest_gateways] / 2
        self._retry_delay_s = np.zeros(len(world.all_sensors))
        self._has_reported = np.zeros(len(world.all_sensors), dtype=np.bool_)
        self.has_browned_out = np.zeros(len(world.all_sensors), dtype=np.bool_)
        self.message_energy_j = 0.0
        self._polls = DueQueue()
        self._arrival_s = np.full(len(world.all_sensors), np.inf)
        self._goodput_bps = np.zeros(world.sensors.goodput_bps.shape)
        # No decision affects a first check-in, so all of them are sent at once.
        ledger.advance_time(world.all_sensors, self.times.wake_s)
        self._rows = np.zeros(len(world.all_sensors), dtype=REPORT_DTYPE)
        self._rows["sensor"] = world.all_sensors
        self._rows["gateway"] = world.nearest_gateways
        self._rows["boot_count"] = ledger.boot_count
        self._rows["sequence"] = round_index + 1
        self._rows["energy_j"], self._rows["last_job_round_id"] = ledger.get_report(
            world.all_sensors, round_index
        )
        self._rows["has_labels"] = 1
        live = np.flatnonzero(ledger.is_live)
        self._send_reports(live, self.times.wake_s[live], np.inf)

    def get_next_time(self) -> float:
        """Return when the next check-in would reach the coordinator without a batching wait."""
        return min(float(self._arrival_s.min()), self._polls.next_due_s)

    def schedule_polls(self, sensors: Indexes, send_s: Floats) -> None:
        """Have `sensors` send their reports again at `send_s`, where that is finite."""
        is_scheduled = np.isfinite(send_s)
        self._polls.push_events(sensors[is_scheduled], (send_s + self._latency_s[sensors])[is_scheduled])

    def collect_reports(self, now_s: float, closed_s: float) -> Reports | None:
        """Return the check-ins that reach the coordinator by `now_s`. The round closed at `closed_s`."""
        if self._polls.next_due_s <= now_s:
            sensors, arrival_s = self._polls.pop_due(now_s)
            self._send_reports(sensors, arrival_s - self._latency_s[sensors], closed_s)
        if not len(sensors := np.flatnonzero(self._arrival_s <= now_s)):
            return None
        self._arrival_s[sensors] = np.inf
        rows = self._rows.take(sensors)
        rows["age_s"] = np.maximum(now_s - self._latency_s[sensors] - self.times.measured_s[sensors], 0)
        return Reports(rows, self._goodput_bps.take(sensors, axis=0))

    def _send_reports(self, sensors: Indexes, send_s: Floats, closed_s: float) -> None:
        world, farms = self._world, self._world.sensors.farm[sensors]
        self._goodput_bps[sensors] = goodput_bps = world.get_goodput(sensors, send_s)
        # An outage also sets `backhaul_scale` to 0.
        is_reachable = goodput_bps.any(axis=1) & (world.events.backhaul_scale.get_values(farms, send_s) > 0)
        # A sensor that gets no answer tries each gateway of its farm.
        message_counts = np.where(is_reachable, 1, (world.sensors.goodput_bps[sensors] > 0).sum(axis=1))
        boot_counts = self._ledger.boot_count[sensors]
        is_rekeying = is_reachable & (boot_counts != self._keyed_boot_counts[sensors])
        self._keyed_boot_counts[sensors[is_rekeying]] = boot_counts[is_rekeying]
        message_counts += is_rekeying
        message_j = world.sensors.message_j[sensors] * message_counts
        spent_j, lost_s = self._ledger.consume_energy(sensors, send_s, message_j=message_j)
        self.message_energy_j += float(spent_j.sum())
        is_live = np.isinf(lost_s)
        self.has_browned_out[sensors] = ~is_live
        if (must_retry := is_live & ~is_reachable).any():
            retrying = sensors[must_retry]
            delay_s = np.clip(2 * self._retry_delay_s[retrying], MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S)
            self._retry_delay_s[retrying] = delay_s
            self.schedule_polls(retrying, send_s[must_retry] + delay_s)
        # After the close, a gateway answers a poll itself.
        is_relayed = is_live & is_reachable & ~(self._has_reported[sensors] & (send_s > closed_s))
        relayed = sensors[is_relayed]
        self._has_reported[relayed] = True
        self._arrival_s[relayed] = send_s[is_relayed] + self._latency_s[relayed]
