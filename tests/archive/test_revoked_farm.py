from joulefed.archive.export import export_fleet
from joulefed.archive.reader import explain_round
from joulefed.client.operator import OperatorClient
from joulefed.protocol.operator import RoundLimit
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round


async def test_revoked_farm_is_neither_exported_nor_called_dark(tmp_path):
    with create_cluster(tmp_path, replica_count=1, partition_count=2) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            async with await connect_gateway(cluster, "sold"), await connect_gateway(cluster) as gateway:
                await publish_round(operator, gateway)
                (farm,) = (item for item in (await operator.get_fleet()).farms if item.farm_id == "sold")
                await operator.revoke_certificates([farm.gateways[0].certificate_serial])
                export = await export_fleet(operator, tmp_path / "export")
                await publish_round(operator, gateway)
            assert (export.sensor_count, export.gateway_count) == (4, 1)
            assert not any("sold" in path.read_text() for path in export.files)
            limits = [(await explain_round(operator, round_id)).limit for round_id in (1, 2)]
            assert limits == [None, RoundLimit.EXCLUDED]
