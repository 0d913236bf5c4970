"""Measure a trainer's delivery to a real gateway, its sandbox's cost per job, and four networks' memory.

`delivery --rate 1mbit` runs in a new network namespace, and slows its loopback interface.
"""

import argparse
import asyncio
import random
import statistics
import subprocess
import sys
import tempfile
import time
import zipfile
from contextlib import ExitStack, closing
from io import BytesIO
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import asdict

from joulefed.cli.output import print_json, print_table
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.trainer_packages import read_package
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.isolation.loading import load_trainer
from joulefed.isolation.sandbox import Sandbox
from joulefed.isolation.trainer import IsolatedTrainer, TrainerCode, get_private_trainer
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.labels import randomize_labels
from joulefed.learning.series import Observations, Readings
from joulefed.learning.trainer import compute_update
from joulefed.protocol.messages import FetchPackage
from joulefed.protocol.packages import MAX_PACKAGE_BYTES
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.runtime.logs import configure_logging

EXAMPLES = Path(__file__).resolve().parents[1] / "examples"
FROST_PATH = EXAMPLES / "frost/frost_risk.py"
NETWORK_PATH = EXAMPLES / "network/disease_network.py"
SETTINGS = {
    FROST_PATH: ModelSettings(trainer="frost_risk:FrostRiskTrainer", parameter_count=4, block_size=4),
    NETWORK_PATH: ModelSettings(trainer="disease_network:NetworkTrainer", parameter_count=496384),
}
DAY_COUNT = 34
MODEL_COUNT = 4
CORE_COUNT = 4
TBF_OPTIONS = ("burst", "4kb", "latency", "1s")


def time_job(trainer, weights) -> float:
    times_s = 900 * np.arange(DAY_COUNT * 96)
    phases = 2 * np.pi * times_s[:, None] / 86400 + np.arange(len(trainer.channel_names))
    readings = Readings(times_s, (30 + 10 * np.sin(phases)).astype(np.float32))
    days = np.arange(2, DAY_COUNT)
    observations = Observations(86400 * days, (days % 2).astype(np.float32))
    labels = randomize_labels(observations, "plot", bytes(32), 2.0, (0, 1))
    model_slice = ModelSlice(np.arange(len(weights), dtype=np.uint32), weights)
    start_s = time.perf_counter()
    compute_update(trainer, model_slice, readings, labels)
    return time.perf_counter() - start_s


def measure_jobs(job_count: int) -> list[dict]:
    """The variants take turns, so that a change in the machine's load affects all alike."""
    rows = []
    sandboxes = {"process": None, "Landlock": Sandbox(), "namespace": Sandbox(uses_landlock=False)}
    for path, settings in SETTINGS.items():
        sys.path.append(str(path.parent))
        trainers = {"none": load_trainer(settings)}
        weights = trainers["none"].initialize_weights()
        with ExitStack() as stack:
            start_times_s = {"none": 0.0}
            for name, sandbox in sandboxes.items():
                code = TrainerCode(path.parent, sandbox)
                trainers[name] = stack.enter_context(
                    closing(IsolatedTrainer(settings, code))
                ).load_attributes()
                start_s = time.perf_counter()
                trainers[name].start_process()
                start_times_s[name] = time.perf_counter() - start_s
            samples_s = [
                [time_job(trainer, weights) for trainer in trainers.values()] for _ in range(job_count)
            ]
        for name, times_s in zip(trainers, zip(*samples_s[1:], strict=True), strict=True):
            rows.append(
                {
                    "trainer": path.stem,
                    "isolation": name,
                    "job_p50_ms": 1000 * statistics.median(times_s),
                    "job_p99_ms": 1000 * float(np.percentile(times_s, 99)),
                    "further_process_ms": 1000 * start_times_s[name],
                }
            )
    return rows


def measure_memory(shares_torch: bool) -> dict:
    """Each model has a process per core and one for its forecast, and each process has run jobs."""
    code = TrainerCode(NETWORK_PATH.parent, Sandbox(), shares_torch)
    start_s = time.perf_counter()
    with ExitStack() as stack:
        for _ in range(MODEL_COUNT):
            trainer = stack.enter_context(closing(IsolatedTrainer(SETTINGS[NETWORK_PATH], code)))
            weights = trainer.load_attributes().initialize_weights()
            for index in range(CORE_COUNT):
                if index:
                    trainer.start_process()
                for _ in range(20):  # The newest process takes them.
                    time_job(trainer, weights)
            readings = Readings(3600 * np.arange(60), np.ones((60, 2), np.float32))
            model_slice = ModelSlice(np.arange(len(weights)), weights)
            get_private_trainer(trainer).predict_values(model_slice, readings, readings.times_s[-1:])
        processes = psutil.Process().children(recursive=True)
        return {
            "shares_torch": shares_torch,
            "process_count": len(processes),
            "proportional_set_mb": sum(process.memory_full_info().pss for process in processes) / 1e6,
            "duration_s": time.perf_counter() - start_s,
        }


class TimedBackhaul:
    def __init__(self, client: GatewayClient) -> None:
        self.fetch_times_s: list[float] = []  # Of each request for a package, and each reply.
        self._client = client

    async def send_request(self, request):
        times_s = self.fetch_times_s if isinstance(request, FetchPackage) else []
        times_s.append(time.monotonic())
        reply = await self._client.send_request(request)
        times_s.append(time.monotonic())
        return reply


def write_large_wheel(directory: Path, size_bytes: int) -> Path:
    content = BytesIO(read_package(FROST_PATH))
    with zipfile.ZipFile(content, "a") as archive:
        archive.writestr("table.bin", random.Random(0).randbytes(size_bytes - 8192))
    path = directory / "frost_risk.whl"
    path.write_bytes(content.getvalue())
    return path


async def deliver_package(directory: Path, path: Path, settings: ModelSettings, rate: str | None) -> dict:
    """The gateway's random delay before it fetches the catalog, at most 30 s, is not counted."""
    with LocalCluster(directory, RoundSettings(quorum=1), replica_count=1, start_paused=True) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready(120)
        command = [sys.executable, "-m", "joulefed", "model", "add", "new", "--trainer", path, "--quorum", 1]
        command += ["--parameter-count", settings.parameter_count, "--block-size", settings.block_size]
        start_s = time.monotonic()
        subprocess.check_output(map(str, [*command, "--config", cluster.client_config_path]))
        command_s = time.monotonic() - start_s
        if rate:
            subprocess.check_call(
                ["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", rate, *TBF_OPTIONS]
            )
        client_config = cluster.issue_gateway_config("farm", "shed")
        fields = {"farm_id": "farm", "gateway_id": "shed", "data_directory": directory / "shed"}
        config = GatewayConfig(**asdict(client_config), **fields, listen_port=0)
        async with GatewayClient(client_config, "farm") as client:
            backhaul = TimedBackhaul(client)
            gateway = Gateway(config, backhaul)
            task = asyncio.create_task(gateway.run())
            while not gateway.models.added:
                if task.done() or gateway.models.errors:
                    sys.exit(str(gateway.models.errors or task.exception()))
                await asyncio.sleep(0.005)
            ready_s = time.monotonic()
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
        if rate:
            subprocess.check_call(["tc", "qdisc", "del", "dev", "lo", "root"])
    return {
        "package": path.name,
        "size_kb": len(read_package(path)) / 1000,
        "command_s": command_s,
        "request_count": len(backhaul.fetch_times_s) // 2,
        "download_s": backhaul.fetch_times_s[-1] - backhaul.fetch_times_s[0],
        "start_s": ready_s - backhaul.fetch_times_s[-1],
    }


def measure_deliveries(wheel_bytes: int, rate: str | None) -> list[dict]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        packages = SETTINGS | {write_large_wheel(directory, wheel_bytes): SETTINGS[FROST_PATH]}
        return [
            asyncio.run(deliver_package(directory / str(index), path, settings, rate))
            for index, (path, settings) in enumerate(packages.items())
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=("delivery", "jobs", "memory"))
    parser.add_argument("--jobs", type=int, default=300)
    parser.add_argument("--wheel-bytes", type=int, default=MAX_PACKAGE_BYTES)
    parser.add_argument("--rate")
    parser.add_argument("--has-namespace", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    if arguments.rate and not arguments.has_namespace:
        script = 'ip link set lo up mtu 1500 && exec "$@" --has-namespace'
        sys.exit(subprocess.call(["unshare", "-rn", "sh", "-c", script, "sh", sys.executable, *sys.argv]))
    configure_logging()
    if arguments.measure == "jobs":
        rows = measure_jobs(arguments.jobs)
    elif arguments.measure == "memory":
        rows = [measure_memory(shares_torch) for shares_torch in (False, True)]
    else:
        rows = measure_deliveries(arguments.wheel_bytes, arguments.rate)
    if arguments.json:
        print_json({"rows": rows})
    else:
        cells = [
            [round(value, 2) if isinstance(value, float) else value for value in row.values()] for row in rows
        ]
        print_table(list(rows[0]), cells)


if __name__ == "__main__":
    main()
