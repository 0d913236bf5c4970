"""Run the Cortex-M4 example in QEMU, and act as its modem: SLIP frames on its UART become UDP datagrams.

Usage: python run_qemu.py NAME=VALUE..., with the arguments of the Linux example.
"""

import select
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

FIRMWARE_PATH = Path(__file__).parents[2] / "build/cortex-m4/sensor"
MAX_COMMAND_LINE_BYTES = 255
END = b"\xc0"
ESCAPES = [(b"\xdb", b"\xdb\xdd"), (END, b"\xdb\xdc")]


def encode_frame(frame: bytes) -> bytes:
    for byte, escaped in ESCAPES:
        frame = frame.replace(byte, escaped)
    return END + frame + END


def decode_frame(frame: bytes) -> bytes:
    for byte, escaped in reversed(ESCAPES):
        frame = frame.replace(escaped, byte)
    return frame


def connect_gateway(argument: str) -> socket.socket:
    host, _, port = argument.rpartition("@")[2].rpartition(":")
    family, kind, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
    connection = socket.socket(family, kind)
    connection.connect(address)
    return connection


def start_qemu(arguments: list[str], uart: socket.socket) -> subprocess.Popen[bytes]:
    semihosting = "".join(f",arg={argument.replace(',', ',,')}" for argument in arguments)
    command = [
        *(
            "qemu-system-arm",
            "-machine",
            "mps2-an386",
            "-nodefaults",
            "-display",
            "none",
            "-icount",
            "shift=0",
        ),
        *("-chardev", f"socket,id=uart,fd={uart.fileno()}", "-serial", "chardev:uart"),
        *("-chardev", "stdio,id=console", "-semihosting-config", f"enable=on,chardev=console{semihosting}"),
        *("-kernel", str(FIRMWARE_PATH)),
    ]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[uart.fileno()])


def forward_frames(uart: socket.socket, gateways: list[socket.socket]) -> None:
    """Return when QEMU has exited."""
    partial_frame = b""
    while True:
        source = select.select([uart, *gateways], [], [])[0][0]
        with suppress(ConnectionRefusedError):  # The gateway is not running.
            data = source.recv(4096)
            if source is not uart:
                uart.sendall(encode_frame(bytes([gateways.index(source)]) + data))
                continue
            if not data:
                return
            *frames, partial_frame = (partial_frame + data).split(END)
            for frame in map(decode_frame, filter(None, frames)):
                gateways[frame[0]].send(frame[1:])


def main(arguments: list[str]) -> int:
    if len(" ".join(arguments).encode()) > MAX_COMMAND_LINE_BYTES or any(" " in text for text in arguments):
        sys.exit(
            f"error: the arguments must have no spaces, and at most {MAX_COMMAND_LINE_BYTES} bytes in all"
        )
    gateways = [connect_gateway(argument) for argument in arguments if argument.startswith("gateway=")]
    uart, board_uart = socket.socketpair()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with board_uart:
        qemu = start_qemu(arguments, board_uart)
    try:
        forward_frames(uart, gateways)
        return qemu.wait()
    except KeyboardInterrupt:
        return 0
    finally:
        qemu.kill()
        qemu.wait()


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
