"""`cluster_model.py` with groups: six machines gain and lose their votes, each under its one name.

So a damaged disk can be from an earlier term as a voter, whose certificate was never revoked. Only partition
0 has blobs here; `group_model.py` has the others.
"""

from msgspec.structs import replace

from joulefed.deployment.placement import place_replicas
from joulefed.protocol.membership import ReplicaAddress
from joulefed.supervisor.members import mover, steps
from tests.supervisor.start_gate.cluster_model import ClusterModel, Disk, Machine

NAMES = [f"replica-{index}" for index in range(6)]


class VoterModel(ClusterModel):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        membership = place_replicas([ReplicaAddress(name, name, 1) for name in NAMES], partition_count=3)
        self.membership = replace(membership, members=membership.members[: self.random.choice((3, 5))])
        self.machines = {
            name: Machine(name, self.membership, Disk("new" if self.membership.find_member(name) else None))
            for name in NAMES
        }

    def add_replica(self, machine: Machine) -> None:
        self._plan_voters(machine, 5)

    def remove_replica(self, machine: Machine) -> None:
        self._plan_voters(machine, self.random.choice((3, 5)))

    def make_progress(self, machine: Machine) -> None:
        self._poll_peers(machine)
        if not machine.membership.is_storage_only(machine.name):
            super().make_progress(machine)
            return
        self.stop(machine)
        if machine.membership == self.membership and machine.disk.log and self.random.random() < 0.1:
            machine.disk = Disk()  # It has read the list from etcd, and sets its data aside.
        machine.is_damaged = False

    def choose_step(self, machine: Machine):
        return mover.choose_next_step(machine.membership, self._collect_reports(machine), True)

    def _plan_voters(self, machine: Machine, voter_count: int) -> None:
        names = frozenset(self.random.sample(NAMES, voter_count))
        self._change_members(machine, lambda current, _: current.build_successor(planned_voters=names))

    def _collect_reports(self, machine: Machine) -> steps.Reports:
        reports = dict(super()._collect_reports(machine))
        for name, report in reports.items():
            other = self.machines[name]
            self._adopt_membership(other, machine.membership)
            is_ready = report.copied_generation >= 0 and not other.membership.changing_member
            if is_ready or other.membership.is_storage_only(name):
                reports[name] = report._replace(copied_generation=other.membership.generation)
        return reports
