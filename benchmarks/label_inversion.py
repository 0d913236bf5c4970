"""Recover scouting results from the coordinator's log: on release 0.1.0, and after upgrading it.

Real processes. The sensors stay on the release, and half of them train locally. The upgrade replaces every
label with a new one, because what the release has disclosed stays known.
"""

import argparse
import asyncio
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, chdir
from pathlib import Path

import numpy as np

from joulefed.audit.auditor import RemoteLog
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config
from joulefed.coordinator.log.payloads import read_segment
from joulefed.coordinator.log.replay import list_log
from joulefed.deployment.ports import reserve_ports
from joulefed.deployment.sensors.sensor_files import SensorFiles
from joulefed.learning.block_sums import decode_block_sums
from joulefed.learning.blocks import ModelSlice
from joulefed.storage.refs import BlobKind
from load.daemons import run_daemon
from quality.farm_processes import wait_for_rounds
from quality.plots import TRAINER

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from tests.support.inversion import compute_accuracy_limit, create_plot, estimate_labels

LABELS_PER_PLOT = 24
TIME_SCALE = 50.0
REPLICA = ("--config", "cluster/replicas/replica-1/replica.toml")
GATEWAY = ("--config", "cluster/gateways/farm/shed/gateway.toml")


def run_command(environment: dict | None, *arguments: str, rows: list | None = None) -> None:
    if rows:
        with Path(arguments[-1]).open("w", newline="") as file:
            csv.writer(file).writerows(rows)
    subprocess.run(
        [sys.executable, "-m", "joulefed", *arguments], env=environment, check=True, stdout=subprocess.DEVNULL
    )


def enroll_farm(release: dict, plots: dict, port: int) -> None:
    options = f"--sensors {len(plots)} --quorum 1 --period-s 30 --deadline-s 30 --replica 127.0.0.1:{port}"
    run_command(release, "cluster", "init", "cluster", *options.split())
    run_command(release, "cluster", "bootstrap", *REPLICA)
    options = f"--cluster cluster --farm farm --gateway shed --listen-port {port + 12} --job-cpu-s 3"
    run_command(release, "gateway", "enroll", *options.split())
    for path in (Path(REPLICA[1]), Path(GATEWAY[1])):
        path.write_text(path.read_text().replace("time_scale = 1.0", f"time_scale = {TIME_SCALE}"))
    with Path("readings.csv").open("w", newline="") as file:
        rows = [
            (name, time_s, *values)
            for name, (readings, _) in plots.items()
            for time_s, values in zip(*readings, strict=True)
        ]
        csv.writer(file).writerows([("sensor_id", "time", *TRAINER.channel_names), *rows])
    costs_j = (0.0001, 100)  # A local job is either the cheapest and fastest option, or unaffordable.
    rows = [("sensor_id", "train_s", "wake_window_s", "goodput_bps", "train_j")]
    rows += [(name, 0.01, 0.02, 10**8, costs_j[index % 2]) for index, name in enumerate(plots)]
    run_command(release, "sensor", "import", *GATEWAY, "--readings", "readings.csv", "sensors.csv", rows=rows)


def import_labels(environment: dict | None, plots: dict, random: np.random.Generator) -> dict:
    labels = {name: random.integers(0, 2, LABELS_PER_PLOT) for name in plots}
    rows = [
        (name, *row)
        for name, (_, times_s) in plots.items()
        for row in zip(times_s, labels[name], strict=True)
    ]
    command = ("gateway", "observations", "import", *GATEWAY, "labels.csv")
    run_command(environment, *command, rows=[("plot_id", "time", "value"), *rows])
    return labels


async def invert_log(operator: OperatorClient, round_ids: range, plots: dict, labels: dict) -> dict:
    log, batches, blocks_seen = RemoteLog(operator), [], set()
    issued = {
        name: np.frombuffer(SensorFiles(Path("sensors"), "farm").find_config(name).blocks, "<u4")
        for name in plots
    }
    view = await log.read_view()
    for ref in await list_log(
        log.read_blob,
        view.heads[0].position.newest,
        lambda ref: ref.round_id >= round_ids.start,
        stop_at_checkpoint=False,
    ):
        if ref.kind is BlobKind.SEGMENT and ref.round_id in round_ids:
            for accepted in (await read_segment(log.read_blob, ref)).batches:
                blocks, weights, sums = decode_block_sums(accepted.batch, view.control.model.layout)
                blocks_seen.update(blocks.tolist())
                _, base = await operator.fetch_model(accepted.batch.base_version)
                members = accepted.batch.members
                slices = {item.sensor_id: np.intersect1d(issued[item.sensor_id], blocks) for item in members}
                bases = {name: ModelSlice(rows, base[rows]) for name, rows in slices.items()}
                batches.append((bases, sums[0] * len(members) / weights[0]))
    estimates = estimate_labels(TRAINER, plots, batches)
    is_correct = np.array([(values > 0.5) == labels[name] for name, values in estimates.items()])
    return {
        "round_count": len(round_ids),
        "local_update_count": sum(name in bases for bases, _ in batches for name in list(plots)[::2]),
        "inverted_update_count": sum(len(bases) for bases, _ in batches),
        "block_count": len(blocks_seen),
        "label_count": is_correct.size,
        "recovered_count": int(is_correct.sum()),
        "allowed_count": int(compute_accuracy_limit(is_correct.size) * is_correct.size),
    }


async def run_gateway(operator: OperatorClient, environment: dict | None, round_count: int) -> range:
    with run_daemon(("gateway", "run", *GATEWAY), Path("gateway.log"), environment):
        await operator.wait_until_ready()
        first_round_id = (await operator.list_rounds(1))[0].round_id + 1
        await operator.resume(0.0)
        while not (await wait_for_rounds(operator, 1))[0].update_count:
            pass
        await wait_for_rounds(operator, round_count)
        return range(first_round_id, (await operator.pause()).round_id + 1)


async def run_experiment(options: argparse.Namespace, stack: ExitStack) -> None:
    release, random = (
        os.environ | {"PYTHONPATH": str(options.release_source)},
        np.random.default_rng(options.seed),
    )
    plots = {
        f"p{index}": create_plot(random, LABELS_PER_PLOT + 1, int(time.time()))
        for index in range(options.plots)
    }
    enroll_farm(release, plots, stack.enter_context(reserve_ports("127.0.0.1")))
    for name in plots:
        stack.enter_context(
            run_daemon(
                ("sensor", "run", "--config", f"sensors/farm/{name}.toml"), Path("sensors.log"), release
            )
        )
    async with OperatorClient(
        load_config(Path("cluster/clients/operator/client.toml"), ClientConfig)
    ) as operator:
        with run_daemon(("coordinator", "run", *REPLICA), Path("replica.log"), release):
            old_labels = import_labels(release, plots, random)
            old_rounds = await run_gateway(operator, release, 4 * options.plots)
        with run_daemon(("coordinator", "run", *REPLICA), Path("replica.log")):
            await operator.wait_until_ready()
            print(
                json.dumps({"release": await invert_log(operator, old_rounds, plots, old_labels)}), flush=True
            )
            await operator.update_settings({"precision_bits": options.precision_bits})
            labels = import_labels(None, plots, random)
            rounds = await run_gateway(operator, None, options.rounds)
            published_block_count = int((await operator.fetch_model())[1].any(axis=1).sum())
            result = await invert_log(operator, rounds, plots, labels)
            print(json.dumps({"upgraded": result | {"published_block_count": published_block_count}}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release_source", type=os.path.abspath, help="the src directory of commit 7053786")
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument("--plots", type=int, default=24)
    parser.add_argument("--precision-bits", type=int, default=32, help="32 reveals the most")
    parser.add_argument("--seed", type=int, default=11)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), ExitStack() as stack:
        asyncio.run(run_experiment(options, stack))


if __name__ == "__main__":
    main()
