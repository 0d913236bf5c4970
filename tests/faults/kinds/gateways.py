"""Faults of a real gateway daemon, and of its MQTT broker."""

import asyncio
import contextlib
import math
import time

import psutil

from tests.faults.devices.gateway_process import GatewayProcess
from tests.faults.injection.replica import fail_writes
from tests.faults.kinds.fault import Fault


async def kill_gateway(fault: Fault) -> None:
    async with _choose_gateway(fault).keep_stopped():
        pass


async def stop_one_of_two_gateways(fault: Fault) -> None:
    """Keep it down until every sensor has a decision through the other."""
    async with _choose_gateway(fault).keep_stopped():
        await fault.harness.device_farm.wait_for_check_ins()


async def cut_gateway_power(fault: Fault) -> None:
    """Without a disk image, this only keeps the gateway down."""
    async with _choose_gateway(fault).keep_stopped() as gateway:
        await asyncio.to_thread(gateway.disk.drop_unsynced_writes, fault.generator)
        await fault.sleep_for_duration()


async def restore_old_gateway_disk(fault: Fault) -> None:
    """Copy the disk now, with the batches that await an answer, and go back to that copy later."""
    gateway = _choose_gateway(fault)
    async with gateway.enrollment_lock:
        async with gateway.keep_stopped():
            gateway.disk.save_copy()
        await asyncio.sleep(2 + fault.duration_s)
        async with gateway.keep_stopped():
            gateway.disk.restore_copy()
            gateway.label_uses_lost_at_s = time.monotonic()
            gateway.readings_lost_at_s = max(gateway.readings_lost_at_s, time.monotonic())


async def replace_gateway_disk(fault: Fault) -> None:
    """The farm's files are imported again on an empty disk."""
    gateway = _choose_gateway(fault)
    async with gateway.enrollment_lock:
        async with gateway.keep_stopped():
            gateway.disk.erase()
            gateway.set_label_epsilon(gateway.config.label_epsilon)
            await asyncio.to_thread(fault.harness.device_farm.import_farm, gateway.config)
            gateway.readings_lost_at_s = gateway.label_uses_lost_at_s = time.monotonic()
        await gateway.wait_for_request()


async def change_label_epsilon(fault: Fault) -> None:
    """Run with another value until a replacement. The observations in use must keep their labels."""
    gateway = _choose_gateway(fault)
    async with gateway.enrollment_lock, gateway.keep_stopped():
        if (label_epsilon := fault.generator.choice((0.5, 4.0, math.inf))) < gateway.config.label_epsilon:
            gateway.record_other_label_uses()
        gateway.set_label_epsilon(label_epsilon)


async def corrupt_gateway_files(fault: Fault) -> None:
    """Damage the outbox and the cached model. The enrollment has no second copy, so it is left alone."""
    async with _choose_gateway(fault).keep_stopped() as gateway:
        for pattern in ("outbox.sqlite*", "model.*"):
            gateway.disk.corrupt_files(pattern, 0.7, fault.generator)


async def corrupt_gateway_readings(fault: Fault) -> None:
    async with _choose_gateway(fault).keep_stopped() as gateway:
        gateway.disk.corrupt_files("readings.sqlite*", 0.7, fault.generator)
        gateway.readings_lost_at_s = math.inf  # The daemon replaces the file whenever it notices the damage.


async def restart_broker(fault: Fault) -> None:
    async with fault.harness.device_farm.publisher.keep_broker_stopped():
        await fault.sleep_for_duration()


async def pause_gateway(fault: Fault) -> None:
    gateway = _choose_gateway(fault)
    async with gateway.lock:
        with contextlib.suppress(psutil.NoSuchProcess):
            await fault.keep_paused(psutil.Process(gateway.process.pid))


async def fill_gateway_disk(fault: Fault) -> None:
    gateway = _choose_gateway(fault)
    async with gateway.lock:
        with fail_writes(lambda: [gateway.process.pid]):
            await fault.sleep_for_duration()
        gateway.label_uses_lost_at_s = time.monotonic()


def _choose_gateway(fault: Fault) -> GatewayProcess:
    gateway = fault.generator.choice(fault.harness.device_farm.gateways)
    fault.harness.log_event(f"the target is {gateway.config.gateway_id}")
    return gateway


FAULT_KINDS = (
    kill_gateway,
    stop_one_of_two_gateways,
    restore_old_gateway_disk,
    corrupt_gateway_files,
    pause_gateway,
    fill_gateway_disk,
    cut_gateway_power,
    replace_gateway_disk,
    change_label_epsilon,
    corrupt_gateway_readings,
    restart_broker,
)
