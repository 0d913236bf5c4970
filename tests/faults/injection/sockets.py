"""Finds the process behind a loopback TCP connection (Linux)."""

import contextlib
import os
import socket
import struct

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_BITS = 0xFFFFFFFF
_HEADER = struct.Struct("=IHHII")
_INODE_OFFSET = _HEADER.size + 68  # inet_diag_msg.idiag_inode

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


def has_socket(pid: int, inode: int) -> bool:
    with contextlib.suppress(OSError):  # The process has exited.
        for descriptor in os.listdir(f"/proc/{pid}/fd"):  # noqa: PTH208 (`Path` doubles the time)
            with contextlib.suppress(OSError):  # The descriptor was closed.
                if os.readlink(f"/proc/{pid}/fd/{descriptor}") == f"socket:[{inode}]":  # noqa: PTH115
                    return True
    return False
