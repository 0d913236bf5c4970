"""The broker's queue reaches the gateway whole, and holds only the configured topics."""

import json
import sqlite3

import pytest
from blake3 import blake3

from joulefed.gateway.store import readings as readings_module
from tests.gateway.mqtt.test_subscriber import build_uplink, select_events, start_gateway, wait_for_offsets
from tests.gateway.mqtt.test_subscriber import events as events
from tests.gateway.mqtt.test_subscriber import port as port
from tests.gateway.store.test_writes import raise_disk_full
from tests.support.mqtt import Broker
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
