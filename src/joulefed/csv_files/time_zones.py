"""The time zone that a file states outside its times, and the machine's."""

import os
import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from itertools import pairwise
from pathlib import Path
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

# A space can follow the sign, but `UTC - 15 minute means` has no offset.
_OFFSET = r"([-+\N{MINUS SIGN}\N{EN DASH}])(?: (?=\d\d?(?::\d\d|[)\]]|\s*$)))?(\d\d?)(?::?(\d\d))?"
UTC_OFFSET = re.compile(rf"(?<![a-z/])(?:UTC|GMT)(?![a-z])(?: ?{_OFFSET})?", re.IGNORECASE)
_ZONE_NAME = re.compile(r"\b(?:US|[A-Z][a-z]{2,12})(?:/[A-Z][-+\w]{1,30}){1,2}")
_ZONE_STATEMENT = re.compile(r"\b(?:time[ _]?zone|times|timestamps)\b(.{0,80})", re.IGNORECASE)
_LABELLED_NAME = re.compile(r"time[ _]?zone\W+(?!local\b)(\w+(?:[-+]\d+)?)", re.IGNORECASE)
# One abbreviation can stand for several zones, so it is only compared with those of the local zone.
_ABBREVIATION = re.compile(r"\b(?:(?:[PMCE]|A[CEW]|NZ)[SD]T|[CEW]EST|[CE]ET|BST|SAST|JST|IST)\b")
_POSIX_ZONE = re.compile(r"(?:[A-Za-z]{3,}|<[-+\w]+>)[-+]?\d.*")


def find_zone(text: str) -> tzinfo | None:
    """Return the zone that `text` mentions, as in `Time (UTC)`, `GMT-07:00` or `Europe/Berlin`."""
    if (match := _ZONE_NAME.search(text)) and (zone := _load_zone(match[0])):
        return zone
    if match := UTC_OFFSET.search(text) or re.fullmatch(_OFFSET, text.strip(" :=")):
        offset = timedelta(hours=int(match[2] or 0), minutes=int(match[3] or 0))
        with suppress(ValueError):
            return timezone(offset if match[1] == "+" else -offset)
    return None


def find_title_zone(title_rows: Sequence[Sequence[str]]) -> tzinfo | None:
    """Return the zone of a title such as `Time zone: UTC`, or of a table with `utc_offset_seconds`."""
    for names, values in pairwise(title_rows):
        with suppress(ValueError, IndexError, OverflowError):
            return timezone(timedelta(seconds=int(values[names.index("utc_offset_seconds")])))
    texts = (_ZONE_STATEMENT.sub(r"\1", statement) for statement in list_zone_statements(title_rows))
    return next(filter(None, map(find_zone, texts)), None)


def list_zone_statements(title_rows: Sequence[Sequence[str]]) -> list[str]:
    return [match[0] for row in title_rows if (match := _ZONE_STATEMENT.search(" ".join(row)))]


def check_stated_names(zone: tzinfo | None, names: Iterable[str], texts: Sequence[str]) -> None:
    """Raise ValueError if one of `names`, or an abbreviation in `texts`, is not that of the local `zone`.

    Another name, as in `Time zone: Pacific Time`, cannot be compared, so it requires `TZ`.
    """
    year = datetime.now(UTC).year
    local_names = {datetime(year, month, 1, tzinfo=UTC).astimezone(zone).tzname() for month in (1, 7)}
    for name in (*names, *_ABBREVIATION.findall(" ".join(texts))):
        if name.upper() not in local_names:
            raise ValueError(
                f"has no UTC offset, and the file's time zone {name[:80]!r} is not the local one: "
                "set TZ to that zone, as in TZ=America/Los_Angeles, or state it as a UTC offset"
            )
    for match in filter(None, map(_LABELLED_NAME.match, texts)):
        if match[1].upper() not in local_names and not os.environ.get("TZ"):
            raise ValueError(
                f"has no UTC offset, and {match.string.strip()!r} names no known zone: "
                "set TZ to the file's zone, as in TZ=America/Los_Angeles"
            )


def load_local_zone() -> tzinfo | None:
    """Return the zone that `TZ` names, or None for the C library's, which takes an unknown name for UTC."""
    name = os.environ.get("TZ", "").removeprefix(":")
    zone = _load_zone(name)
    if name and not (zone or name == "UTC" or _POSIX_ZONE.fullmatch(name) or Path(name).is_file()):
        raise ValueError(f"has no UTC offset, and TZ={name!r} names no known zone, such as Europe/Berlin")
    return zone


def format_standard_zone(zone: tzinfo | None, year: int) -> str | None:
    """Return the `TZ` of `zone` without summer time, such as `CST6`, or None if it has no summer time."""
    moments = [datetime(year, month, 1, tzinfo=UTC).astimezone(zone) for month in (1, 7)]
    names = {moment.utcoffset() or timedelta(): moment.tzname() or "" for moment in moments}
    if len(names) == 1:
        return None
    offset, name = min(names.items())
    hours, minutes = divmod(abs(offset) // timedelta(minutes=1), 60)
    sign = "-" if offset > timedelta() else ""  # POSIX counts westwards.
    return f"{name if name.isalpha() else 'STD'}{sign}{hours}:{minutes:02}".removesuffix(":00")


def _load_zone(name: str) -> ZoneInfo | None:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        return None
