"""A trainer process: it runs one call at a time, and exits when its parent closes the connection."""

import faulthandler
import os
import pickle
import socket
import sys
import threading
import traceback
from contextlib import suppress
from typing import Any

from joulefed.errors import InputError
from joulefed.isolation.call_timer import CallTimeout, CallTimer
from joulefed.isolation.calls import (
    DESCRIBE_METHOD_NAME,
    IMPORT_NOTICE,
    LOAD_METHOD_NAME,
    SANDBOX_METHOD_NAME,
    TRIAL_METHOD_NAME,
    Call,
    Channel,
    encode_failure,
    encode_result,
)
from joulefed.isolation.loading import describe_trainer, is_in_directory, load_trainer
from joulefed.isolation.sandbox import enter_sandbox
from joulefed.learning.trial_job import run_trial_job


class _TrainerHost:
    def __init__(self, channel: Channel, traceback_descriptor: int) -> None:
        faulthandler.enable(traceback_descriptor)
        self._timer = CallTimer(traceback_descriptor, lambda: channel.send_message(IMPORT_NOTICE))

    def run_call(self, call: Call) -> bytes:
        """Return the encoded result of `call`, or its failure."""
        try:
            try:
                if call.method_name != SANDBOX_METHOD_NAME:  # The watchdog is a second thread.
                    self._timer.start(call)
                return encode_result(call.method_name, self._call_method(call))
            finally:
                self._timer.disarm_signal()
        except CallTimeout:
            has_threads = threading.active_count() > 1
            return encode_failure(call.describe_timeout(), traceback.format_exc(), has_threads)
        except BaseException as error:
            cause = f"raised {type(error).__name__}: {error}"
            return encode_failure(cause, traceback.format_exc(), missing_module=_find_missing_module(error))
        finally:
            faulthandler.cancel_dump_traceback_later()

    def _call_method(self, call: Call) -> Any:
        if call.method_name == SANDBOX_METHOD_NAME:
            return enter_sandbox(*call.arguments)
        if call.method_name == LOAD_METHOD_NAME:
            settings, *directories = call.arguments
            module_name = settings.trainer.partition(":")[0].partition(".")[0]
            if module_name in sys.modules and any(
                is_in_directory(settings.trainer, path) for path in directories
            ):
                raise InputError(f"{module_name!r} is the name of a library: rename the trainer's module")
            sys.path[:0] = map(str, directories)
            self._trainer = load_trainer(settings)
            return "torch" in sys.modules
        if call.method_name == DESCRIBE_METHOD_NAME:
            return describe_trainer(self._trainer)
        if call.method_name == TRIAL_METHOD_NAME:
            run_trial_job(self._trainer, *call.arguments)
            return "torch" in sys.modules
        return getattr(self._trainer, call.method_name)(*call.arguments)


def _find_missing_module(error: BaseException) -> str:
    for candidate in (error, error.__cause__):
        if isinstance(candidate, ModuleNotFoundError):
            return candidate.name or ""
    return ""


def serve_calls(connection_descriptor: int, traceback_descriptor: int) -> None:
    connection = socket.socket(fileno=connection_descriptor)
    channel = Channel(connection)
    host = _TrainerHost(channel, traceback_descriptor)
    # The parent detects a crash by the end of the connection, which a trainer's workers must not hold open.
    os.set_inheritable(connection_descriptor, False)
    os.register_at_fork(after_in_child=connection.close)
    with suppress(EOFError, OSError):
        while True:
            channel.send_message(host.run_call(pickle.loads(channel.receive_message())))
