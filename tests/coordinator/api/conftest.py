"""Three real replicas for each module that defines no `cluster` of its own."""

import pytest

from joulefed.client.operator import OperatorClient
from tests.support.live_cluster import create_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), failover_timeout_s=4.0) as local_cluster:
        local_cluster.start()
        yield local_cluster


@pytest.fixture
async def operator(cluster):
    async with OperatorClient(cluster.client_config, timeout_s=60) as client:
        await client.wait_until_ready(120)
        yield client
