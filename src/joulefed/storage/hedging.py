"""Hedged requests: ask one more replica whenever a request fails or is slow."""

import asyncio
from collections.abc import Callable, Collection, Sequence
from typing import TypeVar

from joulefed.errors import UnavailableError
from joulefed.storage.blobs import BlobNotFoundError, BlobPermissionError, DiskFullError
from joulefed.storage.local_replica import LocalReplica
from joulefed.storage.peer_replica import PeerReplica
from joulefed.storage.refs import BlobRef

READ_HEDGE_DELAY_S = 0.2

Replica = LocalReplica | PeerReplica
ResultT = TypeVar("ResultT")


async def collect_results(
    replicas: Sequence[Replica],
    start_request: Callable[[Replica], asyncio.Task[ResultT]],
    are_enough: Callable[[Collection[str]], bool],
    hedge_delay_s: float,
    failure_message: str,
) -> dict[Replica, ResultT]:
    """Return the results once the successful replicas' names `are_enough`. Other requests continue."""
    remaining = list(replicas)
    requests: dict[asyncio.Task[ResultT], Replica] = {}
    results: dict[Replica, ResultT] = {}
    errors: list[BaseException] = []

    def can_succeed(*others: Replica) -> bool:
        return are_enough([replica.name for replica in (*results, *others)])

    is_slow = False
    while not can_succeed():
        if not can_succeed(*requests.values(), *remaining):
            raise _choose_error_type(errors)(f"{failure_message}: {'; '.join(map(str, errors))}")
        while remaining and (is_slow or not hedge_delay_s or not can_succeed(*requests.values())):
            replica, is_slow = remaining.pop(0), False
            requests[start_request(replica)] = replica
        finished, _ = await asyncio.wait(
            requests, timeout=hedge_delay_s if remaining else None, return_when=asyncio.FIRST_COMPLETED
        )
        is_slow = not finished
        for request in finished:
            replica = requests.pop(request)
            if error := request.exception():
                errors.append(error)
            else:
                results[replica] = request.result()
    return results


def _choose_error_type(errors: Collection[BaseException]) -> type[UnavailableError]:
    if any(isinstance(error, DiskFullError) for error in errors):
        return DiskFullError
    if not (error_types := set(map(type, errors)) - {BlobNotFoundError}):
        return BlobNotFoundError
    return BlobPermissionError if error_types == {BlobPermissionError} else UnavailableError


async def read_with_hedging(replicas: Sequence[Replica], ref: BlobRef) -> tuple[Replica, bytes]:
    """Return the first of `replicas` to deliver `ref`, and the content."""
    reads = []

    def start_read(replica: Replica) -> asyncio.Task[bytes]:
        reads.append(asyncio.create_task(replica.read_blob(ref)))
        return reads[-1]

    try:
        message = f"cannot read {ref.kind} of round {ref.round_id}"
        return (await collect_results(replicas, start_read, bool, READ_HEDGE_DELAY_S, message)).popitem()
    finally:
        for read in reads:
            read.cancel()
