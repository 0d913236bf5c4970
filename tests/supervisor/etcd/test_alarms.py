import asyncio
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock

import pytest

from joulefed.runtime.retries import retry_until_available
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.etcd.alarms import QUOTA_BYTES, clear_alarms
from joulefed.tls import create_client_context

ALARM_PATH = "/v3/maintenance/alarm"


@pytest.mark.parametrize(("alarm", "is_restarted"), [("NOSPACE", True), ("CORRUPT", False)])
async def test_writes_resume_after_the_alarm_of_a_former_member(cluster, operator, alarm, is_restarted):
    config = cluster.replica_configs["replica-1"]
    store = EtcdStore([config.address.etcd_client_url], create_client_context(config.tls))
    async with AsyncExitStack() as stack, asyncio.timeout(120):
        stack.push_async_callback(store.close)
        request = {"action": "ACTIVATE", "memberID": "1", "alarm": alarm}
        assert (await retry_until_available(lambda: store.call_api(ALARM_PATH, request)))["alarms"]
        if is_restarted:
            for name in cluster.replica_configs:
                cluster.kill_replica(name)
            cluster.start()
        await retry_until_available(lambda: store.compare_and_swap({}, {"padding": b"value"}))
        await operator.wait_until_ready(90.0)
    logs = [cluster.get_log_path(name).read_text() for name in cluster.replica_configs]
    assert any(f'"alarm": "{alarm}"' in log for log in logs)


@pytest.mark.parametrize(
    ("errors", "used_bytes", "expected_names"),
    [
        ([], 2**20, ["status"]),
        (["memberID:1 alarm:NOSPACE "], 2**20, ["status", "defragment", "alarm", "alarm"]),
        (["memberID:1 alarm:NOSPACE "], QUOTA_BYTES, ["status"]),
    ],
)
async def test_alarm_of_a_large_file_is_cleared_only_after_it_has_shrunk(errors, used_bytes, expected_names):
    reply = {
        "errors": errors,
        "dbSize": QUOTA_BYTES,
        "dbSizeInUse": used_bytes,
        "alarms": [{"alarm": "NOSPACE"}],
    }
    store = AsyncMock(**{"call_api.return_value": reply})
    error = await clear_alarms(store)
    assert [call.args[0].rpartition("/")[2] for call in store.call_api.await_args_list] == expected_names
    assert ("etcd alarm" in error) == (used_bytes == QUOTA_BYTES)
