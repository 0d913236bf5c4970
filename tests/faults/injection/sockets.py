"""Finds the process behind a loopback TCP connection (Linux)."""

import contextlib
import os
import socket
import struct
from collections import deque
from collections.abc import Collection, Iterator
from itertools import chain, repeat, zip_longest

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_BITS = 0xFFFFFFFF
_HEADER = struct.Struct("=IHHII")
_INODE_OFFSET = _HEADER.size + 68  # inet_diag_msg.idiag_inode
_RECENT_MATCH_COUNT = 128

Address = tuple[str, int]


def find_socket_inode(local: Address, remote: Address) -> int:
    """Return the inode of the socket from `local` to `remote`, or 0 if it is closed. See sock_diag(7).

    /proc/net/tcp lists every socket of the machine, which takes too long to read for each connection.
    """
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS)
        + struct.pack(
            "!HH16s16s", local[1], remote[1], socket.inet_aton(local[0]), socket.inet_aton(remote[0])
        )
        + struct.pack("=III", 0, _ALL_BITS, _ALL_BITS)
    )
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        response = netlink.recv(4096)
    if _HEADER.unpack_from(response)[1] != _SOCK_DIAG_BY_FAMILY:
        return 0
    return struct.unpack_from("=I", response, _INODE_OFFSET)[0]


class SocketFinder:
    """Reads the likeliest descriptors first, because seven replicas have thousands.

    A new socket gets the lowest free descriptor: either one that a recent connection had, or the highest.
    """

    def __init__(self) -> None:
        self._recent_matches: deque[tuple[int, str]] = deque(maxlen=_RECENT_MATCH_COUNT)

    def find_pid(self, inode: int, pids: Collection[int]) -> int | None:
        """Return the one of `pids` that has the socket `inode`, if any."""
        link = f"socket:[{inode}]"
        for pid, descriptor in chain(self._recent_matches, _list_descriptors(pids)):
            try:
                if pid in pids and os.readlink(f"/proc/{pid}/fd/{descriptor}") == link:  # noqa: PTH115
                    break
            except OSError:  # The descriptor was closed.
                continue
        else:
            return None
        with contextlib.suppress(ValueError):
            self._recent_matches.remove((pid, descriptor))
        self._recent_matches.appendleft((pid, descriptor))
        return pid


def _list_descriptors(pids: Collection[int]) -> Iterator[tuple[int, str]]:
    """Yield (pid, descriptor): the highest descriptor of each process, then the second-highest, and so on."""
    tables = []
    for pid in pids:
        with contextlib.suppress(OSError):  # The process has exited.
            descriptors = os.listdir(f"/proc/{pid}/fd")  # noqa: PTH208 (`Path` doubles the time)
            tables.append(zip(repeat(pid), reversed(descriptors)))
    yield from filter(None, chain.from_iterable(zip_longest(*tables)))
