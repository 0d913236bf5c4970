"""`replica add` and `replica remove`, on real replicas."""

import asyncio
import contextlib
import json
import shutil
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.cli.connection import load_client_config
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.client.transport import GatewayTransport
from joulefed.config import ReplicaConfig, load_config
from joulefed.deployment.backup import write_backup
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import get_identity
from joulefed.deployment.doctor import diagnose_config
from joulefed.deployment.members import follow_change, remove_replica
from joulefed.errors import InputError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import MemberState
from joulefed.protocol.messages import Expired, Retry
from joulefed.protocol.operator import Fleet, ReplicaStatus
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.certificate_files import load_certificates, read_revocation_list
from joulefed.supervisor.etcd.admin import fetch_member_versions
from joulefed.supervisor.start_gate.client import GateClient
from joulefed.supervisor.start_gate.gate import Phase
from joulefed.tls import create_client_context
from tests.support.in_process_cli import run_for_json
from tests.support.live_cluster import (
    SENSOR_IDS,
    connect_gateway,
    create_cluster,
    declare_gateway,
    prepare_batch,
    publish_round,
)
from tests.support.machines import Machines
from tests.support.messages import CONNECT, MODEL, build_check_ins
from tests.support.waiting import wait_until


async def wait_for_phase(config, phase):
    async with GateClient(config.tls) as client, asyncio.timeout(60):
        while (await client.fetch_statuses([config.address])).phases[config.address] is not phase:
            await asyncio.sleep(0.1)


async def check_receipt(gateway, batch, accepted):
    assert {refusal.receipt for refusal in (await gateway.send_request(batch)).refusals} == {accepted.receipt}


async def test_pilot_grows_to_three_and_its_first_machine_is_removed_for_good(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        machines = Machines(tmp_path, stack)
        await machines.start_pilot("--sensors=8", f"--parameter-count={MODEL.parameter_count}")
        await machines.run_command("gateway", "enroll", "--farm=farm", "--gateway=g")
        pilot = load_config(machines.get_replica_path("replica-1"), ReplicaConfig)
        operator_config = load_client_config(machines.copy_bundle("clients/operator/client.toml"))
        gateway_config = load_client_config(machines.copy_bundle("gateways/farm/g/gateway.toml"))
        operator = await stack.enter_async_context(OperatorClient(operator_config, timeout_s=60.0))
        await operator.wait_until_ready()  # After a slow start, a pilot admits no gateway before this.
        gateway = await stack.enter_async_context(GatewayClient(gateway_config, "farm"))
        await declare_gateway(gateway)
        await gateway.send_request(build_check_ins(SENSOR_IDS))
        saved = await publish_round(operator, gateway)
        unfinished_writes = shutil.ignore_patterns("*.partial")  # The running pilot may rename one meanwhile.
        shutil.copytree(pilot.data_directory, tmp_path / "pilot-disk", ignore=unfinished_writes)

        assert await machines.add_replica() == "replica-2"
        with pytest.raises(InputError, match="fewer than two"):
            await machines.run_command("replica", "remove", "replica-2")
        assert await machines.add_replica() == "replica-3"
        assert await machines.run_command("cluster", "grow", "--sensors=200000") == {"partition_count": 2}
        await publish_round(operator, gateway)

        machines.kill_replica("replica-1")
        shutil.rmtree(pilot.data_directory)
        shutil.copytree(tmp_path / "pilot-disk", pilot.data_directory)
        machines.start_replica("replica-1")
        status = await operator.wait_until_ready(120.0)
        assert (status.model_version, status.tolerated_failure_count) == (2, 1)

        # This gateway, like one of release 0.2.0, has not declared that it knows the other two.
        with pytest.raises(InputError, match="would strand 1 gateway"):
            await machines.run_command("replica", "remove", "replica-1")
        serial = get_identity(load_certificates(pilot.tls.certificate)[0]).serial
        connected_stores = [
            EtcdStore([address.etcd_client_url], create_client_context(pilot.tls))
            for address in operator.membership.addresses[1:]
        ]
        for store in connected_stores:
            stack.push_async_callback(store.close)
            await store.call_api("/v3/maintenance/status", {}, timeout_s=30.0)
        await operator.remove_replica("replica-1", [serial])  # As if the command were interrupted here.
        await wait_for_phase(pilot, Phase.REMOVED)
        await wait_until(lambda: serial in read_revocation_list(tmp_path / "replica-2/data/revoked.crl"))
        assert (await machines.run_command("replica", "remove", "replica-1"))["replicas"] == [
            "replica-2",
            "replica-3",
        ]
        await publish_round(operator, gateway)
        for store in connected_stores:
            with pytest.raises(UnavailableError):
                await store.call_api("/v3/maintenance/status", {}, timeout_s=30.0)

        store = EtcdStore(
            [operator.membership.addresses[0].etcd_client_url], create_client_context(pilot.tls)
        )
        stack.push_async_callback(store.close)
        with pytest.raises(UnavailableError):
            await store.read_snapshot()
        async with GateClient(pilot.tls) as client:
            assert await fetch_member_versions(client.session, operator.membership.addresses) == {}
        machines.kill_replica("replica-1")
        assert "etcd_data_unusable" not in (tmp_path / "replica-1/replica.log").read_text()
        async with GatewayClient(gateway_config, "farm") as restarted_gateway:
            await check_receipt(restarted_gateway, *saved)
        report = await audit_cluster(operator_config)
        assert (report.round_count, report.violations) == (3, [])
        scrape_job = json.loads(
            (machines.cluster_directory / "clients/prometheus/prometheus.yml").read_text()
        )
        targets = scrape_job["scrape_configs"][0]["static_configs"]
        assert [target["labels"]["replica"] for target in targets] == 2 * ["replica-2"] + 2 * ["replica-3"]

        # With its bundle from that time too, the pilot runs alone, but serves no client that knows better.
        shutil.rmtree(pilot.data_directory)
        shutil.move(tmp_path / "pilot-disk", pilot.data_directory)
        MembershipCache(pilot).path.unlink()
        (pilot.data_directory / "metadata.sqlite.identity").unlink()  # As in a snapshot, no file is a copy.
        machines.start_replica("replica-1")
        async with OperatorClient(pilot, timeout_s=60.0) as outdated_client:
            assert (await outdated_client.get_status()).model_version == 1
        stack.push_async_callback((transport := GatewayTransport(gateway_config.tls)).close)
        transport.observer.member_generation = gateway.member_generation
        assert isinstance(await transport.exchange(pilot.address.get_worker_url(0), CONNECT, 30.0), Retry)

        await write_backup(operator, tmp_path / "backup")
        for name in ("replica-1", "replica-2", "replica-3"):
            machines.kill_replica(name)
        shutil.rmtree(machines.get_data_directory("replica-2"))
        options = (tmp_path / "backup", "--alone", "--config", machines.get_replica_path("replica-2"))
        await asyncio.to_thread(run_for_json, "cluster", "restore", *options)
        machines.start_replica("replica-2")
        await operator.wait_until_ready()
        await machines.run_command("certificate", "revoke")
        assert operator.membership.owner_names == ["replica-2"]
        assert await gateway.send_request(saved[0]) == Expired()


async def test_five_replicas_survive_two_lost_disks_and_an_old_disk_while_one_is_gone(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=5) as cluster:
        directories = {name: config.data_directory for name, config in cluster.replica_configs.items()}
        cluster.start()
        async with (
            OperatorClient(cluster.client_config, 60.0) as operator,
            await connect_gateway(cluster) as gateway,
        ):

            async def wait_for_tolerance(count):
                async with asyncio.timeout(120):
                    while (await operator.get_status()).tolerated_failure_count != count:
                        await asyncio.sleep(0.2)

            await wait_for_tolerance(2)
            cluster.kill_replica("replica-2")
            shutil.copytree(directories["replica-2"], tmp_path / "old")
            cluster.start()
            await wait_for_tolerance(2)
            first_saved = await publish_round(operator, gateway)

            batch = await prepare_batch(operator, gateway)
            for name in ("replica-1", "replica-2"):
                cluster.kill_replica(name)
                shutil.rmtree(directories[name])
            second_saved = batch, await gateway.send_request(batch)
            shutil.move(tmp_path / "old", directories["replica-2"])
            cluster.start_replica("replica-2")
            await wait_for_tolerance(1)

            cluster.kill_replica("replica-3")
            with pytest.raises(InputError, match="would lose the majority"):
                await operator.remove_replica("replica-4")
            await operator.remove_replica("replica-1")
            while "replica-1" not in (await operator.get_membership()).removed_names:
                await asyncio.sleep(0.2)
            (finding,) = await asyncio.to_thread(diagnose_config, cluster.get_config_path("replica-1"))
            assert finding.detail == "replica-1 was removed from the cluster"
            for saved in (first_saved, second_saved):
                await check_receipt(gateway, *saved)
            assert (await operator.get_status()).model_version == 2
            assert (await audit_cluster(cluster.client_config)).violations == []


async def test_adding_the_address_of_a_lost_member_says_that_it_is_down():
    client, lines = AsyncMock(OperatorClient), []
    client.get_replicas.return_value = [ReplicaStatus("replica-1", False, "unreachable", "", ())]
    await follow_change(client, "replica-1", lines.append)
    assert "is not ready (unreachable)" in lines[0]


async def test_change_of_members_says_that_it_waits_for_a_cluster_that_is_down():
    client, lines = AsyncMock(OperatorClient), []
    down = ReplicaStatus("replica-1", False, "unreachable", "", (), MemberState.DRAINING)
    ready = ReplicaStatus("replica-2", True, "serving", "", ())
    client.get_replicas.side_effect = [[down, ready], [down, replace(ready, is_ready=False)], []]
    await follow_change(client, "replica-1", lines.append)
    assert ["no replica is ready" in line for line in lines] == [False, True]


async def test_removal_strands_no_enrolled_gateway_that_the_cluster_does_not_know(tmp_path):
    await asyncio.to_thread(run_for_json, "cluster", "init", tmp_path, "--replica=127.0.0.1", "--sensors=4")
    (deployment := Deployment(tmp_path)).enroll_gateways([{"farm_id": "farm", "gateway_id": "g"}])
    client = AsyncMock(**{"remove_replica.side_effect": AssertionError})
    client.membership = deployment.specification.membership
    client.get_available_fleet.return_value = Fleet([], [], is_restored=True)
    client.get_replicas.return_value = [
        ReplicaStatus(f"replica-{number}", True, "serving", "", ()) for number in (1, 2, 3)
    ]
    with pytest.raises(InputError, match="would strand 1 gateway"):
        await remove_replica(deployment, client, "replica-1", print)
