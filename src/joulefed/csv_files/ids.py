"""One id in several spellings: another case, or a DevEUI with other separators."""

import re
import unicodedata
from collections.abc import Iterable

_EUI = re.compile(r"(?:0x|eui-)?((?:[0-9a-f]{2}[-:. ]?){7}[0-9a-f]{2})", re.IGNORECASE)


def normalize_eui(text: str) -> str:
    """Return the 16 lowercase hexadecimal digits of an EUI-64, or any other `text` unchanged."""
    match = _EUI.fullmatch(text)
    return "".join(filter(str.isalnum, match[1])).lower() if match else text


def normalize_id(text: str) -> str:
    """Return the key that all spellings of the id `text` share."""
    return " ".join(unicodedata.normalize("NFKC", normalize_eui(text)).casefold().split()).rstrip(".,;")


def list_common_spellings(text: str) -> set[str]:
    """Return `text` in upper and lower case and, for an EUI-64, with each usual separator and prefix."""
    spellings = {text}
    if _EUI.fullmatch(text):
        digits = normalize_eui(text)
        pairs = re.findall("..", digits)
        spellings |= {separator.join(pairs) for separator in ("", "-", ":", ".", " ")}
        spellings |= {prefix + cased for prefix in ("0x", "eui-") for cased in (digits, digits.upper())}
    return spellings | set(map(str.lower, spellings)) | set(map(str.upper, spellings))


def resolve_spellings(ids: Iterable[str], known_ids: Iterable[str]) -> dict[str, str]:
    """Map each of `ids` to itself if it is known, else to its known spelling, else to its first spelling."""
    known = set(known_ids)
    spellings = {normalize_id(text): text for text in sorted(known)}
    return {
        text: text if text in known else spellings.setdefault(normalize_id(text), text)
        for text in dict.fromkeys(ids)
    }
