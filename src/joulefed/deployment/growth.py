"""The operator's side of raising the partition count. `coordinator/state/growth.py` explains the split."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from joulefed.client.operator import OperatorClient
from joulefed.coordinator.state.growth import choose_grown_count
from joulefed.deployment.findings import Finding, Severity
from joulefed.deployment.specification import SENSORS_PER_PARTITION, choose_partition_count
from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.protocol.membership import MAX_PARTITION_COUNT, Membership, MemberState, ReplicaAddress

CONNECT_TIMEOUT_S = 5.0
MAX_UNFORCED_FACTOR = 10  # With an extra zero, any count that needs growth exceeds it.


def choose_target_count(membership: Membership, sensor_count: int) -> int:
    """Return the partition count that `cluster init` would choose, if a split is needed and can reach it."""
    count = choose_grown_count(membership, choose_partition_count(sensor_count))
    balanced_count = choose_partition_count(sensor_count, len(membership.all_members))
    if count > membership.partition_count and balanced_count % membership.partition_count == 0:
        return choose_grown_count(membership, balanced_count)
    return count


async def grow_cluster(
    client: OperatorClient, sensor_count: int, report_progress: Callable[[str], None], force: bool = False
) -> Membership:
    """Return the member list once there are partitions for `sensor_count`, and every one of them serves."""
    if sensor_count > (max_count := MAX_PARTITION_COUNT * SENSORS_PER_PARTITION):
        raise InputError(
            f"--sensors {sensor_count:,} exceeds {max_count:,}, which {MAX_PARTITION_COUNT} partitions suit"
        )
    membership = await client.get_membership()
    count = choose_target_count(membership, sensor_count)
    if count > MAX_UNFORCED_FACTOR * membership.partition_count and not force:
        raise InputError(
            f"--sensors {sensor_count:,} would raise the partition count from {membership.partition_count} "
            f"to {count}, which cannot be undone: if that number is right, pass --force"
        )
    if count > membership.partition_count:
        members = [item for item in membership.all_members if item.state is not MemberState.REGISTERED]
        await asyncio.gather(*(_check_new_ports(client, member.address, count) for member in members))
        report_progress(
            f"raising the partition count from {membership.partition_count} to {count} between two rounds"
        )
        membership = await client.grow_partitions(count)
        report_progress("waiting for the partitions to split")
    await client.get_fleet()  # It asks every owner, and an owner answers only after its split.
    return membership


async def check_partition_count(client: OperatorClient) -> Finding:
    status = await client.get_status(include_replicas=False)
    count = len(status.owners)
    detail = f"partition_count={count} suits {count * SENSORS_PER_PARTITION:,} sensors; "
    detail += f"{status.sensor_count:,} have registered"
    if choose_partition_count(status.sensor_count) > count and 2 * count <= MAX_PARTITION_COUNT:
        fix = "run `joulefed cluster grow --sensors N --cluster DIR` with the number that you expect"
        return Finding("partitions", Severity.WARNING, detail, fix)
    return Finding("partitions", Severity.OK, detail)


async def _check_new_ports(client: OperatorClient, address: ReplicaAddress, partition_count: int) -> None:
    """A split cannot be undone, so a port that is taken or blocked must show first."""
    with suppress(UnavailableError):  # A replica that is down does not prevent the change.
        await client.open_new_ports(address, partition_count)
        for port in map(address.get_worker_port, range(client.membership.partition_count, partition_count)):
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    _, writer = await asyncio.open_connection(address.host, port)
            except OSError as error:
                raise JoulefedError(
                    f"cannot reach {address.name} at {address.host}:{port} ({error!r}): allow its ports "
                    f"up to {address.get_worker_port(partition_count - 1)} in every firewall"
                ) from error
            writer.close()
