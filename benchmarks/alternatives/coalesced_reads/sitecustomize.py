"""After a request, a worker blocks for 20 ms, so that it reads its sockets in bursts with warm caches.

Select it with `PYTHONPATH=benchmarks/alternatives/coalesced_reads`. See journal/quiet-cluster.md.
"""

import asyncio
import time

from joulefed.coordinator.worker.owner import PartitionOwner

SLEEP_S = 0.02
MIN_AWAKE_S = 0.004

_submit_request = PartitionOwner.submit_request
_next_sleep_at_s = [0.0]


def sleep_once() -> None:
    time.sleep(SLEEP_S)
    _next_sleep_at_s[0] = time.monotonic() + MIN_AWAKE_S


def submit_request(owner: PartitionOwner, *arguments) -> None:
    _submit_request(owner, *arguments)
    if time.monotonic() > _next_sleep_at_s[0]:
        _next_sleep_at_s[0] = float("inf")
        asyncio.get_running_loop().call_soon(sleep_once)


PartitionOwner.submit_request = submit_request
