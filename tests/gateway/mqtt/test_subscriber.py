"""A gateway that subscribes to a real Mosquitto."""

import asyncio
import shutil
import time
import tracemalloc
from contextlib import closing, suppress

import msgspec
import numpy as np
import pytest
import structlog.testing
from blake3 import blake3
from prometheus_client import generate_latest

from joulefed.config import convert_fields
from joulefed.deployment.certificates import Authority
from joulefed.deployment.doctor import diagnose_config
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import InputError
from joulefed.gateway.config import MqttSettings
from joulefed.gateway.mqtt import subscriber
from joulefed.gateway.store import outbox
from joulefed.gateway.store.database import Database, StorageError
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.protocol.identity import Role
from tests.support.gateway_farm import START_S, GatewayFarm
from tests.support.mqtt import HOST, Broker, build_chirpstack_uplink, build_things_stack_uplink
from tests.support.waiting import wait_until

SENSOR_ID, DEV_EUI = "A8-40-41-00-00-00-00-0B", "a84041000000000b"


@pytest.fixture
def port():
    with reserve_ports(HOST) as first_port:
        yield first_port


@pytest.fixture
def events():
    with structlog.testing.capture_logs() as captured:
        yield captured


def select_events(events, name):
    return [event for event in events if event["event"] == name]


def build_uplink(offset_s, dev_eui=DEV_EUI, build=build_chirpstack_uplink):
    return build(dev_eui, START_S + offset_s, {"temperature_c": 20, "humidity_percent": 50})


async def start_gateway(farm, port, **settings):
    farm.enroll_sensors(SENSOR_ID, "node-00ff", is_mqtt=True)
    return await farm.start_gateway(mqtt=MqttSettings(host=HOST, port=port, **settings))


async def wait_for_offsets(gateway, offsets_s, sensor_id=SENSOR_ID):
    await wait_until(lambda: (gateway.readings.read_range(sensor_id).times_s - START_S).tolist() == offsets_s)


async def test_each_valid_uplink_is_stored_once_and_each_fault_is_logged_once(farm, tmp_path, port, events):
    with Broker(tmp_path, port) as broker:
        gateway = await start_gateway(farm, port)
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        malformed, unenrolled = (build_uplink(0)[0], b"{"), build_uplink(5, "0000000000000001")
        future = build_uplink(int(time.time()) - START_S + 86400)
        by_name = build_uplink(7, "00000000000000ff", build_things_stack_uplink)
        broker.publish_messages(
            [*map(build_uplink, (60, 60, 0)), *[malformed, unenrolled, future] * 2, by_name]
        )
        await wait_for_offsets(gateway, [7], "node-00ff")
        await wait_for_offsets(gateway, [0, 60])
    errors = [event["error"] for event in select_events(events, "uplink_ignored")]
    for error, cause in zip(errors, ("JSON", "not enrolled"), strict=True):
        assert cause in error
    assert len(select_events(events, "uplink_ahead_of_clock")) == 1


async def test_no_uplink_is_lost_to_a_failed_write_or_a_restart_of_either_side(
    farm, tmp_path, port, events, monkeypatch
):
    def raise_disk_full(*_, **__):
        raise StorageError("the disk is full")

    await start_gateway(farm, port)
    await wait_until(lambda: select_events(events, "mqtt_unavailable"))
    with Broker(tmp_path, port) as broker:
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        with monkeypatch.context() as patch:
            patch.setattr(ReadingsStore, "_write_readings", raise_disk_full)
            broker.publish_messages([build_uplink(0)])
            await wait_until(lambda: select_events(events, "readings_not_stored"))
            await farm.stop_device()
        broker.publish_messages(map(build_uplink, range(1, 50)))  # More than the broker sends unacknowledged.
        gateway = await start_gateway(farm, port)
        await wait_for_offsets(gateway, list(range(50)))

        broker.stop()
        (tmp_path / "mosquitto.db").unlink()
        events.clear()
        broker.start()
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        broker.publish_messages([build_uplink(50)])
        await wait_for_offsets(gateway, list(range(51)))


async def test_gateway_without_sensors_leaves_the_uplinks_with_the_broker(farm, tmp_path, port, events):
    with Broker(tmp_path, port) as broker:
        gateway = await farm.start_gateway(mqtt=MqttSettings(host=HOST, port=port))
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        broker.publish_messages(map(build_uplink, range(50)))  # More than the broker sends unacknowledged.
        await wait_until(lambda: select_events(events, "uplink_ignored"))
        farm.enroll_sensors(SENSOR_ID, is_mqtt=True)
        await wait_until(lambda: any(sensor.is_mqtt for sensor in gateway.farm.sensors))
        broker.publish_messages([build_uplink(50)])
        await wait_until(lambda: START_S + 50 in gateway.readings.read_range(SENSOR_ID).times_s)
    assert len(gateway.readings.read_range(SENSOR_ID).times_s) == 51


async def test_exception_in_a_callback_does_not_end_the_subscription(
    farm, tmp_path, port, events, monkeypatch
):
    def fail_first_call(owner, name):
        def raise_error(*_):
            monkeypatch.setattr(owner, name, function)
            raise RuntimeError(name)

        function = getattr(owner, name)
        monkeypatch.setattr(owner, name, raise_error)

    fail_first_call(subscriber.BrokerClient, "subscribe")
    fail_first_call(subscriber, "parse_uplink")
    with Broker(tmp_path, port) as broker:
        gateway = await start_gateway(farm, port)
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        broker.publish_messages(map(build_uplink, (0, 1)))
        await wait_for_offsets(gateway, [1])
    assert select_events(events, "mqtt_unavailable")[0]["error"] == "RuntimeError('subscribe')"
    assert select_events(events, "uplink_ignored")[0]["error"] == "RuntimeError('parse_uplink')"


async def test_oversized_message_is_acknowledged_without_being_buffered(farm, events):
    acknowledgement = asyncio.Future()

    async def run_broker(reader, writer):
        # CONNACK; then SUBACK, which refuses the first topic as The Things Stack does.
        for reply in (b"\x20\x02\0\0", b"\x90\x04\0\x01\x80\x01"):
            await reader.read(1024)
            writer.write(reply)
        tracemalloc.start()
        # PUBLISH of 64 MiB, with message id 7.
        writer.write(b"\x32\x95\x80\x80\x20\0\x11v3/a/devices/b/up\0\x07")
        for _ in range(1024):
            writer.write(bytes(2**16))
            await writer.drain()
        acknowledgement.set_result(await reader.readexactly(4))
        writer.close()

    async with await asyncio.start_server(run_broker, HOST, 0) as server:
        try:
            await start_gateway(farm, server.sockets[0].getsockname()[1])
            assert await acknowledgement == b"\x40\x02\0\x07"
            assert tracemalloc.get_traced_memory()[1] < 2**23
        finally:
            tracemalloc.stop()
    assert "exceeds the limit" in select_events(events, "uplink_ignored")[0]["error"]
    assert not select_events(events, "mqtt_subscription_refused")


async def test_qos_0_is_logged_and_the_named_broker_setting_prevents_its_loss(farm, tmp_path, port, events):
    with Broker(tmp_path, port) as broker:
        gateway = await start_gateway(farm, port)
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        broker.publish_messages([build_uplink(0)], qos=0)
        await wait_for_offsets(gateway, [0])
        await farm.stop_device()
    with Broker(tmp_path, port, "allow_anonymous true\nupgrade_outgoing_qos true") as broker:
        broker.publish_messages([build_uplink(1)], qos=0)
        await wait_for_offsets(await start_gateway(farm, port), [0, 1])
    (warning,) = select_events(events, "uplinks_not_queued")
    assert "upgrade_outgoing_qos" in warning["error"]


async def test_refused_login_over_tls_is_logged_with_its_cause(farm, tmp_path, port, events):
    tls = Authority.create(tmp_path / "ca").issue_certificate(
        tmp_path / "tls", Role.REPLICA, "broker", host=HOST
    )
    with Broker(tmp_path, port, f"certfile {tls.certificate}\nkeyfile {tls.key}\nallow_anonymous false"):
        await start_gateway(farm, port, authority=tls.authority)
        await wait_until(lambda: select_events(events, "mqtt_unavailable"))
    assert "refused the connection: Not authorized" in select_events(events, "mqtt_unavailable")[0]["error"]


@pytest.mark.parametrize("fields", [{"username": "u" * 2**16}, {"password": "secret"}, {"topics": ["a\0"]}])
def test_setting_that_mqtt_cannot_send_is_refused(fields):
    with pytest.raises(InputError, match=next(iter(fields))):
        convert_fields(fields, MqttSettings)


async def diagnose_gateway(gateway, tmp_path):
    """Return the details of the failed checks, by name."""
    fields = msgspec.to_builtins(gateway._config, enc_hook=str)
    for table in (fields, fields["mqtt"], fields["model"]):
        for key in [key for key, value in table.items() if value is None]:
            del table[key]
    (tmp_path / "gateway.toml").write_bytes(msgspec.toml.encode(fields))
    findings = await asyncio.to_thread(diagnose_config, tmp_path / "gateway.toml")
    return {finding.check: finding.detail for finding in findings if finding.status == "failed"}


def has_fault_metric(gateway, cause):
    return f'connection_fault{{cause="{cause}",peer="broker"}} 1' in generate_latest(gateway.metrics).decode()


@pytest.mark.parametrize(
    ("authority_name", "text", "cause"),
    [("other", "certificate failed verification", "peer_certificate"), (None, "no answer in MQTT", "closed")],
)
async def test_tls_fault_is_named_in_the_log_a_metric_and_doctor(
    farm, tmp_path, port, events, authority_name, text, cause
):
    for name in ("other", "broker"):
        authority = Authority.create(tmp_path / name / "ca")
        tls = authority.issue_certificate(tmp_path / name, Role.REPLICA, "broker", host=HOST)
    with Broker(tmp_path, port, f"certfile {tls.certificate}\nkeyfile {tls.key}"):
        gateway = await start_gateway(
            farm, port, authority=authority_name and tmp_path / authority_name / "authority.pem"
        )
        await wait_until(lambda: select_events(events, "mqtt_unavailable"))
        assert text in select_events(events, "mqtt_unavailable")[0]["error"]
        assert has_fault_metric(gateway, cause)
        assert text in (await diagnose_gateway(gateway, tmp_path))["broker"]


async def test_subscription_without_uplinks_is_named_in_the_log_a_metric_and_doctor(
    farm, tmp_path, port, events, monkeypatch
):
    monkeypatch.setattr(subscriber, "CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(subscriber, "MAX_SILENCE_S", 0.0)
    with Broker(tmp_path, port):
        gateway = await start_gateway(farm, port, topics=("misspelled/#",))
        await wait_until(lambda: (tmp_path / "gateway/faults.json").exists())
        assert select_events(events, "mqtt_silent")
        assert has_fault_metric(gateway, "no_uplinks")
        failures = await diagnose_gateway(gateway, tmp_path)
    assert "broker" not in failures
    assert "no uplink has arrived" in failures["uplinks"]


AIR = {"temperature": 18, "humidity": 91}
MESSAGES = [{"type": "temperature", "value": 18}, {"type": "humidity", "value": 91}]
OTHER_MESSAGES = [{"type": "wind_direction", "value": 42}, {"type": "rain", "value": 3}]


@pytest.mark.parametrize(
    ("paths", "uplinks", "offsets_s"),
    [
        (
            ("temperature", "humidity"),
            [({"temperature": 9, "humidity": 31, "ec": 200}, "Probe"), (AIR, "EM300-TH"), (AIR, "Freezer")],
            [1],
        ),
        (
            ("messages[type=temperature].value", "messages[type=humidity].value"),
            [({"messages": items},) for items in (MESSAGES, [{"type": "id"}, *MESSAGES], OTHER_MESSAGES)],
            [0, 1],
        ),
        (
            ("messages.0.value", "messages.1.value"),
            [({"messages": items},) for items in (MESSAGES, OTHER_MESSAGES)],
            [0],
        ),
        (
            ("history[*].temperature", "history[*].humidity", "history[*].timestamp"),
            [({"history": [AIR | {"timestamp": START_S - age_s} for age_s in (7200, 3600)]},)],
            [-7200, -3600],
        ),
    ],
    ids=["device_type", "element_key", "element_index", "stored_samples"],
)
async def test_only_the_mapped_quantity_is_stored(farm, tmp_path, port, events, paths, uplinks, offsets_s):
    templates = ("temperature_c={}:celsius", "humidity_percent={}:percent", "time={}")
    with Broker(tmp_path, port) as broker:
        gateway = await start_gateway(farm, port, fields=tuple(map(str.format, templates, paths)))
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        messages = [
            build_chirpstack_uplink(DEV_EUI, START_S + index, *item) for index, item in enumerate(uplinks)
        ]
        broker.publish_messages([*messages, build_uplink(7, "00000000000000ff", build_things_stack_uplink)])
        await wait_for_offsets(gateway, [7], "node-00ff")
    times_s, values = gateway.readings.read_range(SENSOR_ID)
    np.testing.assert_equal((times_s - START_S, values), (offsets_s, [[18, 91]] * len(offsets_s)))


@pytest.mark.parametrize("has_run", [False, True])
async def test_copy_of_a_gateway_gets_a_session_of_its_own(farm, tmp_path, port, events, has_run):
    with Broker(tmp_path, port) as broker:
        farm.enroll_sensors(SENSOR_ID, is_mqtt=True)
        if has_run:
            await farm.start_gateway()
            await farm.stop_device()
        shutil.copytree(tmp_path / "gateway", tmp_path / "copy" / "gateway")
        async with GatewayFarm(tmp_path / "copy") as other_farm:
            gateways = [await start_gateway(item, port) for item in (farm, other_farm)]
            if has_run:
                await wait_until(lambda: select_events(events, "mqtt_client_id_changed"))
                await wait_until(lambda: not any(has_fault_metric(item, "closed") for item in gateways))
            else:
                await wait_until(lambda: len(select_events(events, "mqtt_subscribed")) >= 4)
            broker.publish_messages(map(build_uplink, range(5)))
            for gateway in gateways:
                await wait_for_offsets(gateway, list(range(5)))


async def test_session_outlasts_a_link_that_keeps_closing_and_a_lost_disk(farm, tmp_path, port, events):
    async def copy_bytes(reader, writer):
        with closing(writer), suppress(OSError):
            while data := await reader.read(2**16):
                writer.write(data)

    async def relay_connection(reader, writer):
        broker_reader, broker_writer = await asyncio.open_connection(HOST, port)
        writers.append(writer)
        await asyncio.gather(copy_bytes(reader, broker_writer), copy_bytes(broker_reader, writer))

    writers = []
    with Broker(tmp_path, port) as broker:
        async with await asyncio.start_server(relay_connection, HOST, 0) as link:
            link_port = link.sockets[0].getsockname()[1]
            await start_gateway(farm, link_port)
            for _ in range(subscriber.TAKEOVER_COUNT + 1):
                await wait_until(lambda: select_events(events, "mqtt_subscribed"))
                assert not select_events(events, "mqtt_client_id_changed")
                events.clear()
                for writer in writers:
                    writer.close()
            await farm.stop_device()
            broker.publish_messages([build_uplink(0)])
            shutil.rmtree(tmp_path / "gateway")
            await wait_for_offsets(await start_gateway(farm, link_port), [0])
            await farm.stop_device()


async def test_upgraded_gateway_keeps_the_session_of_release_0_2_0(farm, tmp_path):
    Database(tmp_path / "gateway" / "outbox.sqlite", outbox._MIGRATIONS[:2]).close()
    await farm.start_gateway()
    expected_id = f"joulefed{blake3(b'farm/gateway').hexdigest(7)}"
    assert msgspec.json.decode((tmp_path / "gateway" / "mqtt.json").read_bytes())["client_id"] == expected_id
