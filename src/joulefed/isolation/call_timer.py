"""The timeout of a call inside the child process (journal/trainer-isolation.md).

SIGALRM interrupts Python code and keeps the trainer's instance. A watchdog ends stuck native code.

Both are suspended during an import. An interrupted import leaves modules half initialized, and a new process
would start the same import again, so a trainer whose import outlasts one timeout would never succeed.
"""

import faulthandler
import importlib
import os
import signal
import sys
import threading
import time
from collections.abc import Callable

from joulefed.isolation.calls import KILL_DELAY_S, Call

_MIN_DELAY_S = 1e-6  # A delay of 0 would disarm the signal.


class CallTimeout(BaseException):
    """Not an Exception, so that a trainer's own handlers let it pass."""


class CallTimer:
    """`on_import` is called before each import that extends a call."""

    def __init__(self, traceback_descriptor: int, on_import: Callable[[], None]) -> None:
        self._traceback_descriptor = traceback_descriptor
        self._on_import = on_import
        self._process_id = os.getpid()
        self._import_deadline_s = 0.0
        self._is_armed = False
        signal.signal(signal.SIGALRM, self._raise_timeout)
        # Both `import` and `import_module` call this function. No public hook reports the end of an import.
        bootstrap = vars(importlib)["_bootstrap"]
        self._find_and_load = bootstrap._find_and_load
        bootstrap._find_and_load = self._import_module

    def start(self, call: Call) -> None:
        self._import_deadline_s = time.monotonic() + call.import_timeout_s
        self._arm_signal(call.timeout_s)

    def disarm_signal(self) -> float:
        """Return the seconds that remained until the signal. The watchdog stays armed."""
        self._is_armed = False
        return signal.setitimer(signal.ITIMER_REAL, 0)[0]

    def _raise_timeout(self, *_: object) -> None:
        self._is_armed = False
        raise CallTimeout

    def _arm_signal(self, delay_s: float) -> None:
        self._arm_watchdog(delay_s)
        self._is_armed = True
        signal.setitimer(signal.ITIMER_REAL, max(delay_s, _MIN_DELAY_S))

    def _arm_watchdog(self, delay_s: float) -> None:
        faulthandler.dump_traceback_later(delay_s + KILL_DELAY_S, file=self._traceback_descriptor, exit=True)

    def _import_module(self, name: str, *arguments: object) -> object:
        is_call_thread = (
            os.getpid() == self._process_id and threading.current_thread() is threading.main_thread()
        )
        import_timeout_s = self._import_deadline_s - time.monotonic()
        if not (self._is_armed and is_call_thread and import_timeout_s > 0) or name in sys.modules:
            return self._find_and_load(name, *arguments)
        remaining_s = self.disarm_signal()
        self._arm_watchdog(import_timeout_s)
        self._on_import()
        try:
            return self._find_and_load(name, *arguments)
        finally:
            self._arm_signal(remaining_s)
