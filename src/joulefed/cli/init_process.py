"""The duties of PID 1 in a container without an init process.

Every orphan becomes a child of PID 1, and stays a zombie until that process waits for it. A daemon cannot
wait for arbitrary children, because it would take the exit codes of its own. So it runs as a child instead.
"""

import os
import signal
from contextlib import suppress
from typing import NoReturn

from joulefed.supervisor.processes import is_child_subreaper, set_parent_death_signal

_FORWARDED_SIGNALS = {
    signal.SIGTERM,
    signal.SIGINT,
    signal.SIGHUP,
    signal.SIGQUIT,
    signal.SIGUSR1,
    signal.SIGUSR2,
}
_SI_KERNEL = 0x80  # The `si_code` of a terminal's signal, which the child receives by itself.


def fork_if_init() -> None:
    """If this process adopts orphans, return only in a child. Call it before any thread starts."""
    if os.getpid() != 1 and not is_child_subreaper():
        return
    former_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {*_FORWARDED_SIGNALS, signal.SIGCHLD})
    child_pid = os.fork()
    if child_pid:
        _supervise_child(child_pid)
    set_parent_death_signal()
    signal.pthread_sigmask(signal.SIG_SETMASK, former_mask)


def _supervise_child(child_pid: int) -> NoReturn:
    while True:
        received = signal.sigwaitinfo({*_FORWARDED_SIGNALS, signal.SIGCHLD})
        if received.si_signo == signal.SIGCHLD:
            _reap_children(child_pid)
        elif received.si_code != _SI_KERNEL:
            with suppress(ProcessLookupError):
                os.kill(child_pid, received.si_signo)


def _reap_children(child_pid: int) -> None:
    """Wait for each child that has ended. If that is `child_pid`, exit with its status, as a shell does."""
    while True:
        pid, status = os.waitpid(-1, os.WNOHANG)
        if not pid:
            return
        if pid == child_pid:
            exit_code = os.waitstatus_to_exitcode(status)
            os._exit(exit_code if exit_code >= 0 else 128 - exit_code)
