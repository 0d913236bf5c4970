"""Shortens the imports of the tests' 700 replica processes. conftest.py puts this directory on PYTHONPATH."""

import gc
import sys

is_worker = "joulefed.coordinator" in sys.orig_argv
if is_worker or "coordinator run" in " ".join(sys.orig_argv):
    # structlog imports these if it can, for features that a replica does not use. None makes an import fail.
    sys.modules.update(dict.fromkeys(["rich", "greenlet"]))
if is_worker:
    gc.set_threshold(1_000_000)  # Until the worker sets its own, after its imports.
