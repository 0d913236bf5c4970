"""Loopback TCP proxies in front of every port of every replica.

A replica advertises 127.0.0.1, where the proxies listen, and binds the same ports on `BACKEND_HOST`.
Blocked bytes are held and delivered when the rule ends, even if their sender has timed out, so a request
can take effect long after its sender timed out. TLS passes through unchanged.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from enum import StrEnum
from unittest import mock

from msgspec.structs import force_setattr, replace

from joulefed.config import ClientConfig, ReplicaAddress
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Group, Membership
from tests.faults.injection.sockets import find_socket_inode

BACKEND_HOST = "127.0.0.2"
CLIENT = "client"
_CHUNK_BYTES = 2**18
# Each group of clients has its own proxy ports. Group 0 is the replicas.
OPERATOR_GROUP = 1
GATEWAY_GROUPS = (2, 3)
GROUP_FILE_NAME = "port-group"  # Beside a client's certificate.
MAX_PARTITION_COUNT = 12
_GROUP_PORT_COUNT = 16  # All are within the block of ports that `LocalCluster` reserves for a replica.


class Service(StrEnum):
    SUPERVISOR = "supervisor"
    ETCD_PEER = "etcd_peer"
    ETCD_CLIENT = "etcd_client"
    WORKER = "worker"


@dataclass(frozen=True)
class Flow:
    """One direction of a connection. `sender` and `receiver` are replica names or `CLIENT`."""

    sender: str
    receiver: str
    service: Service
    is_reply: bool
    group: int  # Of the side that opened the connection.
    opened_at_s: float = field(default_factory=time.monotonic)


@dataclass(eq=False)
class Rule:
    matches: Callable[[Flow], bool]
    delay_s: float | None = None  # Per chunk. None holds the bytes until the rule ends.
    resets: bool = False  # After the delay, discard the bytes and reset the connection.
    min_size_bytes: int = 0  # Of the chunks to which it applies.
    bytes_per_s: float = math.inf  # Of all matching flows together.
    hit_count: int = 0
    _busy_until_s: float = -math.inf

    def reserve_transfer(self, size_bytes: int) -> float:
        """Return the seconds until a chunk has passed, after those that were reserved before it."""
        now_s = time.monotonic()
        self._busy_until_s = max(self._busy_until_s, now_s) + size_bytes / self.bytes_per_s
        return self._busy_until_s - now_s


def route_as_client(config: ClientConfig, group: int = OPERATOR_GROUP) -> ClientConfig:
    """Return `config` with the proxies' ports for clients, which need no search for the sending process."""
    replicas = tuple(_shift_ports(address, group) for address in config.replicas)
    return replace(config, replicas=replicas, groups=_shift_groups(config.groups or (), group) or None)


def route_learned_addresses() -> contextlib.AbstractContextManager:
    """Keep each client of this process on its group's ports when it learns a member list."""
    original = MembershipCache.adopt_membership

    def adopt_membership(cache: MembershipCache, membership: Membership | None) -> bool:
        path = cache.path.with_name(GROUP_FILE_NAME)
        if membership and membership.generation > cache.membership.generation and path.exists():
            group = int(path.read_text())
            members = (
                replace(item, address=_shift_ports(item.address, group)) for item in membership.members
            )
            force_setattr(membership, "members", tuple(members))  # The caller goes on using this object.
            force_setattr(membership, "groups", _shift_groups(membership.groups, group))
        return original(cache, membership)

    return mock.patch.object(MembershipCache, "adopt_membership", adopt_membership)


def _shift_groups(replica_groups: tuple[Group, ...], group: int) -> tuple[Group, ...]:
    return tuple(
        replace(item, replicas=tuple(_shift_ports(address, group) for address in item.replicas))
        for item in replica_groups
    )


def _shift_ports(address: ReplicaAddress, group: int) -> ReplicaAddress:
    return replace(address, port=address.port + group * _GROUP_PORT_COUNT)


class Network:
    def __init__(self, find_owner: Callable[[int], str | None]) -> None:
        """`find_owner` maps a socket's inode to a replica's name, or to None if it is closed."""
        self._find_owner = find_owner
        self._rules: dict[Rule, asyncio.Event] = {}
        self._servers: list[asyncio.Server] = []
        self._connections: set[asyncio.Task] = set()

    async def add_replica(self, address: ReplicaAddress) -> None:
        for offset, service in enumerate([*Service, *[Service.WORKER] * (MAX_PARTITION_COUNT - 1)]):
            await self._add_proxy(address.name, service, address.host, address.port + offset)

    async def _add_proxy(self, replica: str, service: Service, host: str, port: int) -> None:
        def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            task = asyncio.create_task(self._relay_connection(reader, writer, replica, service, port))
            self._connections.add(task)
            task.add_done_callback(self._connections.discard)

        for group in (0, OPERATOR_GROUP, *GATEWAY_GROUPS):
            self._servers.append(
                await asyncio.start_server(
                    accept_connection, host, port + group * _GROUP_PORT_COUNT, backlog=1024
                )
            )

    @contextlib.contextmanager
    def apply_rule(self, rule: Rule) -> Iterator[None]:
        self._rules[rule] = asyncio.Event()
        try:
            yield
        finally:
            self._rules.pop(rule).set()

    async def close(self) -> None:
        for server in self._servers:
            server.close()
        for task in self._connections:
            task.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    async def _relay_connection(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        replica: str,
        service: Service,
        port: int,
    ) -> None:
        writers = [writer]
        try:
            peer, address = writer.get_extra_info("peername"), writer.get_extra_info("sockname")
            # The search for the sender is slow, and would be wasted on each attempt to reach a dead replica.
            backend_reader, backend_writer = await asyncio.open_connection(BACKEND_HOST, port)
            writers.append(backend_writer)
            source = peer and (
                self._find_owner(find_socket_inode(peer, address)) if address[1] == port else CLIENT
            )
            if not source:
                return
            group = (address[1] - port) // _GROUP_PORT_COUNT
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(
                    self._relay_flow(reader, backend_writer, Flow(source, replica, service, False, group))
                )
                tasks.create_task(
                    self._relay_flow(backend_reader, writer, Flow(replica, source, service, True, group))
                )
        except* (OSError, RuntimeError):  # uvloop raises RuntimeError for a write to a closed transport.
            pass
        finally:
            for open_writer in writers:
                open_writer.close()

    async def _relay_flow(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, flow: Flow
    ) -> None:
        while True:
            data = await reader.read(_CHUNK_BYTES)
            await self._enforce_rules(flow, len(data))
            if not data:
                writer.write_eof()
                return
            writer.write(data)
            await writer.drain()

    async def _enforce_rules(self, flow: Flow, size_bytes: int) -> None:
        enforced = set()
        while rule := next(
            (item for item in self._rules if item not in enforced and item.matches(flow)), None
        ):
            enforced.add(rule)
            if size_bytes < rule.min_size_bytes:
                continue
            rule.hit_count += 1
            if rule.delay_s is None:
                await self._rules[rule].wait()
            else:
                await asyncio.sleep(rule.delay_s + rule.reserve_transfer(size_bytes))
            if rule.resets:
                raise ConnectionResetError
