"""Raising the partition count. No I/O.

The new count is a multiple of the old one. A farm's partition is its hash modulo the count, so all farms of
the new partition `p` come from the *parent* `p % old_count`, and no two states ever have to be merged.

One swap between two rounds makes the whole change, and moves no data: the head of each new partition starts
as a copy of its parent's. Its first owner replays the parent's log like any successor. Before it serves a
request, every owner, old or new, commits a *split*: a checkpoint without the farms of the other partitions.
So there is no intermediate state to recover from, beyond those of an ordinary failover.

Earlier rounds stay in the parent's blobs. Their receipts name sensors by the indexes from before the split.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.formats import Checkpoint
from joulefed.coordinator.log.records import (
    CONTROL_KEY,
    Counts,
    Head,
    LogPosition,
    View,
    get_head_key,
)
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import RegisteredFarm, Registry
from joulefed.coordinator.state.rounds import count_farms
from joulefed.errors import InputError, translate_errors
from joulefed.planner.ledger.checkpoint import encode_ledger
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import Indexes
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.membership import MAX_MACHINE_COUNT, MAX_PARTITION_COUNT, Membership, check_addresses
from joulefed.storage.metadata import MEMBERS_KEY
from joulefed.storage.refs import BlobRef


def choose_grown_count(membership: Membership, min_count: int) -> int:
    """Return the lowest multiple of the partition count that is at least `min_count`."""
    partition_count = membership.partition_count
    grown_count = partition_count * math.ceil(min_count / partition_count)
    if grown_count > MAX_PARTITION_COUNT:
        raise InputError(
            f"partition_count={partition_count} can grow only to a multiple of itself, and {grown_count} "
            f"exceeds the limit of {MAX_PARTITION_COUNT}"
        )
    with translate_errors(ValueError, f"cannot grow to partition_count={grown_count}"):
        addresses = [member.address for member in membership.all_members]
        check_addresses(addresses, grown_count, MAX_MACHINE_COUNT)
    return grown_count


def build_grown_values(view: View, membership: Membership) -> dict[str, msgspec.Struct]:
    """Return the values that adopt the count of `membership`. Their swap must compare every existing head."""
    partition_count = membership.partition_count
    former_counts = (*view.control.former_partition_counts, len(view.heads))
    control = replace(
        view.control,
        partition_count=partition_count,
        former_partition_counts=former_counts,
        former_farm_count=count_farms(view),
        hold=None,
    )
    values: dict[str, msgspec.Struct] = {CONTROL_KEY: control, MEMBERS_KEY: membership}
    for index in range(len(view.heads), partition_count):
        values[get_head_key(index)] = Head(
            position=_omit_totals(view.heads[index % len(view.heads)].position)
        )
    return values


def is_log_awaited(view: View, partition: int) -> bool:
    """Return whether `partition`, or one that starts from its log, has yet to split.

    Other partitions do not count, because those of a lost group cannot split.
    """
    counts = (*view.control.former_partition_counts, len(view.heads))
    return any(
        index % count == partition
        for index, head in enumerate(view.heads)
        if head.position.is_split_due(view.control)
        for count in counts[head.position.split_count :]
    )


def build_registry_copy(partition: Partition) -> Checkpoint:
    """Return the sensors' indexes before a split. They are stored as receipts, and so expire with them."""
    position = partition.position
    registry = msgspec.msgpack.encode(partition.registry)
    return Checkpoint(
        round_id=position.round_id, previous=None, position=position, retained_rounds={}, registry=registry
    ).compress_state()


def build_split(partition: Partition, view: View, registry_copy: BlobRef) -> Checkpoint:
    """Return the checkpoint with only the own farms of `partition`. Its newest entry is a checkpoint too."""
    old, new, position = partition.registry, Registry(), partition.position
    farms: list[int] = []
    gateways: list[int] = []
    sensors: list[int] = []
    for farm_id, farm in old.farms.items():
        if compute_partition(farm_id, len(view.heads)) == partition.index:
            new.farms[farm_id] = RegisteredFarm(
                len(farms),
                {
                    name: replace(item, index=index)
                    for index, (name, item) in enumerate(farm.gateways.items(), len(gateways))
                },
            )
            indexes = {name: index for index, name in enumerate(farm.sensors, len(sensors))}
            new.farms[farm_id].store_sensors(indexes)
            farms.append(farm.index)
            gateways += (item.index for item in farm.gateways.values())
            sensors += farm.sensors.values()
    new.last_check_in_at_s = [old.last_check_in_at_s[gateway] for gateway in gateways]
    new.update_counts = {index: old.update_counts.get(gateway, 0) for index, gateway in enumerate(gateways)}
    new.saved_round_ids = [old.saved_round_ids[sensor] for sensor in sensors]
    ledger = _select_farms(
        partition.ledger, *(np.array(rows, np.int64) for rows in (farms, gateways, sensors))
    )

    # Only the parent goes on describing the earlier rounds, or they would count twice.
    former_counts = view.control.former_partition_counts
    is_new = partition.index >= former_counts[position.split_count]
    rounds = {
        round_id: replace(
            item,
            checkpoint=None if is_new else item.checkpoint,
            archive=None if is_new else item.archive,
            registry=item.registry or registry_copy,
        )
        for round_id, item in partition.retained_rounds.items()
    }
    return Checkpoint(
        round_id=position.round_id,
        previous=position.newest,
        position=replace(_omit_totals(position) if is_new else position, split_count=len(former_counts)),
        retained_rounds=rounds,
        registry=msgspec.msgpack.encode(new),
        ledger=memoryview(encode_ledger(ledger)),
    ).compress_state()


def _select_farms(source: Ledger, farms: Indexes, gateways: Indexes, sensors: Indexes) -> Ledger:
    """Return a ledger between rounds with only `farms` and their devices, renumbered in the given order."""
    ledger = Ledger()
    ledger.round_id, ledger.round_number, ledger.drain_rates = (
        source.round_id,
        source.round_number,
        source.drain_rates,
    )
    selections = {"farms": farms, "gateways": gateways, "expiries": np.arange(source.expiries.row_count)}
    for name, table in source.get_tables().items():
        rows = selections.get(name, sensors)
        ledger.get_tables()[name].load_columns({key: item[rows] for key, item in table.get_columns().items()})
    gateway_columns = (ledger.farms.gateways, ledger.reports.relay, ledger.reports.gateway)
    for rows, table, columns in (
        (farms, source.farms, [ledger.gateways.farm, ledger.sensors.farm]),
        (
            gateways,
            source.gateways,
            [*gateway_columns, ledger.charges.resolver, ledger.jobs.gateway, ledger.jobs.holder],
        ),
    ):
        new_indexes = np.full(table.row_count + 1, -1)  # The last entry keeps -1, which stands for none.
        new_indexes[rows] = np.arange(len(rows))
        for column in columns:
            column[:] = new_indexes[column]
    ledger.gateways.ensure_rows(1)
    return ledger


def _omit_totals(position: LogPosition) -> LogPosition:
    return replace(position, counts=Counts(), added_counts=None, update_segment=None)
