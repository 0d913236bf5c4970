"""Which requests the periodic checks of an etcd member send, and what they find."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from joulefed.errors import UnavailableError
from joulefed.storage.etcd_records import Header, KeyRange, Record, append_checksum
from joulefed.supervisor.etcd import comparison, monitor
from joulefed.supervisor.etcd.monitor import MAX_FAILED_PROBE_COUNT, MemberMonitor


def build_keys(revision, value=b"value"):
    return KeyRange(Header(revision=revision), [Record(b"round", revision, append_checksum(b"round", value))])


class MonitoredMembers:
    """Seven mock members. The first has a monitor, whose checks `run_check` starts."""

    def __init__(self):
        self.stores = {name: AsyncMock(**{"call_api.return_value": {}}) for name in "abcdefg"}
        self.monitor = MemberMonitor("a", self.stores["a"])
        self.idle_checks = asyncio.Queue()
        self.due_checks = asyncio.Queue()

    async def wait_for_check(self, is_idle):
        self.idle_checks.put_nowait(is_idle)
        await self.due_checks.get()

    def set_keys(self, keys, names="abcdefg"):
        for name in names:
            self.stores[name].read_range.return_value = keys

    async def run_check(self):
        """Return whether the member is corrupt, and whether the next check may wait."""
        is_idle = await self.idle_checks.get()
        self.due_checks.put_nowait(None)
        await self.monitor.wait_for_probe()
        return await self.monitor.is_member_corrupt(self.stores), is_idle()


@pytest.fixture
async def members(monkeypatch):
    members = MonitoredMembers()
    monkeypatch.setattr(monitor, "wait_for_check", members.wait_for_check)
    checks = asyncio.gather(members.monitor.run_probes(lambda: True), members.monitor.run_alarm_checks())
    yield members
    checks.cancel()
    await asyncio.gather(checks, return_exceptions=True)


async def test_healthy_member_asks_one_peer_per_check_and_each_in_turn(members):
    for revision in range(1, 7):
        members.set_keys(build_keys(revision))
        assert await members.run_check() == (False, True)
    assert [store.read_range.await_count for store in members.stores.values()] == [6, 1, 1, 1, 1, 1, 1]


async def test_member_that_agrees_only_with_its_copy_is_found_corrupt(members, monkeypatch):
    members.set_keys(build_keys(5))
    members.set_keys(build_keys(5, b"other"), "ac")
    ranges = {name: store.read_range.return_value for name, store in members.stores.items()}
    monkeypatch.setattr(comparison, "read_at_barrier", AsyncMock(return_value=ranges))
    assert [await members.run_check() for _ in range(2)] == [(False, True), (True, False)]


async def test_alarms_are_requested_only_while_no_write_succeeds(members):
    request_counts = []
    for revision in (1, 2, 3, 3, 3):
        members.set_keys(build_keys(revision))
        await members.run_check()
        await asyncio.sleep(0)
        request_counts.append(members.stores["a"].call_api.await_count)
    assert request_counts == [1, 1, 1, 2, 3]


async def test_failed_probes_end_the_idle_pace_and_are_reported(members):
    members.set_keys(keys := build_keys(5))
    assert await members.run_check() == (False, True)
    for _ in range(MAX_FAILED_PROBE_COUNT + 1):
        assert members.monitor.probe_error == ""
        members.stores["a"].read_range.side_effect = [UnavailableError("no leader"), keys]
        assert await members.run_check() == (False, False)
    assert members.monitor.probe_error == "its etcd member fails: no leader"
