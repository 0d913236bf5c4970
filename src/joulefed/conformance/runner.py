"""One run of `sensor check`."""

import socket
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress

from joulefed.conformance.endpoint import SENSOR_ID, SENSOR_SECRET, UnknownKeyError
from joulefed.conformance.rules import Rule, RuleResult
from joulefed.conformance.scenarios import SCENARIOS, Context
from joulefed.conformance.session import Session, UnexpectedRequestError
from joulefed.errors import JoulefedError, translate_errors
from joulefed.gateway.config import format_coap_uri
from joulefed.protocol.messages import Decision
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import CheckInRequest

MAX_STRAY_REQUEST_COUNT = 8  # Of a job that a scenario or an earlier run has left unfinished.


def check_sensor(
    host: str,
    ports: Sequence[int],
    scenario_names: Sequence[str],
    time_scale: float,
    timeout_s: float,
    report_progress: Callable[[str], None],
) -> list[RuleResult]:
    """Act as one gateway on each of `ports`, and run the scenarios on the sensor that checks in."""
    with ExitStack() as stack:
        sockets = [stack.enter_context(_bind_socket(host, port)) for port in ports]
        session = Session(sockets, time_scale, timeout_s)
        for listener, endpoint in zip(sockets, session.endpoints, strict=True):
            uri = format_coap_uri("udp", host, listener.getsockname()[1])
            report_progress(f"Gateway {endpoint.gateway_id} listens on {uri}")
        report_progress(f"Start the sensor with the id {SENSOR_ID} and the secret {SENSOR_SECRET.hex()}.")
        with suppress(TimeoutError, UnknownKeyError, UnexpectedRequestError):
            _run_scenarios(session, scenario_names, report_progress)
    return session.findings.list_results()


def _bind_socket(host: str, port: int) -> socket.socket:
    with translate_errors(OSError, f"cannot listen on {format_coap_uri('udp', host, port)}", JoulefedError):
        family, kind, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
        with ExitStack() as stack:
            listener = stack.enter_context(socket.socket(family, kind))
            listener.bind(address)
            stack.pop_all()
    return listener


def _run_scenarios(session: Session, names: Sequence[str], report_progress: Callable[[str], None]) -> None:
    _wait_for_check_in(session, Rule.NEGOTIATION)
    if session.profile is None:  # The sensor was already running.
        session.serve_check_in(Rule.SLEEP, Decision(Mode.SIT_OUT, DecisionReason.UNREGISTERED))
        session.serve_check_in(Rule.PROFILE)
    profile = session.profile
    session.findings.check_rule(Rule.PROFILE, profile is not None, "reason 13 brought no profile")
    if profile is None:
        return
    for number, name in enumerate(names, start=1):
        report_progress(f"Scenario {number} of {len(names)}: {name}")
        try:
            SCENARIOS[name](Context(session, profile, report_progress))
        except UnexpectedRequestError:
            _wait_for_check_in(session, Rule.SLEEP)


def _wait_for_check_in(session: Session, rule: Rule) -> None:
    session.link.inject_fault(None)
    session.link.silent_endpoints = set(session.endpoints[1:])
    requests = (session.serve_any_request(rule) for _ in range(MAX_STRAY_REQUEST_COUNT))
    if not any(isinstance(request, CheckInRequest) for request in requests):
        session.findings.check_rule(Rule.REFUSAL, False, f"it ignored {MAX_STRAY_REQUEST_COUNT} refusals")
        raise UnexpectedRequestError
    session.findings.check_rule(rule, True, "")
