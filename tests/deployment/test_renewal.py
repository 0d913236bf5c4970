"""`certificate renew` and `fleet gateways`, with a real replica and the code of `gateway run`."""

import asyncio
import csv
import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from unittest.mock import AsyncMock

import pytest
import structlog.testing
from cryptography.hazmat.primitives.serialization import Encoding

from joulefed import __version__
from joulefed.cli.commands.gateway_run import _run_gateway
from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.client.transport import GatewayTransport
from joulefed.config import ClientConfig, load_config
from joulefed.deployment.access import send_renewals
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import Authority
from joulefed.deployment.doctor import diagnose_config
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.gateway.certificate import install_renewals
from joulefed.gateway.config import GatewayConfig
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import PROTOCOL_VERSION, Connect
from joulefed.protocol.operator import MAX_REPLACED_SERIALS, Parameters
from joulefed.supervisor.certificate_files import load_certificates
from tests.support.in_process_cli import run_for_json, run_in_process
from tests.support.waiting import TIMEOUT_S, wait_until

DAY_S = 86400


@pytest.fixture
def deployment(tmp_path):
    with reserve_ports("127.0.0.1") as port:
        run_in_process("cluster", "init", tmp_path / "cluster", "--sensors=8", f"--replica=127.0.0.1:{port}")
        yield Deployment(tmp_path / "cluster")


@pytest.fixture
async def operator(deployment):
    path = deployment.get_replica_config_path("replica-1")
    await asyncio.to_thread(run_in_process, "cluster", "bootstrap", "--config", path)
    command = [sys.executable, "-m", "joulefed", "coordinator", "run", "--config", path]
    with subprocess.Popen([*command, "--stop-on-stdin-close"], stdin=subprocess.PIPE):
        async with OperatorClient(load_config(deployment.get_client_config_path(), ClientConfig)) as client:
            await client.wait_until_ready()
            yield client


def ship_gateway(deployment, name, validity_days):
    """Enroll a gateway on a farm of the same name, and return the configuration of a copy of its bundle."""
    (bundle,) = deployment.enroll_gateways([{"farm_id": name, "gateway_id": name, "listen_port": 0}])
    deployment.authority.issue_certificate(
        bundle.config.parent, Role.GATEWAY, name, farm_id=name, validity_days=validity_days
    )
    directory = shutil.copytree(bundle.config.parent, deployment.directory.with_name(name))
    return load_config(directory / "gateway.toml", GatewayConfig)


async def wait_for_valid_days(operator, expected):
    async with asyncio.timeout(TIMEOUT_S):
        while expected != {
            item.gateway_id: round((item.certificate_expiry_unix_s - time.time()) / DAY_S)
            for farm in (await operator.get_fleet()).farms
            for item in farm.gateways
            if item.clock_offset_s is not None
        }:
            await asyncio.sleep(0.05)


async def stop_gateway(task):
    task.cancel()
    await asyncio.gather(task, return_exceptions=True)


async def test_gateways_renew_over_their_own_connections(deployment, operator, monkeypatch):
    def lose_power_before_rename(source, target, replace_file=os.replace):
        if target == configs["unpowered"].tls.certificate and not power_losses:
            power_losses.append(source)
            raise RuntimeError("the power is lost")
        replace_file(source, target)

    async def run_command(*arguments):
        return await asyncio.to_thread(run_in_process, *arguments)

    def start_gateway(name):
        tasks[name] = asyncio.create_task(_run_gateway(configs[name]))

    valid_days = {"online": 1, "rekeyed": 1, "unpowered": 1, "revoked": 1}
    configs = {name: ship_gateway(deployment, name, days) for name, days in {**valid_days, "away": 0}.items()}
    # Release 0.2.0 renewed a bundle with a new key, which nobody copied to the gateway.
    bundle_directory = deployment.directory / "gateways/rekeyed/rekeyed"
    deployment.authority.issue_certificate(bundle_directory, Role.GATEWAY, "rekeyed", farm_id="rekeyed")
    keys = {name: config.tls.key.read_bytes() for name, config in configs.items()}
    revoked_certificate = configs["revoked"].tls.certificate.read_bytes()
    cluster, client_path = f"--cluster={deployment.directory}", deployment.get_client_config_path()
    tasks, power_losses = {}, []
    monkeypatch.setattr(os, "replace", lose_power_before_rename)
    with structlog.testing.capture_logs():
        try:
            for name in valid_days:
                start_gateway(name)
            await wait_for_valid_days(operator, valid_days)
            await run_command("gateway", "revoke", "--farm=revoked", "--gateway=revoked", cluster)
            findings = await asyncio.to_thread(diagnose_config, client_path)
            assert any(item.detail.startswith("3 with a certificate that expires") for item in findings)
            metrics = (await operator.call_endpoint(endpoints.METRICS, Parameters())).decode()
            expiry_s = metrics.split("\njoulefed_gateway_certificate_expiry_timestamp_seconds ")[1].split()[0]
            assert round((float(expiry_s) - time.time()) / DAY_S) == 1

            await run_command("certificate", "renew", cluster)
            await wait_until(lambda: power_losses)
            await stop_gateway(tasks["unpowered"])
            await wait_for_valid_days(operator, valid_days | {"online": 730, "rekeyed": 730})
            table = await run_command("fleet", "gateways", "--config", client_path)
            assert "never" in table.splitlines()[1]
            for name in ("unpowered", "away"):
                start_gateway(name)
            await wait_for_valid_days(operator, dict.fromkeys(configs, 730) | {"revoked": 1})
            text = await run_command("fleet", "gateways", "--config", client_path, "--csv")
        finally:
            await asyncio.gather(*map(stop_gateway, tasks.values()))
    rows = {row["gateway_id"]: row for row in csv.DictReader(text.splitlines())}
    assert (rows["away"]["release"], rows["revoked"]["is_revoked"]) == (__version__, "True")
    assert rows["away"]["replica_names"].split() == [item.name for item in configs["away"].replicas]
    assert configs["revoked"].tls.certificate.read_bytes() == revoked_certificate
    assert keys == {name: config.tls.key.read_bytes() for name, config in configs.items()}


async def test_expired_certificate_gets_only_its_renewal_and_a_revoked_one_nothing(deployment, operator):
    configs = {name: ship_gateway(deployment, name, 0) for name in ("stolen", "away")}
    serial = f"{load_certificates(configs['stolen'].tls.certificate)[0].serial_number:x}"
    for arguments in (["renew"], ["revoke", serial]):
        await asyncio.to_thread(run_in_process, "certificate", *arguments, "--cluster", deployment.directory)
    assert len(list((deployment.authority.directory / "revoked").iterdir())) == 2
    recipients, exchanges = [], {}
    for name, config in configs.items():
        transport, url = GatewayTransport(config.tls), config.replicas[0].get_worker_url(0)
        transport.observer.record_renewal = lambda _, name=name: recipients.append(name)
        request = Connect(config.model.layout, PROTOCOL_VERSION)
        exchanges[transport] = asyncio.create_task(transport.exchange(url, request, None))
        with suppress(asyncio.CancelledError):
            await transport.open_stream(url).connection_task
    await wait_until(lambda: recipients)  # The worker serves the streams in the order of their opening.
    assert (await operator.get_fleet()).farms == []
    for transport, exchange in exchanges.items():
        await transport.close()
        with pytest.raises(UnavailableError):
            await exchange
    assert recipients == ["away"]


async def test_gateway_that_missed_many_renewals_gets_the_newest(deployment, operator):
    config = ship_gateway(deployment, "away", 0)
    for days in range(1, 2 * MAX_REPLACED_SERIALS + 2):
        expected = deployment.authority.extend_certificate(load_certificates(config.tls.certificate)[0], days)
    await send_renewals(deployment.authority, operator)
    task = asyncio.create_task(_run_gateway(config))
    try:
        await wait_until(lambda: load_certificates(config.tls.certificate) == [expected])
    finally:
        await stop_gateway(task)


@pytest.mark.parametrize("has_new_key", [False, True])
async def test_old_copy_of_the_cluster_directory_revokes_later_certificates(
    deployment, operator, has_new_key
):
    async def connect_gateway(config):
        async with GatewayClient(config, config.farm_id) as client:
            await client.send_request(Connect(config.model.layout, PROTOCOL_VERSION))

    configs = [ship_gateway(deployment, "stolen", 1)]
    copy = shutil.copytree(
        deployment.directory, deployment.directory.with_name("copy"), ignore=lambda *_: ["data"]
    )
    for days in (10, 20):
        await asyncio.to_thread(
            run_in_process,
            "certificate",
            "renew",
            f"--validity-days={days}",
            "--cluster",
            deployment.directory,
        )
        directory = shutil.copytree(
            deployment.directory / "gateways/stolen/stolen", copy.with_name(str(days))
        )
        configs.append(load_config(directory / "gateway.toml", GatewayConfig))
    if has_new_key:
        deployment.authority.issue_certificate(directory, Role.GATEWAY, "stolen", farm_id="stolen")
    await connect_gateway(configs[-1])
    for arguments in (("certificate", "renew"), ("gateway", "revoke", "--farm=stolen", "--gateway=stolen")):
        await asyncio.to_thread(run_in_process, *arguments, "--cluster", copy)
    for config in configs:
        with pytest.raises(RequestRejectedError, match="revoked"):
            await connect_gateway(config)


async def test_failed_revocation_is_pending_until_the_next_command(deployment, operator, monkeypatch):
    def read_row():
        rows = run_for_json("certificate", "list", "--cluster", deployment.directory)["certificates"]
        return next(row for row in rows if row["name"] == "prometheus")

    path = deployment.get_client_config_path()
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(
            OperatorClient, "call_endpoint", AsyncMock(side_effect=UnavailableError("no replica answered"))
        )
        await asyncio.to_thread(
            run_in_process, "certificate", "revoke", read_row()["serial"], "--cluster", deployment.directory
        )
    assert not read_row()["is_revoked"] and read_row()["is_revocation_pending"]
    assert "revocations" in [finding.check for finding in await asyncio.to_thread(diagnose_config, path)]
    await asyncio.to_thread(run_in_process, "resume", "--config", path)
    assert read_row()["is_revoked"] and not read_row()["is_revocation_pending"]
    with pytest.raises(JoulefedError, match="is revoked"):
        await asyncio.to_thread(
            run_in_process, "status", "--config", deployment.get_client_config_path("prometheus")
        )


async def test_open_connection_ends_when_its_certificate_expires(deployment, operator):
    path = deployment.get_client_config_path()
    deployment.authority.issue_certificate(path.parent, Role.OPERATOR, "brief", validity_days=2 / DAY_S)
    async with OperatorClient(load_config(path, ClientConfig), timeout_s=0) as client:
        with pytest.raises(UnavailableError):
            async with asyncio.timeout(TIMEOUT_S):
                while await client.get_fleet():  # Each request reuses the first one's connection.
                    await asyncio.sleep(0.1)


async def test_gateway_installs_only_a_longer_certificate_of_its_authority_and_key(deployment, tmp_path):
    config, other = (ship_gateway(deployment, name, 5) for name in ("own", "other"))
    (certificate,), (other_certificate,) = (
        load_certificates(item.tls.certificate) for item in (config, other)
    )
    candidates = [
        Authority.create(tmp_path / "foreign").extend_certificate(certificate, 99),
        deployment.authority.extend_certificate(other_certificate, 99),
        deployment.authority.extend_certificate(certificate, 1),
        deployment.authority.extend_certificate(certificate, 9),
    ]
    installed = []
    async with GatewayClient(config, config.farm_id) as client:
        for data in (b"", bytes(2**20), *(item.public_bytes(Encoding.DER) for item in candidates)):
            client.record_renewal(data)
        task = asyncio.create_task(
            install_renewals(
                client, config.tls, lambda: installed.extend(load_certificates(config.tls.certificate))
            )
        )
        await wait_until(lambda: installed)
        await stop_gateway(task)
    assert installed == candidates[-1:]
