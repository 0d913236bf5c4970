"""Warm standbys: every standby replays its partition's log continuously, not only before a takeover.

Put this directory on PYTHONPATH when running a benchmark. `journal/standbys.md` has the comparison.
"""

import math
import sys

if "joulefed.coordinator" in sys.orig_argv:
    from joulefed.coordinator.worker import partition_worker as worker

    worker.PRELOAD_FRACTION = math.inf
