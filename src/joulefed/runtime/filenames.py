"""File names for identifiers that users choose."""

import hashlib
from urllib.parse import quote

MAX_NAME_LENGTH = 128


def encode_file_name(text: str) -> str:
    """Return one path component that is unique to `text`, and has no separator or dot."""
    name = quote(text, safe="").replace(".", "%2E")
    if len(name) > MAX_NAME_LENGTH:
        return f"{name[:64]}+{hashlib.sha256(text.encode()).hexdigest()[:32]}"
    return name
