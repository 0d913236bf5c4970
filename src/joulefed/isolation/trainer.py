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
from typing import NamedTuple, Self, TypeVar, TypeVarTuple, cast

from msgspec.structs import asdict

from joulefed.isolation.calls import (
    DESCRIBE_METHOD_NAME,
    LOAD_METHOD_NAME,
    SANDBOX_METHOD_NAME,
    TRIAL_METHOD_NAME,
    Call,
    Failure,
    TrainerDescription,
)
from joulefed.isolation.loading import (
    OPTIONAL_METHOD_NAMES,
    REQUIRED_METHOD_NAMES,
    check_attributes,
    load_trainer,
)
from joulefed.isolation.memory import MemoryMonitor
from joulefed.isolation.process import TrainerProcess
from joulefed.isolation.sandbox import Sandbox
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


def _enter_scope(scope: _CallScope, process: TrainerProcess) -> None:
    with _lock:
        if scope.is_cancelled:
            raise asyncio.CancelledError
        scope.process = process


def _create_executor() -> ThreadPoolExecutor:
    """Not the default executor, whose threads write the outbox. Its size bounds the number of processes."""
    return ThreadPoolExecutor((os.cpu_count() or 1) + 4 + MAX_OVERDUE_JOB_COUNT, "trainer")


_executor = _create_executor()


class MissingModuleError(TrainerError):
    """The trainer imports a module that is not installed."""


class MemoryLimitError(TrainerError):
    """The trainer's process was ended, because it used the most memory when the limit was exceeded."""


class SandboxError(TrainerError):
    """This machine cannot confine a process, so none of the trainer's code has run."""


class TrainerCode(NamedTuple):
    """Where the module of a trainer is that only child processes import."""

    directory: Path
    sandbox: Sandbox | None = None
    may_share_torch: bool = True  # Off only to measure what sharing saves.
    memory_monitor: MemoryMonitor | None = None


class IsolatedTrainer:
    """Its methods block, work on copies of their arguments, and raise only TrainerError.

    Each concurrent call has its own process, which later calls reuse.
    """

    def __init__(self, settings: ModelSettings, code: TrainerCode | None = None) -> None:
        """With `code`, this process imports nothing, and `load_attributes` must follow."""
        self._settings = settings
        self._code = code
        self._attributes: object = load_trainer(settings) if code is None else None
        self._idle_processes: list[TrainerProcess] = []
        self._private_processes: list[TrainerProcess] = []  # The idle ones of `private_trainer`.
        self._is_closed = threading.Event()
        self._uses_torch = threading.Event()  # Its processes then start from the fork server.
        # Its own threads, so that a trainer that hangs cannot take those of another.
        self.executor = _create_executor()
        atexit.register(self.close)

    def __getattr__(self, name: str) -> object:
        member = getattr(self._attributes, name)
        return functools.partial(self._call_method, name) if callable(member) else member

    @functools.cached_property
    def private_trainer(self) -> "IsolatedTrainer":
        """The same trainer in processes of its own. They end with this trainer's."""
        trainer = object.__new__(IsolatedTrainer)
        vars(trainer).update(vars(self), _idle_processes=self._private_processes)
        return trainer

    def load_attributes(self) -> Self:
        """Raises InputError for invalid attributes."""
        description = cast(TrainerDescription, self._call_method(DESCRIBE_METHOD_NAME))
        optional_names = set(description.optional_method_names) & set(OPTIONAL_METHOD_NAMES)
        methods = dict.fromkeys((*REQUIRED_METHOD_NAMES, *optional_names), self._call_method)
        self._attributes = SimpleNamespace(**asdict(description), **methods)
        check_attributes(cast(Trainer, self))
        return self

    def start_process(self) -> None:
        """Add an idle process, so that no later call waits for the trainer's imports."""
        self._call_method(DESCRIBE_METHOD_NAME, may_reuse=False)

    def run_trial_job(self) -> TrainerError | None:
        """Run a job on synthetic data, in a process that no later call uses.

        Raises MissingModuleError or MemoryLimitError. Any other error is returned, because a trainer may
        rightly refuse such data.
        """
        try:
            layout = self._settings.layout
            self._record_imports(
                self._call_method(TRIAL_METHOD_NAME, layout, may_reuse=False, keeps_process=False)
            )
        except (MissingModuleError, MemoryLimitError):
            raise
        except TrainerError as error:
            return error
        return None

    def close(self) -> None:
        """End the idle processes now, and each other one when its call returns."""
        atexit.unregister(self.close)
        with _lock:
            self._is_closed.set()
            for processes in (self._idle_processes, self._private_processes):
                while processes:
                    processes.pop().close()

    def _call_method(
        self, method_name: str, *arguments: object, may_reuse: bool = True, keeps_process: bool = True
    ) -> object:
        scope = _current_scope.get(None) or _CallScope()
        process = self._take_idle_process(scope) if may_reuse else None
        is_loaded = process is not None
        process = process or self._create_process()
        try:
            _enter_scope(scope, process)
            if not is_loaded:
                self._load_trainer(process)
                if self._uses_torch.is_set() and not process.is_forked:
                    process.close()
                    process = self._create_process()
                    _enter_scope(scope, process)
                    self._load_trainer(process)
                is_loaded = True
            return self._run_call(process, Call(method_name, arguments, scope.timeout_s))
        finally:
            with _lock:
                scope.process = None
                if is_loaded and keeps_process and not self._is_closed.is_set():
                    self._idle_processes.append(process)
                else:
                    process.close()

    def _take_idle_process(self, scope: _CallScope) -> TrainerProcess | None:
        with _lock:
            if scope.is_cancelled:
                raise asyncio.CancelledError
            while self._idle_processes:
                process = self._idle_processes.pop()
                if process.is_running:
                    return process
                process.close()
        return None

    def _create_process(self) -> TrainerProcess:
        is_sandboxed = self._code is not None and self._code.sandbox is not None
        try:
            process = TrainerProcess(is_sandboxed, is_forked=self._uses_torch.is_set())
        except OSError as error:
            raise TrainerError(f"cannot start trainer {self._settings.trainer}: {error}") from error
        if self._code and self._code.memory_monitor:
            process.limit_memory(self._code.memory_monitor, self._code.directory)
        return process

    def _load_trainer(self, process: TrainerProcess) -> None:
        code = self._code
        directories = [code.directory.absolute()] if code else []
        if code and code.sandbox is not None:
            arguments = (code.sandbox, *directories, process.temporary_directory)
            failure = process.run_call(Call(SANDBOX_METHOD_NAME, arguments, LOAD_TIMEOUT_S))
            if isinstance(failure, Failure) and not process.memory_failure:  # The next call reports that.
                raise SandboxError(f"the sandbox of trainer {self._settings.trainer} {failure.cause}")
        call = Call(LOAD_METHOD_NAME, (self._settings, *directories), LOAD_TIMEOUT_S)
        self._record_imports(self._run_call(process, call))

    def _record_imports(self, has_imported_torch: object) -> None:
        if has_imported_torch is True and (self._code is None or self._code.may_share_torch):
            self._uses_torch.set()

    def _run_call(self, process: TrainerProcess, call: Call) -> object:
        result = process.run_call(call)
        if not isinstance(result, Failure):
            return result
        operation = "a trial job" if call.method_name == TRIAL_METHOD_NAME else call.method_name
        subject = f"{operation} of trainer {self._settings.trainer}"
        error_type = MemoryLimitError if process.memory_failure else TrainerError
        error = error_type(f"{subject} {result.cause}")
        if result.missing_module:
            error = MissingModuleError(f"{subject} imports {result.missing_module!r}, which is not installed")
        error.add_note(result.traceback)
        raise error


def get_private_trainer(trainer: Trainer) -> Trainer:
    """Return the trainer for true labels and what is fitted to them. No result of it may leave the farm.

    A trainer can keep what it has seen, as in a cache or a running mean, so jobs never use these processes.
    """
    return cast(Trainer, trainer.private_trainer) if isinstance(trainer, IsolatedTrainer) else trainer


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
