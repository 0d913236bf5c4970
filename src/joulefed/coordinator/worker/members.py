"""How a worker process follows the member list. `protocol/membership.py` describes the states.

While a member is COPYING or DRAINING, each new blob reaches a majority of the new list, but earlier blobs
may lack one. Each process of the new list copies those, and reports the generation to its supervisor. The
change goes on once a majority of that list has reported (`supervisor/members/steps.py`).
A move works the same way, and its source then deletes the blobs (`supervisor/members/moves.py`).
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NoReturn

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.records import CONTROL_KEY, Control, decode_stored
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Membership
from joulefed.runtime.retries import retry_until_available
from joulefed.runtime.tasks import gather_or_cancel, wait_for_first
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import list_etcd_urls
from joulefed.storage.metadata import (
    MEMBERS_KEY,
    MetadataStore,
    increment_epoch,
    list_group_epoch_keys,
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

    async def raise_group_epochs(self) -> None:
        """Fail each swap that may have counted on an earlier disk, and read the list for the catch-up.

        The start gate has raised the epoch of the voters.
        """
        await self.read_membership()
        keys = list_group_epoch_keys(self._polled, self._config.name)
        for key in keys:
            await increment_epoch(self._store, key)
        if keys:
            await self.read_membership()  # A move may have ended before its target's epoch changed.

    async def poll_membership(self) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with suppress(UnavailableError):
                await self.read_membership()

    async def follow_changes(
        self, blob_stores: Mapping[int, ReplicatedBlobStore], report_copied: Callable[[int], None]
    ) -> NoReturn:
        """Adapt the blobs, whose stores are given by partition, to each generation, and then report it."""
        assert self.tracker is not None
        while True:
            view, membership = self.tracker.view, self.get_membership()
            if isinstance(self._store, EtcdStore):
                self._store.set_urls(list_etcd_urls(self._config, membership))
            adapting = self._adapt_blobs(blob_stores, membership, report_copied)
            await wait_for_first(self.tracker.wait_for_change(view, MEMBERS_KEY), adapting)
            await self.tracker.wait_for_change(view, MEMBERS_KEY)

    async def _adapt_blobs(
        self,
        stores: Mapping[int, ReplicatedBlobStore],
        membership: Membership,
        report_copied: Callable[[int], None],
    ) -> None:
        moving_stores = []
        for partition, store in stores.items():
            await retry_until_available(store.delete_if_moved)
            old_list, new_list = membership.select_partition(partition).storage_lists
            if old_list == new_list or self._config.name not in new_list:
                continue
            if membership.find_move(partition):
                moving_stores.append(store)
            else:  # One at a time leaves the open round most of the process.
                await store.copy_for_new_list()
        # A move is always throttled, and its partitions share that budget.
        await gather_or_cancel(*(store.copy_for_new_list() for store in moving_stores))
        report_copied(membership.generation)
