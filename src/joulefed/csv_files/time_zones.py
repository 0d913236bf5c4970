"""The time zone that a file states outside its times, and the machine's.

Free text is not interpreted. A zone counts only in a fixed form, such as `Time zone: UTC+1` or `Time (UTC)`,
and only if nothing else in the text may concern the zone. Any other such text needs `--time-zone`.
"""

import os
import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache
from itertools import pairwise
from pathlib import Path
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError, available_timezones

ZONE_REMEDY = (
    "state the rows' zone with --time-zone (in a sensor's file: time_zone), such as Europe/Berlin or UTC-8"
)
MAX_OFFSET = timedelta(hours=14)

_SIGN = r"[-+\N{MINUS SIGN}\N{EN DASH}]"
# No zone is 25, 50 or 75 minutes past an hour, so those digits are a decimal fraction.
_MINUTES = {"0": 0, "00": 0, "25": 15, "30": 30, "45": 45, "5": 30, "50": 30, "75": 45}
_OFFSET = rf"({_SIGN}) ?(\d\d?)(?::?([0-5]\d)(?::00)?|\.({'|'.join(_MINUTES)}))?(?: ?(?:hours?|hrs?|h))?"
_UTC = r"(?i:UTC(?:/GMT)?|GMT(?:/UTC)?)"
UTC_OFFSET = re.compile(rf"(?<![A-Za-z]){_UTC}(?![A-Za-z])(?: ?{_OFFSET})?")
_ZONE_NAME = r"(?:US|[A-Z][a-z]{2,12})(?:/[A-Z][-+\w]{1,30}){1,2}"
_ZONE = rf"(?P<zone>{_ZONE_NAME}|{UTC_OFFSET.pattern}|{_OFFSET}|[A-Z]{{2,5}})"
# A number or a word directly after the zone could change its meaning, as in `UTC+9,5` or `UTC minus 7`.
_ZONE_END = r"(?=\s*(?:$|\.(?!\d)|[,;()\]](?!\s*\d\d?(?:\.\d+)?\s*(?:$|[,;)h]))))"
_TITLE_STATEMENT = re.compile(
    r"(?:^|[,;#(])\s*(?i:(?:all )?(?:time[ _]?zone|tz|times|timestamps|utc[ _]offset)(?: are| is)?(?: in)?)"
    rf"[:=,\s]+(?:(?:Coordinated Universal|\w+ Standard) Time \()?{_ZONE}{_ZONE_END}"
)
_HEADING_STATEMENT = re.compile(rf"(?<![A-Za-z]){_ZONE}(?=[)\]]|\s*$|, \D)")

# The two patterns below are deliberately wide: a false match costs an option, and a miss shifts every row.
_ZONE_HINT = re.compile(
    r"(?i:(?<![a-z])(?:utc|gmt|zulu|greenwich|universal|tz|time[ _]?zones?|offset|dst|daylight"
    r"|ahead|behind|(?:summer|winter|standard|solar) ?time|(?:not|to) local|converted|shifted)(?![a-z]))"
    rf"|(?<![\w:.])(?<!\d ){_SIGN} ?(?:\d\d?:\d\d|[01]\d[03]0\b|\d\d? ?(?:h|hrs?|hours?)\b)|\({_SIGN}\d\d?\)"
    r"|(?:[(\[_]|\b(?i:in|on|to) )(?!(?:LT|START|FIRST|LAST|EAST|TEXT|UNIT|LEFT|RIGHT)\b)[A-Z]{0,4}[TZ]\b"
)
_TIME_WORD = re.compile(
    r"(?<![a-z])(?:times?|timestamps?|timing|clocks?|o'clock|hours? (?:east|west|from|off|fast|slow)"
    r"|[a-z]{0,20}zeit(?:en|zone|angaben|stempel)?|heures?|horaires?|fuseau|horas?|hor[aá]rios?|[fh]uso|ora|orario"
    r"|[a-z]{0,20}tijd(?:en|zone)?|[a-z]{0,20}tids?zone?|tid|czas\w*|время|пояс)(?![a-z])|时区|时间|時区|時區|時間|標準時|タイムゾーン",
    re.IGNORECASE,
)
# Phrases with a time word that name no other zone than the local one.
_NEUTRAL_PHRASE = re.compile(
    r"\b(?:(?:all )?(?:times?|timestamps?|time ?zone)(?: are| is)?(?: in)?[:=,\s]+local(?: time)?|local time)"
    r"(?=\s*(?:$|[,;.)]))"
    r"|\btime[- _]?(?:series|range|interval|step|period|span|resolution|format)\b|\b(?:12|24)[- ]hour clock"
    r"|\b(?:time|timestamp|zeit|heure|hora)[:=,\s]+(?=\d{1,4}[-/.:]\w)",
    re.IGNORECASE,
)
_NO_SUMMER_TIME = re.compile(r"\bno DST\b|\bDST: (?:no|none|off)\b", re.IGNORECASE)
_REGION_WORDS = {"central", "eastern", "western", "mountain", "european", "australian"}
_ALIASES = {"MEZ": "CET", "MESZ": "CEST", "OEZ": "EET", "OESZ": "EEST", "WEZ": "WET", "WESZ": "WEST"}
_POSIX_ZONE = re.compile(r"(?:[A-Za-z]{3,}|<[-+\w]+>)[-+]?\d.*")


def parse_zone(text: str) -> tzinfo | None:
    """Return the zone if all of `text` is a name such as `Europe/Berlin`, or an offset such as `UTC-7`."""
    match = UTC_OFFSET.fullmatch(text) or re.fullmatch(_OFFSET, text)
    if match is None:
        return _load_zone(text) if re.fullmatch(_ZONE_NAME, text) else None
    sign, hours, minutes, fraction = match.groups()
    offset = timedelta(hours=int(hours or 0), minutes=int(minutes or _MINUTES.get(fraction, 0)))
    if offset > MAX_OFFSET:
        return None
    return timezone(offset if sign == "+" else -offset)


def parse_zone_option(text: str) -> tzinfo:
    """Return the zone of `--time-zone`, or raise ValueError."""
    zone = parse_zone(text.strip())
    if zone is None:
        raise ValueError(f"{text!r} is no zone name such as Europe/Berlin, and no offset such as UTC-8")
    return zone


class ZoneStatement:
    """What the heading of a column of times, or else the title rows, say about the zone."""

    def __init__(self, heading: str, title_rows: Sequence[Sequence[str]]) -> None:
        self.zone: tzinfo | None = None
        self._names: set[str] = set()  # In the fixed form.
        self._unclear_text: str | None = None  # The first that may concern the zone in another form.
        self._read_text(heading, is_title=False)
        if not (self._names or self._unclear_text):
            self.zone = _find_table_zone(title_rows)
            for row in () if self.zone else title_rows:
                self._read_text(", ".join(filter(None, map(str.strip, row))), is_title=True)
        zones = set(map(parse_zone, self._names))
        if len(zones) == 1 and not self._unclear_text:
            self.zone = zones.pop()

    def check_local_zone(self, zone: tzinfo | None, cells: Sequence[str]) -> None:
        """Raise ValueError unless the statement and the `cells` of a column time_zone fit the local `zone`.

        One abbreviation can stand for several zones, so it is only compared with those of the local zone.
        """
        if self._unclear_text:
            text = self._unclear_text[:120]
            raise ValueError(f"has no UTC offset, and {text!r} may name a time zone: {ZONE_REMEDY}")
        for name in [*sorted(self._names), *cells]:
            key = name.upper()
            if parse_zone(name) or _ALIASES.get(key, key) not in _list_seasons(zone).values():
                problem = "one of several" if parse_zone(name) else "not the local one"
                raise ValueError(
                    f"has no UTC offset, and the file's time zone {name[:80]!r} is {problem}: {ZONE_REMEDY}"
                )

    def _read_text(self, text: str, *, is_title: bool) -> None:
        remainder = text
        for match in (_TITLE_STATEMENT if is_title else _HEADING_STATEMENT).finditer(text):
            name = match["zone"]
            if is_title or parse_zone(name) or name in _load_abbreviations():
                self._names.add(name)
                remainder = remainder.replace(match[0], " ", 1)
        if self._unclear_text is None and _may_name_zone(remainder, is_title, bool(self._names)):
            self._unclear_text = text


def _may_name_zone(text: str, is_title: bool, has_stated_zone: bool) -> bool:
    if has_stated_zone:
        text = _NO_SUMMER_TIME.sub(" ", text)
        if re.search("local|summer|winter", text, re.IGNORECASE):
            return True
    if any(map(_load_zone, re.findall(_ZONE_NAME, text))):
        return True
    words = re.findall(r"[^\W\d_]+", text)
    text = _NEUTRAL_PHRASE.sub(" ", text)
    if _ZONE_HINT.search(text):
        return True
    if is_title:
        # A title in capitals has words such as WEST and WET.
        capitals = set(words) - {"WEST", "WET", "CAT", "EAT", "MET"}
        return bool(capitals & _load_abbreviations() or _TIME_WORD.search(text))
    keys = set(map(str.casefold, words))
    return bool(keys & _load_place_words() or set(map(str.upper, words)) & _load_abbreviations())


def _find_table_zone(title_rows: Sequence[Sequence[str]]) -> tzinfo | None:
    for names, values in pairwise(title_rows):
        with suppress(ValueError, IndexError, OverflowError):
            return timezone(timedelta(seconds=int(values[names.index("utc_offset_seconds")])))
    return None


@cache
def _load_abbreviations() -> set[str]:
    zones = filter(None, map(_load_zone, available_timezones()))
    names = {name for zone in zones for name in _list_seasons(zone).values() if name.isalpha()}
    return names | _ALIASES.keys() | {"LST", "UT"}


@cache
def _load_place_words() -> set[str]:
    names = " ".join(available_timezones()).casefold()
    return set(re.findall("[a-z]{4,}", names)) - {"localtime", "posix", "right"} | _REGION_WORDS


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
    """Return `zone` without summer time, such as `UTC-06:00`, or None if it has no summer time."""
    offsets = _list_seasons(zone, year)
    return str(timezone(min(offsets))) if len(offsets) > 1 else None


def _load_zone(name: str) -> ZoneInfo | None:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        return None
