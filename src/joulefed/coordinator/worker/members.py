"""How a worker process follows the member list. `protocol/membership.py` describes the states.

While a member is COPYING or DRAINING, each new blob reaches a majority of the new list, but earlier blobs
may lack one. Each process of the new list copies those, and reports the generation to its supervisor. The
change goes on once a majority of that list has reported (`supervisor/members/steps.py`).
"""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import NoReturn

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.records import CONTROL_KEY, Control, decode_stored
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import InputError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Membership
from joulefed.runtime.retries import retry_until_available
from joulefed.runtime.tasks import wait_for_first
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import list_etcd_urls
from joulefed.storage.metadata import (
    MEMBERS_KEY,
    MetadataStore,
    get_epoch_key,
    increment_epoch,
    parse_membership,
)
from joulefed.storage.replication import ReplicatedBlobStore

POLL_INTERVAL_S = 1.0


class MemberFollower:
    """It polls `store` while the process catches up. Once `tracker` is set, it uses that view."""

    def __init__(
        self,
        config: ReplicaConfig,
        store: MetadataStore,
        set_revoked_serials: Callable[[frozenset[str], Membership], None],
    ) -> None:
        """Each poll calls `set_revoked_serials`, because the process already serves blobs to its peers."""
        self._set_revoked_serials = set_revoked_serials
        self.tracker: ViewTracker | None = None
        self._config = config
        self._store = store
        self._polled = MembershipCache(config).membership

    def get_membership(self) -> Membership:
        return (self.tracker.view.membership if self.tracker else None) or self._polled

    async def read_membership(self) -> None:
        snapshot = await self._store.read_snapshot()
        self._polled = parse_membership(snapshot) or self._polled
        entry = snapshot.get(CONTROL_KEY)
        serials = decode_stored(entry.value, Control).revoked_serials if entry else frozenset()
        self._set_revoked_serials(serials, self._polled)

    async def raise_group_epoch(self, partitions: Collection[int]) -> None:
        """Fail each commit that may have counted a copy on an earlier disk. Call this before the catch-up.

        The start gate has done the same for the partitions of the voters.
        """
        membership = self.get_membership()
        groups = set(map(membership.find_group, partitions))
        if len(groups) > 1 or not set(partitions) <= set(membership.list_partitions(self._config.name)):
            raise InputError(f"the cluster's groups do not give {self._config.name} partitions={partitions}")
        group = groups.pop()
        if group is not None:
            await retry_until_available(lambda: increment_epoch(self._store, get_epoch_key(group)))

    async def poll_membership(self) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with suppress(UnavailableError):
                await self.read_membership()

    async def follow_changes(
        self, blob_stores: Collection[ReplicatedBlobStore], report_copied: Callable[[int], None]
    ) -> NoReturn:
        """For each generation with two lists, copy the blobs that the new one needs, and report it."""
        assert self.tracker is not None
        while True:
            view, membership = self.tracker.view, self.get_membership()
            if isinstance(self._store, EtcdStore):
                self._store.set_urls(list_etcd_urls(self._config, membership))
            old_list, new_list = membership.storage_lists
            if old_list != new_list and self._config.name in new_list:
                copying = _copy_blobs(blob_stores, membership, report_copied)
                await wait_for_first(self.tracker.wait_for_change(view, MEMBERS_KEY), copying)
            await self.tracker.wait_for_change(view, MEMBERS_KEY)


async def _copy_blobs(
    stores: Collection[ReplicatedBlobStore], membership: Membership, report_copied: Callable[[int], None]
) -> None:
    for store in stores:  # One partition at a time leaves the open round most of the process.
        await store.copy_for_new_list()
    report_copied(membership.generation)
