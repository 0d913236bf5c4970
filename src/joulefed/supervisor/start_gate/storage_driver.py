"""The start of a replica that belongs to a group, and runs no etcd member.

It never votes, so it needs no permission. Its disk may still be old or empty. Each worker process therefore
changes its group's epoch and catches up with the group before it serves, as on a voter.

A restore replaces the etcd cluster, perhaps while this replica runs. The workers' stores then refuse every
response (`storage/etcd_store.py`), and this driver starts them again without the earlier cluster's blobs.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.errors import InputError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Membership
from joulefed.runtime.retries import RETRY_INTERVAL_S, retry_until_available
from joulefed.runtime.tasks import wait_for_first
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import list_etcd_urls, open_etcd_store
from joulefed.supervisor.etcd.data import EtcdData
from joulefed.supervisor.etcd.executable import find_etcd
from joulefed.supervisor.start_gate.client import GateStatus
from joulefed.supervisor.start_gate.driver import GateDriver
from joulefed.supervisor.start_gate.gate import Disk, Event, GateState, Phase, RaftPosition, Signal
from joulefed.supervisor.workers import WorkerGroup

VOTER_POLL_INTERVAL_S = 2.0


class StorageGateDriver(GateDriver):
    store: EtcdStore

    def __init__(self, config: ReplicaConfig, workers: WorkerGroup) -> None:
        super().__init__(config, workers, open_etcd_store(config, MembershipCache(config).membership))
        self._can_run_etcd = False

    @property
    def has_other_role(self) -> bool:
        return self.membership.find_member(self.config.name) is not None

    def adopt_membership(self, membership: Membership | None) -> None:
        super().adopt_membership(membership)
        if self.membership.is_storage_only(self.config.name):
            self.store.set_urls(list_etcd_urls(self.config, self.membership))

    async def run_phase(self, state: GateState) -> Event:
        match state.phase:
            case Phase.INSPECTING | Phase.UNREADABLE:
                return Disk(RaftPosition(0, 0, frozenset(), term=0, index=0))
            case Phase.WAITING:
                return Signal.START_GRANTED
            case Phase.STARTING | Phase.JOINING:
                await self._connect_to_voters()
                await retry_until_available(self.read_metadata)
                await self._check_etcd()
                data = EtcdData(self.config)
                if data.directory.exists() and not self.has_other_role:  # From its time as a voter.
                    await asyncio.to_thread(data.set_aside_data)
                return Signal.CAUGHT_UP
            case Phase.SERVING:
                return await wait_for_first(self._supervise_workers(), self._wait_for_other_cluster())
            case Phase.REMOVED:
                return await self._stay_removed()

    def build_status(self) -> GateStatus:
        status = super().build_status()
        return replace(status, etcd_error="", can_run_etcd=self._can_run_etcd)  # No member could fail.

    async def close(self) -> None:
        await self.client.close()
        await self.store.close()

    async def _stay_removed(self) -> Event:
        self.set_detail("this replica was removed from the cluster: stop it, and delete its bundle")
        return await asyncio.Future[Event]()

    async def _check_etcd(self) -> None:
        """A replica without etcd must not restart as a voter."""
        try:
            await asyncio.to_thread(find_etcd, self.config.etcd_executable)
        except InputError as error:
            if self.config.name in self.membership.planned_voters:
                self.set_detail(f"cannot become a voter: {error}")
        else:
            self._can_run_etcd = True

    async def _connect_to_voters(self) -> None:
        """Replace the store by one that has read from the voters' present etcd cluster."""
        while True:
            await self.poll_peers()
            previous = self.store
            self.store = open_etcd_store(self.config, self.membership)
            await previous.close()
            if self.other_releases:
                self.set_detail(self.describe_mixed_releases(self.other_releases))
            elif await self._read_from_any_voter(self.store):
                return
            else:
                self.set_detail(f"waiting for a majority of {', '.join(peer.name for peer in self.peers)}")
                await self.poll_peers(self.group_peers)  # They may know later voters.
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _wait_for_other_cluster(self) -> Signal:
        """Return once the voters have been restored, or run another release."""
        while True:
            await asyncio.sleep(VOTER_POLL_INTERVAL_S)
            if not self._can_run_etcd and self.config.name in self.membership.planned_voters:
                await self._check_etcd()
            if self.is_store_available:
                continue
            await self.poll_peers(self.group_peers)
            await self.poll_peers()
            store = open_etcd_store(self.config, self.membership)
            try:
                is_restored = (
                    await self._read_from_any_voter(store) and store.cluster_id != self.store.cluster_id
                )
            finally:
                await store.close()
            if is_restored or self.other_releases:
                return Signal.RESTART_NEEDED

    async def _read_from_any_voter(self, store: EtcdStore) -> bool:
        for _ in self.peers:  # The store moves on to the next voter after each failure.
            with contextlib.suppress(UnavailableError):
                await store.read_snapshot()
                return True
        return False
