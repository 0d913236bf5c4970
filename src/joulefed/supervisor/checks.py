"""The pace of a supervisor's periodic checks. No failover waits for one of them."""

from collections.abc import Callable

from joulefed.runtime.timeouts import wait_for_tick

CHECK_INTERVAL_S = 2.0
IDLE_CHECK_INTERVAL_S = 10.0  # Above the interval of the workers' heartbeat requests between rounds.


async def wait_for_check(is_idle: Callable[[], bool]) -> None:
    """Return after `CHECK_INTERVAL_S`, or up to `IDLE_CHECK_INTERVAL_S` while `is_idle` holds."""
    for _ in range(round(IDLE_CHECK_INTERVAL_S / CHECK_INTERVAL_S)):
        await wait_for_tick(CHECK_INTERVAL_S)
        if not is_idle():
            return
