"""Settings that shorten the whole suite. journal/test-duration.md has the gain of each."""

import gc
import os

# They take over a minute each, and are listed longest first. Started last, one would run on a single core.
LONG_FILES = [
    "tests/faults/test_schedules.py",
    "tests/deployment/test_upgrade.py",
    "tests/supervisor/test_supervisor.py",
    "tests/faults/test_planted_bugs.py",
    "tests/supervisor/test_untrusted_members.py",
    "tests/deployment/test_guides.py",
    "tests/end_to_end/test_rounds.py",
    "tests/faults/test_restore_schedule.py",
    "tests/end_to_end/test_lifecycle.py",
    "tests/end_to_end/test_grower_guides.py",
    "tests/deployment/test_members.py",
    "tests/supervisor/etcd/test_etcd_admin.py",
    "tests/supervisor/start_gate/test_gate.py",
    "tests/supervisor/start_gate/test_cluster_lives.py",
]

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# joulefed trusts only configured authorities, but importing aiohttp parses the system's in every process.
os.environ["SSL_CERT_FILE"] = os.devnull


def pytest_collection_modifyitems(items):
    ranks = {name: rank for rank, name in enumerate(LONG_FILES)}
    items.sort(key=lambda item: ranks.get(item.nodeid.partition("::")[0], len(ranks)))
    gc.freeze()  # Each full collection would otherwise traverse every module and test item.
