"""The gateways' side of check-ins and polls during one round, in virtual time.

It is the array form of gateway/backhaul/decisions.py. Both take their times from protocol/sensor_timing.py.
"""

import numpy as np

from joulefed.planner.types import REPORT_DTYPE, Floats, Indexes, Records, Reports
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import choose_poll_time, update_latency
from joulefed.simulation.virtual.backhaul import CHECK_IN_BYTES, VirtualBackhaul
from joulefed.simulation.virtual.due_queue import DueQueue
from joulefed.simulation.virtual.energy_meter import EnergyMeter
from joulefed.simulation.virtual.sensor_messages import CheckInSender
from joulefed.simulation.virtual.sensor_state import SensorState
from joulefed.simulation.world.model import World


class CheckInRelay:
    """Answers each request at once, forwards the report, and keeps the decision until the sensor polls.

    A poll repeats the report, with a higher age. Every state array is indexed by sensor.
    """

    def __init__(
        self,
        world: World,
        state: SensorState,
        meter: EnergyMeter,
        backhaul: VirtualBackhaul,
        round_index: int,
    ) -> None:
        self._world = world
        self._state = state
        self._backhaul = backhaul
        self._round_index = round_index
        self._interval_s = world.scenario.round.batch_interval_s
        self._end_s = (round_index + 1) * world.period_s
        self.times = world.draw_report_times(round_index)
        self.sender = CheckInSender(world, state, meter, round_index)
        self._unsent, self._arrivals = DueQueue(), DueQueue()
        sensor_count, ledger = len(world.all_sensors), meter.ledger
        self._gateways = np.full(sensor_count, -1)  # The gateway that holds the sensor's report.
        self._outage_s = np.full(sensor_count, np.inf)  # When it next loses power, and with it the report.
        self._send_by_s = np.zeros(sensor_count)  # When it expects to send the report, at the latest.
        self._sent_s = np.zeros(sensor_count)  # When it last sent the report.
        self._decided_s = np.full(sensor_count, np.inf)  # When it receives the decision.
        self._wake_s = np.zeros(sensor_count)  # The decision's time, by the gateway's clock.
        self._has_job = np.zeros(sensor_count, dtype=np.bool_)
        ledger.advance_time(world.all_sensors, self.times.wake_s)
        self.reported_j, last_job_round_ids = ledger.get_report(world.all_sensors, round_index)
        self._rows = rows = np.zeros(sensor_count, dtype=REPORT_DTYPE)
        rows["sensor"], rows["boot_count"], rows["sequence"] = (
            world.all_sensors,
            ledger.boot_count,
            round_index + 1,
        )
        rows["energy_j"], rows["last_job_round_id"], rows["has_labels"] = (
            self.reported_j,
            last_job_round_ids,
            1,
        )
        rows["observation_tag"] = world.count_observations(world.all_sensors, self.times.wake_s)
        live = np.flatnonzero(ledger.is_live)
        self.sender.requests.push_events(live, self.times.wake_s[live])

    def get_next_time(self) -> float:
        arrival_s = self._arrivals.next_due_s - self._interval_s
        return min(self.sender.requests.next_due_s, self._unsent.next_due_s, arrival_s)

    def answer_requests(self, now_s: float, closed_s: float) -> tuple[Indexes, Floats]:
        """Answer the requests that are due by `now_s`. Return the sensors that get a job, and its start."""
        sensors, asked_s = self.sender.send_requests(now_s)
        gateways = self._state.relay_gateways[sensors]
        is_known = (self._gateways[sensors] == gateways) & (asked_s < self._outage_s[sensors])
        is_open = asked_s < closed_s + self._backhaul.latency_s[gateways]
        is_decided = is_known & (self._decided_s[sensors] <= asked_s)
        wake_s = np.where(is_decided, np.maximum(self._wake_s[sensors], asked_s), asked_s)
        gets_job = is_open & is_decided & self._has_job[sensors]
        must_poll = ~is_known | (is_open & ~gets_job & (wake_s < np.inf))
        if len(rows := np.flatnonzero(~is_known | (must_poll & is_decided))):
            self._hold_reports(sensors[rows], asked_s[rows], wake_s[rows], now_s)
        polling = sensors[must_poll]
        latency_s = self._backhaul.decision_latency_s[gateways[must_poll]]
        self.sender.requests.push_events(
            polling,
            choose_poll_time(self._send_by_s[polling], latency_s, asked_s[must_poll]),
        )
        return sensors[gets_job], wake_s[gets_job]

    def forward_reports(self, now_s: float, closed_s: float) -> None:
        """Send each gateway's due reports as one batch. After the close, it sends no report twice."""
        if self._unsent.next_due_s <= now_s:
            sensors, _ = self._unsent.pop_due(now_s)
            is_open = now_s < closed_s + self._backhaul.latency_s[self._gateways[sensors]]
            is_first = self._sent_s[sensors] == 0
            sensors = sensors[(is_open | is_first) & (now_s < self._outage_s[sensors])]
            self._sent_s[sensors] = now_s
            arrival_s = self._backhaul.send_items(self._gateways[sensors], CHECK_IN_BYTES, now_s)
            is_delivered = arrival_s < self._outage_s[sensors]
            self._arrivals.push_events(sensors[is_delivered], arrival_s[is_delivered])

    def collect_reports(self, now_s: float) -> tuple[Reports, Floats] | None:
        """Return the reports that reach the coordinator before the next interval ends, and when each does."""
        if self._arrivals.next_due_s > now_s + self._interval_s:
            return None
        sensors, arrival_s = self._arrivals.pop_due(now_s + self._interval_s)
        # A sensor that has changed its gateway can have two reports in transit.
        sensors, first_rows = np.unique(sensors, return_index=True)
        rows, sent_s = self._rows.take(sensors), self._sent_s[sensors]
        rows["gateway"] = gateways = self._gateways[sensors]
        rows["age_s"] = sent_s - self.times.measured_s[sensors]
        if self._world.scenario.sensor.reading_bytes is not None:
            missing_bytes = self._state.uploads.count_missing_bytes(sensors, gateways, self._round_index)
            rows["missing_bytes"] = np.maximum(missing_bytes, 1)  # 0 stands for `raw_bytes`.
        return Reports(rows, self._world.get_goodput(sensors, sent_s)), arrival_s[first_rows]

    def receive_decisions(self, decisions: Records, now_s: float, committed_s: Floats) -> None:
        """Send to the gateways the `decisions` (DECISION_DTYPE) that were made at `now_s`."""
        sensors = decisions["sensor"].copy()
        gateways, latency_s = self._gateways[sensors], self._backhaul.decision_latency_s
        self._decided_s[sensors] = received_s = self._backhaul.send_decisions(gateways, committed_s)
        self._wake_s[sensors] = received_s + np.maximum(decisions["wake_at_s"] - now_s, 0)
        self._has_job[sensors] = decisions["mode"] != Mode.SIT_OUT.value
        latency_s[gateways] = update_latency(latency_s[gateways], received_s - self._sent_s[sensors])

    def _hold_reports(self, sensors: Indexes, asked_s: Floats, due_s: Floats, now_s: float) -> None:
        """Have each report enter a batch at `due_s`. The current batch leaves at `now_s`."""
        power = self._world.events.gateway_power
        self._gateways[sensors] = gateways = self._state.relay_gateways[sensors]
        self._outage_s[sensors] = power.find_next_zero(gateways, asked_s, self._end_s)
        self._send_by_s[sensors] = np.where(due_s <= now_s, now_s, due_s + self._interval_s)
        self._decided_s[sensors] = np.inf
        self._unsent.push_events(sensors, due_s)
