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
    moves,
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
    for module in (*_MODULES, etcd_members, gateways, members, groups, moves)
    for function in module.FAULT_KINDS
}
CLUSTER_KINDS = [function.__name__ for module in _MODULES for function in module.FAULT_KINDS]
ETCD_KINDS = [function.__name__ for function in etcd_members.FAULT_KINDS]
GATEWAY_KINDS = [function.__name__ for function in gateways.FAULT_KINDS]
MEMBER_KINDS = [function.__name__ for function in members.FAULT_KINDS]
GROUP_KINDS = [function.__name__ for function in (*groups.FAULT_KINDS, *moves.FAULT_KINDS)]
# Even alone, these can take the majority of any group. Other kinds record their own outages.
OUTAGE_KINDS = {"kill_two_replicas", "kill_all_replicas", "cut_all_power"}
# These need peers, or lose data that a single replica has nowhere else.
REPLICATED_KINDS = {
    function.__name__ for module in _MODULES for function in getattr(module, "REPLICATED_KINDS", ())
}
