"""The handle on a trainer process."""

import os
import pickle
import shutil
import signal
import socket
import tempfile
import threading
import time
from collections.abc import Hashable
from contextlib import ExitStack, suppress
from contextvars import copy_context
from io import FileIO
from pathlib import Path

from joulefed.isolation.calls import (
    IMPORT_NOTICE,
    KILL_DELAY_S,
    MAX_REPLY_BYTES,
    MAX_TRACEBACK_BYTES,
    PICKLE_PROTOCOL,
    Call,
    Channel,
    Failure,
    decode_reply,
)
from joulefed.isolation.launching import ForkedProcess, kill_process_group, start_interpreter
from joulefed.isolation.memory import MemoryMonitor, WatchedProcess, read_used_bytes

MAX_OUTPUT_LINE_BYTES = 4096
_WATCHDOG_EXIT_CODE = 1  # Of `faulthandler.dump_traceback_later`.
_ERROR_DESCRIPTOR = 2  # A trainer's `print` must not enter a command's JSON output.


class TrainerProcess:
    """One thread at a time may use it. Any thread may call `kill`."""

    def __init__(self, is_sandboxed: bool = False, is_forked: bool = False) -> None:
        """If `is_sandboxed`, it inherits nothing that a sandbox must hide. The first call must enter that."""
        self.is_forked = is_forked
        self._exit_code: int | None = None
        self._kill_lock = threading.Lock()
        self._on_kill = ExitStack()
        self._was_interrupted = False
        self.memory_failure: Failure | None = None  # Set if it was ended for its memory.
        self.temporary_directory: Path | None = None
        with ExitStack() as child_files, ExitStack() as resources:
            # A pipe needs no writable disk. Neither end blocks, so a long traceback is truncated.
            reader, writer = os.pipe()
            os.set_blocking(reader, False)
            os.set_blocking(writer, False)
            self._traceback_file = resources.enter_context(FileIO(reader))
            child_files.callback(os.close, writer)
            connection, child_connection = socket.socketpair()
            self._channel = Channel(resources.enter_context(connection))
            child_files.enter_context(child_connection)
            output_descriptor = _ERROR_DESCRIPTOR
            if is_sandboxed:
                output_descriptor = _start_output_thread()
                child_files.callback(os.close, output_descriptor)
                with suppress(OSError):
                    self.temporary_directory = Path(tempfile.mkdtemp(prefix="joulefed-trainer-"))
                    resources.callback(shutil.rmtree, self.temporary_directory, ignore_errors=True)
            start_process = ForkedProcess if is_forked else start_interpreter
            descriptors = (child_connection.fileno(), writer)
            self._process = start_process(descriptors, output_descriptor, is_sandboxed)
            self._resources = resources.pop_all()

    def limit_memory(self, monitor: MemoryMonitor, trainer_key: Hashable) -> None:
        """Call this before the first call."""
        pid = self._process.pid
        inherited_bytes = read_used_bytes(pid) if self.is_forked else 0
        watched = WatchedProcess(pid, trainer_key, inherited_bytes, self._kill_for_memory)
        monitor.add_process(watched)
        self._on_kill.callback(monitor.remove_process, watched)

    def _kill_for_memory(self, cause: str) -> None:
        self.memory_failure = Failure(cause)
        self.kill()

    @property
    def is_running(self) -> bool:
        """Of an idle process. Its connection is readable only if it has ended, or has broken the protocol."""
        if self._exit_code is not None:
            return False
        self._channel.connection.setblocking(False)
        try:
            self._channel.connection.recv(1)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def run_call(self, call: Call) -> object:
        """Return the result of `call`, or a Failure."""
        start_s = time.monotonic()
        deadline_s = start_s + call.timeout_s + 2 * KILL_DELAY_S
        has_imported = False
        request = pickle.dumps(call, PICKLE_PROTOCOL)
        try:
            self._channel.send_message(request, deadline_s + call.import_timeout_s)
            message = self._channel.receive_message(deadline_s, MAX_REPLY_BYTES)
            while message == IMPORT_NOTICE:
                has_imported = True
                message = self._channel.receive_message(deadline_s + call.import_timeout_s, MAX_REPLY_BYTES)
            result = decode_reply(call.method_name, message)
        except (EOFError, OSError):
            return self._explain_end(call, time.monotonic() - start_s, has_imported)
        except ValueError as error:
            self.kill()
            return Failure(f"sent an invalid reply: {error}")
        if isinstance(result, Failure):
            self._kill_if_unusable(call, result, has_imported)
        return result

    def _explain_end(self, call: Call, duration_s: float, has_imported: bool) -> Failure:
        exit_code = self.kill()
        if self.memory_failure:
            return self.memory_failure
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
        import psutil  # Here, because it would slow each command.

        try:
            return bool(psutil.Process(self._process.pid).children())
        except psutil.Error:
            return False

    def kill(self) -> int:
        """End the process and those that the trainer has started, and return its exit code."""
        with self._kill_lock:
            if self._exit_code is None:
                self._on_kill.close()
                self._exit_code = kill_process_group(self._process)
            return self._exit_code

    def close(self) -> None:
        self.kill()
        with suppress(RecursionError):  # The trainer has nested its directories too deeply to remove them.
            self._resources.close()


def _start_output_thread() -> int:
    """Return a pipe to the log. Standard error itself may be a terminal to read, or a file to erase."""
    import structlog  # Here, because the import would add 0.1 s to every command.

    reader, writer = os.pipe()

    def copy_lines() -> None:
        with os.fdopen(reader, "rb") as file:
            while line := file.readline(MAX_OUTPUT_LINE_BYTES):
                text = line.decode(errors="replace").rstrip()
                text = "".join(character if character.isprintable() else " " for character in text)
                with suppress(OSError):
                    if structlog.is_configured():
                        structlog.get_logger().info("trainer_output", line=text)
                    else:
                        os.write(_ERROR_DESCRIPTOR, f"trainer: {text}\n".encode())

    # The context has the model's name.
    threading.Thread(target=copy_context().run, args=(copy_lines,), daemon=True).start()
    return writer
