"""Backups: the settings, the round records and the model versions, laid out like a data directory."""

import asyncio
import errno
from collections.abc import AsyncIterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import asdict, replace

from joulefed.audit.auditor import RemoteLog
from joulefed.client.operator import OperatorClient
from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.catalog import ModelEntry, Retention
from joulefed.coordinator.log.formats import BlobReader, Model, RoundRecord
from joulefed.coordinator.log.history import (
    find_version,
    iterate_records,
    read_record,
    read_restored_key_ids,
    read_restored_serials,
)
from joulefed.coordinator.log.records import BackupView, View, decode_stored, encode_stored
from joulefed.coordinator.log.restoration import BACKUP_VIEW_FILE_NAME
from joulefed.errors import InputError, translate_errors
from joulefed.runtime.fsync import replace_file
from joulefed.storage.blobs import (
    DAMAGE_ERROR_NAMES,
    BlobNotFoundError,
    LocalBlobStore,
    compute_digest,
    parse_file_name,
)
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.supervisor.bootstrap import initialize_data_directory, list_known_memberships
from joulefed.supervisor.directory_lock import lock_data_directory

# The hexadecimal digest of the encoded `BackupView`, a newline, and that encoding.
MANIFEST_FILE_NAME = "manifest"


async def write_backup(client: OperatorClient, directory: Path) -> View:
    """Create or update the backup in `directory`. It stays valid if this is interrupted."""
    log = RemoteLog(client)
    manifest_path = directory / MANIFEST_FILE_NAME

    async def read_nearest_blob(ref: BlobRef) -> bytes:
        with suppress(BlobNotFoundError, OSError):
            return store.read_blob(ref)
        return await log.read_blob(ref)

    with lock_data_directory(directory, timeout_s=0):
        store = LocalBlobStore(directory, 0)
        previous_refs = _list_previous_records(directory)
        view = await _keep_earlier_versions(read_nearest_blob, await log.read_view(), directory)
        record_refs = await _copy_history(log.read_blob, view, directory)
        if not record_refs.issuperset(previous_refs):
            raise InputError(f"{directory} holds rounds that this cluster lacks: choose another directory")
        key_ids = await read_restored_key_ids(log.read_blob, view.control)
        fleet = await client.get_available_fleet()
        farms = fleet.farms
        key_ids |= {farm.farm_id: farm.label_key_id for farm in farms if farm.label_key_id is not None}
        serials = await read_restored_serials(log.read_blob, view.control) | {
            farm.farm_id: {
                item.gateway_id: item.certificate_serial for item in farm.gateways if item.certificate_serial
            }
            for farm in farms
        }
        if fleet.missing_partitions:
            with suppress(InputError):  # Without an earlier backup, they count as enrolled after this one.
                earlier = read_manifest(directory)
                key_ids |= {
                    key: value for key, value in earlier.label_key_ids.items() if fleet.is_missing(key)
                }
                serials |= {
                    key: value for key, value in earlier.gateway_serials.items() if fleet.is_missing(key)
                }
        digest = _compute_authority_digest(client.authority_path)
        data = encode_stored(
            BackupView(
                **asdict(view), label_key_ids=key_ids, gateway_serials=serials, authority_digest=digest
            )
        )
        replace_file(manifest_path, compute_digest(data).encode() + b"\n" + data)
    return view


def restore_replica(config: ReplicaConfig, backup_directory: Path, is_alone: bool = False) -> View:
    """Fill the empty `config.data_directory` from a backup. The workers republish its newest version.

    With `is_alone`, every other replica is removed from the member list.
    """
    view = read_manifest(backup_directory)
    if differences := config.model.list_differences(view.control.model):
        raise InputError(f"the replica's {' and '.join(differences)} in the backup")
    has_same_authority = view.authority_digest in (None, _compute_authority_digest(config.tls.authority))
    backed_up = view.membership if is_alone and has_same_authority else None
    lists = list_known_memberships(config, backed_up)
    partition_count = lists[-1].partition_count
    view = replace(view, control=replace(view.control, partition_count=partition_count))
    source = LocalBlobStore(backup_directory, 0)

    async def read_blob(ref: BlobRef) -> bytes:
        with translate_errors((BlobNotFoundError, OSError), "the backup is damaged"):
            return source.read_blob(ref)

    with initialize_data_directory(config, view.round.record.digest, is_alone, backed_up):
        if is_alone or not lists[-1].is_storage_only(config.name):  # A backup has only blobs of the voters.
            asyncio.run(_copy_history(read_blob, view, config.data_directory))
            replace_file(config.data_directory / BACKUP_VIEW_FILE_NAME, encode_stored(view))
    return view


def read_manifest(directory: Path) -> BackupView:
    path = directory / MANIFEST_FILE_NAME
    with translate_errors(OSError, f"{directory} is not a backup: {path}"):
        digest, _, data = path.read_bytes().partition(b"\n")
    if digest != compute_digest(data).encode():
        raise InputError(f"the backup is damaged: {path} does not match its digest")
    return decode_stored(data, BackupView)


def _compute_authority_digest(path: Path) -> str:
    with translate_errors(OSError, path):
        return compute_digest(b"".join(path.read_bytes().split()))  # A copy may have other line endings.


def _raise_unless_damage(error: BaseException | None) -> None:
    """Raise `error` if the file may be intact, since no later run would list its versions again."""
    if isinstance(error, OSError) and errno.errorcode.get(error.errno or 0) not in DAMAGE_ERROR_NAMES:
        raise error


async def _keep_earlier_versions(read_blob: BlobReader, view: View, directory: Path) -> View:
    """Return `view` without any pruning since the last backup in `directory`, which has those versions."""
    previous = None
    try:
        previous = read_manifest(directory)
    except InputError as error:
        if not (directory / MANIFEST_FILE_NAME).exists():
            return view
        _raise_unless_damage(error.__cause__)
    control = view.control
    for model_id, model in view.control.models.items():
        current = view.control.get_retention(model_id)
        kept = Retention(0, model.first_version)  # Without a manifest, only the files can tell.
        if model.is_deleted or (previous is not None and model_id not in previous.control.models):
            continue
        if previous is not None:
            kept = Retention._make(map(min, current, previous.control.get_retention(model_id)))
            if kept == current:
                continue
            await _require_overlap(read_blob, view, model, previous.round.models[model_id].version, directory)
        control = control.replace_retention(
            model_id, await _omit_lost_versions(read_blob, view, model, kept, directory)
        )
    return replace(view, control=control)


async def _require_overlap(
    read_blob: BlobReader, view: View, model: ModelEntry, backed_up_version: int, directory: Path
) -> None:
    # A restore skips numbers, so only the records show which version precedes the oldest one.
    newest_pruned = await find_version(read_blob, view, model.model_id, model.oldest_version - 1)
    if newest_pruned and newest_pruned[0] > backed_up_version:
        subject = f" of model {model.name!r}" * bool(view.control.added_models)
        raise InputError(
            f"{directory} ends at version {backed_up_version}{subject}, and the cluster has pruned the "
            f"versions before {model.oldest_version}: choose another directory"
        )


async def _omit_lost_versions(
    read_blob: BlobReader, view: View, model: ModelEntry, kept: Retention, directory: Path
) -> Retention:
    """Return `kept`, pruned to the first full copy after any blob that the cluster and `directory` lack."""
    store = LocalBlobStore(directory, 0)
    intact = current = view.control.get_retention(model.model_id)
    async for ref in _iterate_blobs(read_blob, view, model):
        if ref.round_id < kept.round_id:
            break
        if ref.round_id < current.round_id:
            try:
                stored = decode_stored(store.read_blob(ref), Model)
            except BlobNotFoundError:
                return intact
            except OSError as error:
                _raise_unless_damage(error)
                return intact
            if stored.values:
                intact = Retention(stored.round_id, max(stored.version, kept.oldest_version))
    return kept


async def _iterate_blobs(read_blob: BlobReader, view: View, model: ModelEntry) -> AsyncIterator[BlobRef]:
    """Yield the blobs of the model's versions, newest first, some of them repeatedly."""
    async for record in iterate_records(read_blob, await read_record(read_blob, view.round.record)):
        if model.model_id not in record.models:
            break
        yield record.models[model.model_id].blob
    if model.first_blob is not None:
        yield model.first_blob


def _list_previous_records(directory: Path) -> list[BlobRef]:
    """Return records that a cluster must have to update the backup in `directory`."""
    if not (directory / MANIFEST_FILE_NAME).exists():
        return []
    try:
        return [read_manifest(directory).round.record]
    except InputError:
        store = LocalBlobStore(directory, 0)
        refs = [
            parse_file_name(0, round_id, name)
            for round_id in store.list_round_ids()
            for name in store.list_file_names(round_id)
        ]
        if not (record_refs := [ref for ref in refs if ref.kind is BlobKind.RECORD]):
            raise  # The file may be another program's.
        return record_refs


async def _copy_history(read_blob: BlobReader, view: View, directory: Path) -> set[BlobRef]:
    """Copy each record, unpruned version and package that `directory` lacks intact. Return the records."""
    store = LocalBlobStore(directory, 0)

    async def copy_blob(ref: BlobRef) -> bytes:
        try:
            return store.read_blob(ref)
        except (BlobNotFoundError, OSError):
            data = await read_blob(ref)
        store.sync_intact_blobs(ref.round_id, [])  # Moves a damaged directory aside.
        store.write_blob(ref, data)
        return data

    copied_blobs: dict[int, BlobRef] = {}  # By model id: the last one.

    async def copy_version(model_id: int, ref: BlobRef) -> None:
        if (
            ref != copied_blobs.get(model_id)
            and ref.round_id >= view.control.get_retention(model_id).round_id
        ):
            await copy_blob(ref)
        copied_blobs[model_id] = ref

    record_refs = set()
    record_ref: BlobRef | None = view.round.record
    while record_ref is not None:
        record_refs.add(record_ref)
        record = decode_stored(await copy_blob(record_ref), RoundRecord)
        for model_id, state in record.models.items():
            await copy_version(model_id, state.blob)
        record_ref = record.previous
    for model_id, model in view.control.models.items():
        if model.first_blob is not None:
            await copy_version(model_id, model.first_blob)
        if model.package_blob is not None and not model.is_deleted:
            await copy_blob(model.package_blob)
    return record_refs
