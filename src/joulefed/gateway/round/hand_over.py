"""The rules by which a gateway uses its offers. simulation/virtual has their array form.

The coordinator made each offer from last round's report. At the check-in the gateway prices it again on the
fresh report, and hands it over only if it is affordable, is cheap enough for the terms, and finishes in time
behind the jobs that are already booked. Only the first test protects a battery. The others choose among
committed jobs, so a mistake in them costs only time or energy.

That first test, `judge_delivery`, also applies to the job of a decision, and to every repetition of a job.
"""

import math
from bisect import bisect_right
from collections import deque
from collections.abc import Mapping, Sequence
from enum import Enum, auto
from typing import NamedTuple

from joulefed.gateway.round.profiles import KnownProfile
from joulefed.protocol.messages import CheckIn, GatewayProfile, Offer, OfferTerms, SensorProfile
from joulefed.protocol.models import DEFAULT_MODEL_ID, get_model_bit
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import (
    DURATION_MARGIN,
    IDLE_PRIORITY_SCALE,
    MAX_DOWNLOAD_WAIT_S,
    REQUEST_LEAD_FRACTION,
    REQUEST_LEAD_S,
)


class JobPrice(NamedTuple):
    cost_j: float  # Infinite without a link.
    airtime_s: float  # Of a local job: both transfers.
    upload_bytes: int  # Of an offload's readings; 0 for a local job.


def compute_price(
    mode: Mode, gateway_id: str, relay_id: str, report: CheckIn, profile: SensorProfile, scale: float = 1.0
) -> JobPrice:
    """Return the price of a job at `gateway_id`, for a `report` that reached the gateway `relay_id`."""
    if not (goodput_bps := report.goodput_bps.get(gateway_id)) or (byte_s := 8 / goodput_bps) == math.inf:
        return JobPrice(math.inf, math.inf, 0)
    if mode is Mode.LOCAL:
        slice_s = profile.slice_bytes * byte_s
        cost_j = profile.train_j + (profile.tx_power_w + profile.rx_power_w) * slice_s
        return JobPrice(cost_j * scale, 2 * slice_s, 0)
    upload_bytes = profile.raw_bytes
    if report.missing_bytes and gateway_id == relay_id:
        upload_bytes = min(report.missing_bytes, upload_bytes)
    return JobPrice(profile.tx_power_w * upload_bytes * byte_s * scale, upload_bytes * byte_s, upload_bytes)


def compute_budget(offer: Offer, report: CheckIn, profile: SensorProfile) -> float:
    """Return the budget on the fresh `report`, before the reserve is subtracted."""
    if report.last_job_round_id < offer.min_job_round_id:
        return -math.inf
    pending_j = offer.pending_j if report.last_job_round_id < offer.pending_round_id else 0.0
    return report.energy_j - profile.idle_power_w * report.age_s - pending_j


class Verdict(Enum):
    DELIVERABLE = auto()
    OUTDATED_TERMS = auto()  # The sensor may afford the job, but the coordinator must price it again.
    UNAFFORDABLE = auto()
    LAST_RESORT = auto()
    NO_LABELS = auto()


def judge_delivery(
    terms: Offer, cost_j: float, report: CheckIn, known: KnownProfile, reserve_j: float
) -> Verdict:
    """Decide whether the committed job with `terms` may answer `report`, on which it costs `cost_j`."""
    if terms.model_id == DEFAULT_MODEL_ID:
        has_labels = report.has_labels
    else:
        has_labels = not report.excluded_model_bits & get_model_bit(terms.model_id)
    if not has_labels:
        return Verdict.NO_LABELS
    if (known.tag, report.boot_count) != (terms.profile_tag, terms.boot_count):
        return Verdict.OUTDATED_TERMS
    if not cost_j + terms.headroom_j <= compute_budget(terms, report, known.profile) - reserve_j:
        return Verdict.UNAFFORDABLE
    if report.energy_j < terms.min_energy_j:
        return Verdict.LAST_RESORT
    return Verdict.DELIVERABLE if cost_j <= terms.limit_j else Verdict.OUTDATED_TERMS


class JobQueues:
    """When the gateway's channel and cores will be free of the jobs that it has handed over in one round."""

    def __init__(self, profile: GatewayProfile, job_times_s: Mapping[int, float]) -> None:
        """`job_times_s` has the declared CPU time of some added models' jobs, by model id."""
        self.success_rate = 1.0
        self.offload_count = 0
        self._job_cpu_s = profile.job_cpu_s
        self._job_times_s = job_times_s
        self._channel_free_s = -math.inf
        self._cores_free_s = deque([-math.inf] * profile.core_count)  # The next in rotation first.
        self._uploading_times_s: dict[str, float] = {}  # By sensor id: the CPU time of its job.

    def get_backlog(self, now_s: float) -> float:
        return max(self._channel_free_s - now_s, 0.0)

    def predict_finish(
        self, mode: Mode, airtime_s: float, train_s: float, now_s: float, model_id: int
    ) -> float:
        backlog_s = self.get_backlog(now_s)
        sent_s = now_s + backlog_s + airtime_s
        if mode is Mode.LOCAL:
            return max(now_s + min(backlog_s, MAX_DOWNLOAD_WAIT_S) + airtime_s + train_s, sent_s)
        return max(sent_s, self._cores_free_s[0]) + self._job_times_s.get(model_id, self._job_cpu_s)

    def book_job(self, sensor_id: str, mode: Mode, airtime_s: float, now_s: float, model_id: int) -> float:
        """Add a job to the queues, and return how long its sensor should sleep first."""
        backlog_s = self.get_backlog(now_s)
        self._channel_free_s = now_s + backlog_s + airtime_s
        if mode is Mode.LOCAL:
            return 0.0
        begin_s = max(self._channel_free_s, self._cores_free_s.popleft())
        job_cpu_s = self._job_times_s.get(model_id, self._job_cpu_s)
        self._cores_free_s.append(begin_s + self.success_rate * job_cpu_s)
        self._uploading_times_s[sensor_id] = job_cpu_s
        self.offload_count += 1
        return max((1 - REQUEST_LEAD_FRACTION) * backlog_s - REQUEST_LEAD_S, 0.0)

    def record_upload(self, sensor_id: str, is_complete: bool) -> None:
        """Replace the expected CPU time of a booked offload with its real one."""
        if sensor_id in self._uploading_times_s:
            job_cpu_s = self._uploading_times_s.pop(sensor_id)
            shift_s = (is_complete - self.success_rate) * job_cpu_s / len(self._cores_free_s)
            self._cores_free_s = deque([free_s + shift_s for free_s in self._cores_free_s])


class TimedTerms(NamedTuple):
    """`OfferTerms`, with the time on the gateway's clock from which their durations count."""

    terms: OfferTerms
    origin_s: float
    close_at_s: float  # When a round that lacks its quorum closes.

    def admits_job(
        self, offer: Offer, price: JobPrice, train_s: float, queues: JobQueues, now_s: float
    ) -> bool:
        terms = self.terms
        if price.cost_j * offer.priority_scale > terms.max_price_j:
            return False
        if offer.mode is Mode.OFFLOAD:
            weight = _interpolate_value(
                queues.get_backlog(now_s), (0.0, REQUEST_LEAD_S), (IDLE_PRIORITY_SCALE, 1.0)
            )
            if price.airtime_s * offer.priority_scale * weight > terms.max_airtime_s:
                return False
        finish_s = queues.predict_finish(offer.mode, price.airtime_s, train_s, now_s, offer.model_id)
        return finish_s <= self.origin_s + terms.finish_after_s

    def choose_first_poll_time(self, offload_airtime_s: float, train_s: float, now_s: float) -> float:
        """A faster sensor polls sooner, and any sensor polls while it could still train locally."""
        terms = self.terms
        delay_s = _interpolate_value(offload_airtime_s, terms.poll_airtimes_s, terms.poll_after_s)
        slack_s = self.close_at_s - DURATION_MARGIN * train_s - now_s
        return min(self.origin_s + delay_s, now_s + slack_s / 2 if slack_s > 0 else self.close_at_s)


def _interpolate_value(x: float, xs: Sequence[float], ys: Sequence[float]) -> float:
    """Return `np.interp(x, xs, ys)`, which takes ten times as long for one value."""
    index = bisect_right(xs, x)
    if index in (0, len(xs)):
        return ys[-1] if index else ys[0]
    return ys[index - 1] + (ys[index] - ys[index - 1]) * (x - xs[index - 1]) / (xs[index] - xs[index - 1])
