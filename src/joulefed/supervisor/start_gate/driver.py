"""The loop that runs the start gate's state machine, and its I/O for a pilot.

`gate.py` only decides. A driver performs the I/O of the current phase, such as reading the disk or running
the workers, until that yields an event. A peer's request can change the state meanwhile (`api.py`). The loop
then cancels the I/O, stops the workers, and begins again with the new state. Each event names the generation
in which its cause began, so the gate ignores the late result of an earlier phase.

A pilot has no peer to compare its disk with, so it permits its own start, unless a replica is registered.
`etcd_driver.py` is for a replica with peers.
"""

import asyncio
import contextlib
import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from typing import NoReturn

import structlog
from msgspec.structs import replace

from joulefed import __version__
from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, Control, RoundEntry, decode_stored
from joulefed.errors import InputError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Membership
from joulefed.runtime.file_identity import is_file_copy, write_identity_file
from joulefed.runtime.retries import RETRY_INTERVAL_S, Backoff, retry_until_available
from joulefed.runtime.tasks import wait_for_first
from joulefed.runtime.timeouts import wait_for_tick
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import SQLITE_FILE_NAME
from joulefed.storage.metadata import (
    EPOCH_KEY,
    MEMBERS_KEY,
    MetadataStore,
    Snapshot,
    get_newest_revision,
    increment_epoch,
    parse_membership,
)
from joulefed.storage.pilot_marker import get_pilot_marker_path, is_bootstrap_recent
from joulefed.storage.sqlite_store import SqliteStore
from joulefed.supervisor.checks import wait_for_check
from joulefed.supervisor.disk_probe import find_disk_error
from joulefed.supervisor.start_gate.blob_markers import (
    bind_blobs_to_cluster,
    has_stop_proof,
    write_stop_proof,
)
from joulefed.supervisor.start_gate.client import GateClient, GateStatus, PeerStatuses
from joulefed.supervisor.start_gate.gate import (
    Disk,
    Event,
    GateState,
    Phase,
    RaftPosition,
    Signal,
    apply_event,
)
from joulefed.supervisor.workers import WorkerGroup

# A crash loop is slowed down, because each epoch increment makes the other replicas repeat a commit.
BACKOFF_FRACTION = 0.25
MIN_BACKOFF_S = 0.25
MAX_BACKOFF_S = 4.0
BACKOFF_RESET_S = 20.0
METADATA_POLL_INTERVAL_S = 1.0
METADATA_WATCH_TIMEOUT_S = 20.0
STOP_READ_TIMEOUT_S = 0.5
FAILURE_SIGNALS = (Signal.RESTART_NEEDED, Signal.ETCD_FAILED, Signal.WORKER_EXITED)
logger = structlog.get_logger()


class GateDriver(ABC):
    """Runs one activity per generation of the gate, and cancels it when the generation changes."""

    def __init__(self, config: ReplicaConfig, workers: WorkerGroup, store: MetadataStore) -> None:
        self.config = config
        self.store = store
        self.client = GateClient(config.tls)
        self.state = GateState(generation=secrets.randbits(52))
        self.detail = ""
        self._disk_error = ""
        self.is_store_available = False  # Whether the last read succeeded.
        self.has_current_members = False  # This process has shown that its machine has missed no growth.
        self.is_round_active = False
        self.snapshot: Snapshot = {}  # Of the newest read.
        self.is_rebuilding = False  # From finding its metadata corrupt until it serves again.
        self.revoked_serials: frozenset[str] = frozenset()
        self.other_releases: dict[str, str] = {}  # Of the reachable peers that do not run this release.
        self.membership_changed = asyncio.Event()
        self._role_changed = asyncio.Event()  # The bundle's list now needs the other kind of driver.
        self._workers = workers
        self._metadata_revision = 0
        self._metadata_read_at_s = 0.0  # The start of the read that gave `revoked_serials`.
        self._cache = MembershipCache(config)
        self._state_changed = asyncio.Event()
        self.adopt_membership(None)

    @property
    def membership(self) -> Membership:
        return self._cache.membership

    @property
    def peers(self) -> list[ReplicaAddress]:
        return [address for address in self.membership.addresses if address.name != self.config.name]

    @property
    def group_peers(self) -> list[ReplicaAddress]:
        names = self.membership.list_group_peers(self.config.name)
        return [member.address for member in self.membership.all_members if member.name in names]

    @property
    def has_other_role(self) -> bool:
        """Whether this replica of a group has become a voter, or has ceased to be one."""
        return self.membership.is_storage_only(self.config.name)

    @property
    def pending_serials(self) -> frozenset[str]:
        """Of the removed replicas that may still have a connection to the metadata store."""
        return frozenset()

    @abstractmethod
    async def run_phase(self, state: GateState) -> Event:
        """Perform the I/O of `state.phase`, and return the event that ends the phase."""

    @abstractmethod
    async def close(self) -> None:
        """Stop the metadata store."""

    def is_idle(self) -> bool:
        """Return whether the replica serves between two rounds, with a quorum and no change of members."""
        is_serving = self.state.phase is Phase.SERVING and self.is_store_available
        is_changing = len(self.membership.owner_names) != len(self.membership.members)
        return is_serving and not is_changing and not self.is_round_active

    def submit_event(self, event: Event, generation: int) -> bool:
        """Apply `event`, and return whether it changed the state."""
        previous, self.state = self.state, apply_event(self.state, event, generation)
        if self.state is previous:
            return False
        if self.state.phase is not previous.phase:
            # The cause of unreadable data holds until an inspection succeeds.
            if {previous.phase, self.state.phase} != {Phase.UNREADABLE, Phase.INSPECTING}:
                self.detail = ""
            logger.info("gate_changed", state=self.state.phase.value, cause=str(event))
        self._state_changed.set()
        return True

    def build_status(self) -> GateStatus:
        return GateStatus(
            self.state.phase,
            self.detail,
            time.time(),
            __version__,
            self.membership,
            self._cache.stored_generation,
            -1 if self.has_other_role else self._workers.copied_generation,
            self.pending_serials,
            self.is_rebuilding,
            self._disk_error if self.state.phase is Phase.SERVING else "",
            admits_new_gateways=self.state.phase is Phase.SERVING and not self._is_unconfirmed(),
            zones=self.config.zones,
        )

    def _is_unconfirmed(self) -> bool:
        with contextlib.suppress(OSError):
            return get_pilot_marker_path(self.config).exists()
        return True

    def adopt_membership(self, membership: Membership | None) -> None:
        """Keep `membership` if it is the newest. Only a committed list may be passed."""
        if self._cache.adopt_membership(membership):
            # The holders of a peer's tokens were a majority of the earlier list.
            self.state = replace(self.state, stop_tokens=frozenset())
            self.membership_changed.set()
            if not self.has_other_role:
                self._workers.adopt_membership(self.membership)
            states = {member.name: member.state.value for member in self.membership.members}
            logger.info("members_changed", generation=self.membership.generation, members=states)
        if self.config.name in self.membership.removed_names:
            self.submit_event(Signal.REMOVED, self.state.generation)
        if self.has_other_role and self._cache.stored_generation == self.membership.generation:
            self._role_changed.set()

    async def read_metadata(self, store: MetadataStore | None = None) -> Snapshot:
        """Read every key, and adopt the member list and the revocations."""
        started_at_s = time.monotonic()
        try:
            snapshot = await (store or self.store).read_snapshot()
        except UnavailableError:
            self.is_store_available = False
            raise
        self.is_store_available = True
        if started_at_s < self._metadata_read_at_s:
            return snapshot
        self._metadata_read_at_s, self._metadata_revision = started_at_s, get_newest_revision(snapshot)
        self.snapshot = snapshot
        self.adopt_membership(parse_membership(snapshot))
        if entry := snapshot.get(ROUND_KEY):
            self.is_round_active = not decode_stored(entry.value, RoundEntry).has_ended
        if entry := snapshot.get(CONTROL_KEY):
            self.revoked_serials = (
                decode_stored(entry.value, Control).revoked_serials | self.membership.revoked_serials
            )
        return snapshot

    async def poll_peers(self, peers: Sequence[ReplicaAddress] | None = None) -> PeerStatuses:
        """Fetch each peer's status. Whichever side has the older member list gets the newer one."""
        statuses = await self.client.fetch_statuses(self.peers if peers is None else peers)
        self.other_releases = statuses.other_releases
        for status in statuses.replies.values():
            self.adopt_membership(status.membership)
        for peer, status in statuses.replies.items():
            if status.stored_generation < self.membership.generation:
                with contextlib.suppress(UnavailableError):
                    statuses.replies[peer] = await self.client.send_membership(peer, self.membership)
        return statuses

    def set_detail(self, detail: str) -> None:
        """Record what the replica is waiting for."""
        if detail != self.detail:
            self.detail = detail
            logger.info("gate_detail", state=self.state.phase.value, detail=detail)

    def describe_mixed_releases(self, other_releases: Mapping[str, str]) -> str:
        others = " and ".join(f"{name} runs {release}" for name, release in sorted(other_releases.items()))
        return f"{self.config.name} runs release {__version__}, but {others}: upgrade all replicas"

    async def run_until_stopped(self, stop_requested: asyncio.Event) -> None:
        await wait_for_first(stop_requested.wait(), self.run_gate())

    async def wait_for_other_role(self) -> None:
        await self._role_changed.wait()
        logger.info("role_changed", is_voter=not self.membership.is_storage_only(self.config.name))

    async def run_gate(self) -> None:
        """Run until cancelled, then stop every child process."""
        backoff = Backoff(BACKOFF_FRACTION, MAX_BACKOFF_S, BACKOFF_RESET_S)
        try:
            while True:
                state = self.state
                self._state_changed.clear()
                event = await wait_for_first(self._wait_for_change(), self._try_phase(state))
                if event is not None:
                    self.submit_event(event, state.generation)
                await self._workers.stop()
                if event in FAILURE_SIGNALS:
                    await backoff.wait_after_failure(MIN_BACKOFF_S)
        finally:
            await self._workers.stop()
            await self._leave_blob_proof()
            await self.close()

    async def _leave_blob_proof(self) -> None:
        if self.membership.groups and self.state.is_disk_complete:
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(self.read_metadata(), STOP_READ_TIMEOUT_S)
            with contextlib.suppress(OSError):
                write_stop_proof(self.config, self.snapshot)

    async def _must_use_blob_proof(self) -> bool:
        """Return whether the disk is proven complete, and a peer is silent. A catch-up would verify more."""
        if not has_stop_proof(self.config, self.snapshot):
            return False
        statuses = await self.client.fetch_statuses(self.group_peers)
        return None in statuses.phases.values()

    async def _confirm_members(self) -> Signal:
        """End a catch-up. Machines from before a growth permit each other's start, so ask the later ones."""
        is_restart = ROUND_KEY in await retry_until_available(self.read_metadata)
        is_current = self.has_current_members or self.state.is_disk_complete
        may_be_snapshot = not is_current and (is_restart or not is_bootstrap_recent(self.config))
        # Three or more must serve every gateway after a total outage, with no operator.
        if may_be_snapshot and len(self.membership.owner_names) <= 2:
            get_pilot_marker_path(self.config).touch()
        while self.membership.can_be_outgrown and not is_current:
            peers = [member.address for member in self.membership.members if member.name != self.config.name]
            statuses, known = await self.poll_peers(peers), self.membership
            if is_store_outdated(await retry_until_available(self.read_metadata), known):
                return Signal.RESTART_NEEDED
            silent_names = [peer.name for peer, phase in statuses.phases.items() if phase is None]
            if not silent_names or statuses.select_replicas(Phase.SERVING):
                break
            self.set_detail(
                f"waiting for {' and '.join(silent_names)}, because this machine could be a snapshot from "
                "before a growth. Start them, or, if it was never rolled back, run `joulefed cluster vouch`"
            )
            await asyncio.sleep(RETRY_INTERVAL_S)
        self.has_current_members = True
        return Signal.CAUGHT_UP

    async def _supervise_workers(self) -> Signal:
        """Run the workers until one exits, or the partition count changes."""
        partition_count = self.membership.partition_count
        if isinstance(self.store, EtcdStore):
            await asyncio.to_thread(bind_blobs_to_cluster, self.config, self.store.cluster_id)
        is_disk_complete = self.state.is_disk_complete or await self._must_use_blob_proof()
        self._workers.adopt_membership(self.membership)
        return await wait_for_first(
            self._workers.run_until_exit(is_disk_complete, self._record_complete_disk),
            self._follow_metadata(partition_count),
            self._probe_disk(),
            self._adopt_confirmation(),
        )

    async def _adopt_confirmation(self) -> NoReturn:
        """A request that confirms one replica confirms all, and so does a peer that has kept running."""
        while True:
            if self._is_unconfirmed():
                statuses = await self.client.fetch_statuses(self.peers)
                if any(
                    status.admits_new_gateways and status.membership == self.membership
                    for status in statuses.replies.values()
                ):
                    with contextlib.suppress(OSError):
                        get_pilot_marker_path(self.config).unlink()
            await wait_for_tick(METADATA_POLL_INTERVAL_S)

    async def _probe_disk(self) -> NoReturn:
        while True:
            self._disk_error = await asyncio.to_thread(find_disk_error, self.config.data_directory)
            await wait_for_check(lambda: self.is_idle() and not self._disk_error)

    def _record_complete_disk(self) -> None:
        if self.state.phase is Phase.SERVING:
            self.state = replace(self.state, is_disk_complete=True)

    async def _follow_metadata(self, partition_count: int) -> Signal:
        while self.membership.partition_count == partition_count:
            await asyncio.sleep(METADATA_POLL_INTERVAL_S)
            if self.is_store_available and isinstance(self.store, EtcdStore):
                await self._wait_for_metadata_change()
            with contextlib.suppress(UnavailableError):
                known = self.membership
                if is_store_outdated(await self.read_metadata(), known):
                    result = await self.store.compare_and_swap({}, {})  # A read can be stale after a pause.
                    if is_store_outdated(result.snapshot, known):
                        return Signal.RESTART_NEEDED
        return Signal.WORKER_EXITED

    async def _wait_for_metadata_change(self) -> None:
        """etcd ends the watch about 3 s after its member has lost the majority."""
        watch = self.store.watch_changes(self._metadata_revision)
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(METADATA_WATCH_TIMEOUT_S), contextlib.aclosing(watch):
                while (await anext(watch)).keys().isdisjoint((ROUND_KEY, CONTROL_KEY, MEMBERS_KEY)):
                    pass

    async def _wait_for_change(self) -> Event | None:
        await self._state_changed.wait()
        return None

    async def _try_phase(self, state: GateState) -> Event | None:
        try:
            return await self.run_phase(state)
        except (OSError, UnavailableError) as error:
            logger.error("gate_phase_failed", state=state.phase.value, error=str(error))
            self.detail = str(error)
            return Signal.RESTART_NEEDED


def is_store_outdated(snapshot: Snapshot, known: Membership) -> bool:
    """Return whether the store is an old copy, on which the replica started alone."""
    stored = parse_membership(snapshot)
    return ROUND_KEY in snapshot and (stored.generation if stored else 0) < known.generation


class SqliteGateDriver(GateDriver):
    def __init__(self, config: ReplicaConfig, workers: WorkerGroup) -> None:
        self._path = config.data_directory / SQLITE_FILE_NAME
        if not self._path.exists():
            raise InputError(
                f"data_directory={config.data_directory} holds no cluster: "
                "run `joulefed cluster bootstrap` for a new one, or `joulefed cluster restore`"
            )
        super().__init__(config, workers, SqliteStore(self._path))
        self._identity_path = self._path.with_name(f"{SQLITE_FILE_NAME}.identity")

    async def run_phase(self, state: GateState) -> Event:
        match state.phase:
            case Phase.INSPECTING | Phase.UNREADABLE | Phase.REMOVED:
                # SQLite opens a truncated file as a new database, which would publish version 0 again.
                if EPOCH_KEY not in await self.store.read_snapshot():
                    raise InputError(
                        f"{self._path} is empty: run `joulefed cluster restore` on an empty directory"
                    )
                return Disk(RaftPosition(0, 0, frozenset(), term=0, index=0))
            case Phase.WAITING if is_file_copy(self._identity_path):
                self.set_detail(
                    "the data directory is a copy, and may be old. If the pilot has grown since, start "
                    "the other replicas; if the copy is its last state, run `joulefed cluster vouch`; "
                    "otherwise restore a backup"
                )
                return await asyncio.Future[Event]()
            case Phase.WAITING:
                return Signal.START_GRANTED
            case Phase.STARTING | Phase.JOINING:
                write_identity_file(self._identity_path)
                await increment_epoch(self.store)
                return await self._confirm_members()
            case Phase.SERVING:
                return await self._supervise_workers()

    async def close(self) -> None:
        await self.client.close()
        await self.store.close()
