"""A real cluster with a small model, and a client that acts as one gateway."""

import asyncio

from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.protocol.messages import Declare, WatchRound
from joulefed.protocol.outcomes import ErrorCode, LabelPolicy, Mode, RoundPhase
from joulefed.protocol.settings import RoundSettings
from tests.support.messages import CONNECT, GATEWAY_PROFILE, MODEL, build_check_ins, build_constant_batch
from tests.support.waiting import TIMEOUT_S

SENSOR_IDS = ["s0", "s1", "s2", "s3"]
# Seven times a power of two, so that a 4-bit step is exact with every seed. A step of 0.25 is rounded down
# in 1 of 120 rounds, and the seed is the round's number, which a restore takes from the clock.
EXACT_VALUE = 7 / 32


def create_cluster(directory, model=MODEL, **options):
    """Return a paused cluster whose quorum is two updates."""
    return LocalCluster(directory, RoundSettings(quorum=2), model=model, start_paused=True, **options)


async def declare_gateway(gateway, label_policy=LabelPolicy.RANDOMIZED, connect=CONNECT, **fields):
    """Send `connect` and a `Declare` with `fields`, and return the reply to that.

    The cluster may deliver `connect` twice (docs/reference/backhaul-protocol.md), which outdates the number
    in the reply. Like the daemon, connect again then, but accept no other cause of `stale_connection`.
    """
    declaration = replace(Declare(0, 0, GATEWAY_PROFILE, label_policy), **fields)
    number = (await gateway.send_request(connect)).connection_number
    while True:
        try:
            return await gateway.send_request(replace(declaration, connection_number=number))
        except RequestRejectedError as error:
            if error.code is not ErrorCode.STALE_CONNECTION:
                raise
        stale_number = number
        number = (await gateway.send_request(connect)).connection_number
        assert number > stale_number + 1, f"the cluster lost the acknowledged {stale_number=}"


async def connect_gateway(cluster, farm_id="farm", label_policy=LabelPolicy.RANDOMIZED):
    if len(cluster.replica_configs) == 1:  # After a slow start, a pilot admits no gateway before an operator.
        async with OperatorClient(cluster.client_config, TIMEOUT_S) as operator:
            await operator.get_status(include_replicas=False)
    return await connect_without_operator(cluster, farm_id, label_policy)


async def connect_without_operator(cluster, farm_id, label_policy=LabelPolicy.RANDOMIZED):
    gateway = GatewayClient(cluster.issue_gateway_config(farm_id, "g"), farm_id)
    await declare_gateway(gateway, label_policy)
    await gateway.send_request(build_check_ins(SENSOR_IDS))
    return gateway


async def wait_for_phase(gateway, phase):
    status = (await gateway.send_request(WatchRound(0))).status
    while status.phase is not phase:
        status = (await gateway.send_request(WatchRound(0, status.revision))).status
    return status


async def prepare_batch(operator, gateway, value=0.25):
    """Open a round, check in until two sensors have jobs, and return the batch that completes the quorum."""
    await operator.resume(0.0)
    status = await wait_for_phase(gateway, RoundPhase.OPEN)
    while True:
        reply = await gateway.send_request(
            build_check_ins(SENSOR_IDS, sequence=status.round_id, profile=None)
        )
        assigned = [
            name for name, item in zip(SENSOR_IDS, reply.decisions, strict=True) if item.mode != Mode.SIT_OUT
        ]
        if len(assigned) >= 2:
            return build_constant_batch(status.round_id, status.version, assigned[:2], value)
        await asyncio.sleep(0.1)


async def publish_round(operator, gateway, value=0.25):
    """Return the batch of a newly published round, and its acknowledgement."""
    batch = await prepare_batch(operator, gateway, value)
    accepted = await gateway.send_request(batch)
    await wait_for_phase(gateway, RoundPhase.PUBLISHED)
    return batch, accepted
