"""`doctor`'s checks of gateways."""

import queue

from joulefed.deployment.findings import Finding, Severity
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig, MqttSettings
from joulefed.gateway.connection_faults import ConnectionFault, classify_error
from joulefed.gateway.mqtt.client import BrokerClient
from joulefed.gateway.mqtt.mapping import ChannelMapper
from joulefed.gateway.mqtt.subscriber import create_client_id, read_session_state
from joulefed.isolation.loading import load_trainer

BROKER_TIMEOUT_S = 10.0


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
    if (state := read_session_state(config.data_directory)) and (fault := state.delivery_fault):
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
