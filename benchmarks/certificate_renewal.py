"""Gateway processes with short-lived certificates are renewed while they train.

Each gateway has a farm with one sensor. The first is revoked before the renewal. The second is offline until
its certificate has expired. The third loses power while it writes the new one, and returns with the second.
After the expiry every replica restarts, so that each gateway must present a certificate again. Finally the
quorum is raised to all unrevoked gateways, and a published round shows that each of them still trains.
"""

import argparse
import asyncio
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import JoulefedError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.series import Readings
from joulefed.learning.wetness import CHANNEL_NAMES
from joulefed.protocol.identity import Role
from joulefed.protocol.outcomes import RoundPhase
from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.daemons import run_daemon

HOST = "127.0.0.1"
TIMEOUT_S = 300.0
# Leaves half of the temporary file, as unsynced data would after a power loss.
POWER_LOSS_HOOK = """
import os, signal
def replace_file(source, target, replace=os.replace):
    if str(target).endswith("certificate.pem"):
        os.truncate(source, os.path.getsize(source) // 2)
        os.kill(os.getpid(), signal.SIGKILL)
    replace(source, target)
os.replace = replace_file
"""


def run_command(*arguments):
    result = subprocess.run(
        [sys.executable, "-m", "joulefed", *map(str, arguments)], capture_output=True, text=True
    )
    if result.returncode:
        raise JoulefedError(f"{arguments[:2]} failed: {result.stderr or result.stdout}")
    return result.stdout


def ship_gateways(deployment, gateway_count, lifetime_s):
    """Return the configuration path of a copy of each gateway's bundle."""
    directory, farm_ids = deployment.directory.parent, [f"farm-{index}" for index in range(gateway_count)]
    fields = {"gateway_id": "shed", "listen_port": 0, "core_count": 1, "job_cpu_s": 0.2}
    bundles = deployment.enroll_gateways([{"farm_id": farm_id, **fields} for farm_id in farm_ids])
    inventory = directory / "sensors.csv"
    inventory.write_text("farm_id,sensor_id,plot_id\n" + "".join(f"{name},s,p\n" for name in farm_ids))
    options = ("--mqtt", "--cluster", deployment.directory, "--sensor-directory", directory / "sensors")
    run_command("sensor", "import", inventory, f"--gateway-uri=coap://{HOST}", *options)
    times_s, generator = int(time.time()) + 3600 * np.arange(-240, 0), np.random.default_rng(1)
    for bundle in bundles:
        data_directory = load_config(bundle.config, GatewayConfig).data_directory
        with FarmStore(data_directory) as farm, ReadingsStore(data_directory, CHANNEL_NAMES, 2**30) as store:
            farm.add_observations(("p", int(time_s), generator.integers(2)) for time_s in times_s[48::48])
            store.import_readings({"s": Readings(times_s, generator.uniform((12, 70), (30, 100), (240, 2)))})
    for bundle in bundles:
        deployment.authority.issue_certificate(
            bundle.config.parent,
            Role.GATEWAY,
            "shed",
            farm_id=bundle.farm_id,
            validity_days=lifetime_s / 86400,
        )
    return [
        shutil.copytree(item.config.parent, directory / item.farm_id) / "gateway.toml" for item in bundles
    ]


async def wait_for_certificates(operator, gateway_count, after_unix_s):
    """Return the seconds until `gateway_count` gateways use a certificate that outlasts `after_unix_s`."""
    started_at_s = time.monotonic()
    async with asyncio.timeout(TIMEOUT_S):
        while gateway_count > sum(
            (farm.gateways[0].certificate_expiry_unix_s or 0) > after_unix_s
            for farm in (await operator.get_fleet()).farms
        ):
            await asyncio.sleep(0.2)
    return time.monotonic() - started_at_s


async def wait_for_published_round(operator, quorum):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            (summary,) = await operator.list_rounds(1)
            if summary.phase is RoundPhase.PUBLISHED and summary.quorum >= quorum:
                return summary
            await asyncio.sleep(0.2)


async def measure_renewal(options):
    count = options.gateways
    if count < 4:
        raise JoulefedError(f"--gateways={count} is below 4")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def start_daemon(role, path, environment=None):
            return stack.enter_context(
                run_daemon((role, "run", "--config", path), path.with_suffix(".log"), environment)
            )

        addresses = [
            f"--replica={HOST}:{stack.enter_context(reserve_ports(HOST))}" for _ in range(options.replicas)
        ]
        settings = (f"--quorum={count - 3}", f"--period-s={options.period}", f"--deadline-s={options.period}")
        run_command("cluster", "init", directory / "cluster", f"--sensors={count}", *settings, *addresses)
        deployment = Deployment(directory / "cluster")
        cluster, config = (
            ("--cluster", deployment.directory),
            ("--config", deployment.get_client_config_path()),
        )
        replica_paths = sorted(deployment.directory.glob("replicas/*/replica.toml"))
        for path in replica_paths:
            run_command("cluster", "bootstrap", "--config", path)
        replicas = [start_daemon("coordinator", path) for path in replica_paths]
        (directory / "sitecustomize.py").write_text(POWER_LOSS_HOOK)

        async with OperatorClient(load_config(config[1], ClientConfig)) as operator:
            await operator.wait_until_ready(TIMEOUT_S)
            paths = ship_gateways(deployment, count, options.lifetime)
            expiry_unix_s = time.time() + options.lifetime
            gateways = [
                start_daemon("gateway", path, {"PYTHONPATH": str(directory)} if index == 2 else None)
                for index, path in enumerate(paths)
            ]
            await wait_for_certificates(operator, count, 0)
            run_command("gateway", "revoke", "--farm=farm-0", "--gateway=shed", *cluster)
            gateways[1].terminate()
            first = await wait_for_published_round(operator, count - 3)
            run_command("certificate", "renew", *cluster)
            renewal_s = await wait_for_certificates(operator, count - 3, expiry_unix_s)
            report_progress(f"renewed {expiry_unix_s - time.time():.0f} s before the expiry")
            await asyncio.sleep(max(expiry_unix_s - time.time(), 0) + options.period)
            rounds = [item for item in await operator.list_rounds(1000) if item.round_id > first.round_id]

            for path, process in zip(replica_paths, replicas, strict=True):
                process.terminate()
                process.wait()
                start_daemon("coordinator", path)
                await operator.wait_until_ready(TIMEOUT_S)
            for path in paths[:3]:
                start_daemon("gateway", path)
            return_s = await wait_for_certificates(operator, count - 1, expiry_unix_s)
            run_command("settings", f"quorum={count - 1}", *config)
            last = await wait_for_published_round(operator, count - 1)
        report_progress(run_command("fleet", "gateways", *config) + run_command("audit", *config))
        is_renewed = ["certificate_renewed" in path.with_suffix(".log").read_text() for path in paths]
        return {
            "renewed_count": sum(is_renewed[1:]),
            "is_revoked_gateway_renewed": is_renewed[0],
            "has_lost_power": gateways[2].poll() is not None,
            "exited_gateway_count": sum(process.poll() is not None for process in gateways[3:]),
            "renewal_s": renewal_s,
            "expired_return_s": return_s,
            "round_count": len(rounds),
            "published_count": sum(item.phase is RoundPhase.PUBLISHED for item in rounds),
            "last_update_count": last.update_count,
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=parse_count, default=51, help="including the revoked one")
    parser.add_argument("--replicas", type=int, choices=(1, 3), default=3)
    parser.add_argument("--lifetime", type=parse_duration, default=120.0, help="of the first certificates")
    parser.add_argument("--period", type=parse_duration, default=10.0, help="seconds between rounds")
    run_benchmark(parser, measure_renewal)
