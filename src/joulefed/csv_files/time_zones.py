"""The time zone that a file states outside its times, and the machine's."""

import os
import re
from collections.abc import Container, Iterable, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache
from itertools import pairwise
from pathlib import Path
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError, available_timezones

_SIGN = r"[-+\N{MINUS SIGN}\N{EN DASH}]"
# No zone is 25, 50 or 75 minutes past an hour, so those digits are a decimal fraction.
_MINUTES = {"0": 0, "00": 0, "25": 15, "30": 30, "45": 45, "5": 30, "50": 30, "75": 45}
_DURATION = r" ?-?(?:(?:min|minute|sec|second|day)s?\b|(?:h|hrs?|hours?) (?:mean|av|interval|data|value))"
# From 1 to 14, unless the number starts a date, a height or a word such as `12-hour`.
_UNSIGNED_HOURS = r"(?:0?[1-9]|1[0-4])(?![-/]\w|\.\d+\.\d| [a-z]{3,9} \d{4}| ?(?:c?m|ft)\b)"
_OFFSET = (
    rf"({_SIGN}) ?(\d\d?)(?::?([0-5]\d)(?::00)?|(?:[.,h]| (?=7?5\s*$))({'|'.join(_MINUTES)}))?"
    rf"(?!\d|[.:]\d|{_DURATION})(?: ?(?:h|hrs?|hours?)\b)?"
)
UTC_OFFSET = re.compile(
    r"(?<![a-z])(?<!etc/)(?:UTC(?:/GMT)?|GMT(?:/UTC)?)(?![a-z])"
    rf"(?:(?:[ _]offset)?[ :=(]{{0,3}}{_OFFSET})?",
    re.IGNORECASE,
)
_ZONE_NAME = re.compile(r"\b(?:US|[A-Z][a-z]{2,12})(?:/[A-Z][-+\w]{1,30}){1,2}")
_ZONE_STATEMENT = re.compile(
    r"\b(?:time[ _]?zone\b|times\b|timestamps\b|(?=(?:UTC|GMT)[ _]offset\b))(.{0,80})", re.IGNORECASE
)
_LABELLED_NAME = re.compile(r"time[ _]?zone\W+(?!local\b)(\w+(?:[-+]\d+)?)", re.IGNORECASE)
_UTC_NAME = re.compile(r"\b(?:z|zulu|universal|greenwich mean)\b", re.IGNORECASE)
# Such as `Pacific Time`, whose offset may change with the season.
_REGION_NAME = re.compile(
    r"\b(?!Local|Standard|Daylight|Summer|Winter|Universal|Zulu|Mean|Date|Start|End|Logger|Station|Time)"
    r"[A-Z][a-z]+ [Tt]ime\b"
)
_NEGATED_SUMMER_TIME = re.compile(
    r"\b(?:no|not|never|without|ignor\w+)(?: \w+){0,3} (?:DST|daylight|summer)"
    r"|\b(?:DST|daylight.saving|summer).{0,12}\b(?:off|no|not|none|false|disabled|ignored|0)\b",
    re.IGNORECASE,
)
# An offset that is not that of the rows, if it follows another.
_REMARK_OFFSET = re.compile(
    r"(?:\blocal time ?(?:is|[=:])|\b(?:exported|generated|created|downloaded)\b[^()]{0,30}?\d:\d\d) ?"
    + UTC_OFFSET.pattern,
    re.IGNORECASE,
)
# These five are searched in a statement whose UTC offset is replaced by `@`.
_CONVERSION_OR_SEASON = re.compile(
    r"@.*\b(?:convert\w+|shifted|adjusted|summer|winter|DST|(?<!\d )(?:mar(?:ch)?|apr(?:il)?)(?! \d)"
    r"|(?:mar|apr)\w*\b.{1,12}\b(?:oct|nov)\w*)\b",
    re.IGNORECASE,
)
# Such a word describes the times only if its phrase is all that separates the offset from the remark.
_ADJACENT_CONVERSION_OR_SEASON = re.compile(
    r"@\W*(?:converted|shifted|adjusted) (?:in)?to (?:the )?(?:\w+'s )?$"
    r"|zone\W*@ ?\((?:(?:in|during) (?:the )?\w+|from \w+ to \w+)\W*$",
    re.IGNORECASE,
)
_LOCAL_ROWS = re.compile(
    r"(?<!not )\blocal\b.*@|(?:->|(?<!not )\b(?:to|into|as|in)) ?(?:(?:the|your|station|site) )*local\b",
    re.IGNORECASE,
)
_SEASONAL_OFFSET = re.compile(
    # A zone of Windows starts with its standard offset, which names of places follow.
    r"(?:^\w*|[:=]|\b(?:zone|is|are|in))\W*\(@\) *"
    r"(?!(?:coordinated )?universal|\w+ (?:standard|daylight))(?-i:[A-Z][a-z])"
    r"|@ ?/ ?(?:[-+]\d|[a-z]{3,4}\b)|\b[a-z]{3}/[a-z]{3,4} \(?@"
    r"|\b(?:DST|daylight.saving|(?:with|in|observes) summer)",
    re.IGNORECASE,
)
_OTHER_THAN_UTC = re.compile(
    r"\b(?:not|not in|non|no|ahead of|behind|east of|west of|from)[- ]@|@[ _](?:plus|minus|offset)\b"
    rf"|@[ :=(]{{0,3}}(?:{_SIGN} ?\d+|{_UNSIGNED_HOURS})(?!\d|{_DURATION})"
    rf"|(?<!\w)(?<!\d ){_SIGN} ?\d[\d:.]* ?\w{{0,5}} \(?@",
    re.IGNORECASE,
)
# Capitals where a zone is expected. Those that the zone database has count anywhere.
_POSITIONED_ABBREVIATION = re.compile(
    r"(?:[(\[_]|(?i:\b(?:are|in|time|zone)\W{1,3}))"
    r"(?!(?<=[(\[])[A-Z]{4,5}(?<![SD]T) (?!time|zone|local)[a-z])"
    r"(?!(?:L[SD]?T|DS?T|TZ|AT|NOT|START|FIRST|[EL]AST|TEXT|UNIT|EVENT|POINT|VISIT)\b)([A-Z]{1,4}[TZ])\b"
)
_CAPITALS = re.compile(r"(?<![A-Za-z])[A-Z]{3,5}\b|(?<=[(\[_])[a-z]{3,4}\b(?! )")
_ALIASES = {"MEZ": "CET", "MESZ": "CEST", "OEZ": "EET", "OESZ": "EEST", "WEZ": "WET", "WESZ": "WEST"}
_ALIASES |= {f"{region}T": f"{region}ST" for region in ("P", "M", "C", "E", "H", "AK", "AE", "NZ")}
_ALIASES |= {"UT": "UTC"}
_POSIX_ZONE = re.compile(r"(?:[A-Za-z]{3,}|<[-+\w]+>)[-+]?\d.*")


def find_zone(text: str) -> tzinfo | None:
    """Return the zone that `text` states, as in `Time (UTC)`, `GMT-07:00` or `Europe/Berlin`.

    Return None if it states none, or qualifies its offset, as in `not UTC` or `(UTC+01:00) Berlin`.
    """
    if remark := _REMARK_OFFSET.search(text):
        offsets, remainder = _parse_offsets(text[: remark.start()])
        may_be_row_offset = _LOCAL_ROWS.search(remainder + remark[0].split()[0]) or (
            remark[0].lower().startswith("local") and _CONVERSION_OR_SEASON.search(remainder)
        )
        if offsets and not may_be_row_offset:
            text = _REMARK_OFFSET.sub("", text)
    offsets, remainder = _parse_offsets(text)
    if (match := _ZONE_NAME.search(text)) and (zone := _load_zone(match[0])):
        is_first = not (
            UTC_OFFSET.search(text, 0, match.start()) or _ZONE_STATEMENT.search(text, match.end())
        )
        return zone if is_first or offsets <= _list_seasons(zone).keys() else None
    if len(offsets) == 1 and not _SEASONAL_OFFSET.search(_NEGATED_SUMMER_TIME.sub("", remainder)):
        is_region = re.search(rf"{_REGION_NAME.pattern}\W+@", remainder) and _ZONE_STATEMENT.match(text)
        return None if is_region else timezone(offsets.pop())
    return None


def _parse_offsets(text: str) -> tuple[set[timedelta], str]:
    """Return the UTC offsets that `text` states, and `text` with `@` for each mention of UTC."""
    remainder, value = UTC_OFFSET.sub("@", text), _ZONE_STATEMENT.sub(r"\1", text).strip(" :=")
    offsets = set()
    for match in filter(None, [*UTC_OFFSET.finditer(text), re.fullmatch(_OFFSET, value)]):
        minutes = int(match[3] or _MINUTES.get(match[4], 0))
        offset = timedelta(hours=int(match[2] or 0), minutes=minutes)
        if offset <= timedelta(hours=14) and (match[1] or not _OTHER_THAN_UTC.search(remainder)):
            offsets.add(offset if match[1] == "+" else -offset)
    return offsets, remainder


def find_title_zone(title_rows: Sequence[Sequence[str]]) -> tzinfo | None:
    """Return the zone of a title such as `Time zone: UTC`, or of a table with `utc_offset_seconds`."""
    for names, values in pairwise(title_rows):
        with suppress(ValueError, IndexError, OverflowError):
            return timezone(timedelta(seconds=int(values[names.index("utc_offset_seconds")])))
    zones = list(filter(None, map(find_zone, list_zone_statements(title_rows))))
    offsets = {offset for zone in zones for offset in _list_seasons(zone)}
    return next((zone for zone in zones if offsets <= _list_seasons(zone).keys()), None)


def list_zone_statements(title_rows: Sequence[Sequence[str]]) -> list[str]:
    return [match[0] for row in title_rows if (match := _ZONE_STATEMENT.search(" ".join(row)))]


def check_stated_names(zone: tzinfo | None, names: Iterable[str], texts: Sequence[str]) -> None:
    """Raise ValueError unless the local `zone` fits `names` and `texts`, in which `find_zone` finds none.

    One abbreviation can stand for several zones, so it is only compared with those of the local zone.
    Another statement, such as `Time zone: Pacific Time`, requires a `TZ` that it does not contradict.
    """
    seasons, statements = _list_seasons(zone), list(texts)
    abbreviations = [name for text in texts for name in _list_abbreviations(text)]
    for name in names:
        (statements if UTC_OFFSET.search(name) else abbreviations).append(name)
    offsets = {offset for text in statements for offset in _parse_offsets(text)[0]}
    is_fitting = offsets <= seasons.keys() if offsets else any(seasons)
    for text in statements:
        if _has_ambiguous_remark(text):
            raise ValueError(
                f"has no UTC offset, and {text.strip()!r} states several UTC offsets: "
                "keep only that of the rows, or state it in the column's heading, as in 'Time (UTC)'"
            )
        if _has_unknown_name(text, seasons.values()) and not (
            os.environ.get("TZ") and (is_fitting or (not any(seasons) and _UTC_NAME.search(text)))
        ):
            raise ValueError(
                f"has no UTC offset, and {text.strip()!r} names no known zone: "
                "set TZ to the file's zone, as in TZ=America/Los_Angeles, or state it as a UTC offset"
            )
    # The zone database writes a zone without a usual abbreviation as its offset, such as `-03`.
    is_unnamed = not any(map(str.isalpha, seasons.values()))
    for name in abbreviations:
        key = _ALIASES.get(name.upper(), name.upper())
        is_comparable = not (is_unnamed and key.isalpha() and key not in _load_abbreviations())
        if is_comparable and key not in seasons.values():
            raise ValueError(
                f"has no UTC offset, and the file's time zone {name[:80]!r} is not the local one: "
                "set TZ to that zone, as in TZ=America/Los_Angeles, or state it as a UTC offset"
            )


def _has_ambiguous_remark(text: str) -> bool:
    """Return True if a season or conversion before a remark on local time may describe something else."""
    if not (remark := _REMARK_OFFSET.search(text)) or len(_parse_offsets(text)[0]) < 2:
        return False
    remainder = UTC_OFFSET.sub("@", text[: remark.start()])
    return bool(_CONVERSION_OR_SEASON.search(remainder)) and not (
        _ADJACENT_CONVERSION_OR_SEASON.search(remainder)
        or _LOCAL_ROWS.search(remainder + remark[0].split()[0])
    )


def _has_unknown_name(text: str, local_names: Container[str]) -> bool:
    if UTC_OFFSET.search(text) or (_ZONE_STATEMENT.match(text) and _REGION_NAME.search(text)):
        return True
    return (match := _LABELLED_NAME.match(text)) is not None and match[1].upper() not in local_names


def _list_abbreviations(text: str) -> list[str]:
    text = UTC_OFFSET.sub("@", text)
    known = [name for name in _CAPITALS.findall(text) if name.upper() in _load_abbreviations()]
    return known + _POSITIONED_ABBREVIATION.findall(text)


@cache
def _load_abbreviations() -> set[str]:
    zones = filter(None, map(_load_zone, available_timezones()))
    return {name for zone in zones for name in _list_seasons(zone).values()} | _ALIASES.keys()


def _list_seasons(zone: tzinfo | None, year: int | None = None) -> dict[timedelta, str]:
    """Return the abbreviation of `zone` by UTC offset, in January and July of `year` or the present one."""
    year = year or datetime.now(UTC).year
    moments = [datetime(year, month, 1, tzinfo=UTC).astimezone(zone) for month in (1, 7)]
    return {moment.utcoffset() or timedelta(): moment.tzname() or "" for moment in moments}


def load_local_zone() -> tzinfo | None:
    """Return the zone that `TZ` names, or None for the C library's, which takes an unknown name for UTC."""
    name = os.environ.get("TZ", "").removeprefix(":")
    zone = _load_zone(name)
    if name and not (zone or name == "UTC" or _POSIX_ZONE.fullmatch(name) or Path(name).is_file()):
        raise ValueError(f"has no UTC offset, and TZ={name!r} names no known zone, such as Europe/Berlin")
    return zone


def format_standard_zone(zone: tzinfo | None, year: int) -> str | None:
    """Return the `TZ` of `zone` without summer time, such as `CST6`, or None if it has no summer time."""
    names = _list_seasons(zone, year)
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
