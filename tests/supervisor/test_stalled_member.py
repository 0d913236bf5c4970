"""A replica whose etcd member is paused, while its workers use the peers' members."""

import asyncio

import psutil
import pytest

from joulefed.config import save_config
from joulefed.deployment.doctor import diagnose_config
from joulefed.errors import InputError, UnavailableError
from joulefed.runtime.http import create_session, send_http_request
from joulefed.supervisor.etcd.admin import require_current_majority
from joulefed.tls import create_client_context
from tests.support.waiting import TIMEOUT_S


async def fetch_metrics(config, address):
    async with create_session(create_client_context(config.tls)) as session:
        return (await send_http_request(session, f"{address.get_worker_url(0)}/metrics", TIMEOUT_S))[1]


async def test_replica_with_a_paused_etcd_member_counts_in_no_majority(cluster, operator, tmp_path):
    config = cluster.replica_configs["replica-1"]
    children = psutil.Process(cluster.processes["replica-2"].pid).children()
    (etcd := next(child for child in children if child.name() == "etcd")).suspend()
    try:
        with pytest.raises(UnavailableError):
            await require_current_majority(config.replicas[:2], create_client_context(config.tls))
        async with asyncio.timeout(TIMEOUT_S):
            while "its etcd member" not in (status := await operator.get_status()).replicas[1].detail:
                await asyncio.sleep(0.5)
        assert (status.replicas[1].is_ready, status.tolerated_failure_count) == (False, 0)
        with pytest.raises(InputError, match="would lose the majority"):
            await operator.remove_replica("replica-3")
        save_config(path := tmp_path / "client.toml", cluster.client_config)
        async with asyncio.timeout(TIMEOUT_S):
            for address, value in zip(config.replicas, (0, 1, 0), strict=True):
                expected = f"\njoulefed_replica_failing {value}".encode()
                while expected not in await fetch_metrics(cluster.client_config, address):
                    await asyncio.sleep(0.5)  # Its worker has yet to move on to a peer's member.
        findings = {item.check: item for item in await asyncio.to_thread(diagnose_config, path)}
        assert findings["replica replica-2"].status == "warning"
    finally:
        etcd.resume()
    assert (await operator.wait_until_ready()).tolerated_failure_count == 1
