"""The subscription that fills the store of readings from the farm's MQTT broker."""

import asyncio
import time
from collections.abc import Iterable
from typing import Any

import numpy as np
import structlog
from blake3 import blake3
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.reasoncodes import ReasonCode

from joulefed.csv_files.ids import normalize_id
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import DEFAULT_TOPICS, MqttSettings
from joulefed.gateway.mqtt.client import BrokerClient
from joulefed.gateway.mqtt.uplinks import ChannelMapper, parse_uplink
from joulefed.gateway.store.readings import MAX_CLOCK_SKEW_S, ReadingsStore
from joulefed.learning.series import MAX_TIME_S, Readings

KEEPALIVE_S = 30
MAX_RECONNECT_DELAY_S = 4
WRITE_RETRY_INTERVAL_S = 1.0
LOG_INTERVAL_S = 3600.0  # An identical warning is logged once in this time.
MAX_WARNINGS_PER_INTERVAL = 200
MAX_DETAIL_LENGTH = 300

logger = structlog.get_logger()


class UplinkSubscriber:
    """A persistent MQTT 3.1.1 session. A message is acknowledged only after its reading is on disk.

    The client's own thread connects, reconnects and runs the `_handle_*` callbacks.
    """

    def __init__(self, settings: MqttSettings, session_name: str, store: ReadingsStore) -> None:
        self._settings = settings
        self._store = store
        self._mapper = ChannelMapper(store.channel_names, settings.fields)
        self._client = self._create_client(f"joulefed{blake3(session_name.encode()).hexdigest(7)}")
        self._sensor_ids: dict[str, str] = {}  # By normalize_id.
        # (message id, QoS) of the queued readings. A list belongs to one connection.
        self._unacknowledged: list[tuple[int, int]] = []
        self._has_messages = asyncio.Event()
        self._warnings: set[tuple[str, ...]] = set()
        self._warnings_expire_s = 0.0

    def set_sensors(self, sensor_ids: Iterable[str]) -> None:
        self._sensor_ids = {normalize_id(sensor_id): sensor_id for sensor_id in sensor_ids}

    async def receive_uplinks(self) -> None:
        """Store uplinks forever. One write commits all that arrived during the previous one."""
        self._loop = asyncio.get_running_loop()
        self._client.connect_async(self._settings.host, self._settings.effective_port, KEEPALIVE_S)
        self._client.loop_start()
        try:
            while True:
                await self._has_messages.wait()
                self._has_messages.clear()
                messages, count = self._unacknowledged, len(self._unacknowledged)
                while not await asyncio.to_thread(self._store.flush_queue):
                    await asyncio.sleep(WRITE_RETRY_INTERVAL_S)
                if messages is self._unacknowledged:  # Otherwise the broker delivers them again.
                    for message_id, qos in messages[:count]:
                        self._client.ack(message_id, qos)
                    del messages[:count]
        finally:
            self._client.disconnect()
            await asyncio.to_thread(self._client.loop_stop)

    def _create_client(self, client_id: str) -> Client:
        settings = self._settings
        client = BrokerClient(CallbackAPIVersion.VERSION2, client_id, clean_session=False, manual_ack=True)
        client.disable_logger()
        client.username_pw_set(settings.username, settings.password)
        client.reconnect_delay_set(1, MAX_RECONNECT_DELAY_S)
        if settings.authority:
            try:
                client.tls_set(str(settings.authority))
            except OSError as error:
                raise InputError(f"mqtt.authority={settings.authority}: {error}") from error
        client.on_connect = self._handle_connection
        client.on_connect_fail = lambda *_: self._warn_once("mqtt_unavailable", "the connection failed")
        client.on_error = lambda error: self._warn_once("mqtt_unavailable", repr(error))
        client.on_disconnect = self._handle_disconnection
        client.on_subscribe = self._handle_subscription
        client.on_message = self._handle_message
        return client

    def _handle_connection(self, client: Client, _user: Any, _flags: Any, reason: ReasonCode, _: Any) -> None:
        if reason.is_failure:
            self._warn_once("mqtt_unavailable", f"the broker refused the connection: {reason}")
        else:
            client.subscribe([(topic, 1) for topic in self._settings.topics])

    def _handle_disconnection(
        self, _client: Client, _user: Any, _flags: Any, reason: ReasonCode, _: Any
    ) -> None:
        self._unacknowledged = []
        if reason.is_failure:
            self._warn_once("mqtt_unavailable", "the connection was lost")

    def _handle_subscription(
        self, _client: Client, _user: Any, _id: int, reasons: list[ReasonCode], _: Any
    ) -> None:
        self._warnings.clear()
        topics = self._settings.topics
        for topic, reason in zip(topics, reasons, strict=False):
            if not reason.is_failure:
                logger.info("mqtt_subscribed", topic=topic)
            # The Things Stack refuses ChirpStack's topic.
            elif topics != DEFAULT_TOPICS or all(item.is_failure for item in reasons):
                self._warn_once("mqtt_subscription_refused", f"topic={topic!r}")

    def _handle_message(self, _client: Client, _user: Any, message: MQTTMessage) -> None:
        if message.qos == 0:  # The publisher's QoS bounds that of the subscription.
            self._warn_once(
                "uplinks_not_queued",
                "the broker sends with QoS 0, and so drops uplinks while the gateway is down: "
                "set qos = 1 in ChirpStack's [integration.mqtt], or upgrade_outgoing_qos in Mosquitto",
            )
        try:
            self._queue_uplink(bytes(message.payload))
        except Exception as error:  # The broker would resend the message forever, ahead of all later ones.
            self._warn_once("uplink_ignored", str(error) if isinstance(error, InputError) else repr(error))
        self._unacknowledged.append((message.mid, message.qos))
        self._loop.call_soon_threadsafe(self._has_messages.set)

    def _queue_uplink(self, payload: bytes) -> None:
        uplink = parse_uplink(payload)
        matches = (self._sensor_ids.get(normalize_id(name)) for name in (uplink.dev_eui, uplink.device_name))
        with translate_errors(InputError, f"device {uplink.dev_eui or uplink.device_name!r}"):
            if (sensor_id := next(filter(None, matches), None)) is None:
                raise InputError("not enrolled with `sensor import --mqtt`")
            if not 0 <= uplink.time_s <= MAX_TIME_S:
                raise InputError("its time is before 1970 or after 2106")
            values = np.array([self._mapper.extract_values(uplink.fields)], np.float32)
        if uplink.time_s > self._store.get_latest_time():
            self._warn_once(
                "uplink_ahead_of_clock",
                f"the network server's clock is over {MAX_CLOCK_SKEW_S} s ahead of the gateway's",
            )
        self._store.queue_readings(sensor_id, Readings(np.array([uplink.time_s]), values))

    def _warn_once(self, event: str, error: str) -> None:
        if (now_s := time.monotonic()) > self._warnings_expire_s:
            self._warnings, self._warnings_expire_s = set(), now_s + LOG_INTERVAL_S
        key = (event, error[:MAX_DETAIL_LENGTH])
        if key not in self._warnings and len(self._warnings) < MAX_WARNINGS_PER_INTERVAL:
            self._warnings.add(key)
            logger.warning(
                event, error=key[1], broker=f"{self._settings.host}:{self._settings.effective_port}"
            )
