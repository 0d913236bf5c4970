"""The main process of a replica."""

import asyncio
import os
import signal
import sys
from pathlib import Path

from aiohttp import web

from joulefed.config import ReplicaConfig
from joulefed.errors import JoulefedError
from joulefed.storage.factory import uses_etcd
from joulefed.supervisor.directory_lock import lock_data_directory
from joulefed.supervisor.etcd.member import EtcdMember
from joulefed.supervisor.start_gate.api import GateApi
from joulefed.supervisor.start_gate.etcd_driver import EtcdGateDriver
from joulefed.supervisor.start_gate.sqlite_driver import SqliteGateDriver
from joulefed.supervisor.workers import WorkerGroup
from joulefed.tls import create_server_context


async def run_supervisor(config: ReplicaConfig, config_path: Path, stop_on_stdin_close: bool = False) -> None:
    """Run the replica until SIGTERM or SIGINT. The workers read `config` from `config_path`."""
    stop_requested = _create_stop_event(stop_on_stdin_close)
    ssl_context = create_server_context(config.tls)
    with lock_data_directory(config.data_directory) as lock_descriptor:
        workers = WorkerGroup(config, config_path, lock_descriptor)
        driver = (
            EtcdGateDriver(config, config_path, workers, EtcdMember(config, lock_descriptor))
            if uses_etcd(config)
            else SqliteGateDriver(config, workers)
        )
        runner = web.AppRunner(GateApi(driver).build_application(), access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        host, port = config.bind_host, config.address.port
        try:
            await web.TCPSite(runner, host, port, ssl_context=ssl_context).start()
        except OSError as error:
            await driver.close()
            raise JoulefedError(f"cannot listen on host={host} port={port}: {error}") from error
        try:
            await driver.run_until_stopped(stop_requested)
        finally:
            await runner.cleanup()


def _create_stop_event(stop_on_stdin_close: bool) -> asyncio.Event:
    event = asyncio.Event()
    loop = asyncio.get_running_loop()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, event.set)

    def read_stdin() -> None:
        if not os.read(sys.stdin.fileno(), 4096):
            loop.remove_reader(sys.stdin)
            event.set()

    if stop_on_stdin_close:
        loop.add_reader(sys.stdin, read_stdin)
    return event
