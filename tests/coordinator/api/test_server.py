"""A worker's answers while its process is out of step with the cluster."""

import asyncio
from unittest.mock import AsyncMock

from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.coordinator.api.operator.queries import Queries
from joulefed.coordinator.log.formats import RetainedRound
from joulefed.coordinator.log.records import Head, LogPosition, encode_stored
from joulefed.coordinator.state.growth import build_grown_values
from joulefed.deployment.certificates import get_serial
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import Expired
from joulefed.protocol.operator import Fleet, FleetQuery
from joulefed.runtime.http import create_session, send_http_request
from joulefed.runtime.retries import retry_until_available
from joulefed.storage.peer_api import ROUNDS_PATH
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.tls import create_client_context
from tests.support.live_cluster import create_cluster
from tests.support.memory_log import GATEWAY, start_round
from tests.support.messages import build_constant_batch
from tests.support.waiting import TIMEOUT_S

ENDLESS_CATCH_UP = """
import asyncio
from joulefed.storage.replication import ReplicatedBlobStore
ReplicatedBlobStore.catch_up = lambda *_: asyncio.Future()
"""


async def test_worker_refuses_a_revoked_replica_while_it_catches_up(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        config = cluster.replica_configs["replica-1"]
        revoked = cluster.authority.issue_certificate(tmp_path, Role.REPLICA, "former", host="127.0.0.1")
        cluster.start()
        async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
            await operator.revoke_certificates([get_serial(load_certificates(revoked.certificate)[0])])
        cluster.kill_replica("replica-1")
        (tmp_path / "sitecustomize.py").write_text(ENDLESS_CATCH_UP)
        cluster.environments["replica-1"] = {"PYTHONPATH": str(tmp_path)}
        cluster.start()

        async def fetch_status_code(files, path):
            url = config.address.get_worker_url(0) + path
            async with create_session(create_client_context(files)) as session, asyncio.timeout(TIMEOUT_S):
                return (await retry_until_available(lambda: send_http_request(session, url, TIMEOUT_S)))[0]

        assert await fetch_status_code(config.tls, ROUNDS_PATH) == 200
        assert await fetch_status_code(revoked, ROUNDS_PATH) == 403
        assert await fetch_status_code(config.tls, "/health") == 503


async def test_fleet_covers_the_new_partitions_before_the_worker_restarts(running):
    worker, _, _ = running
    values = build_grown_values(worker.tracker.view, worker.membership.build_successor(partition_count=2))
    assert await worker.tracker.swap_values({}, values)
    worker.call_owner = AsyncMock(return_value=Fleet([], []))
    await Queries(worker).get_fleet(FleetQuery())
    assert [call.args[0] for call in worker.call_owner.call_args_list] == [0, 1]


async def test_retry_is_expired_once_a_third_partition_has_deleted_its_registry(running):
    worker, log, batch = running[0], start_round(), build_constant_batch(1, 0, "a")
    log.send_request(batch)
    receipts = await worker.blobs.write_to_majority(
        BlobKind.RECEIPTS, 1, encode_stored(log.partition.build_receipts())
    )
    log.partition.retained_rounds[1] = RetainedRound(
        0.0, receipts, registry=BlobRef(1, BlobKind.CHECKPOINT, 2, 64 * "0")
    )
    control = replace(worker.tracker.view.control, partition_count=2)
    await worker.tracker.swap_values(
        {}, {"control": control, "partition/1": Head(position=LogPosition(retained_round_id=3))}
    )
    assert await GatewayService(worker)._refuse_archived_batch(log.partition, GATEWAY, batch) == Expired()
