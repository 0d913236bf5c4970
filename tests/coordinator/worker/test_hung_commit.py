import asyncio

from msgspec.structs import replace

from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.coordinator.log.records import get_head_key
from joulefed.coordinator.worker import partition_worker
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import Connected
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT


async def test_replaced_owner_releases_the_requests_of_a_hung_commit(running, monkeypatch):
    worker, is_committing = running[0], asyncio.Event()
    monkeypatch.setattr(partition_worker, "HUNG_STEP_TIMEOUT_S", 0.0)

    async def block_commit(*_):
        is_committing.set()
        await asyncio.Future()

    monkeypatch.setattr(worker.owner.log, "commit_segment", block_commit)
    GatewayService(worker).submit_message(
        GATEWAY, encode_message(CONNECT), (reply := asyncio.Future()).set_result
    )
    await is_committing.wait()
    view, key = worker.tracker.view, get_head_key(0)
    await worker.tracker.swap_values(view.select_revisions(key), {key: replace(view.heads[0], owner="other")})
    # The released request goes to the next owner, which is this worker again: `other` is no member.
    assert isinstance(await asyncio.wait_for(reply, 30), Connected)
