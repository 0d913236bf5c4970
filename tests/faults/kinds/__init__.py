"""The kinds of fault. Each is a coroutine that injects its fault at once and heals it before it returns."""

from tests.faults.kinds import (
    access,
    clients,
    clocks,
    commands,
    disks,
    etcd_members,
    gateways,
    groups,
    liveness,
    members,
    networks,
    offers,
    operators,
    processes,
    restarts,
    restores,
    slowness,
)

_MODULES = (
    processes,
    networks,
    disks,
    clocks,
    clients,
    offers,
    operators,
    restarts,
    access,
    restores,
    commands,
    liveness,
    slowness,
)
FAULT_KINDS = {
    function.__name__: function
    for module in (*_MODULES, etcd_members, gateways, members, groups)
    for function in module.FAULT_KINDS
}
CLUSTER_KINDS = [function.__name__ for module in _MODULES for function in module.FAULT_KINDS]
ETCD_KINDS = [function.__name__ for function in etcd_members.FAULT_KINDS]
GATEWAY_KINDS = [function.__name__ for function in gateways.FAULT_KINDS]
MEMBER_KINDS = [function.__name__ for function in members.FAULT_KINDS]
GROUP_KINDS = [function.__name__ for function in groups.FAULT_KINDS]
GROUP_CHANGE_KINDS = [function.__name__ for function in groups.CHANGE_KINDS]
# These can take the majority of a group. The changes inject some of the others.
OUTAGE_KINDS = {
    *("lose_group", "leave_group_with_old_disk", "kill_two_replicas", "kill_all_replicas", "cut_all_power"),
    *GROUP_CHANGE_KINDS,
}
# These need peers, or lose data that a single replica has nowhere else.
REPLICATED_KINDS = {
    function.__name__ for module in _MODULES for function in getattr(module, "REPLICATED_KINDS", ())
}
