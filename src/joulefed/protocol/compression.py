"""Zstandard frames whose decompressed size the reader bounds."""

import threading

import zstandard

COMPRESSION_LEVEL = 1


class _Contexts(threading.local):
    """A context serves one thread at a time, and creating one costs more than processing a small batch."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress_bytes(*sections: bytes) -> bytes:
    """Return one frame of the concatenated `sections`, each with its own entropy tables."""
    compressor = _contexts.compressor.compressobj(sum(map(len, sections)))
    chunks = []
    for section in sections[:-1]:
        chunks += [compressor.compress(section), compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)]
    return b"".join([*chunks, compressor.compress(sections[-1]), compressor.flush()])


def read_content_size(data: bytes) -> int:
    """Return the size that the frame's header states, or -1 if there is none."""
    try:
        return zstandard.frame_content_size(data)
    except zstandard.ZstdError:
        return -1


def decompress_bytes(data: bytes, max_bytes: int) -> bytes:
    """Return the content of one frame. Raises ValueError, before allocating, if it exceeds `max_bytes`."""
    try:
        # The library allocates the size that the header states, whatever its `max_output_size`.
        content_bytes = zstandard.frame_content_size(data)
        if not 0 <= content_bytes <= max_bytes:
            raise ValueError(f"the frame states {content_bytes} bytes of content, expected 0 to {max_bytes}")
        return _contexts.decompressor.decompress(data, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise ValueError(f"invalid Zstandard frame: {error}") from error
