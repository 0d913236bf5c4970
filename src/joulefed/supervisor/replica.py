"""The main process of a replica."""

import asyncio
import os
import signal
import sys
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager
from pathlib import Path

from aiohttp import web

from joulefed.config import ReplicaConfig
from joulefed.errors import JoulefedError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.streams import HANDSHAKE_TIMEOUT_S
from joulefed.runtime.fsync import sync_file_system
from joulefed.runtime.tasks import wait_for_first
from joulefed.storage.factory import uses_etcd
from joulefed.storage.pilot_marker import ClockGapDetector
from joulefed.supervisor.directory_lock import lock_data_directory
from joulefed.supervisor.etcd.member import EtcdMember
from joulefed.supervisor.liveness import LivenessAcceptor
from joulefed.supervisor.members.changes import MemberChanges
from joulefed.supervisor.members.conversion import (
    convert_to_etcd,
    wait_for_other_voters,
    wait_until_conversion_is_due,
)
from joulefed.supervisor.speed.monitor import SpeedMonitor
from joulefed.supervisor.start_gate.api import GateApi
from joulefed.supervisor.start_gate.driver import GateDriver, SqliteGateDriver
from joulefed.supervisor.start_gate.etcd_driver import EtcdGateDriver
from joulefed.supervisor.start_gate.storage_driver import StorageGateDriver
from joulefed.supervisor.workers import WorkerGroup
from joulefed.tls import create_server_context


async def run_supervisor(config: ReplicaConfig, config_path: Path, stop_on_stdin_close: bool = False) -> None:
    """Run the replica until SIGTERM or SIGINT. The workers read `config` from `config_path`."""
    stop_requested = _create_stop_event(stop_on_stdin_close)
    with lock_data_directory(config.data_directory) as lock_descriptor, ExitStack() as stack:
        # The files of a directory that was just copied count as stored, but may be only in the page cache.
        sync_file_system(lock_descriptor, config.data_directory)
        workers = WorkerGroup(config, config_path, lock_descriptor)
        detector = stack.enter_context(_monitor_clock(config))
        while not stop_requested.is_set():  # A replica of a group can become a voter, and the reverse.
            if MembershipCache(config).membership.is_storage_only(config.name):
                await _run_without_etcd(config, workers, detector, stop_requested)
            else:
                member = EtcdMember(config, lock_descriptor)
                await _run_voter(config, config_path, workers, member, detector, stop_requested)


async def _run_without_etcd(
    config: ReplicaConfig, workers: WorkerGroup, detector: ClockGapDetector, stop_requested: asyncio.Event
) -> None:
    driver = StorageGateDriver(config, workers)
    monitor = SpeedMonitor(driver, None)
    async with _serve_api(driver, detector, monitor):
        await wait_for_first(
            driver.run_until_stopped(stop_requested), driver.wait_for_other_role(), monitor.run_checks()
        )


async def _run_voter(
    config: ReplicaConfig,
    config_path: Path,
    workers: WorkerGroup,
    member: EtcdMember,
    detector: ClockGapDetector,
    stop_requested: asyncio.Event,
) -> None:
    has_current_members = False
    while not uses_etcd(config):
        async with _serve_api(pilot := SqliteGateDriver(config, workers), detector):
            pilot.has_current_members = has_current_members
            detector.get_membership = lambda: pilot.membership
            await wait_for_first(
                pilot.run_until_stopped(stop_requested),
                wait_for_other_voters(pilot),
                wait_until_conversion_is_due(pilot, member),
            )
        if stop_requested.is_set():
            return
        if pilot.peers:
            break
        has_current_members = pilot.has_current_members
        await convert_to_etcd(config, member)
    driver = EtcdGateDriver(config, config_path, workers, member)
    monitor = SpeedMonitor(driver, member)
    async with _serve_api(driver, detector, monitor) as changes:
        driver.has_current_members = has_current_members
        detector.get_membership = lambda: driver.membership
        await wait_for_first(
            driver.run_until_stopped(stop_requested),
            driver.wait_for_other_role(),
            changes.run_steps(),
            monitor.run_checks(),
        )


@contextmanager
def _monitor_clock(config: ReplicaConfig) -> Iterator[ClockGapDetector]:
    """Detect a snapshot also from a time at which no worker ran."""
    membership = MembershipCache(config).membership
    detector = ClockGapDetector(config, lambda: membership)
    detector.unblock_gateways()  # After a restart, the gate waits for the registered replicas instead.
    task = asyncio.create_task(detector.monitor_clock())
    try:
        yield detector
    finally:
        task.cancel()


@asynccontextmanager
async def _serve_api(
    driver: GateDriver, detector: ClockGapDetector, monitor: SpeedMonitor | None = None
) -> AsyncIterator[MemberChanges]:
    api, host, port = GateApi(driver), driver.config.bind_host, driver.config.address.port
    application, changes = api.build_application(), MemberChanges(driver, api, detector)
    application.add_routes(changes.get_routes())
    if monitor is not None:
        application.add_routes(monitor.get_routes(api))
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    context, create_handler = create_server_context(driver.config.tls), runner.server
    assert create_handler is not None
    acceptor = LivenessAcceptor(context, lambda _: create_handler(), HANDSHAKE_TIMEOUT_S)
    try:
        await acceptor.start_listening(host, port)
    except OSError as error:
        await driver.close()
        raise JoulefedError(f"cannot listen on host={host} port={port}: {error}") from error
    try:
        yield changes
    finally:
        acceptor.close()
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
