"""The kinds of fault. Each is a coroutine that injects its fault at once and heals it before it returns."""

from tests.faults.kinds import (
    access,
    clients,
    clocks,
    commands,
    disks,
    gateways,
    networks,
    operators,
    processes,
    restarts,
    restores,
)

_CLUSTER_FAULTS = [
    function
    for module in (
        processes,
        networks,
        disks,
        clocks,
        clients,
        operators,
        restarts,
        access,
        restores,
        commands,
    )
    for function in module.FAULT_KINDS
]
FAULT_KINDS = {function.__name__: function for function in (*_CLUSTER_FAULTS, *gateways.FAULT_KINDS)}
CLUSTER_KINDS = [function.__name__ for function in _CLUSTER_FAULTS]
GATEWAY_KINDS = [function.__name__ for function in gateways.FAULT_KINDS]
# These need peers, or lose data that a single replica has nowhere else.
REPLICATED_KINDS = {
    function.__name__
    for module in (processes, networks, disks, operators, restarts, access, restores, commands)
    for function in module.REPLICATED_KINDS
}
