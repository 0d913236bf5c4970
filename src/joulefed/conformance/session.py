"""The conversation with the checked sensor. A scenario names each request that it expects, and the reply."""

import socket
import time
from collections.abc import Callable, Sequence
from typing import TypeVar, cast

from msgspec.structs import replace

from joulefed.conformance.endpoint import Endpoint
from joulefed.conformance.link import Link
from joulefed.conformance.readings import ReceivedReadings
from joulefed.conformance.rules import Findings, Rule
from joulefed.errors import InputError
from joulefed.protocol.messages import Decision, Row, SensorProfile
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import (
    RESOURCE_NAMES,
    CheckInReply,
    CheckInRequest,
    FarmReply,
    FarmRequest,
    JobRefusedError,
    JobState,
    JobStatus,
    SensorRequest,
    StatusRequest,
    WithdrawalReply,
    WithdrawalRequest,
)
from joulefed.protocol.settings import MAX_PARAMETER_COUNT

GATEWAY_ID_PREFIX = "check-"
POLL = Decision(Mode.SIT_OUT, DecisionReason.AWAITING_PLAN, wait_s=1.0)
# Unlike a real round, the next opens before the deadline, so that the sensor returns soon after its job.
DEADLINE_S = 600.0
NEXT_ROUND_AFTER_S = 5.0

RequestT = TypeVar("RequestT", bound=SensorRequest)


class UnexpectedRequestError(Exception):
    """It ends the scenario, but not the check."""


class Session:
    """If no request comes, its methods record the violation and raise TimeoutError."""

    def __init__(self, sockets: Sequence[socket.socket], time_scale: float, timeout_s: float) -> None:
        self.findings = Findings()
        self.readings = ReceivedReadings(self.findings)
        self.endpoints = [
            Endpoint(f"{GATEWAY_ID_PREFIX}{number}", self.findings, self._handle_request)
            for number in range(1, len(sockets) + 1)
        ]
        self.link = Link(dict(zip(sockets, self.endpoints, strict=True)), self.findings, time_scale)
        self.endpoint = self.endpoints[0]  # Of the last request.
        self.round_id = 2**32 + 1000 * int(time.time())  # Above 32 bits, and above those of earlier runs.
        self.served_version = 0
        self.profile: SensorProfile | None = None
        self.check_in: CheckInRequest | None = None
        self.time_scale = time_scale
        self.timeout_s = timeout_s
        self._known_round_ids = {0}
        self._answer: Callable[[SensorRequest], Row] = self._answer_unexpected
        self._request: SensorRequest | None = None

    def serve_any_request(
        self, rule: Rule, answer: Callable[[SensorRequest], Row] | None = None
    ) -> SensorRequest:
        """Answer the next request. By default, a check-in gets a time to poll, and a job is refused."""
        self._answer = answer or self._answer_unexpected
        self._request = None
        timeout_s = self.timeout_s + (self.profile.train_s / self.time_scale if self.profile else 0.0)
        deadline_s = time.monotonic() + timeout_s
        try:
            while self._request is None:
                self.link.process_datagram(deadline_s)
        except TimeoutError:
            self.findings.check_rule(rule, False, f"no valid request came in {timeout_s:.0f} s")
            raise
        return self._request

    def serve_request(
        self, request_type: type[RequestT], rule: Rule, answer: Callable[[RequestT], Row]
    ) -> RequestT:
        """Answer the next request, which `rule` requires to be of `request_type`."""

        def answer_expected(request: SensorRequest) -> Row:
            return answer(request) if isinstance(request, request_type) else self._answer_unexpected(request)

        request = self.serve_any_request(rule, answer_expected)
        expected_name = RESOURCE_NAMES[cast(type[SensorRequest], request_type)]
        violation = f"it sent /v1/{RESOURCE_NAMES[type(request)]}, expected /v1/{expected_name}"
        if not self.findings.check_rule(rule, isinstance(request, request_type), violation):
            raise UnexpectedRequestError
        return cast(RequestT, request)

    def serve_check_in(self, rule: Rule, decision: Decision = POLL) -> CheckInRequest:
        return self.serve_request(
            CheckInRequest, rule, lambda request: self._answer_check_in(request, decision)
        )

    def open_round(self) -> None:
        self.round_id += 1

    def _handle_request(self, endpoint: Endpoint, request: SensorRequest) -> Row:
        if isinstance(request, FarmRequest):
            return FarmReply("farm")
        if isinstance(request, WithdrawalRequest):
            return WithdrawalReply(False)
        if isinstance(request, StatusRequest):
            return JobStatus(request.round_id, JobState.SAVED)
        if isinstance(request, CheckInRequest):
            self._record_check_in(endpoint, request)
        elif self.check_in is not None:  # Otherwise the job is one of an earlier run.
            violation = f"round_id={request.round_id}, expected {self.round_id}"
            self.findings.check_rule(
                Rule.ROUND_IDS, request.round_id in self._known_round_ids - {0}, violation
            )
        self.endpoint = endpoint
        self._request = request
        return self._answer(request)

    def _answer_unexpected(self, request: SensorRequest) -> Row:
        if isinstance(request, CheckInRequest):
            return self._answer_check_in(request, POLL)
        raise JobRefusedError(self.round_id, JobState.NOT_ASSIGNED, "")

    def _record_check_in(self, endpoint: Endpoint, request: CheckInRequest) -> None:
        if request.layout[0] * request.layout[1] > MAX_PARAMETER_COUNT:
            raise InputError(f"layout={list(request.layout)} exceeds {MAX_PARAMETER_COUNT} parameters")
        if request.recent_readings:
            self.readings.store_rows(endpoint.gateway_id, request.recent_readings, is_upload=False)
        if self.check_in is None:
            self._known_round_ids.add(request.last_job_round_id)
        else:
            order = (request.boot_count, request.sequence)
            previous_order = (self.check_in.boot_count, self.check_in.sequence)
            violation = f"(boot_count, sequence)={order} follows {previous_order}"
            self.findings.check_rule(Rule.REPORT_ORDER, order >= previous_order, violation)
        violation = f"last_job_round_id={request.last_job_round_id} is not the round of a job"
        self.findings.check_rule(
            Rule.ROUND_IDS, request.last_job_round_id in self._known_round_ids, violation
        )
        self.check_in = request
        self.profile = request.profile or self.profile

    def _answer_check_in(self, request: CheckInRequest, decision: Decision) -> CheckInReply:
        gateway_id = self.endpoint.gateway_id
        if decision.mode is not Mode.SIT_OUT:
            self._known_round_ids.add(self.round_id)
            decision = replace(decision, gateway_id=decision.gateway_id or gateway_id)
        if decision.reason is not DecisionReason.UNREGISTERED:
            self.link.require_wait(
                Rule.SLEEP, NEXT_ROUND_AFTER_S if decision.wait_s is None else decision.wait_s
            )
        return CheckInReply(
            round_id=self.round_id,
            decision=decision,
            deadline_after_s=DEADLINE_S + (self.profile.train_s if self.profile else 0.0),
            next_round_after_s=NEXT_ROUND_AFTER_S,
            unix_time_s=int(time.time()),
            last_job=JobStatus(0, JobState.UNKNOWN),
            is_stored=request.stored is not None and self.readings.has_rows(gateway_id, request.stored),
        )
