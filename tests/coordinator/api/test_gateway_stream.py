import asyncio
from itertools import pairwise
from unittest.mock import Mock

import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from joulefed.coordinator.api.gateway.replies import CHUNK_BYTES, ModelSelection
from joulefed.coordinator.api.gateway.stream import MAX_UNSENT_REPLY_COUNT, GatewayStream
from joulefed.protocol.codec import decode_reply
from joulefed.protocol.endpoints import MAX_STREAM_REQUEST_BYTES
from joulefed.protocol.messages import Expired, ModelBlocks, Rejected
from joulefed.protocol.outcomes import ErrorCode
from joulefed.runtime.frames import FRAME_HEADER, HEADER_BYTES


class Connection:
    """A stream on a mock transport."""

    def __init__(self):
        self.requests = []
        self.transport = Mock(spec=asyncio.Transport, is_closing=lambda: False)
        self.stream = GatewayStream(
            lambda *request: self.requests.append(request[:2]), lambda transfer: transfer.start_sending()
        )
        self.stream.connection_made(self.transport)

    def send_request(self, request_id):
        """Return the request's reply callback."""
        self.stream.data_received(FRAME_HEADER.pack(request_id, 0))
        return self.requests[-1][1]

    def read_replies(self):
        data, replies = b"".join(call.args[0] for call in self.transport.write.call_args_list), []
        while data:
            request_id, size_bytes = FRAME_HEADER.unpack_from(data)
            replies.append((request_id, decode_reply(data[HEADER_BYTES : HEADER_BYTES + size_bytes])))
            data = data[HEADER_BYTES + size_bytes :]
        return replies


@settings(derandomize=True, deadline=None)
@given(st.lists(st.binary(max_size=20), max_size=5), st.sets(st.integers(1, 140)))
def test_messages_do_not_depend_on_read_boundaries(messages, offsets):
    data = b"".join(FRAME_HEADER.pack(0, len(message)) + message for message in messages)
    connection = Connection()
    for start, end in pairwise([0, *sorted(offsets), None]):
        connection.stream.data_received(data[start:end])
    assert [message for message, _ in connection.requests] == messages


def test_oversized_request_is_rejected_from_its_header():
    connection = Connection()
    connection.stream.data_received(FRAME_HEADER.pack(7, MAX_STREAM_REQUEST_BYTES + 1))
    connection.stream.data_received(bytes(100))
    ((request_id, reply),) = connection.read_replies()
    assert (request_id, reply.code, connection.requests) == (7, ErrorCode.TOO_LARGE, [])
    connection.transport.close.assert_called_once()


async def test_small_reply_waits_for_a_partly_sent_model():
    connection, weights = Connection(), np.arange(CHUNK_BYTES, dtype=np.float32).reshape(-1, 256)
    connection.transport.write.side_effect = lambda _: connection.stream.pause_writing()
    connection.send_request(1)(ModelSelection(3, weights, np.arange(len(weights))))
    assert connection.transport.write.call_count == 1

    connection.transport.write.side_effect = None
    connection.stream.resume_writing()
    connection.send_request(2)(Expired())
    await asyncio.sleep(0)

    assert connection.read_replies() == [(1, ModelBlocks(3, weights.tobytes())), (2, Expired())]


def test_gateway_that_reads_no_replies_loses_its_stream():
    connection = Connection()
    connection.stream.pause_writing()
    for request_id in range(MAX_UNSENT_REPLY_COUNT):
        connection.send_request(request_id)(Expired())
    connection.transport.abort.assert_not_called()
    connection.send_request(MAX_UNSENT_REPLY_COUNT)(Expired())
    connection.transport.abort.assert_called_once()


def test_only_a_compressed_request_gets_a_compressed_reply():
    connection, reply = Connection(), Rejected(ErrorCode.MALFORMED, "x" * 1000)
    for message in (b"request", zstandard.compress(b"request")):
        connection.stream.data_received(FRAME_HEADER.pack(1, len(message)) + message)
    for message, send_reply in connection.requests:
        assert message == b"request"
        send_reply(reply)
    plain, compressed = (call.args[0][HEADER_BYTES:] for call in connection.transport.write.call_args_list)
    assert decode_reply(plain) == decode_reply(zstandard.decompress(compressed)) == reply


@pytest.mark.parametrize(
    "message", [zstandard.compress(bytes(MAX_STREAM_REQUEST_BYTES + 1)), zstandard.compress(b"request")[:-1]]
)
def test_oversized_or_truncated_compressed_request_is_rejected(message):
    connection = Connection()
    connection.stream.data_received(FRAME_HEADER.pack(7, len(message)) + message)
    ((request_id, reply),) = connection.read_replies()
    assert (request_id, reply.code, connection.requests) == (7, ErrorCode.MALFORMED, [])
