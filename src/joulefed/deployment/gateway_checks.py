"""`doctor`'s checks on a gateway's own machine."""

import math
import queue
import time

from joulefed.deployment.findings import Finding, Severity
from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.backhaul.sealing import BatchSealer
from joulefed.gateway.config import GatewayConfig, MqttSettings
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause, classify_error, read_faults
from joulefed.gateway.mqtt.client import BrokerClient
from joulefed.gateway.mqtt.mapping import ChannelMapper
from joulefed.gateway.mqtt.subscriber import create_client_id
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.isolation.loading import load_trainer
from joulefed.learning.labels import POLICY_FIXES, choose_label_policy
from joulefed.learning.noise import MIN_DAY_COUNT
from joulefed.protocol.outcomes import LabelPolicy

BROKER_TIMEOUT_S = 10.0
LABEL_FAULTS = {
    LabelPolicy.UNSUPPORTED_TRAINER: "sensors sit out, because the trainer does not accept randomized labels",
    LabelPolicy.MISSING_KEY: "sensors sit out, because the gateway's label key is not the farm's",
    LabelPolicy.NO_OBSERVATIONS: "the gateway gets no jobs, because it has no observations",
    LabelPolicy.TOO_FEW_DAYS: f"sensors sit out, because no plot has {MIN_DAY_COUNT} days for training",
    LabelPolicy.BUDGET_SPENT: "sensors sit out, because the farm's update_epsilon is spent",
}


def check_labels(config: GatewayConfig) -> list[Finding]:
    try:
        policy = choose_label_policy(load_trainer(config.model), config.label_epsilon)
        if policy is LabelPolicy.RANDOMIZED and _is_key_refused(config):
            policy = LabelPolicy.MISSING_KEY
    except (JoulefedError, OSError) as error:
        return [Finding("labels", Severity.WARNING, f"not checked: {error}", "fix that error")]
    if not policy.has_labels:
        return [Finding("labels", Severity.FAILED, LABEL_FAULTS[policy], POLICY_FIXES[policy])]
    if policy is LabelPolicy.OPTED_OUT:
        return [Finding("labels", Severity.OK, "label_epsilon=inf: updates reveal the observations")]
    return [Finding("labels", Severity.OK, f"randomized with label_epsilon={config.label_epsilon:g}")]


def check_noise(config: GatewayConfig) -> list[Finding]:
    is_formal = math.isfinite(config.update_epsilon)
    if not config.model.is_validated and not is_formal:
        return []
    if not config.adds_noise and not is_formal:
        return [Finding("noise", Severity.OK, "update_signal_ratio=inf: updates reveal the readings")]
    try:
        sealer = BatchSealer(config, time.time)
    except InputError as error:
        return [Finding("noise", Severity.FAILED, str(error), "install it")]
    if sealer.is_spent:
        policy = LabelPolicy.BUDGET_SPENT
        return [Finding("noise", Severity.WARNING, LABEL_FAULTS[policy], POLICY_FIXES[policy])]
    detail = f"added with update_signal_ratio={config.update_signal_ratio:g}"
    if sealer.is_formal:
        detail += f"; {sealer.spent_fraction:.0%} of update_epsilon={config.update_epsilon:g} is spent"
    if not config.model.is_validated:
        detail += ". That covers the added models: the built-in model's batches get no noise"
    return [Finding("noise", Severity.OK, detail)]


def _is_key_refused(config: GatewayConfig) -> bool:
    if not (config.data_directory / "farm.sqlite").exists():
        return False
    with FarmStore(config.data_directory) as store:
        return (state := store.read_label_key()) is not None and state.is_refused


def check_sensors(config: GatewayConfig) -> list[Finding]:
    faults = filter(None, map(read_faults(config.data_directory).get, ("sensors", "check_ins")))
    return [Finding("sensors", Severity.WARNING, fault.error, fault.fix) for fault in faults]


def check_jobs(config: GatewayConfig) -> list[Finding]:
    faults = read_faults(config.data_directory)
    return [
        Finding("jobs", severity, faults[peer].error, faults[peer].fix)
        for peer, severity in (
            ("trainer", Severity.FAILED),
            ("models", Severity.FAILED),
            ("updates", Severity.WARNING),
        )
        if peer in faults
    ]


def check_forecast_broker(config: GatewayConfig) -> list[Finding]:
    fault = read_faults(config.data_directory).get("forecast_broker") if config.forecast_mqtt else None
    return [Finding("forecast", Severity.FAILED, fault.error, fault.fix)] if fault else []


def check_admission(config: GatewayConfig) -> list[Finding]:
    fault = read_faults(config.data_directory).get("coordinator")
    return [Finding("coordinator", Severity.WARNING, fault.error, fault.fix)] if fault else []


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
