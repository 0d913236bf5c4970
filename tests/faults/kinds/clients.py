"""Faults of scripted farms, gateways and sensors."""

import asyncio

from joulefed.protocol.messages import Accepted
from tests.faults.kinds.fault import Fault
from tests.faults.workload.lying_farm import InventedSensor, LyingGateway
from tests.faults.workload.sensor import FIRST_BOOT_COUNT

_EXPIRY_ROUND_COUNT = 24


async def withhold_updates(fault: Fault) -> None:
    """Lose every job for longer than the deadline, so that a round cannot reach its quorum."""
    history, context = fault.harness.history, fault.harness.fleet.context
    with history.exclude_farm(None):
        context.drops_updates = True
        await asyncio.sleep(history.settings.deadline_s / history.time_scale + fault.duration_s)
        context.drops_updates = False


async def silence_one_of_two_gateways(fault: Fault) -> None:
    """Its sensors check in through the other gateway, and still report their links to both."""
    gateways = fault.harness.fleet.context.gateways
    prefix = fault.generator.choice([name.removesuffix("b") for name in gateways if name.endswith("b")])
    silent, substitute = (gateways[prefix + suffix] for suffix in fault.generator.sample("ab", 2))
    with silent.keep_silent(substitute):
        await fault.require_progress(version_count=2)


async def add_lying_farm(fault: Fault) -> None:
    """The farm offers two quorums of sensors before any other wakes, and later falls silent for good."""
    fleet, history = fault.harness.fleet, fault.harness.history
    farm_id = gateway_id = f"liar-{len(fleet.context.gateways)}"
    sensors = [
        InventedSensor(f"sensor-{number}@{gateway_id}", [gateway_id], fault.generator, history)
        for number in range(2 * history.settings.quorum)
    ]
    gateway = LyingGateway(
        fleet.context, farm_id, gateway_id, fleet.add_client(farm_id, gateway_id), sensors, takes_offers=True
    )
    gateway.withholds_updates = fault.generator.random() < 0.5
    fault.harness.log_event(f"{farm_id} has withholds_updates={gateway.withholds_updates}")
    fleet.context.gateways[gateway_id] = gateway
    with history.exclude_farm(farm_id):
        await gateway.register(len(sensors))
        watcher = fleet.context.start_task(gateway.watch_rounds(timeout_s=1.0))
        await fault.require_progress(version_count=2)
        watcher.cancel()


async def erase_sensors(fault: Fault) -> None:
    """Sensors return with another profile, and counters that pass the recorded ones a few rounds later."""
    _erase_tenth_of_sensors(fault, boot_count=FIRST_BOOT_COUNT)
    await fault.require_progress(version_count=3)


async def erase_sensors_until_they_train(fault: Fault) -> None:
    """Their counters stay below the recorded ones, so they train again only after those have expired."""
    sensor_ids = _erase_tenth_of_sensors(fault, boot_count=0)
    if fault.is_alone:
        await fault.require_progress(version_count=_EXPIRY_ROUND_COUNT)
        await fault.harness.fleet.wait_for_exchange(
            lambda item: (
                isinstance(item.reply, Accepted)
                and any(member.sensor_id in sensor_ids for member in item.request.members)
            )
        )


def _erase_tenth_of_sensors(fault: Fault, boot_count: int) -> set[str]:
    sensors = fault.harness.fleet.sensors
    erased = fault.generator.sample(sensors, len(sensors) // 10)
    for sensor in erased:
        sensor.next_boot_count = boot_count
    return {sensor.sensor_id for sensor in erased}


FAULT_KINDS = (
    withhold_updates,
    silence_one_of_two_gateways,
    add_lying_farm,
    erase_sensors,
    erase_sensors_until_they_train,
)
