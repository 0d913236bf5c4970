"""The state of one replica, from its supervisor and its workers."""

import asyncio

import aiohttp
import msgspec
from msgspec.structs import replace

from joulefed.client.calls import call_endpoint
from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import GATE_STATUS_PATH, HEALTH
from joulefed.protocol.operator import Health, Parameters, ReplicaStatus
from joulefed.runtime.http import send_http_request

TIMEOUT_S = 1.5


class _GateReply(msgspec.Struct):
    state: str
    detail: str = ""


async def inspect_replica(
    session: aiohttp.ClientSession, address: ReplicaAddress, partition_count: int
) -> ReplicaStatus:
    try:
        _, content = await send_http_request(session, address.supervisor_url + GATE_STATUS_PATH, TIMEOUT_S)
        gate = msgspec.json.decode(content, type=_GateReply)
    except (UnavailableError, msgspec.DecodeError) as error:
        return ReplicaStatus(address.name, is_ready=False, state="unreachable", detail=str(error))
    results = await fetch_worker_health(session, address, partition_count)
    errors = [str(result) for result in results if not isinstance(result, Health)]
    owned = tuple(result.partition for result in results if isinstance(result, Health) and result.is_owner)
    return ReplicaStatus(address.name, not errors, gate.state, gate.detail or "".join(errors[:1]), owned)


def mark_lost_majority(replicas: list[ReplicaStatus]) -> list[ReplicaStatus]:
    """Give the state `no_majority` to each of `replicas` that runs, but cannot serve without the others."""
    running_count, required_count = sum(item.state == "serving" for item in replicas), len(replicas) // 2 + 1
    detail = (
        f"the majority is lost: {running_count} of {len(replicas)} replicas run, and {required_count} must"
    )
    return [
        replace(item, state="no_majority", detail=detail)
        if item.state == "serving" and not item.is_ready and running_count < required_count
        else item
        for item in replicas
    ]


async def fetch_worker_health(
    session: aiohttp.ClientSession, address: ReplicaAddress, partition_count: int
) -> list[Health | BaseException]:
    """Return each worker's health, or the error if it has not caught up or is unreachable."""
    urls = map(address.get_worker_url, range(partition_count))
    return await asyncio.gather(
        *(call_endpoint(session, url, HEALTH, Parameters(), TIMEOUT_S) for url in urls),
        return_exceptions=True,
    )
