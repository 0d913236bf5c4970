"""The subscription that fills the store of readings from the farm's MQTT broker.

The session is persistent, and a message is acknowledged only after its readings are on disk. The broker knows
the session by its client id, and gives it to whoever connected last. Two gateways with one id would each get
half of the uplinks. A random id would lose the queued uplinks with the gateway's disk. So the id is derived
from the cluster, the names and the data directory's path, which a replacement shares.

So does a clone on another machine. That shows as connections which the broker closes again and again. A bad
link looks the same, so a second connection with a random id is opened as a control. Only if that one stays up
does the gateway take a random id for good. That abandons the session, so it must have no backlog, and the
control connection must receive the uplinks until the new session exists. A queued uplink that the control
connection has received too is no backlog: the queue is in order, so it has received all later ones.

A slow gateway can have a backlog for any length of time. So every closure by the broker opens the control
connection, and it runs until the closures have ended and it has caught up with the session. Timing says
nothing about such a gateway's closures. It takes a new id once they have repeatedly made it skip uplinks.
"""

import asyncio
import math
import re
import secrets
import sqlite3
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import msgspec
import structlog
from blake3 import blake3
from paho.mqtt.client import Client, MQTTMessage, topic_matches_sub

from joulefed.csv_files.ids import normalize_id
from joulefed.errors import InputError
from joulefed.gateway import wall_clock
from joulefed.gateway.config import DEFAULT_TOPICS, GatewayConfig, MqttSettings
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause
from joulefed.gateway.mqtt.client import BrokerClient
from joulefed.gateway.mqtt.frames import record_frame
from joulefed.gateway.mqtt.mapping import ChannelMapper
from joulefed.gateway.mqtt.pending_values import PendingValues
from joulefed.gateway.mqtt.skipped_uplinks import SkipDetector
from joulefed.gateway.mqtt.uplinks import Uplink, identify_device, parse_uplink
from joulefed.gateway.store import outbox
from joulefed.gateway.store.database import read_format_version
from joulefed.gateway.store.readings import MAX_CLOCK_SKEW_S, ReadingsStore
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.state_files import read_state_file
from joulefed.runtime.timeouts import wait_for_event

FILE_NAME = "mqtt.json"
ID_FILE_PREFIX = "client-id-"
RELEASE_0_2_0_OUTBOX_VERSION = 2
WRITE_RETRY_INTERVAL_S = 1.0
CHECK_INTERVAL_S = 60.0
MAX_SILENCE_S = 2 * 3600.0
LOG_INTERVAL_S = 3600.0  # An identical warning is logged once in this time.
MAX_WARNINGS_PER_INTERVAL = 200  # Per event, without those about an enrolled sensor.
MAX_WARNINGS_PER_SENSOR = 20
MAX_DETAIL_LENGTH = 300
# This many subscriptions in a row that the broker ends so soon mean that another client has the same id.
TAKEOVER_COUNT = 3
TAKEOVER_INTERVAL_S = 6.0
CONTROL_TIMEOUT_S = 60.0  # The age of a subscription from which the control connection may end.
MAX_CONTROL_HASH_COUNT = 100_000
_SHARE_PREFIX = re.compile(r"^\$(?:share/[^/]+|queue)/")  # Of a filter. A message's topic lacks it.

logger = structlog.get_logger()


class SessionState(msgspec.Struct):
    client_id: Annotated[str, msgspec.Meta(pattern=r"^\w{1,23}$")]
    mappings_digest: str = ""  # Of the settings under which `bindings` were made.
    bindings: dict[str, str] = {}  # Of `ChannelMapper`.
    topics: list[str] = []  # Those that the broker's session may have, also from earlier settings.
    checksum: str = ""  # Empty in a file of release 0.3.0.

    def compute_checksum(self) -> str:
        return blake3(msgspec.json.encode((self.client_id, self.bindings, self.topics))).hexdigest(8)


def create_client_id() -> str:
    return f"joulefed{secrets.token_hex(7)}"


class SessionFile:
    """`mqtt.json`, and an empty file whose name has the client id, which survives any damage to contents."""

    def __init__(self, config: GatewayConfig) -> None:
        self._path = config.data_directory / FILE_NAME
        stored = read_state_file(self._path, SessionState)
        if stored and stored.checksum not in ("", stored.compute_checksum()):
            stored = None
        self.state = stored or SessionState(self._derive_client_id(config))
        self._content = b""
        if id_path := self._find_id_file():
            self._content = msgspec.json.encode(stored)
            self.state.client_id = id_path.name.removeprefix(ID_FILE_PREFIX)

    def _find_id_file(self) -> Path | None:
        return min(self._path.parent.glob(f"{ID_FILE_PREFIX}*"), default=None)

    def _derive_client_id(self, config: GatewayConfig) -> str:
        digest = blake3(f"{config.farm_id}/{config.gateway_id}".encode())
        # An upgraded gateway keeps the id of release 0.2.0, under which the broker has queued its uplinks.
        if not self._is_from_release_0_2_0():
            digest.update(bytes(config.data_directory.resolve()))
            with suppress(OSError):  # The backhaul reports that error.
                digest.update(config.tls.authority.read_bytes())
        return f"joulefed{digest.hexdigest(7)}"

    def _is_from_release_0_2_0(self) -> bool:
        """Return True if the directory has an outbox of that release, and no file of a later one."""
        if self._path.exists() or self._path.with_name(wall_clock.FILE_NAME).exists():
            return False
        uri = f"{self._path.with_name(outbox.FILE_NAME).resolve().as_uri()}?mode=rw"
        with suppress(sqlite3.Error), closing(sqlite3.connect(uri, uri=True)) as connection:
            return read_format_version(connection) <= RELEASE_0_2_0_OUTBOX_VERSION
        return False

    async def save_changes(self) -> None:
        state = msgspec.structs.replace(
            self.state, bindings=self.state.bindings.copy()
        )  # Another thread adds.
        state.checksum = state.compute_checksum()
        if (content := msgspec.json.encode(state)) != self._content:
            with suppress(OSError):  # The next call tries again.
                await asyncio.to_thread(self._write_files, content)
                self._content = content

    def _write_files(self, content: bytes) -> None:
        id_path = self._path.with_name(ID_FILE_PREFIX + self.state.client_id)
        if earlier_path := self._find_id_file():
            earlier_path.replace(id_path)
        id_path.touch(mode=0o600)  # The next line syncs the directory.
        replace_file(self._path, content)


class UplinkSubscriber:
    """The client's own thread runs the `_handle_*` callbacks."""

    def __init__(self, settings: MqttSettings, session: SessionFile, store: ReadingsStore) -> None:
        self._settings = settings
        self._session = session
        self._store = store
        digest = blake3(msgspec.json.encode((settings.fields, settings.device_types))).hexdigest(8)
        if digest != session.state.mappings_digest:
            session.state.mappings_digest, session.state.bindings = digest, {}
        session.state.topics = sorted({*(session.state.topics or DEFAULT_TOPICS), *settings.topics})
        self._mapper = ChannelMapper(store.channel_names, settings, session.state.bindings)
        self._client = client = BrokerClient(settings, session.state.client_id, is_persistent=True)
        client.on_fault = self._handle_fault
        client.on_subscribed = self._handle_subscription
        client.on_closed = self._handle_disconnection
        client.on_message = self._handle_message
        self._sensor_ids: dict[str, list[str]] = {}  # By normalize_id.
        self._pending_values = PendingValues(store)
        # (message id, QoS) of the queued readings. A list belongs to one connection.
        self._unacknowledged: list[tuple[int, int]] = []
        self._has_deferred_messages = False  # They arrived while no sensor was enrolled.
        self._has_changes = asyncio.Event()
        self._warnings: dict[tuple[str, str], set[str]] = defaultdict(set)  # By event and sensor.
        self._warnings_expire_s = 0.0
        self._connection_fault: ConnectionFault | None = None
        self._subscribed_at_s: float | None = None
        self._takeover_count = 0
        self._control_client: BrokerClient | None = None
        self._is_control_needed = self._is_control_subscribed = False
        self._control_message_at_s = -math.inf
        self._session_hashes: set[int] = set()  # Of this connection's messages, while the control one runs.
        self._queued_hashes: set[int] = set()  # Of the messages that came ahead of this connection's SUBACK.
        self._control_hashes: set[int] = set()  # Of the messages since the control connection's SUBACK.
        self._skip_detector = SkipDetector()  # Since the control connection's SUBACK.
        self._new_client_id: str | None = None  # In use, but stored only once it has a subscription.
        self._started_at_s = time.monotonic()
        self._stored_at_s: dict[str, float] = {}  # By sensor.
        self._sensor_errors: dict[str, str] = {}  # Of the sensors that send uplinks, but no readings.
        self._last_error = ""

    def set_sensors(self, sensor_ids: Iterable[str]) -> None:
        by_key: dict[str, list[str]] = {}
        for sensor_id in sensor_ids:
            by_key.setdefault(normalize_id(sensor_id), []).append(sensor_id)
        self._sensor_ids = by_key
        if self._has_deferred_messages:
            self._has_changes.set()
        for sensor_id in set(self._sensor_errors).difference(*by_key.values()):
            self._sensor_errors.pop(sensor_id, None)

    def find_fault(self) -> ConnectionFault | None:
        return self._connection_fault or self._find_delivery_fault()

    async def receive_uplinks(self) -> None:
        """Store uplinks forever. One write commits all that arrived during the previous one."""
        self._loop = asyncio.get_running_loop()
        truncation_count = self._store.truncation_count
        self._client.start()
        try:
            while True:
                await wait_for_event(self._has_changes, CHECK_INTERVAL_S)
                self._has_changes.clear()
                messages, count = self._unacknowledged, len(self._unacknowledged)
                while not await asyncio.to_thread(self._store.flush_queue):
                    await asyncio.sleep(WRITE_RETRY_INTERVAL_S)
                has_first_sensors = self._has_deferred_messages and bool(self._sensor_ids)
                if truncation_count != self._store.truncation_count or has_first_sensors:
                    # Rows of these messages may be lost. A new connection gets them again.
                    await asyncio.to_thread(self._client.stop)
                    truncation_count, self._unacknowledged = self._store.truncation_count, []
                    self._has_deferred_messages = False
                    self._client.start()
                elif messages is self._unacknowledged:  # Otherwise the broker delivers them again.
                    for message_id, qos in messages[:count]:
                        self._client.ack(message_id, qos)
                    del messages[:count]
                if (fault := self.find_fault()) and fault.cause is FaultCause.NO_UPLINKS:
                    self._warn_once("mqtt_silent", **msgspec.to_builtins(fault))
                await self._session.save_changes()
                if self._subscribed_at_s is not None and not self._is_subscription_new():
                    self._takeover_count = 0
                if self._is_control_needed and self._is_control_redundant():
                    self._is_control_needed = False
                await self._switch_control_client(self._is_control_needed)
        finally:
            await asyncio.to_thread(self._client.stop)
            await self._switch_control_client(is_needed=False)

    async def _switch_control_client(self, is_needed: bool) -> None:
        """It also receives the uplinks that go to the other gateway meanwhile."""
        if is_needed and self._control_client is None:
            # As a member of a shared subscription, it would take uplinks away from the session.
            topics = tuple(_SHARE_PREFIX.sub("", topic) for topic in self._settings.topics)
            settings = msgspec.structs.replace(self._settings, topics=topics)
            self._control_client = client = BrokerClient(settings, create_client_id(), is_persistent=False)
            client.on_fault = self._handle_control_fault
            client.on_subscribed = self._handle_control_subscription
            client.on_message = self._handle_message
            client.start()
        elif not is_needed and self._control_client:
            await asyncio.to_thread(self._control_client.stop)
            self._control_client, self._is_control_subscribed = None, False

    def _is_subscription_new(self) -> bool:
        return time.monotonic() < (self._subscribed_at_s or -math.inf) + TAKEOVER_INTERVAL_S

    def _is_control_redundant(self) -> bool:
        """Return True if the session is stable, and gets all that is still queued for the control client."""
        cutoff_s = time.monotonic() - CONTROL_TIMEOUT_S
        return (self._subscribed_at_s or math.inf) < cutoff_s and (
            self._control_message_at_s < cutoff_s or not self._session_hashes.isdisjoint(self._control_hashes)
        )

    def _handle_control_subscription(self, _: list[str]) -> None:
        self._skip_detector = SkipDetector()
        self._control_hashes, self._is_control_subscribed = set(), True

    def _handle_control_fault(self, _: ConnectionFault) -> None:
        self._takeover_count, self._is_control_needed, self._is_control_subscribed = 0, False, False
        self._loop.call_soon_threadsafe(self._has_changes.set)

    def _find_delivery_fault(self) -> ConnectionFault | None:
        silence_s = time.monotonic() - max(self._stored_at_s.copy().values(), default=self._started_at_s)
        errors = list(self._sensor_errors.values())
        if error := min(errors, default=self._last_error if silence_s > MAX_SILENCE_S else ""):
            return ConnectionFault(FaultCause.UPLINKS_IGNORED, error, "read `uplink_ignored` in the log")
        if silence_s > MAX_SILENCE_S:
            error = f"no uplink has arrived for {MAX_SILENCE_S / 3600:g} hours"
            fix = "check the network server, mqtt.topics, and that the broker lets this user read them"
            return ConnectionFault(FaultCause.NO_UPLINKS, error, fix)
        return None

    def _handle_fault(self, fault: ConnectionFault) -> None:
        self._connection_fault = fault
        is_refusal = fault.cause is FaultCause.SUBSCRIPTION_REFUSED
        event = "mqtt_subscription_refused" if is_refusal else "mqtt_unavailable"
        self._warn_once(event, **msgspec.to_builtins(fault))

    def _handle_subscription(self, topics: list[str]) -> None:
        if client_id := self._new_client_id:
            self._new_client_id = None
            if self._takeover_count != TAKEOVER_COUNT:  # The control connection has failed since.
                self._client.set_client_id(self._session.state.client_id)
                self._unacknowledged = []
                self._client.reconnect()
                return
            self._warn_once(
                "mqtt_client_id_changed", "another client had the same id, as a copied gateway has"
            )
            self._session.state.client_id, self._skip_detector = client_id, SkipDetector()
            self._loop.call_soon_threadsafe(self._has_changes.set)
        self._connection_fault, self._subscribed_at_s = None, time.monotonic()
        self._warnings.clear()
        for topic in topics:
            logger.info("mqtt_subscribed", topic=topic)

    def _handle_disconnection(self, is_closed_by_broker: bool) -> None:
        self._unacknowledged = []
        is_takeover = is_closed_by_broker and self._is_subscription_new()
        has_backlog = not self._queued_hashes <= self._control_hashes
        if is_closed_by_broker:  # Also ahead of the SUBACK, which a backlog delays.
            self._is_control_needed = True
        earlier_count = self._takeover_count if self._is_control_subscribed and not has_backlog else 0
        self._subscribed_at_s, self._queued_hashes, self._session_hashes = None, set(), set()
        self._takeover_count = earlier_count + 1 if is_takeover else 0
        if not self._client.is_session_resumed:  # The broker has discarded the queue itself.
            self._skip_detector = SkipDetector()
        self._skip_detector.record_disconnection()
        if is_closed_by_broker and self._has_repeated_skips():
            self._takeover_count = TAKEOVER_COUNT
        self._new_client_id = create_client_id() if self._takeover_count == TAKEOVER_COUNT else None
        self._client.set_client_id(self._new_client_id or self._session.state.client_id)
        self._loop.call_soon_threadsafe(self._has_changes.set)

    def _has_repeated_skips(self) -> bool:
        # While a member of a shared subscription is disconnected, the others get its uplinks.
        if any(map(_SHARE_PREFIX.match, self._settings.topics)):
            return False
        skip_count = self._skip_detector.count_skips()
        return skip_count >= TAKEOVER_COUNT and self._is_control_subscribed

    def _record_message_hash(self, client: Client, message: MQTTMessage) -> None:
        payload_hash = hash(bytes(message.payload))
        if client is not self._client:
            if message.qos:
                self._skip_detector.record_control_message(payload_hash)
            self._control_message_at_s = time.monotonic()
            _add_recent_hash(self._control_hashes, payload_hash)
            return
        if self._is_control_needed:
            _add_recent_hash(self._session_hashes, payload_hash)
            if message.qos:
                self._skip_detector.record_session_message(payload_hash)
        if self._subscribed_at_s is None and len(self._queued_hashes) <= MAX_CONTROL_HASH_COUNT:
            self._queued_hashes.add(payload_hash)

    def _handle_message(self, client: Client, _user: Any, message: MQTTMessage) -> None:
        if not message.retain:
            self._record_message_hash(client, message)
        if message.qos == 0:  # The publisher's QoS bounds that of the subscription.
            self._warn_once(
                "uplinks_not_queued",
                "the broker sends with QoS 0, and so drops uplinks while the gateway is down: "
                "set qos = 1 in ChirpStack's [integration.mqtt], or upgrade_outgoing_qos in Mosquitto",
            )
        # A gateway that has lost `farm.sqlite` must not drain the broker's queue before the sensors' import.
        is_deferred = not self._sensor_ids
        try:
            self._route_message(client, message.topic, bytes(message.payload))
        except Exception as error:  # The broker would resend the message forever, ahead of all later ones.
            self._record_ignored(str(error) if isinstance(error, InputError) else repr(error))
        if client is self._client and message.qos:
            if is_deferred:
                self._has_deferred_messages = True
            else:
                self._unacknowledged.append((message.mid, message.qos))
        self._loop.call_soon_threadsafe(self._has_changes.set)

    def _route_message(self, client: Client, topic: str, payload: bytes) -> None:
        if not _select_filters(
            self._settings.topics, topic
        ):  # The session outlasts a change of that setting.
            if filters := _select_filters(self._session.state.topics, topic):
                client.unsubscribe(filters)
            raise InputError(f"mqtt.topics excludes topic={topic!r}")
        names = [name for name in identify_device(topic, payload) if name]
        prefix, sensor_ids = f"device {names[0]!r}: " if names else "", self._find_sensors(names)
        try:
            uplink = parse_uplink(payload)
            if not sensor_ids:
                raise InputError("not enrolled with `sensor import --mqtt`")
            if len(sensor_ids) > 1:
                raise InputError(
                    f"it could be any of {sensor_ids}: enroll it by its exact name or its DevEUI"
                )
            self._queue_uplink(sensor_ids[0], uplink)
        except InputError as error:
            for sensor_id in sensor_ids or [""]:
                self._record_ignored(f"{prefix}{error}", sensor_id)

    def _find_sensors(self, names: list[str]) -> list[str]:
        """Return the sensor with the first of `names` that is enrolled, or else its other spellings."""
        for name in names:
            if sensor_ids := self._sensor_ids.get(normalize_id(name)):
                return [name] if name in sensor_ids else sensor_ids
        return []

    def _queue_uplink(self, sensor_id: str, uplink: Uplink) -> None:
        """Queue the usable values, and then raise InputError if there are none, or others."""
        # The network server may run on this machine, with its clock.
        uplink = uplink._replace(time_s=self._store.wall_clock.correct_past_time(uplink.time_s))
        uplink = uplink._replace(time_s=record_frame(self._store, sensor_id, uplink))
        record_value = partial(self._pending_values.record_value, sensor_id, uplink.device_type)
        if (samples := self._mapper.extract_samples(uplink, record_value)) is None:
            self._sensor_errors.pop(sensor_id, None)
            return
        if len(samples.readings.times_s):
            self._store.queue_readings(sensor_id, samples.readings)
            self._stored_at_s[sensor_id], self._last_error = time.monotonic(), ""
            self._sensor_errors.pop(sensor_id, None)
        if uplink.time_s > self._store.get_latest_time():
            self._warn_once(
                "uplink_ahead_of_clock",
                f"the network server's clock is over {MAX_CLOCK_SKEW_S} s ahead of the gateway's",
            )
        if samples.errors:
            raise InputError(samples.errors[0])

    def _record_ignored(self, error: str, sensor_id: str = "") -> None:
        self._last_error = error[:MAX_DETAIL_LENGTH]
        self._warn_once("uplink_ignored", error, sensor_id)
        # Many devices also send status uplinks between their readings.
        if sensor_id and time.monotonic() - self._stored_at_s.get(sensor_id, -math.inf) > MAX_SILENCE_S:
            self._sensor_errors[sensor_id] = self._last_error

    def _warn_once(self, event: str, error: str, sensor_id: str = "", **fields: str) -> None:
        if (now_s := time.monotonic()) > self._warnings_expire_s:
            self._warnings.clear()
            self._warnings_expire_s = now_s + LOG_INTERVAL_S
        error, logged = error[:MAX_DETAIL_LENGTH], self._warnings[event, sensor_id]
        limit = MAX_WARNINGS_PER_SENSOR if sensor_id else MAX_WARNINGS_PER_INTERVAL
        if error in logged or len(logged) > limit:
            return
        logged.add(error)
        if len(logged) > limit:
            subject = f"sensor_id={sensor_id!r}" if sensor_id else "no enrolled sensor"
            event, error = "warnings_suppressed", f"over {limit} of {event} in this hour concern {subject}"
        logger.warning(
            event, error=error, broker=f"{self._settings.host}:{self._settings.effective_port}", **fields
        )


def _add_recent_hash(hashes: set[int], payload_hash: int) -> None:
    if len(hashes) >= MAX_CONTROL_HASH_COUNT:
        hashes.clear()
    hashes.add(payload_hash)


def _select_filters(filters: Iterable[str], topic: str) -> list[str]:
    return [item for item in filters if topic_matches_sub(_SHARE_PREFIX.sub("", item), topic)]
