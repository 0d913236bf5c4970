"""`doctor`'s checks of gateways."""

import math
import queue
import time
from collections.abc import Callable

from joulefed.deployment.certificates import RENEWAL_DAYS
from joulefed.deployment.findings import Finding, Severity
from joulefed.errors import InputError
from joulefed.gateway.certificate import RENEWAL_FIX
from joulefed.gateway.config import GatewayConfig, MqttSettings
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause, classify_error, read_faults
from joulefed.gateway.health import LOW_DISK_BYTES
from joulefed.gateway.mqtt.client import BrokerClient
from joulefed.gateway.mqtt.mapping import ChannelMapper
from joulefed.gateway.mqtt.subscriber import create_client_id
from joulefed.gateway.wall_clock import describe_offset
from joulefed.isolation.loading import load_trainer
from joulefed.protocol.operator import GatewayLoad

BROKER_TIMEOUT_S = 10.0
MAX_NAME_COUNT = 20


def check_gateway_health(gateways: list[tuple[str, GatewayLoad]]) -> list[Finding]:
    """Name the gateways of the fleet whose certificate in use, clock, disk or broker needs attention."""
    findings = []

    def add_finding(
        severity: Severity, problem: str, fix: str, matches: Callable[[GatewayLoad], object]
    ) -> None:
        names = [
            repr(f"{farm}/{item.gateway_id}")
            for farm, item in gateways
            if not item.is_revoked and matches(item)
        ]
        if names:
            listed = ", ".join(names[:MAX_NAME_COUNT]) + ", ..." * (len(names) > MAX_NAME_COUNT)
            findings.append(Finding("gateways", severity, f"{len(names)} with {problem}: {listed}", fix))

    add_finding(
        Severity.FAILED, "an expired certificate", RENEWAL_FIX, lambda item: _count_valid_days(item) < 0
    )
    add_finding(
        Severity.WARNING,
        f"a certificate that expires within {RENEWAL_DAYS} days",
        RENEWAL_FIX,
        lambda item: 0 <= _count_valid_days(item) < RENEWAL_DAYS,
    )
    add_finding(
        Severity.WARNING,
        "a wrong clock",
        "enable NTP there",
        lambda item: describe_offset(item.clock_offset_s),
    )
    add_finding(
        Severity.WARNING,
        f"under {LOW_DISK_BYTES // 2**20} MiB of free disk",
        "free space there, or lower readings_quota_bytes",
        lambda item: item.free_disk_bytes is not None and item.free_disk_bytes < LOW_DISK_BYTES,
    )
    add_finding(
        Severity.WARNING, "an MQTT fault", "run `joulefed doctor` there", lambda item: item.broker_fault
    )
    return findings


def _count_valid_days(gateway: GatewayLoad) -> float:
    return ((gateway.certificate_expiry_unix_s or math.inf) - time.time()) / 86400


def check_sensors(config: GatewayConfig) -> list[Finding]:
    fault = read_faults(config.data_directory).get("sensors")
    return [Finding("sensors", Severity.WARNING, fault.error, fault.fix)] if fault else []


def check_broker(config: GatewayConfig) -> list[Finding]:
    """Subscribe as the gateway does, and report why its last run got no readings from its subscription."""
    if config.mqtt is None:
        return []
    try:
        ChannelMapper(load_trainer(config.model).channel_names, config.mqtt, {})
        fault = _try_subscription(config.mqtt)
    except InputError as error:
        return [Finding("broker", Severity.FAILED, str(error), "correct that setting")]
    address = f"{config.mqtt.host}:{config.mqtt.effective_port}"
    if fault:
        return [Finding("broker", Severity.FAILED, f"{address}: {fault.error}", fault.fix)]
    findings = [Finding("broker", Severity.OK, f"{address} accepts the subscription")]
    fault = read_faults(config.data_directory).get("broker")
    if fault and fault.cause in (FaultCause.NO_UPLINKS, FaultCause.UPLINKS_IGNORED):
        findings.append(Finding("uplinks", Severity.FAILED, fault.error, fault.fix))
    return findings


def _try_subscription(settings: MqttSettings) -> ConnectionFault | None:
    """Use a session of its own, so that the gateway's keeps every message."""
    outcomes: queue.Queue[ConnectionFault | None] = queue.Queue()
    client = BrokerClient(settings, create_client_id(), is_persistent=False)
    client.on_fault, client.on_subscribed = outcomes.put, lambda _: outcomes.put(None)
    client.start()
    try:
        return outcomes.get(timeout=BROKER_TIMEOUT_S)
    except queue.Empty:
        return classify_error("broker", f"no response within {BROKER_TIMEOUT_S:g} s")
    finally:
        client.stop()
