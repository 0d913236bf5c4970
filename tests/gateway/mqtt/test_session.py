"""The broker's queue reaches the gateway whole, and holds only the configured topics."""

import json
import re
import shutil
import sqlite3

import pytest
from blake3 import blake3

from joulefed.gateway.mqtt.subscriber import SessionFile
from joulefed.gateway.store import readings as readings_module
from tests.gateway.mqtt.test_subscriber import (
    SENSOR_ID,
    build_uplink,
    diagnose_gateway,
    select_events,
    start_gateway,
    wait_for_offsets,
)
from tests.gateway.mqtt.test_subscriber import events as events
from tests.gateway.mqtt.test_subscriber import port as port
from tests.gateway.store.test_readings import create_readings, list_offsets, open_store
from tests.gateway.store.test_writes import raise_disk_full
from tests.support.gateway_farm import START_S, GatewayFarm
from tests.support.mqtt import Broker, build_things_stack_uplink
from tests.support.waiting import wait_until

RELEASE_0_2_0_ID = f"joulefed{blake3(b'farm/gateway').hexdigest(7)}"


async def get_client_id_of_next_run(farm):
    await farm.start_gateway()
    await farm.stop_device()
    return json.loads((farm.directory / "gateway/mqtt.json").read_text())["client_id"]


@pytest.mark.parametrize("origin", ["new", "upgraded", "cloned"])
async def test_client_id_outlasts_a_lost_or_damaged_file(farm, origin):
    path = farm.directory / "gateway/mqtt.json"
    if origin == "upgraded":
        sqlite3.connect(path.with_name("outbox.sqlite")).close()
    elif origin == "cloned":
        path.write_text('{"client_id": "joulefed0123456789abcd"}')
    client_id = await get_client_id_of_next_run(farm)
    assert (client_id == RELEASE_0_2_0_ID, "0123456789" in client_id) == (
        origin == "upgraded",
        origin == "cloned",
    )
    path.unlink()
    assert await get_client_id_of_next_run(farm) == client_id
    path.write_text(path.read_text().replace("joulefed", "koulefed"))
    assert await get_client_id_of_next_run(farm) == client_id


async def test_client_id_is_derived_again_if_only_the_databases_remain(farm):
    client_id = await get_client_id_of_next_run(farm)
    for path in (farm.directory / "gateway").iterdir():
        if path.suffix != ".sqlite":
            path.unlink()
    assert await get_client_id_of_next_run(farm) == client_id


async def test_uplinks_that_a_full_disk_pushed_out_of_memory_are_delivered_again(
    farm, tmp_path, port, events, monkeypatch
):
    monkeypatch.setattr(readings_module, "MAX_UNWRITTEN_ROW_COUNT", 3)
    with Broker(tmp_path, port) as broker:
        gateway = await start_gateway(farm, port)
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        with monkeypatch.context() as patch:
            patch.setattr(readings_module, "_measure_used_bytes", raise_disk_full)
            broker.publish_messages(map(build_uplink, range(10)))
            await wait_for_offsets(gateway, [7, 8, 9])
        await wait_for_offsets(gateway, list(range(10)))


async def test_removed_topic_is_neither_stored_nor_left_subscribed(farm, tmp_path, port, events):
    with Broker(tmp_path, port) as broker:
        await start_gateway(farm, port, topics=("v3/#", "application/#"))
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        await farm.stop_device()
        gateway = await start_gateway(farm, port, topics=("$share/farm/application/+/device/+/event/up",))
        for offset_s in range(3):
            foreign = build_uplink(10 + offset_s, build=build_things_stack_uplink)
            gateway._subscriber._warnings.clear()
            events.clear()
            broker.publish_messages([foreign, build_uplink(offset_s)])
            await wait_for_offsets(gateway, list(range(offset_s + 1)))
    assert not select_events(events, "uplink_ignored")


@pytest.mark.parametrize("setting", ["", "use_username_as_clientid true"])
async def test_doctor_leaves_the_queue_and_no_session_of_its_own(farm, tmp_path, port, events, setting):
    with Broker(tmp_path, port, f"allow_anonymous true\n{setting}") as broker:
        gateway = await start_gateway(farm, port, username="joulefed")
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        await farm.stop_device()
        broker.publish_messages(map(build_uplink, range(3)), auth={"username": "server"})
        assert "broker" not in await diagnose_gateway(gateway, tmp_path)
        await wait_for_offsets(await start_gateway(farm, port, username="joulefed"), [0, 1, 2])
    client_ids = re.findall(rb"joulefed[0-9a-f]{14}", (tmp_path / "mosquitto.db").read_bytes())
    assert set(client_ids) <= {gateway._session.state.client_id.encode()}


@pytest.mark.xfail(strict=True, reason="journal/bug-upgraded-or-cloned-gateway-misses-uplinks.md")
async def test_clone_leaves_the_queue_of_a_stopped_gateway(farm, tmp_path, port, events):
    with Broker(tmp_path, port, "allow_anonymous true\nmax_inflight_messages 1") as broker:
        await start_gateway(farm, port)
        await wait_until(lambda: select_events(events, "mqtt_subscribed"))
        await farm.stop_device()
        shutil.copytree(tmp_path / "gateway", tmp_path / "copy" / "gateway")
        async with GatewayFarm(tmp_path / "copy") as other_farm:
            events.clear()
            clone = await start_gateway(other_farm, port)
            await wait_until(lambda: select_events(events, "mqtt_subscribed"))
            broker.publish_messages(map(build_uplink, range(2)))
            await wait_for_offsets(clone, [0, 1])
        gateway = await start_gateway(farm, port)
        broker.publish_messages([build_uplink(2)])
        await wait_until(lambda: START_S + 2 in gateway.readings.read_range(SENSOR_ID).times_s)
        assert len(gateway.readings.read_range(SENSOR_ID).times_s) == 3


async def test_flipped_bit_of_the_session_file_changes_no_id_and_no_binding(farm):
    config = farm.create_gateway()._config
    session, path = SessionFile(config), config.data_directory / "mqtt.json"
    session.state.bindings = {"temperature": "EM300-TH"}
    await session.save_changes()
    content = path.read_bytes()
    for bit in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        state = SessionFile(config).state
        assert state.client_id == session.state.client_id
        assert state.bindings in ({}, session.state.bindings)


def test_readings_of_a_clone_can_be_added_to_the_original(tmp_path):
    for name, offset_s in (("clone", 0), ("original", 1)):
        with open_store(tmp_path / name) as store:
            store.queue_readings("s", create_readings([offset_s]))
    shutil.copy(tmp_path / "clone/readings.sqlite", tmp_path / "original/unsalvaged-clone-readings.sqlite")
    with open_store(tmp_path / "original") as store:
        assert list_offsets(store.read_range("s")) == [0, 1]
