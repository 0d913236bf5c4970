"""Hedged reads: ask the next replica when the previous one fails or is slow."""

import asyncio
from collections.abc import Sequence
from typing import Protocol

from joulefed.errors import UnavailableError
from joulefed.storage.blobs import BlobNotFoundError
from joulefed.storage.refs import BlobRef

HEDGE_DELAY_S = 0.2


class BlobSource(Protocol):
    async def read_blob(self, ref: BlobRef) -> bytes: ...


async def read_with_hedging(sources: Sequence[BlobSource], ref: BlobRef) -> tuple[BlobSource, bytes]:
    """Return the first of `sources` to deliver `ref`, and the content."""
    remaining = list(sources)
    reads: dict[asyncio.Task[bytes], BlobSource] = {}
    errors: list[UnavailableError] = []
    try:
        while remaining or reads:
            if remaining:
                source = remaining.pop(0)
                reads[asyncio.create_task(source.read_blob(ref))] = source
            finished, _ = await asyncio.wait(
                reads, timeout=HEDGE_DELAY_S if remaining else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in finished:
                try:
                    return reads.pop(task), task.result()
                except UnavailableError as error:
                    errors.append(error)
    finally:
        for task in reads:
            task.cancel()
    is_absent = all(isinstance(error, BlobNotFoundError) for error in errors)
    error_type = BlobNotFoundError if is_absent else UnavailableError
    raise error_type(f"cannot read {ref.kind} of round {ref.round_id}: {'; '.join(map(str, errors))}")
