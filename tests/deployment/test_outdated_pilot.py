"""A pilot's machine that returns to an earlier state, and a pilot's growth."""

import asyncio
import contextlib
import shutil
from functools import cache, partial

import numpy as np
import pytest
from msgspec.structs import astuple

from joulefed.cli.connection import load_client_config
from joulefed.client.calls import call_endpoint
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.client.transport import GatewayTransport
from joulefed.deployment import members
from joulefed.errors import UnavailableError
from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.endpoints import ADD_REPLICA
from joulefed.protocol.messages import Connected, Retry, WatchRound
from joulefed.protocol.operator import NewReplica
from joulefed.runtime.http import create_session
from joulefed.storage.pilot_marker import get_pilot_marker_path
from joulefed.supervisor.start_gate.client import GateClient
from joulefed.tls import create_client_context
from tests.support.live_cluster import (
    SENSOR_IDS,
    connect_gateway,
    connect_without_operator,
    create_cluster,
    declare_gateway,
    publish_round,
)
from tests.support.machines import Machines
from tests.support.messages import CONNECT, MODEL, build_check_ins
from tests.support.waiting import TIMEOUT_S, wait_until


async def test_large_batch_is_not_answered_by_a_replica_with_an_older_member_list(tmp_path):
    batch = build_batch(9, 0, {"s": Update(np.arange(256), np.ones((256, 256), np.float32), 1.0)})
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
        transport = GatewayTransport(cluster.issue_gateway_config("farm", "g").tls)
        url = cluster.client_config.replicas[0].get_worker_url(0)
        try:
            for generation in (0, 1):
                transport.observer.member_generation = generation
                assert isinstance(await transport.exchange(url, batch, TIMEOUT_S), Retry) == (generation > 0)
        finally:
            await transport.close()


async def test_supervisor_applies_a_change_only_to_the_list_that_its_client_knew(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        config = cluster.client_config
        async with (
            OperatorClient(config) as operator,
            create_session(create_client_context(config.tls)) as session,
        ):
            await operator.wait_until_ready()
            await operator.grow_partitions(2)
            await operator.wait_until_ready()
            url, replica = (
                config.replicas[0].supervisor_url,
                NewReplica(*astuple(cluster.replica_configs[cluster.create_replica()].address)),
            )
            for generation, cause in ((0, "has changed"), (2, "is older")):
                with pytest.raises(UnavailableError, match=cause):
                    await call_endpoint(session, url, ADD_REPLICA, replica, TIMEOUT_S, generation=generation)


@pytest.mark.parametrize(
    "keeps_inodes",
    [
        pytest.param(False, id="file copy"),
        pytest.param(
            True,
            id="block snapshot",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="pilot-snapshot-serves-old-client"
            ),
        ),
    ],
)
async def test_pilot_does_not_serve_from_an_earlier_state(tmp_path, keeps_inodes):
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        config = cluster.replica_configs["replica-1"]
        async with OperatorClient(cluster.client_config, TIMEOUT_S) as operator:
            cluster.start()
            await operator.wait_until_ready()
            cluster.kill_replica(config.name)
            shutil.copytree(config.data_directory, tmp_path / "snapshot")
            cluster.start()
            await operator.roll_back_model(0)
        cluster.kill_replica(config.name)
        if not keeps_inodes:
            shutil.move(config.data_directory, tmp_path / "newest")
        shutil.copytree(tmp_path / "snapshot", config.data_directory, dirs_exist_ok=True)
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator, asyncio.timeout(TIMEOUT_S):
            while not ((replica := (await operator.get_replicas())[0]).is_ready or "copy" in replica.detail):
                await asyncio.sleep(0.1)
            assert replica.state == "waiting"
            async with GateClient(config.tls) as client:
                await client.vouch_for_disk(config.address)
            await operator.wait_until_ready()


async def test_pilot_grows_only_once_no_gateway_would_trust_its_snapshot(tmp_path, monkeypatch):
    async with contextlib.AsyncExitStack() as stack:
        machines = Machines(tmp_path, stack)
        await machines.start_pilot("--sensors=4", f"--parameter-count={MODEL.parameter_count}")
        add_replica = partial(machines.run_command, "replica", "add", machines.reserve_address())
        config = load_client_config(machines.copy_bundle("clients/operator/client.toml"))
        operator = await stack.enter_async_context(OperatorClient(config, TIMEOUT_S))
        await operator.wait_until_ready()  # After a slow start, a pilot admits no gateway before this.

        gateway_config = await enroll_gateway(machines)
        gateway = await stack.enter_async_context(GatewayClient(gateway_config, "farm"))
        await declare_gateway(gateway)
        await gateway.send_request(build_check_ins(SENSOR_IDS))
        await gateway.close()
        await machines.run_command("gateway", "enroll", "--farm=farm", "--gateway=unused")
        with (
            monkeypatch.context() as patch,
            pytest.raises(UnavailableError, match=r"1 gateway.*'g' of farm 'farm'.*revoke"),
        ):
            patch.setattr(members, "GATEWAY_TIMEOUT_S", 0.0)
            await add_replica()
        assert not (machines.cluster_directory / "replicas/replica-2").exists()

        gateway = await stack.enter_async_context(GatewayClient(gateway_config, "farm"))
        addition = asyncio.create_task(add_replica())
        while not (await asyncio.wait([addition], timeout=0.2))[0]:
            await gateway.send_request(WatchRound(0))
        assert addition.result()["state"] == "registered"
        await machines.run_command("gateway", "enroll", "--farm=farm", "--gateway=later")
        for name in ("unused", "later"):
            assert (machines.cluster_directory / "gateways/farm" / name / "members.json").exists()

        # A snapshot from now on has a list that the gateways trust, and looks like this restart.
        machines.kill_replica("replica-1")
        machines.start_replica("replica-1")
        async with asyncio.timeout(TIMEOUT_S):
            while "waiting for replica-2" not in (replica := (await operator.get_replicas())[0]).detail:
                assert replica.state != "serving"
                await asyncio.sleep(0.1)
        machines.start_replica("replica-2")
        await operator.get_status()


async def test_pilot_with_a_gap_in_its_clock_admits_a_replica_only_once_the_other_answers(tmp_path):
    """It cannot tell this from a snapshot, since which replica-2 was removed and replica-3 has joined."""

    async def wait_for_replicas(condition):
        async with asyncio.timeout(TIMEOUT_S):
            while not condition(replicas := await operator.get_replicas()):
                await asyncio.sleep(0.2)
        return replicas

    async with contextlib.AsyncExitStack() as stack:
        machines = Machines(tmp_path, stack)
        await machines.start_pilot("--sensors=4", f"--parameter-count={MODEL.parameter_count}")
        config = load_client_config(machines.copy_bundle("clients/operator/client.toml"))
        operator = await stack.enter_async_context(OperatorClient(config, TIMEOUT_S))
        for _ in range(2):
            await machines.run_command("replica", "add", machines.reserve_address())
        (
            machines.get_data_directory("replica-1") / "unconfirmed-growth"
        ).touch()  # As a jump of its clock does.
        machines.start_replica("replica-2")
        await wait_for_replicas(lambda replicas: replicas[0].detail.endswith("start or remove replica-3"))
        replicas = await wait_for_replicas(lambda replicas: replicas[1].state == "waiting")
        assert [replica.member_state for replica in replicas] == ["active", "registered", "registered"]

        machines.start_replica("replica-3")
        replicas = await wait_for_replicas(
            lambda replicas: all(item.member_state == "active" for item in replicas)
        )
        assert "gap" not in replicas[0].detail
        async with GatewayClient(await enroll_gateway(machines), "farm") as gateway:
            assert isinstance(await gateway.send_request(CONNECT), Connected)


async def enroll_gateway(machines):
    await machines.run_command("gateway", "enroll", "--farm=farm", "--gateway=g")
    return load_client_config(machines.copy_bundle("gateways/farm/g/gateway.toml"))


async def test_restarted_pilot_admits_a_new_gateway_only_after_a_witness(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:

        async def restart_beside_new_gateway(farm_id):
            cluster.kill_replica("replica-1")
            cluster.start()
            connection = asyncio.create_task(connect_without_operator(cluster, farm_id))
            await wait_until(
                lambda: connection.done() or farm_id in cluster.get_log_path("replica-1").read_text()
            )
            assert not connection.done()
            return asyncio.wait_for(connection, TIMEOUT_S)

        cluster.start()
        cluster.issue_gateway_config = cache(cluster.issue_gateway_config)  # A witness keeps its certificate.
        async with await connect_gateway(cluster) as known, OperatorClient(cluster.client_config) as operator:
            await publish_round(operator, known)
        async with (
            GatewayClient(cluster.issue_gateway_config("farm", "g"), "farm") as known,
            OperatorClient(cluster.client_config) as operator,
        ):
            connection = await restart_beside_new_gateway("new-farm")
            await asyncio.wait_for(known.send_request(CONNECT), TIMEOUT_S)
            assert get_pilot_marker_path(cluster.replica_configs["replica-1"]).exists()
            await operator.get_status()
            await (await connection).close()


async def test_witness_is_identified_by_its_certificate_at_its_own_partition(tmp_path):
    with create_cluster(tmp_path, replica_count=1, partition_count=2) as cluster:

        async def send_connect(config, partition):
            url = cluster.client_config.replicas[0].get_worker_url(partition)
            async with contextlib.AsyncExitStack() as stack:
                stack.push_async_callback((transport := GatewayTransport(config.tls)).close)
                with contextlib.suppress(UnavailableError):
                    return await transport.exchange(url, CONNECT, TIMEOUT_S)

        issue_config = cluster.issue_gateway_config
        cluster.issue_gateway_config = cache(issue_config)
        cluster.start()
        await (await connect_gateway(cluster, "north")).close()  # Its farm is in partition 1.
        cluster.kill_replica("replica-1")
        cluster.start()
        async with asyncio.timeout(TIMEOUT_S):  # A gateway of 0.2.0 keeps its port after `cluster grow`.
            while not isinstance(
                await send_connect(cluster.issue_gateway_config("north", "g"), 0), Connected
            ):
                assert "new_gateway_waits" not in cluster.get_log_path("replica-1").read_text()
                await asyncio.sleep(0.1)

        cluster.kill_replica("replica-1")
        cluster.start()
        replacement = issue_config("north", "g")
        async with asyncio.timeout(TIMEOUT_S):
            while "new_gateway_waits" not in cluster.get_log_path("replica-1").read_text():
                assert not isinstance(await send_connect(replacement, 1), Connected)
                await asyncio.sleep(0.1)


async def test_first_replica_of_a_grown_pilot_is_replaced_from_its_bundle(tmp_path):
    with contextlib.ExitStack() as stack:
        await (machines := Machines(tmp_path, stack)).start_pilot("--sensors=4", "--parameter-count=1024")
        for _ in range(2):
            await machines.run_command("replica", "add", machines.reserve_address())
        for name in ("replica-2", "replica-3"):
            machines.start_replica(name)
        config = load_client_config(machines.copy_bundle("clients/operator/client.toml"))
        async with OperatorClient(config) as operator, asyncio.timeout(5 * TIMEOUT_S):
            while len((await operator.get_membership()).owner_names) < 3:
                await asyncio.sleep(0.5)
            machines.kill_replica("replica-1")
            shutil.rmtree(tmp_path / "replica-1")
            machines.start_replica("replica-1")
            assert (await operator.wait_until_ready(2 * TIMEOUT_S)).tolerated_failure_count == 1
