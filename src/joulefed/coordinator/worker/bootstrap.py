"""Creation of round 0, which publishes the initial model in a new cluster."""

import asyncio
import time
from contextlib import suppress

from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.control_pages import move_to_pages
from joulefed.coordinator.log.formats import Model, RoundRecord
from joulefed.coordinator.log.high_water import HighWaterMark, read_intact_mark
from joulefed.coordinator.log.records import (
    CONTROL_KEY,
    ROUND_KEY,
    BackupView,
    Control,
    ControlPage,
    Exclusion,
    LogMark,
    RoundEntry,
    decode_stored,
    encode_stored,
    parse_view,
)
from joulefed.coordinator.log.restoration import (
    BACKUP_VIEW_FILE_NAME,
    JOINED_FILE_NAME,
    store_restored_round,
)
from joulefed.coordinator.state.rounds import build_initial_round
from joulefed.coordinator.worker.views import RETRY_INTERVAL_S
from joulefed.errors import InputError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.modelfile import create_initial_weights, read_tensor_kinds, read_tensor_shapes
from joulefed.protocol.membership import Membership
from joulefed.protocol.operator import RoundKind, RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.storage.metadata import EPOCH_KEY, MEMBERS_KEY, MetadataStore, Snapshot, get_revision
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore

MIN_SKIPPED_GENERATION_COUNT = 1000


async def load_first_snapshot(
    config: ReplicaConfig, partition: int, store: MetadataStore, blobs: ReplicatedBlobStore
) -> Snapshot:
    """Return a snapshot that has a round. The workers of partition 0 race to create the first."""
    while True:
        with suppress(UnavailableError):
            snapshot = await store.read_snapshot()
            if ROUND_KEY in snapshot:
                break
            if partition == 0 and not (config.data_directory / JOINED_FILE_NAME).exists():
                values = await _store_initial_round(config, blobs)
                await store.compare_and_swap(
                    {ROUND_KEY: 0, EPOCH_KEY: get_revision(snapshot, EPOCH_KEY)}, values
                )
        await asyncio.sleep(RETRY_INTERVAL_S)
    view = parse_view(snapshot)
    stored = view.membership
    if (stored is None or stored.generation == 0) and (stored.groups if stored else None) != config.groups:
        raise InputError("the groups in the configuration differ from the cluster's")
    stored_count = view.control.partition_count
    if stored_count != config.partition_count:
        raise InputError(
            f"partition_count={config.partition_count} differs from the cluster's {stored_count}"
        )
    return snapshot


async def _store_initial_round(config: ReplicaConfig, blobs: ReplicatedBlobStore) -> dict[str, bytes]:
    if (backup_path := config.data_directory / BACKUP_VIEW_FILE_NAME).exists():
        return await _restore_backup(config, blobs, decode_stored(backup_path.read_bytes(), BackupView))
    weights = create_initial_weights(config.model)
    model = Model(round_id=0, version=0, layout=config.model.layout, values=weights.tobytes())
    model_ref = await blobs.write_to_majority(BlobKind.MODEL, 0, encode_stored(model))
    summary = RoundSummary(
        round_id=0, kind=RoundKind.INITIAL, phase=RoundPhase.PUBLISHED, version=0, opened_unix_s=time.time()
    )
    record = RoundRecord(summary=summary, settings=config.round, model=model_ref)
    record_ref = await blobs.write_to_majority(BlobKind.RECORD, 0, encode_stored(record))
    entry = build_initial_round(config.round, model_ref, record_ref, summary.opened_unix_s)
    control = Control(
        partition_count=config.partition_count,
        model=replace(
            config.model,
            tensor_shapes=read_tensor_shapes(config.model),
            tensor_kinds=read_tensor_kinds(config.model),
        ),
        settings=config.round,
        is_paused=config.start_paused,
    )
    return {ROUND_KEY: encode_stored(entry), CONTROL_KEY: encode_stored(control)} | _build_first_members(
        config
    )


async def _restore_backup(
    config: ReplicaConfig, blobs: ReplicatedBlobStore, view: BackupView
) -> dict[str, bytes]:
    mark = read_intact_mark(config.tls.certificate.parent)
    view = replace(view, control=await _restore_revocations(view, mark, blobs))
    values = await store_restored_round(view, blobs, config.time_scale, mark.round_id)
    round_id = decode_stored(values[ROUND_KEY], RoundEntry).round_id
    return values | _build_first_members(config, view.membership, round_id)


async def _restore_revocations(view: BackupView, mark: HighWaterMark, blobs: ReplicatedBlobStore) -> Control:
    """Return the `control` to store. A backup has the content of the pages, but not their blobs."""
    control = view.control
    gateway_serials = control.paged.serials | mark.gateway_serials
    exclusions = control.exclusions
    if later_serials := mark.gateway_serials.difference(*(item.serials for item in exclusions)):
        exclusions += (Exclusion(LogMark(view.round.round_id, ()), later_serials),)
    serials = control.revoked_serials | mark.revoked_serials
    control = replace(control, revoked_serials=serials, exclusions=exclusions, paged=ControlPage())
    return await move_to_pages(control, {}, blobs, view.round.round_id, gateway_serials)


def _build_first_members(
    config: ReplicaConfig, backed_up: Membership | None = None, round_id: int = 0
) -> dict[str, bytes]:
    """If the list has ever changed, give it a generation above any that a client may have from before."""
    membership = MembershipCache(config).membership
    generation = max(membership.generation, backed_up.generation if backed_up else 0)
    if generation:
        generation = max(generation + MIN_SKIPPED_GENERATION_COUNT, round_id)
    elif not membership.groups:  # Groups are always stored, since nothing else compares the replicas' files.
        return {}
    return {MEMBERS_KEY: encode_stored(replace(membership, generation=generation, revision_offset=0))}
