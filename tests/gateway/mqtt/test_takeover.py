"""Closed connections never make a gateway abandon a session that has queued uplinks."""

import asyncio

import pytest
from paho.mqtt.client import ConnectFlags, MQTTMessage
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.reasoncodes import ReasonCode

from joulefed.gateway.config import MqttSettings
from joulefed.gateway.mqtt.client import BrokerClient
from joulefed.gateway.mqtt.subscriber import TAKEOVER_COUNT
from joulefed.gateway.store import readings as readings_module
from tests.gateway.mqtt.test_subscriber import build_uplink, select_events, start_gateway, wait_for_offsets
from tests.gateway.mqtt.test_subscriber import events as events
from tests.gateway.mqtt.test_subscriber import port as port
from tests.gateway.store.test_writes import raise_disk_full
from tests.support.mqtt import Broker
from tests.support.waiting import wait_until


async def test_queue_outlasts_broker_restarts_during_a_full_disk(farm, tmp_path, port, events, monkeypatch):
    with Broker(tmp_path, port) as broker:
        gateway = await start_gateway(farm, port, topics=("application/#",))
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        with monkeypatch.context() as patch:
            patch.setattr(readings_module, "_measure_used_bytes", raise_disk_full)
            broker.publish_messages(map(build_uplink, range(100)))
            await wait_until(lambda: select_events(events, "readings_not_stored"))
            for _ in range(TAKEOVER_COUNT):
                events.clear()
                broker.stop()
                broker.start()
                await wait_until(lambda: select_events(events, "mqtt_subscribed"))
                assert not select_events(events, "mqtt_client_id_changed")
        await wait_for_offsets(gateway, list(range(100)))


@pytest.mark.parametrize("fault", [None, "backlog", "no_control_client", "outage"])
async def test_client_id_changes_only_if_the_control_client_covers_the_session(farm, monkeypatch, fault):
    for name in ("start", "reconnect"):
        monkeypatch.setattr(BrokerClient, name, lambda _: None)
    subscriber = farm.create_gateway(mqtt=MqttSettings())._subscriber
    subscriber._loop = asyncio.get_running_loop()
    client, state = subscriber._client, subscriber._session.state
    original_id = state.client_id
    await subscriber._switch_control_client(is_needed=True)
    if fault != "no_control_client":
        subscriber._control_client.on_subscribed([])
    for _ in range(TAKEOVER_COUNT):
        if fault == "backlog":
            client.on_message(client, None, MQTTMessage(topic=b"other"))
        client.on_subscribed([])
        client.on_closed(True)
    if fault == "outage":
        subscriber._control_client.on_fault(None)
    client.on_subscribed([])
    assert (state.client_id != original_id) == (fault is None)
    assert client._client_id == state.client_id.encode()


async def test_control_client_runs_while_a_backlog_delays_the_change_of_id(farm, monkeypatch):
    for name in ("start", "stop"):
        monkeypatch.setattr(BrokerClient, name, lambda _: None)
    subscriber = farm.create_gateway(mqtt=MqttSettings())._subscriber
    client, state = subscriber._client, subscriber._session.state
    original_id = state.client_id
    task = asyncio.create_task(subscriber.receive_uplinks())
    await asyncio.sleep(0)
    try:
        for _ in range(2 * TAKEOVER_COUNT):
            client.on_message(client, None, MQTTMessage(topic=b"other"))
            client.on_subscribed([])
            client.on_closed(True)
            await wait_until(lambda: subscriber._control_client, 5)
            subscriber._control_client.on_subscribed([])
        assert state.client_id == original_id
    finally:
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("gap", [None, "older_uplink", "retained", "control_reconnection"])
async def test_uplinks_that_the_control_client_received_are_no_backlog(farm, monkeypatch, gap):
    monkeypatch.setattr(BrokerClient, "start", lambda _: None)
    subscriber = farm.create_gateway(mqtt=MqttSettings())._subscriber
    subscriber._loop = asyncio.get_running_loop()
    client, state = subscriber._client, subscriber._session.state
    original_id = state.client_id
    await subscriber._switch_control_client(is_needed=True)
    control_client = subscriber._control_client
    control_client.on_subscribed([])
    for index in range(TAKEOVER_COUNT):
        message = MQTTMessage(topic=b"other")
        message.payload = bytes([index])
        client.on_message(client, None, message)
        if gap == "older_uplink":
            client.on_message(client, None, MQTTMessage(topic=b"other"))
        client.on_subscribed([])
        message.retain = gap == "retained"
        control_client.on_message(control_client, None, message)
        if gap == "control_reconnection":
            control_client.on_subscribed([])
        client.on_closed(True)
    client.on_subscribed([])
    assert (state.client_id != original_id) == (gap is None)


SKIPPING_CONNECTIONS = ["ab", "de", "gh", "jk"]
# Each letter is an uplink. The control connection receives "a" to "m" unless `control` says otherwise.
SKIP_CASES = {
    "closures_ahead_of_suback": {"is_clone": True},
    "slow_reconnections": {"subscription_age_s": 7.0, "is_clone": True},
    "clone_with_redelivery": {"connections": ["ab", "bc", "e", "", "g", "i"], "is_clone": True},
    "clone_ahead_of_control": {"connections": ["a", "c", "e", "gxy"], "is_clone": True},
    "bad_link": {"connections": ["abc", "bcd", "", "efg", "hi", "jk"], "subscription_age_s": 7.0},
    "two_skips": {"connections": ["ab", "de", "gh", "ij"]},
    "full_broker_queue": {"connections": ["a", "ce", "gi", "km"]},
    "backlog_with_repeated_payloads": {"connections": ["aw", "cx", "ey", "gz"]},
    "control_connection_lost_uplinks": {"control": "abcdefgijk"},
    "qos_0": {"qos": 0},
    "discarded_session": {"is_session_resumed": False},
    "shared_subscription": {"topic": "$share/farm/#"},
}


@pytest.mark.parametrize("case", SKIP_CASES.values(), ids=SKIP_CASES)
async def test_slow_clone_is_recognized_by_the_uplinks_that_it_takes(farm, monkeypatch, case):
    def deliver_uplinks(receiver, letters):
        for letter in letters:
            message = MQTTMessage(topic=b"other")
            message.payload, message.qos = letter.encode(), case.get("qos", 1)
            receiver.on_message(receiver, None, message)

    monkeypatch.setattr(BrokerClient, "start", lambda _: None)
    subscriber = farm.create_gateway(mqtt=MqttSettings(topics=(case.get("topic", "#"),)))._subscriber
    subscriber._loop = asyncio.get_running_loop()
    client, state = subscriber._client, subscriber._session.state
    original_id, flags = state.client_id, ConnectFlags(case.get("is_session_resumed", True))
    client.on_closed(True)
    await subscriber._switch_control_client(is_needed=True)
    subscriber._control_client.on_subscribed([])
    deliver_uplinks(subscriber._control_client, case.get("control", "abcdefghijklm"))
    for letters in case.get("connections", SKIPPING_CONNECTIONS):
        client.on_connect(client, None, flags, ReasonCode(PacketTypes.CONNACK), None)
        deliver_uplinks(client, letters)
        if subscription_age_s := case.get("subscription_age_s"):
            client.on_subscribed([])
            subscriber._subscribed_at_s -= subscription_age_s
        client.on_closed(True)
    client.on_subscribed([])
    assert (state.client_id != original_id) == case.get("is_clone", False)


@pytest.fixture
async def running_subscriber(farm, monkeypatch):
    """A subscriber whose clients have no connections, and whose topic is shared."""
    for name in ("start", "stop"):
        monkeypatch.setattr(BrokerClient, name, lambda _: None)
    subscriber = farm.create_gateway(mqtt=MqttSettings(topics=("$share/farm/application/#",)))._subscriber
    task = asyncio.create_task(subscriber.receive_uplinks())
    await asyncio.sleep(0)
    yield subscriber
    task.cancel()
    await asyncio.wait([task])


async def wait_for_iteration(subscriber):
    """Return after `receive_uplinks` has run one complete iteration."""
    for _ in range(2):
        subscriber._has_changes.set()
        await wait_until(lambda: not subscriber._has_changes.is_set())


@pytest.mark.parametrize("subscription_age_s", [None, 7.0, 3600.0])
async def test_control_client_covers_early_and_late_closures(running_subscriber, subscription_age_s):
    subscriber, client = running_subscriber, running_subscriber._client
    original_id = client._client_id
    for _ in range(TAKEOVER_COUNT):
        if subscription_age_s:
            client.on_subscribed([])
            subscriber._subscribed_at_s -= subscription_age_s
        client.on_closed(True)
        await wait_for_iteration(subscriber)
        assert subscriber._control_client
        assert client._client_id == original_id
    assert subscriber._control_client._settings.topics == ("application/#",)


@pytest.mark.parametrize("ending", ["caught_up", "idle", "fault"])
async def test_control_client_runs_until_its_queue_is_delivered(running_subscriber, ending):
    subscriber, client = running_subscriber, running_subscriber._client
    older, newer = MQTTMessage(topic=b"other"), MQTTMessage(topic=b"other")
    newer.payload = b"newer"
    client.on_subscribed([])
    client.on_closed(True)
    await wait_for_iteration(subscriber)
    control_client = subscriber._control_client
    control_client.on_subscribed([])
    control_client.on_message(control_client, None, older)
    client.on_subscribed([])
    client.on_message(client, None, newer)
    subscriber._subscribed_at_s -= 3600.0
    await wait_for_iteration(subscriber)
    assert subscriber._control_client is control_client
    if ending == "caught_up":
        control_client.on_message(control_client, None, newer)
    elif ending == "idle":
        subscriber._control_message_at_s -= 3600.0
        subscriber._has_changes.set()
    else:
        control_client.on_fault(None)
    await wait_until(lambda: subscriber._control_client is None, 5)
