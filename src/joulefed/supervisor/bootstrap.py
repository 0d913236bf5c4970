"""Creating the metadata store of a new cluster. The supervisor never does this."""

import asyncio
import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from joulefed.config import ReplicaConfig
from joulefed.errors import InputError
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.metadata import increment_epoch
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.supervisor.directory_lock import LOCK_FILE_NAME, lock_data_directory
from joulefed.supervisor.etcd.data import EtcdData

IGNORED_FILE_NAMES = (LOCK_FILE_NAME, "lost+found")


def bootstrap_replica(config: ReplicaConfig) -> None:
    """Initialize the empty `config.data_directory`, without contacting a peer.

    The result is an ordinary disk at the first log position, so the start gate treats a replica that is
    bootstrapped again by mistake as one with an old disk.
    """
    with initialize_data_directory(config, origin="new"):
        pass


@contextlib.contextmanager
def initialize_data_directory(config: ReplicaConfig, origin: str) -> Iterator[None]:
    """Let the caller add files, then create the metadata store. A failure leaves the directory empty.

    Only replicas with the same authority and `origin` form an etcd cluster.
    """
    directory = config.data_directory
    etcd_data = EtcdData(config) if config.peers else None
    root_serial = load_certificates(config.tls.authority)[0].serial_number
    with lock_data_directory(directory, timeout_s=0):
        if paths := list_data_files(directory):
            raise InputError(f"data_directory={directory} is not empty: it contains {paths[0].name!r}")
        try:
            yield
            if etcd_data is None:
                asyncio.run(_create_sqlite_store(config))
            else:
                etcd_data.create_first_entries(token=f"{root_serial:x}-{origin}")
        except BaseException:
            _delete_data_files(directory)
            raise


def list_data_files(data_directory: Path) -> list[Path]:
    return sorted(path for path in data_directory.glob("*") if path.name not in IGNORED_FILE_NAMES)


def _delete_data_files(data_directory: Path) -> None:
    for path in list_data_files(data_directory):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


async def _create_sqlite_store(config: ReplicaConfig) -> None:
    store = open_metadata_store(config)
    try:
        await increment_epoch(store)
    finally:
        await store.close()
