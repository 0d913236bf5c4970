"""The promises as the reference sensors see them through real gateways, and promise 5."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np

from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import JobState
from tests.faults.checker.batches import measure_batch_error
from tests.faults.checker.evidence import TOLERANCE_J, Evidence, Violation, get_job_terms
from tests.faults.checker.labels import LABEL_OFFSET, extract_label_signs
from tests.faults.history import SLICE_DECAY, ToldJob
from tests.faults.markers import READING_MARKER

_REFUSED_STATES = (JobState.LATE, JobState.NOT_ASSIGNED, JobState.STALE_MODEL, JobState.INVALID_UPDATE)


def check_relayed_jobs(evidence: Evidence) -> Iterator[Violation]:
    """A gateway hands over only a job that is assigned for that round, and that the sensor's poll affords."""
    told_jobs = _index_told_jobs(evidence)  # `check_hand_overs` checks these.
    for sensor_id, sensor in evidence.history.device_sensors.items():
        for received_at_s, round_id, decision, energy_j in sensor.jobs:
            replies = evidence.job_replies[sensor_id].get(round_id, ())
            detail = f"{sensor_id} got {decision} for round {round_id}"
            jobs = [(item.sent_at_s, item.decision) for item in told_jobs[sensor_id, round_id]]
            jobs += [(item.exchange.received_at_s, item.decision) for item in replies]
            if get_job_terms(decision) not in (
                get_job_terms(item) for time_s, item in jobs if time_s < received_at_s
            ):
                yield Violation("budget.unassigned_job", detail)
            if decision.estimated_j > energy_j - evidence.history.settings.reserve_j + TOLERANCE_J:
                yield Violation("budget.unaffordable_job", f"{detail}, with {energy_j=}")


def check_upload_sizes(evidence: Evidence) -> Iterator[Violation]:
    """No upload of readings is larger than what its job's estimate covers."""
    told_jobs = _index_told_jobs(evidence)
    for sensor_id, sensor in evidence.history.device_sensors.items():
        for round_id, byte_count in sensor.uploads:
            limits_bytes = [
                job.decision.upload_limit_bytes or evidence.find_profile(job.check_in).raw_bytes
                for job in (
                    *evidence.job_replies[sensor_id].get(round_id, ()),
                    *told_jobs[sensor_id, round_id],
                )
                if job and job.decision.mode == Mode.OFFLOAD
            ]
            limit_bytes = max(limits_bytes, default=0)
            if byte_count > limit_bytes:
                detail = f"{sensor_id} sent {byte_count} bytes in round {round_id}, with {limit_bytes=}"
                yield Violation("budget.upload_exceeded", detail)


def check_uplinks(evidence: Evidence) -> Iterator[Violation]:
    """A gateway's disk holds each MQTT uplink since its last data loss, once and unchanged."""
    published = evidence.history.uplinks
    for gateway_id, (start_s, end_s, stored) in evidence.history.stored_uplinks.items():
        if lost := {uplink for sent_at_s, uplink in published if start_s < sent_at_s < end_s} - set(stored):
            yield Violation("uplinks.lost", f"{gateway_id} lacks {len(lost)} uplinks, such as {min(lost)}")
        for uplink in Counter(stored) - Counter(uplink for _, uplink in published):
            yield Violation("uplinks.wrong_row", f"{gateway_id} has a repeated or unknown {uplink}")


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
    """A batch of a real gateway is the sum of its members' updates of the base version."""
    history = evidence.history
    for upload in evidence.device_uploads:
        batch = upload.batch
        label_signs = extract_label_signs(batch, history)
        base = np.frombuffer(history.models[batch.base_version], "<f4").reshape(-1, history.layout.block_size)
        exact_sums = np.zeros(base.shape)
        for member in batch.members:
            sensor = history.device_sensors[member.sensor_id]
            exact_sums[sensor.blocks] += member.weight * (
                sensor.reading_value
                - SLICE_DECAY * base[sensor.blocks]
                + LABEL_OFFSET * label_signs[member.sensor_id]
            )
        if not (error := measure_batch_error(batch, history.layout, exact_sums)) < 1e-6:
            yield Violation("saved.wrong_batch", f"{upload} is off by {error:g}")


def check_delivered_batches(evidence: Evidence) -> Iterator[Violation]:
    """A batch of a model with a package has the updates of the trainer in that very package."""
    for upload in evidence.uploads.values():
        batch, update_value = upload.batch, evidence.history.get_delivered_update(upload.batch.model_id)
        if update_value is None or batch.members[0].sensor_id not in evidence.history.device_sensors:
            continue
        layout = evidence.history.get_layout(batch.model_id)
        exact_sum = update_value * sum(member.weight for member in batch.members)
        exact_sums = np.full((layout.block_count, layout.block_size), exact_sum)
        if not (error := measure_batch_error(batch, layout, exact_sums)) < 1e-6:
            yield Violation("saved.wrong_delivered_batch", f"{upload} is off by {error:g}")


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


def _index_told_jobs(evidence: Evidence) -> dict[tuple[str, int], list[ToldJob]]:
    jobs = defaultdict(list)
    for job in evidence.history.told_jobs:
        jobs[job.check_in.sensor_id, job.round_id].append(job)
    return jobs
