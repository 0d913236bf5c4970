import numpy as np
import pytest

from joulefed.coordinator.replies import ModelSelection, encode_chunks
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.endpoints import REPLY_CHUNK_BYTES
from joulefed.protocol.messages import ModelBlocks


def join_chunks(reply) -> bytes:
    *full_chunks, last_chunk = encode_chunks(reply)
    assert all(len(chunk) == REPLY_CHUNK_BYTES for chunk in full_chunks)
    assert len(last_chunk) < REPLY_CHUNK_BYTES
    return b"".join([*full_chunks, last_chunk])


@pytest.mark.parametrize("block_size", [1, 256, 20_000])
@pytest.mark.parametrize("blocks", [None, [7], range(0, 100, 2), range(100)])
def test_model_selection_is_encoded_as_model_blocks(block_size, blocks):
    weights = np.arange(100 * block_size, dtype=np.float32).reshape(100, block_size)
    indexes = None if blocks is None else np.array(blocks, np.uint32)
    selection = ModelSelection(300, weights, indexes)
    encoded = join_chunks(selection)
    assert len(encoded) == selection.size_bytes
    assert decode_reply(encoded) == ModelBlocks(300, weights[indexes].tobytes())


def test_reply_near_the_chunk_size_ends_with_a_shorter_chunk():
    for size_bytes in range(REPLY_CHUNK_BYTES - 64, REPLY_CHUNK_BYTES):
        reply = ModelBlocks(1, bytes(size_bytes))
        assert join_chunks(reply) == encode_message(reply)
