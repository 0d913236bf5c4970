"""The mapping between decrypted CoAP messages and the calls of `SensorService`."""

from abc import ABC, abstractmethod

from aiocoap import Code, Message, error

from joulefed.errors import InputError, UnavailableError
from joulefed.gateway.coap.blockwise import TransferBuffers
from joulefed.gateway.coap.options import check_options
from joulefed.gateway.jobs.service import SensorService
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.protocol.messages import Row
from joulefed.protocol.sensor_messages import (
    CBOR_CONTENT_FORMAT,
    PROTOCOL_VERSION,
    RESOURCE_NAMES,
    JobRefusedError,
    MalformedPayloadError,
    SensorRequest,
    decode_payload,
    encode_payload,
)
from joulefed.protocol.sensor_security import DATAGRAM_BLOCK_BYTES, STREAM_BLOCK_BYTES

MAX_BUFFERED_BYTES = 64 * 2**20
MAX_DIAGNOSTIC_LENGTH = 250
_REQUEST_TYPES = {(PROTOCOL_VERSION, name): request_type for request_type, name in RESOURCE_NAMES.items()}


class Resources(ABC):
    """Reassembles and decodes requests, and encodes the replies of a subclass."""

    def __init__(self) -> None:
        self._buffers = TransferBuffers(MAX_BUFFERED_BYTES)

    @abstractmethod
    def _record_block(self, sensor: SensorRecord, request: Message) -> None:
        """Called for each block of a request that has several."""

    @abstractmethod
    def _get_size_limit(self, sensor: SensorRecord, request_type: type[SensorRequest]) -> int: ...

    @abstractmethod
    def _handle_request(self, sensor: SensorRecord, request: SensorRequest) -> Row: ...

    def render_request(self, sensor: SensorRecord, request: Message) -> Message:
        """Return the response to `request`. An error other than 4.09 has a diagnostic text as its payload."""
        try:
            return self._call_service(sensor, request)
        except error.RenderableError as early_response:
            return early_response.to_message()
        except JobRefusedError as refusal:
            payload = encode_payload(refusal.status)
            return Message(code=Code.CONFLICT, content_format=CBOR_CONTENT_FORMAT, payload=payload)
        except (InputError, MalformedPayloadError, UnavailableError) as failure:
            code = Code.SERVICE_UNAVAILABLE if isinstance(failure, UnavailableError) else Code.BAD_REQUEST
            return Message(code=code, payload=str(failure)[:MAX_DIAGNOSTIC_LENGTH].encode())

    def _call_service(self, sensor: SensorRecord, request: Message) -> Message:
        check_options(request)
        request_type = _REQUEST_TYPES.get(request.opt.uri_path)
        if request_type is None:
            raise error.NotFound(
                f"expected /{PROTOCOL_VERSION}/ and one of {', '.join(RESOURCE_NAMES.values())}"
            )
        if request.code != Code.POST:
            raise error.MethodNotAllowed(f"method is {request.code}, expected POST")
        if request.opt.content_format not in (None, CBOR_CONTENT_FORMAT):
            raise error.UnsupportedContentFormat(f"expected Content-Format {CBOR_CONTENT_FORMAT} (CBOR)")
        transport_block_count = max(request.remote.maximum_payload_size // DATAGRAM_BLOCK_BYTES, 1)
        block_bytes = min(transport_block_count * DATAGRAM_BLOCK_BYTES, STREAM_BLOCK_BYTES[sensor.algorithm])
        if request.opt.block2 is not None and request.opt.block2.block_number > 0:
            response = self._buffers.continue_response(sensor.sensor_id, request, block_bytes)
        else:
            if request.opt.block1 is not None:
                self._record_block(sensor, request)
            size_limit = self._get_size_limit(sensor, request_type)
            body = self._buffers.assemble_request(sensor.sensor_id, request, size_limit)
            reply = self._handle_request(sensor, decode_payload(body, request_type))
            response = self._buffers.start_response(
                sensor.sensor_id, request, encode_payload(reply), block_bytes
            )
            response.opt.block1 = request.opt.block1
        response.code = Code.CHANGED
        response.opt.content_format = CBOR_CONTENT_FORMAT
        return response


class SensorResources(Resources):
    def __init__(self, service: SensorService) -> None:
        super().__init__()
        self._service = service

    def _record_block(self, sensor: SensorRecord, request: Message) -> None:
        self._service.upload_timeouts.record_block(sensor.sensor_id)
        self._service.airtime.record_transfer(sensor.sensor_id)

    def _get_size_limit(self, sensor: SensorRecord, request_type: type[SensorRequest]) -> int:
        return self._service.get_size_limit(sensor, request_type)

    def _handle_request(self, sensor: SensorRecord, request: SensorRequest) -> Row:
        return self._service.handle_request(sensor, request)
