"""The scenario's radio, between the reference sensor and its process's sockets."""

from aiocoap import Message

from joulefed.errors import UnavailableError
from joulefed.sensor.transport import SensorTransport
from joulefed.simulation.processes.sensor_model import SimulatedHardware


class SimulatedRadio(SensorTransport):
    """Charges one sensor for listening after each request that gets no answer."""

    def __init__(self, transport: SensorTransport, hardware: SimulatedHardware) -> None:
        self._transport = transport
        self._hardware = hardware

    async def exchange_message(self, uri: str, request: Message) -> Message:
        try:
            return await self._transport.exchange_message(uri, request)
        except UnavailableError:
            await self._hardware.listen_for_reply()
            raise
