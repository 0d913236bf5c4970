"""Settings that shorten the whole suite. journal/test-duration.md has the gain of each."""

import fcntl
import gc
import os
from pathlib import Path

import pytest
from xdist.scheduler import LoadFileScheduling

from joulefed.runtime.limits import count_cores

# These run clusters for half a minute or more, and are listed longest first.
LONG_FILES = [
    "tests/faults/test_schedules.py",
    "tests/supervisor/test_supervisor.py",
    "tests/deployment/test_upgrade.py",
    "tests/supervisor/test_untrusted_members.py",
    "tests/faults/test_planted_bugs.py",
    "tests/deployment/test_guides.py",
    "tests/deployment/test_members.py",
    "tests/end_to_end/test_grower_guides.py",
    "tests/end_to_end/test_rounds.py",
    "tests/deployment/test_repeated_restores.py",
    "tests/dashboard/test_dashboard.py",
    "tests/end_to_end/test_groups.py",
    "tests/end_to_end/test_lifecycle.py",
    "tests/deployment/test_outdated_pilot.py",
    "tests/supervisor/etcd/test_etcd_admin.py",
    "tests/deployment/test_access_matrix.py",
    "tests/coordinator/worker/test_failover.py",
    "tests/compatibility/test_release_fixtures.py",
]
# No other test runs beside these. A stage of this schedule needs over 60 s of CPU time, and may take 120 s.
EXCLUSIVE_FILES = ["tests/faults/test_restore_schedule.py"]

MIN_WORKER_COUNT = 3  # They keep two cores busy.
MAX_WORKER_COUNT = 16  # With more, the longest file would still set the duration.
CORES_PER_WORKER = 2  # A test's cluster has about ten processes, whose timeouts need spare CPU.

_CPU_LOCK = pytest.StashKey()

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")  # PyTorch's threads would spin on every core.
# joulefed trusts only configured authorities, but importing aiohttp parses the system's in every process.
os.environ["SSL_CERT_FILE"] = os.devnull
os.environ["PYTHONPATH"] = os.pathsep.join(
    filter(None, [str(Path(__file__).parent / "support/startup"), os.environ.get("PYTHONPATH")])
)


class TwoEndedScheduling(LoadFileScheduling):
    """Gives the first worker the files from the end of the queue, and the others those from its start.

    Fewer clusters then run at once. A cluster uses CPU for as long as it runs, also while it is starved.
    """

    def _assign_work_unit(self, node):
        shared_files = [name for name in self.workqueue if name not in EXCLUSIVE_FILES]
        if node.gateway.id == "gw0" and shared_files:
            self.workqueue.move_to_end(shared_files[-1], last=False)
        super()._assign_work_unit(node)


def pytest_xdist_auto_num_workers():
    return min(max(count_cores() // CORES_PER_WORKER, MIN_WORKER_COUNT), MAX_WORKER_COUNT)


def pytest_xdist_make_scheduler(config, log):
    return TwoEndedScheduling(config, log) if config.getvalue("dist") == "loadfile" else None


def pytest_collection_modifyitems(items):
    ranks = {name: rank for rank, name in enumerate(LONG_FILES)}
    ranks |= dict.fromkeys(EXCLUSIVE_FILES, len(LONG_FILES) + 1)  # Earlier, they would idle a worker.
    items.sort(key=lambda item: ranks.get(item.nodeid.partition("::")[0], len(LONG_FILES)))
    gc.freeze()  # Each full collection would otherwise traverse every module and test item.


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    """Hold the xdist workers' CPU lock for a whole file. The wait counts toward no test's timeout."""
    config = item.config
    if hasattr(config, "workerinput") and _CPU_LOCK not in config.stash:
        is_exclusive = item.nodeid.partition("::")[0] in EXCLUSIVE_FILES
        config.stash[_CPU_LOCK] = _acquire_cpu_lock(Path(config.option.basetemp).parent, is_exclusive)
    try:
        return (yield)
    finally:
        if _CPU_LOCK in config.stash and (nextitem is None or nextitem.path != item.path):
            with config.stash[_CPU_LOCK] as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_UN)  # A forked child may still have the descriptor.
            del config.stash[_CPU_LOCK]


def _acquire_cpu_lock(directory, is_exclusive):
    with (directory / "cpu-queue.lock").open("w") as queue_file:
        fcntl.flock(queue_file, fcntl.LOCK_EX)  # Otherwise overlapping shared locks starve the exclusive one.
        lock_file = (directory / "cpu.lock").open("w")
        fcntl.flock(lock_file, fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH)
    return lock_file
