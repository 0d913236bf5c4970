"""`cluster grow`, on real replicas."""

import asyncio
import contextlib
import socket

import pytest

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.deployment import specification
from joulefed.deployment.findings import Severity
from joulefed.deployment.growth import check_partition_count, choose_target_count, grow_cluster
from joulefed.errors import InputError
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.membership import Member, Membership, ReplicaAddress
from joulefed.protocol.outcomes import RoundPhase
from tests.support.live_cluster import SENSOR_IDS, connect_gateway, create_cluster, wait_for_phase
from tests.support.messages import build_check_ins, build_constant_batch

# Two for each of four partitions.
FARM_IDS = [
    farm_id
    for index in range(4)
    for farm_id in [name for name in map("farm-{}".format, range(50)) if compute_partition(name, 4) == index][
        :2
    ]
]


async def read_reports(operator):
    sensors = [sensor for farm_id in FARM_IDS for sensor in await operator.list_sensors(farm_id)]
    return [(item.farm_id, item.sensor_id, item.summary, item.offload_j, item.gateway_id) for item in sensors]


async def publish_round(operator, gateways):
    """Return a batch with all sensors of each gateway, and its acknowledgement."""

    async def send_updates(gateway):
        status = await wait_for_phase(gateway, RoundPhase.OPEN)
        check_ins = build_check_ins(SENSOR_IDS, sequence=status.round_id, profile=None)
        while not all(item.mode for item in (await gateway.send_request(check_ins)).decisions):
            await asyncio.sleep(0.1)
        batch = build_constant_batch(status.round_id, status.version, SENSOR_IDS)
        return batch, await gateway.send_request(batch)

    await operator.resume(0.0)
    saved = await asyncio.gather(*map(send_updates, gateways))
    await wait_for_phase(gateways[0], RoundPhase.PUBLISHED)
    return saved


async def test_split_keeps_reports_and_receipts_and_serves_outdated_gateways(tmp_path, monkeypatch):
    monkeypatch.setattr(specification, "SENSORS_PER_PARTITION", 10)
    async with contextlib.AsyncExitStack() as stack:
        cluster = stack.enter_context(create_cluster(tmp_path, partition_count=2, worker_process_count=1))
        cluster.start()
        operator = await stack.enter_async_context(OperatorClient(cluster.client_config, timeout_s=60.0))
        await operator.wait_until_ready()
        gateways = [
            await stack.enter_async_context(await connect_gateway(cluster, name)) for name in FARM_IDS
        ]
        for gateway in gateways[::2]:
            monkeypatch.setattr(gateway, "record_membership", lambda _: None)  # Like release 0.2.0.
        await operator.update_settings({"quorum": len(FARM_IDS) * len(SENSOR_IDS)})
        saved = await publish_round(operator, gateways)
        expected_reports = await read_reports(operator)
        assert (await check_partition_count(operator)).status is Severity.WARNING

        address = cluster.client_config.replicas[1]
        with (
            socket.create_server((address.host, address.get_worker_port(3))),
            pytest.raises(InputError, match="replica-2 cannot listen"),
        ):
            await grow_cluster(operator, 30, print)
        assert (await grow_cluster(operator, 30, print)).partition_count == 4
        assert (await grow_cluster(operator, 10, print)).generation == 1

        await operator.wait_until_ready()
        await asyncio.to_thread(cluster.kill_replica, (await operator.get_status()).owners[3])
        assert await read_reports(operator) == expected_reports
        await publish_round(operator, gateways)
        for gateway, (batch, accepted) in zip(gateways, saved, strict=True):
            assert {item.receipt for item in (await gateway.send_request(batch)).refusals} == {
                accepted.receipt
            }
        assert (await operator.get_status()).sensor_count == len(FARM_IDS) * len(SENSOR_IDS)
        assert (await check_partition_count(operator)).status is Severity.OK
        report = await audit_cluster(cluster.client_config)
        assert (report.round_count, report.violations) == (2, [])


@pytest.mark.parametrize(
    ("replica_count", "partition_count", "expected"), [(3, 1, 6), (5, 1, 8), (5, 2, 8), (5, 3, 6), (5, 6, 6)]
)
def test_growth_to_a_million_sensors_balances_five_replicas_if_it_can(
    replica_count, partition_count, expected
):
    members = tuple(
        Member(ReplicaAddress(f"r{index}", f"127.0.0.{index + 1}", 7400)) for index in range(replica_count)
    )
    membership = Membership(generation=0, partition_count=partition_count, members=members)
    assert choose_target_count(membership, 1_000_000) == expected
