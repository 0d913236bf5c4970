"""Finding and reserving TCP ports."""

import random
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from joulefed.errors import JoulefedError
from joulefed.protocol.membership import MAX_PARTITION_COUNT
from joulefed.runtime.listeners import bind_tcp_socket

EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
FIRST_PORT = 6000
LAST_PORT = 32000
BLOCK_SIZE = MAX_PARTITION_COUNT + 4


@contextmanager
def reserve_ports(host: str) -> Iterator[int]:
    """Yield the first of enough consecutive free ports for one replica. No other caller gets them."""
    blocks = list(range(FIRST_PORT, LAST_PORT, BLOCK_SIZE))
    random.SystemRandom().shuffle(blocks)
    # An outgoing connection could take an ephemeral port while its replica is stopped.
    ephemeral_ports = read_ephemeral_ports()
    blocks.sort(key=lambda port: ephemeral_ports.start - BLOCK_SIZE < port < ephemeral_ports.stop)
    for port in blocks:
        with socket.socket() as reservation:  # Holds the block's first port, and so the block.
            try:
                reservation.bind((host, port))
                for offset in range(1, BLOCK_SIZE):
                    check_port_is_free(host, port + offset)
            except OSError:
                continue
            yield port + 1
            return
    raise JoulefedError(f"host={host} has no {BLOCK_SIZE} free ports between {FIRST_PORT} and {LAST_PORT}")


def read_ephemeral_ports() -> range:
    """Return the ports that the kernel gives to outgoing connections."""
    try:
        first_port, last_port = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    except OSError:
        return range(32768, 65536)
    return range(first_port, last_port + 1)


def check_port_is_free(host: str, port: int) -> None:
    """Raise OSError unless a server could listen on `host` and `port`."""
    bind_tcp_socket((host, port)).close()
