"""Creating the metadata store of a new cluster. The supervisor never does this."""

import asyncio

from joulefed.cluster.certificates import load_certificates
from joulefed.cluster.etcd_data import EtcdData
from joulefed.cluster.processes import lock_data_directory
from joulefed.config import ReplicaConfig
from joulefed.errors import InputError
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.metadata import increment_epoch

IGNORED_FILE_NAMES = {"lock", "lost+found"}


def bootstrap_replica(config: ReplicaConfig) -> None:
    """Initialize the empty `config.data_directory`, without contacting a peer.

    The result is an ordinary disk at the first log position, so the start gate treats a replica that is
    bootstrapped again by mistake as one with an old disk.
    """
    with lock_data_directory(config.data_directory, timeout_s=0):
        if names := sorted({path.name for path in config.data_directory.iterdir()} - IGNORED_FILE_NAMES):
            raise InputError(f"data_directory={config.data_directory} is not empty: it contains {names[0]!r}")
        if config.peers:
            root_serial = load_certificates(config.tls.authority)[0].serial_number
            EtcdData(config).create_first_entries(token=f"{root_serial:x}")
        else:
            asyncio.run(_create_sqlite_store(config))


async def _create_sqlite_store(config: ReplicaConfig) -> None:
    store = open_metadata_store(config)
    try:
        await increment_epoch(store)
    finally:
        await store.close()
