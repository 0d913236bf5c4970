"""The sensors' part of one round's jobs, in virtual time. Every state array is indexed by sensor."""

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.sensor_timing import (
    UPLOAD_IDLE_TIMEOUT_S,
    compute_upload_timeout,
    increase_retry_delay,
)
from joulefed.simulation.reporting.measures import Outcome
from joulefed.simulation.reporting.statistics import order_integers
from joulefed.simulation.virtual.energy_meter import EnergyMeter
from joulefed.simulation.virtual.gateways import VirtualGateways
from joulefed.simulation.virtual.job_log import Jobs
from joulefed.simulation.virtual.queues import DueQueue
from joulefed.simulation.virtual.sensors import SensorReports, SensorState
from joulefed.simulation.world.model import DOWNLOAD, TRAINING, UPLOAD, World


class JobRunner:
    """Runs each job from the moment at which its sensor hears the decision, until `end_s` at the latest.

    A job has no result for `lookahead_s` after it first requests airtime. Those of several batching intervals
    therefore start together, which saves most array operations and changes no time.
    """

    def __init__(
        self,
        world: World,
        round_index: int,
        state: SensorState,
        reports: SensorReports,
        meter: EnergyMeter,
        gateways: VirtualGateways,
        end_s: float,
    ) -> None:
        self._world = world
        self._round_index = round_index
        self._state = state
        self._reports = reports
        self._meter = meter
        self._gateways = gateways
        self._end_s = end_s
        self._deadline_s = round_index * world.period_s + world.scenario.round.deadline_s
        scales = world.events.link_scale.list_values(round_index * world.period_s, end_s)
        self._lowest_link_scale = scales.min(axis=0, where=scales > 0, initial=1.0)
        self._link_changes_s = world.events.link_scale.list_changes(round_index * world.period_s, end_s)
        self._first_requests, self._later_requests, self._downloads = DueQueue(), DueQueue(), DueQueue()
        self._collected = DueQueue()  # The jobs that are not yet prepared.
        train_s = world.draw_training_times(round_index, UPLOAD_IDLE_TIMEOUT_S)
        job_cpu_s = world.gateways.job_cpu_s.min() * world.job_cpu_scales.min()
        self.lookahead_s = float(min(job_cpu_s, train_s.min(), UPLOAD_IDLE_TIMEOUT_S))
        sensor_count = len(world.all_sensors)
        self._is_local = np.zeros(sensor_count, dtype=np.bool_)
        self._next_transfer = np.zeros(sensor_count, dtype=np.int8)
        self._durations_s, self._dropout_fractions = np.empty((2, 3, sensor_count))  # By phase and sensor.
        self._retry_delay_s = np.zeros(sensor_count)
        self._link_cut_s = np.full(sensor_count, np.inf)
        self.outage_s = np.full(sensor_count, np.inf)  # The start of the next outage of the job's gateway.
        self.ended_s = np.full(sensor_count, -np.inf)  # The end of the last activity of a started job.
        self.outcomes = np.full(sensor_count, Outcome.CANCELLED, dtype=np.int8)

    def get_next_time(self) -> float:
        start_s = min(self._first_requests.next_due_s, self._downloads.next_due_s)
        return min(start_s + self.lookahead_s, self._later_requests.next_due_s)

    def record_assignments(self, jobs: Jobs) -> None:
        """Record the mode and gateway of `jobs`, which start when collected."""
        world, sensors, gateways = self._world, jobs.sensors, jobs.gateways
        is_foreign = (world.gateways.farm[gateways] != world.sensors.farm[sensors]) | (gateways < 0)
        if is_foreign.any():
            raise ValueError(f"sensors {sensors[is_foreign]} were assigned gateways outside their farms")
        self._gateways.job_gateways[sensors] = gateways
        self._gateways.job_models[sensors] = jobs.models
        self._is_local[sensors] = jobs.is_local

    def start_jobs(self, sensors: Indexes, collected_s: Floats, start_s: Floats) -> None:
        """Start the jobs that `sensors` collect at `collected_s`, and wake for at `start_s`."""
        self._collected.push_events(sensors, collected_s)
        self._first_requests.push_events(sensors, start_s)

    def advance_time(self, now_s: float) -> None:
        if self.get_next_time() > now_s and now_s < self._end_s:
            return
        if self._collected.next_due_s <= now_s:
            self._prepare_jobs(*self._collected.pop_due(now_s))
        queues = self._first_requests, self._later_requests
        while min(queue.next_due_s for queue in (*queues, self._downloads)) <= now_s:
            if requests := [queue.pop_due(now_s) for queue in queues if queue.next_due_s <= now_s]:
                self._request_airtime(*map(np.concatenate, zip(*requests, strict=True)))
            if self._downloads.next_due_s <= now_s:
                self._download_and_train(*self._downloads.pop_due(now_s))

    def _prepare_jobs(self, sensors: Indexes, collected_s: Floats) -> None:
        world = self._world
        gateways, is_local = self._gateways.job_gateways[sensors], self._is_local[sensors]
        farms = world.sensors.farm[sensors]
        self._next_transfer[sensors] = np.where(is_local, DOWNLOAD, UPLOAD)
        goodput_bps = self._reports.get_link_goodput(sensors, gateways)
        missing_bytes = self._state.uploads.count_missing_bytes(sensors, gateways, self._round_index)
        durations_s = world.compute_phase_durations(sensors, is_local, goodput_bps, missing_bytes)
        durations_s, fractions = world.apply_job_noise(sensors, self._round_index, durations_s, collected_s)
        for phase in (DOWNLOAD, TRAINING, UPLOAD) if is_local.any() else (UPLOAD,):
            self._durations_s[phase][sensors] = durations_s[phase]
            self._dropout_fractions[phase][sensors] = fractions[phase]
        cost_j = world.compute_job_energy(sensors, durations_s) / self._lowest_link_scale[farms]
        outage_s = world.events.gateway_power.find_next_zero(gateways, collected_s, self._end_s)
        self.outage_s[sensors] = outage_s
        may_retry = (outage_s < np.inf) | (is_local & (collected_s < self._gateways.model_ready_s[gateways]))
        cost_j[may_retry] = np.inf
        self._meter.admit_jobs(sensors, cost_j + 2 * world.sensors.message_j[sensors])
        self.ended_s[sensors] = collected_s

    def _request_airtime(self, sensors: Indexes, request_s: Floats) -> None:
        """Reserve each sensor's next transfer. A job that is lost later keeps its reservation."""
        world, gateways = self._world, self._gateways.job_gateways[sensors]
        scales = world.events.link_scale.get_values(world.sensors.farm[sensors], request_s)
        is_reachable = (scales > 0) & (request_s < self.outage_s[sensors])
        self.outcomes[sensors[~is_reachable]] = Outcome.DROPOUT.value
        is_off = world.events.gateway_power.get_values(gateways, request_s) == 0
        request_j = world.sensors.message_j[sensors] + is_off * world.unanswered_request_j[sensors]
        is_live = self._charge_activities(sensors, request_s, 0.0, 0.0, request_j)
        self._meter.message_count += len(sensors)
        is_granted = is_live & is_reachable & (request_s < self._gateways.get_close_times(gateways))
        lacks_model = (
            is_granted & self._is_local[sensors] & (request_s < self._gateways.model_ready_s[gateways])
        )
        if (must_retry := lacks_model | (is_live & is_off)).any():
            self._retry_requests(sensors[must_retry], request_s[must_retry])
            is_granted &= ~must_retry
        phases = self._next_transfer[sensors]
        airtime_s = self._durations_s[phases, sensors] / np.where(is_granted, scales, 1)
        is_granted &= request_s + airtime_s <= self._deadline_s
        order = request_s.argsort(kind="stable")
        order = order[order_integers(gateways[order])]
        rows = order[is_granted[order]]
        sensors, phases, airtime_s = sensors[rows], phases[rows], airtime_s[rows]
        if self._link_changes_s:
            start_s = np.array(list(map(self._reserve_varying_airtime, sensors, request_s[rows])))
        else:
            self._durations_s[phases, sensors] = airtime_s
            start_s = self._gateways.reserve_time(
                self._gateways.channels, gateways[rows], request_s[rows], airtime_s, self.outage_s[sensors]
            )
        rows = (start_s + airtime_s <= self._deadline_s).nonzero()[0]  # The gateway refuses the others.
        sensors, start_s, is_upload = sensors[rows], start_s[rows], phases[rows] == UPLOAD
        self._downloads.push_events(sensors[~is_upload], start_s[~is_upload])
        if is_upload.any():
            self._run_uploads(sensors[is_upload], start_s[is_upload])

    def _retry_requests(self, sensors: Indexes, failed_s: Floats) -> None:
        self._retry_delay_s[sensors] = delay_s = increase_retry_delay(self._retry_delay_s[sensors])
        is_in_time = failed_s + delay_s < self._deadline_s
        self._later_requests.push_events(sensors[is_in_time], (failed_s + delay_s)[is_in_time])

    def _reserve_varying_airtime(self, sensor: int, request_s: float) -> float:
        """Reserve one transfer at a goodput that changes during the round, and return its start."""
        scale, farm = self._world.events.link_scale, self._world.sensors.farm[sensor]
        free_s, gateway = self._gateways.channels.free_at_s, self._gateways.job_gateways[sensor]
        phase = self._next_transfer[sensor]
        start_s: float = max(request_s, free_s[gateway])
        finish_s = scale.find_finish_time(farm, start_s, self._durations_s[phase, sensor])
        self._durations_s[phase, sensor] = finish_s - start_s
        self._link_cut_s[sensor] = cut_s = scale.find_next_zero(np.array([farm]), request_s, self._end_s)[0]
        free_s[gateway] = min(finish_s, cut_s, self.outage_s[sensor])
        return start_s

    def _download_and_train(self, sensors: Indexes, start_s: Floats) -> None:
        is_open = start_s < self._gateways.get_close_times(self._gateways.job_gateways[sensors])
        sensors = sensors[is_open]
        sensors = sensors[self._run_phase(sensors, DOWNLOAD, start_s[is_open])]
        sensors = sensors[self._run_phase(sensors, TRAINING, self.ended_s[sensors])]
        self._next_transfer[sensors] = UPLOAD
        self._later_requests.push_events(sensors, self.ended_s[sensors])

    def _run_uploads(self, sensors: Indexes, start_s: Floats) -> None:
        is_complete, is_local = self._run_phase(sensors, UPLOAD, start_s), self._is_local[sensors]
        if len(trained := sensors[is_complete & is_local]):
            self._gateways.store_updates(trained, self.ended_s[trained])
        if len(offloaded := sensors[is_complete & ~is_local]):
            self._state.uploads.record_uploads(
                offloaded, self._gateways.job_gateways[offloaded], self._round_index
            )
            self._gateways.queue_offloads(offloaded, self.ended_s[offloaded], self.outage_s[offloaded])
        detected_s = start_s + compute_upload_timeout(self._durations_s[UPLOAD][sensors])
        is_detected = ~(is_complete | is_local) & (detected_s < self.outage_s[sensors])
        self._gateways.report_lost_jobs(sensors[is_detected], detected_s[is_detected])

    def _run_phase(self, sensors: Indexes, phase: int, start_s: Floats) -> Mask:
        """Run one phase of each job until it ends or the job is lost, and return whether it ended."""
        start_s = np.minimum(start_s, self._end_s)
        duration_s, fractions = self._durations_s[phase][sensors], self._dropout_fractions[phase][sensors]
        dropout_after_s = np.where(fractions < 1, fractions * duration_s, np.inf)
        if phase != TRAINING:
            cut_s = np.minimum(self.outage_s[sensors], self._link_cut_s[sensors])
            dropout_after_s = np.minimum(dropout_after_s, np.maximum(cut_s - start_s, 0))
        active_s = np.minimum(np.minimum(duration_s, dropout_after_s), self._end_s - start_s)
        is_dropped = active_s == dropout_after_s
        self.outcomes[sensors[is_dropped]] = Outcome.DROPOUT.value
        is_live = self._charge_activities(
            sensors, start_s, active_s, self._world.phase_power_w[phase][sensors], 0.0
        )
        is_complete: Mask = is_live & ~is_dropped & (active_s == duration_s)
        return is_complete

    def _charge_activities(
        self,
        sensors: Indexes,
        start_s: Floats,
        duration_s: Floats | float,
        power_w: Floats | float,
        message_j: Floats | float,
    ) -> Mask:
        """Return whether each sensor completes its activity without a brown-out."""
        lost_s = self._meter.charge_activities(sensors, start_s, duration_s, power_w, message_j)
        self.ended_s[sensors] = np.minimum(start_s + duration_s, lost_s)
        is_live: Mask = np.isinf(lost_s)
        self.outcomes[sensors[~is_live]] = Outcome.BROWNOUT.value
        return is_live
