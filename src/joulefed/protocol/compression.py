"""Zstandard frames whose decompressed size the reader bounds."""

import zstandard

COMPRESSION_LEVEL = 1
# The weakest search for matches. In random symbols, a chance match costs more than their Huffman codes.
_ENTROPY_ONLY = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7
)

# A context serves one thread at a time, and creating one costs more than processing a small batch.
_idle_compressors: dict[bool, list[zstandard.ZstdCompressor]] = {True: [], False: []}
_idle_decompressors: list[zstandard.ZstdDecompressor] = []


def compress_bytes(*sections: bytes, has_repetitions: bool = True) -> bytes:
    """Return one frame of the concatenated `sections`, each with its own entropy tables."""
    try:
        context = _idle_compressors[has_repetitions].pop()
    except IndexError:
        if has_repetitions:
            context = zstandard.ZstdCompressor(COMPRESSION_LEVEL)
        else:
            context = zstandard.ZstdCompressor(compression_params=_ENTROPY_ONLY)
    compressor = context.compressobj(sum(map(len, sections)))
    chunks = []
    for section in sections[:-1]:
        chunks += [compressor.compress(section), compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)]
    chunks += [compressor.compress(sections[-1]), compressor.flush()]
    _idle_compressors[has_repetitions].append(context)
    return b"".join(chunks)


def is_compressed(data: bytes | memoryview) -> bool:
    """No MessagePack map starts like a frame."""
    return data[: len(zstandard.FRAME_HEADER)] == zstandard.FRAME_HEADER


def read_content_size(data: bytes) -> int:
    """Return the size that the frame's header states, or -1 if there is none."""
    try:
        return zstandard.frame_content_size(data)
    except zstandard.ZstdError:
        return -1


def decompress_bytes(data: bytes | memoryview, max_bytes: int) -> bytes:
    """Return the content of one frame. Raises ValueError, before allocating, if it exceeds `max_bytes`."""
    try:
        decompressor = _idle_decompressors.pop()
    except IndexError:
        decompressor = zstandard.ZstdDecompressor()
    try:
        # The library allocates the size that the header states, whatever its `max_output_size`.
        content_bytes = zstandard.frame_content_size(data)
        if not 0 <= content_bytes <= max_bytes:
            raise ValueError(f"the frame states {content_bytes} bytes of content, expected 0 to {max_bytes}")
        return decompressor.decompress(data, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise ValueError(f"invalid Zstandard frame: {error}") from error
    finally:
        _idle_decompressors.append(decompressor)
