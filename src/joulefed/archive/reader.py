"""Reads an ended round from a cluster.

A partition's state after a round has every sensor's report, decision and job. The replicas only send a
checkpoint and any later segments: replaying them here keeps the work away from an open round.
"""

import asyncio
import statistics
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.archive.rounds import RoundFacts, collect_facts, explain_facts
from joulefed.client.operator import OperatorClient, select_sensor
from joulefed.client.replicas import describe_missing_partitions
from joulefed.coordinator.log.formats import Checkpoint, RoundSegments, StoredSegment
from joulefed.coordinator.log.records import decode_stored
from joulefed.coordinator.state.inspection import explain_sensors
from joulefed.coordinator.state.partition import Partition
from joulefed.errors import InputError
from joulefed.protocol import endpoints
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.operator import (
    ArchivedRound,
    LedgerQuery,
    RoundExplanation,
    RoundKind,
    RoundQuery,
    RoundSummary,
    SensorExplanation,
    SensorList,
    SensorQuery,
)
from joulefed.storage.refs import BlobKind, BlobRef

USUAL_ROUND_COUNT = 96


class LoadedRound(NamedTuple):
    archived: ArchivedRound
    partitions: list[Partition]  # One that took no part in the round is as it was before.
    opened_at_s: float
    is_final: bool = True
    missing_partitions: tuple[int, ...] = ()  # Of lost groups.

    def collect_facts(self) -> RoundFacts:
        summary, round_ids = self.archived.summary, self.archived.revocation_round_ids
        serials = {serial for serial, round_id in round_ids.items() if round_id < summary.round_id}
        return collect_facts(self.partitions, summary, self.opened_at_s, serials)


async def load_round(
    client: OperatorClient, round_id: int | None = None, missing_partitions: tuple[int, ...] = ()
) -> LoadedRound:
    """Return the round with `round_id`; by default, the newest training round that has ended."""
    archived = await client.call_endpoint(endpoints.ARCHIVED_ROUND, RoundQuery(round_id))
    indexes = [index for index in range(archived.partition_count) if index not in missing_partitions]
    return (await _load_partitions(client, archived, indexes))._replace(missing_partitions=missing_partitions)


async def _load_partitions(
    client: OperatorClient, archived: ArchivedRound, indexes: list[int]
) -> LoadedRound:
    summary = archived.summary
    if summary.kind is not RoundKind.TRAINING:
        return LoadedRound(archived, [], 0.0)
    loads = (_load_partition(client, archived, index) for index in indexes)
    parts = list(filter(None, await asyncio.gather(*loads)))
    partitions, is_final = [partition for partition, _ in parts], all(is_logged for _, is_logged in parts)
    for partition in partitions:
        if retained := partition.retained_rounds.get(summary.round_id):
            return LoadedRound(archived, partitions, retained.opened_at_s, is_final)
    if not summary.check_in_count and summary.publish_delay_s is None:  # No owner ran while it was open.
        times_s = [
            item.opened_at_s for partition in partitions for item in partition.retained_rounds.values()
        ]
        return LoadedRound(archived, partitions, max(times_s, default=0.0), is_final)
    raise InputError(f"no partition has a log of round {summary.round_id}, as after a restore or an upgrade")


async def _load_partition(
    client: OperatorClient, archived: ArchivedRound, index: int
) -> tuple[Partition, bool] | None:
    """Return the partition at the end of the round, and whether that state is in its log."""
    round_id = archived.summary.round_id
    data = await client.call_endpoint(endpoints.ROUND_LEDGER, LedgerQuery(round_id, index))
    if not data:
        return None
    segments: tuple[StoredSegment, ...] = ()
    while data and (earlier := decode_stored(data, RoundSegments)).segments:
        segments = earlier.segments + segments
        data = await _fetch_predecessor(client, earlier.previous, index)
    partition = Partition(index)
    is_logged = bool(segments)
    if data:
        checkpoint = decode_stored(data, Checkpoint)
        if checkpoint.ledger is None and checkpoint.round_id == round_id and not segments:
            raise InputError(
                f"round {round_id} precedes the upgrade, and its release did not record its jobs"
            )
        partition = Partition.load_checkpoint(checkpoint, BlobRef(index, BlobKind.CHECKPOINT, round_id, ""))
        is_logged |= checkpoint.previous is not None
    for segment in segments:
        partition.apply_segment(segment, BlobRef(index, BlobKind.SEGMENT, segment.round_id, ""))
        await asyncio.sleep(0)  # The other partitions' requests have timeouts.
    return partition, is_logged


async def _fetch_predecessor(client: OperatorClient, previous: BlobRef | None, index: int) -> bytes:
    """Return the reply that ends with the entry `previous`; empty at the start of the log."""
    if previous is None:
        return b""
    digest = previous.digest if previous.kind is BlobKind.CHECKPOINT else ""
    data = await client.call_endpoint(endpoints.ROUND_LEDGER, LedgerQuery(previous.round_id, index, digest))
    if not data:
        raise InputError(f"partition {index} has no log of round {previous.round_id}")
    return data


async def explain_round(client: OperatorClient, round_id: int) -> RoundExplanation:
    """Explain a round by comparing it with the last one before it that was no slower than usual."""
    missing_partitions = await client.list_lost_partitions()
    loaded, earlier = await asyncio.gather(
        load_round(client, round_id, missing_partitions), client.list_rounds(USUAL_ROUND_COUNT, round_id)
    )
    summary = loaded.archived.summary
    if summary.kind is not RoundKind.TRAINING:
        return RoundExplanation(summary=f"Round {_describe_republication(summary)}.", round=summary)
    delays_s = {item.round_id: item.close_delay_s for item in earlier if item.publish_delay_s and item.quorum}
    usual_delay_s, baseline = None, None
    if delays_s:
        usual_delay_s = statistics.median_low(delays_s.values())
        baseline_id = max(key for key, delay_s in delays_s.items() if delay_s <= usual_delay_s)
        with suppress(InputError):  # It is past retention, or precedes a restore or an upgrade.
            usual_round = await load_round(client, baseline_id, missing_partitions)
            baseline = await asyncio.to_thread(usual_round.collect_facts)
    # For a large fleet this takes seconds, in which the dashboard must go on answering.
    explanation = await asyncio.to_thread(
        lambda: explain_facts(loaded.collect_facts(), baseline, usual_delay_s)
    )
    notes = (f" Note that {note}." for note in describe_missing_partitions(missing_partitions))
    return replace(
        explanation,
        summary=explanation.summary + "".join(notes),
        is_final=loaded.is_final,
        missing_partitions=missing_partitions,
    )


def _describe_republication(summary: RoundSummary) -> str:
    return f"{summary.round_id} published version {summary.version} without training ({summary.kind})"


async def explain_sensor_in_round(
    client: OperatorClient, round_id: int, sensor_id: str, farm_id: str | None = None
) -> SensorExplanation:
    """Return what `explain` would have said when the round ended."""
    query = SensorQuery(sensor_id, farm_id)
    matches = []
    if farm_id is not None:
        archived = await client.call_endpoint(endpoints.ARCHIVED_ROUND, RoundQuery(round_id))
        index = compute_partition(farm_id, archived.partition_count)
        with suppress(InputError):  # Before a split, another partition had the farm.
            matches = _find_sensors(await _load_partitions(client, archived, [index]), query)
    missing_partitions: tuple[int, ...] = ()
    if not matches:
        missing_partitions = await client.list_lost_partitions()
        matches = _find_sensors(await load_round(client, round_id, missing_partitions), query)
    if not matches and (farm_id is not None or not missing_partitions):
        raise InputError(f"round {round_id} has no record of sensor {sensor_id!r}")
    sensor = select_sensor(sensor_id, SensorList(matches, missing_partitions if farm_id is None else ()))
    if sensor.round_id == round_id:
        return sensor
    summary = f"Round {round_id}: no check-in of it arrived before the round ended."
    return replace(sensor, summary=summary, notes=(sensor.summary, *sensor.notes))


def _find_sensors(loaded: LoadedRound, query: SensorQuery) -> list[SensorExplanation]:
    summary, settings = loaded.archived.summary, loaded.archived.settings
    if summary.kind is not RoundKind.TRAINING:
        raise InputError(f"round {_describe_republication(summary)}")
    now_s = loaded.opened_at_s + summary.close_delay_s
    names = {outcome.model_id: outcome.name for outcome in summary.models if outcome.quorum}
    parts = (explain_sensors(partition, query, settings, now_s, names) for partition in loaded.partitions)
    return [match for part in parts for match in part.sensors]
