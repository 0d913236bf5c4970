"""A model of the blobs of a cluster with groups, for seeded random exploration: restarts, damage and changes.

`start_gate/cluster_model.py` shows that the voters lose no committed write, so here the metadata is one
linearizable store. The detail goes elsewhere: a commit, a start, a catch-up, a deletion and a step of a move
each take several actions, between which anything may happen, and every process acts on an outdated list.
The lists, the fences and the steps are the product's functions. Under half of each list's disks are damaged.
"""

import itertools
import random
import sys
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from joulefed.deployment.placement import place_replicas
from joulefed.errors import InputError
from joulefed.protocol.membership import Membership, MemberState, ReplicaAddress, is_majority
from joulefed.storage import metadata
from joulefed.supervisor.members import mover, moves, steps, voters
from joulefed.supervisor.members.steps import MemberReport
from tests.supervisor.start_gate.gate_model import LostWriteError

PARTITION_COUNT = 3
MAX_MACHINE_COUNT = 9
RETAINED_BLOB_COUNT = 30
Blob = tuple[int, int]  # Its partition, and a number.
Activity = Iterator[None]  # Each `yield` ends its turn.


@dataclass(eq=False)
class Machine:
    name: str
    membership: Membership  # The newest that its workers have seen.
    blobs: set[Blob] = field(default_factory=set)
    process: Activity | None = None
    partitions: set[int] = field(default_factory=set)  # Their workers accept writes.
    complete_partitions: set[int] = field(default_factory=set)  # Their workers have caught up.
    copied_generation: int = -1
    is_damaged: bool = False
    is_waiting: bool = False  # A registered spare, at the start gate.
    corrupt_blobs: set[Blob] = field(default_factory=set)
    unrepaired_blobs: set[Blob] = field(default_factory=set)  # A new voter saw only their corrupt files.
    silent_turn_count: int = 0


class Profile(NamedTuple):
    """The longest delays in turns, and the probabilities of faults."""

    write_delay: int = 1
    swap_delay: int = 1
    listing_delay: int = 1
    deletion_delay: int = 1
    watch_delay: int = 1
    timeout_probability: float = 0.0  # Of a request to a machine.
    round_end_probability: float = 1.0
    failure_probability: float = 0.0  # In each turn, of a stop and of a damaged disk.
    write_damage_probability: float = 0.0  # Of a disk right after a write.
    report_damage_probability: float = (
        0.0  # Of a target's disk after its last report, as another falls silent.
    )
    silence_duration: int = 0  # Of a source, from the step that starts the copy.
    copy_delay: int = 0  # Between a listing of the rounds and the reads.
    copy_damage_probability: float = 0.0  # Of a source's disk right after that listing.
    corruption_probability: float = 0.0  # Of a running source's files, at the step that starts the copy.
    changes_spares: bool = False


# Each race needs one slow activity among fast ones, which uniform delays almost never give.
PROFILES = [
    Profile(8, 8, 8, 8, 8, 0.15, 0.2, 0.1, 0.02, 0.1, changes_spares=True),
    Profile(write_delay=12, round_end_probability=0.02, write_damage_probability=0.1, changes_spares=True),
    Profile(write_delay=40),
    Profile(write_delay=12, swap_delay=4, listing_delay=16, report_damage_probability=0.5),
    Profile(deletion_delay=40, watch_delay=20, changes_spares=True),
    Profile(
        write_delay=30,
        listing_delay=0,
        watch_delay=0,
        silence_duration=8,
        copy_delay=4,
        copy_damage_probability=0.3,
    ),
    Profile(silence_duration=12, corruption_probability=0.5),
]


def create_address(name):
    return ReplicaAddress(name, name, 1)


class GroupModel:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.numbers = itertools.count(1)
        self.step_counts: Counter[str] = Counter()
        addresses = [create_address(f"r{index}") for index in range(self.random.choice((3, 3, 6, 7)))]
        self.lists = [place_replicas(addresses, PARTITION_COUNT)]  # By generation.
        self.revisions: Counter[str] = Counter()
        self.machines = {item.name: Machine(item.name, self.membership) for item in addresses}
        self.committed: deque[Blob] = deque(maxlen=RETAINED_BLOB_COUNT)
        self.old_disks: dict[str, set[Blob]] = {}
        self.activities: list[Activity] = [*(self._commit_blobs() for _ in range(6)), self._take_steps()]
        self.profile = PROFILES[seed % len(PROFILES)]
        self._triggered_names: list[str] = []
        self._listed_revisions: Counter[str] = Counter()  # When the newest list was stored.

    @property
    def membership(self) -> Membership:
        return self.lists[-1]

    def run_faults(self, turn_count: int) -> None:
        """Raise LostWriteError if a committed blob loses its majority."""
        faults = (self.stop, self.damage_disk, self.change_groups)
        probabilities = (self.profile.failure_probability, self.profile.failure_probability, 0.3)
        for _ in range(turn_count):
            machines = self.run_turn()
            for fault, probability in zip(faults, probabilities, strict=True):
                if self.random.random() < probability:
                    fault(self.random.choice(machines))

    def run_schedule(self, turn_count: int) -> None:
        """Also raise AssertionError unless the healed cluster finishes its moves without an operator."""
        self.run_faults(turn_count)
        self.profile = Profile()
        for _ in range(3000):
            machines, membership = self.run_turn(), self.membership
            is_settled = not membership.is_changing_groups and not membership.changing_member
            is_settled &= not any(item.unrepaired_blobs for item in machines)
            if is_settled and all(item.copied_generation == membership.generation for item in machines):
                return
        raise AssertionError(f"no recovery: {self.membership}")

    def run_turn(self) -> list[Machine]:
        """Advance every activity once, in a random order. Return the members."""
        machines = [self.machines[member.name] for member in self.membership.all_members]
        for machine in machines:
            member = self.membership.find_member(machine.name)
            machine.is_waiting = member is not None and member.state is MemberState.REGISTERED
            machine.silent_turn_count -= machine.silent_turn_count > 0
            if machine.corrupt_blobs and max(number for _, number in machine.corrupt_blobs) < min(
                number for _, number in self.committed
            ):
                machine.corrupt_blobs.clear()
            if machine.unrepaired_blobs and machine.process:
                self._run_repair(machine)
            if not machine.is_waiting:
                machine.process = machine.process or self._run_workers(machine)
        activities = [*self.activities, *(machine.process for machine in machines if machine.process)]
        self.random.shuffle(activities)
        for activity in activities:
            next(activity)
        while self._triggered_names:
            self.damage_disk(self.machines[self._triggered_names.pop()])
        return machines

    def stop(self, machine: Machine) -> None:
        machine.process, machine.copied_generation = None, -1
        machine.partitions, machine.complete_partitions = set(), set()
        self.old_disks.setdefault(machine.name, set(machine.blobs))

    def damage_disk(self, machine: Machine) -> None:
        if self._may_damage(machine):
            machine.blobs = self.old_disks.pop(machine.name, set())
            machine.is_damaged = True
            self.stop(machine)

    def corrupt_files(self, machine: Machine) -> None:
        """The machine does not notice, and is damaged until those blobs have expired."""
        if self._may_damage(machine):
            machine.corrupt_blobs |= machine.blobs
            machine.blobs = set()

    def change_groups(self, machine: Machine) -> None:
        """Act as the operator, who also interrupts the moves of an earlier command."""
        membership, loads = self.membership, [1] * PARTITION_COUNT
        if (membership.moves or membership.planned_voters) and self.random.random() < 0.95:
            return
        addresses = [create_address(f"n{next(self.numbers)}") for _ in range(3)]
        group_name = self.random.choice([group.name for group in membership.groups] or [""])
        commands = {"drain": lambda: moves.drain_group(membership, group_name, loads)}
        is_intact = not any(item.corrupt_blobs for item in self.machines.values())
        if len(membership.all_members) < MAX_MACHINE_COUNT:
            commands["add"] = lambda: moves.add_group(membership, addresses, loads)
            if is_intact:
                successor = self.random.choice(
                    [addresses[0], *map(create_address, membership.spare_names[:1])]
                )
                commands["replace"] = lambda: moves.replace_replica(membership, machine.name, successor)
        if is_intact and membership.groups and self.profile.changes_spares:
            commands["add spare"] = lambda: steps.register_member(membership, addresses[0])
            commands["remove spare"] = lambda: moves.remove_spare(membership, machine.name)
        kind = self.random.choice(list(commands))
        with suppress(InputError):
            following = commands[kind]()
            if following is not membership:
                leaving_name = machine.name if kind in ("replace", "remove spare") else ""
                reports = _get_reports(self.machines.values())
                following = voters.plan_voters(membership, following, {}, reports, leaving_name)
                if self._has_few_damaged(following):
                    self.step_counts[kind] += 1
                    self._swap_list(following)

    def check_blobs(self, membership: Membership | None = None) -> None:
        """Each blob must be on a majority of its replicas, or would be but for the damaged disks."""
        membership = membership or self.membership
        lists = [membership.select_partition(index).storage_lists[0] for index in range(PARTITION_COUNT)]
        for blob in self.committed:
            machines = map(self.machines.get, lists[blob[0]])
            holders = [
                item.name
                for item in machines
                if item.is_damaged
                or blob in item.blobs
                or blob in item.corrupt_blobs
                or blob in item.unrepaired_blobs
            ]
            if not is_majority(holders, lists[blob[0]]) and not self._awaits_hand_over(blob, membership):
                raise LostWriteError(f"{blob} is only on {holders} in {membership}")

    def _awaits_hand_over(self, blob: Blob, membership: Membership) -> bool:
        """A move may end without the only intact copy, if its holder stays in the cluster."""
        names = set(membership.owner_names).union(
            *(group.replica_names for group in membership.groups if group.partitions)
        )
        names -= membership.select_partition(blob[0]).storage_lists[0]
        is_corrupt = any(blob in machine.corrupt_blobs for machine in self.machines.values())
        return is_corrupt and any(blob in self.machines[name].blobs for name in names)

    def repair_blob(self, machine: Machine, blob: Blob, peers: list[Machine]) -> None:
        if any(blob in peer.blobs for peer in peers):
            machine.blobs.add(blob)
            self.step_counts["repair"] += 1

    def _run_repair(self, machine: Machine) -> None:
        """Once all peers answer, no excuse is left. Repairing other blobs too would hide the planted bugs."""
        names = [member.name for member in self.membership.all_members]
        peers = self._select_reachable(names)
        if len(peers) == len(names):
            while machine.unrepaired_blobs:
                self.repair_blob(machine, machine.unrepaired_blobs.pop(), peers)
            self.check_blobs()

    def list_step_keys(self, membership: Membership) -> list[str]:
        epoch_keys = metadata.list_target_epoch_keys(membership) + metadata.list_source_epoch_keys(membership)
        return [metadata.MEMBERS_KEY, *epoch_keys]

    def has_source_restarted(self) -> bool:
        keys = metadata.list_source_epoch_keys(self.membership)
        return any(self.revisions[key] > self._listed_revisions[key] for key in keys)

    def raise_epochs(self, machine: Machine) -> Activity:
        """The list for the catch-up is read after the epochs have changed."""
        keys = metadata.list_group_epoch_keys(self.membership, machine.name)
        is_voter = self.membership.find_member(machine.name) is not None
        yield
        self.revisions.update([*keys, *[metadata.EPOCH_KEY] * is_voter])
        machine.membership = self.membership

    def hand_over_blobs(self, machine: Machine, partition: int) -> bool:
        """Return whether a majority of the partition's replicas has answered."""
        machine.complete_partitions.discard(partition)
        replicas = machine.membership.select_partition(partition)
        peers = self._select_reachable(frozenset.union(*replicas.storage_lists))
        peers = [peer for peer in peers if partition in peer.partitions]
        if machine.silent_turn_count or not replicas.has_storage_majority([peer.name for peer in peers]):
            return False
        for blob in [item for item in machine.blobs if item[0] == partition]:
            if not is_majority(
                [peer.name for peer in peers if blob in peer.blobs], replicas.storage_lists[0]
            ):
                self.step_counts["hand over"] += blob in self.committed
                for peer in peers:
                    peer.blobs.add(blob)
        return True

    def _may_damage(self, machine: Machine) -> bool:
        return self._has_few_damaged(self.membership, machine.name)

    def _has_few_damaged(self, membership: Membership, *further_names: str) -> bool:
        """Under half of each group, and of each list through which the voters pass."""
        damaged_names = {
            item.name for item in self.machines.values() if item.is_damaged or item.corrupt_blobs
        }
        damaged_names.update(further_names)
        voter_names = {member.name for member in membership.members} | membership.planned_voters
        staying_names = set(membership.owner_names) & (membership.planned_voters or voter_names)
        return 2 * len(damaged_names & voter_names) < max(len(staying_names), 1) and all(
            2 * len(damaged_names & group.replica_names) < len(group.replicas) for group in membership.groups
        )

    def _choose_step(self, machines, has_round_ended: bool) -> Membership | None:
        reports = _get_reports(machines)
        if not self.membership.groups:
            return steps.choose_next_step(self.membership, reports)
        return mover.choose_next_step(self.membership, reports, has_round_ended, self.has_source_restarted())

    def _trigger_damage(self, name: str, probability: float) -> None:
        if self.random.random() < probability:
            self._triggered_names.append(name)

    def _wait_turns(self, max_count: int) -> Activity:
        if self.random.random() < 0.5:
            yield from itertools.repeat(None, self.random.randint(0, max_count))

    def _select_reachable(self, names) -> list[Machine]:
        return [
            self.machines[name]
            for name in sorted(names)
            if self.random.random() >= self.profile.timeout_probability
            and not self.machines[name].silent_turn_count
        ]

    def _select_revisions(self, keys) -> dict[str, int]:
        return {key: self.revisions[key] for key in keys}

    def _swap_list(self, membership: Membership) -> None:
        new_groups = [group for group in membership.groups if not self.membership.get_group(group.name)]
        self.lists.append(membership)
        self.revisions.update(
            [metadata.MEMBERS_KEY, metadata.EPOCH_KEY, *map(metadata.get_epoch_key, new_groups)]
        )
        self._listed_revisions = self.revisions.copy()
        for member in membership.all_members:
            self.machines.setdefault(member.name, Machine(member.name, membership))
        for move in membership.moves[:1]:
            if move.is_copying and self.profile.silence_duration:
                names = membership.select_partition(move.partitions[0]).owner_names
                silent = self.machines[move.lost_name or self.random.choice(names)]
                silent.silent_turn_count = self.random.randint(0, self.profile.silence_duration)
                # A replaced replica that is silent counts as damaged, so it leaves no room for corruption.
                if not move.lost_name and self.random.random() < self.profile.corruption_probability:
                    self.corrupt_files(self.machines[self.random.choice(names)])
        self.check_blobs()

    def _commit_blobs(self) -> Activity:
        """Act as any owner, also a deposed one."""
        while True:
            yield
            membership, blob = self.membership, (self.random.randrange(PARTITION_COUNT), next(self.numbers))
            expected = self._select_revisions(metadata.list_epoch_keys(membership, blob[0]))
            replicas, holders = membership.select_partition(blob[0]), set()
            machines = self._select_reachable(frozenset.union(*replicas.storage_lists))
            for machine in self.random.sample(machines, len(machines)):
                if replicas.has_storage_majority(holders):
                    break
                yield from self._wait_turns(self.profile.write_delay)
                if blob[0] in machine.partitions:
                    machine.blobs.add(blob)
                    holders.add(machine.name)
                    self._trigger_damage(machine.name, self.profile.write_damage_probability)
            yield from self._wait_turns(self.profile.swap_delay)
            if replicas.has_storage_majority(holders) and expected == self._select_revisions(expected):
                self.committed.append(blob)
                self.step_counts["commit"] += 1
                self.check_blobs()
                if self.membership.is_changing_groups:  # The next step may follow at once.
                    self.check_blobs(self._choose_step(self.machines.values(), True))

    def _take_steps(self) -> Activity:
        while True:
            yield
            membership = self.membership
            keys = [
                *self.list_step_keys(membership),
                *[metadata.EPOCH_KEY] * bool(membership.changing_member),
            ]
            expected = self._select_revisions(keys)
            machines = self._select_reachable(member.name for member in membership.all_members)
            has_round_ended = self.random.random() < self.profile.round_end_probability
            following = self._choose_step(machines, has_round_ended)
            if following is not None:
                for move in membership.moves[: len(membership.moves) - len(following.moves)]:
                    if self.random.random() < self.profile.report_damage_probability:
                        damaged, silent = self.random.sample(membership.list_target_replicas(move), 2)
                        self._triggered_names.append(damaged.name)
                        self.machines[silent.name].silent_turn_count = self.profile.listing_delay
                yield from self._wait_turns(self.profile.swap_delay)
                if expected == self._select_revisions(expected):
                    self.step_counts[_describe_step(membership, following)] += 1
                    self._swap_list(following)

    def _run_workers(self, machine: Machine) -> Activity:
        """A replica that becomes a voter, or ceases to be one, restarts."""
        while True:
            yield from self._run_in_role(machine)
            machine.copied_generation, machine.partitions, machine.complete_partitions = -1, set(), set()

    def _run_in_role(self, machine: Machine) -> Activity:
        yield from self.raise_epochs(machine)
        is_storage_only = machine.membership.is_storage_only(machine.name)
        own_partitions = machine.membership.list_partitions(machine.name)
        machine.partitions = {partition for partition, _ in machine.blobs}.difference(own_partitions)
        while machine.membership.is_storage_only(machine.name) == is_storage_only:
            membership = machine.membership
            partitions = set(membership.list_partitions(machine.name))
            starting_partitions = sorted(partitions - machine.partitions)
            machine.partitions |= partitions
            for partition in starting_partitions:
                yield from self._copy_blobs(machine, partition)
                machine.complete_partitions.add(partition)
            machine.is_damaged = False
            for partition in sorted(machine.partitions):
                old_list, new_list = membership.select_partition(partition).storage_lists
                if partition not in partitions:
                    yield from self._delete_partition(machine, partition)
                elif old_list != new_list and machine.name in new_list:
                    yield from self._copy_blobs(machine, partition, is_for_move=True)
                    machine.complete_partitions.add(partition)
            if all(partition in partitions for partition, _ in machine.blobs):
                machine.copied_generation = membership.generation
            else:  # A later list has cancelled the hand-over, or a write has followed the deletion.
                machine.copied_generation = max(machine.copied_generation, 0)
                if self.membership is membership:
                    continue
            self.check_blobs()
            while self.membership is membership:
                yield
            yield from self._wait_turns(self.profile.watch_delay)
            first_generation = max(machine.membership.generation, membership.generation + 1)
            machine.membership = self.random.choice(self.lists[first_generation:])

    def _copy_blobs(self, machine: Machine, partition: int, is_for_move: bool = False) -> Activity:
        """Follow `Repairer`: wait until the listings show every blob, and copy those that need this disk."""
        while True:
            replicas = machine.membership.select_partition(partition)
            old_list = replicas.storage_lists[0]
            yield from self._wait_turns(self.profile.listing_delay)
            peers = self._select_reachable(frozenset.union(*replicas.storage_lists) - {machine.name})
            sources = [machine, *peers]
            complete_names = {item.name for item in sources if partition in item.complete_partitions}
            silent_names = old_list - {item.name for item in sources}
            is_awaited = is_for_move and silent_names & machine.membership.list_awaited_sources(partition)
            if not silent_names or not (is_awaited or is_majority(old_list - complete_names, old_list)):
                break
            yield
            machine.membership = self.membership
        if is_for_move and self.profile.copy_delay:
            self._trigger_damage(self.random.choice(sorted(old_list)), self.profile.copy_damage_probability)
            yield from itertools.repeat(None, self.profile.copy_delay)
        if is_for_move and not machine.membership.moves:  # A change of the voters awaits no silent one.
            silent_blobs = set().union(*(self.machines[name].blobs for name in silent_names))
            corrupt_blobs = set().union(*(peer.corrupt_blobs for peer in peers))
            machine.unrepaired_blobs |= {
                item for item in silent_blobs & corrupt_blobs if item[0] == partition
            }
        for blob in {item for peer in peers for item in peer.blobs if item[0] == partition} - machine.blobs:
            holders = [peer.name for peer in peers if blob in peer.blobs]
            if not replicas.has_storage_majority(holders):
                machine.blobs.add(blob)

    def _delete_partition(self, machine: Machine, partition: int) -> Activity:
        if any(blob[0] == partition for blob in machine.blobs):
            while not self.hand_over_blobs(machine, partition):
                yield
                if machine.membership is not self.membership:
                    return
            yield from self._wait_turns(self.profile.deletion_delay)
            machine.blobs = {blob for blob in machine.blobs if blob[0] != partition}
            self.step_counts["delete"] += 1
            self.check_blobs()


def _get_reports(machines) -> dict[str, MemberReport]:
    return {
        item.name: MemberReport(item.is_waiting, sys.maxsize, item.copied_generation) for item in machines
    }


def _describe_step(membership: Membership, following: Membership) -> str:
    if membership.members != following.members:
        member = following.changing_member or membership.changing_member or membership.members[0]
        return "change spare" if not membership.list_group_peers(member.name) else f"vote {member.state}"
    if not membership.moves:
        return "remove"
    if len(following.moves) < len(membership.moves):
        return "finish"
    return "copy" if following.moves[0].is_copying else "undo"
