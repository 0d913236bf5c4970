import asyncio
from unittest.mock import MagicMock

from joulefed.supervisor.etcd import member as member_module
from tests.support.waiting import wait_until


async def test_new_expiry_takes_effect_before_the_next_poll(monkeypatch):
    monkeypatch.setattr(member_module, "EXPIRY_POLL_INTERVAL_S", 3600.0)
    member = member_module.EtcdMember(MagicMock(), -1)
    member._process = MagicMock()
    task = asyncio.create_task(member._close_expired_connections())
    await asyncio.sleep(0)
    member.add_expiries(frozenset([1]))
    try:
        await wait_until(lambda: member._process.kill.called)
    finally:
        task.cancel()
    member._process.kill.assert_called_once()
