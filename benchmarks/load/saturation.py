"""A gateway that sends encoded check-ins in a closed loop, at a fraction of the coordinator's cost."""

import asyncio
import itertools
import math
import time

import msgspec
from msgspec.structs import replace

from joulefed.client.stream import Stream
from joulefed.config import ClientConfig
from joulefed.protocol.codec import encode_message
from joulefed.protocol.endpoints import STREAM_PROTOCOL_NAME
from joulefed.protocol.messages import MAX_ITEMS_PER_REQUEST, CheckIns, Retry
from joulefed.tls import create_client_context
from load.farms import FarmGateway, GeneratedFarm
from load.gateway import REPLY_TIMEOUT_S, get_preferred_owner_url

SEQUENCE_PLACEHOLDER = 0x7FABCDEF
ENCODED_PLACEHOLDER = encode_message(SEQUENCE_PLACEHOLDER)  # A type byte and 4 bytes.


class EncodedDecisions(msgspec.Struct, tag="Decisions"):
    decisions: list[msgspec.Raw]


decode_reply = msgspec.msgpack.Decoder(EncodedDecisions | Retry).decode


class SaturatingGateway(FarmGateway):
    def __init__(self, config: ClientConfig, farm: GeneratedFarm) -> None:
        super().__init__(config, farm)
        self._config = config

    async def prepare_requests(self, request_size: int) -> None:
        """Register the sensors, and encode the requests of each loop.

        A larger farm has more loops. No sensor is in two of them, whose requests the coordinator would merge.
        """
        farm, sensors = self.farm, range(len(self.farm.sensor_ids))
        farm.start_period()
        for start in sensors[::MAX_ITEMS_PER_REQUEST]:
            check_ins = farm.build_check_ins(sensors[start : start + MAX_ITEMS_PER_REQUEST])
            await self.client.send_request(CheckIns(self.status.version, check_ins))
        loop_count = max(1, len(sensors) // (2 * request_size))
        self._loops = [
            self._encode_requests(sensors[start::loop_count], request_size) for start in range(loop_count)
        ]
        context = create_client_context(self._config.tls, [STREAM_PROTOCOL_NAME])
        self._stream = Stream(context, get_preferred_owner_url(self._config, farm.farm_id))
        await self._stream.connection_task

    async def send_continuously(self, start_s: float, end_s: float) -> int:
        """Return the number of check-ins answered between `start_s` and `end_s`. Each is a new report."""

        async def run_loop(requests: list[bytes]) -> int:
            answered_count, numbered_requests = 0, enumerate(itertools.cycle(requests), 2**16)
            while time.monotonic() < end_s:
                sequence, request = next(numbered_requests)
                message = request.replace(ENCODED_PLACEHOLDER, encode_message(sequence))
                reply = decode_reply(await self._stream.exchange(message, REPLY_TIMEOUT_S))
                if isinstance(reply, Retry):
                    await asyncio.sleep(reply.retry_after_s)
                elif start_s <= time.monotonic() < end_s:
                    answered_count += len(reply.decisions)
            return answered_count

        return sum(await asyncio.gather(*map(run_loop, self._loops)))

    def _encode_requests(self, sensors: range, request_size: int) -> list[bytes]:
        check_ins = self.farm.build_check_ins(sensors)
        cycle = itertools.cycle(replace(item, sequence=SEQUENCE_PLACEHOLDER) for item in check_ins)
        return [
            encode_message(
                CheckIns(self.status.version, list(itertools.islice(cycle, min(request_size, len(sensors)))))
            )
            for _ in range(math.ceil(len(sensors) / request_size))
        ]
