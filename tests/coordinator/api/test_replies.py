import numpy as np
import pytest

from joulefed.coordinator.api.gateway.replies import CHUNK_BYTES, ModelSelection
from joulefed.protocol.codec import decode_reply
from joulefed.protocol.messages import ModelBlocks


@pytest.mark.parametrize("block_size", [1, 256, 20_000])
@pytest.mark.parametrize("blocks", [[7], range(0, 100, 2), range(100)])
def test_model_selection_is_encoded_as_model_blocks(block_size, blocks):
    weights = np.arange(100 * block_size, dtype=np.float32).reshape(100, block_size)
    indexes = np.array(blocks, np.uint32)
    selection = ModelSelection(300, weights, indexes)
    chunks = list(selection.encode_chunks())
    assert max(map(len, chunks)) <= CHUNK_BYTES
    encoded = b"".join(chunks)
    assert len(encoded) == selection.size_bytes
    assert decode_reply(encoded) == ModelBlocks(300, weights[indexes].tobytes())
