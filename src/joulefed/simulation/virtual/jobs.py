"""The sensors' part of one round's jobs, in virtual time."""

import math
from dataclasses import dataclass
from itertools import repeat

import numpy as np

from joulefed.planner.types import Floats, Records
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.measures import Outcome
from joulefed.simulation.virtual.gateway import VirtualGateway
from joulefed.simulation.virtual.job_energy import JobEnergyMeter
from joulefed.simulation.virtual.timeline import Process, Timeline
from joulefed.simulation.world import DOWNLOAD, TRAINING, UPLOAD, World

LOSS_DETECTION_S = (
    2.0  # A gateway reports an upload as lost this long, plus half its airtime, after it is due.
)


@dataclass(slots=True)
class Job:
    sensor: int
    gateway: VirtualGateway
    is_local: bool
    durations_s: list[float]  # By phase, with noise, and before `link_scale` events.
    powers_w: list[float]
    message_j: float
    active_limit_s: float  # The remaining active time until the job drops out; infinity if it does not.
    outage_s: float  # The start of the gateway's next outage.
    ended_s: float  # The end of the sensor's last activity.
    loss: Outcome | None = None


class JobRunner:
    """Runs each job from the moment at which its sensor hears the decision, until `end_s` at the latest."""

    def __init__(
        self,
        world: World,
        round_index: int,
        meter: JobEnergyMeter,
        gateways: list[VirtualGateway],
        timeline: Timeline,
        end_s: float,
    ) -> None:
        self._world = world
        self._noise = world.draw_job_noise(round_index)
        self._meter = meter
        self._gateways = gateways
        self._timeline = timeline
        self._end_s = end_s
        self._link_scale = world.events.link_scale
        self._lowest_link_scale = np.ones(len(world.farms.ids))
        for time_s in [timeline.now_s, *self._link_scale.list_changes(timeline.now_s, end_s)]:
            scales = self._link_scale.get_values(np.arange(len(world.farms.ids)), time_s)
            np.minimum(self._lowest_link_scale, scales, out=self._lowest_link_scale, where=scales > 0)
        self.jobs: list[Job] = []

    def start_jobs(self, decisions: Records, start_times_s: Floats) -> None:
        """Start the jobs of `decisions` (DECISION_DTYPE), whose sensors wake at `start_times_s`."""
        world, noise, now_s = self._world, self._noise, self._timeline.now_s
        sensors, gateways = decisions["sensor"], decisions["gateway"]
        farms = world.sensors.farm[sensors]
        if np.any(is_foreign := (world.gateways.farm[gateways] != farms) | (gateways < 0)):
            raise ValueError(f"sensors {sensors[is_foreign]} were assigned gateways outside their farms")
        is_local = decisions["mode"] == Mode.LOCAL
        goodput_bps = world.sensors.goodput_bps[sensors, world.gateways.slot[gateways]]
        durations_s = (
            world.compute_phase_durations(sensors, is_local, goodput_bps) * noise.cost_factor[sensors, None]
        )
        powers_w = world.phase_power_w[sensors]
        message_j = world.sensors.message_j[sensors]
        self._meter.admit_jobs(
            sensors, (durations_s * powers_w).sum(axis=1) / self._lowest_link_scale[farms] + 2 * message_j
        )
        is_dropped = noise.dropout_draw[sensors] < world.events.dropout_probability.get_values(farms, now_s)
        jobs = list(
            map(
                Job,
                sensors.tolist(),
                [self._gateways[gateway] for gateway in gateways.tolist()],
                is_local.tolist(),
                durations_s.tolist(),
                powers_w.tolist(),
                message_j.tolist(),
                np.where(is_dropped, noise.dropout_point[sensors] * durations_s.sum(axis=1), np.inf).tolist(),
                world.events.gateway_power.find_next_zero(farms, now_s, self._end_s).tolist(),
                repeat(now_s),
            )
        )
        for job, start_s in zip(jobs, start_times_s.tolist(), strict=True):
            self._timeline.start_process(start_s, self._run_job(job))
        self.jobs += jobs

    def _run_job(self, job: Job) -> Process:
        gateway = job.gateway
        if job.is_local:
            if self._timeline.now_s < gateway.model_ready_s:
                yield gateway.model_ready_s
            if not (airtime := self._request_airtime(job, DOWNLOAD)):
                return
            yield airtime[0]
            if not (
                self._timeline.now_s < gateway.get_close_time()
                and self._run_phase(job, DOWNLOAD, *airtime)
                and self._run_phase(job, TRAINING, job.ended_s, job.durations_s[TRAINING])
            ):
                return
            yield job.ended_s
        if not (airtime := self._request_airtime(job, UPLOAD)):
            return
        start_s, duration_s = airtime
        if self._run_phase(job, UPLOAD, start_s, duration_s):
            yield job.ended_s
            if job.is_local:
                gateway.store_update(job.sensor)
            else:
                gateway.queue_job(job.sensor, job.outage_s)
        elif not job.is_local and (due_s := start_s + 1.5 * duration_s + LOSS_DETECTION_S) < job.outage_s:
            self._timeline.start_process(due_s, gateway.report_lost_job(job.sensor))

    def _request_airtime(self, job: Job, phase: int) -> tuple[float, float] | None:
        """Send an airtime request. Return the start and duration of the transfer, unless the job ends."""
        now_s, gateway = self._timeline.now_s, job.gateway
        if not self._charge_activity(job, now_s, 0.0, 0.0, job.message_j):
            return None
        scale = self._link_scale.get_value(gateway.farm, now_s)
        if scale == 0 or job.outage_s <= now_s:
            job.loss = Outcome.DROPOUT
        elif now_s < gateway.get_close_time():
            duration_s = job.durations_s[phase] / scale
            return gateway.reserve_airtime(duration_s), duration_s
        return None

    def _run_phase(self, job: Job, phase: int, start_s: float, duration_s: float) -> bool:
        """Run one phase until it ends or the job is lost, and return whether it ended."""
        start_s = min(start_s, self._end_s)
        dropout_after_s = job.active_limit_s
        if phase != TRAINING and job.outage_s < start_s + dropout_after_s:
            dropout_after_s = max(job.outage_s - start_s, 0.0)
        active_s = min(duration_s, dropout_after_s, self._end_s - start_s)
        job.active_limit_s -= active_s
        if not self._charge_activity(job, start_s, active_s, job.powers_w[phase], 0.0):
            return False
        if active_s == dropout_after_s:
            job.loss = Outcome.DROPOUT
            return False
        return active_s == duration_s

    def _charge_activity(
        self, job: Job, start_s: float, duration_s: float, power_w: float, message_j: float
    ) -> bool:
        """Return whether the sensor completes the activity without a brown-out."""
        lost_s = self._meter.charge_activity(job.sensor, start_s, duration_s, power_w, message_j)
        if lost_s == math.inf:
            job.ended_s = start_s + duration_s
            return True
        job.ended_s = lost_s
        job.loss = Outcome.BROWNOUT
        return False
