"""The promises as the reference sensors see them through real gateways, and promise 5."""

from collections import Counter
from collections.abc import Iterator

import msgspec
import numpy as np

from joulefed.protocol.sensor_messages import JobState
from tests.faults.checker.batches import measure_batch_error
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.history import SLICE_DECAY
from tests.faults.markers import READING_MARKER

_REFUSED_STATES = (JobState.LATE, JobState.NOT_ASSIGNED, JobState.STALE_MODEL, JobState.INVALID_UPDATE)


def check_relayed_jobs(evidence: Evidence) -> Iterator[Violation]:
    """A gateway hands a sensor only a job that the coordinator has already assigned for that round."""
    for sensor_id, sensor in evidence.history.device_sensors.items():
        for received_at_s, round_id, decision in sensor.jobs:
            job = evidence.jobs[sensor_id].get(round_id)
            if (
                job is None
                or job.exchange.received_at_s > received_at_s
                or (job.decision.mode, job.decision.gateway_id) != (decision.mode, decision.gateway_id)
            ):
                yield Violation("budget.unassigned_job", f"{sensor_id} got {decision} for round {round_id}")


def check_job_states(evidence: Evidence) -> Iterator[Violation]:
    """A sensor receives `saved` only after an acknowledgement, and a refusal only if there is none."""
    for sensor_id, sensor in evidence.history.device_sensors.items():
        for received_at_s, job in sensor.job_statuses:
            time_s = evidence.acknowledged_at_s[sensor_id, job.round_id]
            if job.state == JobState.SAVED and received_at_s < time_s:
                yield Violation(
                    "saved.false_job_state", f"{sensor_id} received {job} without an acknowledgement"
                )
            if job.state in _REFUSED_STATES and time_s < float("inf"):
                yield Violation(
                    "whole.false_job_state", f"{sensor_id} received {job} of an acknowledged update"
                )


def check_device_batches(evidence: Evidence) -> Iterator[Violation]:
    """An acknowledged batch of a real gateway is the sum of its members' updates of the base version."""
    history = evidence.history
    for upload in evidence.acknowledged:
        batch = upload.batch
        if (
            batch.members[0].sensor_id not in history.device_sensors
            or batch.base_version not in history.models
        ):
            continue
        base = np.frombuffer(history.models[batch.base_version], "<f4").reshape(-1, history.layout.block_size)
        exact_sums = np.zeros(base.shape)
        for member in batch.members:
            sensor = history.device_sensors[member.sensor_id]
            exact_sums[sensor.blocks] += member.weight * (
                sensor.last_reading - SLICE_DECAY * base[sensor.blocks]
            )
        if not (error := measure_batch_error(batch, history.layout, exact_sums)) < 1e-6:
            yield Violation("saved.wrong_batch", f"{upload} is off by {error:g}")


def check_nonces(evidence: Evidence) -> Iterator[Violation]:
    for digest, count in Counter(evidence.history.nonce_digests).items():
        if count > 1:
            yield Violation(
                "farm.reused_nonce", f"the key and nonce {digest.hex()} encrypted {count} messages"
            )


def check_readings(evidence: Evidence) -> Iterator[Violation]:
    """The marker in every reference sensor's readings is in no backhaul request and on no replica's disk."""
    for exchange in evidence.history.exchanges:
        if READING_MARKER in msgspec.msgpack.encode(exchange.request):
            yield Violation("farm.leaked_readings", f"{exchange.gateway_id} sent readings over the backhaul")
    for replica, times_s in evidence.history.sync_times_s.items():
        if READING_MARKER in times_s:
            yield Violation("farm.leaked_readings", f"{replica} stored readings")
