"""`gateway run` names why it cannot reach the cluster."""

import asyncio
from unittest.mock import Mock

import pytest
import structlog.testing
from msgspec.structs import replace
from prometheus_client import generate_latest

from joulefed.cli.commands.gateway_run import _run_gateway
from joulefed.client.gateway import CONNECT_DEFERRED_ERROR
from joulefed.deployment import gateway_checks
from joulefed.deployment.certificates import Authority
from joulefed.errors import JoulefedError
from joulefed.gateway.connection_faults import find_backhaul_fault
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.protocol.identity import Role
from joulefed.protocol.sensor_messages import CheckInReply
from joulefed.sensor.requests import send_request
from joulefed.tls import create_server_context
from tests.support.gateway_farm import CHECK_IN
from tests.support.waiting import wait_until


async def test_log_names_the_certificate_that_fails(farm, tmp_path):
    cluster, other = (Authority.create(tmp_path / name) for name in ("cluster", "other"))
    replica_tls = cluster.issue_certificate(tmp_path / "replica", Role.REPLICA, "replica", host="127.0.0.1")
    server = await asyncio.start_server(
        lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=create_server_context(replica_tls)
    )

    def start_gateway(name, authority, validity_days):
        config = farm.create_gateway(name)._config
        address = config.replicas[0]
        port = server.sockets[0].getsockname()[1] - (address.get_worker_port(0) - address.port)
        tls = authority.issue_certificate(
            tmp_path / name, Role.GATEWAY, name, farm_id="farm", validity_days=validity_days
        )
        return asyncio.create_task(
            _run_gateway(replace(config, tls=tls, replicas=(replace(address, port=port),)))
        )

    def list_warnings():
        return sorted(
            f"{item['error']} {item.get('fix')}"
            for item in events
            if item["event"] == "coordinator_unreachable"
        )

    with structlog.testing.capture_logs() as events:
        tasks = [start_gateway("expired", cluster, 0), start_gateway("foreign", other, 1)]
        await wait_until(lambda: len(list_warnings()) == 2)
    server.close()
    for task in tasks:
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
    expired, foreign = list_warnings()
    assert "the gateway's own certificate has expired" in expired
    assert "joulefed certificate renew" in expired
    assert "the replica's certificate failed verification" in foreign


async def test_refused_sensor_is_named_until_it_has_the_right_key(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.health.CHECK_INTERVAL_S", 0.01)
    farm.enroll_sensors("s")
    gateway = await farm.start_gateway()
    with structlog.testing.capture_logs() as events, pytest.raises(JoulefedError):
        await send_request(farm.open_channel("s", secret=bytes(16)), CHECK_IN, CheckInReply)
    assert [item["error"] for item in events if item["event"] == "sensor_refused"] == [
        "sensor 's' uses another key"
    ]
    assert b'{cause="wrong_key",peer="sensors"} 1' in generate_latest(gateway.metrics)
    await wait_until(lambda: gateway_checks.check_sensors(gateway._config))
    await send_request(farm.open_channel("s"), CHECK_IN, CheckInReply)
    await wait_until(lambda: not gateway_checks.check_sensors(gateway._config))


async def test_doctor_warns_while_the_cluster_does_not_admit_the_gateway(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.health.CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr("joulefed.gateway.connection_faults.find_certificate_fault", lambda _: None)
    gateway, client = await farm.start_gateway(), Mock(last_error=CONNECT_DEFERRED_ERROR)
    gateway.metrics.fault_sources["coordinator"] = lambda: find_backhaul_fault(client, gateway._config.tls)
    await wait_until(lambda: gateway_checks.check_admission(gateway._config))
    (finding,) = gateway_checks.check_admission(gateway._config)
    assert finding.check == "coordinator" and "joulefed status" in finding.fix
    client.last_error = "connection refused"  # `doctor` finds that by connecting.
    await wait_until(lambda: not gateway_checks.check_admission(gateway._config))


async def test_refusal_ends_with_the_import_or_retirement_of_its_sensor(farm, monkeypatch):
    async def apply_change(change):
        snapshot = gateway.farm
        change()
        await wait_until(lambda: gateway.farm.sensors != snapshot.sensors)
        return getattr(gateway._protected_site.find_fault(), "cause", None)

    monkeypatch.setattr("joulefed.gateway.daemon.RELOAD_INTERVAL_S", 0.01)
    gateway = await farm.start_gateway()
    for sensor_id in "axy":
        with pytest.raises(JoulefedError):
            await send_request(farm.open_channel(sensor_id, secret=bytes(16)), CHECK_IN, CheckInReply)
    with FarmStore(farm.directory / "gateway") as store:
        assert await apply_change(lambda: store.remove_sensors(["a"])) == "unknown_sensor"
    assert await apply_change(lambda: farm.enroll_sensors("y")) == "unknown_sensor"
    assert await apply_change(lambda: farm.enroll_sensors("x")) is None
