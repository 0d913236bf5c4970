"""The child process: it runs one pickled call at a time, and exits when its parent closes the connection."""

import faulthandler
import os
import pickle
import sys
import threading
import traceback
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Any

from joulefed.isolation.call_timer import CallTimeout, CallTimer
from joulefed.isolation.loading import describe_trainer, load_trainer
from joulefed.isolation.process import (
    DESCRIBE_METHOD_NAME,
    IMPORT_NOTICE,
    LOAD_METHOD_NAME,
    PICKLE_PROTOCOL,
    Call,
    Failure,
)


class _TrainerHost:
    def __init__(self, connection: Connection, traceback_descriptor: int) -> None:
        faulthandler.enable(traceback_descriptor)
        self._timer = CallTimer(traceback_descriptor, lambda: connection.send_bytes(IMPORT_NOTICE))

    def run_call(self, call: Call) -> bytes:
        """Return the pickled result of `call`, or a pickled Failure."""
        try:
            try:
                self._timer.start(call)
                return pickle.dumps(self._call_method(call), PICKLE_PROTOCOL)
            finally:
                self._timer.disarm_signal()
        except CallTimeout:
            has_threads = threading.active_count() > 1
            return pickle.dumps(Failure(call.describe_timeout(), traceback.format_exc(), has_threads))
        except BaseException as error:
            return pickle.dumps(Failure(f"raised {type(error).__name__}: {error}", traceback.format_exc()))
        finally:
            faulthandler.cancel_dump_traceback_later()

    def _call_method(self, call: Call) -> Any:
        if call.method_name == LOAD_METHOD_NAME:
            settings, *directories = call.arguments
            sys.path[:0] = map(str, directories)
            self._trainer = load_trainer(settings)
            return None
        if call.method_name == DESCRIBE_METHOD_NAME:
            return describe_trainer(self._trainer)
        return getattr(self._trainer, call.method_name)(*call.arguments)


def serve_calls(connection_descriptor: int, traceback_descriptor: int) -> None:
    connection = Connection(connection_descriptor)
    host = _TrainerHost(connection, traceback_descriptor)
    # The parent detects a crash by the end of the connection, which a trainer's workers must not hold open.
    os.set_inheritable(connection_descriptor, False)
    os.register_at_fork(after_in_child=connection.close)
    with suppress(EOFError, OSError):
        while True:
            connection.send_bytes(host.run_call(pickle.loads(connection.recv_bytes())))


if __name__ == "__main__":
    serve_calls(*map(int, sys.argv[1:]))
