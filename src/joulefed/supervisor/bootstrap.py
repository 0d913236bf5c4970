"""Preparing a data directory for a new cluster, or for joining a running one."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.restoration import JOINED_FILE_NAME
from joulefed.errors import InputError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Member, Membership
from joulefed.runtime.fsync import sync_path
from joulefed.storage.factory import SQLITE_FILE_NAME
from joulefed.storage.metadata import increment_epoch
from joulefed.storage.pilot_marker import record_bootstrap
from joulefed.storage.sqlite_store import SqliteStore
from joulefed.supervisor.directory_lock import LOCK_FILE_NAME, lock_data_directory
from joulefed.supervisor.etcd.data import EtcdData
from joulefed.supervisor.etcd.executable import find_etcd

IGNORED_FILE_NAMES = (LOCK_FILE_NAME, "lost+found")


def bootstrap_replica(config: ReplicaConfig) -> None:
    """Initialize the empty `config.data_directory`, without contacting a peer.

    A new cluster needs a majority of such disks, so the start gate treats a replica that is bootstrapped
    again by mistake as one with an empty disk.
    """
    with initialize_data_directory(config, origin="new"):
        record_bootstrap(config)


@contextlib.contextmanager
def initialize_data_directory(
    config: ReplicaConfig, origin: str, is_alone: bool = False, backed_up: Membership | None = None
) -> Iterator[None]:
    """Let the caller add files, then create the metadata store. A failure leaves the directory empty.

    Only replicas with the same `origin` form an etcd cluster. `backed_up` is a restored backup's member list.
    """
    directory = config.data_directory
    cache = MembershipCache(config)
    is_single = is_alone or cache.membership.addresses == (config.address,)
    runs_etcd = not is_single and not cache.membership.is_storage_only(config.name)
    if runs_etcd:
        find_etcd(config.etcd_executable)
    with lock_data_directory(directory, timeout_s=0):
        if paths := list_data_files(directory):
            raise InputError(f"data_directory={directory} is not empty: it contains {paths[0].name!r}")
        try:
            yield
            if is_single:
                asyncio.run(_create_sqlite_store(config))
            elif runs_etcd:
                EtcdData(config).write_origin(origin)
            if is_alone:
                _remove_peers(config, cache, backed_up)
        except BaseException:
            _delete_data_files(directory)
            raise


def prepare_for_rebuild(config: ReplicaConfig) -> None:
    """Set aside the metadata, which a majority of the other replicas holds. The blobs stay."""
    EtcdData(config).set_aside_data()
    (config.data_directory / JOINED_FILE_NAME).touch()
    delete_sqlite_store(config)


def delete_sqlite_store(config: ReplicaConfig) -> None:
    for path in sorted(config.data_directory.glob(f"{SQLITE_FILE_NAME}*")):  # The database file is first.
        path.unlink()
        sync_path(config.data_directory)


def set_aside_blobs(config: ReplicaConfig) -> None:
    """Keep the blobs of an earlier bootstrap or restore from being copied to the other replicas."""
    with contextlib.suppress(FileNotFoundError):
        (config.data_directory / "blobs").rename(config.data_directory / f"blobs-before-{time.time():.0f}")


def list_data_files(data_directory: Path) -> list[Path]:
    return sorted(path for path in data_directory.glob("*") if path.name not in IGNORED_FILE_NAMES)


def list_known_memberships(config: ReplicaConfig, backed_up: Membership | None) -> list[Membership]:
    """Return the bundle's list, and `backed_up` if it has this replica. The newer one is last."""
    lists = [MembershipCache(config).membership]
    if backed_up and (config.address in backed_up.addresses or backed_up.is_storage_only(config.name)):
        lists.append(backed_up)
    return sorted(lists, key=lambda item: item.generation)


def _remove_peers(config: ReplicaConfig, cache: MembershipCache, backed_up: Membership | None) -> None:
    lists = list_known_memberships(config, backed_up)
    known = lists[-1]
    names = (item.removed_names | {member.name for member in item.all_members} for item in lists)
    removed_names = frozenset().union(*names) - {config.name}
    cache.adopt_membership(
        known.build_successor(
            members=(Member(config.address),),
            removed_names=removed_names,
            groups=(),
            moves=(),
            planned_voters=frozenset(),
        )
    )
    if cache.stored_generation <= known.generation:
        raise InputError(f"cannot write {cache.path}")


def _delete_data_files(data_directory: Path) -> None:
    for path in list_data_files(data_directory):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


async def _create_sqlite_store(config: ReplicaConfig) -> None:
    store = SqliteStore(config.data_directory / SQLITE_FILE_NAME)
    try:
        await increment_epoch(store)
    finally:
        await store.close()
