"""A replica under a container's probes and limits."""

import asyncio
import socket
import ssl
from contextlib import ExitStack

import aiohttp
import pytest

from joulefed.client.operator import OperatorClient
from joulefed.protocol.endpoints import GATE_STATUS_PATH
from joulefed.tls import create_client_context
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round

OPEN_FILE_LIMIT = 256


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    prefixes = {"replica-1": ["prlimit", f"--nofile=64:{OPEN_FILE_LIMIT}"]}
    directory = tmp_path_factory.mktemp("cluster")
    with create_cluster(directory, replica_count=1, command_prefixes=prefixes) as cluster:
        yield cluster


async def test_probe_without_a_certificate_gets_only_the_liveness(cluster, operator):
    address = cluster.replica_configs["replica-1"].address
    async with aiohttp.ClientSession(f"http://{address.host}:{address.port}") as session:
        for path, expected_status in (("/livez", 200), (GATE_STATUS_PATH, 426), ("/livez/../v1/gate", 426)):
            async with session.get(path) as response:
                assert (response.status, await response.read()) == (expected_status, b"")
    for request in (b"", b"GET /live", b"x" * 10**5):
        with socket.create_connection((address.host, address.port)) as connection:
            connection.sendall(request)
    assert (await operator.get_replicas())[0].is_ready
    assert "Traceback" not in cluster.get_log_path("replica-1").read_text()


async def test_connections_past_the_open_file_limit_are_refused_and_rounds_go_on(cluster, operator, gateway):
    def open_connections(stack):
        """Return how many connections the replica accepted."""
        context = create_client_context(cluster.client_config.tls)
        address = cluster.replica_configs["replica-1"].address
        for count in range(OPEN_FILE_LIMIT):
            connection = stack.enter_context(
                socket.create_connection((address.host, address.get_worker_port(0)))
            )
            try:
                stack.enter_context(context.wrap_socket(connection, server_hostname=address.host))
            except (ConnectionError, ssl.SSLError):
                return count
        return OPEN_FILE_LIMIT

    await publish_round(operator, gateway)
    with ExitStack() as stack:
        assert OPEN_FILE_LIMIT / 2 < await asyncio.to_thread(open_connections, stack) < OPEN_FILE_LIMIT
        batch, accepted = await publish_round(operator, gateway)
        assert accepted.receipt.round_id == batch.round_id
    log = cluster.get_log_path("replica-1").read_text()
    assert f'"open_file_limit": {OPEN_FILE_LIMIT}' in log
    assert log.count("open_file_limit_reached") == 1
    async with OperatorClient(cluster.client_config) as client, await connect_gateway(cluster, "new"):
        assert (await client.get_status()).model_version == 2
