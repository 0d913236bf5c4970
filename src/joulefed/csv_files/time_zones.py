"""The time zone that a file states outside its times, and the machine's."""

import os
import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import timedelta, timezone, tzinfo
from itertools import pairwise
from pathlib import Path
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

_OFFSET = r"([-+])(\d\d?)(?::?(\d\d))?"
UTC_OFFSET = re.compile(rf"(?<![a-z/])(?:UTC|GMT)(?![a-z])(?: ?{_OFFSET})?", re.IGNORECASE)
_ZONE_NAME = re.compile(r"\b[A-Z][a-z]{2,12}(?:/[A-Z][-+\w]{1,30}){1,2}")
_ZONE_STATEMENT = re.compile(r"\b(?:time[ _]?zone|times|timestamps)\b(.{0,80})", re.IGNORECASE)
_POSIX_ZONE = re.compile(r"(?:[A-Za-z]{3,}|<[-+\w]+>)[-+]?\d.*")


def find_zone(text: str) -> tzinfo | None:
    """Return the zone that `text` mentions, as in `Time (UTC)`, `GMT-07:00` or `Europe/Berlin`."""
    if (match := _ZONE_NAME.search(text)) and (zone := _load_zone(match[0])):
        return zone
    if match := UTC_OFFSET.search(text) or re.fullmatch(_OFFSET, text.strip(" :=")):
        offset = timedelta(hours=int(match[2] or 0), minutes=int(match[3] or 0))
        with suppress(ValueError):
            return timezone(-offset if match[1] == "-" else offset)
    return None


def find_title_zone(title_rows: Sequence[Sequence[str]]) -> tzinfo | None:
    """Return the zone of a title such as `Time zone: UTC`, or of a table with `utc_offset_seconds`."""
    for names, values in pairwise(title_rows):
        with suppress(ValueError, IndexError, OverflowError):
            return timezone(timedelta(seconds=int(values[names.index("utc_offset_seconds")])))
    statements = (_ZONE_STATEMENT.search(" ".join(row)) for row in title_rows)
    return next((zone for match in statements if match and (zone := find_zone(match[1]))), None)


def load_local_zone() -> tzinfo | None:
    """Return the zone that `TZ` names, or None for the C library's, which takes an unknown name for UTC."""
    name = os.environ.get("TZ", "").removeprefix(":")
    zone = _load_zone(name)
    if name and not (zone or name == "UTC" or _POSIX_ZONE.fullmatch(name) or Path(name).is_file()):
        raise ValueError(f"has no UTC offset, and TZ={name!r} names no known zone, such as Europe/Berlin")
    return zone


def _load_zone(name: str) -> ZoneInfo | None:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        return None
