"""Faults of a real gateway daemon."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import psutil

from tests.faults.devices.gateway_process import GatewayProcess
from tests.faults.injection.replica import fail_writes
from tests.faults.kinds.fault import Fault


async def kill_gateway(fault: Fault) -> None:
    async with _keep_gateway_stopped(fault):
        pass


async def stop_one_of_two_gateways(fault: Fault) -> None:
    """Keep it down until every sensor has a decision through the other."""
    async with _keep_gateway_stopped(fault):
        await fault.harness.device_farm.wait_for_check_ins()


async def restore_old_gateway_disk(fault: Fault) -> None:
    """Copy the disk now, with the batches that await an answer, and go back to that copy later."""
    async with _lock_gateway(fault) as gateway:
        await gateway.kill()
        gateway.disk.save_copy()
    await asyncio.sleep(2 + fault.duration_s)
    async with gateway.lock:
        await gateway.kill()
        gateway.disk.restore_copy()


async def corrupt_gateway_files(fault: Fault) -> None:
    """Damage the outbox and the cached model. The enrollment has no second copy, so it is left alone."""
    async with _keep_gateway_stopped(fault) as gateway:
        for pattern in ("outbox.sqlite*", "model.*"):
            gateway.disk.corrupt_files(pattern, 0.7, fault.generator)


async def pause_gateway(fault: Fault) -> None:
    async with _lock_gateway(fault) as gateway:
        with contextlib.suppress(psutil.NoSuchProcess):
            await fault.keep_paused(psutil.Process(gateway.process.pid))


async def fill_gateway_disk(fault: Fault) -> None:
    async with _lock_gateway(fault) as gateway:
        with fail_writes(lambda: [gateway.process.pid]):
            await fault.sleep_for_duration()


@contextlib.asynccontextmanager
async def _lock_gateway(fault: Fault) -> AsyncIterator[GatewayProcess]:
    gateway = fault.generator.choice(fault.harness.device_farm.gateways)
    async with gateway.lock:
        fault.harness.log_event(f"the target is {gateway.config.gateway_id}")
        yield gateway


@contextlib.asynccontextmanager
async def _keep_gateway_stopped(fault: Fault) -> AsyncIterator[GatewayProcess]:
    async with _lock_gateway(fault) as gateway:
        await gateway.kill()
        yield gateway


FAULT_KINDS = (
    kill_gateway,
    stop_one_of_two_gateways,
    restore_old_gateway_disk,
    corrupt_gateway_files,
    pause_gateway,
    fill_gateway_disk,
)
