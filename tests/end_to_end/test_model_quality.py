import asyncio

import aiohttp
from msgspec.structs import asdict

from joulefed.cli.commands import gateway_run
from joulefed.client.operator import OperatorClient
from joulefed.deployment.ports import reserve_ports
from joulefed.gateway.config import GatewayConfig
from joulefed.protocol import endpoints
from joulefed.protocol.messages import LossSums, Scores
from joulefed.protocol.operator import Parameters
from joulefed.runtime.tasks import wait_for_first
from tests.support.in_process_cli import run_in_process
from tests.support.live_cluster import connect_gateway, create_cluster, declare_gateway, publish_round


async def test_rounds_and_metrics_name_a_farm_across_a_rollback_until_it_is_quarantined(tmp_path):
    sums, sample = LossSums(48, 72.0, 156.0, 33.6), b'joulefed_outlier_farm{cause="loss",farm="farm"'
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as operator,
            await connect_gateway(cluster) as gateway,
        ):
            await declare_gateway(gateway, scores=Scores(sums, sums))
            while not ((quality := (await operator.list_rounds(1))[0].quality) and quality.loss):
                await publish_round(operator, gateway)
            await operator.roll_back_model(0)
            output = await asyncio.to_thread(run_in_process, "rounds", "--config", cluster.client_config_path)
            assert "1.500+-0.146" in output and "observations is 1.5, against 0.7." in output
            assert sample in await operator.call_endpoint(endpoints.METRICS, Parameters())
            await operator.quarantine_farm("farm")
            assert sample not in await operator.call_endpoint(endpoints.METRICS, Parameters())


async def test_metrics_port_serves_no_forecast_and_needs_no_backhaul(tmp_path):
    async def check_replies():
        async with aiohttp.ClientSession(f"http://127.0.0.1:{port}") as session:
            while True:
                try:
                    metrics = await (await session.get("/metrics")).text()
                    break
                except aiohttp.ClientConnectorError:
                    await asyncio.sleep(0.02)
            assert 'joulefed_gateway_label_policy{policy="no_observations"} 1.0' in metrics
            assert (await session.get("/forecast.json")).status == 404

    with create_cluster(tmp_path, replica_count=1) as cluster, reserve_ports("127.0.0.1") as port:
        fields = asdict(cluster.issue_gateway_config("farm", "g")) | {"farm_id": "farm", "gateway_id": "g"}
        config = GatewayConfig(**fields, data_directory=tmp_path / "data", listen_port=0, metrics_port=port)
        await wait_for_first(gateway_run._run_gateway(config), check_replies())
