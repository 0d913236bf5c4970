"""The load generator and the measurements that the cluster benchmarks share. Linux only."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[2]))  # For `tests.support`.
