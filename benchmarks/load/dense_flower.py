"""Dense rounds on Flower: its gRPC server and FedAvg, without TLS and with nothing on disk."""

import argparse
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from joulefed.deployment.local import LOOPBACK_HOST
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import JoulefedError
from joulefed.supervisor.processes import set_parent_death_signal
from load.command_line import report_progress
from load.resources import measure_cpu_time, measure_peak_rss
from load.testbed import build_pinning_prefix, divide_cores

NODE_SCRIPT = Path(__file__).with_name("flower_node.py")
ENVIRONMENT = {"FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1", "FLWR_LOG_LEVEL": "ERROR"}


def measure_flower_rounds(options: argparse.Namespace, round_count: int) -> list[dict[str, float]]:
    """With `options.cores`, the server gets the cores of all three replicas."""
    replica_cores, client_cores = divide_cores(options.cores, options.replicas)
    with ExitStack() as stack:
        log = stack.enter_context(tempfile.TemporaryFile("w+"))
        port = stack.enter_context(reserve_ports(LOOPBACK_HOST))

        def start_node(cores: Iterable[int], role: str, numbers: Iterable[int]) -> subprocess.Popen[str]:
            command = [
                options.flower_python,
                "-P",
                NODE_SCRIPT,
                role,
                f"{LOOPBACK_HOST}:{port}",
                *map(str, numbers),
            ]
            process = subprocess.Popen(
                [*build_pinning_prefix(cores), *command],
                env={**os.environ, **ENVIRONMENT},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
                preexec_fn=set_parent_death_signal,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        def wait_for_server_line() -> None:
            if not server.stdout.readline():
                log.seek(0)
                raise JoulefedError(f"the Flower server ended: {log.read()[-500:].strip()}")

        server = start_node(set().union(*replica_cores), "server", [options.gateways, options.parameters])
        _wait_until_listening(server, port)
        for index in range(min(len(client_cores), options.gateways)):
            start_node(client_cores, "clients", range(index, options.gateways, len(client_cores)))
        wait_for_server_line()
        wait_for_server_line()
        processes = [psutil.Process(server.pid)]
        rounds = []
        for number in range(1, round_count + 1):
            started_at_s, start_cpu_s = time.monotonic(), measure_cpu_time(processes)
            print(file=server.stdin, flush=True)
            wait_for_server_line()
            round_s, cpu_s = time.monotonic() - started_at_s, measure_cpu_time(processes) - start_cpu_s
            wait_for_server_line()
            rounds.append(
                {
                    "round_s": round_s,
                    "cpu_s": cpu_s,
                    "total_cpu_s": cpu_s,
                    "peak_rss_bytes": measure_peak_rss(processes),
                }
            )
            report_progress(f"Flower round {number}: {round_s:.2f} s")
        return rounds


def _wait_until_listening(server: subprocess.Popen[str], port: int) -> None:
    while server.poll() is None:
        with suppress(ConnectionRefusedError), socket.create_connection((LOOPBACK_HOST, port)):
            return
        time.sleep(0.1)
