"""Revocations in pages hold through a restart and a restore, and leave `control` small."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import RemoteLog, audit_cluster
from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.control_pages import remove_paged_entries
from joulefed.deployment import access
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.deployment.certificates import Authority
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import ControlPaging
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round
from tests.support.messages import CONNECT


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(access, "MAX_UNPAGED_COUNT", 2)
    monkeypatch.setattr(access, "SERIALS_PER_REQUEST", 4)
    with create_cluster(tmp_path / "cluster", replica_count=1, partition_count=2) as cluster:
        cluster.start()
        yield cluster


def read_serials(cluster, configs):
    return {cluster.authority.read_issued_serial(config.tls.certificate) for config in configs}


async def revoke_configs(cluster, configs):
    await access.revoke_serials(
        cluster.authority, cluster.client_config, list(read_serials(cluster, configs))
    )


async def read_control(operator):
    return (await RemoteLog(operator).read_view()).control


async def check_refusals(configs_by_farm, viewer_config):
    for farm_id, config in configs_by_farm.items():
        async with GatewayClient(config, farm_id) as gateway:
            with pytest.raises(RequestRejectedError, match="is revoked"):
                await gateway.send_request(CONNECT)
    async with OperatorClient(viewer_config) as viewer:
        assert "is revoked" in (await viewer.get_replicas())[0].detail  # From the supervisor.
        with pytest.raises(JoulefedError, match="is revoked"):
            await viewer.get_status()


async def test_paged_revocations_survive_a_restart_and_the_restore_of_an_older_backup(cluster, tmp_path):
    configs = {f"farm-{index}": cluster.issue_gateway_config(f"farm-{index}", "g") for index in range(14)}
    early, late = list(configs.values())[:11], list(configs.values())[11:]
    viewer = cluster.issue_client_config(Role.READ_ONLY, "viewer")
    async with OperatorClient(cluster.client_config, 60.0) as operator:
        await operator.wait_until_ready()
        await revoke_configs(cluster, early)
        await write_backup(operator, tmp_path / "backup")
        shutil.copytree(cluster.authority.directory, tmp_path / "old-copy" / "authority")
        await revoke_configs(cluster, [*late, viewer])
        assert remove_paged_entries(await read_control(operator)).revoked_serials == read_serials(
            cluster, [viewer]
        )
        cluster.kill_replica("replica-1")
        cluster.start()
        await operator.wait_until_ready()
        await check_refusals(configs, viewer)

        cluster.kill_replica("replica-1")
        config = cluster.replica_configs["replica-1"]
        shutil.rmtree(config.data_directory)
        await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
        cluster.start()
        await operator.wait_until_ready()
        # Only the replica's high-water mark has the later revocations.
        await access.revoke_serials(Authority(tmp_path / "old-copy" / "authority"), cluster.client_config, [])
        await check_refusals(configs, viewer)
        control = await read_control(operator)
        stored = remove_paged_entries(control)
        assert (stored.revoked_serials, stored.unknown_key_farm_ids) == (
            read_serials(cluster, [viewer]),
            set(),
        )
        assert control.unknown_key_farm_ids == configs.keys()
        async with await connect_gateway(cluster) as gateway:
            await publish_round(operator, gateway)
    assert (await audit_cluster(cluster.client_config)).violations == []


async def test_only_the_authority_makes_the_cluster_forget_a_certificate_and_only_a_long_expired_one(
    cluster, tmp_path
):
    def issue_config(name, validity_days):
        files = cluster.authority.issue_certificate(
            tmp_path / name, Role.GATEWAY, name, farm_id="farm", validity_days=validity_days
        )
        return replace(cluster.client_config, tls=files)

    forgotten = [issue_config("old", -31)]
    kept = [issue_config("recent", -29), issue_config("valid", 1)]
    async with OperatorClient(cluster.client_config, 60.0) as operator:
        await operator.wait_until_ready()
        await revoke_configs(cluster, forgotten + kept)
        await revoke_configs(cluster, [])
        assert (await read_control(operator)).revoked_serials == read_serials(cluster, kept)
        paging = ControlPaging([], sorted(read_serials(cluster, kept)))
        signature = cluster.authority.sign_statement(ControlPaging([], []).build_statement())
        with pytest.raises(InputError, match="not the authority's signature"):
            await operator.call_endpoint(endpoints.PAGE_CONTROL, replace(paging, signature=signature))


async def test_request_that_would_fill_the_metadata_store_is_refused(cluster):
    async with OperatorClient(cluster.client_config, 60.0) as operator:
        with pytest.raises(InputError, match="would exceed 700000 bytes"):
            for start in range(2**159, 2**159 + 20_000, 1000):
                await operator.revoke_certificates(f"{number:x}" for number in range(start, start + 1000))
        assert not (await operator.resume()).is_paused
