"""Unpaced fetches: a worker starts every model reply at once.

Put this directory on PYTHONPATH when running a benchmark. `journal/version-steps.md` describes the pacer.
"""

import sys

if "joulefed.coordinator" in sys.orig_argv:
    from joulefed.coordinator.api.gateway import link_pacing

    link_pacing.MAX_QUEUED_COUNT = sys.maxsize
    link_pacing.MIN_RATE_LIMITED_COUNT = sys.maxsize
