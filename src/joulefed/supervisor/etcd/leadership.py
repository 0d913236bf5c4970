"""Replacement of an etcd leader that is slow, but not slow enough to lose an election."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

import structlog

from joulefed.errors import UnavailableError
from joulefed.storage.etcd_store import EtcdStore

PROBE_INTERVAL_S = 2.0
IDLE_PROBE_INTERVAL_S = 30.0  # A round is active from its announcement, well before it opens.
SLOW_READ_S = 0.25
COMPARISON_COUNT = 8
COMPARISON_INTERVAL_S = 0.05
MIN_SLOW_STATUS_S = 0.1
SLOWNESS_FACTOR = 10.0
CALL_TIMEOUT_S = 5.0
STATUS_PATH = "/v3/maintenance/status"


async def watch_leader(
    own: EtcdStore, get_peers: Callable[[], Sequence[EtcdStore]], is_round_active: Callable[[], bool]
) -> NoReturn:
    """Run until cancelled. A linearizable read waits for the leader, so it serves as the probe."""
    started_at_s = -math.inf
    while True:
        await asyncio.sleep(PROBE_INTERVAL_S)
        if not is_round_active() and time.monotonic() < started_at_s + IDLE_PROBE_INTERVAL_S:
            continue
        started_at_s = time.monotonic()
        with suppress(UnavailableError):
            await own.call_api("/v3/kv/range", {"key": b"absent"})
        if time.monotonic() - started_at_s > SLOW_READ_S:
            with suppress(UnavailableError):
                await replace_slow_leader(own, get_peers())


async def replace_slow_leader(own: EtcdStore, peers: Sequence[EtcdStore]) -> None:
    """Move the leadership to `own` if the leader answers far more slowly than all other members."""
    stores, statuses = [own], [await own.call_api(STATUS_PATH, {}, CALL_TIMEOUT_S)]
    for peer in peers:
        with suppress(UnavailableError):
            statuses.append(await peer.call_api(STATUS_PATH, {}, CALL_TIMEOUT_S))
            stores.append(peer)
    member_ids = [status["header"]["member_id"] for status in statuses]
    if len(stores) < 3 or statuses[0].get("leader") not in member_ids[1:]:
        return
    leader_index = member_ids.index(statuses[0]["leader"])
    latencies_s = await asyncio.gather(*map(_measure_latency, stores))
    leader_latency_s = latencies_s.pop(leader_index)
    if leader_latency_s > max(MIN_SLOW_STATUS_S, SLOWNESS_FACTOR * max(latencies_s)):
        structlog.get_logger().warning("replacing_slow_etcd_leader", latency_s=round(leader_latency_s, 3))
        request = {"targetID": member_ids[0]}
        await stores[leader_index].call_api("/v3/maintenance/transfer-leadership", request, CALL_TIMEOUT_S)


async def _measure_latency(store: EtcdStore) -> float:
    """Return the median duration of a request that the member answers alone."""
    durations_s = []
    for _ in range(COMPARISON_COUNT):
        await asyncio.sleep(COMPARISON_INTERVAL_S)
        started_at_s = time.monotonic()
        with suppress(UnavailableError):
            await store.call_api(STATUS_PATH, {}, CALL_TIMEOUT_S)
        durations_s.append(time.monotonic() - started_at_s)
    return sorted(durations_s)[COMPARISON_COUNT // 2]
