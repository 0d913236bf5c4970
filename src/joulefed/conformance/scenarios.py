"""What `sensor check` does to a sensor. Each scenario starts and ends with the sensor about to poll."""

from collections.abc import Callable
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from joulefed.conformance.jobs import OFFLOAD, offer_job, run_local_job, run_offload, serve_airtime
from joulefed.conformance.link import Fault
from joulefed.conformance.rules import Rule
from joulefed.conformance.session import POLL, Session
from joulefed.errors import UnavailableError
from joulefed.protocol.messages import Decision, SensorProfile
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import (
    AirtimeRequest,
    CheckInRequest,
    JobRefusedError,
    JobState,
    ReadingsUpload,
    Transfer,
)
from joulefed.protocol.sensor_timing import MIN_RETRY_DELAY_S

POLL_WAIT_S = 10.0
MIN_HISTORY_S = 2 * 86400  # Of a local job's readings.
UPLOAD_LIMIT_BYTES = 200
POWER_CYCLE_PROMPT = "Cut the sensor's power now, and restore it."


class Context(NamedTuple):
    session: Session
    profile: SensorProfile
    report_progress: Callable[[str], None]


def check_polls(context: Context) -> None:
    session = context.session
    session.serve_check_in(Rule.SLEEP, replace(POLL, wait_s=POLL_WAIT_S))
    session.serve_check_in(Rule.SLEEP, Decision(Mode.SIT_OUT, DecisionReason.NOT_NEEDED))
    session.open_round()
    session.serve_check_in(Rule.SLEEP, Decision(Mode.SIT_OUT, DecisionReason.UNREGISTERED))
    request = session.serve_check_in(Rule.PROFILE)
    session.findings.check_rule(Rule.PROFILE, request.profile is not None, "reason 13 brought no profile")


def check_datagram_faults(context: Context) -> None:
    session = context.session
    for fault, rule in (
        (Fault.DROP_REQUEST, Rule.RETRANSMISSION),
        (Fault.DROP_RESPONSE, Rule.RETRANSMISSION),
        (Fault.DELAY_RESPONSE, Rule.SEPARATE_RESPONSE),
    ):
        session.link.inject_fault(fault)
        session.serve_check_in(rule)
        session.serve_check_in(rule)
    session.link.inject_fault(Fault.REPEAT_RESPONSES)
    offer_job(session, OFFLOAD)
    session.serve_request(AirtimeRequest, Rule.DUPLICATES, _refuse_job)
    session.serve_check_in(Rule.REFUSAL)


def check_forged_reply(context: Context) -> None:
    """The sensor may drop the reply and retransmit, or check in again. Only the former gets it the job."""
    session = context.session
    resend_count = session.link.resend_count
    session.link.inject_fault(Fault.CORRUPT_RESPONSE)
    offer_job(session, OFFLOAD)
    request = session.serve_any_request(Rule.AUTHENTIC_REPLIES)
    is_rejected = isinstance(request, CheckInRequest) or session.link.resend_count > resend_count
    session.findings.check_rule(
        Rule.AUTHENTIC_REPLIES, is_rejected, "it started the job of a reply with a wrong tag"
    )
    session.serve_check_in(Rule.REFUSAL)


def check_offload(context: Context) -> None:
    session = context.session
    run_offload(session, OFFLOAD, context.profile)
    session.serve_check_in(Rule.JOB_STEPS, OFFLOAD)
    session.serve_check_in(Rule.SINGLE_JOB)


def check_local_jobs(context: Context) -> None:
    session = context.session
    profile = context.profile
    if profile.train_j > profile.storage_j:
        context.report_progress("Skipped: the sensor's train_j exceeds its storage_j.")
        return
    if session.readings.history is None:
        session.readings.discard_rows(session.endpoint.gateway_id)
        run_offload(session, OFFLOAD, profile)
    history = session.readings.history
    if history is None or history.times_s[-1] - history.times_s[0] < MIN_HISTORY_S:
        context.report_progress("Skipped: the sensor has less than two days of readings.")
        return
    run_local_job(session, profile, history)
    run_local_job(session, profile, history)
    session.serve_check_in(Rule.JOB_STEPS)


def check_incremental_uploads(context: Context) -> None:
    session = context.session
    if not session.serve_check_in(Rule.SLEEP).missing_bytes:
        context.report_progress("Skipped: the sensor sends no missing_bytes.")
        return
    gateway_id = session.endpoint.gateway_id
    session.readings.discard_rows(gateway_id)
    limited = replace(OFFLOAD, upload_limit_bytes=UPLOAD_LIMIT_BYTES)
    run_offload(session, limited, context.profile)
    offer_job(session, limited)
    serve_airtime(session, Transfer.READINGS)
    session.serve_request(
        ReadingsUpload, Rule.JOB_STEPS, lambda request: _refuse_job(request, JobState.MISSING_READINGS)
    )
    session.readings.discard_rows(gateway_id)
    stored = session.serve_check_in(Rule.REFUSAL).stored
    is_cleared = stored is None or session.readings.has_rows(gateway_id, stored)
    session.findings.check_rule(Rule.STORED_READINGS, is_cleared, "it kept its cursor after missing_readings")


def check_backoff(context: Context) -> None:
    session = context.session

    def answer_unavailable(_: AirtimeRequest) -> NoReturn:
        session.link.require_wait(Rule.BACKOFF, MIN_RETRY_DELAY_S / 2)  # The jitter can halve the delay.
        raise UnavailableError("the check is testing the sensor's backoff")

    offer_job(session, OFFLOAD)
    session.serve_request(AirtimeRequest, Rule.JOB_STEPS, answer_unavailable)
    session.serve_request(AirtimeRequest, Rule.BACKOFF, _refuse_job)
    session.serve_check_in(Rule.REFUSAL)


def check_restarts(context: Context) -> None:
    session = context.session
    session.link.inject_fault(Fault.RESTART)
    session.serve_check_in(Rule.NEGOTIATION)
    session.readings.discard_rows(session.endpoint.gateway_id)
    offer_job(session, OFFLOAD)
    serve_airtime(session, Transfer.READINGS)
    incomplete_count = session.endpoint.incomplete_count
    session.link.inject_fault(Fault.RESTART, skipped_count=1)
    request = session.serve_any_request(Rule.NEGOTIATION)
    if session.endpoint.incomplete_count > incomplete_count:  # Otherwise the upload had only one block.
        is_ended = isinstance(request, CheckInRequest)
        session.findings.check_rule(Rule.SINGLE_TRANSFER, is_ended, "it continued the job after 4.08")
    session.serve_check_in(Rule.NEGOTIATION)


def check_key_generations(context: Context) -> None:
    session = context.session
    session.link.inject_fault(Fault.HINT_HIGHER_GENERATION)
    session.serve_check_in(Rule.FORGED_HINT)
    session.endpoint.restart(generation_increase=1)
    session.serve_check_in(Rule.REPLACEMENT)
    session.link.inject_fault(Fault.HINT_LOWER_GENERATION)
    session.serve_check_in(Rule.NO_ROLLBACK)


def check_second_gateway(context: Context) -> None:
    session = context.session
    if len(session.endpoints) < 2:
        context.report_progress("Skipped: it needs a second --port.")
        return
    first, second = session.endpoints
    session.link.silent_endpoints = {first}
    session.serve_check_in(Rule.FAILOVER)
    session.link.silent_endpoints = set()
    offer_job(session, replace(OFFLOAD, gateway_id=first.gateway_id))
    session.serve_request(AirtimeRequest, Rule.JOB_STEPS, _refuse_job)
    violation = f"it asked {second.gateway_id!r} for the airtime of a job at {first.gateway_id!r}"
    session.findings.check_rule(Rule.JOB_STEPS, session.endpoint is first, violation)
    session.link.silent_endpoints = {second}
    session.serve_check_in(Rule.FAILOVER)


def check_power_cut(context: Context) -> None:
    """The power is cut while the sensor waits for its airtime, and the gateway then repeats the decision."""
    session = context.session
    before = offer_job(session, OFFLOAD)
    serve_airtime(session, Transfer.READINGS, wait_s=2 * session.timeout_s * session.time_scale)
    session.link.require_wait(Rule.AIRTIME, 0.0)
    session.served_version = 0
    context.report_progress(POWER_CYCLE_PROMPT)
    after = session.serve_check_in(Rule.NEGOTIATION, OFFLOAD)
    violation = f"boot_count={after.boot_count} after a power cut, and {before.boot_count} before"
    session.findings.check_rule(Rule.REPORT_ORDER, after.boot_count > before.boot_count, violation)
    session.findings.check_rule(
        Rule.PROFILE, after.profile is not None, "the first check-in of a boot has none"
    )
    session.serve_check_in(Rule.SINGLE_JOB)


def _refuse_job(request: AirtimeRequest | ReadingsUpload, state: JobState = JobState.LATE) -> NoReturn:
    raise JobRefusedError(request.round_id, state, "")


SCENARIOS: dict[str, Callable[[Context], None]] = {
    "polls": check_polls,
    "datagrams": check_datagram_faults,
    "forgery": check_forged_reply,
    "offload": check_offload,
    "local": check_local_jobs,
    "incremental": check_incremental_uploads,
    "backoff": check_backoff,
    "restarts": check_restarts,
    "keys": check_key_generations,
    "gateways": check_second_gateway,
    "power": check_power_cut,
}
