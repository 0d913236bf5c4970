import asyncio
import os
import threading
import time
from unittest.mock import AsyncMock, Mock

import pytest

from joulefed.config import ReplicaAddress
from joulefed.protocol.speed import Resource
from joulefed.runtime.http import create_session, send_http_request
from joulefed.supervisor.speed import cpu_meter, latency_meters, link_meter, meters, monitor, rules
from joulefed.tls import create_client_context
from tests.support.waiting import TIMEOUT_S

PEERS = [ReplicaAddress(name, "127.0.0.1", 1000) for name in "bc"]


@pytest.mark.parametrize(
    ("own_speeds", "peer_speeds", "replica_count", "expected"),
    [
        ([0.15, 0.15], [1.0, 1.0], 3, True),
        ([0.15, 0.15], [0.15, 0.15], 3, False),
        ([0.15, 0.15], [1.0, 0.15], 3, False),  # One standby would get all partitions.
        ([0.15, 0.15], [1.0], 3, False),
        ([0.0, 0.0], [0.0, 0.0], 3, False),
        ([0.0, 0.4], [1.0, 1.0], 3, False),
        ([0.25, 0.25], [0.75, 0.8], 3, None),
        ([0.25, 0.25, 0.25], [0.75, 0.8], 3, True),
        ([0.15, 0.15], [1.0, 0.15, 1.0, 0.9], 5, True),
        ([0.15, 0.15], [1.0, 0.15, 0.15, 1.0], 5, False),
    ],
)
def test_replica_is_slow_only_against_a_majority(own_speeds, peer_speeds, replica_count, expected):
    assert rules.is_slow(own_speeds, rules.find_majority_speed(peer_speeds, replica_count)) is expected


@pytest.mark.parametrize(
    ("own_speed", "peer_speeds", "expected"),
    [(0.5, [1.0, 1.0], False), (0.6, [1.0, 1.0], True), (0.1, [0.1, 1.0], True), (0.5, [], False)],
)
def test_recovery_needs_more_speed_than_staying_an_owner(own_speed, peer_speeds, expected):
    assert rules.has_recovered(own_speed, peer_speeds) is expected


@pytest.mark.parametrize(("was_comparison", "longest_s"), [(False, [4, 4, 4]), (True, [8, 16, 16])])
def test_each_passed_test_delays_the_next_more_until_they_have_been_rare(was_comparison, longest_s):
    cooldown = rules.Cooldown()
    delays_s = []
    for now_s in (*range(7), 1000):
        cooldown.record_passed_test(now_s, was_comparison)
        delays_s.append(cooldown.until_s - now_s)
    assert delays_s == [0.5, 1, 2, 4, *longest_s, 0.5]


@pytest.fixture
def short_tests(monkeypatch):
    for module in (latency_meters, link_meter):
        monkeypatch.setattr(module, "TEST_DURATION_S", 0.05)


@pytest.mark.parametrize(
    ("own_s", "busy_s", "expected"),
    [(0.9, 1.0, 0.9), (0.15, 1.0, 0.15), (1.0, 0.25, 0.25)],
    ids=["own load", "another program", "stolen time on the process's clock"],
)
async def test_own_load_counts_as_speed_of_the_processor(monkeypatch, own_s, busy_s, expected):
    monkeypatch.setattr(cpu_meter, "count_cores", lambda: 1)
    meter = cpu_meter.CpuMeter(meters.OwnProcesses())
    samples = [
        cpu_meter._CpuSample(0.0, {1: 0.0}, 0.0, 0.0, 0.0),
        cpu_meter._CpuSample(1.0, {1: own_s}, busy_s, 0.0, 0.0),
    ]
    monkeypatch.setattr(meter, "_take_sample", Mock(side_effect=samples))
    monkeypatch.setattr(meter, "_run_hashes", lambda _: 0.1)
    assert await meter.measure_speed([]) == pytest.approx(expected)


@pytest.mark.parametrize(("carried_bytes", "expected"), [(0, 0.0), (10**12, 1.0)])
async def test_own_load_counts_as_speed_of_the_link(short_tests, monkeypatch, carried_bytes, expected):
    counts = iter(range(10**6))
    monkeypatch.setattr(
        link_meter, "_read_interface_bytes", lambda: {("eth0", "sent"): carried_bytes * next(counts)}
    )
    monkeypatch.setattr(link_meter, "send_http_request", lambda *_: asyncio.Future())
    assert await link_meter.LinkMeter(Mock(), lambda: PEERS, lambda: 1e9).measure_speed(PEERS) == expected


async def test_probe_of_the_link_moves_on_from_a_slow_peer(monkeypatch):
    meter = link_meter.LinkMeter(Mock(), lambda: PEERS, lambda: 1e9)
    monkeypatch.setattr(meter, "MAX_QUEUE_DELAY_S", 0.5)

    async def send_echo(peer, _):
        if peer is PEERS[0]:
            await asyncio.sleep(1.0)

    monkeypatch.setattr(meter, "_send_echo", send_echo)
    assert [await meter.probe_delay() for _ in range(3)] == [True, False, False]


@pytest.mark.parametrize(("written_bytes", "expected"), [(0, 0.0), (10**12, 1.0)])
async def test_own_load_counts_as_speed_of_the_disk(
    short_tests, monkeypatch, tmp_path, written_bytes, expected
):
    is_measured = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: is_measured.wait(TIMEOUT_S))
    processes = Mock(read_counters=Mock(side_effect=[{1: 0}, {1: written_bytes}]))
    speed = await latency_meters.DiskMeter(processes, tmp_path).measure_speed([])
    is_measured.set()
    assert speed == expected


async def test_fault_of_all_that_heals_during_a_comparison_marks_no_replica(cluster, monkeypatch):
    """The peers get their requests only after the healing, and so measure their full speed."""
    config = cluster.replica_configs["replica-1"]
    speed_monitor = monitor.SpeedMonitor(
        Mock(config=config, membership=config.seed_membership, snapshot={}), None
    )
    has_healed = asyncio.Event()

    async def measure_speed(*_):
        if meter.measure_speed.await_count > 2:
            has_healed.set()
        return float(has_healed.is_set())

    async def request_tests(*_):
        await has_healed.wait()
        return {"replica-2": 1.0, "replica-3": 1.0}

    meter = speed_monitor._meters[Resource.LINK] = Mock(measure_speed=AsyncMock(side_effect=measure_speed))
    monkeypatch.setattr(speed_monitor, "_request_tests", request_tests)
    assert await speed_monitor._test_resource(Resource.LINK) is None
    await speed_monitor.close()


async def test_lack_of_processor_time_does_not_count_against_the_link(cluster):
    config = cluster.replica_configs["replica-1"]
    speed_monitor = monitor.SpeedMonitor(
        Mock(config=config, membership=config.seed_membership, snapshot={}), None
    )

    async def measure_speed(*_):
        time.sleep(0.3)
        return 0.05

    for resource in (Resource.CPU, Resource.LINK):
        speed_monitor._meters[resource] = Mock(measure_speed=measure_speed)
    assert await speed_monitor._measure_own_speed(Resource.CPU) == 0.05
    assert await speed_monitor._measure_own_speed(Resource.LINK) == 1.0
    await speed_monitor.close()


async def test_only_a_replica_can_start_a_test_and_bad_requests_are_refused(cluster, operator):
    config = cluster.replica_configs["replica-1"]
    url = cluster.replica_configs["replica-2"].address.supervisor_url

    async def send_request(tls, path, body):
        async with create_session(create_client_context(tls)) as session:
            return await send_http_request(session, url + path, TIMEOUT_S, body)

    for resource in Resource:
        status, content = await send_request(
            config.tls, monitor.TEST_PATH, b'{"resource":"%b"}' % resource.encode()
        )
        assert status == 200 and 0 <= float(content) <= 1
    assert await send_request(config.tls, link_meter.ECHO_PATH, b"data") == (200, b"data")
    requests = [
        (cluster.client_config.tls, monitor.TEST_PATH, b'{"resource":"cpu"}'),
        (cluster.client_config.tls, link_meter.ECHO_PATH, b"data"),
        (cluster.client_config.tls, monitor.STATE_PATH, b'{"state":null}'),
        (
            config.tls,
            monitor.STATE_PATH,
            b'{"state":{"name":"replica-3","resource":"cpu","relative_speed":0}}',
        ),
        (config.tls, monitor.TEST_PATH, b'{"resource":"memory"}'),
        (config.tls, link_meter.ECHO_PATH, bytes(link_meter.MAX_ECHO_BYTES + 2)),
    ]
    assert [(await send_request(*request))[0] for request in requests] == [403, 403, 403, 403, 400, 413]
