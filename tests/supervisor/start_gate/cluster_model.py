"""A model of a cluster's whole life, for seeded random exploration: restores, and changes of members.

`gate_model.py` explores every interleaving of the gate's messages, for three fixed replicas. Here each rule
is one step, and the detail goes elsewhere: Raft has real logs, terms and learners, a member uses the voters
of the entries that it has applied, and a damaged disk is a copy from any earlier moment, restores included.
The rules themselves are the product's functions. Fewer than half of the disks are damaged at a time.
"""

import itertools
import random
from collections import Counter
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from joulefed.errors import JoulefedError
from joulefed.protocol.membership import Member, Membership, MemberState, ReplicaAddress, is_majority
from joulefed.supervisor.members import steps
from joulefed.supervisor.start_gate import gate
from joulefed.supervisor.start_gate.gate import Phase
from tests.supervisor.start_gate.gate_model import LostWriteError


class Entry(NamedTuple):
    """A log entry, with the state that applying it gives."""

    term: int
    number: int
    voters: frozenset[tuple[str, int]]  # (replica name, member id)
    learners: frozenset[tuple[str, int]]
    membership: Membership


@dataclass(frozen=True)
class Disk:
    origin: str | None = None
    cluster_id: int = 0
    member_id: int = 0
    term: int = 0
    log: tuple[Entry, ...] = ()
    applied_count: int = 0
    blobs: frozenset[int] = frozenset()

    @property
    def applied(self) -> Entry:
        return self.log[self.applied_count - 1]

    @property
    def log_end(self) -> tuple[int, int]:
        return (self.log[-1].term, len(self.log)) if self.log else (0, 0)


@dataclass(eq=False)
class Machine:
    name: str
    membership: Membership  # In its bundle.
    disk: Disk = field(default_factory=Disk)
    phase: Phase = Phase.WAITING
    is_damaged: bool = False
    is_cut_off: bool = False
    is_isolated: bool = False  # From the other members with this flag.
    copied_generation: int = -1
    match_counts: dict[tuple[str, int], int] | None = None  # Only while it leads.

    @property
    def member(self) -> tuple[str, int]:
        return self.name, self.disk.member_id


class ClusterModel:
    draws_cluster_ids = True  # Otherwise the id follows from the origin.

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.numbers = itertools.count(100)
        self.step_counts: Counter[str] = Counter()
        names = [f"replica-{index}" for index in range(self.random.choice((1, 1, 3, 5)))]
        members = tuple(Member(ReplicaAddress(name, name, 1)) for name in names)
        self.membership = Membership(partition_count=1, members=members)  # The last committed one.
        self.machines = {name: Machine(name, self.membership, Disk("new")) for name in names}
        self.committed_log: tuple[Entry, ...] = ()
        self.disk_copies: list[dict[str, Disk]] = [{}]
        self.committed_blobs: set[int] = set()

    def run_faults(self, step_count: int) -> None:
        """Raise LostWriteError if a write is lost."""
        faults = [self.stop, self.toggle_link, self.damage_disks, self.damage_disks, self.cut_power]
        actions = [self.make_progress, self.add_replica, self.remove_replica, self.restore_backup, *faults]
        weights = [100, *(self.random.choice((0, 1, 4)) for _ in actions[1:])]
        weights[3] /= 8
        growth = self.random.choices(actions[:2], (30, 1), k=self.random.choice((0, step_count // 3)))
        for action in growth + self.random.choices(actions, weights, k=step_count - len(growth)):
            action(self.random.choice(list(self.machines.values())[-9:]))

    def run_schedule(self, step_count: int) -> None:
        """Also raise AssertionError if the healed cluster does not recover."""
        self.run_faults(step_count)
        for machine in self.machines.values():
            machine.is_cut_off = False
        for _ in range(400):
            members = [self.machines[member.name] for member in self.membership.members]
            if len(members) == len(self.membership.owner_names) and all(
                machine.copied_generation >= 0 for machine in members
            ):
                return
            for machine in members:
                self.make_progress(machine)
        raise AssertionError(
            f"no recovery: {[(item.name, item.phase) for item in members]}, {self.membership}"
        )

    def stop(self, machine: Machine) -> None:
        machine.phase, machine.match_counts, machine.copied_generation = Phase.WAITING, None, -1
        disk, machine.is_isolated = machine.disk, False
        if disk.log and disk.applied.voters == {machine.member}:  # The inspection lets it elect itself.
            log = (*disk.log, disk.log[-1]._replace(term=disk.term + 1, number=next(self.numbers)))
            machine.disk = replace(disk, term=disk.term + 1, log=log, applied_count=len(log))

    def cut_power(self, _: Machine) -> None:
        for machine in self.machines.values():
            self.stop(machine)

    def toggle_link(self, machine: Machine) -> None:
        machine.is_cut_off = not machine.is_cut_off and self.random.random() < 0.4

    def copy_disks(self, _: Machine) -> None:
        self.disk_copies.append({name: machine.disk for name, machine in self.machines.items()})

    def damage_disks(self, machine: Machine) -> None:
        """Take up to three disks back to one moment, possibly during a power cut."""
        copies, names = (
            self.random.choice(self.disk_copies),
            {item.name for item in self.membership.addresses},
        )
        candidates = sorted(names & copies.keys() or names)
        for name in self.random.choices([machine.name, *candidates], k=self.random.randint(1, 3)):
            damaged_count = sum(self.machines[other].is_damaged or other == name for other in names)
            if 2 * damaged_count < len(self.membership.owner_names):
                self.machines[name].disk, self.machines[name].is_damaged = copies.get(name, Disk()), True
                self.stop(self.machines[name])
        if self.random.random() < 0.5:
            self.cut_power(machine)

    def restore_backup(self, machine: Machine) -> None:
        """Restore the same backup on every member."""
        if self.membership.changing_member is None:
            self.copy_disks(machine)
            self.committed_log, self.committed_blobs = (), set()
            for other in map(self.machines.__getitem__, self.membership.owner_names):
                other.disk, other.is_damaged, other.membership = Disk("backup"), False, self.membership
            self.cut_power(machine)
            self.step_counts["restore"] += 1

    def add_replica(self, machine: Machine) -> None:
        name = f"replica-{len(self.machines)}"
        if self._change_members(
            machine, lambda current, _: steps.register_member(current, ReplicaAddress(name, name, 1))
        ):
            self.machines[name] = Machine(name, machine.membership)

    def remove_replica(self, machine: Machine) -> None:
        name = self.random.choice(machine.membership.members).name
        self._change_members(machine, lambda current, reports: steps.begin_removal(current, name, reports))

    def make_progress(self, machine: Machine) -> None:
        peers = self._poll_peers(machine)
        if machine.name in machine.membership.removed_names:
            self.stop(machine)
        elif machine.phase is Phase.WAITING:
            self._pass_gate(machine, peers)
        elif self._commit_entry(machine):
            self._serve(machine, peers)
        else:
            self._campaign(machine)
            phases = [peer.phase if peer in peers else None for peer in self._list_peers(machine)]
            is_rejected = bool(self.committed_log) and machine.member not in self.committed_log[-1].voters
            can_time_out = is_rejected or (machine.phase is not Phase.SERVING and None not in phases)
            if self.random.random() < 0.15 and (can_time_out or gate.must_stop_for_comparison(phases)):
                self.stop(machine)

    def choose_step(self, machine: Machine) -> Membership | None:
        return steps.choose_next_step(machine.membership, self._collect_reports(machine))

    def _list_peers(self, machine: Machine) -> list[Machine]:
        return [
            self.machines[item.name] for item in machine.membership.addresses if item.name != machine.name
        ]

    def _poll_peers(self, machine: Machine) -> list[Machine]:
        for peer in self._select_reachable(machine, self._list_peers(machine)):
            self._adopt_membership(machine, peer.membership)
            self._adopt_membership(peer, machine.membership)
        return self._select_reachable(machine, self._list_peers(machine))

    def _adopt_membership(self, machine: Machine, membership: Membership) -> None:
        machine.membership = max(machine.membership, membership, key=lambda item: item.generation)

    def _select_reachable(self, machine: Machine, others) -> list[Machine]:
        return [other for other in others if other is not machine and other.is_cut_off == machine.is_cut_off]

    def _collect_reports(self, machine: Machine) -> steps.Reports:
        return {
            other.name: steps.MemberReport(
                other.phase is Phase.WAITING, other.membership.generation, other.copied_generation
            )
            for other in (machine, *self._select_reachable(machine, self.machines.values()))
        }

    def _inspect_disk(self, machine: Machine) -> gate.Disk:
        disk = machine.disk
        if not disk.log:
            return gate.Disk(None, disk.origin)
        voter_ids = frozenset(member_id for _, member_id in disk.applied.voters)
        return gate.Disk(
            gate.RaftPosition(disk.cluster_id, disk.member_id, voter_ids, *disk.log_end), disk.origin
        )

    def _pass_gate(self, machine: Machine, peers: list[Machine]) -> None:
        membership = machine.membership
        running = [peer for peer in peers if peer.phase in gate.RUNNING_PHASES]
        if running and gate.is_voter_majority([peer.name for peer in peers], membership):
            if self._may_vote(machine) and (leader := self._commit_entry(self.random.choice(running))):
                self._start_after_epoch(machine, leader)
        elif (
            len(peers) + 1 == len(membership.addresses)
            and machine.name not in membership.select_names(MemberState.REGISTERED)
            and all(peer.phase is Phase.WAITING and peer.membership == membership for peer in peers)
        ):
            disks = {other.name: self._inspect_disk(other) for other in (machine, *peers)}
            if founders := gate.choose_founders(disks, membership):
                self._form_cluster(founders[: self.random.randint(1, 2 * len(founders))], membership)
            elif groups := gate.list_starting_groups(disks, membership):
                self.step_counts[f"comparison of {len(disks)}"] += 1
                isolated_names = gate.select_isolated_members(disks, group := self.random.choice(groups))
                for name in reversed(group):  # The oldest logs get a head start.
                    self.machines[name].is_isolated = name in isolated_names
                    self._start(self.machines[name], Phase.STARTING)
                self.step_counts["isolated start"] += len(isolated_names) > 1

    def _may_vote(self, machine: Machine) -> bool:
        member = machine.membership.find_member(machine.name)
        return member is not None and member.state not in (MemberState.REGISTERED, MemberState.REMOVING)

    def _start(self, machine: Machine, phase: Phase) -> None:
        machine.phase, machine.disk = phase, replace(machine.disk, origin=None)
        self._campaign(machine)

    def _start_after_epoch(self, machine: Machine, leader: Machine) -> None:
        current = self._inspect_disk(leader).position
        if gate.has_current_voters(
            self._inspect_disk(machine).position, current.cluster_id, current.voter_ids
        ):
            self._start(machine, Phase.STARTING)
            return
        machine.is_damaged = True
        member = (machine.name, next(self.numbers))
        voters = frozenset(voter for voter in leader.disk.applied.voters if voter[0] != machine.name)
        if (
            steps.is_stored_on_majority(machine.membership, self._collect_reports(machine))
            and self._remove_voters(leader, voters)
            and self._commit_entry(leader, learners=frozenset([member]))
        ):
            machine.disk = Disk(None, current.cluster_id, member[1], blobs=machine.disk.blobs)
            self._start(machine, Phase.JOINING)

    def _remove_voters(self, machine: Machine, remaining_voters) -> bool:
        voters = machine.disk.applied.voters
        voter_ids = frozenset(member_id for _, member_id in voters)
        is_allowed = all(
            gate.may_remove_member(member_id, voter_ids, machine.membership)
            for _, member_id in voters - remaining_voters
        )
        return is_allowed and bool(self._commit_entry(machine, voters=remaining_voters))

    def _form_cluster(self, names: list[str], membership: Membership) -> None:
        origin = self.machines[names[0]].disk.origin
        cluster_id = next(self.numbers) if self.draws_cluster_ids else len(origin)
        ids = {item.name: -100 * cluster_id - index for index, item in enumerate(membership.addresses)}
        log = (Entry(1, cluster_id, frozenset(ids.items()), frozenset(), membership),)
        for name in names:
            self.machines[name].disk = Disk(origin, cluster_id, ids[name], 1, log, 1)

    def _list_running_members(self, machine: Machine, members) -> list[Machine]:
        return [
            other
            for other in self._select_reachable(machine, self.machines.values())
            if other.phase is not Phase.WAITING
            and not (machine.is_isolated and other.is_isolated)
            and other.member in members
            and self.random.random() < 0.9
        ]

    def _campaign(self, candidate: Machine) -> None:
        if not candidate.disk.log or candidate.member not in (voters := candidate.disk.applied.voters):
            return
        others = self._list_running_members(candidate, voters)
        electors = [candidate, *(other for other in others if other.disk.log_end <= candidate.disk.log_end)]
        if 2 * len(electors) > len(voters):
            term = 1 + max(elector.disk.term for elector in electors)
            for elector in electors:
                elector.disk, elector.match_counts = replace(elector.disk, term=term), None
            candidate.match_counts = {}

    def _commit_entry(self, machine: Machine, **changes) -> Machine | None:
        """Propose an entry through `machine`. Return the leader if it commits, and `machine` applies it."""
        leaders = [
            other
            for other in (machine, *self._select_reachable(machine, self.machines.values()))
            if other.match_counts is not None
            and machine.member in other.disk.applied.voters | other.disk.applied.learners
        ]
        if not leaders:
            return None
        leader = self.random.choice(leaders)
        if changes and leader.disk.applied_count < len(leader.disk.log):
            return None  # etcd takes one change of voters at a time, and a swap compares the member list.
        entry = leader.disk.log[-1]._replace(term=leader.disk.term, number=next(self.numbers), **changes)
        leader.disk = replace(leader.disk, log=(*leader.disk.log, entry))
        self._replicate_log(leader)
        if leader.match_counts is None:
            return None
        leader.match_counts[leader.member] = entry_count = len(leader.disk.log)
        voters = leader.disk.applied.voters
        if 2 * sum(leader.match_counts.get(voter) == entry_count for voter in voters) <= len(voters):
            return None
        if leader.disk.log[len(self.committed_log) - 1 : len(self.committed_log)] != self.committed_log[-1:]:
            raise LostWriteError(f"{leader.name} commits a log that lacks a committed entry")
        if not self.committed_log or entry.voters != voters or self.random.random() < 0.005:
            self.copy_disks(leader)
        self.committed_log, self.membership = leader.disk.log, entry.membership
        leader.disk = replace(leader.disk, applied_count=entry_count)
        self._check_blobs()
        if (
            self.random.random() < 0.7
        ):  # Otherwise the followers learn of the commit only with the next entry.
            self._replicate_log(leader)
        if leader.member not in entry.voters:
            leader.match_counts = None
        return leader if machine.disk.log[machine.disk.applied_count - 1 :] == (entry,) else None

    def _replicate_log(self, leader: Machine) -> None:
        source = leader.disk
        for follower in self._list_running_members(leader, source.applied.voters | source.applied.learners):
            if follower.disk.term > source.term:
                leader.match_counts = None
                return
            is_partial = self.random.random() < 0.1
            count = self.random.randint(1, len(source.log)) if is_partial else len(source.log)
            disk = follower.disk
            if disk.log[count - 1 : count] != source.log[count - 1 : count]:
                disk = replace(disk, log=source.log[:count], applied_count=min(disk.applied_count, count))
            applied_count = max(disk.applied_count, min(count, source.applied_count))
            follower.disk = replace(disk, term=source.term, applied_count=applied_count)
            follower.match_counts, leader.match_counts[follower.member] = None, count

    def _serve(self, machine: Machine, peers: list[Machine]) -> None:
        """Take the next step of a replica whose etcd member has just applied the newest entry."""
        applied = machine.disk.applied
        self._adopt_membership(machine, applied.membership)
        if machine.member in applied.learners:
            if self._may_vote(machine):
                self._commit_entry(machine, voters=applied.voters | applied.learners, learners=frozenset())
            return
        machine.phase, machine.is_isolated = Phase.SERVING, False
        self._copy_blobs(machine, peers)
        self._write_blob(machine, peers)
        following = self.choose_step(machine)
        if following is not None:
            voters = frozenset(voter for voter in applied.voters if following.find_member(voter[0]))
            if voters == applied.voters or self._remove_voters(machine, voters):
                self._change_members(
                    machine, lambda current, _: following if current == applied.membership else current
                )

    def _change_members(self, machine: Machine, build_successor) -> bool:
        """Return whether a new member list was proposed."""
        if machine.phase is not Phase.SERVING or not self._commit_entry(machine):
            return False
        current = machine.disk.applied.membership
        try:
            following = build_successor(current, self._collect_reports(machine))
        except JoulefedError:
            return False
        if following != current and self._commit_entry(machine, membership=following):
            self._adopt_membership(machine, following)
            self.step_counts[str(following.changing_member and following.changing_member.state)] += 1
        return following != current

    def _write_blob(self, machine: Machine, peers: list[Machine]) -> None:
        holders = [other for other in (machine, *peers) if other.phase is Phase.SERVING]
        self.random.shuffle(holders)
        while machine.membership.has_storage_majority([holder.name for holder in holders[:-1]]):
            holders.pop()
        if machine.membership.has_storage_majority([holder.name for holder in holders]):
            self.committed_blobs.add(blob := next(self.numbers))
            for holder in holders:
                holder.disk = replace(holder.disk, blobs=holder.disk.blobs | {blob})

    def _copy_blobs(self, machine: Machine, peers: list[Machine]) -> None:
        membership, sources = machine.membership, (machine, *peers)
        old_list, new_list = membership.storage_lists
        generation = membership.generation if old_list != new_list and machine.copied_generation >= 0 else 0
        uncertain_names = old_list - {other.name for other in sources if other.copied_generation >= 0}
        has_every_name = old_list <= {other.name for other in sources} or not is_majority(
            uncertain_names, old_list
        )
        if machine.copied_generation < generation and has_every_name and self.random.random() < 0.5:
            blobs = {
                blob
                for blob in frozenset().union(*(peer.disk.blobs for peer in peers)) - machine.disk.blobs
                if not membership.has_storage_majority(
                    [peer.name for peer in peers if blob in peer.disk.blobs]
                )
            }
            machine.disk = replace(machine.disk, blobs=machine.disk.blobs | blobs)
            machine.copied_generation, machine.is_damaged = generation, False

    def _check_blobs(self) -> None:
        """Each blob must be on a majority, or would be but for the damaged disks."""
        machines = [self.machines[name] for name in self.membership.storage_lists[0]]
        missing_counts = Counter(
            blob
            for item in machines
            if not item.is_damaged
            for blob in self.committed_blobs - item.disk.blobs
        )
        if 2 * max(missing_counts.values(), default=0) >= len(machines):
            raise LostWriteError(f"a committed blob is on no majority of {self.membership}")
