"""A worker process, which the supervisor starts: `python -m joulefed.coordinator CONFIG PARTITION...`."""

import argparse
import asyncio
import gc
import os
import sys
import threading
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import structlog
import uvloop
from msgspec.structs import replace

from joulefed.config import ReplicaConfig, load_config
from joulefed.coordinator.api.access import AccessControl
from joulefed.coordinator.api.gateway.link_pacing import LinkPacer
from joulefed.coordinator.api.gateway.link_rate import compute_max_rate
from joulefed.coordinator.api.server import Server
from joulefed.coordinator.log.control_pages import ControlReader
from joulefed.coordinator.worker.bootstrap import load_first_snapshot
from joulefed.coordinator.worker.expiry import poll_floors
from joulefed.coordinator.worker.heartbeats import HeartbeatSender
from joulefed.coordinator.worker.high_water import HighWaterWriter, guard_restored_numbers
from joulefed.coordinator.worker.members import MemberFollower
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.coordinator.worker.startup import (
    MAX_HANDSHAKE_PAUSE_S,
    is_reclaiming,
    wait_for_owners,
    wait_for_reclaims,
)
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import JoulefedError
from joulefed.protocol.membership import Membership
from joulefed.runtime.http import create_session
from joulefed.runtime.limits import raise_open_file_limit
from joulefed.runtime.logs import configure_logging
from joulefed.runtime.retries import retry_until_available
from joulefed.runtime.tls_acceptor import HandshakeQueue
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.peer_api import CLUSTER_HEADER
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.tls import create_client_context

# A wake storm allocates many short-lived objects, and few of them are in cycles.
GC_ALLOCATION_THRESHOLD = 20_000


async def run_workers(
    config: ReplicaConfig,
    config_path: Path,
    partitions: Sequence[int],
    is_disk_complete: bool,
    takes_first_port: bool,
) -> None:
    """Run one worker for each of the ascending `partitions`. They share a view of the metadata store."""
    async with create_session(create_client_context(config.tls)) as session:
        access, metadata = AccessControl(), open_metadata_store(config)
        members = MemberFollower(config, metadata, access.set_revoked_serials)
        await retry_until_available(members.raise_group_epochs)
        if isinstance(metadata, EtcdStore):
            session.headers[CLUSTER_HEADER] = f"{metadata.cluster_id:x}"
        config = replace(config, partition_count=members.get_membership().partition_count)
        blobs = {
            partition: ReplicatedBlobStore(config, partition, session, members.get_membership)
            for partition in partitions
        }
        pacer = LinkPacer()
        handshakes = HandshakeQueue()
        handshakes.pause_handshakes(MAX_HANDSHAKE_PAUSE_S)
        servers = {partition: Server(access, pacer, handshakes) for partition in partitions}
        for partition, server in servers.items():
            await server.start_listening(config, partition, blobs[partition].get_routes())
        if takes_first_port:
            await servers[partitions[0]].start_listening(config, 0, [])
        polling = asyncio.create_task(members.poll_membership())
        expiry = asyncio.create_task(poll_floors(metadata, blobs))
        await asyncio.gather(*(store.catch_up(is_disk_complete) for store in blobs.values()))
        expiry.cancel()
        _report_copied_generation(0)
        snapshot = await load_first_snapshot(config, partitions[0], metadata, blobs[partitions[0]])
        control_reader = ControlReader(blobs[partitions[0]].read_blob)
        await retry_until_available(lambda: control_reader.read_control(snapshot))
        polling.cancel()
        members.tracker = tracker = ViewTracker(metadata, snapshot, config.time_scale, control_reader)
        workers = [Worker(config, partition, tracker, blobs[partition], session) for partition in partitions]
        for worker in workers:
            worker.process_workers.update(zip(partitions, workers, strict=True))
            worker.has_fetch_backlog = lambda: pacer.has_backlog
        mark_writers = [HighWaterWriter(config)] if 0 in partitions else []
        for writer in mark_writers:  # Before a client can see the number of a restored round.
            await writer.store_mark(tracker.view)
            guard_restored_numbers(config_path, tracker.view)
        await asyncio.gather(
            *(writer.follow_view(tracker) for writer in mark_writers),
            tracker.follow_changes(),
            pacer.follow_link(
                lambda: _list_peers(members.get_membership(), config.name, partitions[0]),
                lambda: compute_max_rate(tracker.view, config.name, partitions),
            ),
            members.follow_changes(blobs, _report_copied_generation),
            _admit_gateways(workers, handshakes),
            HeartbeatSender(config, tracker, workers).send_heartbeats(),
            *(_run_worker(worker, servers[worker.index]) for worker in workers),
        )


def _list_peers(membership: Membership, own_name: str, partition: int) -> list[tuple[str, int]]:
    """Return the workers of `partition` on the two replicas that follow this one, so that one may fail."""
    addresses = membership.select_partition(partition).addresses
    others = [address for address in addresses if address.name != own_name]
    others.sort(key=lambda address: (address.name < own_name, address.name))
    return [(address.host, address.get_worker_port(partition)) for address in others[:2]]


async def _admit_gateways(workers: Sequence[Worker], handshakes: HandshakeQueue) -> None:
    await wait_for_reclaims(workers)
    await wait_for_owners(workers)
    handshakes.resume_handshakes()


async def _run_worker(worker: Worker, server: Server) -> None:
    structlog.contextvars.bind_contextvars(partition=worker.index)

    async def serve_clients() -> None:
        await wait_for_reclaims(worker.process_workers.values())
        await server.serve_clients(worker)

    async def run_partition() -> None:
        if not is_reclaiming(worker):
            await wait_for_reclaims(worker.process_workers.values())
            await wait_for_owners([worker])
        await worker.run_partition()

    await asyncio.gather(
        serve_clients(),
        run_partition(),
        worker.run_retention(),
        worker.follow_slow_replicas(),
        worker.blobs.run_repair(worker.is_round_active),
    )


def _report_copied_generation(generation: int) -> None:
    """Standard input is a socket to the supervisor."""
    os.write(sys.stdin.fileno(), b"%d\n" % generation)


def load_replica_config(path: Path) -> ReplicaConfig:
    """Read `path`. Like every other path in it, `model.initial_weights` is relative to its directory."""
    config = load_config(path, ReplicaConfig)
    if config.model.initial_weights is None:
        return config
    weights_path = path.parent / config.model.initial_weights
    return replace(config, model=replace(config.model, initial_weights=str(weights_path)))


def exit_with_supervisor() -> None:
    """Exit when standard input closes. A worker holds nothing that needs an orderly shutdown."""
    with suppress(ConnectionError):
        os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("partitions", type=int, nargs="+")
    parser.add_argument(
        "--complete-disk", action="store_true", help="catch up without the unreachable replicas"
    )
    parser.add_argument("--first-port", action="store_true", help="also listen on the port of partition 0")
    arguments = parser.parse_args()
    threading.Thread(target=exit_with_supervisor, daemon=True).start()
    raise_open_file_limit()
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    try:
        config = load_replica_config(arguments.config)
        configure_logging(replica=config.name)
        uvloop.run(
            run_workers(
                config,
                arguments.config,
                sorted(arguments.partitions),
                arguments.complete_disk,
                arguments.first_port,
            )
        )
    except JoulefedError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
