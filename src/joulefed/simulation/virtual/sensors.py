"""The sensors' persistent state, and their side of check-ins and polls, in virtual time."""

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.sensor_timing import increase_retry_delay
from joulefed.simulation.virtual.energy_meter import EnergyMeter
from joulefed.simulation.virtual.queues import DueQueue, Requests
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World
from joulefed.simulation.world.uploads import UploadHistory


class SensorState:
    """Every array is indexed by sensor."""

    def __init__(self, world: World) -> None:
        self.relay_gateways = world.nearest_gateways.copy()  # The gateway that last answered a check-in.
        self.keyed_boot_counts = np.full(len(world.all_sensors), -1)  # The boot in which it last rekeyed.
        self.retry_delay_s = np.zeros(len(world.all_sensors))  # 0 unless its last check-in failed.
        self.retry_ranks = np.zeros_like(world.all_sensors)  # Of the gateway at which its next retry begins.
        # The newest report that has reached the coordinator, as fields of JOB_DTYPE.
        self.recorded = {
            name: np.zeros(len(world.all_sensors)) for name in ("reported_j", "measured_s", "reported_s")
        }
        self.uploads = UploadHistory(world)

    def reset_retries(self, sensors: Indexes | slice) -> None:
        self.retry_delay_s[sensors] = self.retry_ranks[sensors] = 0


class SensorReports:
    """What each sensor reports in one round. The arrays are named after fields of REPORT_DTYPE."""

    def __init__(self, world: World, ledger: EnergyLedger, round_index: int) -> None:
        """Advance `ledger` to the wake times."""
        self._world = world
        self._round_index = round_index
        sensors = world.all_sensors
        self.times = ledger.draw_report_times(round_index)
        ledger.advance_time(sensors, self.times.wake_s)
        self.energy_j, self.last_job_round_id = ledger.get_report(sensors, round_index)
        self.boot_count = ledger.boot_count.copy()
        self.observation_tag = world.count_observations(sensors, self.times.wake_s)
        self.missing_bytes = np.zeros(len(sensors), np.int64)  # The gateway sets it.
        self._goodput_bps = world.draw_goodput(sensors, round_index)

    def get_link_goodput(self, sensors: Indexes, gateways: Indexes) -> Floats:
        """Return the goodput from each of `sensors` to its entry in `gateways`, before events."""
        return self._goodput_bps.take(self._world.find_links(sensors, gateways))

    def build_rows(self, sensors: Indexes) -> Records:
        rows = self._world.build_reports(sensors, self._round_index * self._world.period_s)
        rows["sequence"] = self._round_index + 1
        for name in ("boot_count", "energy_j", "last_job_round_id", "missing_bytes", "observation_tag"):
            rows[name] = getattr(self, name)[sensors]
        return rows


class CheckInSender:
    """Sends each check-in or poll to the first gateway that answers, and repeats it if none does."""

    def __init__(self, world: World, state: SensorState, meter: EnergyMeter, round_index: int) -> None:
        self._world = world
        self._state = state
        self._meter = meter
        self._round_index = round_index
        period = round_index * world.period_s, (round_index + 1) * world.period_s
        scales = world.events.link_scale, world.events.backhaul_scale
        self.has_failures = any(scale.has_zero(*period) for scale in scales)
        if not self.has_failures:
            state.reset_retries(slice(None))
        self.requests = DueQueue()
        self.has_browned_out = np.zeros(len(world.all_sensors), dtype=np.bool_)

    def send_requests(self, sensors: Indexes, sent_s: Floats, may_rekey: bool = True) -> Requests:
        """Send one request of each of `sensors`, and return those that a gateway answers."""
        state = self._state
        is_answered, message_counts = np.ones(len(sensors), dtype=np.bool_), np.ones_like(sensors)
        listening_j: Floats | float = 0.0
        if self.has_failures:
            is_answered, message_counts, listening_j = self._try_gateways(sensors, sent_s)
        if may_rekey:
            boot_counts = self._meter.ledger.boot_count[sensors]
            rows = (is_answered & (boot_counts != state.keyed_boot_counts[sensors])).nonzero()[0]
            state.keyed_boot_counts[sensors[rows]] = boot_counts[rows]
            message_counts[rows] += 1
        self._meter.message_count += int(message_counts.sum())
        energy_j = self._world.sensors.message_j[sensors] * message_counts + listening_j
        if len(rows := self._meter.charge_messages(sensors, sent_s, energy_j)):
            self.has_browned_out[sensors[rows]] = True
            is_answered[rows] = False
        if len(rows := (~is_answered).nonzero()[0]):
            rows = rows[~self.has_browned_out[sensors[rows]]]
            self.requests.push_events(sensors[rows], sent_s[rows] + state.retry_delay_s[sensors[rows]])
            sensors, sent_s = sensors[is_answered], sent_s[is_answered]
        return Requests(sensors, state.relay_gateways[sensors], sent_s)

    def _try_gateways(self, sensors: Indexes, sent_s: Floats) -> tuple[Mask, Indexes, Floats]:
        """Make one attempt as `Sensor._check_in` does.

        Return who succeeds, each sensor's message count, and the joules of its listening.
        """
        world, state, relays = self._world, self._state, self._state.relay_gateways
        goodput_bps = world.draw_goodput(sensors, self._round_index)
        goodput_bps[np.arange(len(sensors)), world.gateways.slot[relays[sensors]]] += goodput_bps.max(axis=1)
        slot_count = goodput_bps.shape[1]
        ranks = (state.retry_ranks[sensors, None] + np.arange(slot_count)) % slot_count
        slots = np.take_along_axis(np.argsort(-goodput_bps, axis=1, kind="stable"), ranks, axis=1)
        has_link = np.take_along_axis(goodput_bps, slots, axis=1) > 0
        farms = world.sensors.farm[sensors]
        gateways = world.farms.first_gateway[farms, None] + slots * has_link
        has_radio = world.events.link_scale.get_values(farms, sent_s)[:, None] > 0
        # A gateway without backhaul refuses at once. An outage also sets `backhaul_scale` to 0.
        answers = (
            has_link & has_radio & (world.events.backhaul_scale.get_values(gateways, sent_s[:, None]) > 0)
        )
        is_off = world.events.gateway_power.get_values(gateways, sent_s[:, None]) == 0
        is_silent = has_link & has_radio & is_off
        ends_retry = is_silent & (state.retry_delay_s[sensors, None] > 0)
        is_last = answers | ends_retry
        is_tried = has_link & (is_last.cumsum(axis=1) == is_last)
        is_answered: Mask = np.any(is_tried & answers, axis=1)
        relays[sensors[is_answered]] = gateways[is_tried & answers]
        rows, columns = (is_tried & ends_retry).nonzero()
        state.retry_ranks[sensors[rows]] = ranks[rows, columns] + 1
        silent_counts = (is_tried & is_silent).sum(axis=1)
        self._set_retry_delays(sensors, is_answered, silent_counts > 0)
        listening_j = world.unanswered_request_j[sensors] * silent_counts
        return is_answered, is_tried.sum(axis=1), listening_j

    def _set_retry_delays(self, sensors: Indexes, is_answered: Mask, has_listened: Mask) -> None:
        state = self._state
        reported_j, _ = self._meter.ledger.get_report(sensors, self._round_index)
        charge = np.where(has_listened, reported_j / self._world.sensors.storage_j[sensors], 1.0)
        state.retry_delay_s[sensors] = increase_retry_delay(state.retry_delay_s[sensors], charge)
        state.reset_retries(sensors[is_answered])
