"""The periodic checks of a running etcd member: whether it answers, is corrupt, or has an alarm.

One linearizable read of its keys, the *probe*, serves all three. A check of a healthy member sends one more
request, whatever the number of members (journal/idle-cpu.md).
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NoReturn

import structlog

from joulefed.errors import UnavailableError
from joulefed.storage.etcd_records import KeyRange
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.checks import wait_for_check
from joulefed.supervisor.etcd.alarms import clear_alarms
from joulefed.supervisor.etcd.comparison import compare_members

MAX_FAILED_PROBE_COUNT = 2  # In a row. An election causes no more.

logger = structlog.get_logger()


class MemberMonitor:
    """Checks the member of the replica `name`, which `store` addresses."""

    def __init__(self, name: str, store: EtcdStore) -> None:
        self.probe_error = ""  # The workers' health does not show it: they move on to a peer's member.
        self.alarm_error = ""
        self._name = name
        self._store = store
        self._keys: KeyRange | None = None  # None if the last probe failed.
        self._has_new_write = False  # Between the last two probes.
        self._is_confirmed = False  # Whether a peer had the keys at the last comparison.
        self._probe_ended = asyncio.Event()
        self._peer_index = 0

    async def run_probes(self, is_idle: Callable[[], bool]) -> NoReturn:
        """While `is_idle` holds and no check has left a doubt, the probes are rarer."""
        failure_count = 0
        self.probe_error = ""
        while True:
            await wait_for_check(lambda: is_idle() and self._is_confirmed and not self.alarm_error)
            previous = self._keys
            try:
                self._keys = keys = await self._store.read_range()
            except UnavailableError as error:
                self._keys = None
                self._has_new_write = self._is_confirmed = False
                failure_count += 1
                if failure_count > MAX_FAILED_PROBE_COUNT:
                    self.probe_error = f"its etcd member fails: {error}"
            else:
                self._has_new_write = previous is not None and keys.header.revision > previous.header.revision
                failure_count = 0
                self.probe_error = ""
            self._probe_ended.set()

    async def wait_for_probe(self) -> None:
        """Return when the next probe has ended."""
        self._probe_ended.clear()
        await self._probe_ended.wait()

    async def is_member_corrupt(self, stores: Mapping[str, EtcdStore]) -> bool:
        """Return whether `stores`, which are those of all members by name, prove this one corrupt."""
        peers = [store for name, store in stores.items() if name != self._name]
        self._is_confirmed = self._keys is not None and await self._confirm_keys(self._keys, peers)
        return not self._is_confirmed and self._name in await compare_members(self._name, stores)

    async def run_alarm_checks(self) -> NoReturn:
        """An alarm stops every write, so a member whose revision rises has none."""
        while True:
            await self.wait_for_probe()
            with suppress(UnavailableError):
                error = "" if self._has_new_write else await clear_alarms(self._store)
                if error and not self.alarm_error:
                    logger.error("etcd_alarm", error=error)
                self.alarm_error = error

    async def _confirm_keys(self, keys: KeyRange, peers: list[EtcdStore]) -> bool:
        """Return whether a peer has `keys`. The peers take turns, since one may be a copy of this member."""
        if keys.is_corrupt or not peers:
            return not keys.is_corrupt
        self._peer_index = (self._peer_index + 1) % len(peers)
        with suppress(UnavailableError):
            return keys.has_same_entries(await peers[self._peer_index].read_range(keys.header.revision))
        return False
