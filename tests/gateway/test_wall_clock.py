"""A gateway whose system clock is wrong uses the cluster's time."""

import time
from types import SimpleNamespace

import numpy as np
import pytest
import structlog.testing
from msgspec.structs import asdict, replace

from joulefed.config import ReplicaAddress
from joulefed.deployment.certificates import Authority
from joulefed.errors import UnavailableError
from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.store.model_cache import MODEL_FILE_NAME
from joulefed.gateway.wall_clock import FILE_NAME, format_duration
from joulefed.learning.series import Readings
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import Declare, Declared
from joulefed.protocol.sensor_messages import CheckInReply
from joulefed.sensor.requests import send_request
from tests.gateway.forecast.test_failures import fetch_forecast
from tests.support.gateway_farm import CHECK_IN, create_readings
from tests.support.waiting import wait_until

DAY_S = 86400
get_real_time = time.time


@pytest.mark.parametrize(
    ("duration_s", "text"),
    [
        (7140, "119 min"),
        (7200, "2 h"),
        (10260, "2 h 51 min"),
        (9000, "2 h 30 min"),
        (2.9 * DAY_S, "2 days 22 h"),
    ],
)
def test_duration_keeps_its_second_unit(duration_s, text):
    assert format_duration(duration_s) == text


@pytest.mark.parametrize(("offset_s", "text"), [(-3 * DAY_S, "3 days behind"), (3 * DAY_S, "3 days ahead")])
async def test_step_of_the_system_clock_is_reported_and_changes_no_time(farm, monkeypatch, offset_s, text):
    def build_stamped_reply(request, build_reply=farm.coordinator._build_reply):
        reply = build_reply(request)
        stamped = SimpleNamespace(**asdict(reply) | {"unix_time_s": get_real_time()})
        return stamped if isinstance(reply, Declared) else reply

    farm.coordinator._build_reply = build_stamped_reply
    farm.enroll_sensors("s")
    gateway = await farm.start_gateway()
    times_s = int(get_real_time()) - 5 * 3600 - 3600 * np.arange(240)[::-1]
    gateway.readings.import_readings({"s": Readings(times_s, create_readings().values)})
    with structlog.testing.capture_logs() as events:
        monkeypatch.setattr(time, "time", lambda: get_real_time() + offset_s)
        reply = await send_request(farm.open_channel("s"), CHECK_IN, CheckInReply)
        assert reply.unix_time_s == pytest.approx(get_real_time(), abs=600)
        gateway.set_profile(gateway._config.profile)
        await wait_until(lambda: any(text in event.get("error", "") for event in events))

    stored_paths = [gateway._config.data_directory / name for name in (FILE_NAME, MODEL_FILE_NAME)]
    await wait_until(lambda: all(path.exists() for path in stored_paths))
    await farm.stop_device()
    farm.coordinator.set_outage(blocked_types=(Declare,))
    gateway = await farm.start_gateway()
    forecast = await fetch_forecast(gateway)
    assert forecast.plots[0].age_s == pytest.approx(5 * 3600, abs=600)
    page = render_forecast_page("farm", [forecast])
    assert f"clock is {text}" in page
    assert "5 h (stale)" in page


@pytest.mark.parametrize(
    ("replica_offsets_s", "expected_offset_s"),
    [((DAY_S, 0, 0), 0), ((DAY_S, 0, None), 0), ((DAY_S, None, DAY_S), DAY_S)],
)
async def test_time_moves_only_if_a_majority_of_the_replicas_agrees(
    farm, tmp_path, monkeypatch, replica_offsets_s, expected_offset_s
):
    async def get_health(_session, url, *_):
        if offsets_s[url] is None:
            raise UnavailableError(url)
        return SimpleNamespace(unix_time_s=time.time() + offsets_s[url])

    replicas = tuple(ReplicaAddress(f"replica-{index}", "127.0.0.1", 10 * index + 1) for index in range(3))
    offsets_s = dict(zip((item.get_worker_url(0) for item in replicas), replica_offsets_s, strict=True))
    monkeypatch.setattr("joulefed.gateway.wall_clock.call_endpoint", get_health)
    tls = Authority.create(tmp_path / "authority").issue_certificate(tmp_path, Role.OPERATOR, "client")
    gateway = farm.create_gateway()
    wall_clock = gateway.readings.wall_clock
    await wall_clock.adopt_time(time.time() + DAY_S, replace(gateway._config, replicas=replicas, tls=tls))
    assert wall_clock.get_unix_time() == pytest.approx(time.time() + expected_offset_s, abs=600)


async def test_gateway_starts_with_damaged_state_files(farm):
    farm.enroll_sensors("s")
    for name in ("clock.json", "faults.json", "mqtt.json"):
        (farm.directory / "gateway" / name).write_text('{"x":' + "[" * 200_000)
    assert (await farm.start_gateway()).readings.wall_clock.get_offset() is None


async def test_query_without_a_majority_is_repeated(farm, monkeypatch):
    def build_stamped_reply(request, build_reply=farm.coordinator._build_reply):
        reply = build_reply(request)
        return replace(reply, unix_time_s=time.time() + DAY_S) if isinstance(reply, Declared) else reply

    async def fetch_boot_times(*_):
        return [time.time() + DAY_S - time.clock_gettime(time.CLOCK_BOOTTIME)] * next(reply_counts, 3)

    reply_counts = iter([1] * 8)
    replicas = tuple(ReplicaAddress(f"replica-{index}", "127.0.0.1", 10 * index + 1) for index in range(3))
    cache = SimpleNamespace(membership=SimpleNamespace(addresses=replicas))
    farm.coordinator._build_reply = build_stamped_reply
    monkeypatch.setattr("joulefed.gateway.wall_clock.MembershipCache", lambda _: cache)
    monkeypatch.setattr("joulefed.gateway.wall_clock._fetch_boot_times", fetch_boot_times)
    monkeypatch.setattr("joulefed.gateway.health.CHECK_INTERVAL_S", 0.01)
    wall_clock = (await farm.start_gateway()).readings.wall_clock
    await wait_until(wall_clock.get_offset)
    assert wall_clock.get_offset() == pytest.approx(-DAY_S, abs=600)
