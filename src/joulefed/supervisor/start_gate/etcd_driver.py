"""The start gate's I/O for a replica with an etcd member. `gate.py` explains the rules.

A start goes from INSPECTING, which reads the position of the stopped member's log, to WAITING. There the
driver polls its peers and tries the rules, cheapest first: its stop tokens (4), a write through running peers
(1), and a comparison with stopped peers (2). The member then starts on its own data (STARTING), or is erased
and added again (JOINING). Once it has committed a write, the workers run (SERVING).

A running member that has no quorum would keep rule 2 from ever holding. So `_watch_peers` stops it, but only
when the reachable peers could permit its next start.
"""

import asyncio
import contextlib
import itertools
import math
import random
import secrets
import shlex
import time
from collections import deque
from collections.abc import Callable, Coroutine, Mapping
from pathlib import Path
from typing import Any, NoReturn

import structlog
from msgspec.structs import replace

from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.coordinator.log.records import CONTROL_KEY, Control, decode_stored
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.protocol.membership import Membership, MemberState
from joulefed.runtime.retries import RETRY_INTERVAL_S, retry_until_available
from joulefed.runtime.tasks import wait_for_first
from joulefed.runtime.timeouts import wait_for_tick
from joulefed.storage.etcd_records import build_snapshot
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.metadata import MetadataStore, Snapshot, increment_epoch
from joulefed.supervisor.bootstrap import prepare_for_rebuild, set_aside_blobs
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.supervisor.etcd.admin import (
    EtcdAdmin,
    fetch_etcd_cluster,
    fetch_member_versions,
    find_version_mismatch,
    read_etcd_cluster,
)
from joulefed.supervisor.etcd.comparison import compare_members, may_copy_database, read_at_barrier
from joulefed.supervisor.etcd.data import UnknownPositionError
from joulefed.supervisor.etcd.member import EtcdMember
from joulefed.supervisor.etcd.monitor import MemberMonitor
from joulefed.supervisor.etcd.transfer import TransferMonitor
from joulefed.supervisor.members.steps import is_stored_on_majority
from joulefed.supervisor.start_gate import gate
from joulefed.supervisor.start_gate.client import GateClient, GateStatus, Grant, PeerStatuses, PositionReport
from joulefed.supervisor.start_gate.driver import GateDriver, is_store_outdated
from joulefed.supervisor.start_gate.gate import (
    Disk,
    Event,
    Formation,
    GateState,
    IsolatedStart,
    Phase,
    RaftPosition,
    Signal,
)
from joulefed.supervisor.workers import WorkerGroup
from joulefed.tls import create_client_context

PEER_POLL_INTERVAL_S = 1.0
# With a quorum, the peers are polled only to pass on the member list: less often, and a few at a time.
IDLE_POLL_DIVISOR = 10
IDLE_POLL_PEER_COUNT = 2
# Counted in polls, not in seconds, so that a paused or partitioned replica keeps its permission to run.
MAX_CATCH_UP_POLL_COUNT = 20
# A rebuild starts from nothing, so that count restarts while it receives data, and doubles at each timeout.
MAX_CATCH_UP_DOUBLING_COUNT = 4
# Input is no proof of progress, and a learner keeps every other replica from joining.
MAX_TRANSFER_POLL_COUNT = 3600
SERVING_STOP_POLL_COUNT = 2  # After one poll, a peer's grant may still be in flight.
STARTING_STOP_POLL_COUNT = 6  # With fewer etcd voters than replicas, a minority needs time to elect a leader.
REINSPECT_INTERVAL_S = 20.0
UNREADABLE_INTERVAL_S = 5.0
UNREADABLE_AFTER_S = 10.0
MAX_UNKNOWN_COUNT = 3  # Consecutive inspections without a result after which rule 1 rebuilds the member.
MEMBERSHIP_TIMEOUT_S = 30.0
DEFRAGMENT_INTERVAL_S = 60.0
MAX_STOP_DELAY_S = 15.0
VOUCH_POLL_TIMEOUT_S = 1.0  # Within the timeout of the request that vouches.
logger = structlog.get_logger()


def build_position_report(driver: GateDriver) -> PositionReport:
    state, serial = driver.state, f"{load_certificates(driver.config.tls.certificate)[0].serial_number:x}"
    return PositionReport(
        state.disk, state.is_disk_complete, state.generation, driver.membership.generation, serial
    )


class EtcdGateDriver(GateDriver):
    def __init__(
        self, config: ReplicaConfig, config_path: Path, workers: WorkerGroup, member: EtcdMember
    ) -> None:
        self._admin = EtcdAdmin(config, create_client_context(config.tls))
        self._member = member
        super().__init__(config, workers, self._admin.own_store)
        self.revoked_serials = member.read_revoked_serials()  # Until etcd has a quorum.
        self._failed_grant_count = self._unknown_count = self._join_timeout_count = 0
        self._transfer: TransferMonitor | None = None  # During a rebuild.
        self._monitor = MemberMonitor(config.name, self._admin.own_store)
        self._inspected_at_s = 0.0
        self._failing_since_s = math.inf
        self._inspected_disk = Disk()
        self._known_position: RaftPosition | None = None  # Until the member starts.
        self._token_lock = asyncio.Lock()  # A stop must not fall between taking a token and using it.
        self._vouch_command = f"joulefed cluster vouch --config {shlex.quote(str(config_path))}"

    async def run_phase(self, state: GateState) -> Event:
        # Not for STARTING: the leader may repeat entries forever to a member with an old log.
        self._transfer = TransferMonitor(self._member) if state.phase is Phase.JOINING else None
        if state.phase in (Phase.STARTING, Phase.JOINING):
            self._known_position, self._unknown_count = None, 0
        if state.phase is not Phase.INSPECTING:  # It may still run until the inspection has stopped it.
            self._member.isolate_from(state.isolated_serials)
        match state.phase:
            case Phase.INSPECTING:
                await self._member.stop()
                self._inspected_disk = await self._inspect_data(state)
                return self._inspected_disk
            case Phase.WAITING | Phase.UNREADABLE:
                return await self._wait_for_permission(state)
            case Phase.STARTING:
                last_exit = self._member.exit_cause and f"; it last exited with {self._member.exit_cause}"
                self.set_detail(f"waiting for the etcd member to reach a quorum and catch up{last_exit}")
                await self._member.start()
                return await self._run_with_member(self._catch_up)
            case Phase.JOINING:
                self.set_detail("building the etcd member from its peers")
                async with asyncio.timeout(MEMBERSHIP_TIMEOUT_S):
                    peer_urls = await retry_until_available(self._add_learner)
                # Until its member was removed, a majority could still have needed the old data.
                await asyncio.to_thread(prepare_for_rebuild, self.config)
                self._inspected_disk = Disk()
                await self._member.start(peer_urls)
                return await self._run_with_member(self._promote_learner)
            case Phase.SERVING:
                self.is_rebuilding, self._join_timeout_count = False, 0
                with contextlib.suppress(OSError):
                    self._member.data.record_version()
                self._failed_grant_count, self._member.crash_count, self._member.exit_cause = 0, 0, ""
                return await self._run_with_member(self._supervise_workers, self._run_defragmentation)
            case Phase.REMOVED:
                await self._member.stop()
                self.set_detail("this replica was removed from the cluster: stop it, and delete its bundle")
                return await asyncio.Future[Event]()

    async def run_until_stopped(self, stop_requested: asyncio.Event) -> None:
        """If the peers have no majority without this replica, leave a proof for rule 4 after the stop."""

        async def wait_for_stop() -> None:
            await stop_requested.wait()
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(self._wait_for_rebuilds(), MAX_STOP_DELAY_S)
            await self._token_lock.acquire()

        await wait_for_first(wait_for_stop(), self.run_gate())
        if self.state.phase in gate.RUNNING_PHASES:
            try:
                await self._leave_stop_proof()
            except (OSError, JoulefedError) as error:
                logger.warning("stop_proof_failed", error=str(error))

    @property
    def pending_serials(self) -> frozenset[str]:
        if self.state.phase in (*gate.STOPPED_PHASES, Phase.REMOVED):
            return frozenset()
        return self.membership.revoked_serials - self._member.refused_serials

    def build_status(self) -> GateStatus:
        status = replace(super().build_status(), disk=self._inspected_disk)
        alarm_error = self._monitor.alarm_error
        if alarm_error and self.state.phase in gate.RUNNING_PHASES:
            return replace(status, detail=alarm_error, etcd_error=alarm_error)
        if self.state.phase is Phase.SERVING:
            return replace(status, etcd_error=self._monitor.probe_error)
        return status

    async def find_vouch_objection(self) -> str | None:
        async with GateClient(self.config.tls, VOUCH_POLL_TIMEOUT_S) as client:
            statuses = await client.fetch_statuses(self.peers)
        disks = {peer.name: status.disk for peer, status in statuses.replies.items()}
        running_names = [peer.name for peer in statuses.select_replicas(*gate.RUNNING_PHASES)]
        return gate.find_vouch_objection(self.state.disk, disks, running_names, self.membership)

    def adopt_membership(self, membership: Membership | None) -> None:
        super().adopt_membership(membership)
        self._admin.set_membership(self.membership)
        if membership is not None:
            self._enforce_revocations()

    async def read_metadata(self, store: MetadataStore | None = None) -> Snapshot:
        snapshot = await super().read_metadata(store)
        self._enforce_revocations()
        if entry := snapshot.get(CONTROL_KEY):
            self._member.add_expiries(decode_stored(entry.value, Control).replica_expiries_unix_s)
        return snapshot

    async def close(self) -> None:
        await self._admin.close()
        await self.client.close()
        await self._member.stop()

    def _enforce_revocations(self) -> None:
        """etcd trusts only the certificates of replicas, and only a removal revokes one."""
        self.revoked_serials |= self.membership.revoked_serials
        with contextlib.suppress(OSError):  # The next call tries again.
            self._member.revoke_certificates(self.revoked_serials)
            if self.state.phase is not Phase.REMOVED:
                self._member.close_connections(self.membership.revoked_serials)

    async def _wait_for_rebuilds(self) -> None:
        """Keep serving while a corrupt member is replaced, which the others cannot do without a majority."""
        while self.state.phase is Phase.SERVING and self.is_store_available:
            statuses = await self.poll_peers()
            if not self._is_peer_majority(list(statuses.replies)):
                return
            if not await self._compare_members():
                statuses = await self.poll_peers()  # A corrupt member may have stopped meanwhile.
                if not any(status.is_rebuilding for status in statuses.replies.values()):
                    return
            self.set_detail("stops once a corrupt etcd member of another replica is rebuilt")
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _leave_stop_proof(self) -> None:
        async with GateClient(self.config.tls) as client:
            holders = (await client.fetch_statuses(self.peers)).select_replicas(*gate.RUNNING_PHASES)
            if self._is_peer_majority(holders) or not holders:
                return
            tokens = {peer.name: await client.request_stop_token(peer) for peer in holders}
        if issued := {name: token for name, token in tokens.items() if token is not None}:
            await asyncio.to_thread(self._member.data.write_stop_proof, issued, self.state.is_disk_complete)
            logger.info("stop_proof_saved", holders=sorted(issued))

    async def _inspect_data(self, state: GateState) -> Disk:
        try:
            disk = await asyncio.to_thread(self._read_disk, state)
        except (OSError, JoulefedError) as error:
            self._member.exit_cause, self._member.crash_count, self._unknown_count = str(error), 0, 0
            self._failing_since_s = min(self._failing_since_s, time.monotonic())
            if time.monotonic() - self._failing_since_s < UNREADABLE_AFTER_S:
                raise UnavailableError(str(error)) from error
            return await asyncio.to_thread(self._read_unusable_disk)
        finally:
            self._inspected_at_s = time.monotonic()
        self._failing_since_s = math.inf
        return disk

    def _read_disk(self, state: GateState) -> Disk:
        data = self._member.data
        if state.formation is not None:
            data.create_first_entries(
                state.formation.token, self.membership.addresses, state.formation.founder_ids
            )
        elif self._member.exit_cause:
            data.check_machine()
        if self._member.crash_count >= gate.MAX_FAILURE_COUNT:
            if not data.has_other_version():
                data.mark_corrupt(self._member.exit_cause)
            self._member.crash_count = 0
        try:
            self._known_position = data.read_position()
        except UnknownPositionError as error:
            self._member.exit_cause = str(error)
            self._unknown_count += 1
            return Disk(is_unknown=True, can_start=self._unknown_count >= MAX_UNKNOWN_COUNT)
        self._unknown_count = 0
        data.get_executable()
        return data.describe_disk(self._known_position)

    def _read_unusable_disk(self) -> Disk:
        """Return what can be learned of the data on a machine that cannot run its member."""
        data = self._member.data
        with contextlib.suppress(OSError, JoulefedError):
            return replace(data.describe_disk(data.read_position()), can_start=False)
        with contextlib.suppress(OSError, JoulefedError):
            self._known_position = self._known_position or data.read_position_of_copy()
            if self._known_position is not None:
                return replace(data.describe_disk(self._known_position), can_start=False)
        return Disk(is_unknown=True, can_start=False)

    async def _wait_for_permission(self, state: GateState) -> Event:
        is_waiting = state.phase is Phase.WAITING
        deadline_s = self._inspected_at_s + REINSPECT_INTERVAL_S if state.disk.is_empty else math.inf
        if state.disk.is_unknown or not is_waiting:
            deadline_s = self._inspected_at_s + UNREADABLE_INTERVAL_S
        confirming_names: set[str] = set()
        while time.monotonic() < deadline_s:
            statuses = await self.poll_peers()
            running_peers = statuses.select_replicas(*gate.RUNNING_PHASES)
            detail = self._describe_wait(state, statuses)
            try:
                if is_waiting:
                    async with self._token_lock:
                        if proof := await self._take_stop_tokens(state, running_peers, confirming_names):
                            self.submit_event(proof, state.generation)
                            return proof
                # Each reachable peer has now voided its token. During rebuilds, few of them can be a quorum.
                if is_waiting and running_peers and self._is_peer_majority(list(statuses.replies)):
                    self._require_voting_state()
                    await self._check_etcd_peers(running_peers)
                    with contextlib.suppress(UnavailableError):
                        return await self._commit_epoch(state, running_peers)
                with contextlib.suppress(UnavailableError):
                    if grant := await self._grant_starts(state, statuses):
                        return grant
            except UnavailableError as error:
                detail = str(error)
            self.set_detail(detail)
            await asyncio.sleep(RETRY_INTERVAL_S)
        return Signal.RESTART_NEEDED

    async def _take_stop_tokens(
        self, state: GateState, peers: list[ReplicaAddress], confirming_names: set[str]
    ) -> Signal | None:
        """Void this replica's tokens at `peers`, and apply rule 4. `confirming_names` collects matches."""
        proof = self._member.data.read_stop_proof(state.disk.position)
        for peer in peers:
            token = await self.client.take_stop_token(peer)
            if proof is not None and token is not None and proof.tokens.get(peer.name) == token:
                confirming_names.add(peer.name)
                if gate.are_enough_tokens(len(confirming_names), self.membership):
                    return Signal.STOP_PROVEN if proof.is_disk_complete else Signal.EARLY_STOP_PROVEN
        return None

    async def _commit_epoch(self, state: GateState, peers: list[ReplicaAddress]) -> Signal:
        """Apply rule 1."""
        store, position = self._admin.get_store(random.choice(peers)), state.disk.position
        known = self.membership  # A list that arrives after the barrier may be newer than any range.
        ranges = await read_at_barrier(self.config.name, store, self._get_stores(peers))
        cluster = await fetch_etcd_cluster(store)
        if not may_copy_database(ranges, len(cluster.voter_ids)):
            raise UnavailableError("the running etcd members have not confirmed each other's values")
        # A copy of a machine from before a growth starts without the later members, and is its own quorum.
        if any(is_store_outdated(build_snapshot(keys.records), known) for keys in ranges.values()):
            raise UnavailableError(f"the running etcd members lack member generation={known.generation}")
        if gate.has_current_voters(position, cluster.cluster_id, cluster.voter_ids):
            return Signal.EPOCH_COMMITTED
        if position is not None and position.cluster_id != cluster.cluster_id:
            set_aside_blobs(self.config)
        return Signal.REBUILD_PERMITTED

    async def _check_etcd_peers(self, peers: list[ReplicaAddress]) -> None:
        """Raise UnavailableError if this member could not join `peers`, whatever its data."""
        versions = await fetch_member_versions(self.client.session, peers)
        if len(versions) < len(peers) and not gate.is_voter_majority(versions, self.membership):
            urls = ", ".join(peer.etcd_peer_url for peer in self.peers if peer.name not in versions)
            raise UnavailableError(f"waiting for the etcd members to answer at {urls}")
        if mismatch := find_version_mismatch(self._member.data.get_executable(), versions):
            raise UnavailableError(mismatch)

    async def _grant_starts(self, state: GateState, statuses: PeerStatuses) -> Event | None:
        """Apply rule 2, or form a new cluster. Return this replica's own grant, if it gets one."""
        peers = statuses.select_replicas(*gate.STOPPED_PHASES)
        are_all_stopped = peers == self.peers
        # Two collectors would void each other's grants, so only the first of the names collects.
        is_collector = self.config.address in self.membership.addresses and all(
            self.config.name < peer.name for peer in peers
        )
        if not is_collector or not (are_all_stopped or state.is_disk_complete):
            return None
        membership, reports = self.membership, await self._collect_reports(peers)
        if any(report.member_generation != membership.generation for report in reports.values()):
            return None
        disks = {self.config.name: state.disk} | {
            peer.name: report.disk
            for peer, report in reports.items()
            if are_all_stopped or report.is_disk_complete
        }
        names: list[str] | tuple[str, ...] = gate.choose_founders(disks, membership)
        founder_ids = frozenset(disks[name].origin_id for name in names) - {""}
        formation = Formation(secrets.token_hex(16), founder_ids) if names else None
        isolated_names: set[str] = set()
        if are_all_stopped and not names and (groups := gate.list_starting_groups(disks, membership)):
            names = groups[self._failed_grant_count % len(groups)]
            isolated_names = gate.select_isolated_members(disks, names)
            self._failed_grant_count += 1  # Until this replica serves.
        reports = {**reports, self.config.address: build_position_report(self)}
        serials = frozenset(report.serial for peer, report in reports.items() if peer.name in isolated_names)
        for peer, report in reports.items():
            if peer.name in names:
                start = IsolatedStart(serials - {report.serial}) if peer.name in isolated_names else None
                grant = Grant(report.generation, formation, start)
                if peer == self.config.address:  # It is the last.
                    return grant.event
                await self.client.send_grant(peer, grant)
        return None

    async def _collect_reports(self, peers: list[ReplicaAddress]) -> Mapping[ReplicaAddress, PositionReport]:
        """Return reports that were all true at one instant: when the last of `peers` answered."""
        reports = {peer: await self.client.request_position(peer) for peer in peers}
        for peer in peers[:-1]:
            earlier, reports[peer] = reports[peer], await self.client.request_position(peer)
            if reports[peer].generation != earlier.generation + 1:
                raise UnavailableError(f"the gate of {peer.name} changed during the comparison")
        return reports

    def _describe_wait(self, state: GateState, statuses: PeerStatuses) -> str:
        if self.other_releases:
            return self.describe_mixed_releases(self.other_releases)
        if state.phase is Phase.UNREADABLE or state.disk.is_unknown:
            return self._member.exit_cause
        peers = " and ".join(
            f"{peer.name} ({phase or 'unreachable'})" for peer, phase in statuses.phases.items()
        )
        if state.disk.is_empty:
            return (
                f"no usable etcd data; waiting for {peers} to form a quorum. A new cluster needs "
                "`joulefed cluster bootstrap`, and a lost majority needs `joulefed cluster restore`"
            )
        return (
            f"waiting for {peers}. If one is gone for good, and the disk of {self.config.name} is "
            f"intact and was never rolled back, run on its machine: {self._vouch_command}"
        )

    async def _run_with_member(self, *activities: Callable[[], Coroutine[Any, Any, Signal]]) -> Signal:
        """Run `activities` until one ends, or the started member exits or must stop."""
        return await wait_for_first(
            self._member.wait_for_exit(),
            self._watch_peers(),
            self._watch_database(),
            self._monitor.run_probes(self.is_idle),
            self._monitor.run_alarm_checks(),  # Also before serving, because a catch-up needs a write.
            *(activity() for activity in activities),
        )

    async def _catch_up(self) -> Signal:
        await retry_until_available(lambda: increment_epoch(self.store))
        if self.config.name in await retry_until_available(self._compare_members):
            return self._mark_corrupt()
        await retry_until_available(self._admin.add_checksums)
        return await self._confirm_members()

    async def _watch_database(self) -> Signal:
        """Return when the member's database is corrupt, or belongs to no current etcd cluster."""
        while True:
            await self._monitor.wait_for_probe()
            with contextlib.suppress(UnavailableError):
                if not self.is_store_available and await self._is_member_superseded():
                    return Signal.RESTART_NEEDED
            with contextlib.suppress(UnavailableError):
                stores = self._get_stores([self.config.address, *self.peers])
                if await self._monitor.is_member_corrupt(stores):
                    return self._mark_corrupt()

    async def _compare_members(self) -> set[str]:
        return await compare_members(self.config.name, self._get_stores([self.config.address, *self.peers]))

    def _mark_corrupt(self) -> Signal:
        self.is_rebuilding = True
        self._member.data.mark_corrupt("its keys fail their checksums, or contradict the other members'")
        return Signal.RESTART_NEEDED

    async def _is_member_superseded(self) -> bool:
        """Return whether the member is the sole voter of a cluster that has grown, or predates a restore."""
        own = await read_etcd_cluster(self._admin.own_store)
        if len(own.voter_ids) == 1 < len(self.membership.owner_names):
            return len((await fetch_etcd_cluster(self._admin.own_store)).voter_ids) == 1
        foreign_peers = []
        for peer in self.peers:
            with contextlib.suppress(UnavailableError):
                if (await read_etcd_cluster(self._admin.get_store(peer))).cluster_id != own.cluster_id:
                    foreign_peers.append(peer)
        return self._is_peer_majority(foreign_peers)

    async def _add_learner(self) -> dict[str, str]:
        statuses = await self.poll_peers()
        self._require_voting_state()
        if not is_stored_on_majority(self.membership, statuses.reports):
            raise UnavailableError("too few replicas have stored the member list")
        if not (voters := statuses.select_replicas(*gate.RUNNING_PHASES)):
            raise UnavailableError("no peer runs its etcd member")
        return await self._admin.replace_with_learner(voters, statuses.select_replicas(Phase.JOINING))

    async def _promote_learner(self) -> Signal:
        async def request_promotion() -> None:
            store = self._admin.get_store(random.choice(self.peers))
            await self.read_metadata(store)  # A removal that begins after this read finds the learner.
            self._require_voting_state()
            await self._admin.promote_learner(store)

        await retry_until_available(request_promotion)
        return await self._catch_up()

    async def _watch_peers(self) -> Signal:
        """Return when the member makes no progress, and the reachable peers could permit another start."""
        stop_poll_count = catch_up_poll_count = 0
        doubling_count = min(self._join_timeout_count, MAX_CATCH_UP_DOUBLING_COUNT)
        has_quorum = False
        for poll_index in itertools.count():
            if has_quorum:
                await wait_for_tick(PEER_POLL_INTERVAL_S)
            else:  # The counts of polls below stand for durations.
                await asyncio.sleep(PEER_POLL_INTERVAL_S)
            is_serving = self.state.phase is Phase.SERVING
            has_quorum = is_serving and self.is_store_available
            if has_quorum:
                stop_poll_count = catch_up_poll_count = 0
                if poll_index % IDLE_POLL_DIVISOR == 0:
                    await self.poll_peers(self._choose_polled_peers(poll_index // IDLE_POLL_DIVISOR))
                continue
            statuses = await self.poll_peers()
            phases = statuses.phases.values()
            stop_poll_count = stop_poll_count + 1 if gate.must_stop_for_comparison(phases) else 0
            if stop_poll_count >= (SERVING_STOP_POLL_COUNT if is_serving else STARTING_STOP_POLL_COUNT):
                break
            serving_peers = statuses.select_replicas(Phase.SERVING)
            can_restart = None not in phases or self._is_peer_majority(serving_peers)
            catch_up_poll_count = catch_up_poll_count + 1 if can_restart and not is_serving else 0
            if self._transfer and poll_index < MAX_TRANSFER_POLL_COUNT and self._transfer.poll_transfer():
                catch_up_poll_count = 0
            if catch_up_poll_count >= MAX_CATCH_UP_POLL_COUNT * 2**doubling_count:
                if self.state.phase is Phase.JOINING:
                    self._join_timeout_count += 1
                # A member whose log contradicts the leader's record of it neither exits nor catches up.
                await self._check_etcd_peers(serving_peers)
                return Signal.ETCD_FAILED if self._is_peer_majority(serving_peers) else Signal.RESTART_NEEDED
        return Signal.RESTART_NEEDED

    def _choose_polled_peers(self, turn_index: int) -> list[ReplicaAddress]:
        """Each replica starts with its successors by name, so that every turn reaches every replica."""
        peers = deque(sorted(self.peers, key=lambda peer: (peer.name < self.config.name, peer.name)))
        peers.rotate(-turn_index * IDLE_POLL_PEER_COUNT)
        return list(peers)[:IDLE_POLL_PEER_COUNT]

    async def _run_defragmentation(self) -> NoReturn:
        while True:
            await asyncio.sleep(DEFRAGMENT_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                await self._admin.defragment_if_sparse()

    def _get_stores(self, replicas: list[ReplicaAddress]) -> dict[str, EtcdStore]:
        return {replica.name: self._admin.get_store(replica) for replica in replicas}

    def _is_peer_majority(self, peers: list[ReplicaAddress]) -> bool:
        return gate.is_voter_majority([peer.name for peer in peers], self.membership)

    def _require_voting_state(self) -> None:
        member = self.membership.find_member(self.config.name)
        if member is None:
            raise UnavailableError(
                f"{self.config.name} is not a member: `joulefed replica add` registers a replica"
            )
        if member.state in (MemberState.REGISTERED, MemberState.REMOVING):
            raise UnavailableError(f"{self.config.name} is {member.state}, and waits for the other replicas")
