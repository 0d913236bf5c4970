"""paho's client, changed so that it names the cause of each failure and survives any packet."""

from collections.abc import Callable
from typing import Any

from paho.mqtt.client import Client, ConnectFlags
from paho.mqtt.enums import CallbackAPIVersion, MQTTErrorCode
from paho.mqtt.reasoncodes import ReasonCode

from joulefed.errors import translate_errors
from joulefed.gateway.config import DEFAULT_TOPICS, BrokerSettings, MqttSettings
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause, classify_error
from joulefed.gateway.mqtt.uplinks import MAX_MESSAGE_BYTES

KEEPALIVE_S = 30
MAX_RECONNECT_DELAY_S = 4
# After the longest topic and a message id, a truncated payload still exceeds MAX_MESSAGE_BYTES.
MAX_PACKET_BYTES = MAX_MESSAGE_BYTES + 2**17


class BrokerClient(Client):
    """Between `start` and `stop`, its own thread connects, subscribes, reconnects and runs the callbacks."""

    on_fault: Callable[[ConnectionFault], None]
    on_subscribed: Callable[[list[str]], None]  # With the topics that the broker accepted.
    on_closed: Callable[[bool], None]  # With True if the broker accepted the connection, and closed it.

    def __init__(
        self, settings: BrokerSettings, client_id: str, is_persistent: bool, topics: tuple[str, ...] = ()
    ) -> None:
        """Unless `is_persistent`, the client acknowledges by itself, and leaves no session behind.

        A broker may replace `client_id` by the user's name. A clean session would then discard the gateway's
        queue, so the client requests one only after the broker has found no session for it.
        `topics` are for settings that have none.
        """
        super().__init__(CallbackAPIVersion.VERSION2, client_id, clean_session=False, manual_ack=True)
        self._is_persistent = is_persistent
        self._settings = settings
        self._topics = settings.topics if isinstance(settings, MqttSettings) else topics
        self._has_answer = self._has_fault = False  # On the present connection.
        self.is_session_resumed = False  # As the newest CONNACK states.
        self.disable_logger()
        self.username_pw_set(settings.username, settings.password)
        self.reconnect_delay_set(1, MAX_RECONNECT_DELAY_S)
        if settings.authority:
            with translate_errors(OSError, f"{settings.table_name}.authority={settings.authority}"):
                self.tls_set(str(settings.authority))
        self.on_closed = lambda _: None
        self.on_connect = self._subscribe_to_topics
        self.on_subscribe = self._check_subscription
        self.on_disconnect = self._report_disconnection

    def start(self) -> None:
        self.connect_async(self._settings.host, self._settings.effective_port, KEEPALIVE_S)
        self.loop_start()

    def stop(self) -> None:
        self.disconnect()
        self.loop_stop()

    def set_client_id(self, client_id: str) -> None:
        """Use `client_id` from the next connection on."""
        self._client_id = client_id.encode()

    def reconnect(self) -> MQTTErrorCode:
        """Report the exception, which paho discards."""
        self._has_answer = self._has_fault = False
        try:
            return super().reconnect()
        except OSError as error:
            self._report_fault(classify_error("broker", str(error)))
            raise

    def _loop(self, timeout: float = 1.0) -> MQTTErrorCode:
        """Reconnect after an exception of a callback or of paho's parser."""
        try:
            return super()._loop(timeout)
        except Exception as error:
            self._report_fault(classify_error("broker", repr(error)))
            return self._loop_rc_handle(MQTTErrorCode.MQTT_ERR_PROTOCOL)

    def _sock_recv(self, bufsize: int) -> bytes:
        """Truncate a large packet. MQTT 3.1.1 permits 256 MiB, and a client cannot state a lower limit."""
        del self._in_packet["packet"][MAX_PACKET_BYTES:]
        return super()._sock_recv(min(bufsize, MAX_PACKET_BYTES))

    def _report_fault(self, fault: ConnectionFault) -> None:
        if fault.cause is FaultCause.CLOSED and not self._has_answer:
            table = self._settings.table_name
            fix = f"check {table}.port, and set {table}.authority exactly if that port uses TLS"
            fault = ConnectionFault(fault.cause, f"no answer in MQTT: {fault.error}", fix)
        self._has_fault = True
        self.on_fault(fault)

    def _subscribe_to_topics(
        self, _client: Client, _user: Any, flags: ConnectFlags, reason: ReasonCode, _: Any
    ) -> None:
        self._has_answer, self.is_session_resumed = True, flags.session_present
        if reason.is_failure:
            error = f"the broker refused the connection: {reason}"
            fix = f"check {self._settings.table_name}.username and its password"
            self._report_fault(ConnectionFault(FaultCause.LOGIN_REFUSED, error, fix))
        elif not (self._is_persistent or self._clean_session or flags.session_present):
            self._clean_session = True
            self.manual_ack_set(False)
            self.reconnect()
        else:
            self.subscribe([(topic, 1) for topic in self._topics])

    def _check_subscription(
        self, _client: Client, _user: Any, _id: int, reasons: list[ReasonCode], _: Any
    ) -> None:
        topics = self._topics
        accepted = [topic for topic, reason in zip(topics, reasons, strict=False) if not reason.is_failure]
        refused = [topic for topic in topics if topic not in accepted]
        # The Things Stack refuses ChirpStack's topic.
        if refused and not (accepted and topics == DEFAULT_TOPICS):
            error = f"the broker refused topic={refused[0]!r}"
            fix = f"check the topics of [{self._settings.table_name}] and the user's rights"
            self.on_fault(ConnectionFault(FaultCause.SUBSCRIPTION_REFUSED, error, fix))
        else:
            self.on_subscribed(accepted)

    def _report_disconnection(
        self, _client: Client, _user: Any, _flags: Any, reason: ReasonCode, _: Any
    ) -> None:
        is_unexplained, is_timeout = reason.is_failure and not self._has_fault, reason == "Keep alive timeout"
        if is_unexplained:
            error = "no response from the broker" if is_timeout else "the broker closed the connection"
            self._report_fault(classify_error("broker", error))
        self.on_closed(self._has_answer and is_unexplained and not is_timeout)
