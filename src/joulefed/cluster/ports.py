"""Finding and reserving TCP ports."""

import random
import socket

from joulefed.config import MAX_PARTITION_COUNT
from joulefed.errors import JoulefedError

# Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped replica.
FIRST_PORT = 12000
LAST_PORT = 32000
BLOCK_SIZE = MAX_PARTITION_COUNT + 4


def reserve_port_block(host: str) -> socket.socket:
    """Return a socket whose port is followed by enough free ports for one replica.

    No other caller on this machine gets the same block until the socket is closed.
    """
    blocks = list(range(FIRST_PORT, LAST_PORT, BLOCK_SIZE))
    random.SystemRandom().shuffle(blocks)
    for port in blocks:
        reservation = socket.socket()
        try:
            reservation.bind((host, port))
            for offset in range(1, BLOCK_SIZE):
                check_port_is_free(host, port + offset)
        except OSError:
            reservation.close()
        else:
            return reservation
    raise JoulefedError(f"host={host} has no {BLOCK_SIZE} free ports between {FIRST_PORT} and {LAST_PORT}")


def check_port_is_free(host: str, port: int) -> None:
    """Raise OSError unless a server could listen on `host` and `port`."""
    socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
