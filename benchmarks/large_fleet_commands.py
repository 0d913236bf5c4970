"""The operator's commands and the dashboard on a cluster with groups and very many gateways.

`cluster init` and `gateway enroll` write every bundle. Each gateway then connects once over TLS, declares
itself and reports its sensors. A few hundred stay connected, and make the rounds. Each command is a new
process. A *stall* is the slowest reply of any worker, while the command ran, to a request that needs no work.
"""

import argparse
import asyncio
import json
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from functools import partial
from pathlib import Path

import aiohttp
import psutil
from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, ReplicaConfig, load_config, save_config
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.local import LOOPBACK_HOST
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import JoulefedError, UnavailableError, translate_errors
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.membership import Group
from joulefed.protocol.outcomes import RoundPhase
from joulefed.runtime.http import create_session, send_http_request
from joulefed.supervisor.directory_lock import lock_data_directory
from joulefed.tls import create_client_context
from load.command_line import parse_count, report_progress, run_benchmark
from load.pool import GeneratorPool
from load.replica_faults import READY_TIMEOUT_S, assign_zones
from load.resources import list_process_tree, measure_peak_rss
from load.visiting_gateways import (
    GATEWAY_ID,
    SENSORS_PER_FARM,
    VisitingGateway,
    create_gateways,
    get_farm_id,
)

COMMAND = (sys.executable, "-m", "joulefed")
CHECKED_REVOCATION_COUNT = 100
PROBE_INTERVAL_S = 0.02
REQUEST_TIMEOUT_S = 60.0
DASHBOARD_QUERIES = ("status", "replicas", "rounds", "fleet", "batteries", "comparisons")
PENDING_TEXT = b"Reading round"
PHASES = ("healthy", "rounds", "revocations", "group_down", "group_frozen", "renewal", "restore")


class Cluster:
    """The replicas of a cluster directory, each running in its own bundle."""

    def __init__(self, directory: Path) -> None:
        self.deployment = Deployment(directory)
        self.config_path = self.deployment.get_client_config_path()
        self.config = load_config(self.config_path, ClientConfig)
        self.membership = self.deployment.specification.membership
        self.names = [member.name for member in self.membership.all_members]
        self.processes: dict[str, subprocess.Popen] = {}

    def start_replicas(self) -> None:
        for name in set(self.names) - set(self.processes):
            path = self.deployment.get_replica_config_path(name)
            command = [*COMMAND, "coordinator", "run", "--stop-on-stdin-close", "--config", path]
            with path.with_name("replica.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=log, stderr=log, start_new_session=True
                )

    def kill_replicas(self, names: frozenset[str] | None = None) -> None:
        for name in names or list(self.processes):
            with self.processes.pop(name) as process:
                os.killpg(process.pid, signal.SIGKILL)
            with lock_data_directory(self.get_data_directory(name), READY_TIMEOUT_S):
                pass

    @contextmanager
    def freeze_replicas(self, names: frozenset[str]) -> Iterator[None]:
        frozen = {name: self.processes.pop(name) for name in names}
        try:
            for process in frozen.values():
                os.killpg(process.pid, signal.SIGSTOP)
            yield
        finally:
            for process in frozen.values():
                os.killpg(process.pid, signal.SIGCONT)
            self.processes |= frozen

    def get_data_directory(self, name: str) -> Path:
        return self.deployment.get_replica_config_path(name).with_name("data")

    def choose_lost_group(self) -> Group:
        voter_names = {member.name for member in self.membership.members}
        return min(self.membership.groups, key=lambda group: len(group.replica_names & voter_names))

    def list_farms_outside(self, group: Group, farm_count: int) -> list[int]:
        count = self.membership.partition_count
        partitions = (compute_partition(get_farm_id(index), count) for index in range(farm_count))
        return [index for index, partition in enumerate(partitions) if partition not in group.partitions]

    def list_worker_urls(self) -> list[str]:
        return [
            address.get_worker_url(partition)
            for partition in range(self.membership.partition_count)
            for address in self.membership.select_partition(partition).addresses
            if address.name in self.processes
        ]


@asynccontextmanager
async def measure_operation(label: str, cluster: Cluster | None = None) -> AsyncIterator[dict]:
    """Yield a dictionary, which gets the duration and the longest stall of a worker."""
    figures: dict = {}

    async def probe_worker(session: aiohttp.ClientSession, url: str) -> None:
        while True:
            started_at_s = time.monotonic()
            with suppress(UnavailableError):
                await send_http_request(session, f"{url}/probe", REQUEST_TIMEOUT_S)
            figures["stall_s"] = max(figures.get("stall_s", 0), round(time.monotonic() - started_at_s, 2))
            await asyncio.sleep(PROBE_INTERVAL_S)

    async with aiohttp.ClientSession() if cluster is None else open_owner_session(cluster) as session:
        urls = [] if cluster is None else await list_owner_urls(cluster, session)
        probes = [asyncio.create_task(probe_worker(session, url)) for url in urls]
        started_at_s = time.monotonic()
        yield figures
        figures["duration_s"] = round(time.monotonic() - started_at_s, 2)
        for probe in probes:
            probe.cancel()
    report_progress(f"{label}: {json.dumps(figures)}")


def open_owner_session(cluster: Cluster) -> aiohttp.ClientSession:
    return create_session(create_client_context(cluster.config.tls))


async def list_owner_urls(cluster: Cluster, session: aiohttp.ClientSession) -> list[str]:
    """Return the workers that own a partition, and those of partition 0, which answer the operator."""
    first_urls = {address.get_worker_url(0) for address in cluster.membership.addresses}
    urls = []
    for url in cluster.list_worker_urls():
        status, content = await send_http_request(session, f"{url}/health", REQUEST_TIMEOUT_S)
        if url in first_urls or (status == 200 and json.loads(content)["is_owner"]):
            urls.append(url)
    return urls


async def time_command(label: str, arguments: list, cluster: Cluster | None = None) -> dict:
    """Return the figures of one run, and the end of its standard error if its exit code is not 0."""
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
        async with measure_operation(label, cluster) as figures:
            process = subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=output, stderr=errors)
            peak_bytes = 0
            while process.poll() is None:
                with suppress(psutil.Error, OSError):
                    peak_bytes = max(peak_bytes, measure_peak_rss([psutil.Process(process.pid)]))
                await asyncio.sleep(0.05)
            figures |= {"peak_mb": peak_bytes // 10**6, "output_bytes": output.tell()}
            if process.returncode:
                errors.seek(0)
                figures |= {"exit_code": process.returncode, "error": errors.read().decode()[-200:]}
    return figures


def list_commands(cluster: Cluster, round_id: int, farm: int, directory: Path) -> dict[str, list]:
    """Return the arguments by label. The gateway of `farm` ends up revoked and enrolled again."""
    sensor = f"sensor-{farm}-0"
    queries = {
        "status": "status",
        "doctor": "doctor",
        "fleet gateways": "fleet gateways",
        "fleet batteries": "fleet batteries",
        "rounds": "rounds",
        "rounds --round": f"rounds --round {round_id}",
        "explain": f"explain {sensor}",
        "explain --round": f"explain {sensor} --round {round_id}",
        "explain --round --farm": f"explain {sensor} --round {round_id} --farm {get_farm_id(farm)}",
        "farm quarantine": f"farm quarantine {get_farm_id(farm)}",
        "farm release": f"farm release {get_farm_id(farm)}",
        "fleet export": f"fleet export --force {directory / 'export'}",
        "audit": "audit",
        "cluster backup": f"cluster backup {directory / 'backup'}",
    }
    gateway = f"--farm {get_farm_id(farm)} --gateway {GATEWAY_ID}"
    inventory_path = directory / "sensors.csv"
    inventory_path.write_text(f"farm_id,sensor_id\n{get_farm_id(farm + 1)},imported\n")
    changes = {
        "certificate list": "certificate list",
        "gateway revoke": f"gateway revoke {gateway}",
        "gateway enroll": f"gateway enroll {gateway}",
        "sensor import": f"sensor import {inventory_path} --sensor-directory {directory / 'sensors'}",
        "certificate renew": "certificate renew",
    }
    commands = {label: [*text.split(), "--config", cluster.config_path] for label, text in queries.items()}
    cluster_option = ("--cluster", cluster.deployment.directory)
    return commands | {label: [*text.split(), *cluster_option] for label, text in changes.items()}


@contextmanager
def run_dashboard(cluster: Cluster) -> Iterator[tuple[str, psutil.Process]]:
    command = [*COMMAND, "dashboard", "--port=0", "--config", cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip(), psutil.Process(process.pid)
        finally:
            process.terminate()


async def time_requests(cluster: Cluster, round_id: int, farm: int, pattern: str) -> dict[str, dict]:
    """Time each query of the dashboard's page, and one scrape of every worker."""
    results = {}
    queries = (*DASHBOARD_QUERIES, f"sensors?sensor_id=sensor-{farm}-0", f"round?id={round_id}")
    with run_dashboard(cluster) as (url, process):
        for query in queries:
            label = f"dashboard {query.partition('?')[0]}"
            if not re.search(pattern, label):
                continue
            async with aiohttp.ClientSession() as session, measure_operation(label, cluster) as figures:
                content = PENDING_TEXT
                while PENDING_TEXT in content:  # The page also asks again.
                    status, content = await send_http_request(session, f"{url}api/{query}", REQUEST_TIMEOUT_S)
                figures |= {"peak_mb": measure_peak_rss([process]) // 10**6, "output_bytes": len(content)}
                if status != 200:
                    figures["error"] = content.decode()[-200:]
            results[label] = figures
    if re.search(pattern, "metrics"):
        async with open_owner_session(cluster) as session, measure_operation("metrics", cluster) as figures:
            for url in cluster.list_worker_urls():
                status, content = await send_http_request(session, f"{url}/metrics", REQUEST_TIMEOUT_S)
                if status != 200:
                    figures["error"] = content.decode()[-200:]
        results["metrics"] = figures
    return results


class Run:
    def __init__(
        self, options: argparse.Namespace, cluster: Cluster, client: OperatorClient, pool: GeneratorPool
    ) -> None:
        self._options = options
        self._cluster = cluster
        self._client = client
        self._pool = pool
        self._revoked_farms: list[int] = []  # A sample.
        self._directory = cluster.deployment.directory.parent
        self._step = max(options.gateways // options.active_gateways, 1)
        farms = cluster.list_farms_outside(cluster.choose_lost_group(), options.gateways)
        self._queried_farm = next(index for index in farms if index % self._step)  # It is not active.

    async def publish_round(self) -> float:
        """Return the delay of one round of the active gateways."""
        round_id = (await self._client.pause()).round_id + 1
        working = self._pool.call_actors(VisitingGateway.take_part, round_id, self._step)
        await asyncio.gather(working, self._open_round(round_id))
        (summary,) = await self._client.list_rounds(1)
        if summary.phase is not RoundPhase.PUBLISHED:
            raise JoulefedError(f"round {round_id} was not published: {summary}")
        report_progress(f"round {round_id} was published after {summary.publish_delay_s:.2f} s")
        return round(summary.publish_delay_s, 2)

    async def _open_round(self, round_id: int) -> None:
        await self._client.resume(0.0)
        while (await self._client.get_status(include_replicas=False)).round_id < round_id:
            await asyncio.sleep(0.1)
        await self._client.pause()

    async def fill_cluster(self) -> dict:
        async with measure_operation("connecting every gateway") as figures:
            await self._pool.call_actors(VisitingGateway.visit_cluster)
        for _ in range(self._options.rounds):
            await self.publish_round()
        return figures

    async def measure_healthy(self) -> dict:
        await self._pool.call_actors(VisitingGateway.disconnect)
        round_id = (await self._client.get_status(include_replicas=False)).round_id
        farm, pattern = self._queried_farm, self._options.only
        results = await time_requests(self._cluster, round_id, farm, pattern)
        for label, arguments in list_commands(self._cluster, round_id, farm, self._directory).items():
            if re.search(pattern, label):
                results[label] = await time_command(label, arguments, self._cluster)
        return results

    async def measure_rounds(self) -> dict:
        """Alternate rounds without any command, and rounds while `fleet gateways` runs again and again."""
        arguments = ["fleet", "gateways", "--config", self._copy_client_bundle()]

        async def repeat_command() -> None:
            while not is_finished:
                await time_command("fleet gateways, beside a round", arguments)

        await self.publish_round()  # The gateways connect.
        delays_s = {"alone": [], "with_command": []}
        for _ in range(self._options.repeats):
            delays_s["alone"].append(await self.publish_round())
            is_finished = False
            commands = asyncio.create_task(repeat_command())
            await asyncio.sleep(0.5)  # The command has started.
            delays_s["with_command"].append(await self.publish_round())
            is_finished = True
            await commands
        return delays_s

    def _copy_client_bundle(self) -> Path:
        """Outside the cluster directory, a command spends its time on the cluster."""
        directory = self._directory / "operator"
        shutil.copytree(self._cluster.config_path.parent, directory, dirs_exist_ok=True)
        return directory / self._cluster.config_path.name

    async def measure_revocations(self) -> dict:
        """Revoke `--revocations` gateways with one command, then one more, and publish a round."""
        inactive = [index for index in range(self._options.gateways) if index % self._step]
        last_farm, *farms = inactive[-self._options.revocations - 1 :]
        option = ["--cluster", self._cluster.deployment.directory]
        listing = await asyncio.to_thread(
            subprocess.check_output, [*COMMAND, "certificate", "list", "--json", *option]
        )
        farm_ids = set(map(get_farm_id, farms))
        serials = [row["serial"] for row in json.loads(listing)["certificates"] if row["farm_id"] in farm_ids]
        gateway = ["--farm", get_farm_id(last_farm), "--gateway", GATEWAY_ID]
        commands = {
            "certificate revoke": ["certificate", "revoke", *serials, *option],
            "gateway revoke": ["gateway", "revoke", *gateway, *option],
        }
        results = {label: await time_command(label, item, self._cluster) for label, item in commands.items()}
        self._revoked_farms = farms[:: math.ceil(len(farms) / CHECKED_REVOCATION_COUNT)]
        await self._check_refusals()
        await self.publish_round()
        return results | {"round_delay_s": await self.publish_round()}

    async def _check_refusals(self) -> None:
        for gateway in create_gateways(self._cluster.deployment.directory, self._revoked_farms):
            await gateway.require_refusal()

    async def measure_group_down(self) -> dict:
        await self._pool.call_actors(VisitingGateway.disconnect)
        self._cluster.kill_replicas(self._cluster.choose_lost_group().replica_names)
        await self._client.get_available_fleet()  # It returns once the other partitions have owners.
        results = await self.measure_healthy()
        self._cluster.start_replicas()
        await self._client.wait_until_ready(READY_TIMEOUT_S)
        await self._check_refusals()
        return results

    async def measure_group_frozen(self) -> dict:
        """Unlike a killed replica, a frozen one refuses no connection, so each request to it times out."""
        await self._pool.call_actors(VisitingGateway.disconnect)
        with self._cluster.freeze_replicas(self._cluster.choose_lost_group().replica_names):
            await self._client.get_available_fleet()
            results = await self.measure_healthy()
        await self._client.wait_until_ready(READY_TIMEOUT_S)
        return results

    async def measure_renewal(self) -> dict:
        """Renew every certificate, and then revoke a gateway, which reads the renewals."""
        await self._pool.call_actors(VisitingGateway.disconnect)
        option = ["--cluster", self._cluster.deployment.directory]
        renewal = ["certificate", "renew", "--within-days=730", "--validity-days=1000", *option]
        gateway = ["--farm", get_farm_id(self._queried_farm), "--gateway", GATEWAY_ID]
        commands = {
            "certificate renew, all": renewal,
            "certificate renew, none": renewal,
            "gateway revoke": ["gateway", "revoke", *gateway, *option],
        }
        return {label: await time_command(label, item, self._cluster) for label, item in commands.items()}

    async def measure_restore(self) -> dict:
        """Lose every disk, and restore a new backup, until the cluster serves again."""
        await self._pool.call_actors(VisitingGateway.disconnect)
        cluster, backup = self._cluster, self._directory / "backup"
        await time_command("cluster backup", ["cluster", "backup", backup, "--config", cluster.config_path])
        cluster.kill_replicas()
        results = {}
        for name in cluster.names:
            shutil.rmtree(cluster.get_data_directory(name))
            path = cluster.deployment.get_replica_config_path(name)
            results[name] = await time_command(
                "cluster restore", ["cluster", "restore", backup, "--config", path]
            )
        async with measure_operation("start after the restore") as results["start"]:
            cluster.start_replicas()
            await self._client.wait_until_ready(READY_TIMEOUT_S)
        arguments = ["certificate", "revoke", "--cluster", cluster.deployment.directory]
        results["certificate revoke"] = await time_command("completing the restore", arguments, cluster)
        results |= await time_requests(cluster, 0, 0, "metrics|rounds")
        await self._check_refusals()
        return results | {"round_delay_s": await self.publish_round()}


async def create_cluster(directory: Path, options: argparse.Namespace, stack: ExitStack) -> dict:
    """Write the cluster directory, and return the figures of enrolling every gateway."""
    zones = assign_zones(f"replica-{number}" for number in range(1, options.replicas + 1)).values()
    addresses = [
        f"{LOOPBACK_HOST}:{stack.enter_context(reserve_ports(LOOPBACK_HOST))}@{zone}" for zone in zones
    ]
    quorum = options.active_gateways  # One group's active gateways suffice.
    sizes = [f"--sensors={SENSORS_PER_FARM * options.gateways}", f"--quorum={quorum}"]
    replicas = [f"--replica={address}" for address in addresses]
    run_command = partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)
    run_command([*COMMAND, "cluster", "init", directory, *replicas, *sizes])
    for path in directory.glob("replicas/*/replica.toml"):
        save_config(path, replace(load_config(path, ReplicaConfig), start_paused=True))
        run_command([*COMMAND, "cluster", "bootstrap", "--config", path])
    rows = (f"{get_farm_id(index)},{GATEWAY_ID}\n" for index in range(options.gateways))
    path = directory.with_name("gateways.csv")
    path.write_text("farm_id,gateway_id\n" + "".join(rows))
    return await time_command("gateway enroll, all", ["gateway", "enroll", path, "--cluster", directory])


def reserve_stored_ports(deployment: Deployment, stack: ExitStack) -> None:
    """Hold the port before each replica's first, as `reserve_ports` did in the run that chose them."""
    for address in deployment.specification.all_replicas:
        with translate_errors(OSError, f"another cluster uses the ports of {address.name}"):
            stack.enter_context(socket.socket()).bind((address.host, address.port - 1))


async def measure_commands(options: argparse.Namespace) -> dict:
    results = {}
    with ExitStack() as stack:
        root = options.data_dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory = root.absolute() / "cluster"
        if directory.exists():
            reserve_stored_ports(Deployment(directory), stack)
        else:
            results["gateway enroll, all"] = await create_cluster(directory, options, stack)
        cluster = Cluster(directory)
        stack.callback(cluster.kill_replicas)
        cluster.start_replicas()
        cores = sorted(os.sched_getaffinity(0))
        pool = stack.enter_context(GeneratorPool(cores, math.ceil(len(cores) / 2)))
        await pool.create_actors(partial(create_gateways, directory), list(range(options.gateways)))
        async with OperatorClient(cluster.config, REQUEST_TIMEOUT_S) as client:
            run = Run(options, cluster, client, pool)
            if (await client.wait_until_ready(READY_TIMEOUT_S)).gateway_count < options.gateways:
                results["fill"] = await run.fill_cluster()
            for phase in options.phases:
                report_progress(f"== {phase}")
                results[phase] = await getattr(run, f"measure_{phase}")()
            trees = [list_process_tree(process.pid) for process in cluster.processes.values()]
            results["replica_peak_mb"] = max(map(measure_peak_rss, trees)) // 10**6
    return results


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=parse_count, default=75_000)
    parser.add_argument("--active-gateways", type=parse_count, default=300, help="those that make the rounds")
    parser.add_argument("--replicas", type=int, choices=range(6, 31), default=6, metavar="6..30")
    parser.add_argument("--rounds", type=parse_count, default=12, help="to publish before the commands")
    parser.add_argument("--repeats", type=parse_count, default=3, help="of the phase `rounds`")
    parser.add_argument("--revocations", type=parse_count, default=10_000)
    parser.add_argument("--phases", nargs="*", choices=PHASES, default=PHASES)
    parser.add_argument("--only", default="", metavar="PATTERN", help="time only the matching commands")
    parser.add_argument("--data-dir", type=Path, help="keep the cluster here, and reuse it in a later run")
    run_benchmark(parser, measure_commands)
