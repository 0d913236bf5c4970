"""Flipped bits in chosen fields of an etcd member's database file."""

import re

VERSION_PATTERN = b"\xa7version"  # A field of the key `round`.
EPOCH_REVISION_PATTERN = b"\x0a\x05epoch\x10[\x80-\xff]*.\x18"  # The record, up to its `mod_revision`.
EPOCH_VALUE_PATTERN = EPOCH_REVISION_PATTERN + b"[\x80-\xff]*.\x20[\x80-\xff]*.[\x2a]."


def flip_database_bit(cluster, name, pattern):
    """Flip a bit of the byte after each match of `pattern`, because the file also has outdated records."""
    path = cluster.replica_configs[name].data_directory / "etcd/member/snap/db"
    content = path.read_bytes()
    offsets = [match.end() for match in re.finditer(pattern, content, re.DOTALL)]
    assert offsets
    with path.open("r+b", buffering=0) as file:
        for offset in offsets:
            file.seek(offset)
            file.write(bytes([content[offset] ^ 2]))
