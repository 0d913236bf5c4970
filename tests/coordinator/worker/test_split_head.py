import asyncio

from msgspec.structs import replace

from joulefed.coordinator.log.records import get_head_key
from joulefed.coordinator.state.growth import build_grown_values
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import Declare
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT, GATEWAY_PROFILE
from tests.support.waiting import wait_until


async def test_head_of_a_split_counts_only_the_remaining_farms(running, monkeypatch):
    worker, farm_ids, farm_counts = running[0], [f"farm-{index}" for index in range(4)], []
    for farm_id in farm_ids:
        for request in (CONNECT, Declare(1, 0, GATEWAY_PROFILE)):
            reply = asyncio.Future()
            worker.owner.submit_request(replace(GATEWAY, farm_id=farm_id), request, reply.set_result)
            await reply
    swap_values = worker.tracker.swap_values

    async def record_head(expected, values, *arguments, **options):
        if (head := values.get(get_head_key(0))) and head.position.split_count:
            farm_counts.append(head.forecast.farm_count)
        return await swap_values(expected, values, *arguments, **options)

    monkeypatch.setattr(worker.tracker, "swap_values", record_head)
    membership = replace(worker.membership, partition_count=2)
    await swap_values({}, build_grown_values(worker.tracker.view, membership))
    await wait_until(lambda: farm_counts)
    assert farm_counts[0] == sum(compute_partition(farm_id, 2) == 0 for farm_id in farm_ids)
