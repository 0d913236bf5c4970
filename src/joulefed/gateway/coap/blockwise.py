"""Block-wise transfers (RFC 7959, RFC 8323) of each sender, within one memory limit.

aiocoap's own spool holds ten transfers, and compares its size limit with one block instead of the body.
"""

from collections.abc import Hashable
from typing import NamedTuple

from aiocoap import Message, error
from aiocoap.blockwise import ContinueException

from joulefed.protocol.sensor_security import BERT_SIZE_EXPONENT, DATAGRAM_BLOCK_BYTES

TRANSFER_OVERHEAD_BYTES = 1024  # Bounds the number of empty transfers.


class _Transfer(NamedTuple):
    is_upload: bool
    path: tuple[str, ...]
    body: bytearray


class TransferBuffers:
    """At most one unfinished transfer per sender. At the limit, the one idle for longest is dropped."""

    def __init__(self, max_buffered_bytes: int) -> None:
        self._max_buffered_bytes = max_buffered_bytes
        self._transfers: dict[Hashable, _Transfer] = {}
        self._buffered_bytes = 0

    def assemble_request(self, sender: Hashable, request: Message, size_limit: int) -> bytes:
        """Return the whole body of `request`, or raise the response: 2.31 Continue, 4.08 or 4.13."""
        transfer = self._remove_transfer(sender)
        block = request.opt.block1
        start = 0 if block is None else block.start
        body_bytes = max(start + len(request.payload), request.opt.size1 or 0)
        if body_bytes > size_limit:
            raise error.RequestEntityTooLarge(
                f"payload of {body_bytes} bytes exceeds the limit of {size_limit}"
            )
        if block is None:
            return bytes(request.payload)
        path = request.opt.uri_path
        if start == 0:
            transfer = _Transfer(True, path, bytearray())
        if transfer is None or (transfer.is_upload, transfer.path, len(transfer.body)) != (True, path, start):
            raise error.RequestEntityIncomplete(f"the blocks before byte {start} are missing")
        transfer.body.extend(request.payload)
        if block.more:
            self._store_transfer(sender, transfer)
            raise ContinueException(block)
        return bytes(transfer.body)

    def start_response(
        self, sender: Hashable, request: Message, body: bytes, max_block_bytes: int
    ) -> Message:
        """Return a message with the first block of `body`, and keep `body` if more blocks follow."""
        transfer = _Transfer(False, request.opt.uri_path, bytearray(body))
        return self._extract_block(sender, request, transfer, max_block_bytes)

    def continue_response(self, sender: Hashable, request: Message, max_block_bytes: int) -> Message:
        """Return a message with the later block that `request` names."""
        transfer = self._remove_transfer(sender)
        if transfer is None or transfer.is_upload or transfer.path != request.opt.uri_path:
            raise error.RequestEntityIncomplete("the response is not buffered; request block 0 again")
        return self._extract_block(sender, request, transfer, max_block_bytes)

    def _extract_block(
        self, sender: Hashable, request: Message, transfer: _Transfer, block_bytes: int
    ) -> Message:
        exponent = BERT_SIZE_EXPONENT if block_bytes > DATAGRAM_BLOCK_BYTES else BERT_SIZE_EXPONENT - 1
        number = start = 0
        if (block := request.opt.block2) is not None:
            number, start = block.block_number, block.start
            if block.size_exponent < exponent:
                exponent, block_bytes = block.size_exponent, block.size
        elif len(transfer.body) > block_bytes:  # The gateway announces no BERT, so a client must ask for it.
            exponent, block_bytes = BERT_SIZE_EXPONENT - 1, DATAGRAM_BLOCK_BYTES
        if start >= len(transfer.body):
            raise error.BadOption(f"block {number} starts after the response's {len(transfer.body)} bytes")
        response = Message(payload=bytes(transfer.body[start : start + block_bytes]))
        has_more = start + block_bytes < len(transfer.body)
        if has_more or block is not None:
            response.opt.block2 = (number, has_more, exponent)
        if has_more:
            self._store_transfer(sender, transfer)
        return response

    def _store_transfer(self, sender: Hashable, transfer: _Transfer) -> None:
        self._remove_transfer(sender)
        self._transfers[sender] = transfer
        self._buffered_bytes += len(transfer.body) + TRANSFER_OVERHEAD_BYTES
        while self._buffered_bytes > self._max_buffered_bytes:
            self._remove_transfer(next(iter(self._transfers)))

    def _remove_transfer(self, sender: Hashable) -> _Transfer | None:
        transfer = self._transfers.pop(sender, None)
        if transfer is not None:
            self._buffered_bytes -= len(transfer.body) + TRANSFER_OVERHEAD_BYTES
        return transfer
