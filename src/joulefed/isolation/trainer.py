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
from pathlib import Path
from types import SimpleNamespace
from typing import TypeVar, TypeVarTuple, cast

from joulefed.isolation.loading import load_trainer
from joulefed.isolation.process import DESCRIBE_METHOD_NAME, LOAD_METHOD_NAME, Call, Failure, TrainerProcess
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


def _create_executor() -> ThreadPoolExecutor:
    """Not the default executor, whose threads write the outbox. Its size bounds the number of processes."""
    return ThreadPoolExecutor((os.cpu_count() or 1) + 4 + MAX_OVERDUE_JOB_COUNT, "trainer")


_executor = _create_executor()


class IsolatedTrainer:
    """Its methods block, work on copies of their arguments, and raise only TrainerError.

    Each concurrent call has its own process, which later calls reuse.
    """

    def __init__(self, settings: ModelSettings, module_directory: Path | None = None) -> None:
        """With `module_directory`, this process imports nothing, and `load_attributes` must follow."""
        self._settings = settings
        self._load_arguments = (settings,) if module_directory is None else (settings, module_directory)
        self._attributes: object = load_trainer(settings) if module_directory is None else None
        self._idle_processes: list[TrainerProcess] = []
        self._is_closed = False
        # Its own threads, so that a trainer that hangs cannot take those of another.
        self.executor = _create_executor()
        atexit.register(self.close)

    def __getattr__(self, name: str) -> object:
        member = getattr(self._attributes, name)
        return functools.partial(self._call_method, name) if callable(member) else member

    def load_attributes(self) -> None:
        description = cast(dict[str, object], self._call_method(DESCRIBE_METHOD_NAME))
        methods = {
            name: functools.partial(self._call_method, name)
            for name, value in description.items()
            if value is None
        }
        self._attributes = SimpleNamespace(**description | methods)

    def start_process(self) -> None:
        """Add an idle process, so that no later call waits for the trainer's imports."""
        self._call_method(DESCRIBE_METHOD_NAME, may_reuse=False)

    def close(self) -> None:
        """End the idle processes now, and each other one when its call returns."""
        atexit.unregister(self.close)
        with _lock:
            self._is_closed = True
            while self._idle_processes:
                self._idle_processes.pop().close()

    def _call_method(self, method_name: str, *arguments: object, may_reuse: bool = True) -> object:
        scope = _current_scope.get(None) or _CallScope()
        process, is_new = self._acquire_process(scope, may_reuse)
        is_loaded = not is_new
        try:
            if is_new:
                self._run_call(process, Call(LOAD_METHOD_NAME, self._load_arguments, LOAD_TIMEOUT_S))
                is_loaded = True
            return self._run_call(process, Call(method_name, arguments, scope.timeout_s))
        finally:
            with _lock:
                scope.process = None
                if is_loaded and not self._is_closed:
                    self._idle_processes.append(process)
                else:
                    process.close()

    def _acquire_process(self, scope: _CallScope, may_reuse: bool) -> tuple[TrainerProcess, bool]:
        """Return a running process, and whether it is new."""
        with _lock:
            if scope.is_cancelled:
                raise asyncio.CancelledError
            while self._idle_processes and not self._idle_processes[-1].is_running:
                self._idle_processes.pop().close()
            is_new = not (may_reuse and self._idle_processes)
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


@functools.cache
def load_isolated_trainer(settings: ModelSettings) -> Trainer:
    """Return the trainer that all gateways and sensors of this process share.

    The built-in trainer is not a user's code, so it needs no child process.
    """
    if settings.trainer == ModelSettings().trainer:
        return load_trainer(settings)
    return cast(Trainer, IsolatedTrainer(settings))


async def run_in_trainer_thread(
    timeout_s: float,
    function: Callable[[*ArgumentsT], ResultT],
    *arguments: *ArgumentsT,
    trainer: object = None,
) -> ResultT:
    """Run `function` in a thread of `trainer`, in which each call to an isolated one may take `timeout_s`.

    Cancellation ends the running call, so a stuck trainer cannot delay a shutdown.
    """
    scope, context = _CallScope(min(max(timeout_s, MIN_TIMEOUT_S), MAX_TIMEOUT_S)), copy_context()
    context.run(_current_scope.set, scope)
    executor = trainer.executor if isinstance(trainer, IsolatedTrainer) else _executor
    try:
        return await asyncio.wrap_future(executor.submit(context.run, lambda: function(*arguments)))
    finally:
        with _lock:
            scope.is_cancelled = True
            if scope.process is not None:
                scope.process.kill()
