"""Starting a trainer process: as a new interpreter, or from a fork server."""

import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import Protocol

from joulefed.isolation.calls import IMPORT_TIMEOUT_S
from joulefed.isolation.fork_server import FORK_REQUEST, MESSAGE

# What the interpreter needs in order to start. Other variables can hold secrets.
_SANDBOX_VARIABLE_NAMES = ("LD_LIBRARY_PATH", "PYTHONHOME", "PYTHONUSERBASE", "HOME")


class ChildProcess(Protocol):
    """The leader of a process group. Its id is not reused before `wait` has returned."""

    @property
    def pid(self) -> int: ...

    def wait(self) -> int: ...


def start_interpreter(descriptors: Sequence[int], output_descriptor: int, is_sandboxed: bool) -> ChildProcess:
    environment = dict(os.environ)
    if is_sandboxed:
        environment = {name: os.environ[name] for name in _SANDBOX_VARIABLE_NAMES if name in os.environ}
        environment["USER"] = "trainer"  # The sandbox has no /etc/passwd.
        environment["CUDA_VISIBLE_DEVICES"] = ""
        environment["TORCHINDUCTOR_CACHE_DIR"] = "/"  # A fork server's import must not need a writable disk.
    # A job is planned for one core, and a BLAS thread pool in each process would cost memory.
    environment.setdefault("OMP_NUM_THREADS", "1")
    environment["PYTHONPATH"] = os.pathsep.join(sys.path)
    return subprocess.Popen(
        [sys.executable, "-P", "-u", "-m", "joulefed.isolation", *map(str, descriptors)],
        stdin=subprocess.DEVNULL,
        stdout=output_descriptor,
        stderr=output_descriptor,
        pass_fds=descriptors,
        env=environment,
        start_new_session=True,  # Ctrl-C is for the parent.
    )


def kill_process_group(process: ChildProcess) -> int:
    """End `process` and those that it has started, and return its exit code. Call this only once."""
    with suppress(ProcessLookupError, PermissionError):
        os.killpg(process.pid, signal.SIGKILL)
    return process.wait()


class _ForkServer:
    """It ends with the last process that it has started."""

    def __init__(self, is_sandboxed: bool) -> None:
        self.user_count = 0  # Guarded by `_servers_lock`.
        self.is_closed = False
        self._lock = threading.Lock()
        self._control, server_end = socket.socketpair()
        self._control.settimeout(IMPORT_TIMEOUT_S)
        with server_end:
            self._process = start_interpreter([server_end.fileno()], 2, is_sandboxed)

    def send_request(self, request: int, descriptors: Sequence[int] = ()) -> int:
        """Raises OSError. The first request waits for the server's imports."""
        with self._lock:
            try:
                socket.send_fds(self._control, [MESSAGE.pack(request)], descriptors)
                reply = self._control.recv(MESSAGE.size)
                if not reply:
                    raise ConnectionError("the fork server has ended")
            except OSError:
                self._close()
                raise
        return int(MESSAGE.unpack(reply)[0])

    def remove_user(self) -> None:
        with _servers_lock:
            self.user_count -= 1
            if self.user_count == 0:
                self._close()

    def _close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self._control.close()
            kill_process_group(self._process)


_servers: dict[tuple[object, ...], _ForkServer] = {}  # By what its processes inherit.
_servers_lock = threading.Lock()


class ForkedProcess:
    def __init__(self, descriptors: Sequence[int], output_descriptor: int, is_sandboxed: bool) -> None:
        key = (is_sandboxed, *sys.path)
        with _servers_lock:
            if key not in _servers or _servers[key].is_closed:
                _servers[key] = _ForkServer(is_sandboxed)
            self._server = _servers[key]
            self._server.user_count += 1
        try:
            self.pid = self._server.send_request(FORK_REQUEST, [*descriptors, output_descriptor])
        except OSError:
            self._server.remove_user()
            raise

    def wait(self) -> int:
        try:
            return self._server.send_request(self.pid)
        except OSError:
            return -signal.SIGKILL
        finally:
            self._server.remove_user()
