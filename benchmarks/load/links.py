"""Rate-limited links between the replicas and the generator, in private network namespaces (Linux, root)."""

import ctypes
import os
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from typing import NamedTuple

from joulefed.deployment.local import LOOPBACK_HOST
from joulefed.errors import InputError

CLONE_NEWNET = 0x40000000
NETWORK = "127.18.0"  # Loopback addresses, which only the private namespaces route to each other.
LOOPBACK_COMMANDS = (
    "ip link set lo up",
    "ip address delete 127.0.0.1/8 dev lo",
    "ip address add 127.0.0.1/16 dev lo",
    "sysctl --quiet net.ipv4.conf.all.route_localnet=1",
)
# One FIFO for all connections, so bulk transfers delay and drop etcd's packets too.
QUEUE_OPTIONS = "burst 256kb latency 20ms"
UNUSED_ADDRESS = "02:00:00:00:00:01"
INGRESS_DEVICE = "joulefed-in"  # A queue can only delay outgoing packets, so incoming ones pass this device.

# Takes a replica's name and a rate in Mbit/s, which applies while the context is open.
RateLimiter = Callable[[str, float], AbstractContextManager[None]]


class Link(NamedTuple):
    host: str
    command_prefix: list[str]  # Runs a command behind the link.


@contextmanager
def create_links(
    replica_names: Sequence[str], rate_mbps: int | None, is_routed: bool = False
) -> Iterator[dict[str, Link]]:
    """Yield a full-duplex link with an MTU of 1,500 bytes for each replica, or loopback without a rate.

    With a rate, the calling thread moves permanently to a namespace that reaches only the replicas. With
    `is_routed`, a router limits the rate, as a switch or a cloud does, so that no replica sees the queue.
    """
    if rate_mbps is None:
        yield dict.fromkeys(replica_names, Link(LOOPBACK_HOST, []))
        return
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise InputError(f"--link-mbps={rate_mbps} requires root: {os.strerror(ctypes.get_errno())}")
    _run_commands(
        *LOOPBACK_COMMANDS,
        "ip link add name switch up type bridge",
        f"ip address add {NETWORK}.254/24 dev switch",
    )
    links = {}
    with ExitStack() as stack:
        for number, name in enumerate(replica_names, 1):
            namespace, host = _get_namespace(name), f"{NETWORK}.{number}"
            _run_commands(f"ip netns add {namespace}")
            stack.callback(_run_commands, f"ip netns delete {namespace}")
            shaper, device = namespace, "eth0"
            if is_routed:
                shaper, device = f"{namespace}-router", "outside"
                _run_commands(f"ip netns add {shaper}")
                stack.callback(_run_commands, f"ip netns delete {shaper}")
            _run_commands(f"ip link add name {name} type veth peer name {device} netns {shaper}")
            if is_routed:
                _configure_router(shaper, namespace, number)
            _run_commands(
                f"ip link set {name} master switch up",
                *(f"ip netns exec {namespace} {command}" for command in LOOPBACK_COMMANDS),
                f"ip -netns {namespace} link set eth0 up",
                f"ip -netns {namespace} address add {host}/24 dev eth0",
                f"tc qdisc add dev {name} root tbf rate {rate_mbps}mbit {QUEUE_OPTIONS}",
                f"tc -netns {shaper} qdisc add dev {device} root tbf rate {rate_mbps}mbit {QUEUE_OPTIONS}",
            )
            links[name] = Link(host, ["ip", "netns", "exec", namespace])
        yield links


def _configure_router(router: str, namespace: str, number: int) -> None:
    """The router answers ARP requests for the hosts on its other side, so none of them needs a route."""
    commands = (
        *LOOPBACK_COMMANDS,
        f"ip link add name inside up type veth peer name eth0 netns {namespace}",
        "ip link set outside up",
        f"ip address add {NETWORK}.{100 + number}/24 dev outside",
        f"ip route add {NETWORK}.{number} dev inside",
        "sysctl --quiet net.ipv4.ip_forward=1 net.ipv4.conf.all.proxy_arp=1",
        "sysctl --quiet net.ipv4.neigh.inside.proxy_delay=0 net.ipv4.neigh.outside.proxy_delay=0",
    )
    _run_commands(*(f"ip netns exec {router} {command}" for command in commands))


@contextmanager
def limit_link_rate(normal_mbps: int, is_routed: bool, name: str, rate_mbps: float) -> Iterator[None]:
    """Change the rate of a link of `create_links`: at its router, or else in the replica's own queue."""
    namespace = _get_namespace(name)
    shaper, device = (f"{namespace}-router", "outside") if is_routed else (namespace, "eth0")

    def set_rate(mbps: float) -> None:
        queue = f"root tbf rate {mbps}mbit {QUEUE_OPTIONS}"
        _run_commands(
            f"tc qdisc change dev {name} {queue}", f"tc -netns {shaper} qdisc change dev {device} {queue}"
        )

    set_rate(rate_mbps)
    try:
        yield
    finally:
        set_rate(normal_mbps)


@contextmanager
def limit_interface_rate(interface: str, rate_mbps: float) -> Iterator[None]:
    """Limit an interface of this machine in both directions. It must have the default queue."""
    queue = f"root tbf rate {rate_mbps}mbit {QUEUE_OPTIONS}"
    with ExitStack() as stack:
        _run_commands(f"tc qdisc add dev {interface} {queue}")
        stack.callback(_run_commands, f"tc qdisc delete dev {interface} root")
        _run_commands(f"ip link add name {INGRESS_DEVICE} up type ifb")
        stack.callback(_run_commands, f"ip link delete {INGRESS_DEVICE}")
        _run_commands(f"tc qdisc add dev {INGRESS_DEVICE} {queue}", f"tc qdisc add dev {interface} ingress")
        stack.callback(_run_commands, f"tc qdisc delete dev {interface} ingress")
        _run_commands(
            f"tc filter add dev {interface} ingress u32 match u32 0 0"
            f" action mirred egress redirect dev {INGRESS_DEVICE}"
        )
        yield


@contextmanager
def drop_peer_packets(name: str, host: str, peer_name: str, peer_host: str) -> Iterator[None]:
    """Silently drop the packets between two replicas, by sending them to an unused hardware address."""
    ends = [(_get_namespace(name), peer_host), (_get_namespace(peer_name), host)]
    for namespace, address in ends:
        _run_commands(f"ip -netns {namespace} neighbor replace {address} lladdr {UNUSED_ADDRESS} dev eth0")
    yield
    for namespace, address in ends:
        _run_commands(f"ip -netns {namespace} neighbor delete {address} dev eth0")


@contextmanager
def drop_generator_packets(name: str, host: str) -> Iterator[None]:
    """Silently drop the packets between the generator and the replica behind the link `name`."""
    route = f"blackhole {NETWORK}.254"
    _run_commands(
        f"ip neighbor replace {host} lladdr {UNUSED_ADDRESS} dev switch",
        f"ip -netns {_get_namespace(name)} route add {route}",
    )
    yield
    _run_commands(
        f"ip -netns {_get_namespace(name)} route delete {route}", f"ip neighbor delete {host} dev switch"
    )


def _get_namespace(replica_name: str) -> str:
    return f"joulefed-{os.getpid()}-{replica_name}"


def _run_commands(*commands: str) -> None:
    for command in commands:
        try:
            subprocess.run(command.split(), check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            raise InputError(f"shaping a link requires iproute2 and network namespaces: {error}") from error
