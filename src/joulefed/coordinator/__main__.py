"""The worker process, which the supervisor starts: `python -m joulefed.coordinator CONFIG PARTITION`."""

import argparse
import asyncio
import gc
import os
import sys
import threading
from pathlib import Path

import uvloop
from msgspec.structs import replace

from joulefed.config import ReplicaConfig, load_config
from joulefed.coordinator.api.server import Server
from joulefed.coordinator.worker.bootstrap import load_first_snapshot
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import JoulefedError
from joulefed.runtime.http import create_session
from joulefed.runtime.limits import raise_open_file_limit
from joulefed.runtime.logs import configure_logging
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.tls import create_client_context

# A wake storm allocates many short-lived objects, and few of them are in cycles.
GC_ALLOCATION_THRESHOLD = 20_000


async def run_worker(config: ReplicaConfig, partition: int, is_vouched: bool) -> None:
    async with create_session(create_client_context(config.tls)) as session:
        blobs = ReplicatedBlobStore(config, partition, session)
        server = Server()
        await server.start_listening(config, partition, blobs.get_routes())
        await blobs.catch_up(require_all_peers=not is_vouched)
        store = open_metadata_store(config)
        snapshot = await load_first_snapshot(config, partition, store, blobs)
        worker = Worker(config, partition, ViewTracker(store, snapshot, config.time_scale), blobs, session)
        await asyncio.gather(
            server.serve_clients(worker), worker.run_partition(), worker.run_retention(), blobs.run_repair()
        )


def load_replica_config(path: Path) -> ReplicaConfig:
    """Read `path`. Like every other path in it, `model.initial_weights` is relative to its directory."""
    config = load_config(path, ReplicaConfig)
    if config.model.initial_weights is None:
        return config
    weights_path = path.parent / config.model.initial_weights
    return replace(config, model=replace(config.model, initial_weights=str(weights_path)))


def exit_with_supervisor() -> None:
    """Exit when standard input closes. A worker holds nothing that needs an orderly shutdown."""
    while os.read(sys.stdin.fileno(), 1):
        pass
    os._exit(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("partition", type=int)
    parser.add_argument("--vouched", action="store_true", help="catch up without the unreachable replicas")
    arguments = parser.parse_args()
    threading.Thread(target=exit_with_supervisor, daemon=True).start()
    raise_open_file_limit()
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    try:
        config = load_replica_config(arguments.config)
        configure_logging(replica=config.name, partition=arguments.partition)
        uvloop.run(run_worker(config, arguments.partition, arguments.vouched))
    except JoulefedError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
