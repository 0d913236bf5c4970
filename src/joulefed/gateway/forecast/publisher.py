"""Publishes each plot's risk to the farm's MQTT broker, with Home Assistant's discovery.

Discovery messages are retained. States are not, and they expire, so a gateway that is down leaves no risk
that looks current. The gateway subscribes to its own discovery topics, to clear those of former plots.
"""

import asyncio
import re
from collections.abc import Sequence
from typing import Any

import msgspec
import structlog
from blake3 import blake3
from paho.mqtt.client import Client, MQTTMessage

from joulefed import __version__
from joulefed.gateway.config import ForecastMqttSettings, GatewayConfig
from joulefed.gateway.connection_faults import ConnectionFault
from joulefed.gateway.forecast.recorder import RECORD_INTERVAL_S
from joulefed.gateway.forecast.risk import Forecast, PlotForecast
from joulefed.gateway.mqtt.client import BrokerClient
from joulefed.gateway.mqtt.subscriber import create_client_id
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.runtime.timeouts import wait_for_event

EXPIRY_S = int(3 * RECORD_INTERVAL_S)
# Real seconds. Home Assistant subscribes to a state topic only after its start or its discovery message.
REPEAT_DELAY_S = 5.0
MAX_READABLE_LENGTH = 32
# The text None makes Home Assistant show the state as unknown.
_PERCENT_TEMPLATE = "{{ None if value_json.risk is none else (100 * value_json.risk) | round(1) }}"
_NUMBER_TEMPLATE = "{{ value_json.risk }}"

logger = structlog.get_logger()


def encode_topic_level(text: str) -> str:
    """Return `text` in the characters that discovery allows. A digest keeps changed texts distinct."""
    level = re.sub(r"[^A-Za-z0-9-]", "-", text)[:MAX_READABLE_LENGTH]
    return text if level == text else f"{level}_{blake3(text.encode()).hexdigest(4)}"


class ForecastPublisher:
    """The client's own thread runs the `_handle_*` callbacks."""

    def __init__(self, config: GatewayConfig, settings: ForecastMqttSettings) -> None:
        self.fault: ConnectionFault | None = None
        self._config = config
        self._settings = settings
        levels = [encode_topic_level(config.farm_id), encode_topic_level(config.gateway_id)]
        self._state_prefix = "/".join([settings.topic_prefix, *levels])
        self._node_id = "__".join(["joulefed", *levels])
        self._discovery_prefix = f"{settings.discovery_prefix}/sensor/{self._node_id}"
        self._status_topic = f"{settings.discovery_prefix}/status"
        topics = (f"{self._discovery_prefix}/+/config", self._status_topic)
        self._client = BrokerClient(settings, create_client_id(), is_persistent=False, topics=topics)
        self._client.on_fault = self._handle_fault
        self._client.on_subscribed = self._handle_subscription
        self._client.on_message = self._handle_message
        self._forecasts: Sequence[Forecast] | None = None
        self._retained: dict[str, bytes] = {}  # By topic: the discovery messages that the broker has.
        self._is_due = asyncio.Event()

    def set_forecasts(self, forecasts: Sequence[Forecast]) -> None:
        self._forecasts = forecasts
        self._is_due.set()

    async def publish_forecasts(self) -> None:
        """Publish each forecast, and repeat it for a new connection or subscriber, forever."""
        self._loop = asyncio.get_running_loop()
        self._client.start()
        try:
            while True:
                await self._is_due.wait()
                self._is_due.clear()
                self._publish_messages()
                await wait_for_event(self._is_due, REPEAT_DELAY_S)
                if not self._is_due.is_set():
                    self._publish_messages()
        finally:
            await asyncio.to_thread(self._client.stop)

    def _publish_messages(self) -> None:
        """QoS 0, because the client would queue other messages without a limit while the broker is down."""
        if self._forecasts is None:
            return
        discovery_messages = dict.fromkeys(self._retained, b"")
        states = {}
        for forecast in self._forecasts:
            for plot in forecast.plots:
                plot_level = encode_topic_level(plot.plot_id)
                object_id = f"{forecast.label_kind}__{plot_level}"
                state_topic = f"{self._state_prefix}/{forecast.label_kind}/{plot_level}"
                entity = self._describe_entity(forecast, plot, object_id, state_topic)
                discovery_messages[f"{self._discovery_prefix}/{object_id}/config"] = msgspec.json.encode(
                    entity
                )
                states[state_topic] = _encode_state(forecast, plot)
        for topic, payload in discovery_messages.items():
            if payload != self._retained.get(topic, b""):
                self._client.publish(topic, payload, retain=True)
        for topic, payload in states.items():
            self._client.publish(topic, payload)

    def _describe_entity(
        self, forecast: Forecast, plot: PlotForecast, object_id: str, state_topic: str
    ) -> dict[str, object]:
        kind = "" if forecast.label_kind == DEFAULT_LABEL_KIND else f" {forecast.label_kind}"
        entity: dict[str, object] = {
            "name": f"{plot.plot_id}{kind} {'risk' if forecast.is_probability else 'prediction'}",
            "unique_id": f"{self._node_id}__{object_id}",
            "state_topic": state_topic,
            "json_attributes_topic": state_topic,
            "value_template": _PERCENT_TEMPLATE if forecast.is_probability else _NUMBER_TEMPLATE,
            "state_class": "measurement",
            "expire_after": EXPIRY_S,
            "device": {
                "identifiers": [self._node_id],
                "name": f"{self._config.farm_id} {self._config.gateway_id}",
                "sw_version": __version__,
            },
            "origin": {"name": "joulefed", "sw_version": __version__},
        }
        if forecast.is_probability:
            entity["unit_of_measurement"] = "%"
        return entity

    def _handle_fault(self, fault: ConnectionFault) -> None:
        if self.fault is None or self.fault.cause is not fault.cause:
            logger.warning("forecast_broker_unavailable", **msgspec.to_builtins(fault))
        self.fault = fault

    def _handle_subscription(self, _topics: list[str]) -> None:
        self.fault = None
        self._loop.call_soon_threadsafe(self._record_connection)

    def _handle_message(self, _client: Client, _user: Any, message: MQTTMessage) -> None:
        self._loop.call_soon_threadsafe(self._record_message, message.topic, bytes(message.payload))

    def _record_connection(self) -> None:
        self._retained.clear()  # The broker may have lost them. Otherwise it sends them now.
        self._is_due.set()

    def _record_message(self, topic: str, payload: bytes) -> None:
        if topic == self._status_topic:
            self._is_due.set()
        elif payload:
            self._retained[topic] = payload
        else:
            self._retained.pop(topic, None)


def _encode_state(forecast: Forecast, plot: PlotForecast) -> bytes:
    state = {
        "plot_id": plot.plot_id,
        "risk": None if plot.is_stale else plot.risk,
        "age_s": plot.age_s,
        "model_name": forecast.model_name,
        "model_version": forecast.number,
    }
    return msgspec.json.encode(state)
