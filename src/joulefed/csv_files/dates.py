"""One date or time of day. The text of a ValueError continues a sentence about the cell."""

import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from datetime import date, datetime, time, timedelta
from enum import StrEnum


class DateOrder(StrEnum):
    DAY_FIRST = "day_first"
    MONTH_FIRST = "month_first"
    YEAR_FIRST = "year_first"


class AmbiguousDateError(ValueError):
    """The dates of a column allow several orders of day, month and year."""


_NUMERIC_DATE = re.compile(r"\d\d?[-/. ]{1,2}\d\d?[-/. ]{1,2}(?:\d\d|\d{4})")
_TWO_DIGIT_FIELDS = re.compile(r"\d\d\D\d\d\D\d\d")
_UNAMBIGUOUS_FORMATS = ("%Y %m %d", "%d %b %Y", "%d %B %Y", "%d %b %y", "%b %d %Y", "%B %d %Y")
_ORDER_FORMATS = {
    DateOrder.DAY_FIRST: ("%d %m %Y", "%d %m %y"),
    DateOrder.MONTH_FIRST: ("%m %d %Y", "%m %d %y"),
    DateOrder.YEAR_FIRST: ("%y %m %d",),
}
_TIME_FORMATS = ("%H:%M", "%H:%M:%S", "%I:%M%p", "%I:%M:%S%p")


def find_date_orders(date_texts: Iterable[str], add_note: Callable[[str], None]) -> list[DateOrder]:
    """Return the orders that the dates like 01/02/25 among `date_texts` leave possible.

    Dots stand for the day first, with a note, unless the dates lie closer together with the month first.
    """
    texts = sorted(filter(_NUMERIC_DATE.fullmatch, date_texts))
    dates = {
        order: [day for text in texts if (day := _match_formats(text, formats))]
        for order, formats in _ORDER_FORMATS.items()
    }
    year_first = dates.pop(DateOrder.YEAR_FIRST)
    orders = [order for order, days in dates.items() if any(day.day > 12 for day in days)]
    if not orders:
        day_first, month_first = dates.values()
        is_dotted = all("." in text for text in texts)
        if day_first == month_first:
            orders = [DateOrder.DAY_FIRST]
        elif is_dotted and _compute_span(day_first) <= _compute_span(month_first):
            orders = [DateOrder.DAY_FIRST]
            add_note(f"no date shows its order, so day_first was assumed: {texts[0]!r} is {day_first[0]}")
        else:
            orders = list(dates)
    is_year_first_valid = len(year_first) == len(texts) > 0 and all(map(_TWO_DIGIT_FIELDS.fullmatch, texts))
    if is_year_first_valid and _is_more_plausible(year_first, dates[orders[0]]):
        orders.append(DateOrder.YEAR_FIRST)
    return orders


def _is_more_plausible(days: Sequence[date], other_days: Sequence[date]) -> bool:
    """Return True if `days` are not in the future, and span less than `other_days` or else end later."""
    if not other_days or max(days) > date.today() + timedelta(days=1):
        return False
    return (-_compute_span(days), max(days)) > (-_compute_span(other_days), max(other_days))


def _compute_span(days: Sequence[date]) -> timedelta:
    return max(days) - min(days)


def parse_date(text: str, orders: Sequence[DateOrder]) -> date:
    formats: Sequence[str] = ("%Y%m%d",) if len(text) == 8 and text.isdigit() else _UNAMBIGUOUS_FORMATS
    if _NUMERIC_DATE.fullmatch(text):
        if len(orders) > 1:
            raise AmbiguousDateError(
                f"is ambiguous between the orders {' and '.join(orders)}: write the dates as YYYY-MM-DD"
            )
        formats = _ORDER_FORMATS[orders[0]]
    if day := _match_formats(text, formats):
        return day
    raise ValueError("is not a date such as 2025-06-30, 2025-06-30 14:00 or Unix seconds")


def _match_formats(text: str, formats: Sequence[str]) -> date | None:
    for date_format in formats:
        with suppress(ValueError):
            return datetime.strptime(re.sub(r"[-/.,\s]+", " ", text), date_format).date()
    return None


def parse_time_of_day(text: str) -> tuple[time, timedelta]:
    """Return the time, and what to add to its date: a day for 24:00."""
    text = "".join(re.sub(r"UTC|GMT", "Z", text.upper()).split()).replace("Z+", "+").replace("Z-", "-")
    text = re.sub(r"([AP])\.?M?\.?$", r"\1M", text)
    text, day_count = re.subn(r"^24(?=:?00(?::?00)?(?:$|[-+Z]))", "00", text)
    if re.match(r"\d\d:?\d\d", text):
        with suppress(ValueError):
            return time.fromisoformat(text), timedelta(days=day_count)
    for time_format in _TIME_FORMATS:
        with suppress(ValueError):
            return datetime.strptime(text, time_format).time(), timedelta()
    raise ValueError("has no valid time of day, such as 14:00, 14:00:30+02:00 or 2:00 PM")
