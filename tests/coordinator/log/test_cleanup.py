import numpy as np
from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.records import encode_stored, parse_view
from joulefed.deployment.fleet_checks import check_fleet
from joulefed.protocol.messages import FetchModel
from joulefed.protocol.operator import RoundKind
from joulefed.storage.factory import open_metadata_store
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round


async def record_outdated_gateway(cluster):
    """Write `round` as release 0.2.0 does after a round with a gateway of release 0.1.0."""
    store = open_metadata_store(cluster.replica_configs["replica-1"])
    entry = replace(parse_view(await store.read_snapshot()).round, outdated_gateway_count=1)
    await store.compare_and_swap({}, {"round": encode_stored(entry)})
    await store.close()


async def list_used_blocks(operator, version=None):
    return np.flatnonzero((await operator.fetch_model(version))[1].any(axis=1)).tolist()


async def test_blocks_of_outdated_gateways_are_removed_for_good(tmp_path):
    with create_cluster(tmp_path, replica_count=1, partition_count=1) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as operator,
            await connect_gateway(cluster) as gateway,
        ):
            await publish_round(operator, gateway)
            assert len(await list_used_blocks(operator)) > 1
            old_id = (await gateway.send_request(FetchModel(1, base_id=0))).version_id

            await record_outdated_gateway(cluster)
            await publish_round(operator, gateway)
            assert (await operator.list_rounds(2))[1].kind is RoundKind.CLEANUP
            assert await list_used_blocks(operator, 2) == [0]
            reply = await gateway.send_request(FetchModel(1, base_id=old_id))
            assert (reply.version, reply.steps) == (3, ())  # A step would reveal the blocks that it removes.
            (finding,) = await check_fleet(operator, cluster.client_config_path)
            assert (
                finding.check == "versions" and "--before 2`" in finding.fix
            )  # Version 2 has no such block.

            await operator.roll_back_model(1)
            assert await list_used_blocks(operator) == [0]
            assert (await audit_cluster(cluster.client_config)).violations == []
            await operator.prune_models(2)
            assert [item.status for item in await check_fleet(operator, cluster.client_config_path)] == ["ok"]


async def test_advised_prune_ends_the_warning_if_no_cleanup_version_was_needed(tmp_path):
    with create_cluster(tmp_path, replica_count=1, partition_count=1) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as operator,
            await connect_gateway(cluster) as gateway,
        ):
            await publish_round(operator, gateway)
            await operator.roll_back_model(0)
            await record_outdated_gateway(cluster)
            await publish_round(operator, gateway)
            (finding,) = await check_fleet(operator, cluster.client_config_path)
            assert "--before 3" in finding.fix
            await operator.prune_models(3)
            assert [item.status for item in await check_fleet(operator, cluster.client_config_path)] == ["ok"]
