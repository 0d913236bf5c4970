"""The messages between a parent and its trainer process, and the handle on that process."""

import os
import pickle
import signal
import subprocess
import sys
import time
from contextlib import suppress
from io import FileIO
from multiprocessing.connection import Pipe
from typing import Any, NamedTuple

LOAD_METHOD_NAME = (
    "__init__"  # The first call, with the ModelSettings and, optionally, the module's directory.
)
DESCRIBE_METHOD_NAME = "__dir__"  # Returns the result of `describe_trainer`.
KILL_DELAY_S = 1.0  # From a timeout until a process that has not answered is ended.
PICKLE_PROTOCOL = 4  # Protocol 5 would keep an array read-only.
MAX_TRACEBACK_BYTES = 8192
IMPORT_TIMEOUT_S = 120.0
IMPORT_NOTICE = b""  # Precedes the result of a call that imports a module.
_WATCHDOG_EXIT_CODE = 1  # Of `faulthandler.dump_traceback_later`.


class Call(NamedTuple):
    method_name: str
    arguments: tuple[Any, ...]
    timeout_s: float  # Real seconds; positive. The duration of imports does not count.
    import_timeout_s: float = IMPORT_TIMEOUT_S  # From the start of the call to the end of its imports.

    def describe_timeout(self) -> str:
        return f"did not return in {self.timeout_s:.3g} s"


class Failure(NamedTuple):
    cause: str
    traceback: str
    has_threads: bool = False  # Other than the main one, after a timeout.


class TrainerProcess:
    """One thread at a time may use it. Any thread may call `kill`."""

    def __init__(self) -> None:
        self._is_killed = False
        self._was_interrupted = False
        # A pipe needs no writable disk. Neither end blocks, so a long traceback is truncated.
        reader, writer = os.pipe()
        os.set_blocking(reader, False)
        os.set_blocking(writer, False)
        self._traceback_file, child_file = FileIO(reader), FileIO(writer, "w")
        self._connection, child_connection = Pipe()
        descriptors = (child_connection.fileno(), writer)
        # A job is planned for one core, and a BLAS thread pool in each process would cost memory.
        environment = {"OMP_NUM_THREADS": "1", **os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
        with child_connection, child_file:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-u", "-m", "joulefed.isolation", *map(str, descriptors)],
                stdin=subprocess.DEVNULL,
                stdout=sys.__stderr__,  # A trainer's `print` must not enter a command's JSON output.
                pass_fds=descriptors,
                env=environment,
                start_new_session=True,  # Ctrl-C is for the parent.
            )

    @property
    def is_running(self) -> bool:
        return self._process.poll() is None

    def run_call(self, call: Call) -> object:
        """Return the result of `call`, or a Failure."""
        start_s = time.monotonic()
        max_duration_s = call.timeout_s
        has_imported = False
        try:
            self._connection.send_bytes(pickle.dumps(call, PICKLE_PROTOCOL))
            while self._connection.poll(
                max(start_s + max_duration_s + 2 * KILL_DELAY_S - time.monotonic(), 0)
            ):
                message = self._connection.recv_bytes()
                if message == IMPORT_NOTICE:
                    has_imported = True
                    max_duration_s = call.timeout_s + call.import_timeout_s
                    continue
                result = pickle.loads(message)
                if isinstance(result, Failure):
                    self._kill_if_unusable(call, result, has_imported)
                return result
        except (EOFError, OSError):
            pass
        exit_code = self.kill()
        duration_s = time.monotonic() - start_s
        if has_imported and duration_s >= call.import_timeout_s:
            cause = f"did not finish its imports and return in {call.import_timeout_s:.3g} s"
        elif duration_s >= call.timeout_s and exit_code in (_WATCHDOG_EXIT_CODE, -signal.SIGKILL):
            cause = call.describe_timeout()
        elif exit_code < 0:
            cause = f"crashed with signal {-exit_code} ({signal.strsignal(-exit_code)})"
        else:
            cause = f"ended its process with exit code {exit_code}"
        traceback = self._traceback_file.read(MAX_TRACEBACK_BYTES) or b""
        return Failure(cause, traceback.decode(errors="replace"))

    def _kill_if_unusable(self, call: Call, failure: Failure, has_imported: bool) -> None:
        if failure.cause == call.describe_timeout():
            self._was_interrupted = True
            if failure.has_threads or self._has_children():
                self.kill()  # A stuck worker would block all later calls.
        elif self._was_interrupted or has_imported:
            self.kill()  # The trainer's state, or a module, may be half initialized.

    def _has_children(self) -> bool:
        import psutil  # Here, because each trainer process imports this module.

        try:
            return bool(psutil.Process(self._process.pid).children())
        except psutil.Error:
            return False

    def kill(self) -> int:
        """End the process and those that the trainer has started, and return its exit code."""
        if not self._is_killed:  # Afterwards, another process group can get the id.
            self._is_killed = True
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(self._process.pid, signal.SIGKILL)
        return self._process.wait()

    def close(self) -> None:
        self.kill()
        self._connection.close()
        self._traceback_file.close()
