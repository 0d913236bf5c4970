"""Reports on their way from the gateways to the coordinator during one round, in virtual time."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.types import Floats, Indexes, Reports
from joulefed.simulation.virtual.backhaul import CHECK_IN_BYTES, VirtualBackhaul
from joulefed.simulation.virtual.batch_queue import BatchIntervals, BatchQueue
from joulefed.simulation.virtual.due_queue import DueQueue
from joulefed.simulation.virtual.sensor_state import SensorState
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World


class ReportBatch(NamedTuple):
    sensors: Indexes
    reports: Reports  # The coordinator fills the column "sensor".
    sent_s: Floats
    arrival_s: Floats


class ReportForwarder:
    """A poll repeats the report, with a higher age. Every state array is indexed by sensor."""

    def __init__(
        self,
        world: World,
        state: SensorState,
        ledger: EnergyLedger,
        backhaul: VirtualBackhaul,
        intervals: BatchIntervals,
        round_index: int,
    ) -> None:
        self._world = world
        self._state = state
        self._backhaul = backhaul
        self._intervals = intervals
        self._round_index = round_index
        self._has_outages = world.events.gateway_power.has_zero(intervals.opened_s, intervals.end_s)
        self._unsent, self._arrivals = BatchQueue(intervals), DueQueue()
        sensors = world.all_sensors
        self.gateways = np.full(len(sensors), -1)  # The gateway that holds the sensor's report.
        self.outage_s = np.full(len(sensors), np.inf)  # When it next loses power, and with it the report.
        self._sent_s = np.zeros(len(sensors))  # When it last sent the report.
        self.times = world.draw_report_times(round_index)
        ledger.advance_time(sensors, self.times.wake_s)
        self._rows = rows = world.build_reports(round_index * world.period_s)
        self.reported_j, rows["last_job_round_id"] = ledger.get_report(sensors, round_index)
        rows["energy_j"] = self.reported_j
        rows["boot_count"] = ledger.boot_count
        rows["sequence"] = round_index + 1
        rows["observation_tag"] = world.count_observations(sensors, self.times.wake_s)

    def get_next_time(self) -> float:
        return min(self._unsent.next_due_s, self._arrivals.next_due_s - self._intervals.interval_s)

    def hold_reports(self, sensors: Indexes, gateways: Indexes, asked_s: Floats) -> None:
        """Give `gateways` the reports that they first hear at `asked_s`."""
        power = self._world.events.gateway_power
        self.gateways[sensors] = self._rows["gateway"][sensors] = gateways
        self.outage_s[sensors] = power.find_next_zero(gateways, asked_s, self._intervals.end_s)
        if self._world.scenario.sensor.reading_bytes is not None:
            missing_bytes = self._state.uploads.count_missing_bytes(sensors, gateways, self._round_index)
            self._rows["missing_bytes"][sensors] = np.maximum(missing_bytes, 1)  # 0 stands for `raw_bytes`.

    def queue_reports(self, sensors: Indexes, due_s: Floats) -> None:
        """Have each held report enter a batch at `due_s`."""
        self._unsent.push_events(sensors, due_s)

    def send_reports(self, now_s: float, closed_s: float) -> None:
        """Send each gateway's due reports as one batch. After the close, it sends no report twice."""
        if self._unsent.next_due_s > now_s:
            return
        sensors = self._unsent.pop_due(now_s)
        sensors.sort()
        if self._has_outages or closed_s <= now_s:
            is_open = now_s < closed_s + self._backhaul.latency_s[self.gateways[sensors]]
            is_first = self._sent_s[sensors] == 0
            sensors = sensors[(is_open | is_first) & (now_s < self.outage_s[sensors])]
        self._sent_s[sensors] = now_s
        arrival_s = self._backhaul.send_items(self.gateways[sensors], CHECK_IN_BYTES, now_s)
        if self._has_outages:
            is_delivered = arrival_s < self.outage_s[sensors]
            sensors, arrival_s = sensors[is_delivered], arrival_s[is_delivered]
        self._arrivals.push_events(sensors, arrival_s)

    def collect_reports(self, now_s: float) -> ReportBatch | None:
        """Return the reports that reach the coordinator before the next interval ends."""
        if self._arrivals.next_due_s > (until_s := now_s + self._intervals.interval_s):
            return None
        sensors, arrival_s = self._arrivals.pop_due(until_s)
        # A sensor that has changed its gateway can have two reports in transit.
        if np.count_nonzero(sensors[1:] <= sensors[:-1]):
            sensors, first_rows = np.unique(sensors, return_index=True)
            arrival_s = arrival_s[first_rows]
        rows, sent_s = self._rows.take(sensors), self._sent_s[sensors]
        rows["age_s"] = sent_s - self.times.measured_s[sensors]
        goodput_bps = self._world.get_goodput(sensors, self._round_index, sent_s)
        return ReportBatch(sensors, Reports(rows, goodput_bps), sent_s, arrival_s)
