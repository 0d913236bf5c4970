"""TCP traffic of the calling process, from the kernel's counter of each connection (Linux)."""

import socket
import struct
from contextlib import suppress
from pathlib import Path

# Of `struct tcp_info`: tcpi_bytes_acked, tcpi_bytes_received, tcpi_segs_out and tcpi_segs_in.
_COUNTERS = struct.Struct("120x2Q2I")


def read_tcp_counters() -> dict[tuple, tuple[int, int, int, int]]:
    """Return the sent bytes, received bytes, sent packets and received packets of each open connection."""
    counters = {}
    for path in Path("/proc/self/fd").iterdir():
        with suppress(OSError):  # The descriptor has closed, or is no TCP connection.
            if path.is_socket():
                with socket.fromfd(int(path.name), socket.AF_INET, socket.SOCK_STREAM) as connection:
                    data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _COUNTERS.size)
                    counters[connection.getsockname(), connection.getpeername()] = _COUNTERS.unpack(data)
    return counters
