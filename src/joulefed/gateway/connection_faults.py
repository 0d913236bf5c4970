"""Why a gateway's connection fails, in one form for the log, the metrics and `doctor`."""

import asyncio
import re
from enum import StrEnum
from pathlib import Path

import msgspec
import structlog

from joulefed.client.gateway import CONNECT_DEFERRED_ERROR, GatewayClient
from joulefed.config import TlsFiles
from joulefed.gateway.certificate import find_certificate_fault
from joulefed.runtime.state_files import read_state_file

FILE_NAME = "faults.json"  # The running gateway's faults by peer, for `doctor`.
CHECK_INTERVAL_S = 5.0
LOG_INTERVAL_S = 60.0


class FaultCause(StrEnum):
    OWN_CERTIFICATE = "own_certificate"
    PEER_CERTIFICATE = "peer_certificate"
    NAME_UNRESOLVED = "name_unresolved"
    REFUSED = "refused"
    UNREACHABLE = "unreachable"
    CLOSED = "closed"
    LOGIN_REFUSED = "login_refused"
    SUBSCRIPTION_REFUSED = "subscription_refused"
    NO_UPLINKS = "no_uplinks"
    UPLINKS_IGNORED = "uplinks_ignored"
    WRONG_KEY = "wrong_key"
    UNKNOWN_SENSOR = "unknown_sensor"
    LAYOUT_MISMATCH = "layout_mismatch"
    UNKNOWN_GAUGE = "unknown_gauge"
    JOBS_FAILING = "jobs_failing"
    HEAVY_CLIPPING = "heavy_clipping"
    MODEL_UNAVAILABLE = "model_unavailable"


class ConnectionFault(msgspec.Struct, frozen=True):
    cause: FaultCause
    error: str
    fix: str


# Texts of OpenSSL and the C library, which reach the gateway through three network libraries.
_ERROR_PATTERNS = (
    (
        "verify failed: certificate (has expired|is not yet valid)",
        FaultCause.PEER_CERTIFICATE,
        "check this machine's clock, or renew the certificate of the {peer}",
    ),
    (
        "certificate verify failed",
        FaultCause.PEER_CERTIFICATE,
        "configure the authority that signed the certificate of the {peer}, and a host that it names",
    ),
    (r"Errno -\d|[Nn]ame resolution|not known", FaultCause.NAME_UNRESOLVED, "check the host name, and DNS"),
    ("Errno 111|refused", FaultCause.REFUSED, "start the {peer}, or correct its port"),
    (
        "timed out|no (connection|response)|unreachable|Errno 1(01|13)",
        FaultCause.UNREACHABLE,
        "check the network and its firewalls",
    ),
)


def classify_error(peer: str, error: str) -> ConnectionFault:
    for pattern, cause, fix in _ERROR_PATTERNS:
        if re.search(pattern, error):
            if cause is FaultCause.PEER_CERTIFICATE:
                error = f"the {peer}'s certificate failed verification: {error}"
            return ConnectionFault(cause, error, fix.format(peer=peer))
    return ConnectionFault(FaultCause.CLOSED, error, f"read the log of the {peer}")


def read_faults(data_directory: Path) -> dict[str, ConnectionFault]:
    return read_state_file(data_directory / FILE_NAME, dict[str, ConnectionFault]) or {}


def find_backhaul_fault(client: GatewayClient, tls: TlsFiles) -> ConnectionFault | None:
    """A replica that refuses a certificate just closes the connection, so the gateway checks its own."""
    if client.last_error is None:
        return None
    if fault := find_certificate_fault(tls):
        return ConnectionFault(FaultCause.OWN_CERTIFICATE, f"the gateway's own {fault.error}", fault.fix)
    if client.last_error == CONNECT_DEFERRED_ERROR:
        fix = "run `joulefed status` with an operator's bundle: a restarted pilot then admits new gateways"
        return ConnectionFault(FaultCause.REFUSED, client.last_error, fix)
    return classify_error("replica", client.last_error)


async def log_backhaul_faults(client: GatewayClient, tls: TlsFiles) -> None:
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if fault := find_backhaul_fault(client, tls):
            structlog.get_logger().warning("coordinator_unreachable", **msgspec.to_builtins(fault))
            await asyncio.sleep(LOG_INTERVAL_S - CHECK_INTERVAL_S)
