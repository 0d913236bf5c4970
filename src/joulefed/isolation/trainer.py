"""A `Trainer` whose methods run in child processes (journal/trainer-isolation.md)."""

import asyncio
import atexit
import functools
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar, copy_context
from dataclasses import dataclass
from typing import TypeVar, TypeVarTuple, cast

from joulefed.isolation.loading import load_trainer
from joulefed.isolation.process import LOAD_METHOD_NAME, Call, Failure, TrainerProcess
from joulefed.learning.trainer import Trainer, TrainerError
from joulefed.protocol.settings import ModelSettings

# Real seconds.
LOAD_TIMEOUT_S = 120.0
DEFAULT_TIMEOUT_S = 10.0  # Of a call outside `run_in_trainer_thread`.
MIN_TIMEOUT_S = 0.1
MAX_TIMEOUT_S = 86400.0
MAX_OVERDUE_JOB_COUNT = 8  # Of the jobs that go on after they have given up their core.

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")


@dataclass
class _CallScope:
    """The timeout of one thread's trainer calls, and the process that a cancellation ends."""

    timeout_s: float = DEFAULT_TIMEOUT_S
    process: TrainerProcess | None = None
    is_cancelled: bool = False


_current_scope: ContextVar[_CallScope] = ContextVar("trainer_call_scope")
_lock = threading.Lock()  # Guards each scope, and the lists of idle processes.
# Not the default executor, whose threads write the outbox. Its size bounds the number of processes.
_executor = ThreadPoolExecutor((os.cpu_count() or 1) + 4 + MAX_OVERDUE_JOB_COUNT, "trainer")


class IsolatedTrainer:
    """Its methods block, work on copies of their arguments, and raise only TrainerError.

    Each concurrent call has its own process, which later calls reuse.
    """

    def __init__(self, settings: ModelSettings) -> None:
        self._settings = settings
        self._local_trainer = load_trainer(settings)
        self._idle_processes: list[TrainerProcess] = []
        atexit.register(self._close_processes)

    def __getattr__(self, name: str) -> object:
        member = getattr(self._local_trainer, name)
        return functools.partial(self._call_method, name) if callable(member) else member

    def _call_method(self, method_name: str, *arguments: object) -> object:
        scope = _current_scope.get(None) or _CallScope()
        process, is_new = self._acquire_process(scope)
        is_loaded = not is_new
        try:
            if is_new:
                self._run_call(process, Call(LOAD_METHOD_NAME, (self._settings,), LOAD_TIMEOUT_S))
                is_loaded = True
            return self._run_call(process, Call(method_name, arguments, scope.timeout_s))
        finally:
            with _lock:
                scope.process = None
                if is_loaded:
                    self._idle_processes.append(process)
                else:
                    process.close()

    def _acquire_process(self, scope: _CallScope) -> tuple[TrainerProcess, bool]:
        """Return a running process, and whether it is new."""
        with _lock:
            if scope.is_cancelled:
                raise asyncio.CancelledError
            while self._idle_processes and not self._idle_processes[-1].is_running:
                self._idle_processes.pop().close()
            is_new = not self._idle_processes
            try:
                scope.process = TrainerProcess() if is_new else self._idle_processes.pop()
            except OSError as error:
                raise TrainerError(f"cannot start trainer {self._settings.trainer}: {error}") from error
            return scope.process, is_new

    def _run_call(self, process: TrainerProcess, call: Call) -> object:
        result = process.run_call(call)
        if isinstance(result, Failure):
            # A file name that is not UTF-8 has lone surrogates, which neither CBOR nor JSON can encode.
            texts = (result.cause, result.traceback)
            cause, traceback = (text.encode(errors="backslashreplace").decode() for text in texts)
            error = TrainerError(f"{call.method_name} of trainer {self._settings.trainer} {cause}")
            error.add_note(traceback)
            raise error
        return result

    def _close_processes(self) -> None:
        while self._idle_processes:
            self._idle_processes.pop().close()


@functools.cache
def load_isolated_trainer(settings: ModelSettings) -> Trainer:
    """Return the trainer that all gateways and sensors of this process share.

    The built-in trainer is not a user's code, so it needs no child process.
    """
    if settings.trainer == ModelSettings().trainer:
        return load_trainer(settings)
    return cast(Trainer, IsolatedTrainer(settings))


async def run_in_trainer_thread(
    timeout_s: float, function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
) -> ResultT:
    """Run `function` in a thread, in which each call to an isolated trainer may take `timeout_s`.

    Cancellation ends the running call, so a stuck trainer cannot delay a shutdown.
    """
    scope, context = _CallScope(min(max(timeout_s, MIN_TIMEOUT_S), MAX_TIMEOUT_S)), copy_context()
    context.run(_current_scope.set, scope)
    try:
        return await asyncio.wrap_future(_executor.submit(context.run, lambda: function(*arguments)))
    finally:
        with _lock:
            scope.is_cancelled = True
            if scope.process is not None:
                scope.process.kill()
