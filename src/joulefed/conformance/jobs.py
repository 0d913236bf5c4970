"""The steps of a job, each with its rules, from which the scenarios are composed."""

import numpy as np

from joulefed.conformance.rules import Rule
from joulefed.conformance.session import Session
from joulefed.learning.blocks import ModelSlice, count_slice_blocks, parse_values
from joulefed.learning.disease import create_trainer
from joulefed.learning.series import Observations, Readings, encode_observations
from joulefed.protocol.messages import Decision, SensorProfile
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import (
    AirtimeReply,
    AirtimeRequest,
    CheckInRequest,
    JobState,
    JobStatus,
    ReadingsUpload,
    SliceReply,
    SliceRequest,
    Transfer,
    UpdateUpload,
    compute_trainer_id,
)
from joulefed.protocol.settings import ModelLayout, ModelSettings

OFFLOAD = Decision(Mode.OFFLOAD, DecisionReason.FASTEST, None, 1.0, 10.0, wait_s=2.0)
LOCAL = Decision(Mode.LOCAL, DecisionReason.FASTEST, None, 1.0, 10.0, wait_s=2.0)
AIRTIME_WAIT_S = 2.0
MIN_AIRTIME_FRACTION = 0.25  # Of the airtime at the check-in's goodput, which may have changed since.
TRAINING_TOLERANCE = 1e-5  # docs/reference/disease-model.md
LABELS = (1.15625, -0.15625, 1.0, 0.0)  # The first two are randomized.


def offer_job(session: Session, decision: Decision) -> CheckInRequest:
    session.open_round()
    return session.serve_check_in(Rule.SLEEP, decision)


def serve_airtime(
    session: Session, transfer: Transfer, rule: Rule = Rule.JOB_STEPS, wait_s: float = AIRTIME_WAIT_S
) -> AirtimeRequest:
    def answer_request(_: AirtimeRequest) -> AirtimeReply:
        session.link.require_wait(Rule.AIRTIME, wait_s)
        return AirtimeReply(wait_s)

    request = session.serve_request(AirtimeRequest, rule, answer_request)
    violation = f"it asked for airtime with transfer={request.transfer:d}, expected {transfer:d}"
    session.findings.check_rule(Rule.JOB_STEPS, request.transfer is transfer, violation)
    return request


def run_offload(session: Session, decision: Decision, profile: SensorProfile) -> ReadingsUpload:
    """Offer an offloaded job, and accept its upload."""
    check_in = offer_job(session, decision)
    airtime = serve_airtime(session, Transfer.READINGS)

    def answer_upload(request: ReadingsUpload) -> JobStatus:
        session.readings.store_rows(session.endpoint.gateway_id, request.readings, is_upload=True)
        return JobStatus(request.round_id, JobState.RECEIVED)

    upload = session.serve_request(ReadingsUpload, Rule.JOB_STEPS, answer_upload)
    gateway_id = session.endpoint.gateway_id
    byte_count = len(upload.readings)
    limit_bytes = decision.upload_limit_bytes or profile.raw_bytes
    violation = f"the readings have {byte_count} bytes, expected at most {limit_bytes}"
    session.findings.check_rule(Rule.UPLOAD_LIMIT, byte_count <= limit_bytes, violation)
    if goodput_bps := check_in.goodput_bps.get(gateway_id):
        expected_s = 8 * byte_count / goodput_bps
        violation = f"airtime_s={airtime.airtime_s:g} for {byte_count} bytes, expected {expected_s:g}"
        session.findings.check_rule(
            Rule.AIRTIME, airtime.airtime_s >= MIN_AIRTIME_FRACTION * expected_s, violation
        )
    if upload.stored is not None:
        is_held = session.readings.has_rows(gateway_id, upload.stored)
        violation = f"the upload claims {upload.stored}, which the gateway has not confirmed"
        session.findings.check_rule(Rule.STORED_READINGS, is_held, violation)
    return upload


def run_local_job(session: Session, profile: SensorProfile, history: Readings) -> None:
    """Offer a local job whose observations are in the newer half of `history`, and check its update."""
    check_in = offer_job(session, LOCAL)
    layout = ModelLayout(*check_in.layout)
    block_count = count_slice_blocks(layout, profile.slice_bytes)
    blocks = (np.arange(block_count) * (layout.block_count // block_count)).astype("<u4")
    values = np.random.default_rng(0).uniform(-0.1, 0.1, (block_count, layout.block_size)).astype("<f4")
    times_s = np.linspace(history.times_s[len(history.times_s) // 2], history.times_s[-1], len(LABELS))
    observations = Observations(times_s.astype(np.int64), np.array(LABELS, np.float32))
    served = SliceReply(
        session.round_id + 1000, blocks.tobytes(), values.tobytes(), encode_observations(observations)
    )

    serve_airtime(session, Transfer.SLICE)
    request = session.serve_request(SliceRequest, Rule.JOB_STEPS, lambda _: served)
    if session.served_version:
        violation = f"min_version={request.min_version}, expected {session.served_version}"
        session.findings.check_rule(Rule.VERSIONS, request.min_version == session.served_version, violation)
    session.served_version = served.version
    serve_airtime(session, Transfer.UPDATE)

    def answer_update(request: UpdateUpload) -> JobStatus:
        parse_values(request.delta, block_count, layout)
        return JobStatus(request.round_id, JobState.RECEIVED)

    update = session.serve_request(UpdateUpload, Rule.JOB_STEPS, answer_update)
    violation = (
        f"base_version={update.base_version} or blocks differ from the slice of version {served.version}"
    )
    is_repeated = update.base_version == served.version and update.blocks == served.blocks
    session.findings.check_rule(Rule.VERSIONS, is_repeated, violation)
    if len(update.delta) == len(served.values):
        _check_update(session, check_in, ModelSlice(blocks, values), history, observations, update)


def _check_update(
    session: Session,
    check_in: CheckInRequest,
    served: ModelSlice,
    history: Readings,
    observations: Observations,
    update: UpdateUpload,
) -> None:
    layout = ModelLayout(*check_in.layout)
    delta = parse_values(update.delta, len(served.blocks), layout)
    is_valid = bool(np.isfinite(delta).all()) and update.weight > 0
    violation = f"the delta is not finite, or weight={update.weight:g} is not positive"
    session.findings.check_rule(Rule.TRAINING, is_valid, violation)
    built_in = ModelSettings()
    trainer = create_trainer(layout)
    is_built_in = check_in.trainer_id == compute_trainer_id(built_in.trainer) or (
        check_in.trainer_id is None and layout == built_in.layout
    )
    if is_built_in and history.values.shape[1] == len(trainer.channel_names):
        expected = trainer.train_slice(served, history, observations)
        difference = float(np.abs(served.values + delta - expected.values).max())
        is_equal = difference <= TRAINING_TOLERANCE and update.weight == expected.example_count
        violation = (
            f"a value is off by {difference:.2g}; weight={update.weight:g}, expected {expected.example_count}"
        )
        session.findings.check_rule(Rule.TRAINING, is_equal, violation)
