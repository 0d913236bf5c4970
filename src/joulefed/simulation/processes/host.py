"""One process of the fleet, which hosts gateways, sensors or both."""

import asyncio
import logging
import socket
from dataclasses import dataclass

from joulefed.isolation.trainer import load_isolated_trainer
from joulefed.runtime.tasks import wait_for_first
from joulefed.sensor.device import Sensor
from joulefed.sensor.transport import SensorTransport
from joulefed.simulation.processes.deployment import FleetDeployment
from joulefed.simulation.processes.gateway_model import SimulatedGateway
from joulefed.simulation.processes.radio import SimulatedRadio
from joulefed.simulation.processes.reports import Command, Reporter, Start, read_message
from joulefed.simulation.processes.scenario_clock import ScenarioClock
from joulefed.simulation.processes.sensor_group import SensorGroup
from joulefed.simulation.processes.sensor_model import SimulatedHardware

REPORT_INTERVAL_S = 0.25  # Real seconds.


@dataclass(frozen=True)
class HostSpec:
    role: str
    name: str
    gateways: range = range(0)
    sensors: range = range(0)


async def run_host(deployment: FleetDeployment, spec: HostSpec, connection: socket.socket) -> None:
    """Run the devices of `spec` until the demo closes `connection`, or until one of them fails."""
    reader, writer = await asyncio.open_connection(sock=connection)
    reporter = Reporter(writer)
    try:
        await _run_devices(deployment, spec, reader, reporter)
    except Exception as error:
        logging.exception("%s failed", spec.name)
        reporter.report.error = f"{spec.name} failed: {error!r}"
        reporter.send_report()
        writer.close()
        await writer.wait_closed()


async def _run_devices(
    deployment: FleetDeployment, spec: HostSpec, reader: asyncio.StreamReader, reporter: Reporter
) -> None:
    clock = ScenarioClock(deployment.time_scale)
    devices: list[SimulatedGateway | Sensor] = [
        SimulatedGateway(deployment, gateway, clock, reporter) for gateway in spec.gateways
    ]
    hardware: list[SimulatedHardware] = []
    async with SensorTransport() as transport:
        if spec.sensors:
            group = SensorGroup(deployment, spec.sensors, clock, reporter)
            trainer = load_isolated_trainer(deployment.world.scenario.model)
            for row, config in enumerate(map(deployment.build_sensor_config, spec.sensors)):
                hardware.append(SimulatedHardware(group, row, config))
                devices.append(
                    Sensor(config, hardware[row], SimulatedRadio(transport, hardware[row]), trainer)
                )
        await wait_for_first(
            *(device.run() for device in devices),
            _send_reports(reporter),
            _handle_commands(reader, clock, reporter, hardware),
        )


async def _send_reports(reporter: Reporter) -> None:
    while True:
        await asyncio.sleep(REPORT_INTERVAL_S)
        reporter.send_report()


async def _handle_commands(
    reader: asyncio.StreamReader, clock: ScenarioClock, reporter: Reporter, hardware: list[SimulatedHardware]
) -> None:
    while (command := await read_message(reader, Command)) is not None:
        if isinstance(command, Start):
            clock.start(command.origin_monotonic_s)
        else:
            reporter.report.jobs += [item.job for item in hardware if item.job]
            reporter.report.is_flush = True
            reporter.send_report()
