import json

import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.gateway.config import MqttSettings
from joulefed.gateway.mqtt.mapping import ChannelMapper
from joulefed.gateway.mqtt.uplinks import MAX_MESSAGE_BYTES, Uplink, parse_uplink
from tests.support.mqtt import build_chirpstack_uplink, build_things_stack_uplink, format_time

DEV_EUI, TIME_S = "a84041000000000b", 1_750_000_000
MAPPINGS = ("air_c=TempF:fahrenheit", "air_c=probes.1.value:x0.1")
HISTORY_MAPPINGS = (
    "air_c=t:c",
    "air_c=history[*].t:c",
    "rh_percent=history[*].rh:percent",
    "time=history[*].at",
)


def create_mapper(mappings=MAPPINGS, channel_names=("air_c", "rh_percent"), **settings):
    return ChannelMapper(channel_names, MqttSettings(fields=mappings, **settings), {})


def extract_samples(mapper, fields, device_type="Hygrometer", build=build_chirpstack_uplink):
    return mapper.extract_samples(parse_uplink(build(DEV_EUI, TIME_S, fields, device_type)[1]))


@pytest.mark.parametrize("build_uplink", [build_chirpstack_uplink, build_things_stack_uplink])
def test_both_formats_give_the_device_the_time_of_reception_and_the_fields(build_uplink):
    uplink = parse_uplink(build_uplink(DEV_EUI, TIME_S, {"TempF": 68})[1])
    assert (uplink.dev_eui.lower(), uplink.time_s, uplink.fields) == (DEV_EUI, TIME_S, {"TempF": 68})


def test_chirpstack_uplink_is_not_timed_by_the_wrong_clock_of_a_radio_gateway():
    event = json.loads(build_chirpstack_uplink(DEV_EUI, TIME_S - 7 * 3600, {"TempF": 68})[1])
    event["rxInfo"].append({"gwTime": event["time"], "nsTime": format_time(TIME_S, "+00:00")})
    assert parse_uplink(json.dumps(event).encode()).time_s == TIME_S


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"TempF": 68, "rh_percent": 0}, [20, 0]),
        ({"TempF": None, "probes": [{}, {"value": "215"}]}, [21.5, np.nan]),
        ({"probes": {"1": {"value": 10}}, "rh_percent": "NULL"}, [1, np.nan]),
        ({"TempF": 10**400, "probes": "ab", "air_c": "inf", "rh_percent": 50}, [np.nan, 50]),
    ],
)
def test_first_field_with_a_number_is_converted(fields, expected):
    np.testing.assert_allclose(extract_samples(create_mapper(), fields).readings.values, [expected])


@pytest.mark.parametrize(
    ("payload", "message"),
    [
        (b"\x0a\x24\xff", "not an uplink in JSON"),
        (b'{"object": {"\xff": 1}}', "not an uplink in JSON"),
        (b'{"object": {"a":' + b"[" * 60_000, "not an uplink in JSON"),
        (b" " * (MAX_MESSAGE_BYTES + 1), "exceeds the limit"),
        (b'{"time": "2025-06-14T00:00:00"}', "timezone"),
        (b'{"end_device_ids": {"device_id": "a"}, "join_accept": {}}', "neither"),
        (b'{"deviceInfo": {"devEui": "a"}}', "no time"),
        (b'{"simulated": true}', "simulated"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unusable_message_is_refused_with_its_cause(payload, message):
    with pytest.raises(InputError, match=message):
        parse_uplink(payload)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (None, "codec or payload formatter"),
        ({"Hum": 1, "BatV": 3}, "among the fields BatV, Hum"),
        ({"probes": [{}, {"value": 1, "timestamp": TIME_S - 7200}]}, "add 'time=ARRAY[*].timestamp'"),
    ],
)
def test_uplink_without_a_reading_has_its_cause(fields, message):
    readings, (error,) = extract_samples(create_mapper(), fields)
    assert len(readings.times_s) == 0
    assert message in error


def test_incomplete_mapping_is_refused():
    with pytest.raises(InputError, match=r"'air_c=TempF', which states no unit: .* :fahrenheit"):
        create_mapper(["air_c=TempF"])
    with pytest.raises(InputError, match=r"add 'time=history\[\*\].FIELD'"):
        create_mapper(HISTORY_MAPPINGS[:2])
    assert extract_samples(create_mapper(["wetness=Leaf"], ["wetness"]), {"Leaf": 3}).readings.values == [[3]]


def test_element_is_selected_by_a_number_that_is_written_as_a_float():
    fields = {"items": [None, {"id": 4098.0, "value": 90}, {"id": 4097.0, "value": 18}]}
    readings, _ = extract_samples(create_mapper(["air_c=items[id=4097].value:c"]), fields)
    np.testing.assert_equal(readings.values, [[18, np.nan]])


def test_samples_keep_their_own_times_and_those_without_a_plausible_one_are_left_out():
    times = [
        TIME_S - 30,
        (TIME_S - 20) * 1000,
        format_time(TIME_S - 10, "Z"),
        12,
        TIME_S + 7200,
        "noon",
        None,
    ]
    history = [{"at": value, "t": index} for index, value in enumerate(times)]
    readings, errors = extract_samples(create_mapper(HISTORY_MAPPINGS), {"t": 9, "history": history})
    assert (readings.times_s - TIME_S).tolist() == [-30, -20, -10, 0]
    assert readings.values[:, 0].tolist() == [0, 1, 2, 9]
    assert len(errors) == 4


@pytest.mark.parametrize("build", [build_chirpstack_uplink, build_things_stack_uplink])
def test_each_device_type_has_its_own_mappings(build):
    device_types = {
        "em300-*": ("air_c=temperature:c",),
        "EM500-SMTC": ("soil_c=temperature:c",),
        "EM300-MCS": (),
    }
    mapper = create_mapper((), ("air_c", "soil_c"), device_types=device_types)
    air, soil, door = (
        extract_samples(mapper, {"temperature": 8}, name, build)
        for name in ("EM300-TH", "em500-smtc", "EM300-MCS")
    )
    np.testing.assert_equal([air.readings.values, soil.readings.values], [[[8, np.nan]], [[np.nan, 8]]])
    assert door is None


@pytest.mark.parametrize("value", [False, True])
def test_boolean_is_neither_a_number_nor_a_time(value):
    readings, _ = extract_samples(create_mapper(), {"TempF": value, "air_c": 21.5, "rh_percent": value})
    np.testing.assert_equal(readings.values, [[21.5, np.nan]])
    readings, (error,) = extract_samples(
        create_mapper(HISTORY_MAPPINGS), {"history": [{"at": value, "t": 9}]}
    )
    assert len(readings.times_s) == 0
    assert "neither Unix time nor ISO 8601" in error


@pytest.mark.parametrize(
    ("key", "name"), [("eui-a84041*", f"eui-{DEV_EUI}"), ("EUI-*", f"eui-{DEV_EUI}"), ("A1", "A1")]
)
def test_key_of_device_types_matches_the_name_as_it_is_written(key, name):
    mapper = create_mapper((), ("air_c",), device_types={key: ("air_c=t:c",), "a1": ("air_c=t:x2",)})
    assert mapper.extract_samples(Uplink(DEV_EUI, name, "", TIME_S, {"t": 8})).readings.values.tolist() == [
        [8]
    ]


@pytest.mark.parametrize("path", ["value", "values.0", "samples.0.value", "samples[*].value"])
@pytest.mark.parametrize("key", ["type", "name", "measurementId"])
def test_value_below_an_indexed_element_is_left_out_if_any_key_of_its_identity_changes(path, key):
    mapper = create_mapper([f"air_c=items.0.{path}:c", "time=items.0.samples[*].at"])
    element = {"value": 9, "values": [9], "samples": [{"value": 9, "at": TIME_S}]}
    element |= {"type": "report", "name": "probe", "measurementId": 4097}
    results = [extract_samples(mapper, {"items": [element | change]}) for change in ({}, {key: 4104}, {})]
    assert [len(samples.readings.times_s) for samples in results] == [1, 0, 1]
    assert f"is now in [{key}=4104]" in results[1].errors[0]


@pytest.mark.parametrize("key", ["Freezer", "Fre*", "cellar", "cel*", DEV_EUI])
def test_key_that_matches_every_device_comes_last(key):
    mapper = create_mapper((), ("air_c",), device_types={"*": ("air_c=t:c",), key: ()})
    assert mapper.extract_samples(Uplink(DEV_EUI, "cellar", "Freezer", TIME_S, {"t": 8})) is None
    assert mapper.extract_samples(Uplink("", "row", "Hygrometer", TIME_S, {"t": 8})).readings.values == [8]
