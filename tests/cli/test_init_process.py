"""A subreaper adopts orphans as a container's PID 1 does, and needs no privilege."""

import ctypes
import signal
import subprocess
import sys

import psutil
import pytest

from tests.support.waiting import TIMEOUT_S, wait_until

PR_SET_CHILD_SUBREAPER = 36
PROGRAM = """
import signal, subprocess, sys
from joulefed.cli.init_process import fork_if_init

fork_if_init()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
assert subprocess.run("sleep 300 & sleep 300 & exit 3", shell=True, start_new_session=True).returncode == 3
print("ready", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def init_process():
    """Yield the subreaper, its child that runs the program, and the two orphans."""
    with subprocess.Popen(
        [sys.executable, "-c", PROGRAM],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        preexec_fn=lambda: ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1),
    ) as process:
        assert process.stdout.readline() == b"ready\n"
        child, *orphans = sorted(
            psutil.Process(process.pid).children(), key=lambda item: not is_program(item)
        )
        assert len(orphans) == 2
        for orphan in orphans:
            orphan.kill()
        yield process, child, orphans


def is_program(process):
    return PROGRAM in process.cmdline()


async def test_orphans_leave_no_zombie_and_sigterm_reaches_the_program(init_process):
    process, _, orphans = init_process
    await wait_until(lambda: not any(orphan.is_running() for orphan in orphans))
    process.terminate()
    assert process.wait(TIMEOUT_S) == 7


def test_exit_code_names_the_signal_that_killed_the_program(init_process):
    process, child, _ = init_process
    child.kill()
    assert process.wait(TIMEOUT_S) == 128 + signal.SIGKILL


def test_program_does_not_outlive_its_init_process(init_process):
    process, _, _ = init_process
    process.kill()
    assert process.stdout.read() == b""  # The program's input is still open.
