"""The local address behind a host name."""

import ipaddress
import socket

ALL_INTERFACES = "0.0.0.0"


def choose_bind_host(advertised_host: str) -> str:
    """Return the host to bind so that other machines can connect to `advertised_host`.

    Debian's /etc/hosts maps a machine's own name to 127.0.1.1, which hides the address that others resolve.
    """
    is_hidden = not is_loopback_literal(advertised_host) and resolves_to_loopback(advertised_host)
    return ALL_INTERFACES if is_hidden else advertised_host


def is_loopback_literal(host: str) -> bool:
    """Return whether `host` means the loopback interface on every machine."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower().rstrip(".").rpartition(".")[2] == "localhost"


def resolves_to_loopback(host: str) -> bool:
    try:
        return any(is_loopback_literal(str(item[4][0])) for item in socket.getaddrinfo(host, None))
    except (OSError, UnicodeError):
        return False  # Binding `host` reports the cause.
