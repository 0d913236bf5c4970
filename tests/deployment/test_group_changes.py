"""`group add`, `group drain`, and `replica replace`, `add` and `remove` with groups, on real replicas."""

import asyncio
import contextlib

import pytest

from joulefed.audit.auditor import audit_cluster
from joulefed.cli.connection import load_client_config
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.config import ReplicaConfig, load_config
from joulefed.deployment.bundles import Deployment
from joulefed.errors import InputError
from joulefed.protocol.codec import compute_partition
from joulefed.supervisor.members.steps import select_copied
from joulefed.supervisor.start_gate.client import GateClient
from joulefed.supervisor.start_gate.gate import Phase
from tests.deployment.test_members import check_receipt, wait_for_phase
from tests.support.live_cluster import SENSOR_IDS, declare_gateway, publish_round
from tests.support.machines import Machines
from tests.support.messages import MODEL, build_check_ins
from tests.support.waiting import TIMEOUT_S, wait_until

FARM_ID = "valley"


async def wait_for_copies(machines, replica_count):
    """Wait until no replica counts as failed, since a command takes the vote from a failed one first."""
    paths = [machines.get_replica_path(f"replica-{number + 1}") for number in range(replica_count)]
    configs = [load_config(path, ReplicaConfig) for path in paths]
    addresses = [config.address for config in configs]
    async with GateClient(configs[0].tls) as client, asyncio.timeout(TIMEOUT_S):
        while len(select_copied((await client.fetch_statuses(addresses)).reports, 0)) < replica_count:
            await asyncio.sleep(0.1)


@pytest.mark.timeout(600)
async def test_a_cluster_of_three_gains_a_group_and_five_voters_and_replaces_any_of_them(tmp_path):
    assert compute_partition(FARM_ID, 3) == 1
    async with contextlib.AsyncExitStack() as stack:
        machines = Machines(tmp_path, stack)
        await machines.start_cluster(
            3, "--sensors=8", "--partitions=3", f"--parameter-count={MODEL.parameter_count}", time_scale=5.0
        )
        await machines.run_command("gateway", "enroll", f"--farm={FARM_ID}", "--gateway=g")
        operator_config = load_client_config(machines.copy_bundle("clients/operator/client.toml"))
        gateway_config = load_client_config(machines.copy_bundle(f"gateways/{FARM_ID}/g/gateway.toml"))
        operator = await stack.enter_async_context(OperatorClient(operator_config, timeout_s=60.0))
        gateway = await stack.enter_async_context(GatewayClient(gateway_config, FARM_ID))
        await declare_gateway(gateway)
        await gateway.send_request(build_check_ins(SENSOR_IDS))
        saved = await publish_round(operator, gateway)

        def list_holders(partition):
            paths = tmp_path.glob(f"replica-*/data/blobs/{partition}")
            return sorted(int(path.parts[-4].removeprefix("replica-")) for path in paths)

        async def check_cluster(*voter_numbers):
            await publish_round(operator, gateway)
            await check_receipt(gateway, *saved)
            assert (await operator.get_membership()).owner_names == [
                f"replica-{item}" for item in voter_numbers
            ]

        # A dead replica delays neither the move nor the new voters.
        machines.kill_replica("replica-3")
        addresses = [machines.reserve_address() for _ in range(3)]
        added = await machines.run_command("group", "add", *addresses)
        assert (added["group"], list(added["replicas"])) == (
            "group-2",
            ["replica-4", "replica-5", "replica-6"],
        )
        with pytest.raises(InputError, match="still moving"):
            await machines.run_command("group", "add", *(f"127.0.0.1:{port}" for port in (100, 200, 300)))
        with pytest.raises(InputError, match="until that move has ended"):
            await operator.grow_partitions(6)
        await publish_round(operator, gateway)  # The move waits for the new replicas, and rounds do not.
        for name in added["replicas"]:
            machines.start_replica(name)
        assert await machines.run_command("group", "add", *addresses, "--wait") == added | {"partitions": [1]}
        await check_cluster(1, 2, 3, 4, 5)
        machines.start_replica("replica-3")
        await wait_until(lambda: list_holders(1) == [4, 5, 6])
        await wait_for_copies(machines, 6)

        # A spare takes the vote of a replica, which stays in its group.
        assert await machines.add_replica() == "replica-7"
        await check_cluster(2, 3, 4, 5, 7)
        await wait_until(lambda: list_holders(0) == [2, 3, 4, 5, 7])
        await wait_for_copies(machines, 7)

        # It replaces a lost voter, so that replica votes again.
        machines.kill_replica("replica-5")
        replaced = await machines.run_command("replica", "replace", "replica-5", "--wait")
        assert (replaced["group"], replaced["partitions"]) == ("group-3", [1])
        assert (await machines.run_command("replica", "replace", "replica-5"))["voters"] == replaced["voters"]
        machines.start_replica("replica-5")
        await wait_for_phase(
            load_config(machines.get_replica_path("replica-5"), ReplicaConfig), Phase.REMOVED
        )
        await check_cluster(1, 2, 3, 4, 7)

        # A new machine replaces a running voter.
        address = machines.reserve_address()
        replaced = await machines.run_command("replica", "replace", "replica-1", address)
        machines.start_replica("replica-8")
        await machines.run_command("replica", "replace", "replica-1", address, "--wait")
        machines.kill_replica("replica-1")
        await check_cluster(2, 3, 4, 7, 8)

        machines.kill_replica("replica-6")
        drained = await machines.run_command("group", "drain", "group-3", "--without=replica-6")
        assert drained["removed_replicas"] == ["replica-6"]
        for name in ("replica-4", "replica-7"):
            await machines.run_command("replica", "remove", name)
            machines.kill_replica(name)
        await check_cluster(2, 3, 8)
        assert len(Deployment(machines.cluster_directory).specification.all_replicas) == 3

        for group in operator.membership.groups:
            await machines.run_command("group", "drain", group.name)
        await check_cluster(2, 3, 8)
        assert operator.membership.groups == ()
        assert Deployment(machines.cluster_directory).specification.groups is None
        report = await audit_cluster(operator_config)
        assert (report.violations, report.recomputed_count) == ([], 8)
