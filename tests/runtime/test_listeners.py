import subprocess
import sys

import pytest

NAMESPACE_COMMAND = ["unshare", "--user", "--map-root-user", "--net"]
# It binds the wildcard address, so it runs in a network namespace that has only the loopback interface.
PROGRAM = """
import asyncio, fcntl, socket, struct
import uvloop
from joulefed.gateway.coap.listener import open_listener
from joulefed.gateway.http_site import serve_routes
from joulefed.runtime.listeners import start_tcp_server

def list_accepted_hosts(port):
    families = {"127.0.0.1": socket.AF_INET, "::1": socket.AF_INET6}
    return [host for host, family in families.items() if not socket.socket(family).connect_ex((host, port))]

async def check_listeners(port):
    async with (
        await start_tcp_server(asyncio.Protocol, "::", port),
        serve_routes("forecast", "::", port + 1, {}),
        open_listener(object(), "tcp", "::", port + 2),
        await start_tcp_server(asyncio.Protocol, "::1", port + 3),
    ):
        accepted = [list_accepted_hosts(port + offset) for offset in range(4)]
        assert accepted == 3 * [["127.0.0.1", "::1"]] + [["::1"]], accepted

SIOCSIFFLAGS, IFF_UP = 0x8914, 1
fcntl.ioctl(socket.socket().detach(), SIOCSIFFLAGS, struct.pack("16sH14x", b"lo", IFF_UP))
asyncio.run(check_listeners(7000))
uvloop.run(check_listeners(7010))
"""


def test_ipv6_wildcard_accepts_ipv4_on_each_tcp_listener():
    check = "import socket, sys; sys.exit(not socket.has_dualstack_ipv6())"
    if subprocess.run([*NAMESPACE_COMMAND, sys.executable, "-c", check]).returncode:
        pytest.skip("this machine has no user namespaces, or no IPv6")
    result = subprocess.run(
        [*NAMESPACE_COMMAND, sys.executable, "-c", PROGRAM], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
