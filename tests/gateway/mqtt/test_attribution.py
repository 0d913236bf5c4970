"""Each uplink, and each reason to drop one, belongs to the right sensor. No broker takes part."""

import json
from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from joulefed.gateway.config import MqttSettings
from joulefed.gateway.connection_faults import classify_error
from joulefed.gateway.mqtt.subscriber import MAX_WARNINGS_PER_INTERVAL
from tests.gateway.mqtt.test_subscriber import DEV_EUI, build_uplink, select_events
from tests.gateway.mqtt.test_subscriber import events as events
from tests.support.gateway_farm import START_S
from tests.support.mqtt import build_chirpstack_uplink, build_things_stack_uplink, format_time

OTHER_EUI = "a84041000000000c"
FIELDS = ("temperature_c=temperature:celsius",)


@contextmanager
def open_subscriber(farm, **settings):
    gateway = farm.create_gateway(mqtt=MqttSettings(fields=FIELDS, **settings))
    gateway._subscriber._loop = SimpleNamespace(call_soon_threadsafe=lambda _: None)
    gateway._subscriber.set_sensors([DEV_EUI, OTHER_EUI, "Ab", "aB"])
    with gateway.readings:
        yield gateway._subscriber


@pytest.fixture
def subscriber(farm):
    with open_subscriber(farm) as subscriber:
        yield subscriber


def deliver_message(subscriber, topic, payload, **changes):
    payload = json.dumps(json.loads(payload) | changes).encode() if changes else payload
    message = SimpleNamespace(topic=topic, payload=payload, qos=1, mid=1, retain=False)
    subscriber._handle_message(subscriber._client, None, message)


def list_offsets(subscriber, sensor_id=DEV_EUI):
    return (subscriber._store.read_range(sensor_id).times_s - START_S).tolist()


def test_exact_name_comes_first_and_an_ambiguous_one_is_refused(subscriber):
    for offset_s, name in enumerate(("Ab", "aB", "ab")):
        device = {"devEui": f"{offset_s:016x}", "deviceName": name}
        deliver_message(subscriber, *build_uplink(offset_s, device["devEui"]), deviceInfo=device)
    assert [list_offsets(subscriber, name) for name in ("Ab", "aB")] == [[0], [1]]


@pytest.mark.parametrize(
    "changes",
    [
        {"time": "0001-01-01T00:00:00Z"},
        {"time": None},
        {"time": 5},
        {"simulated": True},
        {"data": "A" * 2**16},
    ],
    ids=["unset_clock", "no_time", "wrong_type", "simulated", "oversized"],
)
def test_sensor_whose_uplinks_all_fail_to_parse_is_a_fault(subscriber, events, changes):
    deliver_message(subscriber, *build_uplink(0), **changes)
    deliver_message(subscriber, *build_uplink(0, OTHER_EUI))
    assert DEV_EUI in select_events(events, "uplink_ignored")[0]["error"]
    assert DEV_EUI in subscriber.find_fault().error
    deliver_message(subscriber, *build_uplink(1))
    assert subscriber.find_fault() is None


def test_fault_of_a_sensor_outlasts_a_reload_until_it_is_retired(subscriber):
    deliver_message(subscriber, *build_uplink(0), object={"battery": 3})
    subscriber.set_sensors([DEV_EUI])
    assert subscriber.find_fault()
    subscriber.set_sensors([OTHER_EUI])
    assert subscriber.find_fault() is None


def test_unenrolled_devices_suppress_only_their_own_warnings(subscriber, events):
    for index in range(MAX_WARNINGS_PER_INTERVAL + 5):
        deliver_message(subscriber, *build_uplink(0, f"{index:016x}"))
    deliver_message(subscriber, *build_uplink(0), object={"battery": 3})
    subscriber._handle_fault(classify_error("broker", "Connection refused"))
    names = [event["event"] for event in events[MAX_WARNINGS_PER_INTERVAL:]]
    assert names == ["warnings_suppressed", "uplink_ignored", "mqtt_unavailable"]


@pytest.mark.parametrize("build", [build_chirpstack_uplink, build_things_stack_uplink])
def test_frame_that_is_reported_with_two_times_is_stored_once(subscriber, build):
    topic, payload = build_uplink(0, build=build)
    payload = payload.replace(b'nt": %d' % (START_S % 65536), b'nt": 1')
    for offset_s in (0, 3, 900):  # After a reset, a device uses its frame counter again.
        times = (format_time(START_S + item, "").encode() for item in (0, offset_s))
        deliver_message(subscriber, topic, payload.replace(*times))
        deliver_message(subscriber, *build_uplink(2, build=build))  # Another frame with the same values.
    assert list_offsets(subscriber) == [0, 2, 900]


@pytest.mark.parametrize(("counter", "offset_s"), [(1, 3), (2000, 1200)])
def test_frame_that_is_repeated_after_a_restart_is_stored_once(farm, counter, offset_s):
    for time_s in (START_S, START_S + offset_s):
        with open_subscriber(farm) as subscriber:
            deliver_message(subscriber, *build_uplink(0), fCnt=counter, time=format_time(time_s, "Z"))
            assert list_offsets(subscriber) == [0]


def test_values_of_a_second_device_type_count_once_it_has_its_own_mapping(farm):
    def deliver_value(dev_eui, device_type, offset_s, value):
        uplink = build_chirpstack_uplink(dev_eui, START_S + offset_s, {"temperature": value}, device_type)
        deliver_message(subscriber, *uplink)

    with open_subscriber(farm) as subscriber:
        deliver_value(OTHER_EUI, "Freezer", 0, 4)
        deliver_value(DEV_EUI, "Hygrometer", 0, 50)
        assert list_offsets(subscriber) == []
    device_types = {"Hygrometer": ("temperature_c=temperature:fahrenheit",)}
    for expected in ([10, 20], [20]):  # A deleted value does not return.
        with open_subscriber(farm, device_types=device_types) as subscriber:
            deliver_value(DEV_EUI, "Hygrometer", 900, 68)
            rows = subscriber._store.read_range(DEV_EUI)
            assert rows.values[:, 0].tolist() == expected
            subscriber._store.delete_readings({DEV_EUI: rows})


@pytest.mark.xfail(strict=True, reason="journal/bug-first-device-type-binds-field.md")
def test_untyped_mapping_does_not_depend_on_the_first_device_type(subscriber):
    for dev_eui, device_type in ((OTHER_EUI, "Freezer"), (DEV_EUI, "Hygrometer")):
        deliver_message(
            subscriber, *build_chirpstack_uplink(dev_eui, START_S, {"temperature": 4}, device_type)
        )
    assert (list_offsets(subscriber), list_offsets(subscriber, OTHER_EUI)) == ([0], [])


@pytest.mark.parametrize("server_offset_s", [0, 8 * 3600])
def test_uplink_of_a_server_with_the_gateways_fast_clock_gets_the_clusters_time(
    subscriber, monkeypatch, server_offset_s
):
    with monkeypatch.context() as patch:
        patch.setattr("time.time", lambda: START_S + 8 * 3600)
        patch.setattr(subscriber._store.wall_clock, "get_offset", lambda: 8 * 3600 + 0.7)
        deliver_message(subscriber, *build_uplink(server_offset_s))
    assert list_offsets(subscriber) == [0]
