"""Replicas with TLS and fsync, and the generator processes beside them."""

import argparse
import asyncio
import os
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, ReplicaConfig, load_config, save_config
from joulefed.coordinator.state.scheduling import choose_commit_interval
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import Authority
from joulefed.deployment.local import LocalCluster, create_gateway_config
from joulefed.deployment.specification import ClusterSpecification
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from load.command_line import parse_count, parse_duration, report_progress
from load.gateway import GeneratedGateway
from load.links import create_links, limit_link_rate
from load.pool import GeneratorPool
from load.replica_faults import (
    LOG_EVENTS,
    READY_TIMEOUT_S,
    FaultInjector,
    assign_zones,
    count_log_events,
    mount_disk_images,
)
from load.replica_host import HostClient
from load.resources import ReplicaMonitor, ReplicaSamples, is_worker, list_process_tree
from load.updates import verify_version

REPLICA_COUNT = 3
OPENING_DELAY_S = 1.0


def add_testbed_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--replicas", type=parse_count, default=REPLICA_COUNT, help="number of replicas")
    parser.add_argument("--cores", type=parse_count, help="pin each replica to this many cores of its own")
    parser.add_argument("--share-cores", action="store_true", help="all replicas run on the same --cores")
    parser.add_argument("--worker-processes", type=parse_count, help="per replica; default: one per core")
    parser.add_argument("--partitions", type=parse_count, help="default: derived from the load")
    parser.add_argument("--commit-interval", type=parse_duration, help="seconds; default: the replica's")
    parser.add_argument("--precision-bits", type=int, choices=(32, 8, 4), help="default: the setting's")
    parser.add_argument("--link-mbps", type=parse_count, help="limit each replica's link; requires root")
    parser.add_argument("--routed-links", action="store_true", help="a router enforces --link-mbps")
    parser.add_argument("--data-dir", type=Path, help="keep data and logs here; default: a temporary one")


def divide_cores(count_per_replica: int | None, replica_count: int) -> tuple[list[list[int]], list[int]]:
    """Return the cores of each replica and the generator's. Without a count, they all share every core."""
    cores = sorted(os.sched_getaffinity(0))
    if count_per_replica is None:
        return [cores] * replica_count, cores
    reserved_count = replica_count * count_per_replica
    if reserved_count >= len(cores):
        raise InputError(f"--cores={count_per_replica} leaves none of {len(cores)} cores for the generator")
    starts = range(0, reserved_count, count_per_replica)
    return [cores[start : start + count_per_replica] for start in starts], cores[reserved_count:]


def build_pinning_prefix(cores: Iterable[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


class AbandonedRoundError(JoulefedError):
    def __init__(self, summary: RoundSummary) -> None:
        super().__init__(
            f"round {summary.round_id} was abandoned with {summary.update_count} of {summary.quorum} updates"
        )
        self.figures = {
            "round_id": summary.round_id,
            "is_abandoned": True,
            "round_delay_s": None,
            "close_delay_s": summary.close_delay_s,
            "update_count": summary.update_count,
            "quorum": summary.quorum,
            "assigned_count": summary.assigned_count,
        }


@dataclass(frozen=True)
class Testbed:
    client_config: ClientConfig
    operator: OperatorClient
    generators: GeneratorPool
    issue_gateway_config: Callable[[str, str], ClientConfig]  # Takes the farm's id and the gateway's.
    cluster: LocalCluster | None  # None if the replicas are on other machines.
    replica_cores: dict[str, list[int]]  # Of the replicas on this machine.
    link_mbps: int | None = None  # Of each replica.
    hosts: dict[str, HostClient] = field(default_factory=dict)  # Of the replicas on other machines.
    injector: FaultInjector | None = None  # For the replicas on this machine.

    async def schedule_round(self, delay_s: float = OPENING_DELAY_S) -> tuple[int, float]:
        """Schedule the next round. Return its id and its opening time on the monotonic clock."""
        round_id = (await self.operator.pause()).round_id + 1
        delay_s = (await self.operator.resume(delay_s)).next_round_after_s
        report_progress(f"round {round_id} opens at Unix time {time.time() + delay_s:.2f}")
        return round_id, time.monotonic() + delay_s

    @contextmanager
    def monitor_replicas(self) -> Iterator[dict[str, ReplicaSamples]]:
        """The samples of other machines are added when the context ends."""
        with ExitStack() as stack:
            samples = {
                name: stack.enter_context(
                    ReplicaMonitor(
                        lambda name=name: self.cluster.processes[name].pid,
                        self.cluster.replica_configs[name].data_directory,
                        cores,
                        "eth0" if self.link_mbps else None,
                    )
                ).samples
                for name, cores in self.replica_cores.items()
            }
            yield samples
        samples |= {name: host.fetch_report().samples for name, host in self.hosts.items()}

    def count_log_events(self) -> list[Counter[int]]:
        """Return how often the replicas have logged each of `LOG_EVENTS`, by partition."""
        if self.cluster:
            return [count_log_events(self.cluster, event) for event in LOG_EVENTS]
        reports = [host.fetch_report() for host in self.hosts.values()]
        return [sum((report.event_counts[event] for report in reports), Counter()) for event in LOG_EVENTS]

    def list_worker_ids(self) -> list[int]:
        names = [name for name in self.replica_cores if self.cluster.is_running(name)]
        trees = [list_process_tree(self.cluster.processes[name].pid) for name in names]
        return [process.pid for tree in trees for process in tree if is_worker(process)]

    def count_cores(self, replica_names: Iterable[str]) -> int:
        return len({core for name in replica_names for core in self.replica_cores[name]})

    async def wait_for_all_copies(self, round_id: int) -> float:
        """Return the monotonic time at which every replica holds every staged batch of the round."""
        async with asyncio.timeout(READY_TIMEOUT_S):
            while True:
                listings = {
                    frozenset(
                        path.name
                        for kind in ("batch", "payload")
                        for path in config.data_directory.glob(f"blobs/*/{round_id}/{kind}.*")
                    )
                    for config in self.cluster.replica_configs.values()
                }
                if len(listings) == 1:
                    return time.monotonic()
                await asyncio.sleep(0.1)

    async def verify_round(self, round_id: int, acknowledged_count: int) -> RoundSummary:
        """Raise JoulefedError unless the round published exactly each model's acknowledged updates."""
        (summary,) = await self.operator.list_rounds(1, before_round_id=round_id + 1)
        acknowledged = await self.generators.call_actors(GeneratedGateway.take_saved_sums)
        held = await self.generators.call_actors(GeneratedGateway.get_version_digest)
        status = await self.operator.get_status(include_replicas=False)
        parts = [(model, part) for model in status.models if (part := summary.select_model(model.model_id))]
        for _, part in parts:
            if part.phase is RoundPhase.ABANDONED:
                raise AbandonedRoundError(part)
        if summary.phase is not RoundPhase.PUBLISHED or summary.update_count != acknowledged_count:
            raise JoulefedError(f"{acknowledged_count} updates were acknowledged, but the round is {summary}")
        for model, part in parts:
            _, base = await self.operator.fetch_model(part.version - 1, model.name)
            _, published = await self.operator.fetch_model(part.version, model.name)
            sums = [item.get(model.model_id) for item in acknowledged]
            checked_fraction = verify_version(base, published, sums, part, model)
            if checked_fraction < 0.9:
                report_progress(
                    f"farm limits leave {1 - checked_fraction:.0%} of {model.name} for the audit to check"
                )
            digests = {item[model.model_id] for item in held if model.model_id in item}
            expected_digest = blake3(published.tobytes()).digest()
            if any(version == part.version and digest != expected_digest for version, digest in digests):
                raise JoulefedError(f"a gateway's values differ from version {part.version} of {model.name}")
        return summary

    async def run_audit(self) -> dict[str, int]:
        """Audit the stored log, and raise JoulefedError unless it is clean."""
        report_progress("auditing")
        report = await audit_cluster(self.client_config)
        if report.violation_count:
            raise JoulefedError(
                f"the audit found {report.violation_count} violations: {report.violations[:3]}"
            )
        return {"round_count": report.round_count, "violation_count": report.violation_count}


@asynccontextmanager
async def start_testbed(
    options: argparse.Namespace, settings: RoundSettings, model: ModelSettings, default_partition_count: int
) -> AsyncIterator[Testbed]:
    """Start a paused cluster and idle generator processes."""
    partition_count = options.partitions or default_partition_count
    replica_cores, generator_cores = divide_cores(
        options.cores, 1 if options.share_cores else options.replicas
    )
    if options.share_cores:
        replica_cores *= options.replicas
    cores_by_name = {f"replica-{number}": cores for number, cores in enumerate(replica_cores, 1)}
    with (
        create_links(list(cores_by_name), options.link_mbps, options.routed_links) as links,
        tempfile.TemporaryDirectory(prefix="joulefed-benchmark-") as temporary_directory,
        LocalCluster(
            options.data_dir or Path(temporary_directory),
            replace(settings, precision_bits=options.precision_bits or settings.precision_bits),
            replica_count=options.replicas,
            partition_count=partition_count,
            model=model,
            zones=assign_zones(cores_by_name),
            hosts={name: link.host for name, link in links.items()},
            command_prefixes={
                name: [*link.command_prefix, *build_pinning_prefix(cores_by_name[name])]
                for name, link in links.items()
            },
            start_paused=True,
            worker_process_count=options.worker_processes,
            commit_interval_s=options.commit_interval or choose_commit_interval(partition_count),
        ) as cluster,
        mount_disk_images(cluster, getattr(options, "faults", ())) as disks,
    ):
        report_progress(
            f"starting {options.replicas} replicas of {cluster.client_config.partition_count} partitions"
        )
        cluster.start()
        async with _start_clients(cluster.client_config, generator_cores) as clients:
            issue_config = partial(
                _issue_gateway_config,
                cluster.authority.directory,
                cluster.client_config,
                cluster.directory / "clients",
            )
            limit_rate = partial(limit_link_rate, options.link_mbps, options.routed_links)
            injector = FaultInjector(cluster, clients[1], options, limit_rate, disks)
            yield Testbed(*clients, issue_config, cluster, cores_by_name, options.link_mbps, {}, injector)


_load_authority = cache(Authority)


def _issue_gateway_config(
    authority_directory: Path, config: ClientConfig, output_directory: Path, farm_id: str, gateway_id: str
) -> ClientConfig:
    """Each generator process calls this for its own gateways."""
    files = _load_authority(authority_directory).issue_certificate(
        output_directory / farm_id / gateway_id, Role.GATEWAY, gateway_id, farm_id=farm_id
    )
    return create_gateway_config(config.seed_membership, farm_id, files)


def write_remote_bundles(directory: Path, specification: ClusterSpecification) -> dict[str, str]:
    """Write the directory of a cluster that starts paused, and return each replica's configuration path."""
    deployment = Deployment.create(directory, specification)
    paths = {item.name: deployment.get_replica_config_path(item.name) for item in specification.all_replicas}
    for path in paths.values():
        save_config(path, replace(load_config(path, ReplicaConfig), start_paused=True))
    return {name: str(path) for name, path in paths.items()}


@asynccontextmanager
async def connect_testbed(directory: Path) -> AsyncIterator[Testbed]:
    """Start idle generator processes for the running replicas of `write_remote_bundles`."""
    deployment = Deployment(directory)
    config = load_config(deployment.get_client_config_path(), ClientConfig)
    with tempfile.TemporaryDirectory(prefix="joulefed-benchmark-") as output_directory:
        issue_config = partial(
            _issue_gateway_config, deployment.authority.directory, config, Path(output_directory)
        )
        async with _start_clients(config, sorted(os.sched_getaffinity(0))) as clients:
            yield Testbed(*clients, issue_config, None, {})


@asynccontextmanager
async def _start_clients(
    config: ClientConfig, cores: list[int]
) -> AsyncIterator[tuple[ClientConfig, OperatorClient, GeneratorPool]]:
    """This process also moves to `cores`, so that its monitors take no time from a replica."""
    with ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores)
        generators = stack.enter_context(GeneratorPool(cores, len(cores)))
        async with OperatorClient(config, timeout_s=60.0) as operator:
            await operator.wait_until_ready(READY_TIMEOUT_S)
            yield config, operator, generators
