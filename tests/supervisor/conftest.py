import pytest

from joulefed.client.operator import OperatorClient
from tests.support.live_cluster import connect_gateway, create_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
async def operator(cluster):
    cluster.start()
    async with OperatorClient(cluster.client_config, timeout_s=60.0) as client:
        await client.wait_until_ready(90.0)
        yield client


@pytest.fixture
async def gateway(cluster, operator, request):
    """A gateway on a new farm, whose sensors have spent no energy in earlier tests."""
    async with await connect_gateway(cluster, request.node.name[-64:]) as client:
        yield client
