"""One request of the sensor protocol, with block-wise transfer inside OSCORE."""

from aiocoap import Code, Message

from joulefed.errors import InputError, UnavailableError
from joulefed.protocol.sensor_messages import (
    PROTOCOL_VERSION,
    RESOURCE_NAMES,
    JobRefusedError,
    JobStatus,
    MalformedPayloadError,
    RowT,
    SensorRequest,
    decode_payload,
    encode_payload,
)
from joulefed.protocol.sensor_security import BERT_SIZE_EXPONENT, DATAGRAM_BLOCK_BYTES, STREAM_BLOCK_BYTES
from joulefed.protocol.settings import MAX_PARAMETER_COUNT
from joulefed.sensor.secure_channel import SecureChannel

# A dense slice with one parameter per block, and the observations.
MAX_REPLY_BYTES = 8 * MAX_PARAMETER_COUNT + 1024


async def send_request(channel: SecureChannel, request: SensorRequest, reply_type: type[RowT]) -> RowT:
    """Return the gateway's reply.

    Raises JobRefusedError for a refusal, InputError if `request` is invalid, or else UnavailableError.
    """
    response = await post_payload(channel, RESOURCE_NAMES[type(request)], encode_payload(request))
    try:
        if response.code == Code.CHANGED:
            return decode_payload(response.payload, reply_type)
        if response.code == Code.CONFLICT:
            status = decode_payload(response.payload, JobStatus)
            raise JobRefusedError(status.round_id, status.state, status.detail)
    except MalformedPayloadError as error:
        raise UnavailableError(f"{channel.gateway.uri} sent a malformed reply: {error}") from error
    is_final = response.code.class_ == 4 and response.code != Code.REQUEST_ENTITY_INCOMPLETE
    message = f"{channel.gateway.uri} answered {response.code}: {response.payload.decode(errors='replace')}"
    raise (InputError if is_final else UnavailableError)(message)


async def post_payload(channel: SecureChannel, resource_name: str, payload: bytes) -> Message:
    """Send `payload`, in blocks if needed, and return the response with its whole payload."""
    path = (PROTOCOL_VERSION, resource_name)
    return await _download_blocks(channel, path, await _upload_blocks(channel, path, payload))


def _is_stream(channel: SecureChannel) -> bool:
    return channel.gateway.uri.startswith("coap+tcp:")


async def _upload_blocks(channel: SecureChannel, path: tuple[str, str], payload: bytes) -> Message:
    if _is_stream(channel):
        block_bytes, exponent = STREAM_BLOCK_BYTES[channel.config.algorithm], BERT_SIZE_EXPONENT
    else:
        block_bytes, exponent = DATAGRAM_BLOCK_BYTES, BERT_SIZE_EXPONENT - 1
    for start in range(0, max(len(payload), 1), block_bytes):
        request = Message(code=Code.POST, uri_path=path, payload=payload[start : start + block_bytes])
        if len(payload) > block_bytes:
            request.opt.block1 = (start // DATAGRAM_BLOCK_BYTES, start + block_bytes < len(payload), exponent)
            if start == 0:
                request.opt.size1 = len(payload)  # An oversized upload is refused at its first block.
        response = await channel.exchange_message(request)
        if response.code != Code.CONTINUE:
            break
    return response


async def _download_blocks(channel: SecureChannel, path: tuple[str, str], response: Message) -> Message:
    body = bytearray()
    while (block := response.opt.block2) is not None:
        if block.start != len(body) or not response.payload or len(body) > MAX_REPLY_BYTES:
            raise UnavailableError(f"{channel.gateway.uri} sent an invalid block at byte {block.start}")
        body += response.payload
        if not block.more:
            response.payload = bytes(body)
            break
        may_use_bert = _is_stream(channel) and block.size == DATAGRAM_BLOCK_BYTES
        exponent = BERT_SIZE_EXPONENT if may_use_bert else block.size_exponent
        next_block = (len(body) // block.size, False, exponent)
        response = await channel.exchange_message(Message(code=Code.POST, uri_path=path, block2=next_block))
    return response
